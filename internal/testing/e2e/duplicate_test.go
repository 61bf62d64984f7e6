package e2e

import (
	"flag"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
)

var duplicateRoundCount = flag.Int("duplicate-rounds", 100, "the number of commits that a test sends to two gateways")

// connectToDistinctLeaders returns a caller for the leader of each shard, once no node leads two.
func connectToDistinctLeaders(t *testing.T, cluster *localcluster.Cluster) (callers []apiCaller) {
	first := connectToNode(t, cluster, 1)
	var leaders []uint32
	waitUntil(t, func() (bool, string) {
		topology, err := first.GetTopology(t.Context(), &pb.GetTopologyRequest{})
		leaders = topology.GetShardLeaders()
		distinct := slices.Compact(slices.Sorted(slices.Values(leaders)))
		return len(distinct) == first.shardCount && distinct[0] != 0, fmt.Sprint("leaders ", leaders, ", error ", err)
	})
	for _, leader := range leaders {
		callers = append(callers, connectToNode(t, cluster, kv.NodeID(leader)))
	}
	return callers
}

func TestCommitSentToTwoGatewaysKeepsRealTimeOrder(t *testing.T) {
	t.Parallel()
	checkDuplicatedCommits(t, localclustertest.Start(t, localcluster.Options{ShardCount: 3}))
}

// The previous release prepares every shard early but its own, so it leads the second one.
func TestReleaseGatewayAndNewOneKeepRealTimeOrder(t *testing.T) {
	skipWithoutRollingUpgrade(t)
	_, current := startRelease(t, "--shards", "3")
	cluster, err := localcluster.Open(current.directory, "")
	require.NoError(t, err)
	topology, err := connectToDistinctLeaders(t, cluster)[0].GetTopology(t.Context(), &pb.GetTopologyRequest{})
	require.NoError(t, err)
	current.run("local", "restart", fmt.Sprint(topology.NodeId))
	checkDuplicatedCommits(t, cluster)
}

// checkDuplicatedCommits sends each commit to the leaders of the shards 0 and 1, after one on shard 2.
func checkDuplicatedCommits(t *testing.T, cluster *localcluster.Cluster) {
	callers := connectToDistinctLeaders(t, cluster)
	violationCount := 0
	for range *duplicateRoundCount {
		waitUntil(t, func() (bool, string) {
			// The ID's epoch is known to both gateways, and the earlier commit's to neither.
			id := callers[0].fetchTransactionID()
			callers[1].fetchTransactionID()
			earlier, err := callers[2].Commit(t.Context(), callers[2].newAddRequest(callers[2].fetchTransactionID(), "earlier", 2))
			if err != nil {
				return false, err.Error()
			}
			request := callers[0].newAddRequest(id, "duplicated", 0, 1)
			var timestamps [2]uint64
			var group sync.WaitGroup
			for index := range timestamps {
				group.Go(func() {
					response, _ := callers[index].Commit(t.Context(), request) // A round without a commit is repeated.
					timestamps[index] = response.GetCommitTimestamp()
				})
			}
			group.Wait()
			lowest, highest := min(timestamps[0], timestamps[1]), max(timestamps[0], timestamps[1])
			if lowest != 0 && lowest != highest {
				t.Fatalf("one request has the commit timestamps %v", timestamps)
			}
			if highest != 0 && highest <= earlier.CommitTimestamp {
				violationCount++
			}
			return highest != 0, "neither gateway has committed the request"
		})
	}
	if violationCount > 0 {
		t.Fatalf("%d of %d requests committed below a commit that was acknowledged before they were sent", violationCount, *duplicateRoundCount)
	}
}
