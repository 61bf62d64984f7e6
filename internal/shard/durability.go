package shard

import (
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// A leader tells the gateway which of its answers depend on a durable prefix, and the gateway waits for the standby (D1).

// listDurablePrefixes returns wire.Vote.DurablePrefixes for the status that t has just reached.
func (table *transactionTable) listDurablePrefixes(t *transaction) [][]byte {
	// A no vote, like any later status, decides the whole transaction, whose keys on other shards the leader does not know.
	if t.phase == phaseVoting && !t.isDurable && t.failure == wire.Failure_FAILURE_NONE {
		return nil
	}
	return table.catalog.GetDurablePrefixes()
}

// markUnconfirmedRows sets wire.ReadResult.UnconfirmedTimestamp of a leader's finished read.
func (rd *read) markUnconfirmedRows() {
	prefixes, request, store := rd.server.catalog.GetDurablePrefixes(), rd.request, rd.server.store
	if len(prefixes) == 0 || rd.isAbandoned() {
		return
	}
	confirmed := rd.server.site.GetLimitPolicy().GetIrrevocableTimestamp(rd.server.getProgress())
	// A checkpoint leaves no version of a deleted row.
	lacksDeletions := confirmed < store.CheckpointTimestamp()
	var newest kv.Timestamp
	switch {
	case request.Check != nil:
		if prefixes.OverlapsPrepare(request.Check) {
			newest = rd.at
		}
	case request.Range != nil:
		if ranges := prefixes.Intersect(toRange(request.Range)); len(ranges) > 0 && (lacksDeletions || rd.hasChangedRange(ranges, confirmed)) {
			newest = rd.at
		}
	}
	for index, value := range rd.result.Values {
		switch key := request.Keys[index]; {
		case !prefixes.Covers(key):
		case value.Found:
			newest = max(newest, kv.Timestamp(value.Version))
		case lacksDeletions || store.HasChangedSince(key, confirmed) || rd.hasUnappliedWriter(key):
			newest = max(newest, rd.at)
		}
	}
	if newest > confirmed {
		rd.result.UnconfirmedTimestamp = uint64(newest)
	}
}

func (rd *read) hasChangedRange(ranges kv.RangeSet, since kv.Timestamp) bool {
	_, found := rd.server.store.FindChangedKey(ranges, since)
	return found
}

func (rd *read) hasUnappliedWriter(key []byte) bool {
	_, found := rd.leader.locks.FindWriter(key, rd.at)
	return found
}

// isDurable reports whether request reads, checks or writes a key of a durable prefix.
func (l *primaryLeader) isDurable(request *wire.Prepare) bool {
	return l.catalog.GetDurablePrefixes().OverlapsPrepare(request)
}
