package multiraft

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/multiraft/recovery"
)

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

// hasLiveLeader reports whether an election would only disrupt a working leader.
func (r *Replica) hasLiveLeader() bool {
	if r.isRaftLeader() {
		return r.members.hasLiveQuorum()
	}
	return r.status.Lead != raft.None && !r.host.IsDead(r.Leader()) &&
		r.host.env.Now()-r.lastLeaderContact < timing.LeaderSilenceTimeout
}

// wouldDisruptElection reports whether message is from a leader that can no longer hear
// its majority to one of those nodes. It may still arrive, and would turn a pre-candidate back into
// a follower, so that no pre-vote that takes longer than timing.RaftHeartbeatInterval could succeed.
func (r *Replica) wouldDisruptElection(message *raftpb.Message) bool {
	kind := message.GetType()
	return (kind == raftpb.MsgHeartbeat || kind == raftpb.MsgApp) && r.host.site.IsOnDeadNode(message.GetTo()) && !r.members.hasLiveQuorum()
}

// maybeCampaign starts an election if the leader is lost and this voter's delay has passed.
func (r *Replica) maybeCampaign() {
	if r.hasLiveLeader() {
		return
	}
	r.endDelegation()
	now := r.host.env.Now()
	if request := r.deferredPreVote.takeRequest(now); request != nil {
		r.receivePreVote(request)
	}
	if !r.members.isVoter(r.id) || !r.recovery.MayCampaign(new(r.getView()), r.Term()+1) {
		return
	}
	if r.last.Term == recovery.InitialTerm && r.host.holdsInitialReplicas {
		return
	}
	if r.election.pollCampaign(now, r.members.getCampaignDelay()) {
		// Campaign returns no error for a local request.
		_ = r.raft.Campaign()
		r.refreshStatus()
		r.deferCampaign()
	}
}

// RaiseTerm makes a leader in a term below minTerm campaign above it, and reports whether it has stepped down for that.
func (r *Replica) RaiseTerm(minTerm uint64) bool {
	if !r.IsLeading() || r.Term() >= minTerm {
		return false
	}
	// The library adopts the message's term, and campaigns in the next without a pre-vote.
	r.step(&wire.Raft{Type: uint32(raftpb.MsgTimeoutNow), To: r.id, Term: minTerm})
	return true
}

func (r *Replica) recordTermChange(previous raft.StateType) {
	// A pre-candidate that was only behind in its term has waited already. A second backoff could exceed the 5 s of P3.
	if previous == raft.StatePreCandidate && r.status.GetVote() == raft.None {
		r.election.termChangeCount = 0
	}
	r.election.termChangeCount++
	r.deferCampaign()
}

func (r *Replica) deferCampaign() {
	r.election.deferCampaign(r.host.env.Now(), r.members.getCampaignDelay(), r.host.env.Random())
}

// receivePreVote ignores a candidate while the leader works, unless the request
// shows that the leader has stepped down or will have to.
func (r *Replica) receivePreVote(request *wire.Raft) {
	isLeaderDeposed := request.From == r.status.Lead || request.Term > r.Term()+1
	if r.hasLiveLeader() && !isLeaderDeposed {
		r.deferredPreVote = deferredPreVote{request, r.host.env.Now() + timing.DeferredPreVoteExpiry}
		return
	}
	r.step(request)
	isCandidateBehind := recovery.EntryID{Term: request.LogTerm, Index: request.Index}.IsBefore(r.last)
	if isCandidateBehind && r.status.RaftState == raft.StateFollower {
		// The preferred candidate cannot win, so do not wait for it.
		r.election.skipDelay(r.host.env.Now())
	}
}
