package shard

import (
	"github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/wire"
)

const (
	defaultReadBytes = 4 << 20
	// maxReadAheadKeyCount bounds the rows that one read loads at a time.
	maxReadAheadKeyCount = 64
)

// read is a wire.Read in progress.
type read struct {
	replica *replica
	// leader is nil for a read that no undecided write can affect.
	leader *leader
	// round must be confirmed before the result is sent. Zero needs no confirmation.
	round uint64
	// at is the timestamp of the snapshot.
	at               kv.Timestamp
	hasExtendedLimit bool

	from      kv.NodeID
	request   *wire.Read
	result    *wire.ReadResult
	byteCount int
}

func (r *replica) newRead(from kv.NodeID, request *wire.Read, l *leader) *read {
	result := &wire.ReadResult{Shard: request.Shard, RequestId: request.RequestId}
	return &read{replica: r, leader: l, at: kv.Timestamp(request.Timestamp), from: from, request: request, result: result}
}

// serveRead serves a strictly serializable read. It raises maxTimestamp so that
// no later vote is at or below the read, and waits for the earlier votes and for
// round, which confirms that no other leader could have voted below it.
func (l *leader) serveRead(from kv.NodeID, request *wire.Read, round uint64) {
	r := l.replica
	if failure := l.checkRead(request); failure != wire.Failure_FAILURE_NONE {
		r.worker.reject(from, request, failure)
		return
	}
	rd := r.newRead(from, request, l)
	rd.round, l.maxTimestamp = round, max(l.maxTimestamp, rd.at)
	if request.FetchSequence != 0 {
		rd.chooseTimestamp(request.Keys, l.maxTimestamp)
	} else {
		rd.run()
	}
}

func (l *leader) checkRead(request *wire.Read) wire.Failure {
	switch {
	case !l.isInRole(wire.Role_ROLE_PRIMARY) || !l.replica.isOnTimeline(request.Timeline):
		return wire.Failure_FAILURE_WRONG_MODE
	case l.waiterCount+len(l.confirmations.reads) >= maxWaiterCount:
		return wire.Failure_FAILURE_OVERLOADED
	case !l.acceptsToken(request.LeaderToken):
		return wire.Failure_FAILURE_CONFLICT
	}
	return wire.Failure_FAILURE_NONE
}

func (rd *read) run() { rd.resume(nil) }

func (rd *read) resume(loaded *storage.Load) {
	switch {
	case rd.replica.isClosed || rd.leader != nil && !rd.leader.isCurrent():
	case !rd.replica.isOnTimeline(rd.request.Timeline):
		rd.fail(wire.Failure_FAILURE_WRONG_MODE)
	case rd.request.Range != nil:
		rd.scan()
	default:
		rd.get(loaded)
	}
}

func (rd *read) getByteLimit() int {
	if rd.request.ByteLimit == 0 {
		return defaultReadBytes
	}
	return int(rd.request.ByteLimit)
}

// get continues with the first key that has no value yet.
func (rd *read) get(loaded *storage.Load) {
	store, at := rd.replica.store, rd.at
	for len(rd.result.Values) < len(rd.request.Keys) && rd.byteCount < rd.getByteLimit() {
		key := rd.request.Keys[len(rd.result.Values)]
		if rd.leader != nil {
			if writer, found := rd.leader.locks.FindWriter(key, at); found {
				if rd.addPendingValue(writer, key) {
					continue
				}
				rd.leader.waitForRelease(writer, rd.run)
				return
			}
		}
		value, version, result := store.Get(key, at, loaded)
		switch result {
		case storage.Expired:
			rd.fail(wire.Failure_FAILURE_EXPIRED)
			return
		case storage.NeedsLoad:
			rd.loadAhead()
			return
		default:
			rd.addValue(kv.Row{Value: value, Version: version}, result == storage.Found)
		}
	}
	rd.finish()
}

func (rd *read) addValue(row kv.Row, found bool) {
	rd.result.Values = append(rd.result.Values, &plimsollv1.Value{Found: found, Value: row.Value, Version: uint64(row.Version)})
	rd.byteCount += len(row.Value)
}

// loadAhead loads the next key together with those after it.
func (rd *read) loadAhead() {
	if rd.replica.loads.isFull() {
		rd.fail(wire.Failure_FAILURE_OVERLOADED)
		return
	}
	keys := rd.request.Keys[len(rd.result.Values):]
	rd.replica.load(keys[:min(len(keys), maxReadAheadKeyCount)], rd.resume)
}

func (rd *read) fail(failure wire.Failure) { rd.replica.worker.reject(rd.from, rd.request, failure) }

func (rd *read) finish() {
	switch l := rd.leader; {
	case l == nil:
		rd.send()
	case !l.isCurrent():
	case rd.round <= rd.replica.raft.ConfirmedRound():
		rd.send()
	default:
		l.confirmations.reads = append(l.confirmations.reads, rd)
	}
}

func (rd *read) send() { rd.replica.worker.env.Send(rd.from, rd.result) }
