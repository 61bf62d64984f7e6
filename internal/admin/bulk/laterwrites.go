package bulk

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// interruption is the timestamps in (after, upTo], at which a job has committed nothing on one shard.
type interruption struct{ after, upTo client.Timestamp }

// laterWrites tells the rows that others have written since a job was interrupted from the job's
// own, which it must overwrite if its input repeats their keys. It covers one shard.
type laterWrites struct {
	// interruptions precede the last earlier run that has committed on the shard. The cursor stores them.
	interruptions []interruption
	// current follows that run. Its end is zero until this run has read the shard.
	current interruption
	// ownCommits has the timestamps of this run's commits, in ascending order: 8 bytes per batch.
	ownCommits []client.Timestamp
}

// newLaterWrites takes what appendInterruptions has stored, and the timestamp of the job's last commit.
func newLaterWrites(encoded []byte, lastCommit client.Timestamp) *laterWrites {
	w := &laterWrites{current: interruption{after: lastCommit}}
	for ; len(encoded) >= 16; encoded = encoded[16:] {
		w.interruptions = append(w.interruptions, interruption{client.Timestamp(binary.BigEndian.Uint64(encoded)), client.Timestamp(binary.BigEndian.Uint64(encoded[8:]))})
	}
	return w
}

func (w *laterWrites) appendInterruptions(position []byte) []byte {
	for _, period := range append(slices.Clip(w.interruptions), w.current) {
		position = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(position, uint64(period.after)), uint64(period.upTo))
	}
	return position
}

// contains reports whether a row with version is a later write.
func (w *laterWrites) contains(version client.Timestamp) bool {
	if version > w.current.after {
		_, isOwn := slices.BinarySearch(w.ownCommits, version)
		return !isOwn
	}
	return slices.ContainsFunc(w.interruptions, func(period interruption) bool { return period.after < version && version <= period.upTo })
}

// commitRowsWithoutLaterWrites is commitRows for a resumed run. Each failed condition reveals another later write, so the retries end.
func (l *Loader) commitRowsWithoutLaterWrites(shard *shardBuffer, rows kv.Mutations, position []byte) (Counts, error) {
	keys := listKeys(rows)
	later, isLater := shard.laterWrites, make([]bool, len(keys))
	for {
		var values []client.Value
		if err := l.job.DB().View(l.ctx, func(txn *client.Txn) (err error) {
			if values, err = txn.GetMany(keys); len(later.ownCommits) == 0 {
				later.current.upTo = txn.ReadPoint().Timestamp
			}
			return err
		}); err != nil {
			return Counts{}, err
		}
		shard.transaction.Reset()
		remaining, index := kv.Mutations(nil), 0
		for row := range rows.All() {
			if isLater[index] = isLater[index] || later.contains(values[index].Version); !isLater[index] {
				shard.transaction.RequireVersion(row.Key, values[index].Version)
				remaining = remaining.Append(row)
			}
			index++
		}
		written, err := l.commitRows(shard, remaining, later.appendInterruptions(position))
		if !errors.Is(err, client.ErrConditionFailed) {
			later.ownCommits = append(later.ownCommits, shard.cursor.GetLastTimestamp())
			return written, err
		}
	}
}
