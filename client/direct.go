package client

import (
	"slices"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

// A leader answers a direct read at once, without asking its followers whether it still
// leads. The client asks them instead, at the same time, so the read takes one round
// trip and not two. A term probe is one number in a batch, and serves all reads that
// began before it was sent. No clock is involved. See journal/direct-reads.md.

const (
	batchTermProbeField = 10
	// After confirmationTimeoutTicks, a read is repeated with the leader's own confirmation.
	confirmationTimeoutTicks = 3
)

// directRead is the state of an exchange that may need a confirmation.
type directRead struct {
	shard    int
	replicas []*connection
	// lastProbe numbers the last probe that may have been sent before the read began.
	lastProbe uint64
	tickCount int
}

// termReport is a node's answer to a term probe.
type termReport struct {
	probe uint64
	terms *pb.ReplicaTerms
}

// termProbes is the part of a connection that confirms the reads of other connections.
type termProbes struct {
	confirmer *readConfirmer
	// isTermProbeQueued changes only while the connection's mutex is held.
	isTermProbeQueued atomic.Bool
	termReport        atomic.Pointer[termReport]
	// acceptsFanOut is that of the latest BatchResponse.
	acceptsFanOut atomic.Bool
}

// queueTermProbe makes a batch that has not been sent yet carry a probe.
func (conn *connection) queueTermProbe() {
	if conn.isTermProbeQueued.Load() {
		return
	}
	conn.mutex.Lock()
	conn.isTermProbeQueued.Store(true)
	wake := conn.batch.markWork()
	conn.mutex.Unlock()
	if wake {
		conn.signalSender()
	}
}

// appendTermProbe completes the batch that is about to be sent. The caller holds the mutex.
func (conn *connection) appendTermProbe() {
	if conn.isTermProbeQueued.Swap(false) {
		conn.batch.appendTag(batchTermProbeField, protowire.VarintType)
		conn.batch.encoded = protowire.AppendVarint(conn.batch.encoded, conn.confirmer.lastProbe.Add(1))
	}
}

func (p *termProbes) recordTerms(message *pb.BatchResponse) {
	if message.AcceptsFanOut != p.acceptsFanOut.Load() {
		p.acceptsFanOut.Store(message.AcceptsFanOut)
	}
	if message.TermProbe == 0 {
		return
	}
	report := &termReport{message.TermProbe, message.ReplicaTerms}
	if previous := p.termReport.Load(); report.terms == nil && previous != nil {
		report.terms = previous.terms
	}
	p.termReport.Store(report)
}

// readConfirmer holds a client's direct reads that have their response, and not yet its confirmation.
type readConfirmer struct {
	lastProbe atomic.Uint64
	mutex     sync.Mutex
	waiting   []*call
}

// probeFollowers returns false unless selected leads shard, and enough of the other replicas can be asked.
func (r *readConfirmer) probeFollowers(e *exchange, selected route, shard int) bool {
	replicas := selected.site.replicas[shard]
	if selected.conn != selected.site.leaders[shard] || len(replicas) < 2 || !selected.conn.acceptsFanOut.Load() {
		return false
	}
	e.direct = directRead{shard: shard, replicas: replicas, lastProbe: r.lastProbe.Load()}
	for _, conn := range replicas {
		if conn != selected.conn {
			conn.queueTermProbe()
		}
	}
	return true
}

func (c *call) needsConfirmation() bool { return len(c.response.Get.GetVoters()) > 0 }

// checkConfirmation returns false if c has to wait for more reports. It fails c if all are in and too few agree.
func (c *call) checkConfirmation() bool {
	direct, reports, isMissing := &c.exchange.direct, make([]*pb.ReplicaTerms, 0, 8), false
	for _, conn := range direct.replicas {
		if report := conn.termReport.Load(); report != nil && report.probe > direct.lastProbe {
			reports = append(reports, report.terms)
		} else if conn != c.conn {
			isMissing = true
		}
	}
	switch {
	case c.response.Get.IsConfirmedBy(direct.shard, reports):
	case isMissing && direct.tickCount < confirmationTimeoutTicks:
		return false
	default:
		c.failure = &Error{Kind: ErrUnavailable, Message: "no majority has confirmed the term of node " + c.conn.address, isUnconfirmed: true}
	}
	return true
}

// filterCalls follows each BatchResponse. It keeps those of answered that lack their
// confirmation, and returns the others together with the earlier calls that have it now.
func (r *readConfirmer) filterCalls(answered []*call) []*call {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	answered = slices.DeleteFunc(answered, func(c *call) bool {
		if c.needsConfirmation() {
			r.waiting = append(r.waiting, c)
		}
		return c.needsConfirmation()
	})
	r.waiting = slices.DeleteFunc(r.waiting, func(c *call) bool {
		isComplete := c.checkConfirmation()
		if isComplete {
			answered = append(answered, c)
		}
		return isComplete
	})
	return answered
}

// advanceTicks fails the reads that have waited for confirmationTimeoutTicks.
func (r *readConfirmer) advanceTicks(tickCount int) {
	r.mutex.Lock()
	for _, c := range r.waiting {
		c.exchange.direct.tickCount += tickCount
	}
	r.mutex.Unlock()
	for _, c := range r.filterCalls(nil) {
		c.complete()
	}
}
