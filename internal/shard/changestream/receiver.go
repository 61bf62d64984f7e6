package changestream

import (
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/incarnation"
)

// maxWindowBytes allows about 20 MB/s per shard at a round trip of 120 ms.
const maxWindowBytes = 4 << 20

// maxDeferredAckBytes is a small part of a new stream's window.
const maxDeferredAckBytes = 8 << 10

// Receiver is the standby's end of a stream, within one timeline.
type Receiver struct {
	env      actor.Env
	shard    kv.ShardID
	timeline uint64

	// accepted is the end of the gap-free run of batches handed to the log.
	accepted kv.Timestamp
	// acceptedDigest and receivedDigest are the commit digests at accepted and at the end of the log, or zero.
	acceptedDigest, receivedDigest uint64
	// historyEndDigest is wire.History.EndDigest of the acknowledgments.
	historyEndDigest uint64
	// isUnproven means that the next batch could not be compared with the log, so only a refill continues the shard.
	isUnproven bool
	// history is that of the last accepted batch, or the one from which the receiver started.
	history     *wire.History
	isTruncated bool
	source      kv.NodeID
	streamID    uint64
	token       tokenRegister

	// early holds the batches that arrived before their predecessors, up to about one window.
	early      []*wire.ChangeBatch
	earlyBytes int
	// gapSince is when the wait for the next batch began, if early is not empty.
	gapSince time.Duration

	siteCut         kv.Timestamp
	refillTimestamp kv.Timestamp
	refillHistory   *wire.History
	version         version.Deployment
	stateVersion    uint64
	isPassive       bool
	// outageLogStart is zero unless StartOutageLog has been called.
	outageLogStart kv.Timestamp
	startProof     *wire.ShardProof
	isDiskSpaceLow bool

	// lastCommits describes the log at lastCommitsEnd.
	lastCommits    *wire.LastCommits
	lastCommitsEnd kv.Timestamp

	lastBatch, nextAck time.Duration
	isSourceQuiescent  bool
	// Until deferredAckTime, an acknowledgment is due only if it matters to the sender. unacknowledgedBytes have arrived since the last.
	deferredAckTime     time.Duration
	unacknowledgedBytes int
	intervalScale       int
}

// NewReceiver returns a receiver that continues history after received.
func NewReceiver(env actor.Env, leadership Leadership, shard kv.ShardID, timeline uint64, received kv.Timestamp, history *wire.History) *Receiver {
	r := &Receiver{env: env, shard: shard, timeline: timeline, accepted: received, history: history, streamID: env.Random()}
	r.token = newTokenRegister(leadership, env.Random()|1)
	r.restart()
	return r
}

func (r *Receiver) restart() {
	r.streamID, r.nextAck, r.deferredAckTime = r.streamID+1, 0, 0
	r.early, r.earlyBytes = nil, 0
}

// Accept returns the batches that continue the stream once batch has arrived, in order.
// The caller must append them to the log.
func (r *Receiver) Accept(from kv.NodeID, batch *wire.ChangeBatch) (accepted []*wire.ChangeBatch) {
	// A site stays below the sender's version while it has a node that cannot read that version's formats from the log.
	if batch.Timeline != r.timeline || version.Deployment(batch.DeploymentVersion) > r.version {
		return nil
	}
	if r.unacknowledgedBytes += len(batch.Commits); from != r.source || r.unacknowledgedBytes >= maxDeferredAckBytes {
		r.deferredAckTime = 0
	}
	r.source, r.lastBatch, r.isSourceQuiescent = from, r.env.Now(), batch.IsQuiescent
	if r.token.maybeSwap(batch, r.accepted); !r.token.isHeldBy(batch) {
		return nil
	}
	if r.isPassive {
		return nil
	}
	if !r.hasPredecessor(batch) {
		r.holdBatch(batch)
		return nil
	}
	for {
		if r.token.isHeldBy(batch) && r.advance(batch) {
			accepted, r.gapSince = append(accepted, batch), r.env.Now()
		}
		index := slices.IndexFunc(r.early, r.hasPredecessor)
		if index < 0 {
			return accepted
		}
		batch = r.early[index]
		r.early, r.earlyBytes = slices.Delete(r.early, index, index+1), r.earlyBytes-batch.SizeVT()
	}
}

func (r *Receiver) hasPredecessor(batch *wire.ChangeBatch) bool {
	return kv.Timestamp(batch.After) <= r.accepted
}

func (r *Receiver) holdBatch(batch *wire.ChangeBatch) {
	// What was in flight at a restart is sent again, and must not cause another one.
	if batch.StreamTag != 0 && batch.StreamTag != getStreamTag(r.streamID) {
		return
	}
	if len(r.early) == 0 {
		r.gapSince = r.env.Now()
	}
	if r.earlyBytes < maxWindowBytes {
		r.early, r.earlyBytes = append(r.early, batch), r.earlyBytes+batch.SizeVT()
	}
}

