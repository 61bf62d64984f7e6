package gateway

import (
	"math"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
)

// A resolution leaves an abort record on each participant that has not voted. Shards cannot refuse those, because
// in-doubt transactions need them, and refuse every commit once the records fill their memory. So the gateway
// limits the resolutions that a client causes. Those that a shard requests with wire.InDoubt are never limited.
// A commit leaves a record of the same size, whatever its outcome. It counts while a participant is short of memory for those.

const (
	// abortRecordBytes is the approximate memory of a record in a replica.
	abortRecordBytes = 96
	// abortRecordMemoryDivisor relates a caller's limit, over all gateways, to Config.WorkerMemoryBytes. At most
	// twice the limit is retained, which is half of a worker's memory for outcomes even if all records go to one shard.
	// All callers together stay below twice one caller's limit.
	abortRecordMemoryDivisor = 8
	// minAbortRecordLimit lets the clients of a site with little memory resolve the commits that a failed node had in flight.
	minAbortRecordLimit = 1 << 15
	// lowMemoryRecordWeight keeps a caller within half of what shards have left when they announce low outcome memory.
	lowMemoryRecordWeight = 4
)

// abortRecordBucket is a count that decays exponentially, so a full one loses its limit once per timing.OutcomeRetention.
// With that decay, a bucket that gets the charges of several others equals their sum.
type abortRecordBucket struct {
	recordCount float64
	updateTime  time.Duration
}

// getCount returns what is left of recordCount at now, which must not precede updateTime.
func (b abortRecordBucket) getCount(now time.Duration) float64 {
	return b.recordCount * math.Exp(float64(b.updateTime-now)/float64(timing.OutcomeRetention))
}

// abortRecordLimiter charges the resolutions of clients to their callers.
type abortRecordLimiter struct {
	view              *siteView
	routes            []route
	workerMemoryBytes int
	// anonymousBucket is shared by the calls without a Caller.
	anonymousBucket abortRecordBucket
	// totalBucket has the charges of all callers.
	totalBucket abortRecordBucket
}

// computeLimit returns the limit of a caller without competitors. It ignores the byte rate, which does not bound the calls that a failed node leaves unanswered.
func (l *abortRecordLimiter) computeLimit() float64 {
	gatewayCount := max(len(l.view.site.ListLocalNodes()), 1)
	return float64(max(l.workerMemoryBytes/abortRecordMemoryDivisor/abortRecordBytes/gatewayCount, minAbortRecordLimit))
}

func (l *abortRecordLimiter) isOutcomeMemoryLow(t *transaction) bool {
	for index := range t.participants {
		if l.routes[t.participants[index].shard].announcement.GetIsOutcomeMemoryLow() {
			return l.view.site.Allows(version.V5)
		}
	}
	return false
}

// chargeCommit returns a THROTTLED error if call must not send the prepares of t. Without authentication, there is no other caller to protect.
func (l *abortRecordLimiter) chargeCommit(call *Call, t *transaction, now time.Duration) *pb.Error {
	if call.caller == nil || !l.isOutcomeMemoryLow(t) {
		return nil
	}
	_, err := l.chargeRecords(call, t, now)
	return err
}

// abortRecordCharge is what chargeRecords has added to the caller's bucket and to totalBucket.
type abortRecordCharge struct {
	buckets [2]*abortRecordBucket
	amount  abortRecordBucket
}

// chargeRecords charges one record per participant of t to the caller of origin, or returns a THROTTLED error.
// A caller gets half of what the others have left of twice computeLimit, so any number of them leaves some for the next.
// A commit may use only half of that, so that retries of refused commits cannot exclude the caller's Resolve.
func (l *abortRecordLimiter) chargeRecords(origin *Call, t *transaction, now time.Duration) (*abortRecordCharge, *pb.Error) {
	bucket := &l.anonymousBucket
	if origin.caller != nil {
		bucket = &origin.caller.abortRecords
	}
	ownCount := bucket.getCount(now)
	limit := l.computeLimit() - (l.totalBucket.getCount(now)-ownCount)/2
	if _, isCommit := origin.operation.(*commitOperation); isCommit {
		limit /= 2
	}
	if ownCount >= limit {
		return nil, newError(pb.Error_THROTTLED, "the caller has used up its share of the shards' memory for outcomes and abort records")
	}
	charge := &abortRecordCharge{[2]*abortRecordBucket{bucket, &l.totalBucket}, abortRecordBucket{float64(len(t.participants)), now}}
	if l.isOutcomeMemoryLow(t) {
		charge.amount.recordCount *= lowMemoryRecordWeight
	}
	for _, charged := range charge.buckets {
		*charged = abortRecordBucket{charged.getCount(now) + charge.amount.recordCount, now}
	}
	return charge, nil
}

// refundAbortRecords cancels the charge for t unless it has aborted. Clients repeat a Resolve for as long as a shard is unavailable.
func (t *transaction) refundAbortRecords() {
	if t.charge != nil && (t.outcome.err == nil || t.outcome.err.Code == pb.Error_OUTCOME_UNKNOWN) {
		for _, charged := range t.charge.buckets {
			charged.recordCount -= t.charge.amount.getCount(charged.updateTime)
		}
	}
}

// startChargedResolution makes call wait for the resolution of t, or fails it if the caller of origin has reached its limit.
func (s *services) startChargedResolution(call, origin *Call, t *transaction) {
	var err *pb.Error
	if t.charge, err = s.abortRecords.chargeRecords(origin, t, s.env.Now()); err != nil {
		s.calls.finishCall(call, err)
		return
	}
	t.addWaiter(call)
	s.coordinator.startResolution(t, s.getTimeline())
}
