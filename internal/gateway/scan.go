package gateway

import (
	"cmp"
	"container/heap"
	"math"
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/gateway/planning"
)

const (
	defaultPageRowCount = 1000
	maxPageRowCount     = 10_000
	// A page of more than maxInlineRowCount rows is merged outside the loop, where it would delay every commit.
	maxInlineRowCount = 512
	// maxPageBytes is the size of the largest message that a gRPC client accepts by default.
	maxPageBytes = 4 << 20
	// pageOverheadBytes bounds what a response has beside its rows, in a Batch stream too: next_key, the read point and replica terms.
	pageOverheadBytes = 32 << 10
	// rowOverheadBytes bounds the tags, the lengths and the version in a row's encoding.
	rowOverheadBytes = 24
	// maxRoundBytes bounds the sum of the byte limits in one round of reads.
	maxRoundBytes = 2 * maxPageBytes
	// surplusDeviations is how many standard deviations above its even share of a page
	// a shard is asked for. More rows cost bandwidth, and fewer cost refills.
	surplusDeviations = 1.5
	// refillGrowthFactor multiplies a shard's row limit each time its rows run out.
	refillGrowthFactor = 4
	// maxRefillRowCount ends a round of refills. All but its first are speculative:
	// where keys share hash tags, the first shard may fill the page alone.
	maxRefillRowCount = 512
)

// scanOperation serves Scan by merging the shards' rows. Each shard is first asked
// for a little more than its even share of the page, and also names its next key.
// The shards whose next keys may belong to the page are asked again, in parallel.
// A large row exceeds the first byte limit, so it moves only if the page needs it.
type scanOperation struct {
	bounds    *pb.KeyRange
	direction kv.Direction
	rowLimit  int
	// cursors is parallel to Call.requests.
	cursors []scanCursor
	// isBound lets the leader of the only shard raise the timestamp, and return binding (T5).
	isBound bool
	binding *pb.LeaderBinding

	rows      []*pb.Row
	byteCount int
	nextKey   []byte
	// receivedCount and receivedBytes cover all rows that shards have returned.
	receivedCount, receivedBytes int
}

// scanCursor holds the rows of one shard that have not been merged yet.
type scanCursor struct {
	request   *shardRequest
	direction kv.Direction
	rows      []*pb.Row
	// firstKey is the result of findFirstKey while the cursor is in a cursorHeap. It saves each comparison two cache misses.
	firstKey []byte
	// nextKey is the key after rows. It is empty if the shard has no more.
	nextKey []byte
	// nextBytes is the size of the row of nextKey, or zero if it is unknown.
	nextBytes int
	// receivedCount and receivedBytes cover the rows of all results.
	receivedCount, receivedBytes int
}

// estimateBytes returns a byte limit for the next rowCount rows, of which at most pageBytes are needed.
func (cursor *scanCursor) estimateBytes(rowCount, pageBytes int) int {
	if cursor.nextBytes > 0 {
		rowCount--
	}
	rowBytes := max(cursor.nextBytes, cursor.receivedBytes/max(cursor.receivedCount, 1))
	return max(min(cursor.nextBytes+2*rowCount*rowBytes, pageBytes), cursor.nextBytes, minReadBytes)
}

func measureRow(row *pb.Row) int { return len(row.Key) + len(row.Value) }

func (cursor *scanCursor) isExhausted() bool {
	return len(cursor.rows) == 0 && len(cursor.nextKey) == 0
}

func (cursor *scanCursor) findFirstKey() []byte {
	if len(cursor.rows) == 0 {
		return cursor.nextKey
	}
	return cursor.rows[0].Key
}

// measureFirstRow returns zero if the size is unknown.
func (cursor *scanCursor) measureFirstRow() int {
	if len(cursor.rows) == 0 {
		return cursor.nextBytes
	}
	return measureRow(cursor.rows[0])
}

// cursorHeap is a heap.Interface ordered by each cursor's first key.
type cursorHeap []*scanCursor

func newCursorHeap(cursors []scanCursor) cursorHeap {
	h := make(cursorHeap, 0, len(cursors))
	for index := range cursors {
		if cursor := &cursors[index]; !cursor.isExhausted() {
			cursor.firstKey, h = cursor.findFirstKey(), append(h, cursor)
		}
	}
	heap.Init(&h)
	return h
}

