package sim

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/testing/knownissue"
)

// No observer hears of the writes that follow the snapshots of two disks. The third replica returns intact,
// but has crashed before it stored that its last entry is committed. See journal/observers.md.
func TestUnnoticedRevertKeepsAcknowledgedCommit(t *testing.T) {
	t.Parallel()
	knownissue.RequireFailure(t, "^P8 export at .*neither live nor exported", searchSeeds(checkUnnoticedRevert))
}

func checkUnnoticedRevert(seed uint64) error {
	return checkScriptAlone(Options{Seed: seed, standbyShapes: []siteShape{{1, 1}}}, func(s *simulation, p *process) {
		replicas, key := s.listReplicasOfFirstShard(), s.findKeyOfFirstShard(paddingPrefix)
		heal := s.dropMessages(func(from, to *machine, message wire.Message) bool {
			_, isStamp := message.(*wire.ObserverRequest)
			return isStamp || isBetweenSites(from, to, message)
		})
		backups := s.copyDisks(p, replicas[1:], false)
		s.requirePut(p, replicas[0], key)
		crashMachines(replicas...)
		heal()
		s.recordHistoryLoss(&historyLoss{survivor: east})
		s.allowForksAfterRevert(backups...)
		startFromBackups(replicas[1:], diskReverted, backups)
		p.sleep(5 * time.Second)
		replicas[0].start()
		if final := s.readConvergedState(p); !final.hasRow(key) && len(s.listEntriesOfKeys(final, key)) == 0 {
			s.fail("P8 export", "the acknowledged row %q is neither live nor exported", key)
		}
	})
}

// The standby has been promoted and has committed since the snapshot, whose memory still has a lease. See journal/missing-proofs.md.
func TestResumedPrimaryAnswersNoStaleRead(t *testing.T) {
	var hasAnswered atomic.Bool
	t.Run("seeds", func(t *testing.T) {
		runMemoryResume(t, promoteStandbyWithoutLink, func(s, _ *simulation, p *process) {
			if s.callOnce(p, s.machines[0], newFreshRead()).GetGet() != nil {
				hasAnswered.Store(true)
			}
		})
	})
	var failure error
	if hasAnswered.Load() {
		failure = errors.New("the replaced primary has answered a read")
	}
	knownissue.RequireFailure(t, "^the replaced primary has answered", failure)
}

// The operator of each site states that the other one is stopped, although only the link is cut. See journal/arbiter.md.
func TestFalseOverrideLeavesOnePrimary(t *testing.T) {
	t.Parallel()
	knownissue.RequireFailure(t, "^two primaries at ", checkScriptAlone(Options{standbyShapes: []siteShape{{1, 1}}}, func(s *simulation, p *process) {
		primary, standby, key := s.machines[0], s.listMachines(west)[0], s.findKeyOfFirstShard(paddingPrefix)
		s.dropMessages(isBetweenSites)
		s.faults.hasChangedRoles = true
		p.sleep(3 * time.Second)
		s.requireSuccess(p, primary, &pb.ProcedureRequest{Kind: pb.ProcedureKind_SUSPEND_STANDBY, AllowUnreportedLoss: true})
		s.requireSuccess(p, standby, &pb.ProcedureRequest{Kind: pb.ProcedureKind_PROMOTE, Force: true, AllowFewerReplicas: true, AllowUnreportedLoss: true})
		if s.tryPut(p, standby, key) && s.tryPut(p, primary, key) {
			s.fail("two primaries", "both sites have acknowledged a put of %q", key)
		}
	}))
}

// Only the two lost disks had the commit.
func TestLostMajorityKeepsAcknowledgedCommit(t *testing.T) {
	t.Parallel()
	knownissue.RequireFailure(t, "^P8 export at .*neither live nor exported", checkScriptAlone(Options{standbyShapes: []siteShape{{}}}, func(s *simulation, p *process) {
		replicas, key := s.listReplicasOfFirstShard(), s.findKeyOfFirstShard(paddingPrefix)
		replicas[2].crash(true)
		s.requirePut(p, replicas[0], key)
		order, survivors := s.wipeMachines(replicas[:2])
		s.recordHistoryLoss(&historyLoss{survivor: east})
		replicas[2].start()
		s.runRecovery(p, survivors, order)
		s.startLostNodes(order)
		if final := s.readConvergedState(p); !final.hasRow(key) && !slices.ContainsFunc(s.listEntriesOfKeys(final, key), (*pb.LostTransaction).GetComplete) {
			s.fail("P8 export", "the acknowledged row %q is neither live nor exported", key)
		}
	}))
}

// The survivor has the commit, but only the two lost disks had its commit index. See journal/bugs/acceptance-drops-undecided-entry.md.
func TestAcknowledgedCommitWithoutCommitIndexHasCompleteEntry(t *testing.T) {
	t.Parallel()
	knownissue.RequireFailure(t, "^P8 export at .*has only an entry with an unknown outcome", checkScriptAlone(Options{standbyShapes: []siteShape{{}}}, func(s *simulation, p *process) {
		replicas, key := s.listReplicasOfFirstShard(), s.findKeyOfFirstShard(paddingPrefix)
		survivor, hasVote := replicas[2], false
		replicas[1].crash(true)
		stopDropping := s.dropMessages(func(_, to *machine, message wire.Message) bool {
			raft, isRaft := message.(*wire.Raft)
			if !isRaft || to != survivor || raft.Shard != 0 {
				return false
			}
			isDropped := hasVote
			hasVote = hasVote || len(s.listAppendedVotes(raft)) > 0
			return isDropped
		})
		s.requirePut(p, replicas[0], key)
		order, survivors := s.wipeMachines(replicas[:2])
		stopDropping()
		s.recordHistoryLoss(&historyLoss{survivor: east})
		s.runRecovery(p, survivors, order)
		s.startLostNodes(order)
		final := s.readConvergedState(p)
		switch entries := s.listEntriesOfKeys(final, key); {
		case final.hasRow(key) || slices.ContainsFunc(entries, (*pb.LostTransaction).GetComplete):
		case len(entries) == 1 && entries[0].OutcomeUnknown:
			s.fail("P8 export", "the acknowledged row %q has only an entry with an unknown outcome", key)
		default:
			s.fail("P8 export", "the acknowledged row %q has the entries %v", key, entries)
		}
	}))
}

// The only survivor does not know that its prepare is committed, so the live rows could be those of another transaction. See journal/undecided-prepares.md.
func TestUncertainPrepareOfLiveTransactionHasNoEntry(t *testing.T) {
	t.Parallel()
	knownissue.RequireFailure(t, "^P8 export at .*the live rows .* have the entries", searchSeeds(func(seed uint64) error {
		return checkExportOfLonePrepareAtSeed(seed, lonePrepare{})
	}))
}
