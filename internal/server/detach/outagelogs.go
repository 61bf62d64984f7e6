package detach

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

// An outage log has confirmed commits whose rows are on another machine, so no step of a detachment can apply
// them. Its holder spools them instead, and the new deployment merges them into the reconciliation log.

const outagePageBytes = 2 << 20

// addOutageLogs takes the site's newest state, or nil.
func (p *Plan) addOutageLogs(state *wire.SiteState) {
	if p.OutageLogs = state.GetOutageLogs(); len(p.OutageLogs) > 0 {
		p.addConfirmedLoss("%d shards have not caught up from their outage logs, whose commits go to the reconciliation log; "+
			"to keep those live, first run all of the site's nodes until `plimsoll status` shows no outage log, "+
			"which takes `plimsoll promote --force` if the primary is lost", state.CountOutageLogShards())
	}
}

// outageSpooler turns the segments of one disk into spooled pages.
type outageSpooler struct {
	engine       storage.Engine
	lastSequence uint64
	// exportedUpTo is, per shard, the timestamp up to which its replica and the records so far have every commit.
	exportedUpTo []kv.Timestamp
	scratch      wire.Scratch
}

// warnOfUnreadableOutageLogs reads all outage logs of store.
func (report *Report) warnOfUnreadableOutageLogs(store storage.OutageLogStore) error {
	segments, err := store.ListOutageSegments()
	for _, segment := range segments {
		unreadBytes := segment.ByteCount
		err = errors.Join(err, store.ReadOutageRecords(segment.OutageSegmentID, 0, func(record []byte) bool {
			unreadBytes -= int64(len(record) + storage.OutageRecordOverheadBytes)
			return true
		}))
		if unreadBytes > 0 {
			report.addWarning("%d bytes of its outage log of shard %d are torn or damaged, so their commits are not exported", unreadBytes, segment.Shard)
		}
	}
	return err
}

// listUnusablePages returns the spooled pages that are damaged or from a second majority.
// The others are the outage logs of an earlier detachment, which the new deployment must still merge.
func listUnusablePages(spool storage.Spool) (unusable []storage.SpoolPageID, err error) {
	ids, err := spool.ListSpoolPages()
	for _, id := range ids {
		page, readErr := shard.ReadSpoolPage(spool, id)
		if readErr != nil && !errors.Is(readErr, storage.ErrDamagedSpoolPage) {
			return nil, readErr
		}
		if readErr != nil || slices.ContainsFunc(page.Batches, (*wire.LostBatch).GetDiverged) {
			unusable = append(unusable, id)
		}
	}
	return unusable, err
}

// spoolOutageLogs appends the outage logs of engine to its spool, and deletes them.
func (p *Plan) spoolOutageLogs(engine storage.Engine) error {
	pages, err := engine.ListSpoolPages()
	if err != nil {
		return err
	}
	spooler := outageSpooler{engine: engine, scratch: wire.Scratch{Version: version.V4}}
	for _, shard := range p.Shards {
		spooler.exportedUpTo = append(spooler.exportedUpTo, shard.CompleteUpTo)
	}
	for _, page := range pages {
		spooler.lastSequence = max(spooler.lastSequence, page.Sequence)
	}
	segments, err := engine.ListOutageSegments()
	for _, segment := range segments {
		if index := slices.IndexFunc(p.OutageLogs, func(log *wire.OutageLog) bool { return log.Id == segment.LogID }); index >= 0 {
			liveUpTo := cmp.Or(uint64(min(p.Cut, p.Shards[segment.Shard].CompleteUpTo)), p.OutageLogs[index].Start)
			if err := spooler.spoolSegment(segment.OutageSegmentID, liveUpTo); err != nil {
				return fmt.Errorf("export the outage log of shard %d: %w", segment.Shard, err)
			}
		}
		err = errors.Join(err, engine.DeleteOutageSegment(segment.OutageSegmentID))
	}
	return err
}

func (s *outageSpooler) spoolSegment(id storage.OutageSegmentID, liveUpTo uint64) (err error) {
	var page []*wire.LostBatch
	byteCount := 0
	writePage := func() {
		s.lastSequence++
		err = s.engine.WriteSpoolPage(storage.SpoolPageID{Shard: id.Shard, Sequence: s.lastSequence}, shard.EncodeSpoolPage(page))
		page, byteCount = nil, 0
	}
	readErr := s.engine.ReadOutageRecords(id, 0, func(record []byte) bool {
		batch := &wire.ChangeBatch{}
		if err = batch.UnmarshalVT(record); err != nil {
			return false
		}
		if end := &s.exportedUpTo[id.Shard]; kv.Timestamp(batch.After) <= *end {
			*end = max(*end, kv.Timestamp(batch.UpTo))
		} else {
			err = batch.MarkReadsUncheckable(&s.scratch)
		}
		if err == nil && len(batch.Commits) > 0 && batch.UpTo > liveUpTo {
			batch.History = nil
			page = append(page, &wire.LostBatch{ForkTimestamp: liveUpTo, Batch: batch, FromStandby: true})
			if byteCount += len(record); byteCount >= outagePageBytes {
				writePage()
			}
		}
		return err == nil
	})
	if err == nil && len(page) > 0 {
		writePage()
	}
	return errors.Join(readErr, err)
}
