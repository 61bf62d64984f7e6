// Package changestream carries a shard's change batches from the primary's
// leader to the standby's leader.
//
// The receiver drives the stream: its acknowledgments subscribe it, name the
// timestamp to resume from and grant a window. The sender keeps nothing that a
// new leader could not rebuild from one acknowledgment, and duplicate batches
// are harmless, so either side may fail at any moment.
//
// Acknowledgments and batches carry their history, and each end checks that of the other.
package changestream

import (
	"iter"
	"sort"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/incarnation"
)

const (
	// A stream has a slow start, as its TCP connection may have: its window triples with each round trip.
	// Otherwise one shard would queue megabytes before the first batch of another, for which the cut waits.
	initialWindowBytes = 96 << 10
	windowGrowthFactor = 3
	// A batch ends at the first change of timestamp after maxBatchBytes, or after its share of that window.
	maxBatchBytes    = 256 << 10
	batchesPerWindow = 4
	// maxBytesPerSecond spreads a window over about one round trip. Building it in one tick would delay the worker's commits.
	maxBytesPerSecond = 25 << 20
)

// maxBatchSpan is the precision of commit times on a standby of an earlier release that is catching up.
const maxBatchSpan = 100 * time.Millisecond

// maxSampleCount bounds the wall times in one batch.
const maxSampleCount = 1024

// Source is the primary replica's state.
type Source interface {
	// ResolvedTimestamp returns the resolved timestamp.
	ResolvedTimestamp() kv.Timestamp
	// GetWallTime returns the advisory wall time at timestamp.
	GetWallTime(timestamp kv.Timestamp) int64
	// ListWallTimes iterates over the timestamps above after that have a wall time of their own.
	ListWallTimes(after kv.Timestamp) iter.Seq2[kv.Timestamp, int64]
	// GetEarliestWallTime returns a wall time before which no commit above timestamp was made.
	GetEarliestWallTime(timestamp kv.Timestamp) int64
	// CheckpointTimestamp returns the timestamp above which commits are retained.
	CheckpointTimestamp() kv.Timestamp
	// DescribeHistory returns the proof for the timestamps from first to last, with the inherited commits among commitHashes.
	DescribeHistory(first, last kv.Timestamp, commitHashes ...uint64) *wire.History
	// ListCommits returns the retained commits in (after, upTo] in commit order.
	ListCommits(after, upTo kv.Timestamp) iter.Seq[kv.Commit]
}

// Sender is the primary's end of a stream, within one timeline.
type Sender struct {
	env      actor.Env
	shard    kv.ShardID
	timeline uint64
	source   Source
	// computeDigest may be nil.
	computeDigest func(kv.Timestamp) uint64
	scratch       *wire.Scratch
	buffer        []byte
	// commitHashes describes the commits in buffer.
	commitHashes []uint64

	subscriber        kv.NodeID
	streamID          uint64
	lastAck, lastSend time.Duration
	window            int
	tokens            Tokens
	// isNextTokenSent is reset by every acknowledgment.
	isNextTokenSent bool
	// isTruncationReported is reset by every acknowledgment.
	isTruncationReported bool
	// limit bounds the end of a batch.
	limit kv.Timestamp
	// sent is the end of the last batch sent.
	sent          kv.Timestamp
	inflight      []inflightBatch
	inflightBytes int
	// slowStartBytes bounds inflightBytes, as window does.
	slowStartBytes int
	lastTick       time.Duration
	isQuiescent    bool
}

type inflightBatch struct {
	upTo      kv.Timestamp
	byteCount int
}

// NewSender returns a sender without a subscriber.
func NewSender(env actor.Env, shard kv.ShardID, timeline uint64, source Source, scratch *wire.Scratch) *Sender {
	return &Sender{env: env, shard: shard, timeline: timeline, source: source, scratch: scratch, limit: kv.MaxTimestamp}
}

// SetDigestSource makes batches carry the commit digests that computeDigest returns (H12).
func (s *Sender) SetDigestSource(computeDigest func(kv.Timestamp) uint64) {
	s.computeDigest = computeDigest
}

