package recovery

import (
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/kv"
)

// conflictTimeout is how long a leader waits for the other live voters to show their logs.
const conflictTimeout = 2 * time.Second

// logConflict lists the voters that have committed entries which the leader of one term lacks.
//
// A replica from before the rollback of a majority can have the higher term, and then wins
// an election. Rebuilding that majority would end the group, so the leader yields instead.
type logConflict struct {
	term      uint64
	startedAt time.Duration
	voters    []uint64
}

func (c *logConflict) addVoter(v *View, voter uint64) {
	c.voters = slices.DeleteFunc(c.voters, func(known uint64) bool { return !slices.Contains(v.Applied.Voters, known) })
	if c.term != v.Term || len(c.voters) == 0 {
		*c = logConflict{term: v.Term, startedAt: v.Now}
	}
	if !slices.Contains(c.voters, voter) {
		c.voters = append(c.voters, voter)
	}
}

// mayBecomeMajority reports whether the voters that have not answered yet could complete a majority.
func (c *logConflict) mayBecomeMajority(v *View) bool {
	count := 0
	for _, voter := range v.Applied.Voters {
		node := uint32(kv.NodeOfReplica(voter))
		mayReturn := v.IsOnDeadNode(voter) && !slices.Contains(v.LeavingNodes, node) && !slices.Contains(v.LostNodes, node)
		if voter != v.ID && (slices.Contains(c.voters, voter) || mayReturn || v.Now-c.startedAt < conflictTimeout) {
			count++
		}
	}
	return count > len(v.Applied.Voters)/2
}

func (m *Machine) yieldToMajority(effects *Effects) {
	effects.YieldsToMajority, m.hasDiverged = !m.hasDiverged, true
}
