package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// Node 1 sheds to node 2, which then receives nothing. An election needs
// node 1, whose answers take longer than the interval of node 2's heartbeats.
func TestSlowVoterReplacesLeaderThatReceivesNothing(t *testing.T) {
	runSeeds(t, Options{hasLargePrimary: true}, func(s *simulation, p *process) {
		p.sleep(3 * time.Second)
		slow, partitioned := s.machines[0], s.machines[1]
		slow.batchDelay = 80 * time.Millisecond
		p.sleep(s.drawDuration(time.Second, 3*time.Second))
		heal := s.dropMessages(func(_, to *machine, _ wire.Message) bool { return to == partitioned })
		c := &client{sim: s, process: p, primarySite: east, fixedGateway: s.machines[2]}
		for deadline := s.now + maxInDoubtTime; !c.canReadAllShards(); p.sleep(pollInterval) {
			if s.now > deadline {
				s.fail("P3 election", "no read of all shards within %v of the partition; the status is {%v}", maxInDoubtTime, c.fixedGateway.getStatus())
			}
		}
		heal()
		slow.batchDelay = 0
	}, 8)
}

// The coordinator leads a participant in about half of the seeds. A round trip then takes several campaign timeouts.
func TestSlowVotersElectLeaderWithinResolutionTime(t *testing.T) {
	t.Parallel()
	for seed := range uint64(16) {
		options := Options{Seed: seed, hasLargePrimary: true, standbyShapes: []siteShape{{}}}
		err := checkScriptAlone(options, func(s *simulation, p *process) { s.crashCoordinatorOnStarvedNodes(p, 200*time.Millisecond) })
		require.NoError(t, err, "seed %d", seed)
	}
}

func (c *client) canReadAllShards() bool {
	_, point := c.scanRange(nil, kv.PrefixRange([]byte(flagPrefix)), 0)
	return point != nil
}
