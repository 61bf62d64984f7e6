package shard

import (
	"bytes"
	"errors"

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
	if r.jobCount >= maxJobCount {
		rd.fail(wire.Failure_FAILURE_OVERLOADED)
		return
	}
	scan, ok := r.store.NewScan(keyRange, at, int(rd.request.RowLimit), rd.getByteLimit())
	if !ok {
		rd.fail(wire.Failure_FAILURE_EXPIRED)
		return
	}
	r.scans = append(r.scans, pendingScan{rd, scan})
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
		for _, pending := range scans {
			pending.read.finish()
		}
	})
}

func (rd *read) setRows(rows []kv.Row, nextKey []byte, err error) error {
	for i, row := range rows {
		rowBytes := len(row.Key) + len(row.Value)
		if rd.excludeIfTooLarge(rowBytes) {
			// The key shares its memory with the value.
			rows, nextKey = rows[:i], bytes.Clone(row.Key)
			break
		}
		rd.byteCount += rowBytes
	}
	converted := make([]plimsollv1.Row, len(rows))
	rd.result.Rows, rd.result.NextKey = make([]*plimsollv1.Row, len(rows)), nextKey
	for i, row := range rows {
		converted[i].Key, converted[i].Value, converted[i].Version = row.Key, row.Value, uint64(row.Version)
		rd.result.Rows[i] = &converted[i]
	}
	return err
}
