package history

import (
	"cmp"
	"slices"
	"time"
)

// minFeedHistory is how far a checkpoint stays behind, and so how far back even the shortest log reaches.
const minFeedHistory = 5 * time.Second

// FeedEnd is why a Feed ended.
type FeedEnd string

// A Feed that ended for any other reason has the text of its error.
const (
	FeedComplete FeedEnd = "complete"
	FeedExpired  FeedEnd = "expired"
	FeedDiverged FeedEnd = "diverged"
)

// Feed is what one consumer got from a start until an error or the end of the run, through any number of resumes.
type Feed struct {
	Name string
	// Start is the resolved timestamp of the first batch, and Last the position of the last resume token.
	Start Timestamp
	Last  Position
	// Resolved is the highest resolved timestamp.
	Resolved     Timestamp
	Transactions []FeedTransaction
	End          FeedEnd
	EndTime      time.Duration
	// MayExpire means that the logs of the run need not reach back as far as the consumer can be behind.
	MayExpire bool
}

// FeedTransaction is one transaction of a Feed. No Add has IsBounded.
type FeedTransaction struct {
	Position
	ID        string
	Mutations []Mutation
	// Resolved is the highest resolved timestamp that preceded it.
	Resolved Timestamp
}

// checkFeeds requires each feed to have exactly the commits of its interval, whole and in order (P11).
func (c *checker) checkFeeds() {
	for index := range c.Feeds {
		feed := &c.Feeds[index]
		c.report.FeedTransactions += len(feed.Transactions)
		c.checkFeedOrder(feed)
		c.checkFeedContent(feed)
		c.checkFeedEnd(feed)
	}
}

func (c *checker) checkFeedOrder(feed *Feed) {
	var previous FeedTransaction
	for _, t := range feed.Transactions {
		// Different requests can share an ID and a timestamp.
		order := cmp.Or(cmp.Compare(t.Timestamp, previous.Timestamp), cmp.Compare(t.ID, previous.ID))
		if order < 0 || order == 0 && slices.Equal(t.Mutations, previous.Mutations) || t.Timestamp <= t.Resolved {
			c.addViolation(ChangeFeed, "%s repeats or reorders %s at %v: it follows %s at %v and the resolved timestamp %d", feed.Name, t.ID, t.Position, previous.ID, previous.Position, t.Resolved)
		}
		previous = t
	}
}

func (c *checker) checkFeedContent(feed *Feed) {
	type markerAt struct {
		key      string
		position Position
	}
	byMarker := map[markerAt]int{}
	for index, t := range feed.Transactions {
		for _, marker := range listMarkers(t.Mutations) {
			byMarker[markerAt{marker, t.Position}] = index
		}
	}
	expected := make([][]Mutation, len(feed.Transactions))
	for _, committed := range c.commits {
		if committed.Timestamp <= feed.Start || !c.includes(feed.Last.Timeline, committed.Position) && feed.End != FeedComplete {
			continue
		}
		index, isDelivered := byMarker[markerAt{listMarkers(committed.attempt.Mutations)[0], committed.Position}]
		isDue := committed.Timestamp <= feed.Resolved || committed.Timestamp < feed.Last.Timestamp
		if feed.End == FeedComplete {
			isDue = c.includes(c.FinalTimeline, committed.Position)
			isDelivered = isDelivered && isDue
		}
		if isDelivered {
			expected[index] = committed.attempt.Mutations
		} else if isDue {
			c.addViolation(ChangeFeed, "%s has a gap: it reached %v without %v at %v", feed.Name, feed.Last, committed.operation, committed.Position)
		}
	}
	for index, t := range feed.Transactions {
		if !slices.EqualFunc(sortMutations(t.Mutations), sortMutations(expected[index]), func(delivered, committed Mutation) bool {
			committed.IsBounded = false
			return delivered == committed
		}) {
			c.addViolation(ChangeFeed, "%s has %s at %v with the mutations %.40v, expected %.40v", feed.Name, t.ID, t.Position, t.Mutations, expected[index])
		}
	}
}

// isRecent reports whether position includes a commit that was sent after since.
func (c *checker) isRecent(position Position, since time.Duration) bool {
	return slices.ContainsFunc(c.commits, func(committed commit) bool {
		return committed.Timeline == position.Timeline && committed.Timestamp <= position.Timestamp && committed.attempt.BuildTime > since
	})
}

func (c *checker) checkFeedEnd(feed *Feed) {
	isAbove := func(fork Fork) bool {
		return fork.IsForced && fork.Parent.Timeline == feed.Last.Timeline && fork.Parent.Timestamp < feed.Last.Timestamp
	}
	switch feed.End {
	case FeedComplete:
	case FeedExpired:
		if c.report.ExpiredFeeds++; !feed.MayExpire || c.isRecent(feed.Last, feed.EndTime-minFeedHistory) {
			c.addViolation(ChangeFeed, "%s expired at %v, although the logs reach further back", feed.Name, feed.Last)
		}
	case FeedDiverged:
		c.report.DivergedFeeds++
		// A timeline that was abandoned for its sibling has had no standby.
		isAbandoned := !c.includes(c.FinalTimeline, Position{Timeline: feed.Last.Timeline})
		if !isAbandoned && !slices.ContainsFunc(c.Forks, func(fork Fork) bool { return isAbove(fork) && fork.IsLimitLifted }) {
			c.addViolation(ChangeFeed, "%s diverged at %v, although no promotion with a lifted lag limit has cut that off", feed.Name, feed.Last)
		}
	default:
		c.addViolation(ChangeFeed, "%s failed at %v: %s", feed.Name, feed.Last, feed.End)
	}
}
