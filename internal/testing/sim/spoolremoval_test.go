package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/sys/slowtest"
	"github.com/jinhai-freight/plimsoll/internal/testing/knownissue"
)

// checkRemovalOfSpoolHolders removes the nodes that have spooled a commit of a given-up majority, and stops them for good
// once they are no members. Their pages reach no other node for 15 s, as behind a slow collector.
func checkRemovalOfSpoolHolders(seed uint64) (removedCount int, err error) {
	countPages := func(m *machine) int {
		pages, _ := m.disk.engine.ListSpoolPages()
		return len(pages)
	}
	var holders []*machine
	options := Options{Seed: seed, hasLargePrimary: true, rereplicationDelay: time.Second, standbyShapes: []siteShape{{1, 1}}}
	err = checkScriptAlone(options, func(s *simulation, p *process) {
		key := s.findKeyOfFirstShard(paddingPrefix)
		majority := s.splitFirstShard(p, func(rollBack func() *machine) { s.requirePut(p, rollBack(), key) })
		resumeDelivery := s.dropMessages(func(_, _ *machine, message wire.Message) bool {
			_, isPage := message.(*wire.DivergedExport)
			return isPage
		})
		s.giveUpMajority(p, majority)
		s.schedule(15*time.Second, resumeDelivery)
		p.sleep(time.Second)
		request := &pb.ProcedureRequest{Kind: pb.ProcedureKind_REMOVE_NODES}
		for _, m := range s.listMachines(east) {
			if countPages(m) > 0 {
				holders, request.Nodes = append(holders, m), append(request.Nodes, m.describe()...)
			}
		}
		if len(holders) == 0 {
			return
		}
		s.repeatProcedure(p, east, request, func(state *wire.SiteState) bool {
			return state.FindMember(request.Nodes[0].Id) == nil
		})
		remainingPageCount := 0
		for _, m := range holders {
			remainingPageCount += countPages(m)
			m.crash(true)
		}
		if final := s.readConvergedState(p); !final.hasRow(key) && len(s.listEntriesOfKeys(final, key)) == 0 {
			s.fail("P8 export", "the acknowledged row %q is neither live nor exported", key)
		}
		if remainingPageCount > 0 {
			s.fail("P8 export", "the removed nodes had %d spooled pages", remainingPageCount)
		}
	})
	return len(holders), err
}

// A node that leads the shard logs its own pages at once, so only some seeds have a node to remove.
func TestRemovalWaitsForSpooledCommits(t *testing.T) {
	t.Parallel()
	totalCount := 0
	for seed := uint64(0); seed < 5 || totalCount == 0 && seed < 32; seed++ {
		removedCount, err := checkRemovalOfSpoolHolders(seed)
		require.NoError(t, err, "seed %d", seed)
		totalCount += removedCount
	}
	require.Positive(t, totalCount)
}

// checkExportToLeaderlessMajority prevents an election in the kept majority, whose incarnations thus remain a prefix of the rolled-back one's.
func checkExportToLeaderlessMajority(seed uint64) error {
	options := Options{Seed: seed, hasLargePrimary: true, rereplicationDelay: time.Second, standbyShapes: []siteShape{{1, 1}}}
	return checkScriptAlone(options, func(s *simulation, p *process) {
		key := s.findKeyOfFirstShard(paddingPrefix)
		var resumeDelivery func()
		majority := s.splitFirstShard(p, func(rollBack func() *machine) {
			rolledBack := rollBack()
			s.requirePut(p, rolledBack, key)
			resumeDelivery = s.dropMessages(func(from, to *machine, message wire.Message) bool {
				raft, isRaft := message.(*wire.Raft)
				return isRaft && raft.Shard == 0 && from != rolledBack && to != rolledBack
			})
		})
		resumeDelivery()
		s.giveUpMajority(p, majority)
		if final := s.readConvergedState(p); !final.hasRow(key) && len(s.listEntriesOfKeys(final, key)) == 0 {
			s.fail("P8 export", "the acknowledged row %q is neither live nor exported", key)
		}
	})
}

// With some seeds, the rolled-back majority acknowledges no commit.
func TestRolledBackMajorityAlwaysSpoolsItsCommits(t *testing.T) {
	t.Parallel()
	const expectedCount = 4
	checkedCount := 0
	for seed := uint64(0); seed < 32 && checkedCount < expectedCount; seed++ {
		if err := checkExportToLeaderlessMajority(seed); err == nil || !strings.Contains(err.Error(), "has not acknowledged a put") {
			require.NoError(t, err, "seed %d", seed)
			checkedCount++
		}
	}
	require.Equal(t, expectedCount, checkedCount)
}

// checkRejoinAfterSpoolLoss deletes the pages that the kept majority has spooled. The operator follows the runbook, which empties no disk.
func checkRejoinAfterSpoolLoss(seed uint64) (deletedCount int, err error) {
	options := Options{Seed: seed, hasLargePrimary: true, rereplicationDelay: time.Second, standbyShapes: []siteShape{{1, 1}}}
	err = checkScriptAlone(options, func(s *simulation, p *process) {
		key := s.findKeyOfFirstShard(paddingPrefix)
		majority := s.splitFirstShard(p, func(rollBack func() *machine) { s.requirePut(p, rollBack(), key) })
		for _, m := range s.listMachines(east) {
			if pages, _ := m.disk.engine.ListSpoolPages(); len(pages) > 0 && !slices.Contains(majority, m) {
				m.crash(true)
				for _, id := range pages {
					if err := m.disk.engine.DeleteSpoolPage(id); err != nil {
						s.fail("setup", "delete the page %v: %v", id, err)
					}
				}
				deletedCount += len(pages)
				m.start()
			}
		}
		s.giveUpMajority(p, nil)
		if final := s.readConvergedState(p); !final.hasRow(key) && len(s.listEntriesOfKeys(final, key)) == 0 {
			s.fail("P8 export", "the acknowledged row %q is neither live nor exported", key)
		}
	})
	return deletedCount, err
}

// A spool is only a second copy, so a rejoin that ends has lost nothing. In about one deployment of four,
// the two majorities keep deposing each other's leaders, and it does not end.
func TestSiteWithTwoMajoritiesRejoinsWithoutItsSpool(t *testing.T) {
	slowtest.Require(t)
	t.Parallel()
	const expectedCount = 3
	var stall error
	exportCount := 0
	for seed := uint64(0); seed < 64 && (stall == nil || exportCount < expectedCount); seed++ {
		switch deletedCount, err := checkRejoinAfterSpoolLoss(seed); {
		case err == nil:
			exportCount += min(deletedCount, 1)
		case strings.HasPrefix(err.Error(), "progress of REJOIN"):
			stall = err
		default:
			require.ErrorContains(t, err, "has not acknowledged a put", "seed %d", seed)
		}
	}
	require.GreaterOrEqual(t, exportCount, expectedCount)
	knownissue.RequireFailure(t, "^progress of REJOIN .*split_shards", stall)
}
