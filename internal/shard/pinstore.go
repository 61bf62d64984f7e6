package shard

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

const (
	storedPinsFormatVersion = 1
	// maxWorkerCount is the limit of budgets.worker_count.
	maxWorkerCount = 256
	// maxPendingSaveCount bounds the copies of the pins that wait for a stalled log.
	maxPendingSaveCount = 64
)

// pinStore is a pinTable that survives restarts.
type pinStore struct {
	pinTable
	env    actor.Env
	log    wal.Log
	site   *siteView
	worker actor.ID
	// listRetiredShards returns the shards whose bases are kept only for their snapshots.
	listRetiredShards func() []uint32
	// obsoleteKeys are the metadata keys of workers that this node no longer has.
	obsoleteKeys []string
	// invalidPins are the latest that invalidatePins has removed, the oldest first.
	invalidPins []*wire.PinRecord
	// isWithdrawn is as in wire.Liveness.
	isWithdrawn bool
	// checkedAt is the time of the last expirePins.
	checkedAt time.Duration
	// pendingSaveCount is decremented on the log's goroutine.
	pendingSaveCount atomic.Int32
}

func formatPinsKey(worker actor.ID) string { return fmt.Sprintf("pins/%d", worker-actor.FirstWorker) }

func formatInvalidPinsKey(worker actor.ID) string { return formatPinsKey(worker) + "/invalid" }

// invalidatePins removes the pins whose state a replica of this worker no longer has, and records that.
//
// Another worker keeps its copy of such a pin. After a restart, this one would take that copy
// over, and serve the snapshot from the rows that another history has at its timestamp.
func (s *pinStore) invalidatePins(isInvalid func(*pin) bool) {
	if !slices.ContainsFunc(s.pins, isInvalid) {
		return
	}
	for _, p := range s.pins {
		if isInvalid(p) {
			s.invalidPins = append(s.invalidPins[max(len(s.invalidPins)+1-maxEndedPinCount, 0):], &wire.PinRecord{Id: p.Id, Timestamp: p.Timestamp})
		}
	}
	s.removeFunc(isInvalid)
	stored := &wire.StoredPins{FormatVersion: storedPinsFormatVersion, Pins: s.invalidPins}
	s.log.Append(wal.Batch{Metadata: []wal.Metadata{{Key: formatInvalidPinsKey(s.worker), Value: wire.Marshal(stored)}}}, nil)
}

func (s *pinStore) loadPins(key string) (*wire.StoredPins, error) {
	stored := &wire.StoredPins{}
	if err := stored.UnmarshalVT(s.log.GetMetadata(key)); err != nil {
		return nil, fmt.Errorf("decode %s: %w", key, err)
	}
	if stored.FormatVersion > storedPinsFormatVersion {
		return nil, fmt.Errorf("%s has format version %d, but this binary supports at most %d", key, stored.FormatVersion, storedPinsFormatVersion)
	}
	return stored, nil
}

// restoreInvalidPins returns those of all workers.
func (s *pinStore) restoreInvalidPins() (records []*wire.PinRecord, err error) {
	for index := range maxWorkerCount {
		worker := actor.FirstWorker + actor.ID(index)
		stored, err := s.loadPins(formatInvalidPinsKey(worker))
		if err != nil {
			return nil, err
		}
		if records = append(records, stored.Pins...); worker == s.worker {
			s.invalidPins = stored.Pins
		}
	}
	return records, nil
}

// save writes the pins to the log's metadata if they have changed. A renewal
// writes nothing, because a restart gives every pin its whole TTL again.
func (s *pinStore) save() {
	if !s.isChanged || s.pendingSaveCount.Load() >= maxPendingSaveCount {
		return
	}
	s.isChanged = false
	s.pendingSaveCount.Add(1)
	stored := &wire.StoredPins{FormatVersion: storedPinsFormatVersion, Pins: s.listRecords(), RetiredShards: s.listRetiredShards()}
	metadata := []wal.Metadata{{Key: formatPinsKey(s.worker), Value: wire.Marshal(stored)}}
	for _, key := range s.obsoleteKeys {
		metadata = append(metadata, wal.Metadata{Key: key})
	}
	s.obsoleteKeys = nil
	s.log.Append(wal.Batch{Metadata: metadata}, func() { s.pendingSaveCount.Add(-1) })
}

// restore reads the pins of all workers, because their number may have changed.
func (s *pinStore) restore(workerCount int) (retiredShards []uint32, err error) {
	invalidPins, err := s.restoreInvalidPins()
	if err != nil {
		return nil, err
	}
	for index := range maxWorkerCount {
		key := formatPinsKey(actor.FirstWorker + actor.ID(index))
		stored, err := s.loadPins(key)
		if err != nil {
			return nil, err
		}
		if index >= workerCount && s.log.GetMetadata(key) != nil {
			s.obsoleteKeys = append(s.obsoleteKeys, key)
		}
		for _, record := range stored.Pins {
			isInvalid := slices.ContainsFunc(invalidPins, func(invalid *wire.PinRecord) bool {
				return invalid.Id == record.Id && invalid.Timestamp == record.Timestamp
			})
			if !isInvalid && s.find(record.Id, record.Timestamp) == nil {
				s.add(record, s.env.Now())
			}
		}
		retiredShards = append(retiredShards, stored.RetiredShards...)
	}
	slices.Sort(retiredShards)
	return slices.Compact(retiredShards), nil
}

// expirePins removes the pins whose holders have not renewed them, although they could have reached this worker.
func (s *pinStore) expirePins() {
	now := s.env.Now()
	if s.isCutOff() {
		s.postponeExpiry(timing.MaxPinTTL, now)
	} else if stallTime := now - s.checkedAt; stallTime >= timing.NodeSilenceTimeout {
		s.postponeExpiry(stallTime, now)
	}
	s.checkedAt = now
	s.removeExpired(now)
}

// isCutOff reports whether this member may lack contact with the gateways that accept renewals.
func (s *pinStore) isCutOff() bool {
	voters := s.site.GetControl().GetNodes()
	liveVoters := slices.DeleteFunc(slices.Clone(voters), func(node uint32) bool { return s.site.isDead(kv.NodeID(node)) })
	return s.site.isMember() && (s.isWithdrawn || len(voters) > 0 && len(liveVoters) <= len(voters)/2)
}

// releaseForSpace releases this worker's copies of all snapshots, because their files keep writes refused.
func (s *pinStore) releaseForSpace() {
	if count := len(s.pins); count > 0 {
		s.env.Logger().Warn("releasing pinned snapshots because disk space is low", "count", count)
		s.removeFunc(func(*pin) bool { return true })
	}
}
