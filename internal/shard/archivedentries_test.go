package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/sys/slowtest"
)

const entryKey = kv.ReconciliationKeyPrefix + "entry"

// exportReconciliationCommits commits each of mutations as the reconciliation log does, and returns the keys that a fork below the checkpoint exports.
func exportReconciliationCommits(t *testing.T, hasArchive bool, mutations ...kv.Mutation) []string {
	c := newCluster(t, 1)
	if !hasArchive {
		c.updateSite(c.primary, func(state *wire.SiteState) { state.DiscardedArchiveTimeline = state.Mode.Timeline })
	}
	c.commit(newPut("kept", "1"))
	c.advance(time.Second)
	c.crash(c.getNode(4))
	c.liftLimit()
	for index, mutation := range mutations {
		prepare := c.newPrepare(mutation)
		id := kv.NewReservedTxnID(kv.Timestamp(prepare.StartTimestamp).Epoch(), uint32(index))
		prepare.IdHigh, prepare.IdLow = id.High, id.Low
		c.requireVote(c.requestVote(prepare), committed, noFailure)
	}
	c.advance(12 * time.Minute)
	c.truncateLogs()
	c.promoteStandby()
	keys, _ := c.collectLostRows()
	return keys
}

func TestForkBelowCheckpointExportsMergedEntries(t *testing.T) {
	for name, hasArchive := range map[string]bool{"archive": true, "rows": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			expected := []string{entryKey}
			if hasArchive {
				// The row follows its archived merge, which an earlier release's archive lacks. Merging it again changes nothing.
				expected = append(expected, entryKey)
			}
			require.Equal(t, expected, exportReconciliationCommits(t, hasArchive, newPut(entryKey, "chunk")))
		})
	}
}

func TestArchiveExportsAppliedAndPurgedEntry(t *testing.T) {
	slowtest.Require(t)
	t.Parallel()
	for _, hasArchive := range []bool{false, true} {
		keys := exportReconciliationCommits(t, hasArchive, newPut(entryKey, "chunk"), newPut("applied", "1"), newDelete(entryKey))
		if hasArchive {
			// The collector ignores a purge that follows no dismissal, so the entry is pending again.
			require.Equal(t, []string{entryKey, entryKey}, keys, "the merge and the purge")
		} else {
			require.Contains(t, keys, "applied")
		}
	}
}
