package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

// The link fails before the standby hears of the recovery's timeline, and the standby is promoted. Its fork must not be the higher one.
func TestPromotionAfterRecoveryKeepsNothingThatWasExported(t *testing.T) {
	runSeeds(t, Options{standbyShapes: []siteShape{{1, 1}, {3, 3}}}, func(s *simulation, p *process) {
		healLink := s.dropMessages(func(from, _ *machine, message wire.Message) bool {
			_, isHeartbeat := message.(*wire.CrossSiteHeartbeat)
			return isHeartbeat && from.settings.Site == east && len(s.monitor.siteStates[east].GetTimelines()) > 1
		})
		defer healLink()
		if s.loseMajority(p); s.faults.historyLoss.survivor == west {
			return
		}
		defer s.dropMessages(isBetweenSites)()
		p.sleep(s.drawDuration(0, 3*time.Second))
		s.faults.historyLoss.survivor = west
		s.promoteSurvivor(p)
		s.counts["promotion after a recovery"]++
		getFork := func(site string) uint64 { return s.monitor.siteStates[site].Timelines[1].ForkTimestamp }
		if getFork(west) > getFork(east) {
			s.fail("fork above that of the recovery", "the promotion forks at %d, and the recovery at %d", getFork(west), getFork(east))
		}
	}, 8, "promotion after a recovery")
}

func TestWitnessKeepsRevertedStandbyFromPromotion(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkScriptAlone(Options{hasWitness: true, standbyShapes: []siteShape{{1, 1}}}, func(s *simulation, p *process) {
		standby := s.listMachines(west)
		backups := s.copyDisks(p, standby, false)
		s.requirePut(p, s.machines[0], s.findKeyOfFirstShard(paddingPrefix))
		p.sleep(time.Second)
		s.isolateSite(east)
		startFromBackups(standby, diskReverted, backups)
		p.sleep(3 * time.Second)
		s.requireDetachAdvice(p, standby[0])
	}))
}

func TestRecoveryBesideWitness(t *testing.T) {
	options := Options{hasWitness: true, standbyShapes: []siteShape{{1, 1}, {3, 3}}}
	runSeeds(t, options, (*simulation).loseMajority, 16, "rollback to one cut", "fetched commit page")
}

// The given-up control group could issue epochs too, so the site starts a timeline although no shard has lost anything.
func TestRecoveryOfControlGroupLosesNoCommit(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkScriptAlone(Options{standbyShapes: []siteShape{{1, 1}}}, func(s *simulation, p *process) {
		keys := s.listKeysOfDifferentShards(paddingPrefix)
		s.requirePut(p, s.machines[0], keys...)
		for _, id := range s.monitor.siteStates[east].Control.Nodes[:2] {
			m := s.machines[id-1]
			m.crash(true)
			m.disk.appendDurably(wal.Batch{Updates: []wal.Update{{Group: kv.ControlGroup, Delete: true}}})
		}
		s.recordHistoryLoss(&historyLoss{survivor: east})
		machines := s.listMembers(east)
		for _, m := range machines {
			m.start()
		}
		if procedure := s.runRecovery(p, machines, &pb.ReformGroupsRequest{}); procedure.LossWindow.GetBound() != pb.LossWindow_EMPTY {
			s.fail("procedure", "the recovery ended as {%v}, expected an empty loss window", procedure)
		}
		s.requireLiveWithoutEntry(s.readConvergedState(p), keys)
	}))
}
