package changestream

import (
	"iter"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/actor/actortest"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/incarnation"
)

const (
	testTimeline           = 7
	primaryNode  kv.NodeID = 1
	standbyNode  kv.NodeID = 4
	// emptyDigest is the commit digest of a history without commits.
	emptyDigest = 7
)

// fakeSource holds commits in commit order.
type fakeSource struct {
	commits              []kv.Commit
	resolved, checkpoint kv.Timestamp
	timePerTimestamp     time.Duration
}

func (*fakeSource) DescribeLastCommits() *wire.LastCommits { return nil }

func (s *fakeSource) ResolvedTimestamp() kv.Timestamp      { return s.resolved }
func (s *fakeSource) CheckpointTimestamp() kv.Timestamp    { return s.checkpoint }
func (*fakeSource) IsStale() bool                          { return false }
func (*fakeSource) GetEarliestWallTime(kv.Timestamp) int64 { return 0 }

func (s *fakeSource) GetWallTime(timestamp kv.Timestamp) int64 {
	return int64(timestamp) * int64(s.timePerTimestamp)
}

func (s *fakeSource) ListWallTimes(after kv.Timestamp) iter.Seq2[kv.Timestamp, int64] {
	return func(yield func(kv.Timestamp, int64) bool) {
		for timestamp := after + 1; s.timePerTimestamp != 0 && timestamp <= s.resolved; timestamp++ {
			if !yield(timestamp, s.GetWallTime(timestamp)) {
				return
			}
		}
	}
}

func (s *fakeSource) DescribeHistory(_, last kv.Timestamp, _ ...uint64) *wire.History {
	return &wire.History{Incarnations: []*wire.Incarnation{{Id: 1}}, End: uint64(min(last, s.resolved))}
}

func (s *fakeSource) ListCommits(after, upTo kv.Timestamp) iter.Seq[kv.Commit] {
	return slices.Values(slices.DeleteFunc(slices.Clone(s.commits), func(commit kv.Commit) bool {
		return commit.Timestamp <= after || commit.Timestamp > upTo
	}))
}

func (s *fakeSource) computeDigest(timestamp kv.Timestamp) uint64 {
	return emptyDigest + incarnation.DigestCommitsAbove(s.commits, 0) - incarnation.DigestCommitsAbove(s.commits, timestamp)
}

// resolveNext resolves one more timestamp, with commitCount commits at it.
func (s *fakeSource) resolveNext(commitCount, valueBytes int) {
	s.resolved++
	for range commitCount {
		commit := kv.Commit{Timestamp: s.resolved, ID: kv.TxnID{Low: uint64(len(s.commits))}}
		commit.Mutations = commit.Mutations.Append(kv.Mutation{Kind: kv.Put, Key: []byte("key"), Payload: make([]byte, valueBytes)})
		s.commits = append(s.commits, commit)
	}
}

// stream has both ends of one shard's stream. They share env, and so a clock.
type stream struct {
	env      *actortest.Env
	source   *fakeSource
	sender   *Sender
	receiver *Receiver
}

func newStream(seed uint64) *stream {
	s := &stream{env: actortest.NewEnv(seed), source: &fakeSource{}}
	s.receiver = NewReceiver(s.env, &fakeLeadership{1}, 0, testTimeline, 0, nil)
	s.replaceSender()
	return s
}

func (s *stream) replaceSender() {
	s.sender = NewSender(s.env, 0, testTimeline, s.source, &wire.Scratch{})
	s.copyToken()
}

func (s *stream) copyToken() { s.sender.SetTokens(Tokens{Current: s.receiver.token.current}) }

func newAck(received, windowBytes uint64) *wire.StreamAck {
	return &wire.StreamAck{Timeline: testTimeline, Received: received, WindowBytes: windowBytes, StreamId: 1}
}

// requireBatchEnds ticks the sender and compares the ends of the batches that it sends.
func (s *stream) requireBatchEnds(t *testing.T, expected ...uint64) (batches []*wire.ChangeBatch) {
	t.Helper()
	s.sender.Tick()
	var ends []uint64
	for _, sent := range actortest.Take[*wire.ChangeBatch](s.env) {
		if sent.To != standbyNode {
			t.Fatalf("a batch went to node %d, expected node %d", sent.To, standbyNode)
		}
		batches, ends = append(batches, sent.Message), append(ends, sent.Message.UpTo)
	}
	if !slices.Equal(ends, expected) {
		t.Fatalf("the batches end at %v, expected %v", ends, expected)
	}
	return batches
}

func decodeCommits(t *testing.T, batch *wire.ChangeBatch) []kv.Commit {
	t.Helper()
	commits, err := batch.DecodeCommits()
	if err != nil {
		t.Fatal(err)
	}
	return commits
}

