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

// Feed describes the consumers of the whole change feed that run beside the load.
type Feed struct {
	Config  client.Config
	Standby bool
	// ConsumerCount is the number of partitions. It must be positive.
	ConsumerCount int
}

// FeedReport describes the consumers. A delay runs from a commit's acknowledgment until the last of them has resolved its timestamp.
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

// feedPartition belongs to one consumer's goroutine while that runs.
type feedPartition struct {
	log      *workload.FeedLog
	resolved []timedPosition
	err      error
}

func (p *feedPartition) measureDelay(sample timedPosition) time.Duration {
	index, _ := slices.BinarySearchFunc(p.resolved, sample, func(a, b timedPosition) int { return cmp.Compare(a.timestamp, b.timestamp) })
	return p.resolved[min(index, len(p.resolved)-1)].time.Sub(sample.time)
}

// feedConsumers check every transaction of the feed, and record when it arrived.
type feedConsumers struct {
	db      *client.Client
	cancel  context.CancelFunc
	running sync.WaitGroup
	// end, unless it is zero, is the timestamp at which the consumers stop.
	end        atomic.Uint64
	partitions []*feedPartition
	// acknowledged has samples of the commits in the current stage's window. It belongs to the scheduler.
	acknowledged []timedPosition
}

// startFeedConsumers returns consumers that get every later commit.
func startFeedConsumers(ctx context.Context, feed *Feed, checked *workload.Workload) (*feedConsumers, error) {
	db, err := client.Open(ctx, feed.Config)
	if err != nil {
		return nil, err
	}
	c := &feedConsumers{db: db}
	ctx, c.cancel = context.WithCancel(ctx)
	start, err := c.fetchReadPoint(ctx)
	if err != nil {
		c.close()
		return nil, err
	}
	for index := range feed.ConsumerCount {
		partition := &feedPartition{log: checked.NewFeedLog()}
		options := client.WatchOptions{After: start, Standby: feed.Standby, Partition: index, PartitionCount: feed.ConsumerCount}
		c.partitions = append(c.partitions, partition)
		c.running.Go(func() { partition.err = c.consume(ctx, partition, options) })
	}
	return c, nil
}

func (c *feedConsumers) fetchReadPoint(ctx context.Context) (client.ReadPoint, error) {
	snapshot, err := c.db.OpenSnapshot(ctx, client.SnapshotOptions{Label: "feed"})
	if err != nil {
		return client.ReadPoint{}, err
	}
	defer snapshot.Close()
	return snapshot.ReadPoint(), nil
}

func (c *feedConsumers) consume(ctx context.Context, p *feedPartition, options client.WatchOptions) error {
	for batch, err := range c.db.Watch(ctx, options) {
		if err != nil {
			return fmt.Errorf("the change feed ended after %d transactions: %w", p.log.GetTransactionCount(), err)
		}
		p.resolved = append(p.resolved, timedPosition{batch.Resolved, time.Now()})
		for _, transaction := range batch.Transactions {
			p.log.Add(transaction)
		}
		if end := c.end.Load(); end != 0 && uint64(batch.Resolved) >= end {
			break
		}
	}
	return nil
}

func (c *feedConsumers) recordCommit(timestamp client.Timestamp, acknowledged time.Time) {
	const sampleInterval = time.Millisecond
	if len(c.acknowledged) == 0 || acknowledged.Sub(c.acknowledged[len(c.acknowledged)-1].time) >= sampleInterval {
		c.acknowledged = append(c.acknowledged, timedPosition{timestamp, acknowledged})
	}
}

// finish waits until the feed has delivered every commit so far.
func (c *feedConsumers) finish(ctx context.Context, samples []timedPosition) (*FeedReport, error) {
	end, err := c.fetchReadPoint(ctx)
	if err != nil {
		return nil, err
	}
	c.end.Store(uint64(end.Timestamp))
	defer time.AfterFunc(catchUpTimeout, c.cancel).Stop()
	c.running.Wait()
	var transactionCount uint64
	for _, partition := range c.partitions {
		if partition.err != nil {
			return nil, partition.err
		}
		transactionCount += partition.log.GetTransactionCount()
	}
	var delay Histogram
	for _, sample := range samples {
		var longest time.Duration
		for _, partition := range c.partitions {
			longest = max(longest, partition.measureDelay(sample))
		}
		delay.Add(longest)
	}
	return &FeedReport{transactionCount, toMilliseconds(delay.Percentile(50)), toMilliseconds(delay.Percentile(99)), toMilliseconds(delay.Max)}, nil
}

func (c *feedConsumers) listLogs() (logs []*workload.FeedLog) {
	for _, partition := range c.partitions {
		logs = append(logs, partition.log)
	}
	return logs
}

// takeSamples returns and resets the acknowledged commits. c may be nil.
func (c *feedConsumers) takeSamples() (samples []timedPosition) {
	if c != nil {
		samples, c.acknowledged = c.acknowledged, nil
	}
	return samples
}

func (c *feedConsumers) close() {
	c.cancel()
	c.running.Wait()
	c.db.Close()
}
