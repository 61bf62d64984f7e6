package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// Shard 1 is on the nodes 2, 3 and 4, and node 4 is down while node 3 re-forms the control group.
func TestSurvivorThatRestartsDuringRecoveryKeepsItsVotes(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkScriptAlone(Options{hasLargePrimary: true, standbyShapes: []siteShape{{1, 1}}}, func(s *simulation, p *process) {
		restarted := s.machines[3]
		restarted.crash(true)
		order, survivors := s.wipeMachines(s.machines[:2])
		s.recordHistoryLoss(&historyLoss{survivor: east})
		s.dropMessages(func(_, _ *machine, message wire.Message) bool {
			// Only quorum recovery skips that many terms.
			const minRecoveredTerm = 1 << 36
			if raft, isRaft := message.(*wire.Raft); isRaft && raft.Shard == 1 && raft.Term >= minRecoveredTerm {
				s.fail("P10 recovery", "shard 1 has been re-formed, although two of its disks are intact")
			}
			return false
		})
		s.waitForEast(p, "the fence", func(state *wire.SiteState) bool {
			s.orderRecovery(survivors, order)
			return state.Fence != nil
		})
		restarted.start()
		for range 10 {
			s.orderRecovery(survivors, order)
			p.sleep(time.Second)
		}
		s.requirePut(p, restarted, s.findKeyOfFirstShard(paddingPrefix))
	}))
}
