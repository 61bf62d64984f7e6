package drill

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
)

var rereplicationScenario = Scenario{
	Name: "rereplication", Description: "lose a node and then its rack until their replicas are rebuilt, and start a removed node", script: runRereplication,
	configure: func(options *localcluster.Options) {
		configureMemoryBudget(options)
		options.PrimaryNodeCount, options.StandbyNodeCount, options.FailureDomainCount, options.RereplicationDelay = 5, 1, 3, new(2*time.Second)
	},
}

func runRereplication(t *trial) {
	// The first two nodes share a rack, and the last has its own.
	nodes := t.listPrimaryNodes()
	t.runProbed(func() {
		t.waitForPlacement(nodes, 3)
		t.killNodes(nodes[0])
		t.waitForPlacement(nodes[1:], 3)
		t.killNodes(nodes[1])
		t.waitForPlacement(nodes[2:], 2)
		t.startNodes(nodes[1])
		t.waitForPlacement(nodes[1:], 3)
		t.removeNode(nodes[0])
		t.startNodes(nodes[0])
		t.waitUntil("the removed node to refuse a read", func(ctx context.Context) error {
			_, err := pb.NewKeyValueClient(t.connections[nodes[0]]).Get(ctx, &pb.GetRequest{Keys: [][]byte{probeKey}})
			if !strings.Contains(fmt.Sprint(err), "not a member") {
				return fmt.Errorf("the result is %q", fmt.Sprint(err))
			}
			return nil
		})
		t.sleep(t.options.FaultDuration)
	})
	t.killNodes(nodes[0])
}

// waitForPlacement waits until the shards are on exactly nodes, each with 3 current replicas in domainCount failure domains.
func (t *trial) waitForPlacement(nodes []kv.NodeID, domainCount int) {
	description := fmt.Sprintf("3 replicas in %d failure domains on nodes %v", domainCount, nodes)
	t.waitForStatus(nodes[len(nodes)-1], description, func(status *pb.SiteStatus) bool {
		var used []kv.NodeID
		for _, shard := range status.Shards {
			domains := map[string]bool{}
			for _, node := range shard.Synchronized {
				used, domains[t.findNode(kv.NodeID(node)).FailureDomain] = append(used, kv.NodeID(node)), true
			}
			if len(shard.Voters) != 3 || len(shard.Synchronized) != 3 || len(domains) != domainCount {
				return false
			}
		}
		slices.Sort(used)
		return slices.Equal(slices.Compact(used), nodes) && status.MembershipProcedure.GetState() != pb.Procedure_RUNNING
	})
	t.logf("every shard has %s", description)
}
