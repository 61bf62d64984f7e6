package shard_test

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// voteAfterStall sends request after a second without acknowledgments. It returns the applied vote, and whether the leader had it forwarded.
func (c *testCluster) voteAfterStall(request *wire.Prepare) (vote *wire.Vote, isForwarded bool) {
	c.drops = func(_ *testNode, message wire.Message) bool {
		_, isRequest := message.(*wire.ForwardVotes)
		isForwarded = isForwarded || isRequest
		raft, _ := message.(*wire.Raft)
		return raftpb.MessageType(raft.GetType()) == raftpb.MsgAppResp
	}
	c.advance(time.Second)
	c.requestVote(request)
	c.advance(2 * timing.TickInterval)
	c.drops = nil
	c.advance(timing.RaftHeartbeatInterval)
	return take[*wire.Vote](c), isForwarded
}

func TestVotesAreForwardedFromVersion2(t *testing.T) {
	c := newCluster(t, 1)
	for _, deployment := range []version.Deployment{version.V1, version.V2} {
		c.updateSite(c.primary, func(state *wire.SiteState) { state.DeploymentVersion = uint32(deployment) })
		if _, isForwarded := c.voteAfterStall(c.newCrossShardPrepare()); isForwarded != (deployment == version.V2) {
			t.Errorf("isForwarded is %v at version %v", isForwarded, deployment)
		}
	}
}

func TestVoteBehindGCThresholdIsNotForwarded(t *testing.T) {
	c := newCluster(t, 1)
	c.updateSite(c.primary, func(state *wire.SiteState) { state.DeploymentVersion = uint32(version.V2) })
	template := c.newCrossShardPrepare(newPut("key", "1"))
	// The first request that the GC threshold overrides gets a yes vote, because that threshold's record is not applied yet.
	for number := range uint64(2 * timing.OutcomeRetention / time.Second) {
		request := template.CloneVT()
		request.IdLow += number
		vote, isForwarded := c.voteAfterStall(request)
		if isForwarded != (vote.GetState() == prepared) {
			t.Fatalf("isForwarded is %v for the applied vote {%v}", isForwarded, vote)
		}
		if vote.GetState() == forgotten {
			return
		}
		c.decide(request, 0)
	}
	t.Fatal("no request was forgotten")
}
