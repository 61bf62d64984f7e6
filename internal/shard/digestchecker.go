package shard

import (
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/incarnation"
	"github.com/jinhai-freight/plimsoll/internal/shard/shardstate"
)

// digestChecker finds an incarnation that has other commits in the standby, because either site has
// resumed from a memory snapshot. It splits that incarnation, so that H2 and H4 apply (H12).
type digestChecker struct {
	*leader
	ackCursor, batchCursor shardstate.DigestPoint
	// shippedUpTo bounds the batches that this leader and its predecessors have sent.
	shippedUpTo kv.Timestamp
	// verified is the last timestamp at which the digests were equal.
	verified kv.Timestamp
	// splitID is the incarnation of the last split record.
	splitID uint64
}

// computeBatchDigest returns the digest at timestamp, which is either end of a batch.
func (c *digestChecker) computeBatchDigest(timestamp kv.Timestamp) uint64 {
	c.shippedUpTo = max(c.shippedUpTo, timestamp)
	return c.state.ComputeCommitDigest(timestamp, &c.batchCursor)
}

// checkAck returns the history against which to judge ack, or false until a split record has been applied.
func (c *digestChecker) checkAck(ack *wire.StreamAck) (*wire.History, bool) {
	history, received := c.state.GetHistory(), kv.Timestamp(ack.Received)
	if ack.ReceivedDigest == 0 || ack.History.GetEnd() != ack.Received || incarnation.Compare(ack.History, history) != incarnation.Prefix {
		return history, true
	}
	switch c.state.ComputeCommitDigest(received, &c.ackCursor) {
	case 0:
		// The standby has its digest from a batch. If a successor has sent that, the split record never commits.
		if isUnshipped := c.shippedUpTo < received && received < c.state.CheckpointTimestamp(); !isUnshipped {
			return history, true
		}
	case ack.ReceivedDigest:
		c.verified = received
		return history, true
	}
	chain := incarnation.Chain(history.Incarnations)
	split := &wire.IncarnationSplit{Id: chain.GetRecordedID(received), NewId: c.env.Random() | 1, UnknownUpTo: max(history.End, uint64(c.state.GetLastVote()))}
	if c.verified < received {
		split.Start = uint64(c.verified)
	}
	if ack.Received <= c.state.Mode().ForkTimestamp {
		// A promotion has chosen this history, whose resume tokens must stay valid. Only the standby's rollback needs the split.
		return &wire.History{Incarnations: chain.Split(split), End: history.End}, true
	}
	if c.splitID != split.Id && !c.isForking() {
		c.env.Logger().Error("the standby has other commits of the same leadership, as after a resume from a memory snapshot",
			"shard", c.shard, "received_timestamp", received, "verified_timestamp", c.verified)
		c.splitID = split.Id
		c.appendRecords().AddIncarnationSplit(split)
	}
	return nil, false
}