// injectFaults loses, duplicates and reorders the messages in flight, and may replace either end.
func (s *stream) injectFaults(random *rand.Rand) {
	var sent []actortest.Envelope[wire.Message]
	for _, envelope := range s.env.Sent {
		for range random.IntN(3) {
			sent = slices.Insert(sent, random.IntN(len(sent)+1), envelope)
		}
	}
	s.env.Sent = sent
	switch random.IntN(50) {
	case 0:
		s.replaceSender()
		s.sender.SetDigestSource(s.source.computeDigest)
	case 1:
		s.receiver = NewReceiver(s.env, &fakeLeadership{1}, 0, testTimeline, s.receiver.GetAccepted(), s.source.DescribeHistory(0, s.receiver.GetAccepted()))
		s.receiver.acceptedDigest = s.source.computeDigest(s.receiver.GetAccepted())
		s.copyToken()
	}
}

func TestStreamHasNoGapDespiteFaults(t *testing.T) {
	const faultyTickCount, healedTickCount = 300, int(4 * time.Second / timing.TickInterval)
	for seed := range uint64(40) {
		s, random := newStream(seed), rand.New(rand.NewPCG(seed, 1))
		s.sender.SetDigestSource(s.source.computeDigest)
		var logged []kv.Commit
		for tick := range faultyTickCount + healedTickCount {
			s.env.Clock += timing.TickInterval
			s.sender.Tick()
			s.receiver.Tick(&fakeSource{resolved: s.receiver.GetAccepted()}, maxWindowBytes, []kv.NodeID{primaryNode})
			if tick < faultyTickCount {
				s.source.resolveNext(random.IntN(3), 10)
				s.injectFaults(random)
			}
			for _, ack := range actortest.Take[*wire.StreamAck](s.env) {
				s.sender.ReceiveAck(standbyNode, ack.Message)
			}
			for _, batch := range actortest.Take[*wire.ChangeBatch](s.env) {
				// An accepted batch may overlap the previous one.
				previousEnd := s.receiver.GetAccepted()
				for _, accepted := range s.receiver.Accept(primaryNode, batch.Message) {
					isOld := func(commit kv.Commit) bool { return commit.Timestamp <= previousEnd }
					logged = append(logged, slices.DeleteFunc(decodeCommits(t, accepted), isOld)...)
					previousEnd = kv.Timestamp(accepted.UpTo)
				}
			}
		}
		if !slices.EqualFunc(logged, s.source.commits, func(left, right kv.Commit) bool { return left.ID == right.ID }) {
			t.Errorf("seed %d: logged %d commits, expected the source's %d in order", seed, len(logged), len(s.source.commits))
		}
	}
}

func TestOnlyALastingGapRestartsTheStream(t *testing.T) {
	s := newStream(1)
	deliverBatch := func(after uint64) []*wire.ChangeBatch {
		return s.receiver.Accept(primaryNode, &wire.ChangeBatch{
			Timeline: testTimeline, After: after, UpTo: after + 1, AfterDigest: emptyDigest, UpToDigest: emptyDigest,
			History: newHistory(1, after+1), FencingToken: s.receiver.token.current,
		})
	}
	getStreamIDAfter := func(duration time.Duration) uint64 {
		s.env.Clock += duration
		s.receiver.Tick(&fakeSource{resolved: s.receiver.GetAccepted()}, maxWindowBytes, []kv.NodeID{primaryNode})
		return actortest.Take[*wire.StreamAck](s.env)[0].Message.StreamId
	}
	streamID := getStreamIDAfter(time.Second)
	deliverBatch(2)
	deliverBatch(1)
	if getStreamIDAfter(timing.StreamGapTimeout/2) != streamID || len(deliverBatch(0)) != 3 || getStreamIDAfter(timing.StreamGapTimeout) != streamID {
		t.Fatalf("batches in reverse order were accepted up to %d, expected 3 and no restart", s.receiver.GetAccepted())
	}
	if deliverBatch(4); getStreamIDAfter(timing.StreamGapTimeout) == streamID {
		t.Error("the stream did not restart after a gap of timing.StreamGapTimeout")
	}
}

