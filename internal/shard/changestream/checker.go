package changestream

import (
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/incarnation"
)

// Leadership confirms that a replica still leads, as multiraft.Replica does.
type Leadership interface {
	// ConfirmLeadership returns a round that starts after the call.
	ConfirmLeadership() uint64
	// ConfirmedRound returns the newest round that a majority has confirmed.
	ConfirmedRound() uint64
}

// SoleLeadership implements Leadership for a receiver outside a Raft group, which has no majority to ask.
type SoleLeadership struct{}

// ConfirmLeadership implements Leadership.
func (SoleLeadership) ConfirmLeadership() uint64 { return 0 }

// ConfirmedRound implements Leadership.
func (SoleLeadership) ConfirmedRound() uint64 { return 0 }

// Primary is the state against which a HistoryChecker judges an acknowledgment.
type Primary struct {
	History *wire.History
	// ForkTimestamp is where the current timeline began.
	ForkTimestamp kv.Timestamp
	// IsShippingHeld means that the site ships nothing yet, because it has just started.
	IsShippingHeld bool
	// HasLastCommits means that the shard has the commits of wire.StreamAck.LastCommits.
	HasLastCommits bool
	// IsRecoveredWithoutHistory means that `node recover` has given up all of the shard's commits.
	// History need not show that, because a survivor whose log has no Mode ignores the recovery's incarnation.
	IsRecoveredWithoutHistory bool
}

// HistoryChecker compares the standby's history with that of one primary leader.
type HistoryChecker struct {
	leadership Leadership
	// start is the resolved timestamp at which the leader began.
	start   kv.Timestamp
	verdict wire.HistoryCheck
	// lossRound, if not zero, must be confirmed before verdict counts: a standby may well be ahead of a deposed leader.
	lossRound uint64
}

// NewHistoryChecker returns the checker of a leader that begins at the resolved timestamp start.
func NewHistoryChecker(leadership Leadership, start kv.Timestamp) *HistoryChecker {
	return &HistoryChecker{leadership: leadership, start: start, verdict: wire.HistoryCheck_HISTORY_PENDING}
}

// GetVerdict returns the result for the last acknowledgment. A loss is final.
func (c *HistoryChecker) GetVerdict() wire.HistoryCheck {
	if c.lossRound > c.leadership.ConfirmedRound() {
		return wire.HistoryCheck_HISTORY_PENDING
	}
	return c.verdict
}

// CheckAck judges ack, which must be of the leader's timeline, and returns GetVerdict.
func (c *HistoryChecker) CheckAck(ack *wire.StreamAck, primary Primary) wire.HistoryCheck {
	if c.lossRound != 0 {
		return c.GetVerdict()
	}
	standby := ack.History
	relation, received := incarnation.Compare(standby, primary.History), kv.Timestamp(max(ack.Received, standby.GetEnd()))
	// Without incarnations, a timestamp that no leader can have shipped is the only evidence.
	isUnshipped := relation == incarnation.Unknown && primary.IsShippingHeld && c.verdict == wire.HistoryCheck_HISTORY_PENDING && received > c.start
	switch {
	// A promotion decides against whatever else the other site has up to the fork.
	case uint64(received) > primary.History.End, isUnshipped, relation == incarnation.Diverged && kv.Timestamp(standby.End) > primary.ForkTimestamp:
		c.verdict, c.lossRound = wire.HistoryCheck_HISTORY_LOST, c.leadership.ConfirmLeadership()
		if primary.IsRecoveredWithoutHistory || incarnation.Chain(primary.History.Incarnations).IsSkippedByRecovery(received) {
			c.verdict = wire.HistoryCheck_HISTORY_LOST_BY_RECOVERY
		}
	case relation == incarnation.Prefix, relation == incarnation.Unknown && primary.HasLastCommits && uint64(received) == ack.Received:
		c.verdict = wire.HistoryCheck_HISTORY_PROVEN
	default:
		c.verdict = wire.HistoryCheck_HISTORY_DIVERGED
	}
	return c.GetVerdict()
}
