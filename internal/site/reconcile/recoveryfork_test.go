package reconcile

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// checkEntryFork merges a commit that `node recover` has exported at recoveryFork, after the other site was promoted at timestamp 100.
func checkEntryFork(t *testing.T, recoveryFork uint64) error {
	store := testStore{}
	store.merge(t, 0, 1, recoveryFork, newWrite(120, "put key value"))
	entries, err := store.decode()
	require.NoError(t, err)
	require.Len(t, entries, 1)
	require.EqualValues(t, 1, entries[0].Timeline)
	if fork := entries[0].ForkTimestamp; fork != 100 {
		return fmt.Errorf("the entry counts changes since timestamp %d, expected 100", fork)
	}
	return nil
}

// The standby holds its cut at or below the fork of a recovery, so its promotion never forks higher.
func TestEntryOfRecoveryTakesLowerForkOfPromotion(t *testing.T) {
	require.NoError(t, checkEntryFork(t, 110))
	require.NoError(t, checkEntryFork(t, 100))
}