// SetLimit keeps all later batches at or below limit.
func (s *Sender) SetLimit(limit kv.Timestamp) { s.limit = limit }

// SetQuiescent sets wire.ChangeBatch.IsQuiescent of the later batches without commits.
func (s *Sender) SetQuiescent(isQuiescent bool) { s.isQuiescent = isQuiescent }

// ReceiveAck starts, restarts or advances the stream.
func (s *Sender) ReceiveAck(from kv.NodeID, ack *wire.StreamAck) {
	if ack.Timeline != s.timeline {
		return
	}
	received := kv.Timestamp(ack.Received)
	if from != s.subscriber || ack.StreamId != s.streamID {
		s.subscriber, s.streamID, s.sent, s.inflight, s.inflightBytes = from, ack.StreamId, received, nil, 0
		s.lastSend, s.slowStartBytes = s.env.Now(), initialWindowBytes
		if ack.Subscriber != 0 {
			// The copy that a new leader resumes from is old, so the initial window would hold only duplicates.
			s.slowStartBytes = maxWindowBytes
		}
		if ack.WindowBytes == 0 || received >= s.source.ResolvedTimestamp() {
			// A new leader may get no batch, because its backlog is full or the primary has paused
			// its close records. It must still learn where to fetch a refill.
			s.sendEmptyBatch()
		}
	}
	s.lastAck, s.window, s.sent = s.env.Now(), int(ack.WindowBytes), max(s.sent, received)
	s.isTruncationReported, s.isNextTokenSent = false, false
	for len(s.inflight) > 0 && s.inflight[0].upTo <= received {
		s.inflightBytes -= s.inflight[0].byteCount
		s.slowStartBytes = min(s.slowStartBytes+(windowGrowthFactor-1)*s.inflight[0].byteCount, maxWindowBytes)
		s.inflight = s.inflight[1:]
	}
}

// GetPosition returns the end of the last batch sent, or false without a live subscriber.
func (s *Sender) GetPosition() (kv.Timestamp, bool) {
	return s.sent, s.subscriber != 0 && s.env.Now()-s.lastAck < timing.SubscriptionTimeout
}

// SetTokens sets the fencing tokens of all later batches. It sends a replacement even if Tick is not called.
func (s *Sender) SetTokens(tokens Tokens) {
	if s.tokens = tokens; tokens.Next != 0 && s.subscriber != 0 && !s.isNextTokenSent {
		s.isNextTokenSent = true
		s.sendEmptyBatch()
	}
}

// Tick sends the newly resolved commits that fit the window and the rate.
func (s *Sender) Tick() {
	elapsed := min(max(s.env.Now()-s.lastTick, timing.TickInterval), time.Second)
	s.lastTick = s.env.Now()
	if s.subscriber == 0 || s.env.Now()-s.lastAck >= timing.StreamAckTimeout {
		return
	}
	defer s.maybeSendLossProbe()
	if s.sent < s.source.CheckpointTimestamp() {
		s.reportTruncation()
		return
	}
	limitBytes := min(s.window, s.slowStartBytes, s.inflightBytes+int(maxBytesPerSecond*elapsed/time.Second))
	for s.sent < min(s.source.ResolvedTimestamp(), s.limit) && s.inflightBytes < limitBytes {
		batch := s.buildBatch()
		s.sendBatch(batch)
		s.sent = kv.Timestamp(batch.UpTo)
		s.inflight = append(s.inflight, inflightBatch{s.sent, batch.SizeVT()})
		s.inflightBytes += batch.SizeVT()
	}
}

func (s *Sender) sendBatch(batch *wire.ChangeBatch) {
	batch.Shard, batch.Timeline, batch.StreamTag, s.lastSend = uint32(s.shard), s.timeline, getStreamTag(s.streamID), s.env.Now()
	batch.FencingToken, batch.NextFencingToken, batch.DeploymentVersion = s.tokens.Current, s.tokens.Next, uint32(s.scratch.Version)
	s.env.Send(s.subscriber, batch)
}

// getStreamTag returns a value of one encoded byte that differs for consecutive stream IDs.
func getStreamTag(streamID uint64) uint32 { return uint32(streamID%127) + 1 }

