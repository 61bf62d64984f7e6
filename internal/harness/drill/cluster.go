package drill

import (
	"context"
	"fmt"
	"slices"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/adminclient"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/server/faults"
)

const (
	// waitTimeout bounds every wait for the cluster. It is far above all targets.
	waitTimeout  = 90 * time.Second
	pollInterval = 20 * time.Millisecond
)

// probeKey is written and read by the script.
var probeKey = []byte("probe")

// listNodes returns the nodes of site, without those that the script has removed.
func (t *trial) listNodes(site string) []kv.NodeID {
	return slices.DeleteFunc(t.cluster.NodeIDsOf(site), func(node kv.NodeID) bool { return slices.Contains(t.removedNodes, node) })
}

func (t *trial) listPrimaryNodes() []kv.NodeID { return t.listNodes(t.primarySite) }

func (t *trial) listStandbyNodes() []kv.NodeID { return t.listNodes(t.standbySite) }

// listPeers returns the other nodes of node's site.
func (t *trial) listPeers(node kv.NodeID) []kv.NodeID {
	return slices.DeleteFunc(t.listNodes(t.findNode(node).Site), func(other kv.NodeID) bool { return other == node })
}

func (t *trial) findNode(id kv.NodeID) config.Node {
	node, err := t.cluster.Config().FindNode(id)
	t.require(err)
	return node
}

// selectNode returns the control leader of site in every other trial, because
// its failure stops all shards, and a random node otherwise.
func (t *trial) selectNode(site string) kv.NodeID {
	nodes := t.listNodes(site)
	if leader := t.fetchStatus(nodes[0]).ControlLeader; t.index%2 == 0 && leader != 0 {
		return kv.NodeID(leader)
	}
	return nodes[t.random.IntN(len(nodes))]
}

func (t *trial) getLagLimit() time.Duration { return t.cluster.Config().LagLimit.Duration }

// waitUntil polls check until it returns nil.
func (t *trial) waitUntil(description string, check func(context.Context) error) {
	ctx, cancel := context.WithTimeout(t.ctx, waitTimeout)
	defer cancel()
	for err := check(ctx); err != nil; {
		t.require(t.cluster.CheckCrashes())
		t.sleep(pollInterval)
		previous := err
		if err = check(ctx); err != nil && ctx.Err() != nil {
			t.fail("wait for %s: timeout after %v: %w", description, waitTimeout, previous)
		}
	}
}

func (t *trial) fetchStatus(node kv.NodeID) *pb.SiteStatus {
	return t.waitForStatus(node, "a status", func(*pb.SiteStatus) bool { return true })
}

// waitForStatus returns the first status of node for which isExpected holds.
func (t *trial) waitForStatus(node kv.NodeID, description string, isExpected func(*pb.SiteStatus) bool) (status *pb.SiteStatus) {
	t.waitUntil(fmt.Sprintf("%s on node %d", description, node), func(ctx context.Context) (err error) {
		if status, err = t.cluster.FetchStatus(ctx, node); err == nil && !isExpected(status) {
			return fmt.Errorf("role %v, control leader %d, leaderless shards %v, degraded shards %v, watermark %v, standby {%v}",
				status.Role, status.ControlLeader, adminclient.FindLeaderlessShards(status), adminclient.FindDegradedShards(status),
				kv.Timestamp(status.Watermark), status.Standby)
		}
		return err
	})
	return status
}

// fetchMetric returns the sum over nodes of the metric plimsoll_NAME. If labelValues
// is not empty, it counts only the series that have one of them.
func (t *trial) fetchMetric(nodes []kv.NodeID, name string, labelValues ...string) (sum float64) {
	for _, node := range nodes {
		t.waitUntil(fmt.Sprintf("the metrics of node %d", node), func(context.Context) error {
			value, err := t.cluster.FetchMetric(node, name, labelValues...)
			sum += value
			return err
		})
	}
	return sum
}

// waitForMetric waits until the result of fetchMetric is at least minimum.
func (t *trial) waitForMetric(minimum float64, nodes []kv.NodeID, name string, labelValues ...string) {
	t.waitUntil(fmt.Sprintf("%s%v of nodes %v to reach %g", name, labelValues, nodes, minimum), func(context.Context) error {
		if value := t.fetchMetric(nodes, name, labelValues...); value < minimum {
			return fmt.Errorf("the value is %g", value)
		}
		return nil
	})
}

func (t *trial) killNodes(nodes ...kv.NodeID) {
	t.logf("killing nodes %v", nodes)
	t.require(t.cluster.Kill(nodes...))
}

// startNodes starts or resumes nodes, and returns once they answer status requests.
func (t *trial) startNodes(nodes ...kv.NodeID) {
	t.logf("starting nodes %v", nodes)
	t.require(t.cluster.StartNodes(t.ctx, nodes...))
	for _, node := range nodes {
		t.fetchStatus(node)
		if connection := t.connections[node]; connection != nil {
			connection.ResetConnectBackoff()
		}
	}
}

