package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// The only survivor has one shard's prepare, and neither the other vote nor a decision. It can fetch no commit.
func TestRejoinExportsNoLonePrepareOfLiveTransaction(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkExportOfLonePrepare(lonePrepare{knowsCommitIndex: true}))
}

// Clients write all keys of the live commit again before the rejoin.
func TestRejoinExportsNoLonePrepareOfOverwrittenLiveTransaction(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkExportOfLonePrepare(lonePrepare{isOverwritten: true, knowsCommitIndex: true}))
}

// The other vote is late, so the standby's cut lies between the two. The standby receives no part of the commit.
func TestRejoinExportsLonePrepareOfLostTransaction(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkExportOfLonePrepare(lonePrepare{isLost: true}))
}

// Clients write all keys of the lost commit before the rejoin, so the rows are those that a live commit would leave.
func TestRejoinExportsLonePrepareOfOverwrittenTransaction(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkExportOfLonePrepare(lonePrepare{isLost: true, isOverwritten: true}))
}

type lonePrepare struct {
	isLost, isOverwritten bool
	// knowsCommitIndex delays the decision until the survivor has stored that the entry of its prepare is committed.
	knowsCommitIndex bool
}

// missedForkCheck ends a run that has passed the other checks, but whose fork is not between the two votes.
const missedForkCheck = "setup of the fork"

// checkExportOfLonePrepare runs seeds until one has that fork, which depends on the timing of the streams.
func checkExportOfLonePrepare(prepare lonePrepare) (err error) {
	for seed := range uint64(64) {
		err = checkExportOfLonePrepareAtSeed(seed, prepare)
		if violation, isViolation := errors.AsType[*Violation](err); !isViolation || violation.Check != missedForkCheck {
			break
		}
	}
	return err
}

func checkExportOfLonePrepareAtSeed(seed uint64, prepare lonePrepare) error {
	isLost := prepare.isLost
	return checkScriptAlone(Options{Seed: seed, standbyShapes: []siteShape{{1, 1}}}, func(s *simulation, p *process) {
		keys := [][]byte{s.findKeyOfFirstShard(paddingPrefix)}
		for tag := 0; len(keys) == 1; tag++ {
			if key := formatKey(paddingPrefix, tag); kv.ShardOfKey(key, s.scenario.deployment.ShardCount) == 1 {
				keys = append(keys, key)
			}
		}
		survivor := s.machines[2]
		lost := slices.DeleteFunc(s.listMembers(east), func(m *machine) bool { return m == survivor })
		isDecided, isWiped, isExported := false, false, false
		isPrepareDelayed, lastEpochTime := false, s.now+80*time.Millisecond
		firstVoteTime := s.now + 100*time.Millisecond
		s.dropMessages(func(_, to *machine, message wire.Message) bool {
			switch message := message.(type) {
			case *wire.Prepare:
				if isLost && message.Shard == 1 && !isPrepareDelayed {
					isPrepareDelayed = true
					return true
				}
			case *wire.EpochResponse:
				// The leader of shard 0 closes a timestamp above its vote, and none above the commit.
				return isLost && !isWiped && to == lost[0] && s.now > lastEpochTime
			case *wire.ChangeBatch:
				return isLost && !isWiped && len(message.Commits) > 0
			case *wire.Decide:
				isDecided = true
			case *wire.Vote:
				return prepare.knowsCommitIndex && message.Shard == 1 && s.now < firstVoteTime
			case *wire.Raft:
				return to == survivor && !isWiped && (message.Shard == 1 || isDecided)
			case *wire.RecoveryChanges:
				return true
			case *wire.FetchLostResult:
				for _, batch := range message.Lost {
					isExported = isExported || batch.OutcomeUnknown
				}
			}
			return false
		})
		s.requirePut(p, lost[0], keys...)
		survivor.crash(true)
		p.sleep(2 * time.Second)
		order, survivors := s.wipeMachines(lost)
		s.recordHistoryLoss(&historyLoss{survivor: east})
		survivor.start()
		isWiped, s.faults.hasRefusedRecoveryFetch = true, true
		if procedure := s.runRecovery(p, survivors, order); !s.checkRecoveryRefusal(procedure) {
			s.fail("setup", "the recovery ended as {%v}, expected a refusal", procedure)
		}
		s.startLostNodes(order)
		s.faults.historyLoss.survivor = west
		s.promoteSurvivor(p)
		expectedRowCount := 0
		if prepare.isOverwritten {
			s.requirePut(p, s.listMembers(west)[0], keys...)
			expectedRowCount = len(keys)
		}
		s.rejoinEast(p)
		p.sleep(15 * time.Second)
		final := s.readConvergedState(p)
		if isLost {
			if entries := s.listEntriesOfKeys(final, keys...); len(entries) != 1 || !entries[0].OutcomeUnknown || final.countRows(keys) != expectedRowCount {
				s.fail("P8 export", "the lost commit has %d rows and the entries %v, expected %d rows and one entry with an unknown outcome", final.countRows(keys), entries, expectedRowCount)
			}
			chunk := &wire.LostChunk{}
			if err := chunk.UnmarshalVT(final.reconciliationRows[0].Value); err != nil {
				s.fail("P8 export", "the exported part cannot be decoded: %v", err)
			}
			if chunk.VoteTimestamp > s.monitor.siteStates[west].Mode.ForkTimestamp {
				s.fail(missedForkCheck, "the exported part is {%v}, expected a vote at or below the fork", chunk)
			}
			return
		}
		if s.requireLiveWithoutEntry(final, keys); !isExported {
			s.fail("setup", "the survivor has exported no prepare")
		}
		if rows := final.reconciliationRows; len(rows) > 0 {
			s.fail("P8 export", "the sweep has left %d rows of kept votes", len(rows))
		}
	})
}
