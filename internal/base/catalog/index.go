package catalog

import (
	"fmt"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/derive"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// ListIndexes returns the indexes in every state, in the order of their creation.
func (c *Catalog) ListIndexes() []*derive.Index {
	if c == nil {
		return nil
	}
	return c.indexes
}

// FindIndex returns the index with id, or nil.
func (c *Catalog) FindIndex(id uint32) *derive.Index {
	for _, index := range c.ListIndexes() {
		if index.Id == id {
			return index
		}
	}
	return nil
}

func (c *Catalog) parseIndexes() error {
	for _, declaration := range c.Stored.Indexes {
		index, err := derive.NewIndex(declaration)
		if err != nil {
			return fmt.Errorf("decode the catalog's index %q: %w", declaration.Name, err)
		}
		c.indexes = append(c.indexes, index)
	}
	return nil
}

// appendMaintainedIndexes returns inherited, which it does not modify, and the indexes of exactly prefix that writes must maintain.
func (c *Catalog) appendMaintainedIndexes(inherited []*derive.Index, prefix []byte) []*derive.Index {
	indexes := slices.Clip(inherited)
	for _, index := range c.indexes {
		if slices.Equal(index.Prefix, prefix) && (index.State == wire.Index_BUILDING || index.State == wire.Index_READY) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// NeedsOldRow reports whether a mutation of kind under the rules, which may be nil, depends on the row that it replaces.
// An Add succeeds only on an integer, which has no fields.
func (rules *Rules) NeedsOldRow(kind kv.MutationKind) bool {
	return rules != nil && (rules.ImmutableFor != 0 || len(rules.Indexes) > 0 && kind != kv.Add)
}

// AddIndex declares an index that the tasks then build, and returns its ID.
func AddIndex(stored *wire.Catalog, name string, prefix []byte, fields []string) (uint32, error) {
	declaration := &wire.Index{Id: stored.LastIndexId + 1, Name: name, Prefix: prefix, Fields: fields, State: wire.Index_BUILDING}
	if _, err := derive.NewIndex(declaration); err != nil {
		return 0, err
	}
	if len(prefix) > derive.MaxIndexedKeyBytes || kv.IsSystemKey(prefix) {
		return 0, fmt.Errorf("the prefix %.80q is in the reserved key range, or has over %d bytes", prefix, derive.MaxIndexedKeyBytes)
	}
	if slices.ContainsFunc(stored.Indexes, func(other *wire.Index) bool { return other.Name == name && other.State != wire.Index_DROPPING }) {
		return 0, fmt.Errorf("the index %.80q exists already", name)
	}
	stored.LastIndexId, stored.Indexes = declaration.Id, append(stored.Indexes, declaration)
	return declaration.Id, nil
}
