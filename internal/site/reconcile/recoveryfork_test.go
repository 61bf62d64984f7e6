package reconcile

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/testing/knownissue"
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

func TestEntryOfRecoveryTakesLowerForkOfPromotion(t *testing.T) {
	require.NoError(t, checkEntryFork(t, 110))
}

func TestEntryOfRecoveryTakesHigherForkOfPromotion(t *testing.T) {
	require.NoError(t, checkEntryFork(t, 100))
	knownissue.RequireFailure(t, `since timestamp 90,`, checkEntryFork(t, 90))
}
