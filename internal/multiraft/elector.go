package multiraft

import (
	"time"

	"go.etcd.io/raft/v3"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/multiraft/consensus"
	"github.com/jinhai-freight/plimsoll/internal/multiraft/recovery"
)

// elector decides when a replica without a live leader campaigns.
type elector struct {
	*replicaState
	timer           electionTimer
	deferredPreVote deferredPreVote
	tieBreaker      tieBreaker
}

// pollCampaign reports whether the replica may campaign, and its delay has passed.
func (e *elector) pollCampaign() bool {
	if !e.members.isVoter(e.id) || !e.recovery.MayCampaign(new(e.getView()), e.Term()+1) {
		return false
	}
	if e.last.Term == recovery.InitialTerm && e.site.HoldsInitialReplicas {
		return false
	}
	return e.timer.pollCampaign(e.env.Now(), e.members.getCampaignDelay())
}

func (e *elector) recordTermChange(previous consensus.Status) {
	// A pre-candidate that was only behind in its term has waited already. A second backoff could exceed the 5 s of P3.
	// So has a candidate whose pre-vote one voter granted before a restarted one, which has skipped terms, rejected it.
	wasBehind := previous.RaftState == raft.StatePreCandidate || previous.RaftState == raft.StateCandidate && e.Term() > previous.Term+1
	if wasBehind && e.status.Vote == raft.None {
		e.timer.termChangeCount = 0
	}
	e.timer.termChangeCount++
	e.deferCampaign()
}

func (e *elector) deferCampaign() {
	e.timer.deferCampaign(e.env.Now(), e.members.getCampaignDelay(), e.env.Random())
}

// deferredPreVote holds a pre-vote that arrived while the leader seemed alive. The
// candidate's failure detector is often a moment ahead of this node's.
type deferredPreVote struct {
	request *wire.Raft
	expiry  time.Duration
}

// takeRequest returns the request once, or nil if there is none or it has expired.
func (d *deferredPreVote) takeRequest(now time.Duration) *wire.Raft {
	request := d.request
	if d.request = nil; now >= d.expiry {
		return nil
	}
	return request
}
