package checker

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// RetentionRule is the policy of some keys. Clients must not delete keys that have a TTL.
type RetentionRule struct {
	TTL, ImmutableFor time.Duration
	// UsesField means that the TTL counts from RowState.FieldTime.
	UsesField bool
}

// RowState is what a read has returned for a key, or what an acknowledged commit has left there.
type RowState struct {
	Key string
	// Timestamp is that of the read or the commit. Version is zero if the row is absent.
	Timestamp, Version uint64
	// WriteStart precedes the submission of the row's write. FieldTime is the time in its value.
	WriteStart, FieldTime time.Time
	// End follows the response. All times are from one correct clock.
	End time.Time
}

// RetentionCounts says how many changes CheckRetention has checked.
type RetentionCounts struct{ ExpiryCount, ChangeCount int }

// CheckRetention returns an error if a row has expired before it was due, or has changed within its immutable
// period. states, which it sorts, must be from one timeline and the kept parts of its ancestors.
func CheckRetention(rule RetentionRule, states []RowState) (counts RetentionCounts, err error) {
	slices.SortFunc(states, func(left, right RowState) int {
		return cmp.Or(cmp.Compare(left.Key, right.Key), cmp.Compare(left.Timestamp, right.Timestamp), left.End.Compare(right.End))
	})
	for index := 1; index < len(states); index++ {
		before, after := states[index-1], states[index]
		if before.Key != after.Key || before.Version == 0 || before.Version == after.Version {
			continue
		}
		counts.ChangeCount++
		if age := after.End.Sub(before.WriteStart); age < rule.ImmutableFor {
			return counts, fmt.Errorf("key %q is immutable for %v, but its version %d was replaced within %v, by timestamp %d",
				before.Key, rule.ImmutableFor, before.Version, age, after.Timestamp)
		}
		if after.Version != 0 || rule.TTL == 0 {
			continue
		}
		counts.ExpiryCount++
		start := before.WriteStart
		if rule.UsesField {
			start = before.FieldTime
		}
		if age := after.End.Sub(start); age < rule.TTL {
			return counts, fmt.Errorf("key %q has the TTL %v, but its version %d was deleted at the age %v, by timestamp %d", before.Key, rule.TTL, before.Version, age, after.Timestamp)
		}
	}
	return counts, nil
}
