package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime/pprof"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

// diffCheckpointCount is the checkpoints that the target of a row diff has missed.
const diffCheckpointCount = 6

// diffLookaheadCount is the keys that the source of a row diff prefetches together.
const diffLookaheadCount = 64

// checkRow verifies a row that is not an account.
func checkRow(row kv.Row) error {
	if binary.LittleEndian.Uint64(row.Value) != xxhash.Sum64(row.Key) {
		return fmt.Errorf("row %q has the value of another key", row.Key)
	}
	return nil
}

// measure repeats read, which returns how many units it has read, and prints the cost of one unit.
func (r *replica) measure(name string, concurrency int, duration time.Duration, read func() (int, error)) error {
	label := fmt.Sprint(name, " ", concurrency)
	if !strings.Contains(label, *probePattern) {
		return nil
	}
	if err := evictFiles(r.directory); err != nil {
		return err
	}
	var group errgroup.Group
	var unitCount atomic.Int64
	startTime, startCPUTime, startReadCount := time.Now(), getProcessCPUTime(), r.engine.GetStats().DiskReadCount
	for range concurrency {
		group.Go(func() error {
			pprof.SetGoroutineLabels(pprof.WithLabels(context.Background(), pprof.Labels("probe", label)))
			for {
				count, err := read()
				if unitCount.Add(int64(count)); err != nil || time.Since(startTime) >= duration {
					return err
				}
			}
		})
	}
	err, count := group.Wait(), float64(unitCount.Load())
	fmt.Printf("%-22s %3d %8.3f %8.2f %10.2f\n", name, concurrency, float64(r.engine.GetStats().DiskReadCount-startReadCount)/count,
		float64((getProcessCPUTime()-startCPUTime).Microseconds())/count, float64(time.Since(startTime).Microseconds())*float64(concurrency)/count)
	return err
}

func scanRows(view storage.View, keys kv.Range, rowLimit int) (rowCount int, err error) {
	var rowErr error
	err = view.Scan(keys, func(row kv.Row) bool {
		rowCount++
		rowErr = checkRow(row)
		return rowErr == nil && rowCount < rowLimit
	})
	return rowCount, errors.Join(err, rowErr)
}

func listChangedKeys(view storage.View) (keys [][]byte, err error) {
	lists, err := view.OpenKeyLists(view.Timestamp() - diffCheckpointCount*checkpointInterval)
	for _, list := range lists {
		for hasKey := err == nil; hasKey; {
			var key []byte
			if key, hasKey, err = list.Next(); hasKey {
				keys = append(keys, bytes.Clone(key))
			}
		}
	}
	slices.SortFunc(keys, bytes.Compare)
	return slices.CompactFunc(keys, bytes.Equal), err
}

func (r *replica) measureReads() error {
	r.waitForCompactions()
	view, err := r.base.NewView()
	if err != nil {
		return err
	}
	r.waitForIndexes()
	changedKeys, err := listChangedKeys(view)
	scanOnce := func(keys kv.Range, rowLimit int) (int, error) {
		_, err := scanRows(view, keys, rowLimit)
		return 1, err
	}
	fmt.Printf("%2d runs        concurrency    reads   cpu-us latency-us\n", r.engine.GetStats().MaxReadAmplification)
	for _, concurrency := range []int{1, *readerCount} {
		err = errors.Join(err,
			r.measure("row, as a job", concurrency, *probeDuration, func() (int, error) { return 1, r.drawLookup(shipment).runBlocking(view) }),
			r.measure("events of a shipment", concurrency, *probeDuration, func() (int, error) { return scanOnce(kv.PrefixRange(r.drawKey(event)), 50) }),
			r.measure("scan of 4 rows", concurrency, *probeDuration, func() (int, error) { return scanOnce(kv.Range{Start: r.drawKey(shipment)}, 4) }),
			r.measure("scan of 50 rows", concurrency, *probeDuration, func() (int, error) { return scanOnce(kv.Range{Start: r.drawKey(shipment)}, 50) }))
	}
	return errors.Join(err,
		r.measure("existing row", 1, *probeDuration, func() (int, error) { return r.lookUpInBatches(view, shipment) }),
		r.measure("absent key", 1, *probeDuration, func() (int, error) { return r.lookUpInBatches(view, declaration) }),
		r.measure("counter", 1, *probeDuration, func() (int, error) { return r.lookUpInBatches(view, account) }),
		r.measure("row of a backup", 1, *probeDuration, func() (int, error) { return scanRows(view, kv.Range{Start: r.drawKey(event)}, 1_000_000) }),
		r.measure("row of a row diff", 1, 0, func() (count int, err error) {
			for index := 0; index < len(changedKeys) && err == nil; index++ {
				if index%diffLookaheadCount == 0 {
					view.PrefetchRecent(changedKeys[index:min(index+diffLookaheadCount, len(changedKeys))])
				}
				err = view.GetRecent(changedKeys[index], func(kv.Row) { count++ })
			}
			return count, err
		}),
		// By now the scans have caused their merges.
		r.measure("later scan of 50 rows", *readerCount, *probeDuration, func() (int, error) { return scanOnce(kv.Range{Start: r.drawKey(shipment)}, 50) }),
		r.measureRestart())
}

func (r *replica) drawKey(kind rowKind) []byte {
	return appendKey(nil, kind, rand.IntN(r.workload.ShipmentCount))
}

func (r *replica) measureRestart() error {
	if err := errors.Join(r.engine.Close(), evictFiles(r.directory)); err != nil {
		return err
	}
	startTime := time.Now()
	if err := r.open(); err != nil {
		return err
	}
	view, err := r.base.NewView()
	openDuration := time.Since(startTime)
	if err == nil {
		err = r.drawLookup(shipment).runBlocking(view)
	}
	firstRowDuration := time.Since(startTime)
	fmt.Printf("restart: open after %.1f ms, first row after %.1f ms, all indexes after %d ms\n",
		openDuration.Seconds()*1000, firstRowDuration.Seconds()*1000, r.waitForIndexes().Sub(startTime).Milliseconds())
	return err
}

// waitForIndexes returns when the resident indexes and filters stopped growing.
func (r *replica) waitForIndexes() time.Time {
	var lastBytes int64
	changeTime := time.Now()
	for ; time.Since(changeTime) < 300*time.Millisecond; time.Sleep(5 * time.Millisecond) {
		if stats := r.engine.GetStats(); stats.IndexBytes+stats.FilterBytes != lastBytes {
			lastBytes, changeTime = stats.IndexBytes+stats.FilterBytes, time.Now()
		}
	}
	return changeTime
}
