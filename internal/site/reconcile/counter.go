package reconcile

import (
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

const (
	minCountInterval = time.Second
	// countPausePerRow keeps the counting of a large log to 20,000 rows a second on average.
	countPausePerRow = 50 * time.Microsecond
)

// pendingCounter counts the pending entries for the site's status. It scans the log once
// per control leader, and again only while the log may change, so a healthy site runs no scans.
type pendingCounter struct {
	task
	controlTerm uint64
	// count is the result of the last pass. isCurrent is false if the log may have changed since that pass began.
	count     uint64
	isCurrent bool
	// pass is nil between passes.
	pass *countPass
}

type countPass struct {
	rowCount  int
	remaining kv.Range
	group     rowGroup
	count     uint64
}

func (pass *countPass) addRows(rows []*pb.Row) {
	pass.rowCount += len(rows)
	for _, row := range rows {
		// The count includes the last group's state so far, which row may change.
		if pass.group.isPending() && isSameEntry(pass.group.lastKey, row.Key) {
			pass.count--
		}
		if pass.group.addRow(row); pass.group.isPending() {
			pass.count++
		}
	}
}

// getNextScan returns the scan that is due, or nil.
func (c *pendingCounter) getNextScan(now time.Duration) *pb.ScanRequest {
	if c.isBusy || now < c.nextStep || c.pass == nil && c.isCurrent && c.count == 0 {
		return nil
	}
	if c.pass == nil {
		c.pass, c.isCurrent = &countPass{remaining: KeyRange()}, true
	}
	return &pb.ScanRequest{Range: &pb.KeyRange{Start: c.pass.remaining.Start, End: c.pass.remaining.End}, Limit: sweepPageRows}
}

// handleScan takes a nil page after an error.
func (c *pendingCounter) handleScan(page *pb.ScanResponse, now time.Duration) {
	if page == nil {
		c.nextStep = now + minCountInterval
		return
	}
	c.pass.addRows(page.Rows)
	// A first pass over a large log shows its count so far.
	c.pass.remaining.Start, c.count = page.NextKey, max(c.count, c.pass.count)
	if len(page.NextKey) == 0 {
		c.count, c.nextStep, c.pass = c.pass.count, now+max(minCountInterval, time.Duration(c.pass.rowCount)*countPausePerRow), nil
	}
}

// RequestRecount reports that entries were written by other means than merging. Any goroutine may call it.
func (c *Collector) RequestRecount() { c.isRecountRequested.Store(true) }

// assignCount returns the latest count.
func (c *Collector) assignCount(assignment *wire.LostSources) uint64 {
	// Another node may have merged entries between two terms of this one.
	if c.counter == nil || c.counter.controlTerm != assignment.ControlTerm {
		c.counter = &pendingCounter{controlTerm: assignment.ControlTerm}
	}
	if c.isRecountRequested.Swap(false) || len(assignment.Sources) > 0 {
		c.counter.isCurrent = false
	}
	return c.counter.count
}

func (c *Collector) advanceCount() {
	counter := c.counter
	if counter == nil {
		return
	}
	if scan := counter.getNextScan(c.env.Now()); scan != nil {
		scan.ReadPoint = c.newReadPoint()
		c.callGateway(&counter.task, &pb.Request{Scan: scan}, func(response *pb.Response) { counter.handleScan(response.Scan, c.env.Now()) })
	}
}
