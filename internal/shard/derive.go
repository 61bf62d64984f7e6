package shard

import (
	"github.com/jinhai-freight/plimsoll/internal/base/catalog"
	"github.com/jinhai-freight/plimsoll/internal/base/derive"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/locks"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

// The derivation step applies the catalog to each mutation of a transaction and the row that it replaces (C13).
// Every write passes through it, whatever its origin, unless the shard's catalog is empty.
//
// Invariants:
//   - No yes vote changes an existing row above the horizon of its immutable period.
//   - A yes vote changes the entries of each maintained index exactly as it changes their rows.

// These limits apply to one transaction on one shard.
const (
	maxDerivedBytes  = kv.MaxTransactionBytes
	maxOldValueBytes = 4 * kv.MaxTransactionBytes
)

// derive completes result, which is the evaluation of t's conditions and Adds. Their failures take precedence.
// Like tryVote, it may run again, and changes nothing but the sizes of the rows to load.
func (l *primaryLeader) derive(t *transaction, loaded *storage.Load, result *evaluation) {
	if result.failure != wire.Failure_FAILURE_NONE {
		return
	}
	oldValueBytes := 0
	for mutation := range kv.Mutations(t.request.Mutations).All() {
		rules := l.catalog.Find(mutation.Key)
		if !rules.NeedsOldRow(mutation.Kind) {
			continue
		}
		// A Put may vote behind a pending write (C6), and an Add beside another, so the applied row may be outdated.
		if writer, found := l.locks.FindWriter(mutation.Key, kv.MaxTimestamp); found {
			result.blocker, result.key = writer, mutation.Key
			return
		}
		old, isKnown := l.readOldRow(t, mutation.Key, len(rules.Indexes) > 0, loaded)
		if oldValueBytes += t.largeOldValueBytes[string(mutation.Key)]; oldValueBytes > maxOldValueBytes {
			*result = evaluation{failure: wire.Failure_FAILURE_INDEX_LIMIT}
			return
		}
		switch {
		case !isKnown:
			result.missingKeys = append(result.missingKeys, mutation.Key)
		case l.isImmutable(old.Version, rules):
			result.failure, result.key = wire.Failure_FAILURE_IMMUTABLE, mutation.Key
			return
		case len(result.missingKeys) == 0 && mutation.Kind != kv.Add:
			var err error
			if result.derived, err = l.deriver.AppendChanges(result.derived, rules.Indexes, mutation.Key, old.Value, mutation.Payload); err != nil || len(result.derived) > maxDerivedBytes {
				result.failure, result.key = wire.Failure_FAILURE_INDEX_LIMIT, mutation.Key
				return
			}
		}
	}
	// A prepared transaction can have read a range of an index.
	if holder, _, found := l.locks.FindConflict(&locks.Claim{Mutations: result.derived}); found {
		result.blocker = holder
	}
}

// readOldRow returns the applied row of key, whose version is zero if it is absent. It returns false if that needs a load.
// The value is nil if it is too large for an index, and may be unless needsValue is set.
func (l *primaryLeader) readOldRow(t *transaction, key []byte, needsValue bool, loaded *storage.Load) (kv.Row, bool) {
	if value, version, result := l.store.Get(key, kv.MaxTimestamp, loaded); result != storage.NeedsLoad {
		return kv.Row{Value: value, Version: version}, true
	}
	skipped, isSkipped := l.store.FindSkippedRow(key, loaded)
	if isSkipped && needsValue && skipped.ValueBytes <= derive.MaxIndexedValueBytes {
		if t.largeOldValueBytes == nil {
			t.largeOldValueBytes = map[string]int{}
		}
		t.largeOldValueBytes[string(key)] = skipped.ValueBytes
		return kv.Row{}, false
	}
	return kv.Row{Version: skipped.Version}, isSkipped
}

// isImmutable reports whether the row with version exists, and is not known to have outlasted the period of rules.
func (l *primaryLeader) isImmutable(version kv.Timestamp, rules *catalog.Rules) bool {
	if rules.ImmutableFor == 0 || version == 0 {
		return false
	}
	// The log can be on a timeline that this node has not heard of yet.
	isCurrent := l.site.GetMode().GetTimeline() == l.mode.Timeline
	return !isCurrent || version > l.site.horizons.FindHorizon(l.site.GetClientTimeline(), rules.ImmutableFor)
}

// appendDerivationKeys appends the keys whose rows derive reads.
func (l *primaryLeader) appendDerivationKeys(keys [][]byte, t *transaction) [][]byte {
	for mutation := range kv.Mutations(t.request.Mutations).All() {
		if l.catalog.Find(mutation.Key).NeedsOldRow(mutation.Kind) {
			keys = append(keys, mutation.Key)
		}
	}
	return keys
}

// addDerivedMutations returns the mutations of the yes vote that result permits. It does not modify the backing array of mutations.
func (result *evaluation) addDerivedMutations(mutations kv.Mutations) kv.Mutations {
	if len(result.derived) == 0 {
		return mutations
	}
	return append(mutations[:len(mutations):len(mutations)], result.derived...)
}
