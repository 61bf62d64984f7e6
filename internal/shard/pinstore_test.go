package shard

import (
	"slices"
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal/memlog"
)

func TestPinStoreTakesOverPinsOfRemovedWorker(t *testing.T) {
	local, env := newTestShard(t)
	log := memlog.New()
	open := func(worker actor.ID) *pinStore {
		return &pinStore{env: env, log: log, site: local.site, worker: worker, listRetiredShards: func() []uint32 { return []uint32{7} }}
	}
	removed, remaining := open(actor.FirstWorker+1), open(actor.FirstWorker)
	removed.add(&wire.PinRecord{Id: 1, Timestamp: 10, TtlMs: 1000}, 0)
	removed.save()
	log.Sync()
	retiredShards, err := remaining.restore(1)
	if err != nil || !slices.Equal(retiredShards, []uint32{7}) || remaining.find(1, 10) == nil {
		t.Fatalf("restored the pins %v and the shards %v with the error %v, expected pin 1 and shard 7", remaining.listRecords(), retiredShards, err)
	}
	remaining.save()
	log.Sync()
	requireEqual(t, "the size of the removed worker's metadata", len(log.GetMetadata(formatPinsKey(removed.worker))), 0)
}
