// Package outagelog keeps the change batches of standby shards whose only replica is down or catching up.
//
// The control group names each log and its holder in the site's state. The holder subscribes to the
// shard's change stream in place of the replica, and later serves the batches to it.
//
// Invariants:
//   - Acknowledgments and reports cover only synced batches.
//   - A log is continued only if it reaches the cut. Below the cut it has exactly the batches that a digest vector has matched (O1).
//   - A log holds one window of batches in memory, and one page for the replica.
package outagelog

import (
	"slices"
	"sync/atomic"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

// Config describes the Holder of one worker.
type Config struct {
	Node             kv.NodeID
	Store            storage.OutageLogStore
	IsResponsibleFor func(kv.ShardID) bool
	// UsedBytes is the size of the logs of all the node's workers. No batch is requested at or above BudgetBytes.
	UsedBytes   *atomic.Int64
	BudgetBytes int64
}

// Site is what the worker knows at one tick.
type Site struct {
	State *wire.SiteState
	// IsStateConfirmed is set by wire.StateConfirmed.
	IsStateConfirmed bool
	// Cut is zero while it is unknown.
	Cut          kv.Timestamp
	PrimaryNodes []kv.NodeID
	// IsDiskSpaceLow restricts the primary to deletes, and IsDiskFull closes the window.
	IsDiskSpaceLow, IsDiskFull bool
}

// Holder runs the outage logs of one worker's shards.
type Holder struct {
	env    actor.Env
	config Config
	logs   []*heldLog
	// stateVersion is that of the last state whose logs were added.
	stateVersion uint64
}

// heldLog is a log that the state names, or whose segments remain to be deleted.
type heldLog struct {
	*segmentedLog
	// subscriber is nil unless the log is its shard's last one.
	subscriber *subscriber
}

// NewHolder lists the stored logs. It blocks.
func NewHolder(env actor.Env, config Config) (*Holder, error) {
	h := &Holder{env: env, config: config}
	segments, err := config.Store.ListOutageSegments()
	for _, segment := range segments {
		if config.IsResponsibleFor(segment.Shard) {
			h.findOrAddLog(segment.Shard, segment.LogID).addStoredSegment(segment)
		}
	}
	return h, err
}

func (h *Holder) findLog(matches func(*heldLog) bool) *heldLog {
	if index := slices.IndexFunc(h.logs, matches); index >= 0 {
		return h.logs[index]
	}
	return nil
}

func (h *Holder) findOrAddLog(shard kv.ShardID, id uint64) *heldLog {
	log := h.findLog(func(log *heldLog) bool { return log.id == id })
	if log == nil {
		log = &heldLog{segmentedLog: &segmentedLog{env: h.env, store: h.config.Store, usedBytes: h.config.UsedBytes, shard: shard, id: id}}
		h.logs = append(h.logs, log)
	}
	return log
}

// Tick follows the site's state, and syncs, acknowledges and reports the batches.
func (h *Holder) Tick(site Site) {
	if site.State.Version != h.stateVersion {
		h.stateVersion = site.State.Version
		for _, assigned := range site.State.OutageLogs {
			if shard := kv.ShardID(assigned.Shard); kv.NodeID(assigned.Holder) == h.config.Node && h.config.IsResponsibleFor(shard) {
				h.findOrAddLog(shard, assigned.Id)
			}
		}
	}
	h.logs = slices.DeleteFunc(h.logs, func(log *heldLog) bool { return !h.tickLog(log, site) })
}

// tickLog returns false once log has been deleted.
func (h *Holder) tickLog(log *heldLog, site Site) bool {
	assigned := site.State.ListOutageLogs(log.shard)
	index := slices.IndexFunc(assigned, func(other *wire.OutageLog) bool { return other.Id == log.id })
	if index < 0 {
		if log.subscriber = nil; site.IsStateConfirmed {
			log.deleteAll()
		}
		return !log.isDeleted()
	}
	isOpen := index == len(assigned)-1 && site.State.Mode.Role == wire.Role_ROLE_STANDBY && site.State.FindMember(uint32(h.config.Node)) != nil
	switch {
	case !log.isLoaded():
		log.startLoad(kv.Timestamp(assigned[index].Start))
	case !isOpen:
		log.subscriber = nil
	case site.Cut != 0:
		if log.subscriber == nil {
			log.subscriber = newSubscriber(log.segmentedLog, site.State.Mode.Timeline, assigned[index].StartProof)
		}
		usedBytes := h.config.UsedBytes.Load()
		log.subscriber.tick(site, usedBytes, site.IsDiskFull || usedBytes >= h.config.BudgetBytes)
	}
	log.startNextJob()
	return true
}

// ReceiveBatch appends batch if it continues an open log.
func (h *Holder) ReceiveBatch(from kv.NodeID, batch *wire.ChangeBatch) {
	if log := h.findLog(func(log *heldLog) bool { return log.shard == kv.ShardID(batch.Shard) && log.subscriber != nil }); log != nil {
		log.subscriber.receiveBatch(from, batch)
	}
}

// ReceiveRequest serves a page to the replica on node from.
func (h *Holder) ReceiveRequest(from kv.NodeID, request *wire.OutageLogRequest) {
	if log := h.findLog(func(log *heldLog) bool { return log.id == request.LogId }); log != nil {
		log.requestPage(from, request)
	}
}