func (h cursorHeap) Len() int { return len(h) }
func (h cursorHeap) Less(i, j int) bool {
	return h[i].direction.Compare(h[i].firstKey, h[j].firstKey) < 0
}
func (h cursorHeap) Swap(i, j int)    { h[i], h[j] = h[j], h[i] }
func (h *cursorHeap) Push(cursor any) { *h = append(*h, cursor.(*scanCursor)) }
func (h *cursorHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// takeRow removes the row with the first key. It returns nil if only that key is known.
func (h *cursorHeap) takeRow() *pb.Row {
	cursor := (*h)[0]
	if len(cursor.rows) == 0 {
		return nil
	}
	row := cursor.rows[0]
	if cursor.rows = cursor.rows[1:]; cursor.isExhausted() {
		heap.Pop(h)
	} else {
		cursor.firstKey = cursor.findFirstKey()
		heap.Fix(h, 0)
	}
	return row
}

func (p planner) planScan(call *Call, request *pb.ScanRequest) *pb.Error {
	scanned, err := p.PlanRange(request.Range)
	if err != nil {
		return err
	}
	call.allocateRequests(planning.ShardSet{}.AddRange(scanned.FirstShard, scanned.EndShard))
	call.readPoint, call.priority = request.ReadPoint, getReadPriority(request.ReadPoint)
	call.fanOut = newFanOutReservation(fanOutClassRead, len(call.requests)*(shardRequestBytes+scanned.Bounds.SizeVT()), len(call.requests))
	call.operation = &scanOperation{
		bounds:    scanned.Bounds,
		direction: kv.Direction(request.Reverse),
		rowLimit:  int(min(cmp.Or(request.Limit, defaultPageRowCount), maxPageRowCount)),
		cursors:   make([]scanCursor, len(call.requests)),
		isBound:   request.BindToLeader && len(call.requests) == 1 && request.ReadPoint.GetTimestamp() == 0 && !request.ReadPoint.GetStandby(),
	}
	return nil
}

func (scan *scanOperation) start(s *services, call *Call) {
	if scan.isBound {
		s.boundReadShards = s.boundReadShards.AddShard(call.requests[0].shard)
	}
	s.timestamps.acquireTimestamp(call)
}

func (scan *scanOperation) resume(s *services, call *Call) {
	s.requests.startBindingCheck(call)
	// With hashed keys, a shard's rows in the page follow a Poisson distribution.
	mean := float64(scan.rowLimit) / float64(len(scan.cursors))
	rowShare := min(int(math.Ceil(mean+surplusDeviations*math.Sqrt(mean))), scan.rowLimit)
	byteShare := s.calls.reads.reserveFirstRound(&call.reservation, len(scan.cursors), rowShare, min(maxRoundBytes/len(scan.cursors), maxPageBytes))
	for index := range scan.cursors {
		scan.cursors[index].request, scan.cursors[index].direction = &call.requests[index], scan.direction
		read := &wire.Read{Range: scan.bounds, Reverse: bool(scan.direction), RowLimit: uint32(rowShare), ByteLimit: uint32(byteShare)}
		if scan.isBound {
			read.FetchSequence = s.epochs.getSequence(call.fetch)
		}
		s.requests.startRead(&call.requests[index], read)
	}
}

func (scan *scanOperation) handleResult(s *services, request *shardRequest, result *wire.ReadResult) {
	if len(result.Rows) == 0 && len(result.NextKey) > 0 && result.NextBytes == 0 {
		s.calls.finishCall(request.call, newError(pb.Error_UNAVAILABLE, "shard %d returned an empty page that is not the last", request.shard))
		return
	}
	if result.LeaderToken != 0 {
		request.call.timestamp, scan.binding = kv.Timestamp(result.Timestamp), &pb.LeaderBinding{Shard: result.Shard, LeaderToken: result.LeaderToken}
		s.epochs.newest = max(s.epochs.newest, request.call.timestamp.Epoch())
	}
	cursor := &scan.cursors[request.index]
	cursor.rows, cursor.nextKey, cursor.nextBytes = appendResults(cursor.rows, result.Rows), result.NextKey, int(result.NextBytes)
	cursor.receivedCount, scan.receivedCount = cursor.receivedCount+len(result.Rows), scan.receivedCount+len(result.Rows)
	for _, row := range result.Rows {
		cursor.receivedBytes, scan.receivedBytes = cursor.receivedBytes+measureRow(row), scan.receivedBytes+measureRow(row)
	}
	if request.call.pendingCount == 0 {
		scan.continuePage(s, request.call)
	}
}

// hasCapacity reports whether the first row of next may follow rowCount rows of byteCount bytes.
func (scan *scanOperation) hasCapacity(rowCount, byteCount int, next *scanCursor) bool {
	encodedBytes := pageOverheadBytes + byteCount + next.measureFirstRow() + (rowCount+1)*rowOverheadBytes
	return rowCount == 0 || rowCount < scan.rowLimit && encodedBytes <= maxPageBytes
}

// continuePage follows a round of reads. It replies, or starts the next round.
func (scan *scanOperation) continuePage(s *services, call *Call) {
	var next scanRound
	merge := func() { next = scan.mergeRows() }
	finish := func() {
		switch {
		case call.isFinished:
		case next.reads != nil:
			scan.startRound(s, call, next)
		default:
			point := s.newReadPoint(call)
			point.Binding = cmp.Or(scan.binding, point.Binding)
			call.response.Scan = &pb.ScanResponse{Rows: scan.rows, NextKey: scan.nextKey, ReadPoint: point, Reverse: bool(scan.direction)}
			s.calls.finishRead(call, false)
		}
	}
	if min(scan.receivedCount, scan.rowLimit)-len(scan.rows) > maxInlineRowCount {
		s.env.Go(merge, finish)
		return
	}
	merge()
	finish()
}

// scanRound has a read for each cursor that needs more rows, and nil for the others.
type scanRound struct {
	reads     []*wire.Read
	byteCount int
}

func (scan *scanOperation) startRound(s *services, call *Call, round scanRound) {
	s.calls.continueRead(call, scan.receivedBytes+round.byteCount, func() {
		for index, read := range round.reads {
			if read != nil {
				read.LeaderToken = scan.binding.GetLeaderToken()
				s.requests.startRead(&call.requests[index], read)
			}
		}
	})
}

// mergeRows fills the page. It returns a round only if it reaches a row that has not been read.
func (scan *scanOperation) mergeRows() scanRound {
	cursors := newCursorHeap(scan.cursors)
	for len(cursors) > 0 && scan.hasCapacity(len(scan.rows), scan.byteCount, cursors[0]) {
		row := cursors.takeRow()
		if row == nil {
			return scan.planRefill()
		}
		scan.rows = append(scan.rows, row)
		scan.byteCount += measureRow(row)
	}
	if len(cursors) > 0 {
		scan.nextKey = scan.direction.GetBoundAfter(scan.rows[len(scan.rows)-1].Key)
	}
	return scanRound{}
}

// planRefill continues the merge on a copy of the cursors, and reads on from the
// shards whose next keys it reaches. Unread rows can only end the page earlier.
func (scan *scanOperation) planRefill() scanRound {
	copies, reads := newCursorHeap(slices.Clone(scan.cursors)), make([]*wire.Read, len(scan.cursors))
	rowCount, byteCount, requestedCount, requestedBytes := len(scan.rows), scan.byteCount, 0, 0
	for ; len(copies) > 0 && scan.hasCapacity(rowCount, byteCount, copies[0]) && requestedCount < maxRefillRowCount && requestedBytes < maxRoundBytes; rowCount++ {
		if row := copies.takeRow(); row != nil {
			byteCount += measureRow(row)
			continue
		}
		cursor := copies[0]
		heap.Pop(&copies)
		// The shard is asked for at most twice the share of the rest that it had so far.
		remainingCount := scan.rowLimit - rowCount
		rowLimit := min(2*cursor.receivedCount*remainingCount/max(rowCount, 1)+2, max(refillGrowthFactor*cursor.receivedCount, 1), remainingCount)
		byteLimit := cursor.estimateBytes(rowLimit, maxPageBytes-byteCount)
		byteCount, requestedCount, requestedBytes = byteCount+cursor.nextBytes, requestedCount+rowLimit, requestedBytes+byteLimit
		unread := scan.direction.StartAt(kv.Range{Start: scan.bounds.Start, End: scan.bounds.End}, cursor.nextKey)
		reads[cursor.request.index] = &wire.Read{
			Range: &pb.KeyRange{Start: unread.Start, End: unread.End}, Reverse: bool(scan.direction),
			RowLimit: uint32(rowLimit), ByteLimit: uint32(byteLimit),
		}
	}
	return scanRound{reads, requestedBytes}
}
