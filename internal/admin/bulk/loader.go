// Package bulk writes large numbers of rows through the public client.
//
// Rows are grouped into transactions that write to one shard.
// Each shard has at most one transaction in flight, so the rows of one key are
// applied in the order in which they were added. Memory does not depend on the
// number of rows.
//
// A shard's position in the job is the count and the hash of its rows so far. A resumed
// run is given all rows again, checks that that many are the same, and skips them.
//
// Invariant: a resumed run neither overwrites nor deletes a row that others have written since the interruption.
package bulk

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"math"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/job"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

const (
	// bufferBytes is shared by the open batches of all shards.
	bufferBytes = 16 << 20
	// maxBatchBytes keeps a batch from delaying the other transactions of its shard.
	maxBatchBytes = 256 << 10
	// rowOverheadBytes makes batches of tiny rows end early too.
	rowOverheadBytes   = 64
	maxCommitsInFlight = 32
)

// ErrInputChanged reports that a resumed run was given other rows than the interrupted one.
var ErrInputChanged = errors.New("the rows differ from those that the interrupted run has loaded")

// Loader writes one sequence of rows in the background. It is not safe for concurrent use.
type Loader struct {
	ctx         context.Context
	job         *job.Job
	cursorIndex int
	commits     *errgroup.Group
	progress    *Progress
	batchBytes  int64
	shards      []shardBuffer
	// reportExisting is nil unless existing rows are kept.
	reportExisting func(key []byte)
}

// shardBuffer fills one batch while the previous one commits.
type shardBuffer struct {
	// cursor is nil before the first row.
	cursor *job.Cursor
	// rowCount and rowHash cover the rows so far. The first skipCount of them were committed by an earlier run.
	rowCount, skipCount uint64
	rowHash             *xxhash.Digest
	// skipPosition is the count and the hash of those.
	skipPosition []byte
	// laterWrites is nil in a job's first run.
	laterWrites *laterWrites

	filling, sent kv.Mutations
	// transaction is built from sent.
	transaction *client.OneShot
	counts      Counts
	// sentDone is nil before the first commit, and closed when the last one has succeeded.
	sentDone chan struct{}
}

func (shard *shardBuffer) hashRow(row kv.Mutation) {
	shard.rowCount++
	key, value, valueBytes := row.Key, row.Payload, uint64(len(row.Payload))
	if row.Kind == kv.Delete {
		valueBytes = math.MaxUint32
	}
	// A hash never fails.
	_, _ = shard.rowHash.Write(binary.BigEndian.AppendUint64(make([]byte, 0, 8), uint64(len(key))<<32|valueBytes))
	_, _ = shard.rowHash.Write(key)
	_, _ = shard.rowHash.Write(value)
}

func (shard *shardBuffer) encodePosition() []byte {
	return shard.rowHash.Sum(binary.AppendUvarint(nil, shard.rowCount))
}

// NewLoader returns a Loader that adds committed rows to progress. Each Loader
// of one job needs its own cursorIndex. The caller must call Flush.
func NewLoader(ctx context.Context, owner *job.Job, cursorIndex int, progress *Progress) *Loader {
	shardCount := owner.DB().ShardCount()
	loader := &Loader{
		job: owner, cursorIndex: cursorIndex, progress: progress,
		batchBytes: int64(min(bufferBytes/shardCount, maxBatchBytes)),
		shards:     make([]shardBuffer, shardCount),
	}
	loader.commits, loader.ctx = errgroup.WithContext(ctx)
	loader.commits.SetLimit(maxCommitsInFlight)
	return loader
}

// KeepExistingRows makes the Loader write only absent keys, and pass the others to report, from any goroutine.
// The first of several rows with one key wins. It must precede Write.
func (l *Loader) KeepExistingRows(report func(key []byte)) { l.reportExisting = report }

// Put is Write for a kv.Put.
func (l *Loader) Put(key, value []byte) error {
	return l.Write(kv.Mutation{Kind: kv.Put, Key: key, Payload: value})
}

