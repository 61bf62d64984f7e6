package acceptance

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/testing/acceptance/history"
	"github.com/jinhai-freight/plimsoll/internal/testing/testseed"
)

// feedCatchUpTimeout bounds the time that the consumers take to reach the end of a run.
const feedCatchUpTimeout = 2 * time.Minute

// feedConsumers records the change feed of a run.
type feedConsumers struct {
	ctx      context.Context
	cancel   context.CancelFunc
	database *client.Client
	running  sync.WaitGroup
	random   *rand.Rand
	getTime  func() time.Duration
	// hasDiscardedLogs is set once a fault has deleted the log of a replica.
	hasDiscardedLogs bool
	// end is nil until the last commit is known.
	end atomic.Pointer[history.Position]

	mutex sync.Mutex
	feeds []history.Feed
}

// startFeeds starts a consumer that prefers each site, and one with several streams. All begin with the deployment's first commit.
func (r *run) startFeeds() *feedConsumers {
	c := &feedConsumers{database: r.database, getTime: r.getTime, random: testseed.NewRandom(r.t)}
	c.ctx, c.cancel = context.WithCancel(r.t.Context())
	r.t.Cleanup(c.running.Wait)
	hasShortLogs := r.hasShortLogs()
	c.start("the primary's feed", client.WatchOptions{After: r.getFirstReadPoint()}, hasShortLogs)
	c.start("the standby's feed", client.WatchOptions{After: r.getFirstReadPoint(), Standby: true}, hasShortLogs)
	c.start("the merged feed", client.WatchOptions{After: r.getFirstReadPoint(), StreamCount: 2}, hasShortLogs)
	return c
}

func (r *run) hasShortLogs() bool { return r.options.cluster.Budgets.LogRetention != 0 }

func (r *run) getFirstReadPoint() client.ReadPoint {
	return client.ReadPoint{Timeline: client.TimelineID(r.history.FirstTimeline)}
}

// finishFeeds also reads the whole run again from the logs, unless too many disks were lost.
func (r *run) finishFeeds(last history.Position) {
	c := r.feeds
	c.end.Store(&last)
	c.start("the replayed feed", client.WatchOptions{After: r.getFirstReadPoint()}, r.hasShortLogs() || c.hasDiscardedLogs || len(r.removedNodes)+len(r.recoveredTimelines) > 0)
	defer time.AfterFunc(feedCatchUpTimeout, c.cancel).Stop()
	c.running.Wait()
	r.history.Feeds = c.feeds
}

// start runs a consumer. After an expiry or a divergence it begins a new feed.
func (c *feedConsumers) start(name string, options client.WatchOptions, mayExpire bool) {
	c.running.Go(func() {
		for isRunning := true; isRunning; options.After = (client.ReadPoint{}) {
			feed := history.Feed{Name: name, MayExpire: mayExpire}
			for resumed := options; feed.End == ""; {
				c.resume(&feed, &resumed)
			}
			feed.EndTime = c.getTime()
			isRunning = feed.End == history.FeedExpired || feed.End == history.FeedDiverged
			c.mutex.Lock()
			c.feeds = append(c.feeds, feed)
			c.mutex.Unlock()
		}
	})
}

// resume extends feed by a random number of transactions, and sets options to continue after them.
func (c *feedConsumers) resume(feed *history.Feed, options *client.WatchOptions) {
	remainingCount := 1 + c.random.IntN(400)
	advance := func(token client.ResumeToken, position history.Position) {
		options.Resume, options.After, feed.Last = token, client.ReadPoint{}, position
	}
	for batch, err := range c.database.Watch(c.ctx, *options) {
		if err != nil {
			feed.End = c.classifyEnd(err)
			return
		}
		timeline := history.TimelineID(batch.Timeline)
		if options.Resume == nil {
			feed.Start = history.Timestamp(batch.Resolved)
		}
		for index, transaction := range batch.Transactions {
			advance(batch.TokenAfter(index), history.Position{Timeline: timeline, Timestamp: history.Timestamp(transaction.Timestamp)})
			feed.Transactions = append(feed.Transactions, history.FeedTransaction{
				Position: feed.Last, ID: transaction.ID.String(), Mutations: convertFeedMutations(transaction.Mutations), Resolved: feed.Resolved,
			})
			if remainingCount--; remainingCount == 0 {
				return
			}
		}
		feed.Resolved = max(feed.Resolved, history.Timestamp(batch.Resolved))
		advance(batch.Token, history.Position{Timeline: timeline, Timestamp: max(feed.Resolved, feed.Last.Timestamp)})
		if end := c.end.Load(); end != nil && timeline == end.Timeline && feed.Resolved >= end.Timestamp {
			feed.End = history.FeedComplete
			return
		}
	}
}

// classifyEnd returns "" if the feed can be resumed.
func (c *feedConsumers) classifyEnd(err error) history.FeedEnd {
	switch {
	case errors.Is(err, client.ErrHistoryExpired):
		return history.FeedExpired
	case errors.Is(err, client.ErrHistoryDiverged):
		return history.FeedDiverged
	case errors.Is(err, client.ErrUnavailable) && c.ctx.Err() == nil:
		return ""
	}
	return history.FeedEnd(err.Error())
}

func convertFeedMutations(mutations []client.Mutation) (converted []history.Mutation) {
	kinds := map[client.MutationKind]history.MutationKind{client.MutationPut: history.Put, client.MutationDelete: history.Delete, client.MutationAdd: history.Add}
	for _, mutation := range mutations {
		converted = append(converted, history.Mutation{Kind: kinds[mutation.Kind], Key: string(mutation.Key), Value: string(mutation.Value), Amount: mutation.Amount})
	}
	return converted
}