func (s *Sender) sendEmptyBatch() {
	s.sendBatch(&wire.ChangeBatch{After: uint64(s.sent), UpTo: uint64(s.sent)})
}

func (s *Sender) maybeSendLossProbe() {
	if s.env.Now()-s.lastSend >= timing.LossProbeInterval {
		s.sendEmptyBatch()
	}
}

// reportTruncation tells the subscriber, once per acknowledgment, that it needs a row
// diff. It ignores the window, which may stay closed until every shard has staged one.
func (s *Sender) reportTruncation() {
	if len(s.inflight) == 0 && !s.isTruncationReported {
		s.sendBatch(&wire.ChangeBatch{After: uint64(s.sent), Truncated: true})
		s.isTruncationReported = true
	}
}

// findBatchEnd keeps the commits of a late batch within maxBatchSpan of its wall time, which an earlier release takes for theirs.
func (s *Sender) findBatchEnd() kv.Timestamp {
	resolved := min(s.source.ResolvedTimestamp(), s.limit)
	if s.source.GetWallTime(resolved) <= s.source.GetWallTime(s.sent+1)+int64(maxBatchSpan) {
		return resolved
	}
	for first := range s.source.ListCommits(s.sent, resolved) {
		latest := s.source.GetWallTime(first.Timestamp) + int64(maxBatchSpan)
		if s.source.GetWallTime(resolved) <= latest {
			break
		}
		return first.Timestamp + kv.Timestamp(sort.Search(int(resolved-first.Timestamp), func(offset int) bool {
			return s.source.GetWallTime(first.Timestamp+kv.Timestamp(offset)+1) > latest
		}))
	}
	return resolved
}

// limitSamples returns upTo, or the timestamp at which a batch has maxSampleCount wall times if that is lower.
func (s *Sender) limitSamples(upTo kv.Timestamp) kv.Timestamp {
	count := 0
	for timestamp := range s.source.ListWallTimes(s.sent) {
		if count++; timestamp >= upTo || count == maxSampleCount {
			return min(upTo, timestamp)
		}
	}
	return upTo
}

// addSamples makes the standby date each timestamp of batch as the primary does. That includes those
// without a commit, because a feed dates a commit by the samples of all shards.
func (s *Sender) addSamples(batch *wire.ChangeBatch) {
	for timestamp, wallTime := range s.source.ListWallTimes(s.sent) {
		if uint64(timestamp) >= batch.UpTo {
			batch.EndsBetweenCloses = uint64(timestamp) > batch.UpTo
			break
		}
		batch.AddSample(timestamp, wallTime)
	}
}

func (s *Sender) buildBatch() *wire.ChangeBatch {
	upTo := s.limitSamples(s.findBatchEnd())
	var previous kv.Timestamp
	for commit := range s.source.ListCommits(s.sent, upTo) {
		if len(s.buffer) >= min(s.slowStartBytes/batchesPerWindow, maxBatchBytes) && commit.Timestamp > previous {
			upTo = previous
			break
		}
		s.buffer, previous = kv.AppendCommit(s.buffer, commit), commit.Timestamp
		s.commitHashes = append(s.commitHashes, incarnation.HashCommit(commit))
	}
	batch := &wire.ChangeBatch{
		After: uint64(s.sent), UpTo: uint64(upTo), IsFull: upTo < min(s.source.ResolvedTimestamp(), s.limit),
		WallTime: s.source.GetWallTime(upTo), EarliestWallTime: s.source.GetEarliestWallTime(upTo), History: s.source.DescribeHistory(s.sent, upTo, s.commitHashes...),
	}
	batch.IsQuiescent = s.isQuiescent && len(s.buffer) == 0
	s.addSamples(batch)
	if s.computeDigest != nil {
		batch.AfterDigest, batch.UpToDigest = s.computeDigest(s.sent), s.computeDigest(upTo)
	}
	if len(s.buffer) > 0 {
		batch.Commits = s.scratch.Compress(nil, s.buffer)
	}
	s.buffer, s.commitHashes = wire.ReuseBuffer(s.buffer), s.commitHashes[:0]
	return batch
}
