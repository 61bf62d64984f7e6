package kv

import (
	"bytes"

	"github.com/cespare/xxhash/v2"
)

const (
	// IndexKeyPrefix starts the entries of local indexes. See package derive.
	IndexKeyPrefix = SystemKeyPrefix + "x/"
	// IndexRowKeySeparator first occurs in an entry's key just before the key of its row.
	IndexRowKeySeparator = '}'
)

// GetIndexedRowKey returns the key of the row of an index entry, which it aliases.
func GetIndexedRowKey(entry []byte) []byte {
	return entry[bytes.IndexByte(entry, IndexRowKeySeparator)+1:]
}

// findIndexPlacement puts an entry on the shard of its row.
func findIndexPlacement(key []byte, _ int) (uint64, bool) {
	tag, _ := findHashTag(GetIndexedRowKey(key))
	return xxhash.Sum64(tag), true
}
