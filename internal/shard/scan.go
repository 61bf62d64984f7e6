package shard

import (
	"bytes"
	"errors"
	"slices"

	"github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

const (
	// maxJobCount refuses scans while a replica's background jobs accumulate.
	maxJobCount = 1024
	// Short scans that arrive together share a job. A scan across shards reads a few
	// rows from each, which costs little more than starting the job.
	maxShortScanRowCount = 16
	maxBatchScanCount    = 16
	// maxKeyPageScannedBytes ends a page of keys, whose job still decodes the values.
	maxKeyPageScannedBytes = 4 << 20
)

// pendingScan is a scan that waits for the end of the worker's batch.
type pendingScan struct {
	read *read
	job  *storage.Scan
}

// scanBatcher runs a replica's scans as background jobs.
type scanBatcher struct {
	*localShard
	queues  *scanQueues
	pending []pendingScan
	// hasLargeRows describes the rows that the last scans have met.
	hasLargeRows bool
	// hasLargePinnedRows does so for the last read of a pinned snapshot.
	hasLargePinnedRows bool
}

func (s *scanBatcher) getQueue() *scanQueue {
	if s.hasLargeRows {
		return &s.queues.largeRows
	}
	return &s.queues.smallRows
}

func (rd *read) scan() {
	keyRange, at := toRange(rd.request.Range), rd.at
	rd.markSlow()
	if rd.leader != nil {
		if writer, found := rd.leader.locks.FindRangeWriter(kv.RangeSet{keyRange}, at); found {
			rd.waitForWriter(writer, rd.run)
			return
		}
	}
	rd.server.scans.addScan(rd, keyRange)
}

func (s *scanBatcher) addScan(rd *read, keyRange kv.Range) {
	queue := s.getQueue()
	if s.jobs.count >= maxJobCount {
		rd.fail(wire.Failure_FAILURE_OVERLOADED)
		return
	}
	if queue.isSaturated() {
		queue.addWaiter(rd, rd.run)
		return
	}
	scan, ok := s.store.NewScan(keyRange, rd.at, int(rd.request.RowLimit), rd.admitRow)
	if !ok {
		rd.fail(wire.Failure_FAILURE_EXPIRED)
		return
	}
	s.pending = append(s.pending, pendingScan{rd, scan})
	if limit := rd.request.RowLimit; limit == 0 || limit > maxShortScanRowCount || len(s.pending) >= maxBatchScanCount || s.hasLargeRows {
		s.startScans()
	} else {
		s.flushTask.schedule()
	}
}

// startScans runs the pending scans in order, in one job.
func (s *scanBatcher) startScans() {
	scans := s.pending
	if s.pending = nil; len(scans) == 0 {
		return
	}
	queue := s.getQueue()
	queue.runningCount++
	s.jobs.run(func() (err error) {
		for _, pending := range scans {
			err = errors.Join(err, pending.read.runScan(pending.job))
		}
		return err
	}, func() {
		s.hasLargeRows = slices.ContainsFunc(scans, func(pending pendingScan) bool { return pending.read.hasMetLargeRow })
		for _, pending := range scans {
			pending.read.finish()
		}
		queue.finishJob()
	})
}

// startPinnedRead reads from one of snapshots, as soon as its queue allows another job.
func (s *scanBatcher) startPinnedRead(rd *read, snapshots *snapshotSet) {
	queue := &s.queues.pinnedSmallRows
	if s.hasLargePinnedRows {
		queue = &s.queues.pinnedLargeRows
	}
	if queue.isSaturated() {
		queue.addWaiter(rd, func() { s.startPinnedRead(rd, snapshots) })
		return
	}
	failure := snapshots.startJob(rd.request.Timestamp, rd.request.Timeline, rd.readSnapshot, func() {
		s.hasLargePinnedRows = rd.hasMetLargeRow
		rd.finish()
		queue.finishJob()
	})
	if failure != wire.Failure_FAILURE_NONE {
		rd.fail(failure)
		return
	}
	queue.runningCount++
}

func (rd *read) recordRowSize(rowBytes int) {
	rd.hasMetLargeRow = rd.hasMetLargeRow || rowBytes > maxAlwaysLoadedBytes
}

// admitRow is the read's storage.SizeLimit.
func (rd *read) admitRow(keyBytes, rowBytes int) bool {
	rd.recordRowSize(rowBytes)
	resultBytes, scannedBytes := rowBytes, 0
	if rd.request.KeysOnly {
		resultBytes, scannedBytes = keyBytes, rowBytes
	}
	if rd.isFull() || rd.result.ScannedBytes >= maxKeyPageScannedBytes || rd.excludeIfTooLarge(resultBytes) {
		return false
	}
	rd.byteCount += resultBytes
	rd.result.ScannedBytes += uint64(scannedBytes)
	return true
}

// runScan sets the result from job. It blocks.
func (rd *read) runScan(job *storage.Scan) error {
	if rd.request.Expiry != nil {
		return rd.runExpiryScan(job)
	}
	job.SetDirection(kv.Direction(rd.request.Reverse))
	rows, nextKey, err := job.Run()
	rd.recordRowSize(job.GetNextRowBytes())
	converted := make([]plimsollv1.Row, len(rows))
	rd.result.Rows, rd.result.NextKey = make([]*plimsollv1.Row, len(rows)), nextKey
	for i, row := range rows {
		if rd.request.KeysOnly {
			// The key shares its memory with the values.
			row.Key, row.Value = bytes.Clone(row.Key), nil
		}
		converted[i].Key, converted[i].Value, converted[i].Version = row.Key, row.Value, uint64(row.Version)
		rd.result.Rows[i] = &converted[i]
	}
	return err
}