// The link delivers a batch with commits every 4 seconds, and may lose the first.
func TestSlowLinkRepeatsBatchesOnlyAfterLoss(t *testing.T) {
	const batchCount = 5
	for lostCount := range 2 {
		s := newStream(1)
		s.receiver.SetVersion(version.Latest)
		for range batchCount {
			s.source.resolveNext(1, maxBatchBytes)
		}
		var queue []actortest.Envelope[*wire.ChangeBatch]
		carriedCount := 0
		for s.receiver.GetAccepted() < batchCount && s.env.Clock < time.Hour {
			s.env.Clock += timing.StreamAckInterval
			s.receiver.Tick(&fakeSource{resolved: s.receiver.GetAccepted()}, maxWindowBytes, []kv.NodeID{primaryNode})
			for _, ack := range actortest.Take[*wire.StreamAck](s.env) {
				s.sender.ReceiveAck(standbyNode, ack.Message)
			}
			s.sender.Tick()
			for queue = append(queue, actortest.Take[*wire.ChangeBatch](s.env)...); len(queue) > 0; queue = queue[1:] {
				if s.env.Clock < time.Duration(carriedCount+1)*4*time.Second {
					break
				}
				if carriedCount += min(len(queue[0].Message.Commits), 1); carriedCount > lostCount {
					s.receiver.Accept(primaryNode, queue[0].Message)
				}
			}
		}
		hasCommits := func(sent actortest.Envelope[*wire.ChangeBatch]) bool { return len(sent.Message.Commits) > 0 }
		if expected := batchCount * (1 + lostCount); carriedCount != expected || slices.ContainsFunc(queue, hasCommits) {
			t.Errorf("with %d lost, the link carried %d batches and has %d queued, expected %d and only probes", lostCount, carriedCount, len(queue), expected)
		}
	}
}

func TestBatchNeverSplitsTimestamp(t *testing.T) {
	const commitsPerTimestamp = 3
	s := newStream(1)
	for range 2 {
		s.source.resolveNext(commitsPerTimestamp, maxBatchBytes)
	}
	s.sender.ReceiveAck(standbyNode, newAck(0, maxWindowBytes))
	for _, batch := range s.requireBatchEnds(t, 1, 2) {
		if count := len(decodeCommits(t, batch)); count != commitsPerTimestamp {
			t.Errorf("the batch up to %d has %d commits, expected %d", batch.UpTo, count, commitsPerTimestamp)
		}
	}
}

func TestSenderWaitsForWindow(t *testing.T) {
	s := newStream(1)
	for range 2 {
		s.source.resolveNext(1, maxBatchBytes)
	}
	s.sender.ReceiveAck(standbyNode, newAck(0, 0))
	s.requireBatchEnds(t, 0) // The empty batch that opens the stream.
	s.sender.ReceiveAck(standbyNode, newAck(0, 0))
	s.requireBatchEnds(t)
	s.sender.ReceiveAck(standbyNode, newAck(0, 1))
	s.requireBatchEnds(t, 1)
	s.requireBatchEnds(t)
	s.sender.ReceiveAck(standbyNode, newAck(1, 1))
	s.requireBatchEnds(t, 2)
}

func TestSenderPausesWithoutAcknowledgments(t *testing.T) {
	s := newStream(1)
	s.source.resolveNext(1, 10)
	s.sender.ReceiveAck(standbyNode, newAck(0, maxWindowBytes))
	s.env.Clock += timing.StreamAckTimeout - timing.TickInterval
	s.requireBatchEnds(t, 1)
	s.source.resolveNext(1, 10)
	s.env.Clock = timing.StreamAckTimeout
	s.requireBatchEnds(t)
	if position, isSubscribed := s.sender.GetPosition(); position != 1 || !isSubscribed {
		t.Errorf("the paused stream has position %d and subscription %t, expected 1 and true", position, isSubscribed)
	}
	s.sender.ReceiveAck(standbyNode, newAck(0, maxWindowBytes))
	s.requireBatchEnds(t, 2)
}

func TestTruncationIsReportedDespiteClosedWindow(t *testing.T) {
	s := newStream(1)
	s.source.resolved, s.source.checkpoint = 9, 5
	s.sender.ReceiveAck(standbyNode, newAck(0, 0))
	report := s.requireBatchEnds(t, 0, 0)[1]
	s.requireBatchEnds(t)
	if s.receiver.Accept(primaryNode, report) != nil || !s.receiver.IsTruncated() {
		t.Errorf("expected the receiver to take %v as a truncation and not as a batch", report)
	}
}

func TestBothEndsIgnoreOtherTimeline(t *testing.T) {
	s := newStream(1)
	s.source.resolveNext(1, 10)
	ack := newAck(0, maxWindowBytes)
	ack.Timeline++
	s.sender.ReceiveAck(standbyNode, ack)
	s.requireBatchEnds(t)
	if s.receiver.Accept(primaryNode, &wire.ChangeBatch{Timeline: testTimeline + 1, UpTo: 1, FencingToken: s.receiver.token.current}) != nil {
		t.Error("the receiver accepted a batch of another timeline")
	}
}

