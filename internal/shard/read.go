package shard

import (
	"time"

	"github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

const defaultReadBytes = 4 << 20

// readServer has what the reads of one replica need, whether or not it leads.
type readServer struct {
	*localShard
	loads *loadQueue
	scans scanBatcher
	// The worker's replicas share the remaining fields.
	responder *responder
	slowReads slowReads
	sizeHints sizeHints
}

// read is a wire.Read in progress.
type read struct {
	server *readServer
	// leader is nil for a read that no undecided write can affect.
	leader *primaryLeader
	// round must be confirmed before the result is sent. Zero needs no confirmation.
	round uint64
	// finishTime is when the wait for round began.
	finishTime time.Duration
	// at is the timestamp of the snapshot.
	at               kv.Timestamp
	hasExtendedLimit bool
	// isSlow means that the read has been added to slowReads.
	isSlow         bool
	hasMetLargeRow bool
	// isConsumed is the result of responder.sendReadResult. request is invalid once it is set.
	isConsumed bool
	// relayedLock is the request for the locks of a relayed read (C8), or nil.
	relayedLock *wire.Lock

	from      kv.NodeID
	request   *wire.Read
	result    *readResult
	byteCount int
}

// readResult is a wire.ReadResult with the memory of its first value. It outlives its read.
type readResult struct {
	wire.ReadResult
	firstValue  plimsollv1.Value
	firstValues [1]*plimsollv1.Value
}

func (result *readResult) appendValue(row kv.Row, found bool) {
	value := &result.firstValue
	if len(result.Values) == 0 {
		result.Values = result.firstValues[:0]
	} else {
		value = new(plimsollv1.Value)
	}
	value.Found, value.Value, value.Version = found, row.Value, uint64(row.Version)
	result.Values = append(result.Values, value)
}

func (s *readServer) newRead(from kv.NodeID, request *wire.Read, l *primaryLeader) *read {
	rd := s.responder.spareRead
	if s.responder.spareRead = nil; rd == nil {
		rd = &read{result: new(readResult)}
	}
	rd.server, rd.leader, rd.at, rd.from, rd.request = s, l, kv.Timestamp(request.Timestamp), from, request
	rd.result.Shard, rd.result.RequestId = request.Shard, request.RequestId
	return rd
}

// receiveRead keeps the memory of a read that has not waited and whose result has been consumed, since nothing refers to that.
func (l *primaryLeader) receiveRead(from kv.NodeID, request *wire.Read) {
	rd := l.reads.newRead(from, request, l)
	if rd.serveAsLeader(l.confirmations.requestRound(request)); rd.isConsumed && !rd.isSlow {
		*rd, *rd.result = read{result: rd.result}, readResult{}
		l.reads.responder.spareRead = rd
	}
}

// serveAsLeader serves a strictly serializable read. It raises maxTimestamp so that
// no later vote is at or below the read, and waits for the earlier votes and for
// round, which confirms that no other leader could have voted below it.
func (rd *read) serveAsLeader(round uint64) {
	l, request := rd.leader, rd.request
	if failure := l.checkRead(request); failure != wire.Failure_FAILURE_NONE {
		rd.fail(failure)
		return
	}
	rd.round, l.maxTimestamp = round, max(l.maxTimestamp, rd.at)
	switch isBound := request.FetchSequence != 0; {
	case isBound && request.PendingFetch != 0:
		rd.startDirect()
	case isBound:
		rd.chooseTimestamp(request.Keys, l.maxTimestamp)
	case request.PendingFetch != 0:
		rd.reportFetchTimestamp()
	default:
		rd.run()
	}
}

func (l *primaryLeader) checkRead(request *wire.Read) wire.Failure {
	switch {
	case !l.isInRole(wire.Role_ROLE_PRIMARY) || !l.isOnTimeline(request.Timeline):
		return wire.Failure_FAILURE_WRONG_MODE
	case l.waiters.count+len(l.confirmations.reads) >= maxWaiterCount:
		return wire.Failure_FAILURE_OVERLOADED
	case !l.acceptsToken(request.LeaderToken):
		return wire.Failure_FAILURE_CONFLICT
	}
	return wire.Failure_FAILURE_NONE
}

func (rd *read) run() { rd.resume(nil) }

// isAbandoned reports whether the read will never be answered.
func (rd *read) isAbandoned() bool {
	return rd.server.isClosed || rd.leader != nil && !rd.leader.isCurrent()
}

// markSlow precedes a wait for the disk or for a lock.
func (rd *read) markSlow() {
	rd.server.slowReads.add(rd, rd.server.env.Now()+timing.SlowReadLifetime)
}

// waitForWriter calls resume after writer has published its writes or released its locks, or refuses the read.
func (rd *read) waitForWriter(writer *transaction, resume func()) {
	if waiters := &rd.leader.waiters; waiters.hasCapacityFor(writer) {
		waiters.waitForRelease(writer, resume)
	} else {
		rd.fail(wire.Failure_FAILURE_OVERLOADED)
	}
}

func (rd *read) resume(loaded *storage.Load) {
	switch {
	case rd.isAbandoned():
		rd.server.slowReads.remove(rd)
	case !rd.server.isOnTimeline(rd.request.Timeline):
		rd.fail(wire.Failure_FAILURE_WRONG_MODE)
	case rd.request.Check != nil:
		rd.check(loaded)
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

// isFull reports whether the result has reached its byte limit.
func (rd *read) isFull() bool { return rd.byteCount >= rd.getByteLimit() || rd.result.NextBytes > 0 }

// excludeIfTooLarge ends the result if a strict byte limit leaves no room for byteCount more bytes.
func (rd *read) excludeIfTooLarge(byteCount int) bool {
	if rd.request.StrictByteLimit && rd.byteCount+byteCount > rd.getByteLimit() {
		rd.result.NextBytes = uint32(byteCount)
	}
	return rd.result.NextBytes > 0
}

// get continues with the first key that has no value yet.
func (rd *read) get(loaded *storage.Load) {
	store, at := rd.server.store, rd.at
	for len(rd.result.Values) < len(rd.request.Keys) && !rd.isFull() {
		key := rd.request.Keys[len(rd.result.Values)]
		if rd.leader != nil {
			if writer, found := rd.leader.locks.FindWriter(key, at); found {
				if rd.addPendingValue(writer, key) {
					continue
				}
				rd.markSlow()
				rd.waitForWriter(writer, rd.run)
				return
			}
		}
		value, version, result := store.Get(key, at, loaded)
		switch result {
		case storage.Expired:
			rd.fail(wire.Failure_FAILURE_EXPIRED)
			return
		case storage.NeedsLoad:
			if !rd.excludeIfTooLarge(rd.estimateValueBytes(key, loaded)) {
				rd.loadAhead()
				return
			}
		default:
			rd.server.sizeHints.record(key, len(value))
			rd.addValue(kv.Row{Value: value, Version: version}, result == storage.Found)
		}
	}
	rd.finish()
}

// estimateValueBytes returns zero unless the value of key is known to be large. loaded may be nil.
func (rd *read) estimateValueBytes(key []byte, loaded *storage.Load) int {
	hints := rd.server.sizeHints
	if row, isSkipped := rd.server.store.FindSkippedRow(key, loaded); isSkipped {
		hints.record(key, row.ValueBytes)
	}
	return hints.get(key)
}

// addValue answers the next key, unless that would exceed a strict byte limit.
func (rd *read) addValue(row kv.Row, found bool) {
	if rd.excludeIfTooLarge(len(row.Value)) {
		return
	}
	rd.result.appendValue(row, found)
	rd.byteCount += len(row.Value)
}

func (rd *read) fail(failure wire.Failure) {
	rd.server.slowReads.remove(rd)
	rd.server.responder.reject(rd.from, rd.request, failure)
}

func (rd *read) finish() {
	if rd.leader != nil {
		rd.server.rates.readCount++
		rd.markUnconfirmedRows()
	}
	switch l := rd.leader; {
	case l == nil:
		rd.send()
	case !l.isCurrent():
		rd.server.slowReads.remove(rd)
	case rd.relayedLock != nil && rd.result.HasPendingWrites:
		l.holdUntilCommitted(rd)
	case rd.round <= rd.server.raft.ConfirmedRound():
		rd.send()
	default:
		rd.finishTime, l.confirmations.reads = l.env.Now(), append(l.confirmations.reads, rd)
		l.flushTask.schedule()
	}
}

func (rd *read) send() {
	if rd.relayedLock != nil && rd.isSlow {
		// A repeat of the request may cross the result.
		rd.server.slowReads.add(rd, rd.server.env.Now()+timing.RequestRetransmitTimeout/2)
	} else {
		rd.server.slowReads.remove(rd)
	}
	rd.isConsumed = rd.server.responder.sendReadResult(rd.from, &rd.result.ReadResult)
}
