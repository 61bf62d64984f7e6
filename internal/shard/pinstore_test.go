package shard

import (
	"slices"
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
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

func TestInvalidPinDoesNotReturnFromAnotherWorker(t *testing.T) {
	local, env := newTestShard(t)
	local.site.DeploymentVersion = uint32(version.V4)
	log := memlog.New()
	openStore := func(worker actor.ID) *pinStore {
		log.Sync()
		store := &pinStore{env: env, log: log, site: local.site, worker: worker, listRetiredShards: func() []uint32 { return nil }}
		_, err := store.restore(2)
		requireEqual(t, "the error of restore", err, nil)
		return store
	}
	other := openStore(actor.FirstWorker)
	for id := range uint64(3) {
		other.add(&wire.PinRecord{Id: id, Timestamp: 10, TtlMs: 1000}, 0)
	}
	other.save()
	for id := range uint64(2) {
		rebuilt := openStore(actor.FirstWorker + 1)
		rebuilt.invalidatePins(func(p *pin) bool { return p.Id == id })
		rebuilt.save()
	}
	if records := openStore(actor.FirstWorker + 1).listRecords(); len(records) != 1 || records[0].Id != 2 {
		t.Fatalf("restored the pins %v, expected only pin 2", records)
	}
}

func TestPinStoreBoundsPendingSaves(t *testing.T) {
	local, env := newTestShard(t)
	log := memlog.New()
	store := &pinStore{env: env, log: log, site: local.site, worker: actor.FirstWorker, listRetiredShards: func() []uint32 { return nil }}
	for range 2 * maxPendingSaveCount {
		store.isChanged = true
		store.save()
	}
	requireEqual(t, "the pending saves", log.PendingCount(), maxPendingSaveCount)
	log.Sync()
	store.save()
	requireEqual(t, "the saves of the remaining changes", log.PendingCount(), 1)
}
