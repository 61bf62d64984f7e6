package multiraft

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/multiraft/recovery"
)

// processReady performs all work that the library has pending.
func (r *Replica) processReady() {
	if r.isClosed {
		return
	}
	r.handleReady(r.startWrite)
	r.outbox.mustSendProbes = false
	if r.log.missedIndex != 0 && !r.log.isLoading && r.log.window.pollOpen(r.env.Now(), r.hasEntriesInFlight(r.log.missedIndex)) {
		r.shared.loads.addRequest(loadRequest{&r.replicaState, r.resumeFollowersAt})
	}
	r.updateLeading()
	r.confirmation.maybeStartConfirmation()
}

func (r *Replica) handleReady(handleWrite func(request *raftpb.Message)) {
	for r.raft.HasReady() {
		messages := r.raft.Ready().Messages
		ownGrants := r.sendPreVoteGrants(messages)
		for _, message := range messages {
			switch message.GetType() {
			case raftpb.MsgStorageAppend:
				handleWrite(message)
			case raftpb.MsgStorageApply:
				r.applyOrPostpone(message)
			default:
				r.outbox.sendRaft(message)
			}
		}
		if len(ownGrants) > 0 {
			r.deliverResponses(ownGrants)
		}
	}
}

// sendPreVoteGrants removes the granted pre-votes from the storage requests among messages, and sends them. It returns those for this replica.
// They promise nothing, so they need not wait for the log, and the tieBreaker needs them to precede this replica's later requests.
func (r *Replica) sendPreVoteGrants(messages []*raftpb.Message) (ownGrants []*raftpb.Message) {
	for _, message := range messages {
		message.Responses = slices.DeleteFunc(message.Responses, func(response *raftpb.Message) bool {
			switch {
			case response.GetType() != raftpb.MsgPreVoteResp || response.GetReject():
				return false
			case response.GetTo() == r.id:
				ownGrants = append(ownGrants, response)
			default:
				r.outbox.sendRaft(response)
			}
			return true
		})
	}
	return ownGrants
}

// completeAfterPendingWrites finishes a MsgStorageAppend that needs no write of its own.
func (r *Replica) completeAfterPendingWrites(entries []*raftpb.Entry, responses []*raftpb.Message) {
	if !r.writes.extendNewest(entries, responses) {
		r.log.appendDurable(entries)
		r.deliverResponses(responses)
	}
}

// startWrite adds a MsgStorageAppend to the host's log batch. A change of the
// commit index alone is not written: it goes with the next entries.
func (r *Replica) startWrite(request *raftpb.Message) {
	previous := r.loggedState
	r.recordWrite(request)
	changesVote := previous.Term != r.loggedState.Term || previous.Vote != r.loggedState.Vote
	if len(request.Entries) == 0 && !changesVote {
		r.completeAfterPendingWrites(nil, request.Responses)
		return
	}
	write := pendingWrite{entries: request.Entries, responses: request.Responses, changesVote: changesVote}
	if changesVote {
		write.startedAt = r.env.Now()
		r.election.timer.pendingVoteCount++
	}
	if r.election.timer.pendingVoteCount == 0 {
		write.responses = slices.DeleteFunc(write.responses, r.maybeAcknowledgeFromLog)
	}
	r.shared.batch.addWrite(r, write)
}

// maybeAcknowledgeFromLog returns true if the log's writer will send response, which saves it a pass through
// the loop. That is for the acknowledgment of a leader's own newest entry, which sendRaft would not change.
func (r *Replica) maybeAcknowledgeFromLog(response *raftpb.Message) bool {
	acknowledged := recovery.EntryID{Term: response.GetTerm(), Index: response.GetIndex()}
	isAcknowledgment := response.GetType() == raftpb.MsgAppResp && !response.GetReject() && response.GetTo() != r.id
	if !isAcknowledgment || acknowledged != r.last || acknowledged.Term != r.Term() {
		return false
	}
	r.shared.batch.afterSync = append(r.shared.batch.afterSync, actor.Envelope{To: kv.NodeOfReplica(response.GetTo()), Message: encodeRaftMessage(r.group, response)})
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
	r.log.appendDurable(write.entries)
	r.deliverResponses(write.responses)
}

func (r *Replica) deliverResponses(responses []*raftpb.Message) {
	for _, response := range responses {
		if response.GetTo() != r.id {
			r.outbox.sendRaft(response)
			continue
		}
		// The only error is for a replica that has been removed from its group.
		_ = r.raft.Step(response)
		if kind := response.GetType(); kind == raftpb.MsgVoteResp || kind == raftpb.MsgPreVoteResp {
			r.refreshStatus()
		}
	}
	r.markDirty()
}

func (r *Replica) applyEntries(entries []*raftpb.Entry) {
	for _, entry := range entries {
		recovery.AdvancePosition(r.applied, recovery.EntryID{Term: entry.GetTerm(), Index: entry.GetIndex()})
		switch {
		case entry.GetType() == raftpb.EntryConfChange:
			r.applyMembershipChange(entry)
		case len(entry.Data) > 0:
			r.machine.Apply(entry.GetIndex(), entry.Data)
		}
	}
	r.log.evictApplied(r.applied.Index, r.shared.getReplicaCacheBytes())
}

func (r *Replica) applyMembershipChange(entry *raftpb.Entry) {
	change := &raftpb.ConfChange{}
	if err := proto.Unmarshal(entry.Data, change); err != nil {
		r.env.Fail(fmt.Errorf("decode the membership change at index %d of group %d: %w", entry.GetIndex(), r.group, err))
	}
	if r.isRaftLeader() {
		r.members.startAnnouncement()
	}
	membership := r.raft.ApplyConfChange(change)
	r.applied.Voters, r.applied.Learners = membership.Voters, membership.Learners
	r.refreshStatus()
	// A restart must not bring back a voter that has deleted its replica since.
	r.shared.batch.addWrite(r, pendingWrite{commitsMembership: true})
}

// receiveRaft passes a peer's message to the library.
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
		r.outbox.mustSendProbes = r.outbox.mustSendProbes || message.Reject || raftpb.MessageType(message.Type) == raftpb.MsgHeartbeatResp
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
	// The only error is for a response from a replica that has been removed.
	_ = r.raft.Step(decodeRaftMessage(message))
	kind := raftpb.MessageType(message.Type)
	isRoutine := message.Term == r.Term() &&
		(kind == raftpb.MsgAppResp || kind == raftpb.MsgApp && message.From == r.status.Lead)
	if isRoutine {
		r.markDirty()
	} else {
		r.refreshStatus()
	}
}
