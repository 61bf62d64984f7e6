package kv

import (
	"bytes"
	"encoding/binary"
)

// CatalogKey returns the key of shard's copy of the catalog.
func CatalogKey(shard ShardID) []byte {
	return binary.BigEndian.AppendUint64([]byte(CatalogKeyPrefix), uint64(shard))
}

// IsCatalogKey reports whether key starts like a result of CatalogKey.
func IsCatalogKey(key []byte) bool { return bytes.HasPrefix(key, []byte(CatalogKeyPrefix)) }
