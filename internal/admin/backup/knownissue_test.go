package backup

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/backup/changelog"
	"github.com/jinhai-freight/plimsoll/internal/testing/knownissue"
)

// Each test of an open bug first runs its check without the trigger.

// checkLostTimestampIsRefused requires a restore to refuse timestamp, at which a lost history and the last chain both have a commit.
func (a *testArchive) checkLostTimestampIsRefused(timestamp client.Timestamp) error {
	state, err := a.open().FindState(a.t.Context(), changelog.Point{Timestamp: timestamp})
	if err == nil {
		require.Equal(a.t, a.last.Chain, state.Base.LogStart.Chain)
		return fmt.Errorf("the lost commit's timestamp %d selects a state of the later history", timestamp)
	}
	require.ErrorContains(a.t, err, "is ambiguous")
	return nil
}

// checkRevertAfterLastCommit reverts the disks to timestamp 100 after a commit at 140. Unless isLogged, the log ends at 130.
func checkRevertAfterLastCommit(t *testing.T, isLogged bool) error {
	a := newTestArchive(t, testStartTime)
	if isLogged {
		a.appendSegments(1)
	}
	a.end.Timestamp, a.last.LostChains = 100, []changelog.LostChain{{Chain: 1, KeptUpTo: 100, End: a.end.Timestamp}}
	a.addChain()
	return a.checkLostTimestampIsRefused(140)
}

func TestReissuedTimestampOfUnloggedCommitIsRefused(t *testing.T) {
	require.NoError(t, checkRevertAfterLastCommit(t, true))
	knownissue.RequireFailure(t, "timestamp 140 selects a state of the later history", checkRevertAfterLastCommit(t, false))
}

// checkPrunedLostChain reverts the disks from timestamp 130 to 100, records that loss with recordedEnd, and prunes the lost chain.
func checkPrunedLostChain(t *testing.T, recordedEnd client.Timestamp) error {
	a := newTestArchive(t, testStartTime)
	a.end.Timestamp, a.last.LostChains = 100, []changelog.LostChain{{Chain: 1, KeptUpTo: 100, End: recordedEnd}}
	a.addChain()
	require.NoError(t, a.checkLostTimestampIsRefused(120))
	require.NoError(t, a.open().Prune(t.Context(), a.last, time.Minute))
	require.NoFileExists(t, a.getSegmentPath(13))
	return a.checkLostTimestampIsRefused(120)
}

// A record of 4ec7aff2 has no End.
func TestReissuedTimestampOfLostChainWithoutEndIsRefused(t *testing.T) {
	require.NoError(t, checkPrunedLostChain(t, 130))
	knownissue.RequireFailure(t, "timestamp 120 selects a state of the later history", checkPrunedLostChain(t, 0))
}
