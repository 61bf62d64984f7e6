package backup

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/backup/recordfile"
	"github.com/jinhai-freight/plimsoll/internal/admin/bulk"
	"github.com/jinhai-freight/plimsoll/internal/admin/job"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

const (
	// batchBytes is the size of a transaction. A client does not compress a larger message.
	batchBytes = 512 << 10
	// shardsPerClient is low, because the transactions that wait for one connection are sent as one message.
	shardsPerClient = 8
	// concurrentShardCount bounds the shards whose base is being loaded.
	concurrentShardCount = 64
	// logPartOffset turns the sequence number of a segment into a part of a
	// bulk.Sequence. The parts below it are the files of the base.
	logPartOffset = 1 << 32
	// queuedSegmentCount is how far the replay of one shard may fall behind the others.
	queuedSegmentCount = 4
)

// Part selects every Count-th shard of a backup, so that several processes can share its creation or its restore. It is a pflag.Value.
type Part struct {
	// Number is in [1, Count].
	Number, Count int
}

func (p Part) includes(shard int) bool { return p.Count == 0 || shard%p.Count == p.Number-1 }

func (p Part) String() string {
	if p.Count == 0 {
		return ""
	}
	return fmt.Sprintf("%d/%d", p.Number, p.Count)
}

// Set parses "NUMBER/COUNT".
func (p *Part) Set(text string) error {
	if _, err := fmt.Sscanf(text, "%d/%d\n", &p.Number, &p.Count); err != nil || p.Number < 1 || p.Number > p.Count {
		return errors.New("expected I/N with I from 1 to N, such as 2/4")
	}
	return nil
}

// Type names the value in the help text.
func (*Part) Type() string { return "I/N" }

// loader writes a State to a deployment. Each shard of the backup is one bulk.Sequence: its rows in
// the base, and then its mutations in each segment. With equal shard counts, no transaction crosses shards.
type loader struct {
	state    *State
	progress *bulk.Progress
	// sequences is indexed by shard, and nil for those of other parts.
	sequences []*bulk.Sequence
	// hasBase means that the deployment was initialized with a Seed.
	hasBase bool
}

func newLoader(state *State, restore *job.Job, clients []*client.Client, part Part, progress *bulk.Progress) *loader {
	l := &loader{state: state, progress: progress, sequences: make([]*bulk.Sequence, state.Base.ShardCount)}
	l.hasBase = kv.Timestamp(restore.GetStartTimestamp()) == kv.SeedTimestamp
	for shard := range l.sequences {
		if part.includes(shard) {
			cursor := restore.OpenCursor(shard%restore.DB().ShardCount(), shard)
			cursor.SetClient(clients[shard/shardsPerClient%len(clients)])
			l.sequences[shard] = bulk.NewSequence(cursor, batchBytes, progress)
		}
	}
	counts, _ := sumFiles(slices.DeleteFunc(slices.Clone(state.Base.Files), func(file dataFile) bool { return !part.includes(file.Shard) }))
	progress.SetTotalBytes(counts.ByteCount)
	return l
}

func (l *loader) run(ctx context.Context) error {
	if err := runConcurrently(ctx, len(l.sequences), concurrentShardCount, l.loadBase); err != nil {
		return err
	}
	return l.replayLog(ctx)
}

func (l *loader) loadBase(ctx context.Context, shard int) error {
	sequence := l.sequences[shard]
	if sequence == nil {
		return nil
	}
	for index, file := range l.state.Base.Files {
		if file.Shard != shard {
			continue
		}
		if l.hasBase {
			l.progress.Add(file.Counts)
			continue
		}
		if uint64(index) < sequence.GetFirstPendingPart() {
			l.progress.AddSkipped(file.Counts)
			continue
		}
		sequence.StartPart(uint64(index))
		write := func(record recordfile.Record) error { return sequence.Write(ctx, record.Mutation) }
		if err := l.state.Base.readFile(ctx, file, recordfile.KeyRange{}, write); err != nil {
			return err
		}
	}
	return sequence.Flush(ctx)
}

// replayLog reads each segment once, and passes its mutations to a goroutine per shard.
func (l *loader) replayLog(ctx context.Context) error {
	span := l.state.Span
	span.First = max(span.First, l.findFirstPendingSegment())
	group, ctx := errgroup.WithContext(ctx)
	queues := make(map[int]chan kv.Mutations)
	for shard, sequence := range l.sequences {
		if sequence != nil {
			queue := make(chan kv.Mutations, queuedSegmentCount)
			queues[shard] = queue
			group.Go(func() error { return replayShard(ctx, sequence, span.First, queue) })
		}
	}
	group.Go(func() error {
		for _, queue := range queues {
			defer close(queue)
		}
		for shards, err := range l.state.log.ReadByShard(ctx, span, recordfile.KeyRange{End: []byte(kv.SystemKeyPrefix)}, len(l.sequences)) {
			if err != nil {
				return err
			}
			for shard, queue := range queues {
				select {
				case queue <- shards[shard]:
				case <-ctx.Done():
					return ctx.Err()
				}
			}
		}
		return nil
	})
	return group.Wait()
}

func (l *loader) findFirstPendingSegment() uint64 {
	part := uint64(math.MaxUint64)
	for _, sequence := range l.sequences {
		if sequence != nil {
			part = min(part, sequence.GetFirstPendingPart())
		}
	}
	return max(part, logPartOffset) - logPartOffset
}

// replayShard applies one element of queue for each segment from firstSegment.
func replayShard(ctx context.Context, sequence *bulk.Sequence, firstSegment uint64, queue <-chan kv.Mutations) error {
	part := logPartOffset + firstSegment
	for mutations := range queue {
		sequence.StartPart(part)
		part++
		for mutation := range mutations.All() {
			if err := sequence.Write(ctx, mutation); err != nil {
				return err
			}
		}
	}
	return sequence.Flush(ctx)
}
