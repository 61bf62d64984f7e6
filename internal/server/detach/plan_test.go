package detach

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestPlanCommitsTailOnlyIfSurvivorsWouldElectItsReplica(t *testing.T) {
	const committedUpTo, loggedUpTo = 10, 20
	mode := &wire.Mode{Role: wire.Role_ROLE_PRIMARY}
	for name, test := range map[string]struct {
		voters             [][]uint64
		followerID         uint64
		isFollowerRestored bool
		expected           kv.Timestamp
	}{
		"sole voter":           {voters: [][]uint64{{1}}, expected: loggedUpTo},
		"majority":             {voters: [][]uint64{{1, 2, 3}}, followerID: 2, expected: loggedUpTo},
		"half":                 {voters: [][]uint64{{1, 2, 3, 4}}, followerID: 2, expected: committedUpTo},
		"other replica":        {voters: [][]uint64{{1, 2, 3}}, followerID: 4, expected: committedUpTo},
		"restored follower":    {voters: [][]uint64{{1, 2, 3}}, followerID: 2, isFollowerRestored: true, expected: committedUpTo},
		"group that has grown": {voters: [][]uint64{{1}, {1, 3}}, followerID: 2, expected: committedUpTo},
	} {
		tail := &TailReport{Voters: test.voters, CompleteUpTo: loggedUpTo}
		plan := NewPlan(Reports{
			{Node: 1, Replicas: []ReplicaReport{{Node: 1, ReplicaID: 1, Mode: mode, Index: 9, Highest: loggedUpTo, CompleteUpTo: committedUpTo, Tail: tail}}},
			{Node: 2, IsRestored: test.isFollowerRestored, Replicas: []ReplicaReport{{Node: 2, ReplicaID: test.followerID, Mode: mode, Index: 8, Highest: loggedUpTo}}},
		}, 1, 1)
		require.Equal(t, ShardPlan{Node: 1, CompleteUpTo: test.expected, IsLogCommitted: test.expected == loggedUpTo}, plan.Shards[0], name)
	}
}
