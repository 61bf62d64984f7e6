package shard

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

// spoolFormatVersion is the first byte of a page. A wire.DivergedExport follows.
const spoolFormatVersion = 1

// lostSpool keeps the commits of another history on this node's disk until their shard's leader has logged them (H9).
type lostSpool struct {
	env    actor.Env
	disk   storage.Spool
	queues []*spoolQueue
	// pageCount is Stats.SpooledPageCount. It rises before a page is acknowledged, so that no later heartbeat omits the page.
	pageCount *atomic.Int64
	// uncomparedCount is Stats.UncomparedWorkerCount, or nil once it omits this worker.
	uncomparedCount *atomic.Int64
}

// spoolQueue has one shard's pages, and sends them in order. It runs one job at a time.
type spoolQueue struct {
	jobTracker
	disk      storage.Spool
	pageCount *atomic.Int64
	// sequences ascend. lastSequence includes the pages that are delivered or damaged.
	sequences    []uint64
	lastSequence uint64
	// appendedRequests has the ID of the last durable request of each sender.
	appendedRequests map[kv.NodeID]uint64
	// request is the first page once it has been read. It is repeated until it is answered.
	request  *wire.DivergedExport
	nextSend time.Duration
	// leader has answered last, at answeredAt.
	leader     kv.NodeID
	answeredAt time.Duration
}

// restore finds the pages of the shards for which isResponsibleFor is true. It blocks.
func (s *lostSpool) restore(disk storage.Spool, isResponsibleFor func(kv.ShardID) bool) error {
	s.disk = disk
	ids, err := disk.ListSpoolPages()
	for _, id := range ids {
		if isResponsibleFor(id.Shard) {
			q := s.getQueue(id.Shard)
			q.sequences, q.lastSequence = append(q.sequences, id.Sequence), id.Sequence
			s.pageCount.Add(1)
		}
	}
	return err
}

func (s *lostSpool) getQueue(shard kv.ShardID) *spoolQueue {
	if index := slices.IndexFunc(s.queues, func(q *spoolQueue) bool { return q.shard == shard }); index >= 0 {
		return s.queues[index]
	}
	q := &spoolQueue{jobTracker: jobTracker{env: s.env, shard: shard}, disk: s.disk, pageCount: s.pageCount, appendedRequests: map[kv.NodeID]uint64{}}
	s.queues = append(s.queues, q)
	return q
}

// tryAppend calls done once the batches of request are durable. It does nothing while another job runs, so the sender must repeat request.
func (q *spoolQueue) tryAppend(from kv.NodeID, request *wire.DivergedExport, done func()) {
	requestID := request.RequestId
	if q.appendedRequests[from] == requestID {
		done()
		return
	}
	if q.count > 0 {
		return
	}
	q.lastSequence++
	q.pageCount.Add(1)
	id := storage.SpoolPageID{Shard: q.shard, Sequence: q.lastSequence}
	page := EncodeSpoolPage(request.Batches)
	q.run(func() error { return q.disk.WriteSpoolPage(id, page) }, func() {
		q.sequences, q.appendedRequests[from] = append(q.sequences, id.Sequence), requestID
		done()
	})
}

func (q *spoolQueue) getFirstID() storage.SpoolPageID {
	return storage.SpoolPageID{Shard: q.shard, Sequence: q.sequences[0]}
}

// tick sends the first page to the node that has recently answered, or else to all possibleLeaders.
func (q *spoolQueue) tick(possibleLeaders ...uint32) {
	switch {
	case q.count > 0 || len(q.sequences) == 0:
	case q.request == nil:
		q.readFirstPage()
	case q.env.Now() >= q.nextSend:
		q.nextSend = q.env.Now().Truncate(timing.DivergedExportInterval) + timing.DivergedExportInterval
		if q.leader != 0 && q.env.Now()-q.answeredAt < timing.DivergedLeaderSearchInterval {
			possibleLeaders = []uint32{uint32(q.leader)}
		}
		for _, node := range possibleLeaders {
			q.env.Send(kv.NodeID(node), q.request)
		}
	}
}

func (q *spoolQueue) readFirstPage() {
	id := q.getFirstID()
	var request *wire.DivergedExport
	var err error
	q.runInfallible(func() { request, err = ReadSpoolPage(q.disk, id) }, func() {
		switch {
		case errors.Is(err, storage.ErrDamagedSpoolPage):
			q.env.Logger().Error("the commits of a spooled page cannot be exported", "shard", q.shard, "error", err)
			q.sequences = q.sequences[1:]
			q.pageCount.Add(-1)
		case err != nil:
			q.fail(err)
		default:
			request.Shard, request.RequestId, q.request = uint32(q.shard), q.env.Random(), request
		}
	})
}

// EncodeSpoolPage returns the page from which a worker hands batches to their shard's leader.
func EncodeSpoolPage(batches []*wire.LostBatch) []byte {
	return append([]byte{spoolFormatVersion}, wire.Marshal(&wire.DivergedExport{Batches: batches})...)
}

// ReadSpoolPage decodes a page from EncodeSpoolPage.
func ReadSpoolPage(disk storage.Spool, id storage.SpoolPageID) (*wire.DivergedExport, error) {
	page, err := disk.ReadSpoolPage(id)
	if err != nil {
		return nil, err
	}
	if len(page) == 0 || page[0] != spoolFormatVersion {
		return nil, fmt.Errorf("spooled page %d does not have format version %d; it was written by a newer version", id.Sequence, spoolFormatVersion)
	}
	request := &wire.DivergedExport{}
	return request, request.UnmarshalVT(page[1:])
}

func (q *spoolQueue) receiveResult(from kv.NodeID, result *wire.DivergedExportResult) {
	if q.count > 0 || q.request == nil || result.RequestId != q.request.RequestId {
		return
	}
	id := q.getFirstID()
	q.leader, q.answeredAt = from, q.env.Now()
	if q.request, q.sequences = nil, q.sequences[1:]; len(q.sequences) == 0 {
		q.env.Logger().Warn("the shard's leader has logged all spooled commits", "shard", q.shard)
	}
	q.run(func() error { return q.disk.DeleteSpoolPage(id) }, func() { q.pageCount.Add(-1) })
}

// tickSpool waits until the site has chosen a majority. A leader tracks one page per node, so it also waits for this node's divergedExport.
func (s *replicaSet) tickSpool() {
	if s.site.isSplit() {
		return
	}
	for _, q := range s.spool.queues {
		switch r := s.byShard[q.shard]; {
		case r != nil && r.raft.Leader() != 0:
			q.tick(uint32(r.raft.Leader()))
		case r == nil && !s.changing[q.shard] && int(q.shard) < len(s.site.Shards):
			q.tick(s.site.Shards[q.shard].Nodes...)
		}
	}
}
