package multiraft

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/jinhai-freight/plimsoll/internal/wire"
)

const (
	// leaderSilenceTimeout detects a leader that has stopped leading while its
	// node stays alive. The failure detector handles dead nodes sooner.
	leaderSilenceTimeout = 1500 * time.Millisecond
	// campaignStagger separates the campaigns of consecutive voters.
	campaignStagger = 60 * time.Millisecond
	// campaignTimeout is the time allowed for one election, apart from this node's log write.
	// It doubles with each term that elects nobody, so that a slow peer cannot prevent elections.
	campaignTimeout       = 150 * time.Millisecond
	maxCampaignDoublings  = 4
	deferredPreVoteExpiry = 300 * time.Millisecond
)

// electionState is a non-leader's view of when to campaign.
type electionState struct {
	lastLeaderContact time.Duration
	// termChangeCount is how often the term has risen since a leader was heard from. It may rise by more than one.
	termChangeCount int
	// nextCampaign is meaningful only if isScheduled.
	nextCampaign time.Duration
	isScheduled  bool
	// deferredPreVote arrived while the leader seemed alive. The candidate's
	// failure detector is often a moment ahead of ours.
	deferredPreVote *wire.Raft
	deferredAt      time.Duration
	// pendingVoteCount is the number of writes of a new term or vote that are not durable yet.
	pendingVoteCount int
}

func (r *Replica) recordLeaderContact() {
	r.election.lastLeaderContact, r.election.termChangeCount = r.host.env.Now(), 0
	if !r.host.IsDead(r.Leader()) {
		r.election.isScheduled = false
	}
}

// hasLiveLeader reports whether an election would only disrupt a working leader.
func (r *Replica) hasLiveLeader() bool {
	if r.isRaftLeader() {
		return r.hasLiveQuorum()
	}
	return r.status.Lead != raft.None && !r.host.IsDead(r.Leader()) &&
		r.host.env.Now()-r.election.lastLeaderContact < leaderSilenceTimeout
}

// wouldDisruptElection reports whether message is from a leader that can no longer hear
// its majority to one of those nodes. It may still arrive, and would turn a pre-candidate back into
// a follower, so that no pre-vote that takes longer than heartbeatInterval could succeed.
func (r *Replica) wouldDisruptElection(message *raftpb.Message) bool {
	kind := message.GetType()
	return (kind == raftpb.MsgHeartbeat || kind == raftpb.MsgApp) && r.host.IsDead(NodeOfReplica(message.GetTo())) && !r.hasLiveQuorum()
}

// maybeCampaign starts an election if the leader is lost and it is this voter's turn.
func (r *Replica) maybeCampaign() {
	if r.hasLiveLeader() {
		return
	}
	now := r.host.env.Now()
	if deferred := r.election.deferredPreVote; deferred != nil {
		r.election.deferredPreVote = nil
		if now-r.election.deferredAt < deferredPreVoteExpiry {
			r.receivePreVote(deferred)
		}
	}
	if !slices.Contains(r.applied.Voters, r.id) || !r.mayVoteFor(r.Term()+1, logEnd{r.lastTerm, r.lastIndex}) {
		return
	}
	if r.lastTerm == initialTerm && r.host.holdsInitialReplicas {
		return
	}
	if !r.election.isScheduled {
		r.election.isScheduled, r.election.nextCampaign = true, now+r.getCampaignDelay()
	}
	if now >= r.election.nextCampaign && r.election.pendingVoteCount == 0 {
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

// deferCampaign gives an election that is in progress time to finish.
func (r *Replica) deferCampaign() {
	failedTermCount := max(r.election.termChangeCount, 1) - 1
	timeout := campaignTimeout << min(failedTermCount, maxCampaignDoublings)
	jitter := time.Duration(r.host.env.Random() % uint64(timeout/2))
	r.election.isScheduled, r.election.nextCampaign = true, r.host.env.Now()+timeout+jitter+r.getCampaignDelay()
}

// finishVoteWrite restarts the election's timeout once this replica's term or vote is
// durable. It adds writeDuration, because a peer's write may have to wait for an earlier one.
func (r *Replica) finishVoteWrite(writeDuration time.Duration) {
	r.election.pendingVoteCount--
	if r.election.isScheduled {
		r.deferCampaign()
		r.election.nextCampaign += min(writeDuration, campaignTimeout<<maxCampaignDoublings)
	}
}

// getCampaignDelay returns one campaignStagger per voter that is preferred to this one.
func (r *Replica) getCampaignDelay() time.Duration {
	if !r.host.canLead(r.host.self) {
		return time.Duration(len(r.applied.Voters)) * campaignStagger
	}
	var delay time.Duration
	for _, voter := range r.applied.Voters {
		if r.host.canLead(NodeOfReplica(voter)) && r.isPreferred(voter, r.id) {
			delay += campaignStagger
		}
	}
	return delay
}

// isPreferred reports whether the placement prefers replica left to replica right.
func (r *Replica) isPreferred(left, right uint64) bool {
	leftRank, rightRank := r.getPlacementRank(left), r.getPlacementRank(right)
	return leftRank < rightRank || leftRank == rightRank && left < right
}

func (r *Replica) getPlacementRank(replicaID uint64) int {
	if rank := slices.Index(r.placement, uint32(NodeOfReplica(replicaID))); rank >= 0 {
		return rank
	}
	return len(r.placement)
}

// receivePreVote ignores a candidate while the leader works, unless the request
// shows that the leader has stepped down or will have to.
func (r *Replica) receivePreVote(request *wire.Raft) {
	isLeaderDeposed := request.From == r.status.Lead || request.Term > r.Term()+1
	if r.hasLiveLeader() && !isLeaderDeposed {
		r.election.deferredPreVote, r.election.deferredAt = request, r.host.env.Now()
		return
	}
	r.step(request)
	isCandidateBehind := logEnd{request.LogTerm, request.Index}.isBefore(logEnd{r.lastTerm, r.lastIndex})
	if isCandidateBehind && r.status.RaftState == raft.StateFollower && r.election.termChangeCount == 0 {
		// The preferred candidate cannot win, so do not wait for it.
		r.election.isScheduled, r.election.nextCampaign = true, r.host.env.Now()
	}
}
