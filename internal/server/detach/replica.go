package detach

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/multiraft"
	"github.com/jinhai-freight/plimsoll/internal/shard/shardstate"
	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

// Disk is the storage of a stopped node.
type Disk struct {
	Node kv.NodeID
	// Log is only read. It is nil if it is damaged.
	Log wal.Log
	// Engine must be a copy, because opening a base changes it.
	Engine storage.Engine
}

// replica is a shard's base with as much of its log applied as leaves the rows valid.
type replica struct {
	base  storage.Base
	store *storage.Store
	state *shardstate.State
	// term and index are those of the last applied entry.
	term, index uint64
	// logError says why the replay has ended before the end of the log, or is nil.
	logError error
	// tailVoters has each set of voters that is in force at an entry that the replica does not know to be committed.
	tailVoters [][]uint64
	// isWholeLog means that the replay has neither failed nor stopped before the end of the log.
	isWholeLog bool
	// loggedUpTo is what getCompleteTimestamp would return if all entries were committed, or zero.
	loggedUpTo kv.Timestamp
}

// replayOptions says which entries a replay applies, and how.
type replayOptions struct {
	lastIndex uint64
	// isLogCommitted is that of ShardPlan.
	isLogCommitted bool
}

// openReplica replays the log of shard. It stops before a refill or a fork that would invalidate the tables, which may be the last copy.
func openReplica(disk Disk, shard kv.ShardID, isLogCommitted bool) (*replica, error) {
	r, err := replayLog(disk, shard, replayOptions{math.MaxUint64, isLogCommitted})
	if err != nil || !r.state.IsStale() {
		return r, err
	}
	if err := r.store.Close(); err != nil {
		return nil, err
	}
	return replayLog(disk, shard, replayOptions{lastIndex: r.index - 1})
}

func replayLog(disk Disk, shard kv.ShardID, options replayOptions) (*replica, error) {
	base, err := disk.Engine.OpenBase(shard)
	if err != nil {
		return nil, err
	}
	if staged := base.TakeRetainedBatch(); staged != nil {
		staged.Abort()
	}
	store, metadata, err := storage.Open(base, storage.Options{})
	if err != nil {
		return nil, errors.Join(err, base.Close())
	}
	scratch := &wire.Scratch{Version: version.Latest}
	state, position, err := shardstate.Open(store, metadata, scratch)
	r := &replica{base: base, store: store, state: state, term: position.GetTerm(), index: position.GetIndex()}
	if err == nil && disk.Log != nil {
		err = r.applyLog(disk, shard, position, options, scratch)
	}
	if err == nil {
		err = state.ApplyReceivedCommits()
	}
	if err != nil {
		return nil, errors.Join(err, store.Close())
	}
	return r, nil
}

// applyLog also applies the entries that the replica does not know to be committed. As after `node recover`,
// a Recovery record then says which of them a later leader may have dropped (H7).
func (r *replica) applyLog(disk Disk, shard kv.ShardID, position *wire.LogPosition, options replayOptions, scratch *wire.Scratch) error {
	var recovery *wire.Recovery
	for entry, err := range multiraft.ReadStoredEntries(disk.Log, shard, position) {
		if r.logError = err; err != nil || entry.Index > options.lastIndex {
			break
		}
		if !entry.IsCommitted && recovery == nil {
			recovery = r.state.NewRecovery()
		}
		if !entry.IsCommitted {
			r.tailVoters = slices.CompactFunc(append(r.tailVoters, entry.Voters), slices.Equal)
		}
		if r.term, r.index = entry.Term, entry.Index; len(entry.Data) == 0 {
			continue
		}
		if err := r.state.Apply(entry.Data, nil); err != nil {
			return fmt.Errorf("apply entry %d: %w", entry.Index, err)
		}
		if r.state.IsStale() {
			return nil
		}
	}
	r.isWholeLog = r.logError == nil && options.lastIndex == math.MaxUint64
	// A standby's entries have only commits of its primary, which hold whether or not its group has committed them.
	if recovery == nil || !r.state.Mode().Role.IsPrimary() || options.isLogCommitted {
		return nil
	}
	if r.isWholeLog && !r.state.IsRecovered() {
		r.loggedUpTo = r.getCompleteTimestamp()
	}
	var entry shardstate.EntryBuilder
	entry.AddRecovery(recovery)
	return r.state.Apply(entry.Finish(scratch), nil)
}

// getCompleteTimestamp returns how far the replica has every commit of its own timeline.
func (r *replica) getCompleteTimestamp() kv.Timestamp {
	complete := r.state.GetCompleteTimestamp()
	if restorePoint, isUnchecked := r.state.FindRestorePoint(); isUnchecked {
		// Restored disks go on closing timestamps, above commits that they lack.
		return min(complete, restorePoint)
	}
	return complete
}
