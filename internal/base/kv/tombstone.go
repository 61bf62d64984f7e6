package kv

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
)

// A tombstone is an empty system row whose version says when a key was last
// deleted. Its key is tombstonePrefix, the hash of the deleted key's tag, which
// puts it on that key's shard, and the hash of the whole key. So its length is
// fixed, and a collision can only report a deletion that did not happen.
const (
	tombstonePrefix   = SystemKeyPrefix + "deleted/"
	tombstoneKeyBytes = len(tombstonePrefix) + 16
)

// RecordingEndKey is the system row whose version is above the fork of each timeline that has stopped recording deletions, from deployment version 5.
const RecordingEndKey = SystemKeyPrefix + "recording-end"

// TombstoneRange returns the keys of all tombstones.
func TombstoneRange() Range { return PrefixRange([]byte(tombstonePrefix)) }

// AppendTombstoneKey appends the key of key's tombstone to buffer.
func AppendTombstoneKey(buffer, key []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(append(buffer, tombstonePrefix...), hashTag(key))
	return binary.BigEndian.AppendUint64(buffer, xxhash.Sum64(key))
}

// WithTombstones returns list followed by a Put of the tombstone of each client
// key that list deletes. It does not modify list's backing array.
func (list Mutations) WithTombstones() Mutations {
	extended := list[:len(list):len(list)]
	var buffer [tombstoneKeyBytes]byte
	for mutation := range list.All() {
		if mutation.Kind == Delete && !IsSystemKey(mutation.Key) {
			extended = extended.Append(Mutation{Kind: Put, Key: AppendTombstoneKey(buffer[:0], mutation.Key)})
		}
	}
	return extended
}

// AppendReceiptKey appends the key of the system row that records the writes to key by lost transactions.
// It has the form of a tombstone's key, so it is on key's shard and is swept with the tombstones.
func AppendReceiptKey(buffer, key []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(append(buffer, tombstonePrefix...), hashTag(key))
	return binary.BigEndian.AppendUint64(buffer, xxhash.Sum64(key)-1)
}

// AppendForkReceiptKey is like AppendReceiptKey for the receipts of deployment version 2, which cover one fork.
func AppendForkReceiptKey(buffer, key []byte, fork Timestamp) []byte {
	buffer = binary.BigEndian.AppendUint64(append(buffer, tombstonePrefix...), hashTag(key))
	return binary.BigEndian.AppendUint64(buffer, xxhash.Sum64(key)+uint64(fork)+1)
}
