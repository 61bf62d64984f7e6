package kv

import (
	"encoding/binary"
	"slices"
)

// SystemKeyPrefix starts the keys that only Plimsoll itself may write. Client
// scans end before it.
const SystemKeyPrefix = "\xff\xff"

// The prefixes of systemRanges that have no file of their own in this package.
const (
	// ReconciliationKeyPrefix starts the keys of the reconciliation log.
	ReconciliationKeyPrefix = SystemKeyPrefix + "lost/"
	// CatalogKeyPrefix starts the key of each shard's copy of the catalog.
	CatalogKeyPrefix = SystemKeyPrefix + "catalog/"
	// ClockKeyPrefix starts the samples that date versions. Its hash tag keeps them on one shard.
	ClockKeyPrefix = SystemKeyPrefix + "clock/{}"
	// CursorKeyPrefix starts the progress rows of background tasks.
	CursorKeyPrefix = SystemKeyPrefix + "cursor/"
)

// KeyTraits says which parts of the system handle a key.
type KeyTraits uint8

const (
	// ClientWritable keys may be written by calls that are not internal.
	ClientWritable KeyTraits = 1 << iota
	// InSystemFeed keys are delivered by the feeds that ask for system keys. Other feeds deliver only client keys.
	InSystemFeed
	// InBackupLog keys are stored in the log of a continuous backup.
	InBackupLog
	// InLostRows keys are exported when a fork discards their rows. Entries show only client keys.
	InLostRows
	// RecordsProgress keys may be put beside deletes while only deletes are admitted, one per shard and transaction.
	RecordsProgress

	clientKeyTraits = ClientWritable | InSystemFeed | InBackupLog | InLostRows
)

// systemRange describes the system keys that start with prefix.
type systemRange struct {
	prefix string
	// findPlacement returns the number that selects the shard of key, whose prefix has prefixLength bytes.
	// If it is nil or returns false, the hash tag selects the shard, as for a client key.
	findPlacement func(key []byte, prefixLength int) (uint64, bool)
	traits        KeyTraits
}

// systemRanges lists every kind of system row. The first matching prefix applies. Prefixes and placements are disk formats.
var systemRanges = [...]systemRange{
	{rangeTombstonePrefix, findTombstonePlacement, InSystemFeed},
	{tombstonePrefix, findTombstonePlacement, InSystemFeed},
	{ReconciliationKeyPrefix, nil, InSystemFeed | InBackupLog | InLostRows},
	{JobKeyPrefix, nil, ClientWritable | InSystemFeed | RecordsProgress},
	{RecordingEndKey, nil, InSystemFeed},
	{CatalogKeyPrefix, findNumberedPlacement, InSystemFeed | InBackupLog},
	{ClockKeyPrefix, nil, 0},
	{CursorKeyPrefix, findNumberedPlacement, RecordsProgress},
	{IndexKeyPrefix, findIndexPlacement, 0},
}

// unlistedRange applies to the system keys that no row has.
var unlistedRange = systemRange{prefix: SystemKeyPrefix}

// IsSystemKey reports whether key is in the reserved range.
func IsSystemKey(key []byte) bool { return hasPrefix(key, SystemKeyPrefix) }

// hasPrefix compiles to a few comparisons if prefix is a constant, where bytes.HasPrefix makes a call.
func hasPrefix(key []byte, prefix string) bool {
	return len(key) >= len(prefix) && string(key[:len(prefix)]) == prefix
}

// HasTrait reports whether key, which may be a client key, has trait.
func HasTrait(key []byte, trait KeyTraits) bool {
	if !IsSystemKey(key) {
		return clientKeyTraits&trait != 0
	}
	return findSystemRange(key).traits&trait != 0
}

func findSystemRange(key []byte) *systemRange {
	for index := range systemRanges {
		if candidate := &systemRanges[index]; hasPrefix(key, candidate.prefix) {
			return candidate
		}
	}
	return &unlistedRange
}

// findSystemPlacement returns false if the hash tag selects the shard of the system key.
func findSystemPlacement(key []byte) (uint64, bool) {
	if found := findSystemRange(key); found.findPlacement != nil {
		return found.findPlacement(key, len(found.prefix))
	}
	return 0, false
}

// findNumberedPlacement reads the eight big-endian bytes after the prefix.
func findNumberedPlacement(key []byte, prefixLength int) (uint64, bool) {
	if len(key) < prefixLength+8 {
		return 0, false
	}
	return binary.BigEndian.Uint64(key[prefixLength:]), true
}

// findTombstonePlacement is findNumberedPlacement for the keys that end with a further eight bytes.
func findTombstonePlacement(key []byte, prefixLength int) (uint64, bool) {
	switch {
	case len(key) == prefixLength+16:
		return findNumberedPlacement(key, prefixLength)
	case len(key) == tombstoneKeyBytes:
		// The hash of a deleted key's tag can spell the rest of rangeTombstonePrefix.
		return findNumberedPlacement(key, len(tombstonePrefix))
	}
	return 0, false
}

// NewCursorKey returns the key on shard of the progress row of the task called name.
func NewCursorKey(shard ShardID, name []byte) []byte {
	return slices.Concat(binary.BigEndian.AppendUint64([]byte(CursorKeyPrefix), uint64(shard)), name)
}
