package client

import (
	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/sys/prefetch"
)

// A transaction has left the CPU cache by the time of its response. Each pass here
// reads what the previous one has requested. See journal/request-prefetching.md.

const (
	prefetchedCallCount = 8
	// prefetchedMutationCount also counts the unused elements of a list, which the handler will fill.
	prefetchedMutationCount = 3
)

// prefetchPending precedes the removal of the calls that responses answer, and their confirmation.
func (t *callTable) prefetchPending(responses []*pb.Response) {
	if t.count == 0 {
		return
	}
	for _, response := range responses {
		prefetch.Value(*t.getSlot(response.Id))
	}
	for _, response := range responses {
		if c := *t.getSlot(response.Id); c != nil {
			prefetch.Value(c.exchange)
		}
	}
}

// prefetchSubmissions precedes the completion of calls, at most prefetchedCallCount.
// Nothing modifies a submission while one of its calls is incomplete.
func prefetchSubmissions(calls []*call) {
	for _, c := range calls {
		prefetch.Value(c.exchange.submitter)
	}
	for _, c := range calls {
		if u := c.exchange.submitter; u != nil {
			prefetch.Value(u.attempt.writes.memory)
			if c.response.GetGet() != nil {
				u.prefetchBuffers()
			}
		}
	}
	for _, c := range calls {
		if u := c.exchange.submitter; u != nil && c.response.GetGet() != nil {
			for _, mutation := range listReusedMutations(&u.attempt.writes) {
				prefetch.Value(mutation)
			}
		}
	}
}

// prefetchBuffers requests the memory that the read's handler and its commit will fill.
func (u *update) prefetchBuffers() {
	a := &u.attempt
	prefetch.Slice(u.keys[0])
	prefetch.Slice(listReusedMutations(&a.writes))
	prefetch.Slice(a.writes.arena[:cap(a.writes.arena)])
	prefetch.Slice(a.readKeys[:min(cap(a.readKeys), 1)])
	prefetch.Slice(a.readArena[:min(cap(a.readArena), len(u.keys[0]))])
	prefetch.Slice(a.observed.values[:min(cap(a.observed.values), 1)])
}

func listReusedMutations(writes *OneShot) []*pb.Mutation {
	return writes.mutations[:min(cap(writes.mutations), prefetchedMutationCount)]
}
