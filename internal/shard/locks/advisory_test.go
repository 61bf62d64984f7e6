package locks

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// The order of the renewals must not change the cost of the expiry.
func TestExpiryTakesLinearTimeInAnyRenewalOrder(t *testing.T) {
	measureExpiry := func(isReversed bool) time.Duration {
		table, owner, keys := NewAdvisory(time.Second, NewBudget(1<<30)), Owner{Token: 1}, make([][]byte, kv.MaxTransactionKeys)
		for index := range keys {
			keys[index] = fmt.Appendf(nil, "%06d", index)
			table.TryAcquire(keys[index], keys[index], owner, 0)
		}
		if isReversed {
			slices.Reverse(keys)
		}
		for _, key := range keys {
			table.TryAcquire(key, key, owner, time.Millisecond)
		}
		table.Expire(time.Second) // This skips the entries of the first grants.
		start := time.Now()
		table.Expire(2 * time.Second)
		require.True(t, table.IsEmpty())
		require.Empty(t, table.owners)
		return time.Since(start)
	}
	// The minimum of several runs excludes pauses of the machine.
	require.Less(t, min(measureExpiry(true), measureExpiry(true), measureExpiry(true)), 30*measureExpiry(false))
}

func TestSearchSkipsOwnOverlappingRangesAtOnce(t *testing.T) {
	measureSearches := func(isOverlapping bool) time.Duration {
		table, owner := NewAdvisory(time.Second, NewBudget(1<<30)), Owner{Token: 1}
		for index := range 4000 {
			keys := kv.Range{Start: fmt.Appendf(nil, "a/%04d", index), End: fmt.Appendf(nil, "a/%04d~", index)}
			if isOverlapping {
				keys.End = []byte("z")
			}
			requested := kv.EncodeRangeLock(keys)
			require.True(t, table.TryAcquire(table.FindLockName(requested, owner), requested, owner, 0))
		}
		start := time.Now()
		for range 5000 {
			if name, found := table.FindRangeLock([]byte("a/3000"), owner.Token, 0); found {
				t.Fatalf("found the owner's own lock %q", name)
			}
		}
		return time.Since(start)
	}
	// The minimum of several runs excludes pauses of the machine.
	require.Less(t, min(measureSearches(true), measureSearches(true), measureSearches(true)), 30*measureSearches(false)+10*time.Millisecond)
}

func TestOwnerOfALockThatIsNamedAfterItsSecondRangeCoversBoth(t *testing.T) {
	table, earlier, owner := NewAdvisory(time.Second, NewBudget(1<<30)), Owner{Token: 1}, Owner{Token: 2}
	first, second := kv.EncodeRangeLock(kv.Range{Start: []byte("a"), End: []byte("d")}), kv.EncodeRangeLock(kv.Range{Start: []byte("c"), End: []byte("z")})
	require.True(t, table.TryAcquire(second, second, earlier, 0))
	table.Enqueue(table.FindLockName(first, owner), &Waiter{Owner: owner, Requested: first, Resume: func() {}})
	table.Release(earlier.Token, 0)
	require.True(t, table.TryAcquire(table.FindLockName(second, owner), second, owner, 0))
	isLocked := func(key string) bool {
		_, found := table.FindRangeLock([]byte(key), earlier.Token, 0)
		return found
	}
	require.True(t, isLocked("b") && isLocked("m"))
	table.Release(owner.Token, 0)
	require.False(t, isLocked("b") || isLocked("m"))
}
