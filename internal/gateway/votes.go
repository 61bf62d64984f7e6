package gateway

import (
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// A client may send a cross-shard commit to the nodes of all its leaders, and ask each for the
// votes of its own shards. That takes the round trip between coordinator and leader off the
// client's path. Each of those gateways checks, admits and coordinates the whole request as usual,
// so the transaction depends neither on the client nor on any one of them. See journal/client-prepares.md.

// maybeReportVotes answers the call that has asked for some of t's votes, once they have arrived.
// That call stays in flight, and counts as load, until the outcome.
func (g *Gateway) maybeReportVotes(t *transaction) {
	call := t.voteCall
	if call == nil || call.isFinished || g.isDurable(call, t) {
		return
	}
	var highestVote kv.Timestamp
	for _, shard := range call.operation.(*commitOperation).voteShards {
		p := t.findParticipant(kv.ShardID(shard))
		if p.state != wire.TxnState_TXN_STATE_PREPARED {
			return
		}
		highestVote = max(highestVote, p.vote)
	}
	// These votes may be the last that the client needs, and the commit timestamp is not known (P7).
	if g.admission.mayAcknowledge(kv.MaxTimestamp) {
		t.voteCall, call.response.Commit = nil, &pb.CommitResponse{HighestVote: uint64(highestVote)}
		g.calls.sendResponse(call, nil)
	}
}

// isCounted selects, for the statistics, one of the gateways to which a client has sent the commit.
func (commit *commitOperation) isCounted() bool {
	return len(commit.voteShards) == 0 || slices.Contains(commit.voteShards, commit.prepares[0].Shard)
}
