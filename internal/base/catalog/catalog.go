// Package catalog encodes, searches and changes the declarations that apply to key prefixes.
//
// Each shard stores a copy as the system row kv.CatalogKey, so the catalog is replicated, shipped and rolled
// back with the rows that it describes. One transaction changes all copies. It locks the prefix whose
// declarations it changes, so a write there either commits before it or gets its vote under the new catalog (C12).
// Writes to other prefixes take no lock and never wait for a change.
package catalog

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sort"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/derive"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// Catalog is a decoded catalog row. It is immutable, and nil declares nothing.
type Catalog struct {
	// Value is the row's value, and Stored its content.
	Value  []byte
	Stored *wire.Catalog

	// rules has one element per declared prefix, in ascending order.
	rules           []*Rules
	durablePrefixes PrefixSet
	indexes         []*derive.Index
}

// Rules has the settings of the keys whose longest declared prefix is Prefix, including those of the shorter ones.
type Rules struct {
	Prefix                     []byte
	Durability                 pb.Durability
	TTL, ImmutableFor, History time.Duration
	TTLField                   string
	// Indexes has those that writes must maintain.
	Indexes []*derive.Index

	// parent has the longest declared prefix of Prefix, or is nil.
	parent *Rules
}

// Decode returns the catalog in a catalog row. The value of an absent row gives nil.
func Decode(value []byte) (*Catalog, error) {
	if len(value) == 0 {
		return nil, nil
	}
	c := &Catalog{Value: bytes.Clone(value), Stored: &wire.Catalog{}}
	if err := c.Stored.UnmarshalVT(c.Value); err != nil {
		return nil, fmt.Errorf("decode the catalog: %w", err)
	}
	if err := c.parseIndexes(); err != nil {
		return nil, err
	}
	for _, prefix := range c.listPrefixes() {
		c.addRules(prefix)
	}
	return c, nil
}

// listPrefixes returns the prefixes of all declarations, in ascending order and without duplicates.
func (c *Catalog) listPrefixes() (prefixes [][]byte) {
	for _, policy := range c.Stored.Policies {
		prefixes = append(prefixes, policy.Prefix)
	}
	for _, index := range c.indexes {
		prefixes = append(prefixes, index.Prefix)
	}
	slices.SortFunc(prefixes, bytes.Compare)
	return slices.CompactFunc(prefixes, bytes.Equal)
}

// addRules requires that prefix is above that of every earlier call.
func (c *Catalog) addRules(prefix []byte) {
	rules, parent := &Rules{}, c.Find(prefix)
	if parent != nil {
		*rules = *parent
	}
	rules.Prefix, rules.parent, rules.Indexes = prefix, parent, c.appendMaintainedIndexes(rules.Indexes, prefix)
	if policy := FindPolicy(c.Stored, prefix); policy != nil {
		rules.Durability = cmp.Or(policy.Durability, rules.Durability)
		rules.TTL, rules.TTLField = cmp.Or(ConvertMilliseconds(policy.TtlMs), rules.TTL), cmp.Or(policy.TtlField, rules.TTLField)
		rules.ImmutableFor = cmp.Or(ConvertMilliseconds(policy.ImmutableMs), rules.ImmutableFor)
		rules.History = cmp.Or(ConvertMilliseconds(policy.HistoryMs), rules.History)
		if policy.Durability == pb.Durability_DURABILITY_STANDBY {
			c.durablePrefixes = append(c.durablePrefixes, prefix)
		}
	}
	c.rules = append(c.rules, rules)
}

// ConvertMilliseconds returns a period of a policy as a duration.
func ConvertMilliseconds(count uint64) time.Duration { return time.Duration(count) * time.Millisecond }

// Find returns the rules of key, or nil if it has no declared prefix. No system key has one.
func (c *Catalog) Find(key []byte) *Rules {
	if c == nil || kv.IsSystemKey(key) {
		return nil
	}
	count := sort.Search(len(c.rules), func(index int) bool { return bytes.Compare(c.rules[index].Prefix, key) > 0 })
	if count == 0 {
		return nil
	}
	// Every declared prefix of key is also one of the last prefix that is not above key.
	rules := c.rules[count-1]
	for rules != nil && !bytes.HasPrefix(key, rules.Prefix) {
		rules = rules.parent
	}
	return rules
}

// GetValue returns the value of the catalog row, which is empty if that is absent.
func (c *Catalog) GetValue() []byte {
	if c == nil {
		return nil
	}
	return c.Value
}

// CloneStored returns a copy of the declarations, for NewChangeRequest.
func (c *Catalog) CloneStored() *wire.Catalog {
	if c == nil {
		return &wire.Catalog{}
	}
	return c.Stored.CloneVT()
}

// GetDurablePrefixes returns the prefixes whose policy is DURABILITY_STANDBY.
func (c *Catalog) GetDurablePrefixes() PrefixSet {
	if c == nil {
		return nil
	}
	return c.durablePrefixes
}
