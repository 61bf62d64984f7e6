package shard

import (
	"fmt"

	"github.com/jinhai-freight/plimsoll/internal/base/catalog"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

// changesCatalog reports whether t is a result of catalog.NewChangeRequest. Its range is locked, but not validated (C12).
func (t *transaction) changesCatalog() bool {
	if len(t.claim.ReadRanges) == 0 {
		return false
	}
	for mutation := range t.claim.Mutations.All() {
		if kv.IsCatalogKey(mutation.Key) {
			return true
		}
	}
	return false
}

// waitForCatalog returns true if t has to wait for a load of the catalog row. Otherwise l.transactions.catalog is set.
// Its declarations for t's keys are final once no lock conflicts with t, because an unapplied change locks their prefix.
func (l *primaryLeader) waitForCatalog(t *transaction) bool {
	if l.transactions.catalog != nil || l.readCatalog(nil) {
		return false
	}
	l.reads.loads.load([][]byte{kv.CatalogKey(l.shard)}, func(loaded *storage.Load) {
		l.readCatalog(loaded)
		l.tryVote(t, nil)
	})
	return true
}

// readCatalog decodes the applied catalog row. It returns false if the row is not in memory.
func (l *primaryLeader) readCatalog(loaded *storage.Load) bool {
	value, _, result := l.store.Get(kv.CatalogKey(l.shard), kv.MaxTimestamp, loaded)
	if result == storage.NeedsLoad {
		return false
	}
	decoded, err := catalog.Decode(value)
	if err != nil {
		panic(fmt.Sprintf("shard %d: %v", l.shard, err))
	}
	l.transactions.catalog = decoded
	return true
}
