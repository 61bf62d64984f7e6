package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/backup/changelog"
	"github.com/jinhai-freight/plimsoll/internal/admin/bulk"
)

func (a *testArchive) verifyCommit(timestamp client.Timestamp, commitTime time.Time) error {
	options := RestoreOptions{To: changelog.Point{Timestamp: timestamp, CommitTime: commitTime}}
	_, err := Verify(a.t.Context(), openLocation(a.t, a.directory), options, new(bulk.Progress))
	return err
}

func TestTimestampNeedsItsCommitTime(t *testing.T) {
	a := newTestArchive(t, testStartTime)
	commitTime := testStartTime.Add(12 * time.Hour)
	require.ErrorContains(t, a.verifyCommit(120, time.Time{}), "pass timestamp:120@2020-01-01T12:00:00Z")
	require.NoError(t, a.verifyCommit(120, commitTime.Add(-time.Second)))
	require.ErrorContains(t, a.verifyCommit(120, commitTime.Add(2*time.Second)), "another history")
	// Disks may have been restored between two logged commits, and have lost one with a timestamp between theirs.
	require.ErrorContains(t, a.verifyCommit(115, commitTime.Add(-time.Hour)), "another history")
	require.NoError(t, a.verifyCommit(115, commitTime))
}

// The disks are reverted to timestamp 100 after a commit at 140, and the log ends at 130.
func TestReissuedTimestampOfUnloggedCommitIsRefused(t *testing.T) {
	a := newTestArchive(t, testStartTime)
	lostTime := a.end.Time.Add(time.Minute)
	a.end.Timestamp, a.last.LostChains = 100, []changelog.LostChain{{Chain: 1, KeptUpTo: 100, End: a.end.Timestamp}}
	a.addChain()
	require.ErrorContains(t, a.verifyCommit(140, lostTime), "another history")
	require.NoError(t, a.verifyCommit(140, a.end.Time))
}

// The disks are reverted from timestamp 130 to 100, and the lost chain is pruned. A record of 4ec7aff2 has no End.
func TestReissuedTimestampOfPrunedChainIsRefused(t *testing.T) {
	for recordedEnd, expectedMessage := range map[client.Timestamp]string{130: "is ambiguous", 0: "another history"} {
		a := newTestArchive(t, testStartTime)
		lostTime := testStartTime.Add(12 * time.Hour)
		a.end.Timestamp, a.last.LostChains = 100, []changelog.LostChain{{Chain: 1, KeptUpTo: 100, End: recordedEnd}}
		a.addChain()
		require.ErrorContains(t, a.verifyCommit(120, lostTime), "is ambiguous")
		require.NoError(t, a.open().Prune(t.Context(), a.last, time.Minute, t.Context().Err))
		require.NoFileExists(t, a.getSegmentPath(13))
		require.ErrorContains(t, a.verifyCommit(120, lostTime), expectedMessage)
	}
}
