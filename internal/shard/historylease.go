package shard

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// mayAnswerFromLostHistory reports whether the answer to message could depend on entries that a rolled-back majority
// lacks (H11). That majority issues the timestamps and IDs of the lost history again, so the request does not show it.
func (r *replica) mayAnswerFromLostHistory(message wire.Message) bool {
	isValid, renewedAt := r.raft.GetHistoryLease()
	if isValid || !r.state.Mode().Role.IsPrimary() {
		return false
	}
	// A snapshot that was opened under the lease belongs to this replica's history, and stays readable without a majority.
	hasEarlierPin := func(timestamp uint64) bool {
		return slices.ContainsFunc(r.shared.pins.pins, func(p *pin) bool { return p.Timestamp == timestamp && p.receivedAt <= renewedAt })
	}
	switch request := message.(type) {
	case *wire.Read:
		return !request.Pinned || !hasEarlierPin(request.Timestamp)
	case *wire.Pin:
		return request.TtlMs > 0 && !hasEarlierPin(request.Timestamp)
	case *wire.Query, *wire.FetchChanges:
		return true
	}
	return isClientRequest(message)
}

// removeHeldPins precedes the deletion of a diverged replica. Its successor would pin the other history's rows under the same IDs.
func (r *replica) removeHeldPins() {
	_, renewedAt := r.raft.GetHistoryLease()
	r.shared.pins.invalidatePins(func(p *pin) bool { return p.Timeline == r.state.Mode().Timeline && p.receivedAt <= renewedAt })
	r.shared.pins.save()
}
