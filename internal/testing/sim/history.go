package sim

import (
	"cmp"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// history records every call at its gateway. That interval lies inside the
// client's, so the real-time checks are stricter, and lost replies are checked too.
type history struct {
	relayedCalls map[uint64]*relayedCall
	transactions map[*pb.CommitRequest]*transaction
	// originals maps the copies of a request that differ in vote_shards to that request.
	originals map[*pb.CommitRequest]*pb.CommitRequest
	// transactionOrder lists the transactions in the order of their first request.
	transactionOrder []*transaction
	// reads are the successful Get and Scan calls.
	reads []*call
	// boundReads maps a bound read point to the call that chose it.
	boundReads map[*pb.ReadPoint]*call
	// firstLockCalls has the first Get of each lock owner.
	firstLockCalls map[uint64]*call
	// pinnedPoints are the snapshots that have been pinned, whether or not they were released.
	pinnedPoints []*pb.ReadPoint
	// keptPoints are the snapshots that clients read until the end of the run.
	keptPoints []*pb.ReadPoint
	// assignedIDs has the ID of every commit request that a client has built.
	assignedIDs []kv.TxnID
	// requestCounts has the number of transactions with each ID.
	requestCounts map[kv.TxnID]int
	// revealedCommits has the durable commits of which clients have learned.
	revealedCommits []revealedCommit
	// isClosed drops the commit requests that are still in flight.
	isClosed bool
}

// call is a request with its response.
type call struct {
	machine  *machine
	request  *pb.Request
	response *pb.Response
	// before has each timeline's progress when the request arrived, in the order of monitor.timelineOrder.
	before []timelineProgress
	// transaction is set for Commit and Resolve.
	transaction *transaction
	// continuedPoint is set once a later read has succeeded at the read point of a bound read.
	continuedPoint *pb.ReadPoint
	// neededLease is the result of isLeasePromised when the request arrived.
	neededLease bool
	// replacedTimeline is the result of findReplacedTimeline when the request arrived.
	replacedTimeline uint64
	// precedesLoss means that the primary had lost no history when the request arrived.
	precedesLoss bool
}

type timelineProgress struct {
	timeline     *timeline
	completed    kv.Timestamp
	isSuperseded bool
	isReplaced   bool
}

// transaction is what is known about one commit request. Several may have the same ID.
type transaction struct {
	id       kv.TxnID
	request  *pb.CommitRequest
	timeline *timeline
	// first is the first Commit call, and submitCount the number of them.
	first       *call
	submitCount int
	// The clock at the first request and at the first acknowledgment.
	submitClock, acknowledgeClock time.Duration

	// commitTimestamp comes from an acknowledgment, the final state or the reconciliation log.
	commitTimestamp kv.Timestamp
	isAcknowledged  bool
	// wasLimitLifted describes the lag limit at the first acknowledgment.
	wasLimitLifted bool
	// abortReason is the response that promised that the transaction never commits.
	abortReason *pb.Response
	// abortLimit is above every timestamp that had been issued at that response, if it is a failed condition.
	abortLimit kv.Timestamp
	// isFinal means that a Resolve has excluded a later commit.
	isFinal bool
	// isPart means that request has only the mutations that one history has kept of a transaction.
	isPart bool
	// isExpanded means that request has the deletions of rows in place of its range deletes. uncheckedEntry waits for that.
	isExpanded     bool
	uncheckedEntry *pb.LostTransaction
	// deletedRanges has the ranges that the expansion has replaced.
	deletedRanges []kv.Range
}

func newHistory() history {
	return history{
		transactions: map[*pb.CommitRequest]*transaction{}, originals: map[*pb.CommitRequest]*pb.CommitRequest{},
		requestCounts: map[kv.TxnID]int{}, boundReads: map[*pb.ReadPoint]*call{}, relayedCalls: map[uint64]*relayedCall{},
		firstLockCalls: map[uint64]*call{},
	}
}

func (c *call) getProgress(t *timeline) timelineProgress {
	for _, progress := range c.before {
		if progress.timeline == t {
			return progress
		}
	}
	return timelineProgress{}
}

func (s *simulation) recordRequest(m *machine, request *pb.Request) *call {
	c := &call{machine: m, request: request, neededLease: s.isLeasePromised(m), precedesLoss: s.faults.historyLoss == nil}
	c.replacedTimeline = s.findReplacedTimeline(m.settings.Site)
	for _, t := range s.monitor.timelineOrder {
		c.before = append(c.before, timelineProgress{t, t.completed, t.isSuperseded, t.isReplaced})
	}
	if owner := request.Get.GetLockOwner(); owner != 0 && s.history.firstLockCalls[owner] == nil {
		s.history.firstLockCalls[owner] = c
	}
	commit := cmp.Or(s.history.originals[request.Commit], request.Commit, request.Resolve.GetRequest())
	if commit == nil {
		return c
	}
	if c.transaction = s.history.transactions[commit]; c.transaction == nil {
		id, _ := kv.DecodeTxnID(commit.TransactionId)
		s.history.requestCounts[id]++
		c.transaction = &transaction{id: id, request: commit, timeline: s.monitor.timelines[commit.ReadPoint.Timeline], submitClock: s.getClock()}
		s.history.transactions[commit], s.history.transactionOrder = c.transaction, append(s.history.transactionOrder, c.transaction)
	}
	if request.Commit != nil {
		c.transaction.first = cmp.Or(c.transaction.first, c)
		c.transaction.submitCount++
	}
	return c
}

func (s *simulation) recordResponse(c *call, response *pb.Response) {
	if c.response != nil {
		s.fail("second response", "request %v got %v after %v", c.request, response, c.response)
	}
	c.response = response
	if s.options.Log != nil && c.request.GetTopology == nil {
		attributes := []any{"request", c.request, "response", response}
		if c.transaction != nil {
			attributes = append([]any{"transaction", c.transaction.id}, attributes...)
		}
		c.machine.logger.Debug("call", attributes...)
	}
	code := response.Error.GetCode()
	if code != pb.Error_CODE_UNSPECIFIED {
		s.counts["error: "+code.String()]++
	}
	if c.request.Commit.GetRepeatable() && response.Error != nil && response.Error.Aborted == (code == pb.Error_OUTCOME_UNKNOWN) {
		s.fail("P2 outcome", "the repeatable commit %v got %v, expected an abort or an unknown outcome", c.transaction.id, response)
	}
	s.checkReadLease(c)
	s.checkFinalError(c)
	switch t := c.transaction; {
	case s.faults.historyLoss.isEarlier(t):
		s.recordRepeatedCall(c)
	case s.isRefusedForLostEpoch(c):
	case code == pb.Error_INVALID_ARGUMENT && t != nil && s.history.requestCounts[t.id] > 1:
		s.counts["request refused for a reused ID"]++
		s.recordAbort(c, response)
	case code == pb.Error_INVALID_ARGUMENT || code == pb.Error_LIMIT_EXCEEDED:
		s.fail("valid request refused", "request %v got %v", c.request, response)
	case response.PinSnapshot != nil && c.request.PinSnapshot.ReadPoint == nil:
		s.history.pinnedPoints = append(s.history.pinnedPoints, response.PinSnapshot.ReadPoint)
	case response.Get != nil || response.Scan != nil:
		s.recordRead(c)
	case response.Commit.GetHighestVote() != 0:
	case response.Commit != nil || response.Resolve.GetCommitted():
		s.recordAcknowledgment(c, kv.Timestamp(cmp.Or(response.Commit.GetCommitTimestamp(), response.Resolve.GetCommitTimestamp())))
	case response.Resolve != nil:
		s.recordAbort(c, response)
	case c.request.Commit != nil && code != pb.Error_OUTCOME_UNKNOWN && t.submitCount == 1:
		// An error for a repeated ID may be a refusal to admit it, which says nothing about the first request.
		s.recordAbort(c, response)
	case c.request.Commit != nil && response.Error.GetAborted() && t.abortReason == nil && t.timeline.getID() == c.machine.instance.gatewayState.Mode.Timeline:
		s.recordAbort(c, response)
	case c.request.Commit.GetRepeatable() && response.Error.GetAborted():
		s.recordAbort(c, response)
	}
}

// getReadPoints returns the requested and the used read point of a successful read.
func (c *call) getReadPoints() (requested, used *pb.ReadPoint) {
	if c.request.Get != nil {
		return c.request.Get.ReadPoint, c.response.Get.ReadPoint
	}
	return c.request.Scan.ReadPoint, c.response.Scan.ReadPoint
}

func (s *simulation) recordRead(c *call) {
	s.history.reads = append(s.history.reads, c)
	s.checkDurableRead(c)
	requested, used := c.getReadPoints()
	t, timestamp := s.monitor.timelines[used.Timeline], kv.Timestamp(used.Timestamp)
	switch progress := c.getProgress(t); {
	case requested.GetTimestamp() != 0:
		first, isPending := s.history.boundReads[requested], requested.Binding.GetPendingFetch() != 0
		if isPending && timestamp < first.getProgress(t).completed {
			s.fail("P4 real-time order", "a direct read got the timestamp %v, but began after a call at %v had finished", timestamp, first.getProgress(t).completed)
		}
		if used.Timestamp < requested.Timestamp || used.Timestamp > requested.Timestamp && !isPending || used.Timeline != requested.Timeline {
			s.fail("P4 read point", "a read at %v was served at %v", requested, used)
		}
		if first != nil && used.Binding == nil {
			s.counts["read after a bound read"]++
			first.continuedPoint = used
		}
	case used.Timestamp != 0 && used.Timestamp == c.request.Get.GetPreviousReadPoint().GetTimestamp() && used.Binding == nil:
		s.counts["lock grant at the previous read point"]++
		// The snapshot belongs to the whole transaction, which began with the owner's first request.
		if first := s.history.firstLockCalls[c.request.Get.LockOwner].getProgress(t); timestamp < first.completed || first.isSuperseded {
			s.fail("P4 real-time order", "a lock grant kept the read point %v, but its transaction began after a call at %v had finished (on a later timeline: %t)",
				timestamp, first.completed, first.isSuperseded)
		}
	case used.Standby:
		s.counts["standby read"]++
		if used.Timestamp < requested.MinTimestamp {
			s.fail("P5 monotonic read", "a standby read at %v was served at %v", requested, used)
		}
	case timestamp < progress.completed && used.Binding.GetPendingFetch() == 0 || progress.isSuperseded:
		s.fail("P4 real-time order", "a read at %v began after a call at %v had finished (on a later timeline: %t)",
			timestamp, progress.completed, progress.isSuperseded)
	case used.Binding.GetHasPendingWrites():
		if !c.request.Get.ReadPendingWrites {
			s.fail("P4 read", "request %v got pending writes", c.request)
		}
		s.history.boundReads[used] = c
		s.observePendingRead(c.machine)
	default:
		if used.Binding != nil {
			s.history.boundReads[used] = c
		}
		s.recordCompletion(t, timestamp)
	}
}

func (s *simulation) recordCompletion(t *timeline, timestamp kv.Timestamp) {
	t.completed = max(t.completed, timestamp)
	if depth := len(t.lineage); t.lineage[depth-1].Lossless {
		s.monitor.timelines[t.lineage[depth-2].Id].isSuperseded = true
	}
}

func (s *simulation) recordAcknowledgment(c *call, commitTimestamp kv.Timestamp) {
	t := c.transaction
	if s.faults.historyLoss.isEarlier(t) {
		c.response = &pb.Response{Commit: &pb.CommitResponse{CommitTimestamp: uint64(commitTimestamp)}}
		s.recordRepeatedCall(c)
		return
	}
	s.recordCommit(t, commitTimestamp, "a response")
	s.checkDurableAcknowledgment(c, commitTimestamp)
	s.checkLag(c.machine, t.timeline, commitTimestamp)
	s.recordCompletion(t.timeline, commitTimestamp)
	if !t.isAcknowledged {
		s.markReplacedTimelines(t)
		s.counts["acknowledged commit"]++
		t.isAcknowledged, t.acknowledgeClock = true, s.getClock()
		t.wasLimitLifted = !c.machine.instance.gatewayState.IsLimitEnforced()
	}
}

// recordCommit adds the evidence from source that t committed.
func (s *simulation) recordCommit(t *transaction, commitTimestamp kv.Timestamp, source string) {
	switch {
	case t.first == nil:
		s.fail("P2 outcome", "transaction %v was never submitted, but %s shows it committed", t.id, source)
	case t.abortReason != nil && (t.abortReason.Resolve != nil || t.submitCount == 1 || isShardVerdict(t.abortReason)):
		s.fail("P2 outcome", "transaction %v got %v, but %s shows it committed at %v", t.id, t.abortReason, source, commitTimestamp)
	case t.commitTimestamp != 0 && t.commitTimestamp != commitTimestamp:
		s.fail("P2 commit timestamp", "transaction %v committed at %v, but %s shows %v", t.id, t.commitTimestamp, source, commitTimestamp)
	}
	t.commitTimestamp = commitTimestamp
}

// isShardVerdict reports whether response comes from a replicated refusal, or from
// the vote for another request with the same ID. Both also bind a repeated request.
func isShardVerdict(response *pb.Response) bool {
	code := response.Error.GetCode()
	return response.Error.GetAborted() || code == pb.Error_CONFLICT || code == pb.Error_CONDITION_FAILED || code == pb.Error_INVALID_ARGUMENT
}

// setAbortLimit sets t.abortLimit from the epochs that have been issued so far.
func (s *simulation) setAbortLimit(t *transaction) {
	if epochs := t.timeline.epochs; len(epochs) > 0 {
		t.abortLimit = (epochs[len(epochs)-1].epoch + 1).Timestamp()
	}
	// A shard that was not rolled back has the timestamps of the original history.
	if loss := s.faults.historyLoss; loss.isAmbiguous(t.timeline) && loss.thirdNode != nil && len(loss.epochs) > 0 {
		t.abortLimit = max(t.abortLimit, (loss.epochs[len(loss.epochs)-1].epoch + 1).Timestamp())
	}
}

func (s *simulation) recordAbort(c *call, response *pb.Response) {
	t := c.transaction
	if s.isUninformedFormerMajority(c) {
		s.counts[excusedAbortCount]++
		return
	}
	if t.commitTimestamp != 0 {
		s.fail("P2 outcome", "transaction %v committed at %v, and then got %v", t.id, t.commitTimestamp, response)
	}
	if t.abortReason == nil || !isShardVerdict(t.abortReason) && (response.Resolve != nil || isShardVerdict(response)) {
		t.abortReason = response
		if response.Error.GetCode() == pb.Error_CONDITION_FAILED {
			s.setAbortLimit(t)
		}
	}
}
