package shard

import (
	"maps"
	"slices"
	"sync"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// HeldSnapshots collects the pinned snapshots that a node's workers can serve. It is safe for concurrent use.
type HeldSnapshots struct {
	mutex    sync.Mutex
	byWorker map[actor.ID][]*wire.HeldSnapshot
}

// List returns the snapshots of all workers. Callers must not modify the elements.
func (h *HeldSnapshots) List() (snapshots []*wire.HeldSnapshot) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, worker := range slices.Sorted(maps.Keys(h.byWorker)) {
		snapshots = append(snapshots, h.byWorker[worker]...)
	}
	return snapshots
}

func (h *HeldSnapshots) setSnapshots(worker actor.ID, snapshots []*wire.HeldSnapshot) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.byWorker == nil {
		h.byWorker = map[actor.ID][]*wire.HeldSnapshot{}
	}
	h.byWorker[worker] = snapshots
}

// publishHeldSnapshots includes those of retired replicas. Unless arePinsSynced, any replica may have any snapshot.
func (w *Worker) publishHeldSnapshots(arePinsSynced bool) {
	var snapshots []*wire.HeldSnapshot
	for _, p := range w.pins.pins {
		snapshot := &wire.HeldSnapshot{Timestamp: p.Timestamp}
		for _, r := range slices.Concat(w.replicas.running, w.replicas.retired) {
			switch {
			case r.snapshots.findHeldSnapshot(p.Timestamp, p.Timeline) != nil:
				snapshot.Shards = append(snapshot.Shards, uint32(r.shard))
			case !arePinsSynced || !r.isClosed && uint64(r.state.Applied()) < p.Timestamp:
				snapshot.PendingShards = append(snapshot.PendingShards, uint32(r.shard))
			}
		}
		snapshots = append(snapshots, snapshot)
	}
	w.config.Stats.Snapshots.setSnapshots(w.config.Actor, snapshots)
}