// advance reports whether batch, which has its predecessor, extends the stream.
func (r *Receiver) advance(batch *wire.ChangeBatch) bool {
	if batch.Truncated && kv.Timestamp(batch.After) == r.accepted {
		r.isTruncated = true
	}
	// A new leader of the primary resumes from an old acknowledgment, so it has not checked what has been accepted since.
	isOtherHistory := incarnation.Compare(r.history, batch.History) == incarnation.Diverged
	if kv.Timestamp(batch.UpTo) <= r.accepted || isOtherHistory {
		return false
	}
	if !r.checkDigest(batch) {
		return false
	}
	r.accepted, r.history, r.isTruncated, r.isUnproven = kv.Timestamp(batch.UpTo), batch.History, false, false
	r.acceptedDigest = batch.UpToDigest
	return true
}

// checkDigest reports whether the sender of batch, which extends the stream, has the accepted commits (H12).
func (r *Receiver) checkDigest(batch *wire.ChangeBatch) bool {
	senderDigest := r.computeSenderDigest(batch)
	switch {
	case r.accepted == 0:
		return true
	case r.isOutageLogStart(r.accepted) && batch.UpToDigest != 0:
		return true
	case r.acceptedDigest != 0 && senderDigest != 0:
		return r.acceptedDigest == senderDigest
	case r.matchesFirstBatch(batch):
		return true
	}
	// Before a migration, refills and forks have left no digest.
	r.isUnproven = true
	return false
}

// matchesFirstBatch reports whether batch starts the shard's history and contains the accepted commits. A new leader
// sends it if the only acknowledgment that it knows is the first. It has no AfterDigest, because no incarnation covers timestamp 0.
func (r *Receiver) matchesFirstBatch(batch *wire.ChangeBatch) bool {
	isComparable := batch.After == 0 && r.acceptedDigest != 0 && incarnation.IsPrefix(r.history, batch.History)
	return isComparable && incarnation.ComputeBatchDigest(batch, r.accepted) == r.acceptedDigest
}

// computeSenderDigest returns the digest that the sender of batch has at the end of the accepted batches, or zero.
func (r *Receiver) computeSenderDigest(batch *wire.ChangeBatch) uint64 {
	if batch.AfterDigest == 0 || batch.UpToDigest == 0 || !incarnation.IsPrefix(r.history, batch.History) {
		return 0
	}
	if kv.Timestamp(batch.After) == r.accepted {
		return batch.AfterDigest
	}
	return incarnation.ComputeBatchDigest(batch, r.accepted)
}

// StartOutageLog makes a new receiver without a history take the primary's word for the commits up to its start. proof may be nil.
func (r *Receiver) StartOutageLog(proof *wire.ShardProof) {
	r.outageLogStart, r.startProof = r.accepted, proof
}

func (r *Receiver) isOutageLogStart(timestamp kv.Timestamp) bool {
	return r.outageLogStart != 0 && timestamp == r.outageLogStart
}

// AcceptFromOutageLog reports whether batch continues the stream. The caller must then append it to the log.
func (r *Receiver) AcceptFromOutageLog(batch *wire.ChangeBatch) bool {
	return r.hasPredecessor(batch) && r.advance(batch)
}

// SetSubscription sets wire.StreamAck.StateVersion and IsPassive. A passive receiver accepts no batch from the primary.
func (r *Receiver) SetSubscription(stateVersion uint64, isPassive bool) {
	if isPassive != r.isPassive {
		r.isTruncated, r.isUnproven = false, false
		r.restart()
	}
	r.stateVersion, r.isPassive = stateVersion, isPassive
}

// SetHistoryEndDigest sets the commit digest at the end of the log's history, or zero.
func (r *Receiver) SetHistoryEndDigest(digest uint64) { r.historyEndDigest = digest }

// SetReceivedDigest sets the commit digest at received, which is the end of the log.
func (r *Receiver) SetReceivedDigest(received kv.Timestamp, digest uint64, isFromRefill bool) {
	if received == r.accepted {
		r.acceptedDigest = digest
	}
	// The primary takes wire.StreamAck.ReceivedDigest as evidence that one of its leaders has sent a batch up to there.
	if r.receivedDigest = digest; isFromRefill {
		r.receivedDigest = 0
	}
}

// IsTruncated reports whether the primary no longer retains the next batch, or cannot prove that it continues the log.
func (r *Receiver) IsTruncated() bool { return r.isTruncated || r.isUnproven }

// GetAccepted returns the end of the batches that have been handed to the log.
func (r *Receiver) GetAccepted() kv.Timestamp { return r.accepted }

// SetRefillTimestamp sets the timestamp that acknowledgments ask the primary to pin, or zero.
func (r *Receiver) SetRefillTimestamp(timestamp kv.Timestamp) { r.refillTimestamp = timestamp }

// SetDiskSpaceLow sets wire.StreamAck.IsDiskSpaceLow.
func (r *Receiver) SetDiskSpaceLow(isLow bool) { r.isDiskSpaceLow = isLow }

