package shard

import (
	"errors"
	"slices"

	"github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/wire"
)

const (
	// maxJobCount refuses scans while a replica's background jobs pile up.
	maxJobCount = 1024
	// Short scans that arrive together share a job. A scan across shards reads a few
	// rows from each, which costs little more than starting the job.
	maxShortScanRowCount = 16
	maxBatchScanCount    = 16
)

// pendingScan is a scan that waits for the end of the worker's batch.
type pendingScan struct {
	read *read
	job  *storage.Scan
	// isExclusive means that the worker's largeRowScans wait for this one.
	isExclusive bool
}

// largeRowScans runs a worker's scans of replicas with large rows one at a time. Even one that
// returns no row decodes megabytes, so together they would take the node's memory and cores.
type largeRowScans struct {
	isRunning bool
	waiting   []*read
}

func (queue *largeRowScans) startNext() {
	for queue.isRunning = false; !queue.isRunning && len(queue.waiting) > 0; {
		next := queue.waiting[0]
		queue.waiting[0], queue.waiting = nil, queue.waiting[1:]
		next.run()
	}
}

func (rd *read) scan() {
	r, keyRange, at := rd.replica, toRange(rd.request.Range), rd.at
	rd.markSlow()
	if rd.leader != nil {
		if writer, found := rd.leader.locks.FindRangeWriter(kv.RangeSet{keyRange}, at); found {
			rd.leader.waitForRelease(writer, rd.run)
			return
		}
	}
	queue := &r.worker.largeRowScans
	if r.jobCount >= maxJobCount || r.hasLargeRows && len(queue.waiting) >= maxJobCount {
		rd.fail(wire.Failure_FAILURE_OVERLOADED)
		return
	}
	if r.hasLargeRows && queue.isRunning {
		queue.waiting = append(queue.waiting, rd)
		return
	}
	scan, ok := r.store.NewScan(keyRange, at, int(rd.request.RowLimit), rd.admitRow)
	if !ok {
		rd.fail(wire.Failure_FAILURE_EXPIRED)
		return
	}
	r.scans = append(r.scans, pendingScan{rd, scan, r.hasLargeRows})
	queue.isRunning = queue.isRunning || r.hasLargeRows
	if limit := rd.request.RowLimit; limit == 0 || limit > maxShortScanRowCount || len(r.scans) >= maxBatchScanCount {
		r.startScans()
	} else {
		r.markDirty()
	}
}

// startScans runs the pending scans in order, in one job.
func (r *replica) startScans() {
	scans := r.scans
	if r.scans = nil; len(scans) == 0 {
		return
	}
	r.runJob(func() (err error) {
		for _, pending := range scans {
			err = errors.Join(err, pending.read.setRows(pending.job.Run()))
		}
		return err
	}, func() {
		r.hasLargeRows = slices.ContainsFunc(scans, func(pending pendingScan) bool { return pending.read.hasMetLargeRow })
		for _, pending := range scans {
			if pending.read.finish(); pending.isExclusive {
				r.worker.largeRowScans.startNext()
			}
		}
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
