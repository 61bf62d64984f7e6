package gateway

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

// Caller is a node's account of the clients with one authenticated name.
type Caller struct {
	Name string
	// nameHash identifies the caller to shards.
	nameHash uint64
	// The server adds to these counters, because direct reads and feeds bypass the gateway's calls.
	RequestCount, RequestBytes, ResponseBytes, DeniedCount atomic.Uint64
	// UnsentBytes is the server's count of the responses that the clients have not read.
	UnsentBytes atomic.Int64
	// ThrottledCount counts the calls that ended with THROTTLED, and PacedCount those that the writePacer delayed.
	ThrottledCount, PacedCount atomic.Uint64

	// bypassedReadCount is the number of the caller's reads in the ReadBypass.
	bypassedReadCount atomic.Int64

	// The other fields belong to the gateway's loop. callCount and byteCount are in flight.
	callCount, byteCount int
	pacing               callerPacing
	fanOut               fanOutAccounts
	abortRecords         abortRecordBucket
	// debtBytes is what CallOptions.MaxBytesPerSecond had not yet covered at chargeTime.
	debtBytes  float64
	chargeTime time.Duration
}

// getNameHash returns zero for a nil caller.
func (caller *Caller) getNameHash() uint64 {
	if caller == nil {
		return 0
	}
	return caller.nameHash
}

// addBypassedReads does nothing for a nil caller.
func (caller *Caller) addBypassedReads(count int64) {
	if caller != nil {
		caller.bypassedReadCount.Add(count)
	}
}

// CallerTable has at most one Caller per issued token or certificate name. It is safe for concurrent use.
type CallerTable struct {
	mutex   sync.Mutex
	callers []*Caller
}

// GetCaller returns the Caller with name, which it adds if necessary.
func (t *CallerTable) GetCaller(name string) *Caller {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	index := slices.IndexFunc(t.callers, func(caller *Caller) bool { return caller.Name == name })
	if index < 0 {
		index, t.callers = len(t.callers), append(t.callers, &Caller{Name: name, nameHash: xxhash.Sum64String(name), pacing: newCallerPacing()})
	}
	return t.callers[index]
}

// ListCallers returns a slice that must not be modified.
func (t *CallerTable) ListCallers() []*Caller {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.callers
}

// GetCallers may be called from any goroutine.
func (g *Gateway) GetCallers() *CallerTable { return &g.calls.pacer.callers }

// maxTransactionDebtBytes lets a transaction exceed the limit once it has read. Every retry would otherwise be refused at the same request.
const maxTransactionDebtBytes = 64 << 20

// checkRateLimit refuses call while its caller is over one second ahead of its byte rate. A request of any size passes otherwise.
// Calls that release locks or keep a snapshot alive always pass, and so do resolutions, which the abortRecordLimiter bounds.
func (call *Call) checkRateLimit(now time.Duration) *pb.Error {
	if call.maxBytesPerSecond == 0 {
		return nil
	}
	maxDebtBytes := float64(call.maxBytesPerSecond)
	if call.priority == continuingWork && !call.readPoint.GetPinned() {
		maxDebtBytes += maxTransactionDebtBytes
	}
	if _, isPin := call.operation.(*pinOperation); isPin || call.priority == recoveryWork || call.computeDebtBytes(now) <= maxDebtBytes {
		return nil
	}
	err := newError(pb.Error_THROTTLED, "%q has exceeded its limit of %d bytes per second", call.caller.Name, call.maxBytesPerSecond)
	err.ByteRateExceeded = true
	return err
}

func (call *Call) computeDebtBytes(now time.Duration) float64 {
	return max(call.caller.debtBytes-(now-call.caller.chargeTime).Seconds()*float64(call.maxBytesPerSecond), 0)
}

// chargeBytes counts byteCount toward the byte rate of a call that has a limit.
// Begin is free, or under a low rate the commit that it precedes would be refused until its ID has expired.
// So is the renewal of a snapshot, which always passes, or its debt could grow faster than a low rate repays it.
func (call *Call) chargeBytes(byteCount int, now time.Duration) {
	_, isPin := call.operation.(*pinOperation)
	if _, isBegin := call.operation.(beginOperation); isBegin || isPin && call.readPoint.GetPinned() {
		return
	}
	call.caller.debtBytes, call.caller.chargeTime = call.computeDebtBytes(now)+float64(byteCount), now
}

// addCallerUsage adds to the calls and bytes that caller, which may be nil, has in flight.
func (l *overloadLimiter) addCallerUsage(caller *Caller, callCount, byteCount int) {
	if caller == nil {
		return
	}
	if caller.callCount == 0 {
		l.activeCallerCount++
	}
	caller.callCount, caller.byteCount = caller.callCount+callCount, caller.byteCount+byteCount
	if caller.callCount == 0 {
		l.activeCallerCount--
	}
}

// isBelowFairShare reports whether caller, which may be nil, has less than an equal share of both limits in flight.
// It may then exceed them, and the others are refused until the totals have fallen again. The bound on those
// totals is above what one caller can reach with recoveryWork, which has the highest limits.
func (l *overloadLimiter) isBelowFairShare(caller *Caller, callLimit, byteLimit int) bool {
	if caller == nil || l.callCount >= 3*l.maxCallCount || l.byteCount >= 5*l.maxByteCount {
		return false
	}
	callerCount := l.activeCallerCount
	if caller.callCount == 0 {
		callerCount++
	}
	return (caller.callCount+int(caller.bypassedReadCount.Load()))*callerCount < callLimit && caller.byteCount*callerCount < byteLimit
}