// Write copies a Put or Delete into its shard's batch, and blocks while the database is
// behind. It returns the error of any earlier commit.
func (l *Loader) Write(row kv.Mutation) error {
	shard := l.openShard(l.job.DB().ShardOfKey(row.Key))
	shard.hashRow(row)
	counts := CountRow(row.Key, row.Payload)
	switch {
	case shard.rowCount == shard.skipCount && !bytes.Equal(shard.encodePosition(), shard.skipPosition):
		return ErrInputChanged
	case shard.rowCount <= shard.skipCount:
		l.progress.AddSkipped(counts)
	default:
		shard.filling = shard.filling.Append(row)
		if shard.counts = shard.counts.Add(counts); shard.counts.fills(l.batchBytes) {
			l.commitBatch(shard)
		}
	}
	return context.Cause(l.ctx)
}

func (l *Loader) openShard(index int) *shardBuffer {
	shard := &l.shards[index]
	if shard.cursor == nil {
		*shard = shardBuffer{cursor: l.job.OpenCursor(index, l.cursorIndex), rowHash: xxhash.New(), transaction: new(client.OneShot)}
		position := shard.cursor.Position()
		if skipCount, countLength := binary.Uvarint(position); countLength > 0 {
			length := min(countLength+shard.rowHash.Size(), len(position))
			shard.skipCount, shard.skipPosition, position = skipCount, position[:length], position[length:]
		}
		if l.job.IsResumed() {
			shard.laterWrites = newLaterWrites(position, shard.cursor.GetLastTimestamp())
		}
	}
	return shard
}

func (l *Loader) commitBatch(shard *shardBuffer) {
	if shard.sentDone != nil {
		select {
		case <-shard.sentDone:
		case <-l.ctx.Done():
			// The cursor must not pass a batch that has failed.
			return
		}
	}
	rows, counts, position, done := shard.filling, shard.counts, shard.encodePosition(), make(chan struct{})
	shard.filling, shard.sent, shard.counts, shard.sentDone = shard.sent[:0], rows, Counts{}, done
	if counts.isOversized(l.batchBytes) {
		shard.sent = nil
	}
	commit := l.commitRows
	if l.reportExisting != nil {
		commit = l.commitAbsentRows
	} else if shard.laterWrites != nil {
		commit = l.commitRowsWithoutLaterWrites
	}
	l.commits.Go(func() error {
		written, err := commit(shard, rows, position)
		if err != nil {
			return err
		}
		l.progress.Add(written)
		l.progress.keptRowCount.Add(counts.RowCount - written.RowCount)
		recycleBatch(shard.transaction, counts, l.batchBytes)
		close(done)
		return nil
	})
}

// commitRows writes rows, and moves the shard's cursor to position.
func (l *Loader) commitRows(shard *shardBuffer, rows kv.Mutations, position []byte) (written Counts, _ error) {
	for row := range rows.All() {
		if row.Kind == kv.Delete {
			shard.transaction.Delete(row.Key)
		} else {
			shard.transaction.Put(row.Key, row.Payload)
		}
		written = written.Add(CountRow(row.Key, row.Payload))
	}
	return written, shard.cursor.Commit(l.ctx, shard.transaction, position)
}

// fills reports whether a batch with counts has reached batchBytes.
func (counts Counts) fills(batchBytes int64) bool {
	return counts.ByteCount+counts.RowCount*rowOverheadBytes >= batchBytes
}

// isOversized reports whether the memory of a batch with counts should be released. Otherwise every shard would retain that of its largest value.
func (counts Counts) isOversized(batchBytes int64) bool { return counts.ByteCount > 2*batchBytes }

// recycleBatch empties a committed batch, which had counts.
func recycleBatch(batch *client.OneShot, counts Counts, batchBytes int64) {
	if counts.isOversized(batchBytes) {
		*batch = client.OneShot{}
	}
	batch.Reset()
}

// Flush commits the remaining rows and returns the first error.
func (l *Loader) Flush() error {
	var inputErr error
	for index := range l.shards {
		if shard := &l.shards[index]; shard.rowCount < shard.skipCount {
			inputErr = ErrInputChanged
		} else if shard.counts.RowCount > 0 {
			l.commitBatch(shard)
		}
	}
	// Wait itself cancels the context.
	cancellation := context.Cause(l.ctx)
	return cmp.Or(l.commits.Wait(), cancellation, inputErr)
}
