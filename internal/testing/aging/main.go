// Command aging measures one replica of a large shard in accelerated time.
//
// It loads freight rows, applies the checkpoints of the shard's share of 150,000
// transactions per second, and prints what they cost in each period. It then times reads.
package main

import (
	"errors"
	"flag"
	"fmt"
	"log"
	"math"
	"os"
	"runtime/pprof"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/storage/diskbase"
)

var (
	keptDirectory   = flag.String("directory", "", "directory in which the replica is kept, and from which a later run continues; the default is a temporary one")
	startGigabytes  = flag.Float64("from", 3, "size of the initial rows, in GB")
	endGigabytes    = flag.Float64("to", 6, "size at which aging ends, in GB")
	periodCount     = flag.Int("periods", 4, "number of periods to report")
	sizeDivisor     = flag.Int64("divisor", 1, "divides all sizes and rates; the output is scaled back")
	shardNumber     = flag.Uint("shard", 3, "shard number, which sets the fan-in of merges; 3 has the median")
	formatVersion   = flag.Uint("format", uint(version.Latest), "1 for Pebble's levels, 2 for partitioned tiers")
	cacheDivisor    = flag.Float64("cache-divisor", 144, "final size divided by the memory for indexes, filters and blocks; the default is a third of 1/48")
	writeRate       = flag.Float64("write-rate", 0, "MB/s to write from SIGUSR1 to SIGUSR2, beside the plimsoll command in the arguments, in place of the measurement")
	profilePath     = flag.String("cpu-profile", "", "file for a CPU profile, in which the label \"probe\" names each read measurement")
	probePattern    = flag.String("reads", "", "text that the names of the read measurements to run contain")
	intervalSeconds = flag.Int("interval", 10, "seconds between two checkpoints")
	readerCount     = flag.Int("readers", 12, "concurrent reads; the default is about those of a node at the peak")
	probeDuration   = flag.Duration("probe", 2*time.Second, "duration of each read measurement; 0 skips them")
)

// checkpointsPerWait lets compactions overlap as many checkpoints as they do when a node paces them.
const checkpointsPerWait = 8

// replica is the base under test and its workload.
type replica struct {
	directory   string
	engine      *diskbase.Engine
	base        storage.Base
	workload    *workload
	waitToWrite func(byteCount int)
	// rowFileBytes counts the bytes written to tables and key lists.
	rowFileBytes atomic.Int64
}

func (r *replica) open() (err error) {
	r.engine, err = diskbase.Open(r.directory, diskbase.Options{
		Gate: version.NewGate(version.Deployment(*formatVersion)), SizeDivisor: *sizeDivisor, PageCacheBytes: 1, MinCompactionRate: math.MaxFloat32,
		CacheBytes: int64(*endGigabytes*1e9 / *cacheDivisor) / *sizeDivisor, DiffBudgetBytes: 32 << 20 / *sizeDivisor,
		CompactionConcurrency: 1, MaxOpenTableCount: 8192, UsesSeveralCores: *writeRate == 0,
		OnFailure: func(err error) { log.Fatal(err) },
		WaitToWrite: func(byteCount int) {
			r.rowFileBytes.Add(int64(byteCount))
			r.waitToWrite(byteCount)
		},
	})
	if err == nil {
		r.base, err = r.engine.OpenBase(kv.ShardID(*shardNumber))
	}
	return err
}

func (r *replica) waitForCompactions() diskbase.Stats {
	for {
		if stats := r.engine.GetStats(); stats.PendingCompactionCount == 0 {
			return stats
		}
		time.Sleep(5 * time.Millisecond)
	}
}

func getProcessCPUTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &now) // It fails only for invalid arguments.
	return time.Duration(now.Nano())
}

