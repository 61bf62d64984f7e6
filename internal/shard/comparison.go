package shard

import (
	"bytes"
	"errors"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/storage/rowdiff"
)

// rowComparison finds the rows and deletions of a base that a refill would undo, by range digests. It serves
// a base without a proven common timestamp, all of whose rows would otherwise count as lost, and
// one whose key lists lack deletions. For a divergedExport, the kept history takes the role of the primary.
type rowComparison struct {
	*localShard
	pacers *rowdiff.Pacers
	stats  *Stats
	// findSource returns the node of the primary to compare with, or zero.
	findSource func() kv.NodeID
	// isSameSite means that the source is a replica of this site.
	isSameSite bool
	snapshot   *storage.Snapshot
	// lostTimeline has written snapshot.
	lostTimeline uint64
	// maxTimestamp is at or above every commit of snapshot that the primary may have.
	maxTimestamp kv.Timestamp
	// onlyUnlistedDeletions omits the changes that a storage.ChangeReader finds.
	onlyUnlistedDeletions bool
	// target and fetcher are nil before the transfer starts, and after it has failed.
	target  *storage.Import
	fetcher *rowdiff.Fetcher
	// keys differ, and have not been read.
	keys []differentKey
	// deletions is at the last added key that has been read from the current transfer.
	deletions *storage.ChangeReader
	// onCompared is the callback of the running call of compareNextRange.
	onCompared func()
}

type differentKey struct {
	key []byte
	// isAdded means that only the primary has a row of key.
	isAdded bool
}

// compareNextRange makes one exchange with the primary unless keys remain, and then calls done.
// After a failure, the next call starts over.
func (c *rowComparison) compareNextRange(done func()) {
	switch c.onCompared = done; {
	case len(c.keys) > 0 || c.findSource() == 0:
		done()
	case c.fetcher != nil:
		c.fetcher.Resume()
	default:
		c.startTransfer()
	}
}

func (c *rowComparison) startTransfer() {
	c.deletions = c.snapshot.NewDeletionReader()
	c.target = c.store.NewComparison(func(key []byte, isAdded bool) {
		if isAdded || !c.onlyUnlistedDeletions {
			c.keys = append(c.keys, differentKey{bytes.Clone(key), isAdded})
		}
	})
	request, pacer := &wire.DiffRequest{Shard: uint32(c.shard), Timestamp: uint64(c.maxTimestamp), IsComparison: true}, c.pacers.GetSameSite()
	if !c.isSameSite {
		request.Timeline, request.Timestamp, request.History = c.state.Mode().Timeline, uint64(c.chooseTimestamp()), c.describeHistoryEnd()
		pacer = c.pacers.GetCrossSite()
	}
	c.fetcher = rowdiff.StartFetcher(c.env, c.jobs.runInfallible, rowdiff.Transfer{
		Source: c.findSource(), Import: c.target, Pacer: pacer, Request: request,
		OnResponse: func(response *wire.DiffResponse) { c.stats.CatchUpBytes.Add(uint64(response.SizeVT())) },
		OnPause:    func() { c.onCompared() },
		OnDone: func(err error) {
			if err != nil {
				c.target, c.fetcher = nil, nil
			}
			c.onCompared()
		},
	})
}

// chooseTimestamp returns the timestamp up to which the primary may have the base's commits. The
// checkpoint of an abandoned timeline can be far above every timestamp that the primary has issued.
func (c *rowComparison) chooseTimestamp() kv.Timestamp {
	for _, timeline := range c.site.Timelines {
		if timeline.Id == c.state.Mode().Timeline && timeline.Id != c.lostTimeline {
			return min(c.maxTimestamp, kv.Timestamp(timeline.ForkTimestamp))
		}
	}
	return c.maxTimestamp
}

// ReadPage is like storage.ChangeReader.ReadPage. It blocks.
func (c *rowComparison) ReadPage(byteLimit int) (changes []storage.Change, more bool, err error) {
	for ; len(c.keys) > 0 && byteLimit > 0; c.keys = c.keys[1:] {
		change, err := c.readChange(c.keys[0])
		if err != nil {
			return nil, false, err
		}
		if change.Version != 0 {
			changes = append(changes, change)
		}
		byteLimit -= len(c.keys[0].key) + len(change.Value)
	}
	return changes, len(c.keys) > 0 || c.target == nil || !c.target.IsComplete(), nil
}

// readChange returns the base's last change of a key, which has version zero if it is omitted, or if the base has never had the key.
func (c *rowComparison) readChange(different differentKey) (storage.Change, error) {
	if !different.isAdded {
		row, _, err := c.snapshot.Get(different.key)
		return storage.Change{Kind: kv.Put, Key: row.Key, Value: row.Value, Version: row.Version}, err
	}
	deletion, err := c.deletions.FindDeletion(different.key)
	if err == nil && c.onlyUnlistedDeletions {
		return storage.Change{}, nil
	}
	if !errors.Is(err, storage.ErrNoKeyHistory) {
		return deletion, err
	}
	// Nothing tells a row that the base has deleted from one that it has never received. That holds for a version
	// above the fork too: the base deletes a shared row, drops the key list, and the primary overwrites the row.
	return storage.Change{Kind: kv.Delete, Key: different.key, Version: c.snapshot.Timestamp(), IsVersionUnknown: true}, nil
}

// close must not run during compareNextRange or ReadPage. It blocks.
func (c *rowComparison) close() {
	if c.target != nil {
		c.target.Abort()
	}
}
