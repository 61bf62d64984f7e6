package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// The followers' last reported loads are from before the starvation.
func TestStarvedSiteShedsNoLeadership(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkSeeds(func(seed uint64) error {
		options := Options{Seed: seed, hasLargePrimary: true, standbyShapes: []siteShape{{}}}
		return checkScriptAlone(options, func(s *simulation, p *process) {
			for _, m := range s.listMembers(east) {
				m.batchDelay = 500 * time.Millisecond
			}
			s.dropMessages(func(from, _ *machine, message wire.Message) bool {
				if raft, isRaft := message.(*wire.Raft); isRaft && raftpb.MessageType(raft.Type) == raftpb.MsgTimeoutNow {
					s.fail("shedding", "node %d hands over shard %d to a node that is as busy", from.settings.ID, raft.Shard)
				}
				return false
			})
			p.sleep(10 * time.Second)
		})
	}))
}
