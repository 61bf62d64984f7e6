// Package feed turns the commits of all shards into change feeds.
//
// The Hub is an actor. Each of its Feeds pulls timestamp intervals from one replica per shard,
// and hands them to its consumer in Windows. The consumer's Merger decodes and merges
// them, outside the loop. Nothing is replicated: a resume token is a feed's whole state.
//
// Invariants, with the rule names of README.md:
//   - A Window starts where the previous one ends, and every shard has answered for all of it (F1).
//   - A Window ends at or below the confirmed cut, unless the lag limit is lifted or the request opts out (F2).
//   - A feed continues only a position that the same incarnations have resolved, and that is above no fork (F3).
//   - A Feed fetches only as much as its consumer takes, plus a bounded read-ahead.
package feed

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// A node's memory for feeds is divided into minFeedCount to maxFeedCount equal shares.
// A caller gets only a part of them, which must be at least two thirds.
const (
	minFeedCount = 12
	maxFeedCount = 96
	// maxFeedBytes bounds one share.
	maxFeedBytes = 64 << 20 / 3
)

// Config describes a node's Hub.
type Config struct {
	Node kv.NodeID
	// MemoryBytes is the budget for the fetched commits of all feeds.
	MemoryBytes int
	// GetLastFetch returns the epoch of a primary's last fetch, or zero, and the time at which that was sent.
	GetLastFetch func() (kv.Epoch, time.Duration)
}

// Stats may be read from any goroutine.
type Stats struct {
	FeedCount, BufferedBytes atomic.Int64
}

// Hub holds a node's feeds. It implements actor.Actor.
type Hub struct {
	view  siteView
	feeds []*Feed
	// feedBytes is one feed's share of Config.MemoryBytes.
	feedBytes, feedCountLimit int
	stats                     Stats
}

// NewHub returns a Hub without feeds.
func NewHub(env actor.Env, config Config) *Hub {
	feedBytes := min(max(config.MemoryBytes/minFeedCount, minReplyBytes), maxFeedBytes)
	return &Hub{
		view:      siteView{env: env, config: config, liveness: &wire.Liveness{}},
		feedBytes: feedBytes, feedCountLimit: min(max(config.MemoryBytes/feedBytes, minFeedCount), maxFeedCount),
	}
}

// GetStats returns the Hub's gauges.
func (h *Hub) GetStats() *Stats { return &h.stats }

// GetFeedCountLimit may be called from any goroutine.
func (h *Hub) GetFeedCountLimit() int { return h.feedCountLimit }

// Open starts a feed. The caller must close it.
func (h *Hub) Open(request *pb.WatchRequest) (*Feed, *pb.Error) {
	start, failure := parseRequest(request)
	if failure != nil {
		return nil, failure
	}
	if failure := h.view.checkServing(); failure != nil {
		return nil, failure
	}
	if h.removeClosedFeeds(); len(h.feeds) >= h.feedCountLimit {
		return nil, newError(pb.Error_THROTTLED, "node %d has reached its limit of %d change feeds", h.view.config.Node, h.feedCountLimit)
	}
	opened := newFeed(&h.view, request, start, h.feedBytes)
	h.feeds = append(h.feeds, opened)
	opened.tick()
	return opened, nil
}

func (h *Hub) removeClosedFeeds() {
	h.feeds = slices.DeleteFunc(h.feeds, func(f *Feed) bool { return f.isClosed })
}

// Receive implements actor.Actor.
func (h *Hub) Receive(from kv.NodeID, message wire.Message) {
	switch message := message.(type) {
	case *wire.SiteState:
		h.view.site = message
	case *wire.SiteProgress:
		h.view.progress = message
		for _, f := range h.feeds {
			f.pollLimit()
		}
	case *wire.Liveness:
		h.view.liveness = message
	case *wire.Changes:
		if index := slices.IndexFunc(h.feeds, func(f *Feed) bool { return f.id == message.FeedId }); index >= 0 {
			h.feeds[index].receiveChanges(from, message)
		}
	}
}

// Tick implements actor.Actor.
func (h *Hub) Tick() {
	h.removeClosedFeeds()
	byteCount := 0
	for _, f := range h.feeds {
		f.tick()
		byteCount += f.measureBufferedBytes()
	}
	h.stats.FeedCount.Store(int64(len(h.feeds)))
	h.stats.BufferedBytes.Store(int64(byteCount))
}

// Flush implements actor.Actor.
func (h *Hub) Flush() {
	for _, f := range h.feeds {
		if f.isAdvanceDue {
			f.advance()
		}
	}
}

func newError(code pb.Error_Code, format string, arguments ...any) *pb.Error {
	return &pb.Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}
