package multiraft

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/multiraft/consensus"
	"github.com/jinhai-freight/plimsoll/internal/multiraft/recovery"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

// processReady performs all work that the consensus.Node has pending.
func (r *Replica) processReady() {
	if r.isClosed {
		return
	}
	r.handleOutput(false)
	if r.log.missedIndex != 0 && !r.log.isLoading && r.log.window.pollOpen(r.env.Now(), r.hasEntriesInFlight(r.log.missedIndex)) {
		r.shared.loads.addRequest(loadRequest{&r.replicaState, r.resumeFollowersAt})
	}
	r.updateLeading()
	r.confirmation.maybeStartConfirmation()
}

// handleOutput sends, writes and applies. areEntriesLogged means that the Appender has synced the node's new entries already.
func (r *Replica) handleOutput(areEntriesLogged bool) {
	for r.raft.HasOutput() {
		write := r.raft.TakeWrite()
		ownGrants := r.sendPreVoteGrants(&write)
		r.raft.TakeMessages(r.outbox.sendRaft)
		if areEntriesLogged && len(r.writes) == 0 {
			r.recordWrite(&write)
			r.finishWrite(&write)
		} else {
			r.startWrite(&write, areEntriesLogged)
		}
		r.applyOrPostpone(r.raft.TakeCommitted())
		r.deliverResponses(ownGrants)
	}
}

// sendPreVoteGrants removes the granted pre-votes from write, and sends them. It returns those for this replica.
// They promise nothing, so they need not wait for the log, and the tieBreaker needs them to precede this replica's later requests.
func (r *Replica) sendPreVoteGrants(write *consensus.Write) (ownGrants []*wire.Raft) {
	write.Responses = slices.DeleteFunc(write.Responses, func(response *wire.Raft) bool {
		switch {
		case raftpb.MessageType(response.Type) != raftpb.MsgPreVoteResp || response.Reject:
			return false
		case response.To == r.id:
			ownGrants = append(ownGrants, response)
		default:
			r.outbox.sendRaft(response)
		}
		return true
	})
	return ownGrants
}

// startWrite adds write to the host's log batch. A change of the commit index alone is not written: it goes with the next entries.
func (r *Replica) startWrite(write *consensus.Write, areEntriesLogged bool) {
	previous := r.loggedState
	r.recordWrite(write)
	changesVote := previous.Term != r.loggedState.Term || previous.Vote != r.loggedState.Vote
	if (len(write.Entries) == 0 || areEntriesLogged) && !changesVote {
		if !r.writes.extendNewest(write) {
			r.deliverResponses(write.Responses)
		}
		return
	}
	pending := pendingWrite{Write: *write, changesVote: changesVote}
	if changesVote {
		pending.startedAt = r.env.Now()
		r.election.timer.pendingVoteCount++
	}
	if r.election.timer.pendingVoteCount == 0 {
		pending.Responses = slices.DeleteFunc(pending.Responses, r.maybeAcknowledgeFromLog)
	}
	r.shared.batch.addWrite(r, pending)
}

// maybeAcknowledgeFromLog returns true if the log's writer will send response, which saves it a pass through
// the loop. That is for the acknowledgment of a leader's own newest entry, which sendRaft would not change.
func (r *Replica) maybeAcknowledgeFromLog(response *wire.Raft) bool {
	acknowledged := recovery.EntryID{Term: response.Term, Index: response.Index}
	isAcknowledgment := raftpb.MessageType(response.Type) == raftpb.MsgAppResp && !response.Reject
	if !isAcknowledgment || acknowledged != r.last || acknowledged.Term != r.Term() {
		return false
	}
	r.shared.batch.afterSync = append(r.shared.batch.afterSync, actor.Envelope{To: kv.NodeOfReplica(response.To), Message: response})
	return true
}

