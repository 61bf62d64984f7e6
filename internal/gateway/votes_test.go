package gateway

import (
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestOutcomeLeavesAReplyWithVotesUnchanged(t *testing.T) {
	h := newHarness(t)
	key, request := h.newCommit(0, 1)
	request.Commit.VoteShards = []uint32{0}
	result := h.submit(request)
	h.deliverVote(key, 0, wire.TxnState_TXN_STATE_PREPARED, 500)
	requireEqual(t, "highest vote before the outcome", result.GetCommit().GetHighestVote(), 500)
	h.deliverVote(key, 1, wire.TxnState_TXN_STATE_PREPARED, 600)
	requireEqual(t, "commit count", h.gateway.GetStats().CrossShardCommitCount.Load(), 1)
	requireEqual(t, "highest vote after the outcome", result.GetCommit().GetHighestVote(), 500)
}
