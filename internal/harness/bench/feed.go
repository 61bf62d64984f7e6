package bench

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/harness/workload"
)

// Feed describes a consumer of the whole change feed that runs beside the load.
type Feed struct {
	Config  client.Config
	Standby bool
}

// FeedReport describes the consumer. A delay runs from a commit's acknowledgment until the feed has resolved its timestamp.
type FeedReport struct {
	TransactionCount uint64  `json:"transaction_count"`
	DelayP50Ms       float64 `json:"delay_p50_ms"`
	DelayP99Ms       float64 `json:"delay_p99_ms"`
	DelayMaxMs       float64 `json:"delay_max_ms"`
}

// timedPosition is the time at which a timestamp was acknowledged or resolved.
type timedPosition struct {
	timestamp client.Timestamp
	time      time.Time
}

// feedConsumer checks every transaction of the feed, and records when it arrived.
type feedConsumer struct {
	db      *client.Client
	cancel  context.CancelFunc
	running sync.WaitGroup
	// end, unless it is zero, is the timestamp at which the consumer stops.
	end atomic.Uint64
	// These three belong to the consumer's goroutine while it runs.
	log      *workload.FeedLog
	resolved []timedPosition
	err      error
	// acknowledged has samples of the commits in the current stage's window. It belongs to the scheduler.
	acknowledged []timedPosition
}

// startFeedConsumer returns a consumer that gets every later commit.
func startFeedConsumer(ctx context.Context, feed *Feed, log *workload.FeedLog) (*feedConsumer, error) {
	db, err := client.Open(ctx, feed.Config)
	if err != nil {
		return nil, err
	}
	c := &feedConsumer{db: db, log: log}
	ctx, c.cancel = context.WithCancel(ctx)
	start, err := c.fetchReadPoint(ctx)
	if err != nil {
		c.close()
		return nil, err
	}
	c.running.Go(func() { c.err = c.consume(ctx, client.WatchOptions{After: start, Standby: feed.Standby}) })
	return c, nil
}

func (c *feedConsumer) fetchReadPoint(ctx context.Context) (client.ReadPoint, error) {
	snapshot, err := c.db.OpenSnapshot(ctx, client.SnapshotOptions{Label: "feed"})
	if err != nil {
		return client.ReadPoint{}, err
	}
	defer snapshot.Close()
	return snapshot.ReadPoint(), nil
}

func (c *feedConsumer) consume(ctx context.Context, options client.WatchOptions) error {
	for batch, err := range c.db.Watch(ctx, options) {
		if err != nil {
			return fmt.Errorf("the change feed ended after %d transactions: %w", c.log.GetTransactionCount(), err)
		}
		c.resolved = append(c.resolved, timedPosition{batch.Resolved, time.Now()})
		for _, transaction := range batch.Transactions {
			c.log.Add(transaction)
		}
		if end := c.end.Load(); end != 0 && uint64(batch.Resolved) >= end {
			break
		}
	}
	return nil
}

func (c *feedConsumer) recordCommit(timestamp client.Timestamp, acknowledged time.Time) {
	const sampleInterval = time.Millisecond
	if len(c.acknowledged) == 0 || acknowledged.Sub(c.acknowledged[len(c.acknowledged)-1].time) >= sampleInterval {
		c.acknowledged = append(c.acknowledged, timedPosition{timestamp, acknowledged})
	}
}

// finish waits until the feed has delivered every commit so far.
func (c *feedConsumer) finish(ctx context.Context, samples []timedPosition) (*FeedReport, error) {
	end, err := c.fetchReadPoint(ctx)
	if err != nil {
		return nil, err
	}
	c.end.Store(uint64(end.Timestamp))
	defer time.AfterFunc(catchUpTimeout, c.cancel).Stop()
	if c.running.Wait(); c.err != nil {
		return nil, c.err
	}
	var delay Histogram
	for _, sample := range samples {
		index, _ := slices.BinarySearchFunc(c.resolved, sample, func(a, b timedPosition) int { return cmp.Compare(a.timestamp, b.timestamp) })
		delay.Add(max(c.resolved[min(index, len(c.resolved)-1)].time.Sub(sample.time), 0))
	}
	return &FeedReport{c.log.GetTransactionCount(), toMilliseconds(delay.Percentile(50)), toMilliseconds(delay.Percentile(99)), toMilliseconds(delay.Max)}, nil
}

// takeSamples returns and resets the acknowledged commits. c may be nil.
func (c *feedConsumer) takeSamples() (samples []timedPosition) {
	if c != nil {
		samples, c.acknowledged = c.acknowledged, nil
	}
	return samples
}

func (c *feedConsumer) close() {
	c.cancel()
	c.running.Wait()
	c.db.Close()
}
