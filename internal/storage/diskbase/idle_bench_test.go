package diskbase

import (
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

// BenchmarkIdleReplicas reports the fixed costs of one of 256 nearly empty
// replicas. Use -benchtime 1x.
func BenchmarkIdleReplicas(b *testing.B) {
	const replicaCount = 256
	engine, err := Open(b.TempDir(), Options{})
	if err != nil {
		b.Fatal(err)
	}
	defer engine.Close()
	var bases [replicaCount]storage.Base
	measure := func(name string, step func(index int) error) {
		var before, after syscall.Rusage
		start := time.Now()
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &before)
		for index := range replicaCount {
			if err := step(index); err != nil {
				b.Fatal(err)
			}
		}
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &after)
		cpuNanoseconds := after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano()
		b.ReportMetric(float64(time.Since(start).Microseconds())/replicaCount, name+"-us")
		b.ReportMetric(float64(cpuNanoseconds)/1000/replicaCount, name+"-cpu-us")
	}
	open := func(index int) (err error) {
		bases[index], err = engine.OpenBase(kv.ShardID(index))
		return err
	}
	meta := storage.Meta{Key: "state", Value: make([]byte, 200)}
	measure("create", open)
	measure("empty", func(index int) error { return commitChanges(bases[index], 1, nil, meta) })
	measure("tiny", func(index int) error {
		return commitChanges(bases[index], 2, []storage.Change{newRowPut(0, meta.Value)}, meta)
	})
	measure("close", func(index int) error { return bases[index].Close() })
	measure("reopen", open)
	runtime.GC()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc+memory.StackInuse)/1024/replicaCount, "KiB")
}
