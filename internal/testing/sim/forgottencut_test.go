package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// Nobody remembers the confirmed cut: the primary has restarted, and the standby's disks are empty or outdated.
// A refill can end below that cut, so the standby must have a bound before any rows arrive.
func TestStandbyThatHasLostItsCutRequiresItAgain(t *testing.T) {
	for _, wipedCount := range []int{2, 3} {
		t.Run(fmt.Sprint(wipedCount, " disks"), func(t *testing.T) {
			t.Parallel()
			require.NoError(t, checkScriptAlone(Options{standbyShapes: []siteShape{{3, 3}}}, func(s *simulation, p *process) {
				machines := s.listMachines(west)
				machines[2].crash(true)
				s.commitInEast(p)
				p.sleep(2 * time.Second)
				confirmedCut := s.monitor.timelineOrder[0].cut
				s.dropMessages(func(from, to *machine, message wire.Message) bool {
					_, isDiff := message.(*wire.DiffResponse)
					_, isBatch := message.(*wire.ChangeBatch)
					return (isDiff || isBatch) && isBetweenSites(from, to, message)
				})
				restartEast := s.stopWholeSite(east)
				s.wipeDisks(machines[:wipedCount]...)
				machines[2].start()
				p.sleep(time.Second)
				restartEast()
				for deadline := s.now + 10*time.Second; s.now < deadline; p.sleep(10 * time.Millisecond) {
					// A site that restarts from empty disks needs the mark in its first state, before its control group is re-formed. Version 1 is the configuration.
					for _, m := range machines {
						state := m.instance.node.Agent.GetState()
						if wipedCount == len(machines) && state.GetVersion() > 1 && !state.HasRecoveredControlGroup && state.RequiredCut == 0 {
							s.fail("fork below the confirmed cut", "node %d has the state %d, which trusts its first cut", m.settings.ID, state.Version)
						}
					}
				}
				if requiredCut := s.monitor.siteStates[west].RequiredCut; requiredCut < uint64(confirmedCut) {
					s.fail("fork below the confirmed cut", "the standby requires the cut %d, and has confirmed %d", requiredCut, confirmedCut)
				}
			}))
		})
	}
}
