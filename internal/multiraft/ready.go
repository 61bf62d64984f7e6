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
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

// processReady performs all work that the library has pending.
func (r *Replica) processReady() {
	if r.isClosed {
		return
	}
	r.handleReady(r.startWrite)
	r.mustSendProbes = false
	r.maybeLoadEntries()
	r.updateLeading()
	r.maybeStartConfirmation()
}

func (r *Replica) handleReady(handleWrite func(request *raftpb.Message)) {
	for r.raft.HasReady() {
		for _, message := range r.raft.Ready().Messages {
			switch message.GetType() {
			case raftpb.MsgStorageAppend:
				handleWrite(message)
			case raftpb.MsgStorageApply:
				r.applyOrPostpone(message)
			default:
				r.sendRaft(message)
			}
		}
	}
}

// recordWrite takes the state and the last entry from a MsgStorageAppend.
func (r *Replica) recordWrite(request *raftpb.Message) {
	if request.Term != nil {
		r.loggedState = wal.HardState{Term: request.GetTerm(), Vote: request.GetVote(), Commit: request.GetCommit()}
	}
	for _, entry := range request.Entries {
		r.last = recovery.EntryID{Term: entry.GetTerm(), Index: entry.GetIndex()}
		if entry.GetType() == raftpb.EntryConfChange {
			r.loggedMembershipIndex = entry.GetIndex()
		}
	}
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
	r.host.batch.afterSync = r.forwarding.moveRequests(r.host.batch.afterSync, r.last)
	write := pendingWrite{entries: request.Entries, responses: request.Responses, changesVote: changesVote}
	if changesVote {
		write.startedAt = r.host.env.Now()
		r.election.pendingVoteCount++
	}
	if r.election.pendingVoteCount == 0 {
		write.responses = slices.DeleteFunc(write.responses, r.maybeAcknowledgeFromLog)
	}
	r.host.batch.addWrite(r, write)
}

// maybeAcknowledgeFromLog returns true if the log's writer will send response, which saves it a pass through
// the loop. That is for the acknowledgment of a leader's own newest entry, which sendRaft would not change.
func (r *Replica) maybeAcknowledgeFromLog(response *raftpb.Message) bool {
	acknowledged := recovery.EntryID{Term: response.GetTerm(), Index: response.GetIndex()}
	isAcknowledgment := response.GetType() == raftpb.MsgAppResp && !response.GetReject() && response.GetTo() != r.id
	if !isAcknowledgment || acknowledged != r.last || acknowledged.Term != r.Term() {
		return false
	}
	r.host.batch.afterSync = append(r.host.batch.afterSync, actor.Envelope{To: kv.NodeOfReplica(response.GetTo()), Message: encodeRaftMessage(r.group, response)})
	return true
}

// completeWrite is called when the oldest pending write has become durable.
func (r *Replica) completeWrite() {
	if r.isClosed {
		return
	}
	write := r.writes.takeOldest()
	if write.changesVote {
		now := r.host.env.Now()
		r.election.finishVoteWrite(now, r.members.getCampaignDelay(), now-write.startedAt, r.host.env.Random)
	}
	r.log.appendDurable(write.entries)
	r.deliverResponses(write.responses)
}

func (r *Replica) deliverResponses(responses []*raftpb.Message) {
	for _, response := range responses {
		if response.GetTo() != r.id {
			r.sendRaft(response)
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
	r.log.evictApplied(r.applied.Index, r.host.getReplicaCacheBytes())
}

func (r *Replica) applyMembershipChange(entry *raftpb.Entry) {
	change := &raftpb.ConfChange{}
	if err := proto.Unmarshal(entry.Data, change); err != nil {
		r.host.env.Fail(fmt.Errorf("decode the membership change at index %d of group %d: %w", entry.GetIndex(), r.group, err))
	}
	if r.isRaftLeader() {
		r.members.startAnnouncement()
	}
	membership := r.raft.ApplyConfChange(change)
	r.applied.Voters, r.applied.Learners = membership.Voters, membership.Learners
	r.refreshStatus()
	// A restart must not bring back a voter that has deleted its replica since.
	r.host.batch.addWrite(r, pendingWrite{commitsMembership: true})
}

// receiveRaft passes a peer's message to the library.
func (r *Replica) receiveRaft(message *wire.Raft) {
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
			r.lastLeaderContact = r.host.env.Now()
			r.election.recordLeader(!r.host.IsDead(r.Leader()))
		}
		if raftpb.MessageType(message.Type) == raftpb.MsgHeartbeat {
			r.offer.isOffered = message.OffersLeadership
		}
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		if raftpb.MessageType(message.Type) == raftpb.MsgHeartbeatResp {
			r.recordHeartbeatResponse(message)
		}
		r.mustSendProbes = r.mustSendProbes || message.Reject || raftpb.MessageType(message.Type) == raftpb.MsgHeartbeatResp
		r.step(message)
	case raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgPreVoteResp, raftpb.MsgTimeoutNow:
		r.step(message)
	default:
		r.host.env.Logger().Warn("dropped a Raft message of an unexpected type", "group", r.group, "type", message.Type)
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

func (r *Replica) sendRaft(message *raftpb.Message) {
	// A shard's followers learn the commit index from the next entry or
	// heartbeat. Announcing it separately would double the number of messages.
	isCommitNotice := message.GetType() == raftpb.MsgApp && len(message.Entries) == 0 && !r.mustSendProbes
	if isCommitNotice && r.group != kv.ControlGroup {
		return
	}
	if r.wouldDisruptElection(message) {
		return
	}
	encoded := encodeRaftMessage(r.group, message)
	if !recovery.FilterOutgoing(new(r.getView()), encoded) {
		return
	}
	switch message.GetType() {
	case raftpb.MsgHeartbeat:
		encoded.OffersLeadership = r.members.offersLeadershipTo(encoded.To)
	case raftpb.MsgHeartbeatResp:
		// The library uses neither Reject nor Index of this message.
		encoded.Reject, encoded.Index = r.members.lacksState || r.recovery.IsSuspect(), r.applied.Index
		encoded.DeclinesLeadership, encoded.LoadPercent, encoded.QueueDelayUs = r.offer.isDeclined, r.host.site.load.PeakPercent, r.host.site.load.QueueDelayUs
	default:
	}
	r.host.env.Send(kv.NodeOfReplica(encoded.To), encoded)
}
