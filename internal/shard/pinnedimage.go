package shard

import (
	"errors"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

// OpenPinnedImage returns the image of a pinned snapshot of shard. If that needs a checkpoint,
// it requests one from all replicas of the worker, whose images the caller is about to read too.
func (w *Worker) OpenPinnedImage(shard kv.ShardID, pinID, timestamp uint64) (*storage.PinnedImage, error) {
	for _, r := range slices.Concat(w.replicas.running, w.replicas.retired) {
		if r.shard != shard {
			continue
		}
		r.snapshots.syncPins()
		index := slices.IndexFunc(r.snapshots.held, func(held heldSnapshot) bool { return held.pin.Id == pinID && held.pin.Timestamp == timestamp })
		if index < 0 {
			continue
		}
		image, err := r.snapshots.held[index].snapshot.OpenImage()
		for _, other := range w.replicas.running {
			if errors.Is(err, storage.ErrImagePending) && other.store.CheckpointTimestamp() < kv.Timestamp(timestamp) {
				other.checkpoints.isRequested = true
			}
		}
		return image, err
	}
	return nil, storage.ErrUnpinned
}
