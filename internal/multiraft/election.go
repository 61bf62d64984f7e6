package multiraft

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/multiraft/recovery"
)

// maybeCampaign starts an election if the leader is lost and this voter's delay has passed.
func (r *Replica) maybeCampaign() {
	if r.hasUsableLeader() {
		return
	}
	r.endDelegation()
	if request := r.election.deferredPreVote.takeRequest(r.env.Now()); request != nil {
		r.receivePreVote(request)
	}
	if r.election.pollCampaign() {
		r.election.tieBreaker.recordCampaign(r.status.RaftState == raft.StatePreCandidate)
		r.raft.Campaign()
		r.refreshStatus()
		r.election.deferCampaign()
	}
}

// RaiseTerm makes a leader in a term below minTerm campaign above it, and reports whether it has stepped down for that.
func (r *Replica) RaiseTerm(minTerm uint64) bool {
	if !r.IsLeading() || r.Term() >= minTerm {
		return false
	}
	// The node adopts the message's term, and campaigns in the next without a pre-vote.
	r.step(&wire.Raft{Type: uint32(raftpb.MsgTimeoutNow), To: r.id, Term: minTerm})
	return true
}

// EndTerm makes the replica reject the leaders of its current term, and of those that it may have missed. It does not campaign.
func (r *Replica) EndTerm() {
	const endedTermCount = 1 << 16
	r.endDelegation()
	r.raft.AdoptTerm(r.Term() + endedTermCount)
	r.refreshStatus()
}

// TakeLeadership makes a voter campaign although its leader works. It loses if its log is behind.
func (r *Replica) TakeLeadership() {
	if r.status.RaftState == raft.StateFollower && r.members.isVoter(r.id) && r.recovery.MayCampaign(new(r.getView()), r.Term()+1) {
		r.endDelegation()
		r.step(&wire.Raft{Type: uint32(raftpb.MsgTimeoutNow), To: r.id, Term: r.Term()})
	}
}

// receivePreVote ignores a candidate while the leader works, unless the request
// shows that the leader has stepped down or will have to.
func (r *Replica) receivePreVote(request *wire.Raft) {
	isLeaderDeposed := request.From == r.status.Lead || request.Term > r.Term()+1
	if r.hasUsableLeader() && !isLeaderDeposed {
		r.election.deferredPreVote = deferredPreVote{request, r.env.Now() + timing.DeferredPreVoteExpiry}
		return
	}
	r.step(request)
	isCandidateBehind := recovery.EntryID{Term: request.LogTerm, Index: request.Index}.IsBefore(r.last)
	if isCandidateBehind && r.status.RaftState == raft.StateFollower {
		// The preferred candidate cannot win, so do not wait for it.
		r.election.timer.skipDelay(r.env.Now())
	}
	isGranted := !isCandidateBehind && request.Term == r.Term()+1
	if isGranted && r.members.isPreferred(request.From, r.id) && r.site.canLead(kv.NodeOfReplica(request.From)) {
		r.election.tieBreaker.yieldTo(request.From)
	}
}
