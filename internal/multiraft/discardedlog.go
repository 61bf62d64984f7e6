package multiraft

import (
	"fmt"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/multiraft/recovery"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

// A voter may discard entries that its snapshot lacks, once a majority without it has committed a later entry. No commit then depends on
// its copies, but an election still depends on its last entry: an earlier membership may have a majority that lacks all of them.
// So it records that entry, restarts from its snapshot under the same ID, and goes on voting as if its log ended there.

func formatDiscardKey(group kv.ShardID) string { return fmt.Sprintf("raft/discarded/%d", group) }

// loadDiscardedEnd returns the last entry at the latest DiscardLog of the replica that state describes, or zero.
func loadDiscardedEnd(log wal.Log, state wal.GroupState) (recovery.EntryID, error) {
	record := &wire.LogPosition{}
	if err := record.UnmarshalVT(log.GetMetadata(formatDiscardKey(state.Group))); err != nil {
		return recovery.EntryID{}, fmt.Errorf("decode the discarded log's end of group %d: %w", state.Group, err)
	}
	if !record.HasMember(state.ReplicaID) {
		return recovery.EntryID{}, nil
	}
	return recovery.EntryID{Term: record.Term, Index: record.Index}, nil
}

// DiscardLog releases all applied entries, although no snapshot covers them. It requires SnapshotNeed.MayDiscardLog.
// It does not wait for its record, which may need the released space. A restart without that record finds an unusable log.
func (r *Replica) DiscardLog() {
	// A suspect disk may have forgotten that it was part of the majority.
	isCovered := r.last.IsBefore(r.Snapshot.truncation.committedByOthers) && !r.recovery.IsSuspect()
	if isCovered && r.site.recordsDiscards && r.discardedEnd.IsBefore(r.last) {
		r.discardedEnd = r.last
		record := &wire.LogPosition{Term: r.last.Term, Index: r.last.Index, Voters: []uint64{r.id}}
		r.disk.Append(wal.Batch{Metadata: []wal.Metadata{{Key: formatDiscardKey(r.group), Value: wire.Marshal(record)}}}, nil)
	}
	r.Supervisor.ReleaseLog(r.applied.Index)
}

// mayRestartAtSnapshot reports whether a replica whose log does not continue its snapshot has no entry beyond discardedEnd.
func (h *Host) mayRestartAtSnapshot(state wal.GroupState, discardedEnd recovery.EntryID) bool {
	return !discardedEnd.IsBefore(getLastEntry(state)) && h.log.GetMetadata(formatSuspectKey(state.Group)) == nil
}

func getLastEntry(state wal.GroupState) recovery.EntryID {
	return recovery.EntryID{Term: findTerm(state.Terms, state.LastIndex), Index: state.LastIndex}
}
