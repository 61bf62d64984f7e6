package sim

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// passLiftedRetention makes a primary whose lag limit is lifted checkpoint the commits that its standby lacks.
func (s *simulation) passLiftedRetention(p *process) {
	for range 3 {
		p.sleep(2 * time.Second)
		s.skipped += timing.LiftedRetention + time.Minute
	}
	p.sleep(2 * time.Second)
}

func (s *simulation) measureArchiveBytes(site string) (byteCount int64) {
	for _, m := range s.listMachines(site) {
		if m.instance != nil {
			byteCount += m.instance.node.ShardStats.ArchiveBytes.Load()
		}
	}
	return byteCount
}

func (s *simulation) requireArchive(site string, expected bool) {
	if byteCount := s.measureArchiveBytes(site); byteCount > 0 != expected {
		s.fail("S5 archive", "the archive of site %s has %d bytes", site, byteCount)
	}
}

// suspendAndCutLink lifts east's limit while the standby can still record that.
func (s *simulation) suspendAndCutLink(p *process) (heal func()) {
	s.repeatProcedure(p, east, &pb.ProcedureRequest{Kind: pb.ProcedureKind_SUSPEND_STANDBY}, func(state *wire.SiteState) bool { return !state.IsLimitEnforced() })
	p.sleep(time.Second)
	return s.dropMessages(isBetweenSites)
}

// fillArchive leaves no disk space for the archive of a node of site that has one.
func (s *simulation) fillArchive(p *process, site string) {
	s.requireArchive(site, true)
	machines := s.listMachines(site)
	index := slices.IndexFunc(machines, func(m *machine) bool { return m.instance.node.ShardStats.ArchiveBytes.Load() > 0 })
	machines[index].disk.Stats.SpareBytes = 1
	p.sleep(time.Second)
}

func (s *simulation) requireWritesRefused(p *process, site string) {
	for _, m := range s.listMachines(site) {
		request := &pb.CommitRequest{Mutations: []*pb.Mutation{newPut(formatKey(paddingPrefix, 9), nil)}}
		if (&client{sim: s, process: p, fixedGateway: m, primarySite: site}).commit(request) {
			s.fail("S5 archive", "node %d has acknowledged a write, although an archive is full", m.settings.ID)
		}
	}
}

// The usual checks fail for an incomplete entry, and for a lost commit without one.
func TestLostCommitsOfLiftedLimitAreExportedWhole(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			options := Options{Seed: seed, standbyShapes: []siteShape{{1, 1}, {3, 3}}, appliesEntries: true}
			require.NoError(t, checkScript(options, func(s *simulation, p *process) {
				p.sleep(3 * time.Second)
				healLink := s.suspendAndCutLink(p)
				s.passLiftedRetention(p)
				s.requireArchive(east, true)
				for range 2 {
					m := s.drawMachine(east)
					if loss := (diskLoss{machine: m, kind: diskWiped}); s.monitor.siteStates[east].ReplicaCount >= safeReplicaCount {
						loss.replaceDisk()
						m.start()
						p.sleep(10 * time.Second)
					}
					for _, m := range s.listMachines(east) {
						m.crash(true)
						m.start()
					}
					s.passLiftedRetention(p)
				}
				s.promoteWithoutLink(p)
				healLink()
				for range 4 {
					s.startProcedure(east, &pb.ProcedureRequest{Kind: pb.ProcedureKind_REJOIN})
					p.sleep(s.drawDuration(0, time.Second))
					s.injectFault(drawElement(s, applyFaultKinds...))
				}
			}))
		})
	}
}

func TestFullArchiveRefusesWritesUntilStandbyHasCaughtUp(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkScriptAlone(Options{standbyShapes: []siteShape{{1, 1}}}, func(s *simulation, p *process) {
		healLink, key := s.suspendAndCutLink(p), formatKey(paddingPrefix, 0)
		s.requirePut(p, s.machines[0], key)
		s.passLiftedRetention(p)
		s.fillArchive(p, east)
		s.requireWritesRefused(p, east)
		healLink()
		s.requirePut(p, s.machines[0], key)
		p.sleep(5 * time.Second)
		s.requireArchive(east, false)
	}))
}

