package shard

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/incarnation"
)

// A rolled-back shard can give a transaction another outcome than its standby has. The other participants would
// ship that outcome, and the standby's cut would split the transaction. Heartbeats cannot prevent that, because they
// race with the decision. So the votes carry a mark, and a shard that logs a marked decision stops shipping (H8).

// voteCheck is a primary leader's part of that rule.
type voteCheck struct {
	// isLeaderChecked means that the standby has shown, during this leadership, that its history is a prefix of the leader's.
	isLeaderChecked bool
	// heldEpoch is as in shardstate.State.GetUncheckedEpoch, including the records that are not applied yet.
	heldEpoch kv.Epoch
	// challengeRequest is not zero until it is answered. Each marked decision and each rise of challengedCut replaces it.
	challengeRequest uint64
	// challengedCut is the highest wire.StreamAck.MissingCut that the site had not confirmed.
	challengedCut uint64
}

func (s *localShard) startVoteCheck() {
	if s.votes = (voteCheck{heldEpoch: s.state.GetUncheckedEpoch()}); s.votes.heldEpoch != 0 {
		s.votes.challengeRequest = s.env.Random() | 1
	}
}

// isProcessUnchecked is true until the agent reports that the standby has checked this process and every shard's majority.
func (s *siteView) isProcessUnchecked() bool {
	return len(s.remoteNodes) > 0 && (s.progress.Timeline == 0 || s.progress.IsProcessUnchecked)
}

// mayBeRolledBack returns the mark of the leader's votes. An open challenge counts, because a rolled-back follower can elect a leader that has kept running.
// One that only answers requests does not: the marks of each new leader would request the next, for as long as leaderships move.
func (s *localShard) mayBeRolledBack() bool {
	hasStartedProcess := s.site.progress.HistoryChallenge != 0 && !s.site.progress.IsChallengeRequested
	return !s.votes.isLeaderChecked && (s.site.isProcessUnchecked() || hasStartedProcess) &&
		len(s.site.remoteNodes) > 0
}

// mayHaveUncheckedOutcome reports whether the decision for id may have been marked. Comparing
// epochs keeps shards that hold their streams from renewing each other's holds without end.
func (s *localShard) mayHaveUncheckedOutcome(id kv.TxnID) bool {
	return s.votes.heldEpoch != 0 && id.Epoch() <= s.votes.heldEpoch
}

// holdShipping precedes the record of a marked decision for id.
func (l *primaryLeader) holdShipping(id kv.TxnID) {
	if epoch := max(id.Epoch(), 1); epoch > l.votes.heldEpoch {
		l.votes.heldEpoch = epoch
		l.appendRecords().AddShippingHold(epoch)
	}
	l.votes.challengeRequest = l.env.Random() | 1
}

// maybeEndShippingHold ends the hold once every shard has answered a challenge that began after the last marked decision.
func (l *primaryLeader) maybeEndShippingHold() {
	if request := l.votes.challengeRequest; request != 0 && !l.isForking() && slices.Contains(l.getProgress().GetAnsweredRequests(), request) {
		l.votes.heldEpoch, l.votes.challengeRequest = 0, 0
		l.appendRecords().AddShippingHold(0)
	}
}

// recordAcceptedAck takes an acknowledgment whose history the leader has accepted. It proves nothing
// if it is from before the leadership, as the copy from which a new leader resumes is.
func (s *shipper) recordAcceptedAck(ack *wire.StreamAck, own *wire.History) {
	ownID := incarnation.GetLastID(own)
	hasOwnIncarnation := ownID != s.predecessorID && ownID == incarnation.GetLastID(ack.History)
	s.votes.isLeaderChecked = s.votes.isLeaderChecked || hasOwnIncarnation || s.fencingTokens.GetAnsweredChallenge() != 0
}

// limitToCheckedChanges returns request without the timestamps that a rolled-back replica may have resolved
// a second time, or nil if none is left. The gateway's confirmed cut can be from before the rollback (F2).
func (r *replica) limitToCheckedChanges(request *wire.FetchChanges) *wire.FetchChanges {
	isConfirmed := !request.IsUnconfirmed && r.site.IsLimitEnforced() && request.WallTime == 0
	if !isConfirmed || !r.state.Mode().Role.IsPrimary() || !r.site.isProcessUnchecked() || request.UpTo <= uint64(r.checkedTimestamp) {
		return request
	}
	if request.After >= uint64(r.checkedTimestamp) {
		return nil
	}
	limited := request.CloneVT()
	limited.UpTo = uint64(r.checkedTimestamp)
	return limited
}
