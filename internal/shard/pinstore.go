package shard

import (
	"fmt"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

const (
	storedPinsFormatVersion = 1
	// maxWorkerCount is the limit of budgets.worker_count.
	maxWorkerCount = 256
)

func formatPinsKey(worker actor.ID) string { return fmt.Sprintf("pins/%d", worker-actor.FirstWorker) }

// ListPins returns the worker's pins. The records are immutable.
func (w *Worker) ListPins() []*wire.PinRecord { return w.pins.listRecords() }

// ReleasePins removes the pins that have one of ids, and returns them.
func (w *Worker) ReleasePins(ids []uint64) []*wire.PinRecord {
	released := slices.DeleteFunc(w.pins.listRecords(), func(record *wire.PinRecord) bool { return !slices.Contains(ids, record.Id) })
	w.pins.removeFunc(func(p *pin) bool { return slices.Contains(released, p.PinRecord) })
	w.savePins()
	return released
}

// savePins writes the pins to the log's metadata if they have changed. A renewal
// writes nothing, because a restart gives every pin its whole TTL again.
func (w *Worker) savePins() {
	if !w.pins.isChanged || !w.site.Allows(version.V2) {
		return
	}
	w.pins.isChanged = false
	stored := &wire.StoredPins{FormatVersion: storedPinsFormatVersion, Pins: w.pins.listRecords()}
	for _, r := range w.retired {
		stored.RetiredShards = append(stored.RetiredShards, uint32(r.shard))
	}
	metadata := []wal.Metadata{{Key: formatPinsKey(w.config.Actor), Value: wire.Marshal(stored)}}
	for _, key := range w.obsoletePinKeys {
		metadata = append(metadata, wal.Metadata{Key: key})
	}
	w.obsoletePinKeys = nil
	w.log.Append(wal.Batch{Metadata: metadata}, nil)
}

// restorePins reads the pins of all workers, because their number may have changed, and opens the retired replicas. It blocks.
func (w *Worker) restorePins() error {
	var retiredShards []uint32
	for index := range maxWorkerCount {
		key, stored := formatPinsKey(actor.FirstWorker+actor.ID(index)), &wire.StoredPins{}
		value := w.log.GetMetadata(key)
		if err := stored.UnmarshalVT(value); err != nil {
			return fmt.Errorf("decode %s: %w", key, err)
		}
		if stored.FormatVersion > storedPinsFormatVersion {
			return fmt.Errorf("%s has format version %d, but this binary supports at most %d", key, stored.FormatVersion, storedPinsFormatVersion)
		}
		if value != nil && index >= w.config.WorkerCount {
			w.obsoletePinKeys = append(w.obsoletePinKeys, key)
		}
		for _, record := range stored.Pins {
			if w.pins.find(record.Id, record.Timestamp) == nil {
				w.pins.add(record, w.env.Now())
			}
		}
		retiredShards = append(retiredShards, stored.RetiredShards...)
	}
	slices.Sort(retiredShards)
	for _, shard := range slices.Compact(retiredShards) {
		if err := w.restoreRetiredReplica(kv.ShardID(shard)); err != nil {
			return fmt.Errorf("open the pinned snapshots of shard %d: %w", shard, err)
		}
	}
	return nil
}
