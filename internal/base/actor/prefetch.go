package actor

import "github.com/jinhai-freight/plimsoll/internal/base/wire"

// MaxPrefetchedCount bounds the messages of one Prefetch, so that their memory is still in the CPU cache when they are received.
const MaxPrefetchedCount = 24

// Prefetcher is an Actor that overlaps the cache misses of several messages. See journal/request-prefetching.md.
type Prefetcher interface {
	// Prefetch precedes the Receive of messages. It changes no result, and does not retain the slice.
	Prefetch(messages []wire.Message)
}

// Prefetch does nothing unless target is a Prefetcher.
func Prefetch(target Actor, messages []wire.Message) {
	if prefetcher, ok := target.(Prefetcher); ok {
		prefetcher.Prefetch(messages)
	}
}

// Prefetch implements Prefetcher.
func (group Group) Prefetch(messages []wire.Message) {
	for _, member := range group {
		Prefetch(member, messages)
	}
}
