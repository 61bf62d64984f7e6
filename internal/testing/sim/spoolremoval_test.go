package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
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
	options := Options{Seed: seed, hasLargePrimary: true, rereplicationDelay: time.Second, standbyShapes: []siteShape{{}}}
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

// In about one deployment of 40, the rolled-back majority spools nothing of shard 0. In some others, it acknowledges no commit.
func TestRolledBackMajorityAlwaysSpoolsItsCommits(t *testing.T) {
	t.Parallel()
	var err error
	for seed := uint64(0); seed < 256 && (err == nil || strings.HasPrefix(err.Error(), "setup")); seed++ {
		err = checkChoiceOfMajority(seed, func(s *simulation, p *process, key []byte, rollBack func() *machine) {
			s.requirePut(p, rollBack(), key)
		})
	}
	knownissue.RequireFailure(t, `^P8 export at .* is neither live nor exported$`, err)
}