func TestDiscardedArchiveReturnsWithNextSuspension(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkScriptAlone(Options{standbyShapes: []siteShape{{1, 1}}}, func(s *simulation, p *process) {
		m, key := s.machines[0], formatKey(paddingPrefix, 0)
		discard := func(isForced bool) pb.Procedure_State {
			return s.runRequest(p, m, &pb.ProcedureRequest{Kind: pb.ProcedureKind_DISCARD_COMMIT_ARCHIVE, Force: isForced}).GetState()
		}
		for range 2 {
			if discard(true) == pb.Procedure_SUCCEEDED {
				s.fail("S5 archive", "the archive was discarded while the lag limit was in force")
			}
			healLink := s.suspendAndCutLink(p)
			s.requirePut(p, m, key)
			s.passLiftedRetention(p)
			s.fillArchive(p, east)
			if discard(false) == pb.Procedure_SUCCEEDED {
				s.fail("S5 archive", "the archive was discarded without force")
			}
			s.requireWritesRefused(p, east)
			discard(true)
			s.requirePut(p, m, key)
			s.passLiftedRetention(p)
			s.requireArchive(east, false)
			healLink()
			s.waitForEast(p, "the lag limit", func(state *wire.SiteState) bool { return state.IsLimitEnforced() })
		}
	}))
}

// The old primary exports a transaction from its archive, while that of the promoted site is full.
func TestFullArchiveBlocksNeitherRejoinNorReconciliation(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkScriptAlone(Options{standbyShapes: []siteShape{{1, 1}}}, func(s *simulation, p *process) {
		healLink, m, keys := s.suspendAndCutLink(p), s.listMachines(west)[0], s.listKeysOfDifferentShards(paddingPrefix)
		s.requirePut(p, s.machines[0], keys...)
		s.passLiftedRetention(p)
		s.promoteWithoutLink(p)
		s.requirePut(p, m, formatKey(paddingPrefix+"new", 0))
		s.passLiftedRetention(p)
		s.fillArchive(p, west)
		// Without its refill, the rejoining site confirms nothing, so the archive stays full.
		healRefill := s.dropMessages(func(from, to *machine, message wire.Message) bool {
			_, isDiff := message.(*wire.DiffResponse)
			return isDiff && isBetweenSites(from, to, message)
		})
		healLink()
		s.repeatProcedure(p, east, &pb.ProcedureRequest{Kind: pb.ProcedureKind_REJOIN}, func(state *wire.SiteState) bool { return state.Mode.Role.IsStandby() })
		p.sleep(10 * time.Second)
		log, ctx := m.instance.openReconciliationLog(), newProcessContext(context.Background(), p)
		request := &pb.SettleLostTransactionsRequest{State: pb.LostTransaction_APPLIED}
		scan := &pb.ScanRequest{Range: &pb.KeyRange{Start: []byte(kv.ReconciliationKeyPrefix), End: []byte(kv.ReconciliationKeyPrefix + "\xff")}}
		rows, _ := log.Call(ctx, &pb.Request{Scan: scan})
		for _, entry := range s.listEntriesOfKeys(finalState{reconciliationRows: rows.GetScan().GetRows()}, keys...) {
			request.Ids = append(request.Ids, entry.Id)
		}
		if response, err := log.Settle(ctx, request); err != nil || !slices.Equal(response.Errors, []string{""}) {
			s.fail("P8 apply", "apply has returned {%v} and the error %v", response, err)
		}
		s.requireWritesRefused(p, west)
		healRefill()
		s.requirePut(p, m, keys[0])
		p.sleep(5 * time.Second)
		s.requireArchive(west, false)
		s.requireArchive(east, false)
	}))
}

// A forced promotion lifts the limit. The old primary is then promoted too, and the first site rejoins it.
func TestSecondPromotionExportsWholeTransactions(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkSeeds(func(seed uint64) error {
		return checkScriptAlone(Options{Seed: seed, standbyShapes: []siteShape{{1, 1}, {3, 3}}}, func(s *simulation, p *process) {
			m, keys := s.listMachines(west)[0], s.listKeysOfDifferentShards(paddingPrefix)
			s.requireProcedure(p, m, pb.ProcedureKind_PROMOTE)
			healLink := s.dropMessages(isBetweenSites)
			s.requirePut(p, m, keys...)
			s.passLiftedRetention(p)
			s.requireArchive(west, true)
			s.requireSuccess(p, s.machines[0], &pb.ProcedureRequest{Kind: pb.ProcedureKind_PROMOTE, Force: true, AllowUnreportedLoss: true})
			healLink()
			s.repeatProcedure(p, west, &pb.ProcedureRequest{Kind: pb.ProcedureKind_REJOIN}, func(state *wire.SiteState) bool { return state.Mode.Role.IsStandby() })
			if entries := s.listEntriesOfKeys(s.readConvergedState(p), keys...); len(entries) != 1 || !entries[0].Complete {
				s.fail("P8 export", "the lost transaction has the entries %v, expected one that is complete", entries)
			}
		})
	}))
}
