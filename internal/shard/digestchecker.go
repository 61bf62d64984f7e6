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
	// lastBatchEnd is the end of the last batch, and verified the last point at which the digests were equal.
	lastBatchEnd, verified shardstate.DigestPoint
	// isRefillAcknowledged means that the last acknowledgment has named the rows of a refill in place of the log.
	isRefillAcknowledged bool
	// splitID is the incarnation of the last split record.
	splitID uint64
}

// computeBatchDigest returns the digest at timestamp, which is the start and then the end of a batch.
func (c *digestChecker) computeBatchDigest(timestamp kv.Timestamp) uint64 {
	c.shippedUpTo = max(c.shippedUpTo, timestamp)
	c.lastBatchEnd = shardstate.DigestPoint{Timestamp: timestamp, Digest: c.state.ComputeCommitDigest(timestamp, &c.batchCursor)}
	return c.lastBatchEnd.Digest
}

// checkAck returns the history against which to judge ack, or false until the archive has been read or a split record applied.
// If either digest is unknown, the standby accepts no batch, and its refill compares all rows.
func (c *digestChecker) checkAck(ack *wire.StreamAck) (*wire.History, bool) {
	history, received := c.state.GetHistory(), kv.Timestamp(ack.History.GetEnd())
	standbyDigest, isBatchEnd := ack.History.GetEndDigest(), ack.ReceivedDigest != 0 && uint64(received) == ack.Received
	if isBatchEnd {
		standbyDigest = ack.ReceivedDigest
	}
	c.isRefillAcknowledged = uint64(received) > ack.Received
	if standbyDigest == 0 || !incarnation.IsPrefix(ack.History, history) {
		return history, true
	}
	// If a successor has sent the batch, the split record never commits.
	isUnshipped := isBatchEnd && c.shippedUpTo < received && received < c.state.CheckpointTimestamp()
	switch ownDigest, isFinal := c.findExpectedDigest(received, &c.ackCursor); {
	case !isFinal:
		return nil, false
	case ownDigest == standbyDigest:
		c.verified = shardstate.DigestPoint{Timestamp: received, Digest: ownDigest}
		return history, true
	case ownDigest == 0 && !isUnshipped:
		return history, true
	}
	chain := incarnation.Chain(history.Incarnations)
	split := &wire.IncarnationSplit{Id: chain.GetRecordedID(received), NewId: c.env.Random() | 1, UnknownUpTo: max(history.End, uint64(c.state.GetLastVote()))}
	if c.verified.Timestamp < received {
		split.Start = uint64(c.verified.Timestamp)
	}
	if uint64(received) <= c.state.Mode().ForkTimestamp {
		// A promotion has chosen this history, whose resume tokens must stay valid. Only the standby's rollback needs the split.
		return &wire.History{Incarnations: chain.Split(split), End: history.End}, true
	}
	if c.splitID != split.Id && !c.isForking() {
		c.env.Logger().Error("the standby has other commits of the same leadership, as after a resume from a memory snapshot",
			"shard", c.shard, "received_timestamp", received, "verified_timestamp", c.verified.Timestamp)
		c.splitID = split.Id
		c.appendRecords().AddIncarnationSplit(split)
	}
	return nil, false
}
