package shard

import (
	"github.com/cespare/xxhash/v2"

	"github.com/jinhai-freight/plimsoll/internal/kv"
	"github.com/jinhai-freight/plimsoll/internal/shardstate"
	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/wire"
)

const lostRowPageBytes = 1 << 20

// lostRows saves what an abandoned timeline has changed in a base, before a
// refill undoes it. The transactions are gone from the delta, so the last change
// of each key becomes an incomplete transaction of its own.
type lostRows struct {
	*refill
	staleness *shardstate.Staleness
	reader    *storage.ChangeReader
	done      func()
}

// saveLostRows appends the lost rows, if there are any, to the shard's lost
// batches. It calls done afterwards, or once the refill's leader is gone.
func (r *replica) saveLostRows(f *refill, done func()) {
	staleness := r.state.GetStaleness()
	if staleness == nil || staleness.LostTimeline == 0 || f.leader.hasSavedLostRows {
		done()
		return
	}
	snapshot := r.store.Freeze()
	rows := &lostRows{refill: f, staleness: staleness, reader: snapshot.NewChangeReader(staleness.ValidUpTo), done: func() {
		snapshot.Close()
		done()
	}}
	rows.saveNextPage()
}

func (rows *lostRows) saveNextPage() {
	l := rows.leader
	if l.hasSavedLostRows || !l.isCurrent() {
		rows.done()
		return
	}
	if l.entry.Len() >= maxUnproposedBytes {
		// The base is read faster than the log replicates, and an entry must fit in a frame.
		rows.resume = rows.saveNextPage
		return
	}
	var commits []byte
	var hasMore bool
	l.replica.runJob(func() error {
		changes, more, err := rows.reader.ReadPage(lostRowPageBytes)
		commits, hasMore = encodeLostChanges(changes), more
		return err
	}, func() {
		if len(commits) > 0 && l.isCurrent() {
			l.appendRecords().AddLost(rows.newBatch(commits))
		}
		l.hasSavedLostRows = !hasMore
		rows.saveNextPage()
	})
}

func (rows *lostRows) newBatch(commits []byte) *wire.LostBatch {
	r, fork := rows.leader.replica, uint64(rows.staleness.ValidUpTo)
	checkpoint := r.store.CheckpointTimestamp()
	return &wire.LostBatch{ForkTimestamp: fork, Batch: &wire.ChangeBatch{
		Timeline: rows.staleness.LostTimeline, After: fork, UpTo: uint64(checkpoint),
		WallTime: r.state.GetWallTime(checkpoint), Commits: r.worker.scratch.Compress(nil, commits),
	}}
}

func encodeLostChanges(changes []storage.Change) (commits []byte) {
	// No shard reports for this participant, which marks an entry as incomplete.
	participants := kv.ShardList(nil).Append(kv.ControlGroup)
	for _, change := range changes {
		if !kv.IsSystemKey(change.Key) {
			commits = wire.AppendCommit(commits, kv.Commit{
				Timestamp: change.Version, ID: kv.TxnID{High: uint64(change.Version), Low: xxhash.Sum64(change.Key)}, Participants: participants,
				Mutations: kv.Mutations(nil).Append(kv.Mutation{Kind: change.Kind, Key: change.Key, Payload: change.Value}),
			})
		}
	}
	return commits
}
