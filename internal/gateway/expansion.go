package gateway

import (
	"fmt"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/gateway/planning"
)

const (
	// The first pages of an expansion are small, because most ranges are. They grow while they end early.
	firstKeyPageRowCount = 16
	keyPageGrowthFactor  = 4
	maxKeyPageBytes      = 512 << 10
	// decodedRowBytes is the memory of a decoded row without its key.
	decodedRowBytes = 128
)

// expansionReader lists the keys that a commit's planning.Expansion needs, in rounds of one page per shard (C11).
type expansionReader struct {
	*planning.Expansion
	// timestamp is that of the reads. The prepares must validate from it.
	timestamp kv.Timestamp
	// pageBytes is the byte limit of each read of the round, and hasFullPage means that one has reached a limit.
	pageBytes   int
	hasFullPage bool
	// isComplete is set once the prepares have all their mutations.
	isComplete bool
}

// start is commitOperation.start. It runs a second time if the completed commit has waited for the writePacer or as a large write.
func (e *expansionReader) start(s *services, call *Call) {
	if e.isComplete {
		s.resumeCall(call)
	} else {
		s.timestamps.acquireTimestamp(call)
	}
}

// readFirstPages follows the choice of call.timestamp.
func (e *expansionReader) readFirstPages(s *services, call *Call, t *transaction) {
	call.allocateRequests(t.listShards())
	e.timestamp = call.timestamp
	e.pageBytes = s.calls.reads.reserveFirstRound(&call.reservation, len(call.requests), firstKeyPageRowCount, maxSmallReadBytes/len(call.requests))
	e.startRound(s, call)
}

func (e *expansionReader) startRound(s *services, call *Call) {
	for index, keys := range e.ListUnreadRanges {
		s.requests.startRead(&call.requests[index], &wire.Read{
			Range: &pb.KeyRange{Start: keys.Start, End: keys.End}, KeysOnly: true,
			RowLimit: uint32(e.pageBytes / decodedRowBytes), ByteLimit: uint32(e.pageBytes),
		})
	}
}

// handlePage reports errors without pb.Error.Aborted: an earlier call may have committed the request while the range was smaller.
func (e *expansionReader) handlePage(s *services, request *shardRequest, page *wire.ReadResult, prepares []wire.Prepare) {
	call := request.call
	if err := e.AddPage(request.index, page); err != nil {
		s.calls.finishCall(call, err)
		return
	}
	if e.hasFullPage = e.hasFullPage || len(page.NextKey) > 0; call.pendingCount > 0 {
		return
	}
	shardCount := 0
	for range e.ListUnreadRanges {
		shardCount++
	}
	if shardCount == 0 {
		e.completeCommit(s, call, prepares)
		return
	}
	if e.hasFullPage {
		e.pageBytes, e.hasFullPage = max(min(keyPageGrowthFactor*e.pageBytes, maxKeyPageBytes, maxRoundBytes/shardCount), minReadBytes), false
	}
	s.calls.continueRead(call, e.MeasureDeletions()+shardCount*e.pageBytes, func() { e.startRound(s, call) })
}

// completeCommit moves the keys from the budget of reads to that of calls, and resumes call with complete prepares.
func (e *expansionReader) completeCommit(s *services, call *Call, prepares []wire.Prepare) {
	s.calls.reads.release(&call.reservation)
	call.requests = nil
	hasPassedPacer := call.isPaced()
	if err := s.calls.growCall(call, e.MeasureDeletions()); err != nil {
		s.calls.finishCall(call, err)
		return
	}
	merge := func() { e.CompletePrepares(prepares) }
	resume := func() {
		switch e.isComplete = true; {
		case call.isFinished:
		case !hasPassedPacer && call.isPaced() && s.calls.pacer.delayCall(call, s.env.Now()):
		case call.isLargeWrite() && call.largeWrite == nil:
			s.calls.largeWrites.waiters.schedule(&call.waitLink, call, s.env.Now())
		default:
			s.resumeCall(call)
		}
	}
	if call.isLargeWrite() {
		s.env.Go(merge, resume)
		return
	}
	merge()
	resume()
}

// assertStartTimestamp panics unless the prepares validate from the timestamp of the reads. A row inserted in between would survive.
func (e *expansionReader) assertStartTimestamp(start kv.Timestamp) {
	if e != nil && start != e.timestamp {
		panic(fmt.Sprintf("a commit starts at %v, but its ranges were listed at %v", start, e.timestamp))
	}
}