// GetTimeline returns the timeline of the stream.
func (r *Receiver) GetTimeline() uint64 { return r.timeline }

// SetSiteCut sets the cut that acknowledgments name while the log is below it.
func (r *Receiver) SetSiteCut(cut kv.Timestamp) { r.siteCut = cut }

// SetRefillHistory sets the history of the rows that the shard is about to install, or nil. Acknowledgments
// then name it in place of the log's, which is a prefix of it, because the primary may have lost it since.
func (r *Receiver) SetRefillHistory(history *wire.History) { r.refillHistory = history }

// SetVersion sets the site's deployment version. A raise restarts the stream, because Accept may have dropped batches.
func (r *Receiver) SetVersion(deployment version.Deployment) {
	if r.version != 0 && deployment > r.version {
		r.restart()
	}
	r.version = deployment
}

// SetIntervalScale lengthens the interval between the acknowledgments of a stream with few commits.
func (r *Receiver) SetIntervalScale(scale int) {
	if scale < r.intervalScale {
		r.deferredAckTime = 0
	}
	r.intervalScale = scale
}

// GetSource returns the primary node that sent last, or zero.
func (r *Receiver) GetSource() kv.NodeID { return r.source }

// Log is the part of the standby replica's state that is committed.
type Log interface {
	DescribeLastCommits() *wire.LastCommits
	// ResolvedTimestamp returns the received timestamp.
	ResolvedTimestamp() kv.Timestamp
	// IsStale reports whether accepted batches are dropped, because the shard awaits a refill.
	IsStale() bool
	// DescribeHistory is as in Source.
	DescribeHistory(first, last kv.Timestamp, commitHashes ...uint64) *wire.History
}

// Tick acknowledges the batches in log. freeBytes is what remains of the backlog's budget.
func (r *Receiver) Tick(log Log, freeBytes int, primaryNodes []kv.NodeID) {
	now := r.env.Now()
	if len(r.early) > 0 && now-r.gapSince >= timing.StreamGapTimeout {
		r.restart()
	}
	searchTime := time.Duration(len(primaryNodes)) * timing.SourceSearchTimePerNode
	silenceTimeout := max(timing.SourceSearchTimeout, searchTime)
	if r.isSourceQuiescent {
		silenceTimeout += timing.QuiescentCloseInterval
	}
	isSourceSilent := r.source == 0 || now-r.lastBatch >= silenceTimeout
	if hasNewToken := r.token.updateAnnounced(log); !hasNewToken && (now < r.nextAck || now < r.deferredAckTime && !isSourceSilent) {
		return
	}
	r.unacknowledgedBytes, r.deferredAckTime = 0, 0
	if r.isUnproven || r.isPassive {
		freeBytes = 0
	}
	if end := log.ResolvedTimestamp(); end != r.lastCommitsEnd {
		r.lastCommits, r.lastCommitsEnd = log.DescribeLastCommits(), end
	}
	ack := &wire.StreamAck{
		Shard: uint32(r.shard), Timeline: r.timeline, Received: uint64(log.ResolvedTimestamp()), History: log.DescribeHistory(kv.MaxTimestamp, kv.MaxTimestamp),
		WindowBytes: uint64(min(max(freeBytes, 0), maxWindowBytes)), StreamId: r.streamID, RefillTimestamp: uint64(r.refillTimestamp), FencingToken: r.token.announced,
		ReceivedDigest: r.receivedDigest, LastCommits: r.lastCommits,
	}
	ack.StateVersion, ack.IsPassive, ack.StartsOutageLog = r.stateVersion, r.isPassive, r.isOutageLogStart(log.ResolvedTimestamp())
	if ack.IsDiskSpaceLow = r.isDiskSpaceLow; ack.StartsOutageLog {
		ack.StartProof = r.startProof
	}
	if r.siteCut > log.ResolvedTimestamp() {
		ack.MissingCut = uint64(r.siteCut)
	}
	ack.History.EndDigest = r.historyEndDigest
	if staged := r.refillHistory; staged != nil {
		ack.History = incarnation.Chain(staged.Incarnations).Describe(kv.MaxTimestamp, kv.Timestamp(staged.End))
		ack.History.EndDigest = staged.EndDigest
	}
	if !isSourceSilent {
		r.env.Send(r.source, ack)
		// All shards of a node acknowledge in the same tick, and share one socket write.
		r.nextAck = now.Truncate(timing.StreamAckInterval) + timing.StreamAckInterval
		if interval := timing.StreamAckInterval * time.Duration(r.intervalScale); interval > timing.StreamAckInterval && ack.WindowBytes >= 2*maxDeferredAckBytes {
			r.deferredAckTime = now.Truncate(interval) + interval
		}
		return
	}
	for _, node := range primaryNodes {
		r.env.Send(node, ack)
	}
	r.nextAck = now + max(timing.SourceSearchInterval, searchTime)
}
