package shard

import (
	"github.com/jinhai-freight/plimsoll/internal/base/catalog"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

// The derivation step applies the catalog to each mutation of a transaction and the row that it replaces.
// Every write passes through it, whatever its origin, unless the shard's catalog is empty.
//
// Invariant: no yes vote changes an existing row above the horizon of its immutable period.

// derive completes result, which is the evaluation of t's conditions and Adds. Their failures take precedence.
// Like tryVote, it changes nothing and may run again.
func (l *primaryLeader) derive(t *transaction, loaded *storage.Load, result *evaluation) {
	if result.failure != wire.Failure_FAILURE_NONE {
		return
	}
	for mutation := range kv.Mutations(t.request.Mutations).All() {
		rules := l.catalog.Find(mutation.Key)
		if !rules.NeedsOldRow() {
			continue
		}
		// A Put may vote behind a pending write (C6), and an Add beside another, so the applied row may be outdated.
		if writer, found := l.locks.FindWriter(mutation.Key, kv.MaxTimestamp); found {
			result.blocker, result.key = writer, mutation.Key
			return
		}
		switch version, isKnown := l.readVersion(mutation.Key, loaded); {
		case !isKnown:
			result.missingKeys = append(result.missingKeys, mutation.Key)
		case l.isImmutable(version, rules):
			result.failure, result.key = wire.Failure_FAILURE_IMMUTABLE, mutation.Key
			return
		}
	}
}

// readVersion returns the version of key's applied row, which is zero if it is absent. It returns false if that needs a load.
func (l *primaryLeader) readVersion(key []byte, loaded *storage.Load) (kv.Timestamp, bool) {
	if _, version, result := l.store.Get(key, kv.MaxTimestamp, loaded); result != storage.NeedsLoad {
		return version, true
	}
	row, isSkipped := l.store.FindSkippedRow(key, loaded)
	return row.Version, isSkipped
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
		if l.catalog.Find(mutation.Key).NeedsOldRow() {
			keys = append(keys, mutation.Key)
		}
	}
	return keys
}
