package gateway

import (
	"bytes"

	"github.com/jinhai-freight/plimsoll/internal/base/catalog"
)

// GetCatalog returns the catalog that the leader of shard 0 has last announced. It may be outdated, and is
// nil for a moment after an election. A commit that depends on it must have a kv.CatalogKey among its read keys.
func (s *services) GetCatalog() *catalog.Catalog {
	if value := s.router.routes[0].announcement.GetCatalog(); !bytes.Equal(value, s.catalog.GetValue()) {
		// The leader has decoded the same value.
		s.catalog, _ = catalog.Decode(value)
	}
	return s.catalog
}
