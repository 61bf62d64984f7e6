package shard

import (
	"bytes"
	"errors"

	"github.com/cespare/xxhash/v2"

	"github.com/jinhai-freight/plimsoll/internal/kv"
	"github.com/jinhai-freight/plimsoll/internal/rowdiff"
	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/wire"
)

// refill is a standby leader's row diff from the primary, for a shard that the
// change stream cannot bring up to date. The diff is staged beside the base
// until every shard has one, so the old cut stays promotable meanwhile. The
// leader then appends a refill record and installs the diff at that position;
// its followers copy the result from it, so the rows cross the link once.
type refill struct {
	leader   *leader
	timeline uint64
	phase    refillPhase
}

type refillPhase uint8

const (
	refillFetching refillPhase = iota
	refillStaged
	refillProposed
)

var errRefillAbandoned = errors.New("the replica no longer leads the standby shard, or needs no refill")

func (l *leader) needsRefill() bool {
	return l.receiver != nil && l.receiver.GetSource() != 0 && l.isInRole(wire.Role_ROLE_STANDBY) &&
		(l.receiver.IsTruncated() || l.replica.state.IsStale())
}

func (l *leader) getRefillProgress() wire.Refill {
	switch c := l.replica.catchUp; {
	case c != nil && c.refill != nil && c.refill.phase >= refillStaged:
		return wire.Refill_REFILL_STAGED
	case l.needsRefill():
		return wire.Refill_REFILL_FETCHING
	}
	return wire.Refill_REFILL_NONE
}

func (r *replica) isInstallingRefill() bool {
	return r.catchUp != nil && r.catchUp.refill != nil && r.catchUp.refill.phase == refillProposed
}

func (r *replica) startRefill() {
	l := r.leader
	c := &catchUp{refill: &refill{leader: l, timeline: l.mode.Timeline}}
	r.catchUp = c
	r.saveLostRows(l, nil, func() {
		if !l.isCurrent() {
			r.catchUp = nil
			return
		}
		r.startCatchUp(c, l.receiver.GetSource(), func(err error) {
			if err != nil {
				r.cancelCatchUp(err)
				return
			}
			c.refill.phase = refillStaged
		})
	})
}

func (r *replica) tickRefill(c *catchUp) {
	switch l := c.refill.leader; {
	case c.refill.phase == refillFetching:
	case !l.isCurrent() || c.refill.phase == refillStaged && !l.needsRefill():
		r.cancelCatchUp(errRefillAbandoned)
	case c.refill.phase == refillStaged && (r.state.IsStale() || r.getProgress().GetRefillsStaged()):
		c.refill.phase = refillProposed
		l.appendRecords().AddRefill(c.target.Timestamp())
	}
}

// installRefill is called while the entry that made the base stale is applied.
func (r *replica) installRefill(c *catchUp) {
	isOwnRecord := c.refill.phase == refillProposed && c.refill.leader == r.leader &&
		r.state.Mode().Timeline == c.refill.timeline && r.state.Complete() == c.target.Timestamp()
	if !isOwnRecord {
		return
	}
	metadata := r.state.BuildRefillMetadata(r.raft.AppliedPosition())
	c.refill = nil
	// A replica cannot close itself from within Apply.
	r.worker.env.Post(func() { r.installDiff(metadata) })
}

// offerRefill serves the rows at the checkpoint, where the retained commits start.
func (r *replica) offerRefill(timeline uint64) (rowdiff.Offer, bool) {
	if !r.state.Mode().Role.IsPrimary() || !r.isOnTimeline(timeline) || r.state.Applied() < r.store.CheckpointTimestamp() {
		return rowdiff.Offer{}, false
	}
	snapshot, ok := r.store.Pin(r.store.CheckpointTimestamp())
	return rowdiff.Offer{Snapshot: snapshot, OnProgress: func() {}}, ok
}

// saveLostRows appends the base's rows from start on that belong to an abandoned
// timeline to the lost batches, and then calls done. Their transactions are gone
// from the delta, so each row becomes an incomplete transaction of its own.
func (r *replica) saveLostRows(l *leader, start []byte, done func()) {
	staleness := r.state.GetStaleness()
	if staleness == nil || staleness.LostTimeline == 0 || l.hasSavedLostRows || !l.isCurrent() {
		done()
		return
	}
	snapshot := r.store.Freeze()
	var commits, next []byte
	r.runJob(func() (err error) {
		defer snapshot.Close()
		commits, next, err = encodeRowsAbove(snapshot, start, staleness.ValidUpTo)
		return err
	}, func() {
		if len(commits) > 0 && l.isCurrent() {
			l.appendRecords().AddLost(&wire.LostBatch{ForkTimestamp: uint64(staleness.ValidUpTo), Batch: &wire.ChangeBatch{
				Timeline: staleness.LostTimeline, After: uint64(staleness.ValidUpTo), UpTo: uint64(r.store.CheckpointTimestamp()),
				WallTime: r.state.GetWallTime(r.store.CheckpointTimestamp()), Commits: r.worker.scratch.Compress(nil, commits),
			}})
		}
		l.hasSavedLostRows = next == nil
		r.saveLostRows(l, next, done)
	})
}

// encodeRowsAbove reads one page from start. next is nil after the last page.
func encodeRowsAbove(snapshot *storage.Snapshot, start []byte, version kv.Timestamp) (commits, next []byte, err error) {
	const pageBytes = 1 << 20
	rows, more, err := snapshot.Scan(kv.Range{Start: start}, 0, pageBytes)
	for _, row := range rows {
		if row.Version > version && !kv.IsSystemKey(row.Key) {
			commits = wire.AppendCommit(commits, kv.Commit{
				Timestamp: row.Version, ID: kv.TxnID{High: uint64(row.Version), Low: xxhash.Sum64(row.Key)},
				// No shard reports for this participant, which marks the entry as incomplete.
				Participants: kv.ShardList(nil).Append(kv.ControlGroup),
				Mutations:    kv.Mutations(nil).Append(kv.Mutation{Kind: kv.Put, Key: row.Key, Payload: row.Value}),
			})
		}
	}
	if more {
		next = append(bytes.Clone(rows[len(rows)-1].Key), 0)
	}
	return commits, next, err
}
