package client

import (
	"slices"
	"sort"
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
	// A read that has waited this long for a silent follower is repeated with the leader's
	// own confirmation. Repeating it because of a backlog would add to that backlog.
	confirmationTimeoutTicks = 3
	// usualReplicaLimit sizes buffers on the stack.
	usualReplicaLimit = 8
)

// directRead is the state of an exchange that may need a confirmation.
type directRead struct {
	shard    int
	replicas []*connection
	// lastProbe numbers the last probe that may have been sent before the read began.
	lastProbe uint64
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
	tickCount uint64
	// waiting lists each read under every connection whose report it lacks, ordered by
	// lastProbe, so that the cost of a report does not grow with the backlog.
	waiting map[*connection][]*waitingRead
}

// waitingRead has no call once that is complete.
type waitingRead struct {
	call                 *call
	lastProbe, startTick uint64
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

// checkConfirmation appends to missing the connections for whose reports c has to wait.
// It fails c if all reports are in and too few agree.
func (c *call) checkConfirmation(missing []*connection) []*connection {
	if len(c.response.Get.GetVoters()) == 0 {
		return nil
	}
	direct, reports := &c.exchange.direct, make([]*pb.ReplicaTerms, 0, usualReplicaLimit)
	for _, conn := range direct.replicas {
		if report := conn.termReport.Load(); report != nil && report.probe > direct.lastProbe {
			reports = append(reports, report.terms)
		} else if conn != c.conn {
			missing = append(missing, conn)
		}
	}
	if c.response.Get.IsConfirmedBy(direct.shard, reports) {
		return nil
	}
	if len(missing) == 0 {
		c.failure = errUnconfirmed
	}
	return missing
}

// errUnconfirmed never reaches a caller: the read is repeated as an ordinary one.
var errUnconfirmed = newError(ErrUnavailable, "no majority has confirmed the leader's term")

// filterCalls follows each BatchResponse of conn. It keeps those of answered that lack their
// confirmation, and returns the others together with the earlier calls that have it now.
func (r *readConfirmer) filterCalls(conn *connection, answered []*call) []*call {
	var buffer [usualReplicaLimit]*connection
	r.mutex.Lock()
	defer r.mutex.Unlock()
	answered = slices.DeleteFunc(answered, func(c *call) bool {
		missing := c.checkConfirmation(buffer[:0])
		if len(missing) > 0 {
			read := &waitingRead{c, c.exchange.direct.lastProbe, r.tickCount}
			for _, follower := range missing {
				reads := r.waiting[follower]
				r.waiting[follower] = slices.Insert(reads, countReadsBefore(reads, read.lastProbe+1), read)
			}
		}
		return len(missing) > 0
	})
	reads, report := r.waiting[conn], conn.termReport.Load()
	if len(reads) == 0 || report == nil {
		return answered
	}
	reportedCount := countReadsBefore(reads, report.probe)
	for _, read := range reads[:reportedCount] {
		if read.call != nil && len(read.call.checkConfirmation(buffer[:0])) == 0 {
			answered, read.call = append(answered, read.call), nil
		}
	}
	r.waiting[conn] = reads[reportedCount:]
	return answered
}

// countReadsBefore returns how many of reads began before probe was sent.
func countReadsBefore(reads []*waitingRead, probe uint64) int {
	return sort.Search(len(reads), func(index int) bool { return reads[index].lastProbe >= probe })
}

// advanceTicks fails the reads that have timed out, or whose context has ended. It must not run beside connection.tick.
func (r *readConfirmer) advanceTicks(tickCount uint64) {
	var expired []*call
	r.mutex.Lock()
	r.tickCount += tickCount
	for conn, reads := range r.waiting {
		timeoutTicks := callTimeoutTicks
		if conn.ctx.Err() != nil || conn.silentTicks >= confirmationTimeoutTicks {
			timeoutTicks = confirmationTimeoutTicks
		} else if !isScanDue(r.tickCount, len(reads)) {
			continue
		}
		r.waiting[conn] = slices.DeleteFunc(reads, func(read *waitingRead) bool {
			if read.call != nil && (r.tickCount-read.startTick >= timeoutTicks || read.call.exchange.ctx.Err() != nil) {
				expired, read.call = append(expired, read.call), nil
			}
			return read.call == nil
		})
		if len(r.waiting[conn]) == 0 {
			delete(r.waiting, conn)
		}
	}
	r.mutex.Unlock()
	for _, c := range expired {
		c.failure = errUnconfirmed
		c.complete()
	}
}
