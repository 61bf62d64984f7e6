package shard

import (
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/changestream"
	"github.com/jinhai-freight/plimsoll/internal/shard/incarnation"
)

// shipper sends a primary leader's commits to a standby that has proven a common history.
type shipper struct {
	*localShard
	sender         *changestream.Sender
	historyChecker *changestream.HistoryChecker
	fencingTokens  *changestream.TokenHolder
	// predecessorID is the last incarnation before this leader's.
	predecessorID uint64
	digests       *digestChecker
	recorder      *digestRecorder
	// isStandbyDiskSpaceLow is from the subscriber's last acknowledgment, if hasAcceptedAck is set.
	isStandbyDiskSpaceLow, hasAcceptedAck bool
}

func newShipper(local *localShard, log *leader) shipper {
	local.startVoteCheck()
	sender := changestream.NewSender(local.env, local.shard, local.state.Mode().Timeline, local.state, local.scratch)
	digests := &digestChecker{leader: log, shippedUpTo: local.state.ResolvedTimestamp()}
	sender.SetDigestSource(digests.computeBatchDigest)
	return shipper{
		predecessorID:  incarnation.GetLastID(local.state.GetHistory()),
		localShard:     local,
		sender:         sender,
		digests:        digests,
		recorder:       &digestRecorder{leader: log, checker: digests},
		historyChecker: changestream.NewHistoryChecker(local.raft, local.state.ResolvedTimestamp()),
		fencingTokens:  changestream.NewTokenHolder(log, local.env.Random),
	}
}

// tickStream answers the site's history challenge, and ships the newly resolved commits.
func (s *shipper) tickStream() {
	sent, _ := s.sender.GetPosition()
	s.sender.SetLimit(s.recorder.getStreamLimit(sent))
	s.sender.SetQuiescent(s.site.isQuiescent)
	s.sendBatches()
	sent, isSubscribed := s.sender.GetPosition()
	s.recorder.updateWindow(sent, isSubscribed && sent >= s.state.CheckpointTimestamp())
}

func (s *shipper) sendBatches() {
	s.fencingTokens.SetChallenge(s.getProgress().GetHistoryChallenge())
	tokens, areUsable := s.fencingTokens.GetTokens()
	if !areUsable || s.state.IsStale() {
		return
	}
	if s.sender.SetTokens(tokens); !s.isShippingHeld() {
		s.sender.Tick()
	}
}

func (s *shipper) getHistoryVerdict() wire.HistoryCheck {
	if s.raft.IsSplit() {
		return wire.HistoryCheck_HISTORY_SPLIT
	}
	return s.historyChecker.GetVerdict()
}

// receiveStreamAck passes ack to the sender if the stream continues the history of subscriber.
func (s *shipper) receiveStreamAck(subscriber kv.NodeID, ack *wire.StreamAck) {
	if history, isProven := s.checkAck(subscriber, ack); isProven {
		s.fencingTokens.ReceiveToken(ack.FencingToken)
		s.recordAcceptedAck(ack, history)
		s.recorder.acknowledged, s.isStandbyDiskSpaceLow = kv.Timestamp(ack.Received), ack.IsDiskSpaceLow && s.site.Allows(version.V5)
		s.hasAcceptedAck = true
		s.sender.ReceiveAck(subscriber, ack)
	}
}

// checkAckBelowFork reports a loss if the shard's log ends below the fork of its timeline, and the standby has a part of that
// timeline (H2). A copy from the site's time as the standby has such a log. Its base is stale, so no other check applies.
func (s *shipper) checkAckBelowFork(ack *wire.StreamAck) {
	mode, end := s.state.Mode(), uint64(s.state.ResolvedTimestamp())
	if s.hasLostTimeline(ack.Timeline) && mode.ForkTimestamp < ack.Received && !s.state.IsRecovered() {
		s.historyChecker.CheckAck(ack, changestream.Primary{History: &wire.History{End: end}, ForkTimestamp: kv.Timestamp(mode.ForkTimestamp)})
	}
}

// checkAck returns the leader's history if it continues that of ack, and tells a diverged sender to roll back.
func (s *shipper) checkAck(from kv.NodeID, ack *wire.StreamAck) (history *wire.History, isProven bool) {
	if !s.isOnTimeline(ack.Timeline) {
		s.checkAckBelowFork(ack)
		return nil, false
	}
	history, isComparable := s.digests.checkAck(ack)
	if !isComparable {
		return nil, false
	}
	primary := changestream.Primary{
		History: history, ForkTimestamp: kv.Timestamp(s.state.Mode().ForkTimestamp),
		IsShippingHeld: s.isSiteUnchecked(), HasLastCommits: s.state.HasLastCommits(ack.LastCommits, kv.Timestamp(ack.Received)),
		IsRecoveredWithoutHistory: s.state.IsRecoveredWithoutHistory(),
	}
	verdict := s.historyChecker.CheckAck(ack, primary)
	switch verdict {
	case wire.HistoryCheck_HISTORY_PROVEN:
		s.maybeChallengeStandbyCut(ack)
	case wire.HistoryCheck_HISTORY_DIVERGED:
		s.env.Send(from, &wire.HistoryMismatch{Shard: ack.Shard, Timeline: ack.Timeline, History: history})
	}
	return history, verdict == wire.HistoryCheck_HISTORY_PROVEN
}
