package recovery

import (
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// EntryID identifies a log entry.
type EntryID struct{ Term, Index uint64 }

func getEntryID(position *wire.LogPosition) EntryID {
	return EntryID{position.GetTerm(), position.GetIndex()}
}

// IsBefore reports whether a log that ends at e is less current than one that ends at other.
func (e EntryID) IsBefore(other EntryID) bool {
	return e.Term < other.Term || e.Term == other.Term && e.Index < other.Index
}

// Site is what a node knows about the deployment. Its replicas share it.
type Site struct {
	Self kv.NodeID
	// StartedAt is when the node started.
	StartedAt time.Duration
	// Nodes are this site's, and RemoteNodes the other site's.
	Nodes, RemoteNodes []kv.NodeID
	// UnlistedNodes may have joined the site since Nodes was recorded. AwaitsCurrentNodes means that any node may have.
	UnlistedNodes      []kv.NodeID
	AwaitsCurrentNodes bool
	// RemovedNodes have left the site, unless they are in Nodes.
	RemovedNodes []uint32
	// LeavingNodes were down when an operator removed them, and have not answered since.
	LeavingNodes []uint32
	Liveness     *wire.Liveness
	// StateVersion is the version of the site's state.
	StateVersion uint64
	// IsStandby means that the site's commits are copies of the other site's.
	IsStandby bool
	// HoldsInitialReplicas means that the groups may have run before, so a log that ends in InitialTerm may replace a lost one.
	HoldsInitialReplicas bool
	// Until OrderExpiry, an operator allows quorum recovery, and declares that LostNodes will not return.
	LostNodes   []uint32
	OrderExpiry time.Duration
	order       orderScope
}

// IsDead reports whether the failure detector considers node dead.
func (s *Site) IsDead(node kv.NodeID) bool { return slices.Contains(s.Liveness.Dead, uint32(node)) }

// IsOnDeadNode is IsDead for the node of replicaID.
func (s *Site) IsOnDeadNode(replicaID uint64) bool { return s.IsDead(kv.NodeOfReplica(replicaID)) }

// Log gives the terms of a replica's durable entries, as raft.Storage does.
type Log interface {
	Term(index uint64) (uint64, error)
}

// View is the state of a replica at one event. Machine neither modifies nor retains it.
type View struct {
	*Site
	Now   time.Duration
	Group kv.ShardID
	// ID is the replica's Raft ID, and Term the highest term that it has seen.
	ID, Term uint64
	// Last is the last entry, which may not be durable yet.
	Last EntryID
	// DiscardedEnd is the last entry of a log that the replica has discarded, or zero. Every valid leader's log ends later.
	DiscardedEnd     EntryID
	Log              Log
	LastDurableIndex uint64
	HasPendingWrites bool
	CommitIndex      uint64
	Applied          *wire.LogPosition
	// HasAdvanced means that the replica has applied an entry that it lacked when it was opened.
	HasAdvanced bool
	// Placement lists the nodes that should have a replica.
	Placement []uint32
	// Formation is the one that the site's state records for the group, or nil.
	Formation *wire.Formation
	// PossibleHosts is nil unless the control group validates the group's quorum recovery. No other node then has a valid replica.
	PossibleHosts []uint32
	// IsLeading means that a Raft leader has also applied an entry of its own term.
	IsRaftLeader, IsLeading bool
	// LiveLeader is the Raft ID of the leader of Term, which may be ID. It is zero if that leader is unknown or silent.
	LiveLeader uint64
}

// ListPeerNodes returns the other nodes that host voters or are in the placement
// or, with includesAll, all other nodes that may belong to the site.
func (v *View) ListPeerNodes(voters []uint64, includesAll bool) []kv.NodeID {
	var nodes []kv.NodeID
	if includesAll {
		nodes = slices.Concat(v.Nodes, v.UnlistedNodes)
	}
	for _, voter := range voters {
		nodes = append(nodes, kv.NodeOfReplica(voter))
	}
	for _, node := range v.Placement {
		nodes = append(nodes, kv.NodeID(node))
	}
	slices.Sort(nodes)
	return slices.DeleteFunc(slices.Compact(nodes), func(node kv.NodeID) bool { return node == v.Self })
}

func (v *View) isSoleVoter(membership *wire.LogPosition) bool {
	return slices.Equal(membership.GetVoters(), []uint64{v.ID})
}

func (v *View) isVoter(replicaID uint64) bool { return slices.Contains(v.Applied.Voters, replicaID) }

func (v *View) isPrimaryVoter() bool { return !v.IsStandby && v.isVoter(v.ID) }

// isGivenUp reports whether replicaID is on a dead node that an operator removes, or that an order in force for the group declares lost.
func (v *View) isGivenUp(replicaID uint64) bool {
	node := kv.NodeOfReplica(replicaID)
	return v.IsOnDeadNode(replicaID) && (slices.Contains(v.LeavingNodes, uint32(node)) || v.isRecoveryOrdered() && v.isDeclaredLost(node))
}

// isOnRemovedNode needs a record of the removal, because Nodes may be older than the group's membership, or of another history.
func (v *View) isOnRemovedNode(replicaID uint64) bool {
	node := kv.NodeOfReplica(replicaID)
	return slices.Contains(v.RemovedNodes, uint32(node)) && !slices.Contains(v.Nodes, node)
}

// isMajority reports whether replicas include most of the applied voters.
func (v *View) isMajority(replicas []uint64) bool {
	voters, count := v.Applied.Voters, 0
	for _, voter := range voters {
		if slices.Contains(replicas, voter) {
			count++
		}
	}
	return count > len(voters)/2
}

// hasEntry reports whether the durable log has entry. A snapshot replaces what precedes the log.
func (v *View) hasEntry(entry EntryID) bool {
	return entry.Index <= v.LastDurableIndex && !v.hasOtherEntry(entry)
}

// provesEntry is hasEntry, except that it is false if the log and its term ends do not reach back to entry.
func (v *View) provesEntry(entry EntryID) bool {
	term, err := v.Log.Term(entry.Index)
	return err == nil && term == entry.Term || entry.Index <= v.Applied.Index && containsEntry(v.Applied, entry)
}

// hasPendingEntry reports whether entry is in the part of the log that is not known to be durable.
// A follower may have acknowledged it already, from the goroutine of its connection.
func (v *View) hasPendingEntry(entry EntryID) bool {
	return entry.Term == v.Last.Term && v.LastDurableIndex < entry.Index && entry.Index <= v.Last.Index
}

// hasOtherEntry reports whether the durable log has another term at the index of entry.
func (v *View) hasOtherEntry(entry EntryID) bool {
	term, err := v.Log.Term(entry.Index)
	return err == nil && term != entry.Term
}

// getLastCommitted returns the last durable entry that is known to be committed. A starting replica has not applied it yet.
func (v *View) getLastCommitted() EntryID {
	index := min(v.CommitIndex, v.LastDurableIndex)
	// A pending write may replace the durable entry at index.
	if term, err := v.Log.Term(index); err == nil && index > v.Applied.Index && !v.HasPendingWrites {
		return EntryID{term, index}
	}
	return getEntryID(v.Applied)
}

func (v *View) newLogQuery(nonce uint64) *wire.LogQuery {
	committed := v.getLastCommitted()
	return &wire.LogQuery{Shard: uint32(v.Group), From: v.ID, Nonce: nonce, CommittedTerm: committed.Term, CommittedIndex: committed.Index}
}
