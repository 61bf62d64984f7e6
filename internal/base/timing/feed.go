package timing

import "time"

// The change feed.
const (
	// MaxCloseGap is how long after the preceding close record a commit is dated at most.
	MaxCloseGap = 100 * time.Millisecond
	// MaxAbsorbedClockStep is the largest step back that the times of commits do not follow. A larger one corrects a clock whose time must not persist.
	MaxAbsorbedClockStep = time.Minute
	// FeedPollInterval is the time between the requests to one shard of a feed that has caught up.
	FeedPollInterval = 20 * time.Millisecond
	// FeedRetryDelay precedes a request to another replica of the shard.
	FeedRetryDelay = 20 * time.Millisecond
	// FeedFetchTimeout is the silence after which a feed asks another replica. A late reply still counts.
	FeedFetchTimeout = time.Second
	// FeedSourceTimeout ends a feed for one of whose shards no replica has had an answer.
	FeedSourceTimeout = 5 * time.Second
	// FeedCursorTimeout is how long a replica keeps its log position for a feed that does not ask.
	FeedCursorTimeout = 10 * time.Second
	// FeedStallTimeout is how long a site's feeds cannot advance before their consumers are told.
	FeedStallTimeout = 2 * time.Second
	// FeedHeartbeatInterval bounds the time between two responses.
	FeedHeartbeatInterval = 500 * time.Millisecond
)