func TestNewLeaderResumesFromRecentCopy(t *testing.T) {
	s := newStream(1)
	s.source.resolveNext(1, 10)
	var leader, follower Subscription
	leader.Record(standbyNode, newAck(0, maxWindowBytes), 0)
	follower.Record(primaryNode, leader.TakeCopy(0), 0)

	follower.Resume(s.sender.ReceiveAck, timing.SubscriptionTimeout)
	s.requireBatchEnds(t)
	follower.Resume(s.sender.ReceiveAck, timing.SubscriptionTimeout-1)
	s.requireBatchEnds(t, 1)
}

func TestNewReceiverWithFullBacklogLearnsItsSource(t *testing.T) {
	s := newStream(1)
	s.source.resolveNext(1, 10)
	s.receiver.Tick(&fakeSource{}, 0, []kv.NodeID{primaryNode})
	s.sender.ReceiveAck(standbyNode, actortest.Take[*wire.StreamAck](s.env)[0].Message)
	if batch := s.requireBatchEnds(t, 0)[0]; s.receiver.Accept(primaryNode, batch) != nil || s.receiver.GetSource() != primaryNode {
		t.Errorf("after the batch {%v} the source is node %d, expected node %d and nothing to log", batch, s.receiver.GetSource(), primaryNode)
	}
}

func TestCatchUpHasSlowStartAndSpreadsOverTicks(t *testing.T) {
	const valueBytes = 4 << 10
	s, random := newStream(1), rand.NewChaCha8([32]byte{})
	for index := range maxWindowBytes / valueBytes {
		s.source.resolveNext(1, valueBytes)
		mutations := s.source.commits[index].Mutations
		_, _ = random.Read(mutations[len(mutations)-valueBytes:]) // Documented to never fail.
	}
	s.sender.ReceiveAck(standbyNode, newAck(0, maxWindowBytes))
	s.requireBatchEnds(t, 6, 12, 18, 24)
	s.requireBatchEnds(t)
	s.sender.ReceiveAck(standbyNode, newAck(24, maxWindowBytes))
	s.requireBatchEnds(t, 42, 60, 78, 96)
	s.sender.ReceiveAck(standbyNode, newAck(96, maxWindowBytes))
	s.requireBatchEnds(t, 150, 204)
	s.env.Clock += timing.TickInterval
	s.requireBatchEnds(t, 258, 312)
}

func TestLateBatchEndsSoonAfterItsFirstCommit(t *testing.T) {
	s := newStream(1)
	s.source.timePerTimestamp = maxBatchSpan / 2
	for _, commitCount := range []int{0, 0, 0, 1, 1, 1, 1, 0, 0, 0, 0, 0, 0} {
		s.source.resolveNext(commitCount, 1)
	}
	s.sender.ReceiveAck(standbyNode, newAck(0, maxWindowBytes))
	s.requireBatchEnds(t, 6, 9, 13)
}

func TestLateBatchHasEveryWallTime(t *testing.T) {
	s := newStream(1)
	s.source.timePerTimestamp, s.source.resolved = 10, maxSampleCount+3
	s.sender.ReceiveAck(standbyNode, newAck(0, maxWindowBytes))
	s.sender.Tick()
	batches := actortest.Take[*wire.ChangeBatch](s.env)
	if len(batches) != 2 {
		t.Fatalf("the sender sent %d batches, expected 2", len(batches))
	}
	if last := batches[1].Message; !slices.Equal(last.SampleTimestampOffsets, []uint64{2, 1}) || !slices.Equal(last.SampleWallTimeOffsets, []int64{20, 10}) {
		t.Errorf("the last batch is %v, expected the samples of the two timestamps before its end", last)
	}
}

func TestSiteBelowTheSendersVersionLogsNoBatch(t *testing.T) {
	s := newStream(1)
	s.sender.scratch.Version = version.Latest
	s.source.resolveNext(1, 10)
	exchangeMessages := func(standbyVersion version.Deployment) kv.Timestamp {
		s.env.Clock += timing.SourceSearchInterval
		s.receiver.SetVersion(standbyVersion)
		s.receiver.Tick(&fakeSource{}, maxWindowBytes, []kv.NodeID{primaryNode})
		s.sender.ReceiveAck(standbyNode, actortest.Take[*wire.StreamAck](s.env)[0].Message)
		s.sender.Tick()
		for _, batch := range actortest.Take[*wire.ChangeBatch](s.env) {
			s.receiver.Accept(primaryNode, batch.Message)
		}
		return s.receiver.GetAccepted()
	}
	if accepted := exchangeMessages(version.Latest - 1); accepted != 0 {
		t.Fatalf("a site below the sender's version accepted batches up to %d", accepted)
	}
	if accepted := exchangeMessages(version.Latest); accepted != 1 {
		t.Errorf("after the raise, the site accepted batches up to %d, expected 1", accepted)
	}
}
