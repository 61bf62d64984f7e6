// Package bulk writes large numbers of rows through the public client.
//
// Rows are grouped into one-shard transactions, which need no two-phase commit.
// Each shard has at most one transaction in flight, so the rows of one key are
// applied in the order in which they were added. Memory does not depend on the
// number of rows.
package bulk

import (
	"context"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/jinhai-freight/plimsoll/client"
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

// Counts is an amount of data.
type Counts struct {
	RowCount int64 `json:"row_count"`
	// ByteCount is the total length of the keys and values.
	ByteCount int64 `json:"byte_count"`
}

// Progress accumulates Counts. It is safe for concurrent use.
type Progress struct{ rowCount, byteCount atomic.Int64 }

// Add adds counts to the totals.
func (p *Progress) Add(counts Counts) {
	p.rowCount.Add(counts.RowCount)
	p.byteCount.Add(counts.ByteCount)
}

// GetCounts returns the totals so far.
func (p *Progress) GetCounts() Counts {
	return Counts{RowCount: p.rowCount.Load(), ByteCount: p.byteCount.Load()}
}

// CountRow returns the Counts of one row.
func CountRow(key, value []byte) Counts {
	return Counts{RowCount: 1, ByteCount: int64(len(key) + len(value))}
}

// Add returns the sum of counts and other.
func (counts Counts) Add(other Counts) Counts {
	return Counts{RowCount: counts.RowCount + other.RowCount, ByteCount: counts.ByteCount + other.ByteCount}
}

// Loader writes rows in the background. Put is safe for concurrent use.
type Loader struct {
	ctx        context.Context
	db         *client.Client
	commits    *errgroup.Group
	progress   *Progress
	batchBytes int64
	shards     []shardBuffer
}

// shardBuffer fills one batch while the previous one commits.
type shardBuffer struct {
	mutex         sync.Mutex
	filling, sent *client.OneShot
	counts        Counts
	// sentDone is nil before the first commit, and closed when the last one has returned.
	sentDone chan struct{}
}

// NewLoader returns a Loader that adds committed rows to progress. The caller must call Finish.
func NewLoader(ctx context.Context, db *client.Client, progress *Progress) *Loader {
	loader := &Loader{
		db:         db,
		progress:   progress,
		batchBytes: int64(min(bufferBytes/db.ShardCount(), maxBatchBytes)),
		shards:     make([]shardBuffer, db.ShardCount()),
	}
	loader.commits, loader.ctx = errgroup.WithContext(ctx)
	loader.commits.SetLimit(maxCommitsInFlight)
	for index := range loader.shards {
		loader.shards[index].filling, loader.shards[index].sent = new(client.OneShot), new(client.OneShot)
	}
	return loader
}

// Put copies a row into its shard's batch, and blocks while the database is
// behind. It returns the error of any earlier commit.
func (l *Loader) Put(key, value []byte) error {
	shard := &l.shards[l.db.ShardOfKey(key)]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	shard.filling.Put(key, value)
	shard.counts = shard.counts.Add(CountRow(key, value))
	if shard.counts.ByteCount+shard.counts.RowCount*rowOverheadBytes >= l.batchBytes {
		l.flush(shard)
	}
	if l.ctx.Err() != nil {
		return context.Cause(l.ctx)
	}
	return nil
}

func (l *Loader) flush(shard *shardBuffer) {
	if shard.sentDone != nil {
		<-shard.sentDone
	}
	batch, counts, done := shard.filling, shard.counts, make(chan struct{})
	shard.filling, shard.sent, shard.counts, shard.sentDone = shard.sent, batch, Counts{}, done
	l.commits.Go(func() error {
		defer close(done)
		_, err := l.db.Commit(l.ctx, batch)
		if err == nil {
			l.progress.Add(counts)
		}
		if counts.ByteCount > 2*l.batchBytes {
			// Otherwise every shard would retain the memory of its largest value.
			*batch = client.OneShot{}
		}
		batch.Reset()
		return err
	})
}

// Finish commits the remaining rows and returns the first error. No Put may be in progress.
func (l *Loader) Finish() error {
	for index := range l.shards {
		if shard := &l.shards[index]; shard.counts.RowCount > 0 {
			l.flush(shard)
		}
	}
	return l.commits.Wait()
}
