package outagelog

import (
	"errors"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

const (
	// PageBytes is the size after which a wire.OutageLogPage ends.
	PageBytes = 512 << 10
	// A segment ends at 1/segmentsPerLog of the node's logs, within these bounds. Space is freed in whole segments.
	minSegmentBytes, maxSegmentBytes = 16 << 10, 64 << 20
	segmentsPerLog                   = 256
	// maxDeletionCount bounds the segments that one job deletes, because no batch is synced meanwhile.
	maxDeletionCount = 4
)

// batchEnd describes a log that ends with one batch. Only timestamp is set at the start of the log.
type batchEnd struct {
	timestamp kv.Timestamp
	digest    uint64
	// These are from before and after the issue of timestamp.
	earliestWallTime, wallTime int64
	history                    *wire.History
}

func newBatchEnd(batch *wire.ChangeBatch) batchEnd {
	return batchEnd{kv.Timestamp(batch.UpTo), batch.UpToDigest, batch.EarliestWallTime, batch.WallTime, batch.History}
}

// readCursor is an offset in a segment, before which no batch ends above timestamp.
type readCursor struct {
	segment   storage.OutageSegmentID
	offset    int64
	timestamp kv.Timestamp
}

// segmentedLog stores the batches of one outage log. It runs one job at a time.
type segmentedLog struct {
	env       actor.Env
	store     storage.OutageLogStore
	usedBytes *atomic.Int64
	shard     kv.ShardID
	id        uint64

	segments []storage.OutageSegment
	// mayExtendSegment is false until this process has written the last segment, whose end may otherwise be torn.
	mayExtendSegment bool
	// synced and appended are zero until the log is loaded.
	synced, appended batchEnd
	unsynced         []*wire.ChangeBatch
	// syncedEnds is for takeSyncedEnds.
	syncedEnds []batchEnd
	nextSync   time.Duration
	// isBroken means that the log takes no further batch.
	isBroken     bool
	isJobRunning bool

	// request is the newest unanswered one, from the node requester, or nil.
	request      *wire.OutageLogRequest
	requester    kv.NodeID
	cursor       readCursor
	releasedUpTo kv.Timestamp
}

func (l *segmentedLog) addStoredSegment(segment storage.OutageSegment) {
	l.segments = append(l.segments, segment)
	l.usedBytes.Add(segment.ByteCount)
}

func (l *segmentedLog) isLoaded() bool { return l.synced.timestamp != 0 }

func (l *segmentedLog) isDeleted() bool { return len(l.segments) == 0 && !l.isJobRunning }

// runJob only logs an error, because another node can continue the log. The store stops the node after a failed sync.
func (l *segmentedLog) runJob(action string, job func() error, done func(err error)) {
	var err error
	l.isJobRunning = true
	l.env.Go(func() { err = job() }, func() {
		if l.isJobRunning = false; err != nil {
			l.env.Logger().Error("cannot "+action+" an outage log", "shard", l.shard, "error", err)
		}
		done(err)
		l.startNextJob()
	})
}

// readBatches visits the batches of a segment from cursor on, each with the cursor before it. It blocks.
func (l *segmentedLog) readBatches(cursor readCursor, visit func(readCursor, *wire.ChangeBatch) bool) error {
	var decodeErr error
	err := l.store.ReadOutageRecords(cursor.segment, cursor.offset, func(record []byte) bool {
		batch := &wire.ChangeBatch{}
		if decodeErr = batch.UnmarshalVT(record); decodeErr != nil || !visit(cursor, batch) {
			return false
		}
		cursor.offset, cursor.timestamp = cursor.offset+int64(len(record)+storage.OutageRecordOverheadBytes), kv.Timestamp(batch.UpTo)
		return true
	})
	return errors.Join(err, decodeErr)
}

// startLoad finds the end of a log that begins at start.
func (l *segmentedLog) startLoad(start kv.Timestamp) {
	if l.isJobRunning {
		return
	}
	end, segments := batchEnd{timestamp: start}, slices.Clone(l.segments)
	l.runJob("open", func() error {
		for _, segment := range slices.Backward(segments) {
			// The last sync of the previous process may have failed, or never begun. It had synced all earlier segments.
			if err := l.store.RewriteOutageSegment(segment.OutageSegmentID); err != nil {
				end.timestamp = segment.After
				return err
			}
			err := l.readBatches(readCursor{segment: segment.OutageSegmentID}, func(_ readCursor, batch *wire.ChangeBatch) bool {
				end = newBatchEnd(batch)
				return true
			})
			if err != nil || end.timestamp != start {
				return err
			}
		}
		return nil
	}, func(err error) { l.synced, l.appended, l.isBroken = end, end, l.isBroken || err != nil })
}

func (l *segmentedLog) appendBatch(batch *wire.ChangeBatch) {
	if !l.isBroken {
		l.unsynced, l.appended = append(l.unsynced, batch), newBatchEnd(batch)
	}
}

// takeSyncedEnds returns the ends of the batches that have been synced since the last call.
func (l *segmentedLog) takeSyncedEnds() (ends []batchEnd) {
	ends, l.syncedEnds = l.syncedEnds, nil
	return ends
}

func (l *segmentedLog) requestPage(from kv.NodeID, request *wire.OutageLogRequest) {
	l.requester, l.request, l.releasedUpTo = from, request, max(l.releasedUpTo, kv.Timestamp(request.ReleasedUpTo))
	l.startNextJob()
}

func (l *segmentedLog) deleteAll() {
	l.isBroken, l.unsynced, l.request, l.releasedUpTo = true, nil, nil, kv.MaxTimestamp
	l.startNextJob()
}

// countSegmentsUpTo returns the number of segments that start at or below timestamp.
func (l *segmentedLog) countSegmentsUpTo(timestamp kv.Timestamp) int {
	return sort.Search(len(l.segments), func(index int) bool { return l.segments[index].After > timestamp })
}

func (l *segmentedLog) startNextJob() {
	releasedCount := l.countSegmentsUpTo(l.releasedUpTo)
	if l.releasedUpTo != kv.MaxTimestamp {
		releasedCount--
	}
	switch {
	case l.isJobRunning:
	case len(l.unsynced) > 0 && l.env.Now() >= l.nextSync:
		l.startSync()
	case releasedCount > 0:
		l.startDeletion(min(releasedCount, maxDeletionCount))
	case l.request != nil:
		l.startRead()
	}
}

// selectSegment returns the segment for the batches after the synced ones, which is the last in the list.
func (l *segmentedLog) selectSegment() storage.OutageSegment {
	if count := len(l.segments); count > 0 {
		last := l.segments[count-1]
		if l.mayExtendSegment && last.ByteCount < min(max(l.usedBytes.Load()/segmentsPerLog, minSegmentBytes), maxSegmentBytes) {
			return last
		}
	}
	// A crash can leave a segment without a whole record.
	for len(l.segments) > 0 && l.segments[len(l.segments)-1].After >= l.synced.timestamp {
		l.usedBytes.Add(-l.segments[len(l.segments)-1].ByteCount)
		l.segments = l.segments[:len(l.segments)-1]
	}
	next := storage.OutageSegment{OutageSegmentID: storage.OutageSegmentID{Shard: l.shard, LogID: l.id, After: l.synced.timestamp}}
	l.segments, l.mayExtendSegment = append(l.segments, next), true
	return next
}

func (l *segmentedLog) startSync() {
	batches, segment, byteCount := l.unsynced, l.selectSegment(), int64(0)
	l.unsynced = nil
	l.runJob("write", func() error {
		records := make([][]byte, len(batches))
		for index, batch := range batches {
			records[index] = wire.Marshal(batch)
			byteCount += int64(len(records[index]) + storage.OutageRecordOverheadBytes)
		}
		return l.store.AppendOutageRecords(segment, records)
	}, func(err error) {
		// Counting from the end of the sync leaves time for reads on a slow disk.
		l.nextSync = l.env.Now().Truncate(timing.OutageLogSyncInterval) + timing.OutageLogSyncInterval
		l.segments[len(l.segments)-1].ByteCount += byteCount
		if l.usedBytes.Add(byteCount); err != nil {
			l.isBroken, l.unsynced = true, nil
			return
		}
		for _, batch := range batches {
			l.synced = newBatchEnd(batch)
			l.syncedEnds = append(l.syncedEnds, l.synced)
		}
	})
}

func (l *segmentedLog) startDeletion(count int) {
	deleted := slices.Clone(l.segments[:count])
	l.segments = l.segments[count:]
	l.runJob("delete", func() (err error) {
		for _, segment := range deleted {
			err = errors.Join(err, l.store.DeleteOutageSegment(segment.OutageSegmentID))
			l.usedBytes.Add(-segment.ByteCount)
		}
		return err
	}, func(error) {})
}

func (l *segmentedLog) startRead() {
	after, requester := kv.Timestamp(l.request.After), l.requester
	l.request = nil
	page, byteCount := &wire.OutageLogPage{Shard: uint32(l.shard), LogId: l.id, After: uint64(after)}, 0
	count := l.countSegmentsUpTo(after)
	if count == 0 {
		l.env.Send(requester, page)
		return
	}
	cursor := l.cursor
	if segment := l.segments[count-1].OutageSegmentID; cursor.segment != segment || cursor.timestamp > after {
		cursor = readCursor{segment: segment}
	}
	// Segments can be as small as one sync, and a replica reads one page per sync of its own log.
	starts := []readCursor{cursor}
	for _, segment := range l.segments[count:min(len(l.segments), count+PageBytes/minSegmentBytes)] {
		starts = append(starts, readCursor{segment: segment.OutageSegmentID})
	}
	addBatch := func(before readCursor, batch *wire.ChangeBatch) bool {
		if kv.Timestamp(batch.UpTo) <= after {
			return true
		}
		// The replica uses only the part of the page that the cut has passed, and then asks again.
		if len(page.Batches) == 0 {
			cursor = before
		}
		page.Batches, byteCount = append(page.Batches, batch), byteCount+batch.SizeVT()
		return byteCount < PageBytes
	}
	l.runJob("read", func() error {
		for _, start := range starts {
			if err := l.readBatches(start, addBatch); err != nil || byteCount >= PageBytes {
				return err
			}
		}
		return nil
	}, func(error) {
		// A replica asks only for batches below the cut, so an empty page proves their loss.
		l.cursor = cursor
		l.env.Send(requester, page)
	})
}
