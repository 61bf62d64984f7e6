// Package bulk writes large numbers of rows through the public client.
//
// Rows are grouped into transactions that write to one shard.
// Each shard has at most one transaction in flight, so the rows of one key are
// applied in the order in which they were added. Memory does not depend on the
// number of rows.
//
// A shard's position in the job is the count and the hash of its rows so far. A resumed
// run is given all rows again, and checks that that many are the same. It writes
// a batch of those only if the database no longer has all of the batch's values.
package bulk

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/job"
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
}

// shardBuffer fills one batch while the previous one commits.
type shardBuffer struct {
	// cursor is nil before the first row.
	cursor *job.Cursor
	// rowCount and rowHash cover the rows so far. The first skipCount of them were committed by an earlier run.
	rowCount, skipCount uint64
	rowHash             *xxhash.Digest
	// skipPosition is where that run has left the cursor.
	skipPosition []byte

	filling, sent *client.OneShot
	// check requires the values of filling. It is nil unless an earlier run has committed those rows.
	check  *client.OneShot
	counts Counts
	// sentDone is nil before the first commit, and closed when the last one has succeeded.
	sentDone chan struct{}
}

func (shard *shardBuffer) hashRow(key, value []byte) {
	shard.rowCount++
	// A hash never fails.
	_, _ = shard.rowHash.Write(binary.BigEndian.AppendUint64(make([]byte, 0, 8), uint64(len(key))<<32|uint64(len(value))))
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

// Put copies a row into its shard's batch, and blocks while the database is
// behind. It returns the error of any earlier commit.
func (l *Loader) Put(key, value []byte) error {
	shard := l.openShard(l.job.DB().ShardOfKey(key))
	shard.hashRow(key, value)
	isLastSkipped := shard.rowCount == shard.skipCount
	if isLastSkipped && !bytes.Equal(shard.encodePosition(), shard.skipPosition) {
		return ErrInputChanged
	}
	if shard.rowCount <= shard.skipCount {
		if shard.check == nil {
			shard.check = new(client.OneShot)
		}
		shard.check.RequireValue(key, value)
	}
	shard.filling.Put(key, value)
	shard.counts = shard.counts.Add(CountRow(key, value))
	if isLastSkipped || shard.counts.fills(l.batchBytes) {
		l.commitBatch(shard)
	}
	return context.Cause(l.ctx)
}

func (l *Loader) openShard(index int) *shardBuffer {
	shard := &l.shards[index]
	if shard.cursor == nil {
		*shard = shardBuffer{cursor: l.job.OpenCursor(index, l.cursorIndex), rowHash: xxhash.New(), filling: new(client.OneShot), sent: new(client.OneShot)}
		shard.skipPosition = shard.cursor.Position()
		shard.skipCount, _ = binary.Uvarint(shard.skipPosition)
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
	batch, check, counts, position, done := shard.filling, shard.check, shard.counts, shard.encodePosition(), make(chan struct{})
	if check != nil {
		position = shard.skipPosition
	}
	shard.filling, shard.sent, shard.check, shard.counts, shard.sentDone = shard.sent, batch, nil, Counts{}, done
	l.commits.Go(func() error {
		if err := l.commitUnlessPresent(shard.cursor, batch, check, position, counts); err != nil {
			return err
		}
		recycleBatch(batch, counts, l.batchBytes)
		close(done)
		return nil
	})
}

// commitUnlessPresent commits batch unless check, which may be nil, shows that its rows are present.
// Either transaction rewrites the cursor, so the job notices if a failover loses it.
func (l *Loader) commitUnlessPresent(cursor *job.Cursor, batch, check *client.OneShot, position []byte, counts Counts) error {
	if check != nil {
		if err := cursor.Commit(l.ctx, check, position); err == nil {
			l.progress.AddSkipped(counts)
			return nil
		} else if !errors.Is(err, client.ErrConditionFailed) {
			return err
		}
	}
	if err := cursor.Commit(l.ctx, batch, position); err != nil {
		return err
	}
	l.progress.Add(counts)
	return nil
}

// fills reports whether a batch with counts has reached batchBytes.
func (counts Counts) fills(batchBytes int64) bool {
	return counts.ByteCount+counts.RowCount*rowOverheadBytes >= batchBytes
}

// recycleBatch empties a committed batch, which had counts.
func recycleBatch(batch *client.OneShot, counts Counts, batchBytes int64) {
	if counts.ByteCount > 2*batchBytes {
		// Otherwise every shard would retain the memory of its largest value.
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
