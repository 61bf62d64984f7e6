package shard

import (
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
	// A worker exceeds maxRunningScanJobs by at most one job of short scans per replica.
	maxRunningScanJobs    = 8
	maxWaitingScansPerJob = 2048
)

// pendingScan is a scan that waits for the end of the worker's batch.
type pendingScan struct {
	read *read
	job  *storage.Scan
}

// scanQueue bounds the running jobs of a worker's scans. A scan that meets a large row decodes
// megabytes even if it returns nothing, so a burst of jobs would take the node's memory and cores.
type scanQueue struct {
	runningCount, maxRunningCount int
	waiting                       []*read
}

// scanQueues keeps the scans of replicas that have met large rows from delaying the others.
type scanQueues struct{ smallRows, largeRows scanQueue }

func newScanQueues() scanQueues {
	return scanQueues{smallRows: scanQueue{maxRunningCount: maxRunningScanJobs}, largeRows: scanQueue{maxRunningCount: 1}}
}

// scanBatcher runs a replica's scans as background jobs.
type scanBatcher struct {
	*localShard
	queues  *scanQueues
	pending []pendingScan
	// hasLargeRows describes the rows that the last scans have met.
	hasLargeRows bool
}

func (s *scanBatcher) getQueue() *scanQueue {
	if s.hasLargeRows {
		return &s.queues.largeRows
	}
	return &s.queues.smallRows
}

func (queue *scanQueue) isSaturated() bool { return queue.runningCount >= queue.maxRunningCount }

func (queue *scanQueue) finishJob() {
	for queue.runningCount--; !queue.isSaturated() && len(queue.waiting) > 0; {
		next := queue.waiting[0]
		queue.waiting[0], queue.waiting = nil, queue.waiting[1:]
		next.run()
	}
}

func (rd *read) scan() {
	keyRange, at := toRange(rd.request.Range), rd.at
	rd.markSlow()
	if rd.leader != nil {
		if writer, found := rd.leader.locks.FindRangeWriter(kv.RangeSet{keyRange}, at); found {
			rd.leader.waiters.waitForRelease(writer, rd.run)
			return
		}
	}
	rd.server.scans.addScan(rd, keyRange)
}

func (s *scanBatcher) addScan(rd *read, keyRange kv.Range) {
	queue := s.getQueue()
	if s.jobs.count >= maxJobCount || len(queue.waiting) >= queue.maxRunningCount*maxWaitingScansPerJob {
		rd.fail(wire.Failure_FAILURE_OVERLOADED)
		return
	}
	if queue.isSaturated() {
		queue.waiting = append(queue.waiting, rd)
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
			err = errors.Join(err, pending.read.setRows(pending.job.Run()))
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

// admitRow is the read's storage.SizeLimit.
func (rd *read) admitRow(rowBytes int) bool {
	rd.hasMetLargeRow = rd.hasMetLargeRow || rowBytes > maxAlwaysLoadedBytes
	if rd.isFull() || rd.excludeIfTooLarge(rowBytes) {
		return false
	}
	rd.byteCount += rowBytes
	return true
}

func (rd *read) setRows(rows []kv.Row, nextKey []byte, err error) error {
	converted := make([]plimsollv1.Row, len(rows))
	rd.result.Rows, rd.result.NextKey = make([]*plimsollv1.Row, len(rows)), nextKey
	for i, row := range rows {
		converted[i].Key, converted[i].Value, converted[i].Version = row.Key, row.Value, uint64(row.Version)
		rd.result.Rows[i] = &converted[i]
	}
	return err
}
