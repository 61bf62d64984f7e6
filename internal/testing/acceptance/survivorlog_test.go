package acceptance

import (
	"errors"
	"math"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
	"github.com/jinhai-freight/plimsoll/internal/testing/logvotes"
)

// copyLog returns a directory with the log of the running node id, which is paused meanwhile.
func (r *run) copyLog(id kv.NodeID) (directory string) {
	node, _ := r.cluster.Config().FindNode(id)
	directory = r.t.TempDir()
	r.requireNoError(r.cluster.Pause(id))
	r.requireNoError(errors.Join(os.CopyFS(directory, os.DirFS(filepath.Join(node.DataDirectory, "wal"))), r.cluster.Resume(id)))
	return directory
}

// listUncommittedVotes returns the IDs of the transactions that have a vote above a shard's commit index in the log in directory, and deletes that log.
func (r *run) listUncommittedVotes(directory string) (ids []string) {
	log, err := wal.Open(vfs.Default, directory, wal.Options{})
	r.requireNoError(err)
	for _, group := range log.GetGroups() {
		if group.Group == kv.ControlGroup {
			continue
		}
		var tail [][]byte
		for next := group.HardState.Commit + 1; next <= group.LastIndex; {
			entries, err := log.ReadEntries(group.Group, next, group.LastIndex, math.MaxInt32)
			r.requireNoError(err)
			for _, entry := range entries {
				if next++; raftpb.EntryType(entry.Type) == raftpb.EntryNormal && len(entry.Data) > 0 {
					tail = append(tail, entry.Data)
				}
			}
		}
		votes, err := logvotes.ListUndecided(tail)
		r.requireNoError(err)
		for _, id := range votes {
			ids = append(ids, id.String())
		}
	}
	r.requireNoError(errors.Join(log.Close(), os.RemoveAll(directory)))
	r.logStep("the survivor had %d votes above its commit indexes", len(ids))
	return ids
}
