package gateway

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/sys/intrusive"
	"github.com/jinhai-freight/plimsoll/internal/sys/prefetch"
)

// Other cores have written the calls and votes, and a transaction has left the CPU cache by the time of its votes.
// Each pass here reads what the previous one has requested. See journal/request-prefetching.md.

const maxPrefetchedParticipantCount = 4

// Prefetch implements actor.Prefetcher.
func (g *Gateway) Prefetch(messages []wire.Message) {
	votes := make([]*wire.Vote, 0, actor.MaxPrefetchedCount)
	for _, message := range messages {
		if vote, isVote := message.(*wire.Vote); isVote {
			prefetch.Value(vote)
			votes = append(votes, vote)
		}
	}
	for _, vote := range votes {
		g.coordinator.transactions.byID.Prefetch(vote.TxnID())
	}
	transactions := make([]*transaction, 0, actor.MaxPrefetchedCount)
	for _, vote := range votes {
		if t := g.coordinator.findTransaction(transactionKey{vote.TxnID(), kv.Fingerprint(vote.Fingerprint)}); t != nil {
			prefetch.Value(t)
			transactions = append(transactions, t)
		}
	}
	for _, t := range transactions {
		prefetch.Slice(t.participants)
		prefetch.Value(t.getFirstWaiter())
		t.link.prefetchNeighbors()
	}
	for _, t := range transactions {
		for index := range min(len(t.participants), maxPrefetchedParticipantCount) {
			t.participants[index].link.prefetchNeighbors()
		}
		if call := t.getFirstWaiter(); call != nil {
			call.timeoutLink.prefetchNeighbors()
			g.prefetchKeyBuckets(call)
		}
	}
}

// SubmitAll is Submit for each of calls.
func (g *Gateway) SubmitAll(calls []*Call) {
	const prefetchedCallCount = 8
	for chunk := range slices.Chunk(calls, prefetchedCallCount) {
		g.prefetchCalls(chunk)
		for _, call := range chunk {
			g.Submit(call)
		}
	}
}

func (g *Gateway) prefetchCalls(calls []*Call) {
	for _, call := range calls {
		prefetch.Value(call)
	}
	for _, call := range calls {
		prefetch.Value(call.readPoint)
		g.prefetchKeyBuckets(call)
		if commit, isCommit := call.operation.(*commitOperation); isCommit {
			prefetch.Value(commit)
		}
	}
	for _, call := range calls {
		if commit, isCommit := call.operation.(*commitOperation); isCommit {
			prefetch.Slice(commit.transaction.participants)
			prefetch.Slice(commit.prepares)
			g.coordinator.transactions.byID.Prefetch(commit.transaction.id)
		}
	}
}

func (g *Gateway) prefetchKeyBuckets(call *Call) {
	for _, index := range call.keyBuckets.listIndexes() {
		prefetch.Value(&g.calls.overload.hotKeys.bucketCallCounts[index])
	}
}

// prefetchNextCall precedes the work on the first of calls, which is not empty.
func prefetchNextCall(calls *list[Call]) {
	if commit, isCommit := calls.peekFront().operation.(*commitOperation); isCommit {
		prefetch.Slice(commit.prepares)
	}
	if next := calls.peekSecond(); next != nil {
		prefetch.Value(next)
		prefetch.Value(next.slot.getCommitState())
	}
}

// prefetchAwaitingEpoch precedes the work on the first transaction that awaits its epoch.
func (c *coordinator) prefetchAwaitingEpoch() {
	prefetch.Slice(c.awaitingEpoch.peekFront().participants)
	prefetch.Value(c.awaitingEpoch.peekSecond())
}

// getCommitState returns nil for a nil slot.
func (slot *callSlot) getCommitState() *commitState {
	if slot == nil {
		return nil
	}
	return &slot.commitState
}

// getFirstWaiter returns nil if no call waits for t.
func (t *transaction) getFirstWaiter() *Call {
	if t.waiters.Len() == 0 {
		return nil
	}
	return t.waiters.peekFront()
}

func (element *link[T]) prefetchNeighbors() {
	(*intrusive.Node[membership[T]])(element).PrefetchNeighbors()
}