// completeWrite is called when the oldest pending write has become durable.
func (r *Replica) completeWrite() {
	if r.isClosed {
		return
	}
	write := r.writes.takeOldest()
	if write.changesVote {
		now := r.env.Now()
		r.election.timer.finishVoteWrite(now, r.members.getCampaignDelay(), now-write.startedAt, r.env.Random)
	}
	r.finishWrite(&write.Write)
	r.markDirty()
}

func (r *Replica) finishWrite(write *consensus.Write) {
	r.log.appendDurable(write.Entries)
	r.raft.RecordDurable(write.Receipt)
	r.deliverResponses(write.Responses)
}

// deliverResponses sends the responses of a durable write. Those for this replica are its own votes.
func (r *Replica) deliverResponses(responses []*wire.Raft) {
	for _, response := range responses {
		if response.To == r.id {
			r.step(response)
		} else {
			r.outbox.sendRaft(response)
		}
	}
}

// applyEntries applies the durable entries up to lastIndex.
func (r *Replica) applyEntries(lastIndex uint64) {
	for r.applied.Index < lastIndex {
		entry := r.raft.GetUnappliedEntry(r.applied.Index + 1)
		recovery.AdvancePosition(r.applied, recovery.EntryID{Term: entry.Term, Index: entry.Index})
		switch {
		case isMembershipChange(entry):
			r.applyMembershipChange(entry)
		case len(entry.Data) > 0:
			r.machine.Apply(entry.Index, entry.Data)
		}
	}
	r.raft.RecordApplied(r.applied.Index)
	r.log.evictApplied(r.applied.Index, r.shared.getReplicaCacheBytes())
}

func (r *Replica) applyMembershipChange(entry wal.Entry) {
	change := &raftpb.ConfChange{}
	if err := proto.Unmarshal(entry.Data, change); err != nil {
		r.env.Fail(fmt.Errorf("decode the membership change at index %d of group %d: %w", entry.Index, r.group, err))
	}
	if r.isRaftLeader() {
		r.members.startAnnouncement()
	}
	r.applied.Voters, r.applied.Learners = r.raft.ApplyMembershipChange(change)
	r.site.requestSweep()
	r.refreshStatus()
	// A restart must not bring back a voter that has deleted its replica since.
	r.shared.batch.addWrite(r, pendingWrite{commitsMembership: true})
}

// receiveRaft passes a peer's message to the consensus.Node.
func (r *Replica) receiveRaft(message *wire.Raft) {
	if r.mustDropForBacklog(message) {
		return
	}
	r.absorbBeforeMessage(message)
	isAdmitted, effects := r.recovery.FilterIncoming(new(r.getView()), message)
	if r.applyEffects(effects); !isAdmitted {
		return
	}
	switch raftpb.MessageType(message.Type) {
	case raftpb.MsgPreVote:
		r.receivePreVote(message)
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		r.step(message)
		if r.status.Lead == message.From {
			r.lastLeaderContact = r.env.Now()
			r.election.timer.recordLeader(!r.site.IsDead(r.Leader()) && !r.members.mustDepose(r.Leader()))
		}
		if raftpb.MessageType(message.Type) == raftpb.MsgHeartbeat {
			r.offer.isOffered = message.OffersLeadership
		}
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		if raftpb.MessageType(message.Type) == raftpb.MsgHeartbeatResp {
			r.Supervisor.recordHeartbeatResponse(message)
		}
		if message.Term > r.Term() {
			r.applyEffects(r.recovery.ReceiveHigherTerm(new(r.getView()), message))
		}
		r.step(message)
	case raftpb.MsgPreVoteResp:
		if message.Reject || r.election.tieBreaker.admitGrant(message.From) {
			r.step(message)
		}
	case raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgTimeoutNow:
		r.step(message)
	default:
		r.env.Logger().Warn("dropped a Raft message of an unexpected type", "group", r.group, "type", message.Type)
	}
}

func (r *Replica) step(message *wire.Raft) {
	r.raft.Step(message)
	r.refreshStatus()
}
