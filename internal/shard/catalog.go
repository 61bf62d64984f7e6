package shard

import (
	"fmt"

	"github.com/jinhai-freight/plimsoll/internal/base/catalog"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

// A primary's leader reads its shard's catalog row before it serves a request, and again when it applies a change.
// The declarations for a transaction's keys are final once no lock conflicts with it, because an unapplied change locks their prefix (C12).

// catalogLoad holds the requests that arrive while a new leader reads the catalog row from the disk.
type catalogLoad struct {
	isRunning bool
	requests  []deferredRequest
}

type deferredRequest struct {
	from    kv.NodeID
	message wire.Message
}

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

// readCatalog sets s.catalog from the applied row. It changes nothing and returns false if that row is not in memory.
func (s *localShard) readCatalog(loaded *storage.Load) bool {
	value, _, result := s.store.Get(kv.CatalogKey(s.shard), kv.MaxTimestamp, loaded)
	if result == storage.NeedsLoad {
		return false
	}
	decoded, err := catalog.Decode(value)
	if err != nil {
		panic(fmt.Sprintf("shard %d: %v", s.shard, err))
	}
	s.catalog = decoded
	return true
}

// loadCatalog reads the catalog, and then serves the deferred requests. loaded may be nil.
func (l *primaryLeader) loadCatalog(loaded *storage.Load) {
	if l.hasEnded {
		return
	}
	if l.catalogLoad.isRunning = !l.readCatalog(loaded); l.catalogLoad.isRunning {
		l.reads.loads.load([][]byte{kv.CatalogKey(l.shard)}, l.loadCatalog)
		return
	}
	requests := l.catalogLoad.requests
	l.catalogLoad.requests = nil
	for _, request := range requests {
		if l.isCurrent() {
			l.receive(request.from, request.message)
		}
	}
}

// deferUntilCatalog returns true if message has to wait for the catalog. Gateways repeat the requests that it drops.
func (l *primaryLeader) deferUntilCatalog(from kv.NodeID, message wire.Message) bool {
	if !l.catalogLoad.isRunning {
		return false
	}
	if len(l.catalogLoad.requests) < maxWaiterCount {
		l.catalogLoad.requests = append(l.catalogLoad.requests, deferredRequest{from, message})
	}
	return true
}