// ageUntil applies checkpoints until the live rows take endBytes, and prints a line.
func (r *replica) ageUntil(endBytes float64) error {
	divisor, startTime := float64(*sizeDivisor), time.Now()
	start, startRowFileBytes, startCPUTime := r.engine.GetStats(), r.rowFileBytes.Load(), getProcessCPUTime()
	var (
		end                                                         diskbase.Stats
		checkpointCount, liveBytes, maxSpaceAmplification, runCount float64
	)
	for ; liveBytes < endBytes; checkpointCount++ {
		if err := r.workload.writeCheckpoint(r.base); err != nil {
			return err
		}
		end, liveBytes = r.engine.GetStats(), r.workload.getLiveBytes()
		if int(checkpointCount)%checkpointsPerWait == 0 || liveBytes >= endBytes {
			end = r.waitForCompactions()
		}
		maxSpaceAmplification = max(maxSpaceAmplification, float64(end.TableBytes)/liveBytes)
		runCount += float64(end.MaxReadAmplification)
	}
	commitCount := checkpointCount * float64(r.workload.commitsPerCheckpoint)
	rowFileBytes, compactedBytes := float64(r.rowFileBytes.Load()-startRowFileBytes), float64(end.CompactedBytes-start.CompactedBytes)
	// A model's state files are as large as those of the real replica.
	writtenBytes := rowFileBytes + (float64(end.WrittenBytes-start.WrittenBytes)-rowFileBytes)/divisor
	fmt.Printf("%7.1f %9.2f %9.3f %9.0f %9.0f %6.0f %6.1f %5.1f %7.0f %7.1f %7.3f %7.3f %7.0f\n",
		liveBytes*divisor/1e9, writtenBytes/(rowFileBytes-compactedBytes), maxSpaceAmplification, writtenBytes/commitCount, compactedBytes/commitCount,
		float64(end.DiskReadBytes-start.DiskReadBytes)/commitCount, float64((getProcessCPUTime()-startCPUTime).Microseconds())/commitCount,
		runCount/checkpointCount, float64(end.CompactionDebtBytes)*divisor/1e6, 100*float64(end.UpperRunBytes)/liveBytes,
		float64(end.IndexBytes)/float64(r.workload.RowCount), float64(end.FilterBytes)/float64(r.workload.RowCount), time.Since(startTime).Seconds())
	return nil
}

// prepareRows loads the initial rows, unless an earlier run has left some.
func (r *replica) prepareRows() error {
	divisor := int(*sizeDivisor)
	r.workload = newWorkload(int(*startGigabytes*1e9/nominalShipmentBytes)/divisor, commitsPerSecond**intervalSeconds/divisor)
	if isResumed, err := r.workload.resume(r.base); isResumed || err != nil {
		return err
	}
	startTime := time.Now()
	if err := r.workload.loadRows(r.base, loadBatchBytes/divisor); err != nil {
		return err
	}
	tableBytes := float64(r.waitForCompactions().TableBytes)
	fmt.Printf("loaded %.2f GB in %.0f s with write amplification %.2f\n", tableBytes/1e9, time.Since(startTime).Seconds(), float64(r.rowFileBytes.Load())/tableBytes)
	r.workload.ShipmentBytes = tableBytes / float64(r.workload.ShipmentCount)
	return nil
}

func getEndBytes() float64 { return *endGigabytes * 1e9 / float64(*sizeDivisor) }

func (r *replica) age() error {
	if err := r.prepareRows(); err != nil {
		return err
	}
	startBytes, endBytes := r.workload.getLiveBytes(), getEndBytes()
	if startBytes >= endBytes {
		return nil
	}
	fmt.Println("                            ------ per commit on the replica -                       --- B per key -")
	fmt.Println("live-GB write-amp space-amp written-B compact-B read-B cpu-us  runs debt-MB upper-% indexes filters seconds")
	for period := range *periodCount {
		if err := r.ageUntil(startBytes + (endBytes-startBytes)*float64(period+1)/float64(*periodCount)); err != nil {
			return err
		}
	}
	return nil
}

func run() error {
	if *profilePath != "" {
		profile, err := os.Create(*profilePath)
		if err != nil {
			return err
		}
		defer profile.Close()
		if err := pprof.StartCPUProfile(profile); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	return withReplica(*keptDirectory, func(int) {}, func(r *replica) error {
		if err := r.age(); err != nil || *probeDuration == 0 {
			return err
		}
		return r.measureReads()
	})
}

// withReplica calls use with the open replica in directory, or in a temporary one if that is empty.
func withReplica(directory string, waitToWrite func(byteCount int), use func(*replica) error) (err error) {
	r := &replica{directory: directory, waitToWrite: waitToWrite}
	if directory == "" {
		if r.directory, err = os.MkdirTemp("", "aging"); err != nil {
			return err
		}
		defer os.RemoveAll(r.directory)
	}
	if err := r.open(); err != nil {
		return err
	}
	err = use(r)
	return errors.Join(err, r.engine.Close())
}

func main() {
	if flag.Parse(); *writeRate > 0 {
		runBackgroundLoad(flag.Args())
	}
	if err := run(); err != nil {
		log.Fatal(err)
	}
}
