package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/locks"
	"github.com/jinhai-freight/plimsoll/internal/shard/shardstate"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal/memlog"
)

// Few seeds split a transaction, so no sweep shows that this exemption is narrow.
func TestRolledBackLogExcusesOnlyPartThatItCannotCommit(t *testing.T) {
	t.Parallel()
	const commitTimestamp = 7
	id, marker := kv.NewTxnID(1, 0, 1), []byte(markerPrefix+"{0}1")
	for name, test := range map[string]struct {
		hasPrepare, hasCommitRecord, isForgotten bool
		expectedCount                            int
	}{
		"without the prepare":       {expectedCount: 1},
		"with a compressed prepare": {hasPrepare: true},
		"with a forgotten outcome":  {hasPrepare: true, isForgotten: true, expectedCount: 1},
		"with the commit record":    {hasPrepare: true, hasCommitRecord: true, isForgotten: true},
	} {
		var builder shardstate.EntryBuilder
		if test.hasPrepare {
			builder.AddPrepare(kv.Commit{ID: id, Timestamp: commitTimestamp}, &locks.Claim{ReadKeys: [][]byte{[]byte(markerPrefix), marker, make([]byte, 1024)}})
		}
		if test.hasCommitRecord {
			builder.AddDecision(id, commitTimestamp)
		}
		log := memlog.New()
		log.Append(wal.Batch{Updates: []wal.Update{{
			Reset:   &wal.Reset{ReplicaID: 1, Index: initialLogIndex, Term: 1},
			Entries: []wal.Entry{{Index: initialLogIndex + 1, Term: 2, Data: builder.Finish(&wire.Scratch{})}},
		}}}, nil)
		log.Sync()
		s := newSimulation(Options{shardCount: 1})
		s.createDeployment()
		s.faults.historyLoss = &historyLoss{rolledBackLogs: []*memlog.Log{log}, forgottenClocks: map[kv.TxnID]time.Duration{}}
		if test.isForgotten {
			s.faults.historyLoss.recordForgottenOutcome(id, timing.OutcomeRetention)
		}
		require.Equal(t, test.expectedCount, s.countRolledBackLogsWithout(&transaction{id: id}, marker, commitTimestamp), name)
	}
}
