package kv

import (
	"bytes"
	"encoding/binary"
)

// catalogPrefix starts the key of each shard's copy of the catalog. The shard's ID follows, in place of the hash of a tag.
const (
	catalogPrefix   = SystemKeyPrefix + "catalog/"
	catalogKeyBytes = len(catalogPrefix) + 8
)

// CatalogKey returns the key of shard's copy of the catalog.
func CatalogKey(shard ShardID) []byte {
	return binary.BigEndian.AppendUint64([]byte(catalogPrefix), uint64(shard))
}

// IsCatalogKey reports whether key is a result of CatalogKey.
func IsCatalogKey(key []byte) bool {
	return len(key) == catalogKeyBytes && bytes.HasPrefix(key, []byte(catalogPrefix))
}
