package gateway

import (
	"bytes"
	"cmp"
	"container/heap"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/kv"
	"github.com/jinhai-freight/plimsoll/internal/wire"
)

const (
	defaultPageRowCount = 1000
	// maxPageRowCount bounds the time that one merge takes on the loop.
	maxPageRowCount = 10_000
	maxPageBytes    = 4 << 20
	// refillGrowthFactor multiplies a shard's limits each time the merge runs out of its rows.
	refillGrowthFactor = 4
)

// scanOperation serves Scan by merging the shards' rows. Each shard is first
// asked for a little more than its even share of the page. A shard whose rows
// run out before the page is full is asked again, for more.
type scanOperation struct {
	bounds   *pb.KeyRange
	rowLimit int
	// cursors is parallel to Call.requests. nonEmpty holds those with rows.
	cursors  []scanCursor
	nonEmpty cursorHeap

	rows      []*pb.Row
	byteCount int
}

// scanCursor holds the rows of one shard that have not been merged yet.
type scanCursor struct {
	request             *shardRequest
	rows                []*pb.Row
	hasMore             bool
	rowLimit, byteLimit int
}

// cursorHeap is a heap.Interface ordered by each cursor's first key.
type cursorHeap []*scanCursor

func (h cursorHeap) Len() int { return len(h) }
func (h cursorHeap) Less(i, j int) bool {
	return bytes.Compare(h[i].rows[0].Key, h[j].rows[0].Key) < 0
}
func (h cursorHeap) Swap(i, j int)    { h[i], h[j] = h[j], h[i] }
func (h *cursorHeap) Push(cursor any) { *h = append(*h, cursor.(*scanCursor)) }
func (h *cursorHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

func (p planner) planScan(call *Call, request *pb.ScanRequest) *pb.Error {
	scanned, err := p.planRange(request.Range)
	if err != nil {
		return err
	}
	call.allocateRequests(shardSet{}.addRange(scanned.firstShard, scanned.endShard))
	call.readPoint, call.priority = request.ReadPoint, getReadPriority(request.ReadPoint)
	call.operation = &scanOperation{
		bounds:   scanned.bounds,
		rowLimit: int(min(cmp.Or(request.Limit, defaultPageRowCount), maxPageRowCount)),
		cursors:  make([]scanCursor, len(call.requests)),
	}
	return nil
}

func (*scanOperation) start(g *Gateway, call *Call) { g.acquireTimestamp(call) }

func (scan *scanOperation) resume(g *Gateway, call *Call) {
	g.startBindingCheck(call)
	// The surplus of a half plus 4 rows covers the variance of hashed keys.
	rowShare := scan.rowLimit*3/(2*len(scan.cursors)) + 4
	byteShare := max(2*maxPageBytes/len(scan.cursors), minReadBytes)
	for index := range scan.cursors {
		scan.cursors[index].request = &call.requests[index]
		scan.readRows(g, &scan.cursors[index], scan.bounds, rowShare, byteShare)
	}
}

func (scan *scanOperation) readRows(g *Gateway, cursor *scanCursor, bounds *pb.KeyRange, rowLimit, byteLimit int) {
	cursor.rowLimit = min(rowLimit, scan.rowLimit-len(scan.rows))
	cursor.byteLimit = min(byteLimit, maxPageBytes-scan.byteCount)
	g.startRead(cursor.request, &wire.Read{Range: bounds, RowLimit: uint32(cursor.rowLimit), ByteLimit: uint32(cursor.byteLimit)})
}

func (scan *scanOperation) handleResult(g *Gateway, request *shardRequest, result *wire.ReadResult) {
	cursor := &scan.cursors[request.index]
	cursor.rows, cursor.hasMore = result.Rows, result.More
	if len(cursor.rows) > 0 {
		heap.Push(&scan.nonEmpty, cursor)
	} else if cursor.hasMore {
		g.finishCall(request.call, newError(pb.Error_UNAVAILABLE, "shard %d returned an empty page that is not the last", request.shard))
		return
	}
	if request.call.pendingCount == 0 {
		scan.mergeRows(g, request.call)
	}
}

// mergeRows fills the page. It replies, or reads on from a shard whose next key is unknown.
func (scan *scanOperation) mergeRows(g *Gateway, call *Call) {
	var nextKey []byte
	for len(scan.nonEmpty) > 0 {
		cursor := scan.nonEmpty[0]
		row := cursor.rows[0]
		scan.rows, cursor.rows = append(scan.rows, row), cursor.rows[1:]
		scan.byteCount += len(row.Key) + len(row.Value)
		if len(cursor.rows) > 0 {
			heap.Fix(&scan.nonEmpty, 0)
		} else {
			heap.Pop(&scan.nonEmpty)
		}
		if len(scan.rows) == scan.rowLimit || scan.byteCount >= maxPageBytes {
			if cursor.hasMore || len(scan.nonEmpty) > 0 {
				nextKey = kv.GetSuccessor(row.Key)
			}
			break
		}
		if len(cursor.rows) == 0 && cursor.hasMore {
			rest := &pb.KeyRange{Start: kv.GetSuccessor(row.Key), End: scan.bounds.End}
			scan.readRows(g, cursor, rest, cursor.rowLimit*refillGrowthFactor, cursor.byteLimit*refillGrowthFactor)
			return
		}
	}
	call.response.Scan = &pb.ScanResponse{Rows: scan.rows, NextKey: nextKey, ReadPoint: g.newReadPoint(call)}
	g.finishRead(call, false)
}