// restartNodes stops and starts nodes one at a time, and waits after each until all replicas are current.
func (t *trial) restartNodes(nodes ...kv.NodeID) {
	for _, node := range nodes {
		t.require(t.cluster.Stop(t.ctx, node))
		t.startNodes(node)
		t.waitUntilSynchronized()
	}
}

func (t *trial) setFaults(set faults.Set, nodes ...kv.NodeID) {
	t.logf("setting the faults of nodes %v to %v", nodes, set)
	t.require(t.cluster.SetFaults(t.ctx, set, nodes...))
}

func (t *trial) updateLink(description string, update func(*localcluster.Link)) {
	t.logf("%s", description)
	_, err := t.cluster.UpdateLink(t.ctx, update)
	t.require(err)
}

// cutLink sets whether each direction between the sites delivers nothing.
func (t *trial) cutLink(toStandby, toPrimary bool) {
	t.updateLink(fmt.Sprintf("link cut: to the standby %t, to the primary %t", toStandby, toPrimary), func(link *localcluster.Link) {
		link.EastToWest.IsCut, link.WestToEast.IsCut = toStandby, toPrimary
		if t.primarySite == localcluster.West {
			link.EastToWest.IsCut, link.WestToEast.IsCut = toPrimary, toStandby
		}
	})
}

// countShippedBytes returns the bytes that have crossed the link from the site that is now the primary.
func (t *trial) countShippedBytes() int64 {
	status, err := t.cluster.FetchLinkStatus(t.ctx)
	t.require(err)
	if t.primarySite == localcluster.West {
		return status.WestToEastBytes
	}
	return status.EastToWestBytes
}

// tryProcedure runs an operator's command on site.
func (t *trial) tryProcedure(site string, request *pb.ProcedureRequest) (*pb.Procedure, error) {
	return t.followProcedure(site, request, func(*pb.Procedure) {})
}

func (t *trial) followProcedure(site string, request *pb.ProcedureRequest, onProgress func(*pb.Procedure)) (*pb.Procedure, error) {
	ctx, cancel := context.WithTimeout(t.ctx, waitTimeout)
	defer cancel()
	t.logf("%v on site %s", request.Kind, site)
	procedure, err := adminclient.RunProcedure(ctx, t.clientConfig, site, request, func(step *pb.Procedure) {
		t.logf("  %s", step.Message)
		onProgress(step)
	})
	if err != nil {
		t.logf("  failed: %v", err)
		return procedure, fmt.Errorf("%v on site %s: %w", request.Kind, site, err)
	}
	t.logf("  done: %s", procedure.Message)
	return procedure, nil
}

func (t *trial) runProcedure(site string, request *pb.ProcedureRequest) *pb.Procedure {
	procedure, err := t.tryProcedure(site, request)
	t.require(err)
	return procedure
}

// waitUntilSynchronized waits until the nodes, by default all running ones, report that every replica is current.
func (t *trial) waitUntilSynchronized(nodes ...kv.NodeID) {
	ctx, cancel := context.WithTimeout(t.ctx, waitTimeout)
	defer cancel()
	t.require(t.cluster.WaitUntilSynchronized(ctx, nodes...))
}

// waitUntilHealthy waits until every replica of both sites is current, the standby has caught up, and any witness votes.
func (t *trial) waitUntilHealthy() {
	t.waitUntilSynchronized()
	t.waitForStandby()
	if t.hasWitness() {
		t.waitForWitness(true)
	}
}

// waitForCommit returns the result of a commit that began after the call.
func (t *trial) waitForCommit() (result client.Result) {
	t.waitUntil("a commit", func(ctx context.Context) (err error) {
		result, err = t.commitProbe(ctx)
		return err
	})
	return result
}

// commitsWithin reports whether a new commit is acknowledged within timeout.
func (t *trial) commitsWithin(timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(t.ctx, timeout)
	defer cancel()
	_, err := t.commitProbe(ctx)
	return err == nil
}

func (t *trial) commitProbe(ctx context.Context) (client.Result, error) {
	var probe client.OneShot
	probe.Add(probeKey, 1)
	return t.database.Commit(ctx, &probe)
}

// waitForStandby waits until the standby shows everything that was committed before the call.
func (t *trial) waitForStandby() {
	timestamp := t.fetchTimestamp()
	t.waitUntil("the standby to catch up", func(ctx context.Context) error {
		_, err := t.database.WaitForStandby(ctx, client.Result{CommitTimestamp: timestamp})
		return err
	})
}

// fetchTimestamp reads from the primary, and returns the timestamp of that read.
func (t *trial) fetchTimestamp() (timestamp client.Timestamp) {
	t.waitUntil("a read", func(ctx context.Context) error {
		return t.database.View(ctx, func(txn *client.Txn) error {
			_, err := txn.Get(probeKey)
			timestamp = txn.ReadPoint().Timestamp
			return err
		})
	})
	return timestamp
}
