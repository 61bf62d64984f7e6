package localcluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/admin/adminclient"
	"github.com/jinhai-freight/plimsoll/internal/admin/health"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

const (
	// Every poll opens a connection, so a large cluster is polled less often.
	minPollInterval     = 50 * time.Millisecond
	pollIntervalPerNode = 5 * time.Millisecond
	// defaultWaitTimeout applies to a context without a deadline.
	defaultWaitTimeout = 2 * time.Minute
)

// FetchStatus returns one node's view of its site.
func (c *Cluster) FetchStatus(ctx context.Context, id kv.NodeID) (*plimsollv1.SiteStatus, error) {
	node, err := c.Config().FindNode(id)
	if err != nil {
		return nil, err
	}
	clientConfig, err := c.LoadClientConfig()
	if err != nil {
		return nil, err
	}
	reply := adminclient.FetchStatus(ctx, clientConfig, node.ClientAddress)
	return reply.Status, reply.Err
}

// WaitUntilAvailable waits until the nodes serve requests or are fenced. In this
// and the other waits, no IDs means all running nodes that are members of their site.
func (c *Cluster) WaitUntilAvailable(ctx context.Context, ids ...kv.NodeID) error {
	return c.WaitUntil(ctx, ids, checkAvailable)
}

// WaitUntilListening waits until the nodes report a status, whatever it is.
func (c *Cluster) WaitUntilListening(ctx context.Context, ids ...kv.NodeID) error {
	return c.WaitUntil(ctx, ids, func(*plimsollv1.SiteStatus) error { return nil })
}

// WaitUntilWritable is WaitUntilAvailable, and also waits until the primary admits writes.
func (c *Cluster) WaitUntilWritable(ctx context.Context, ids ...kv.NodeID) error {
	return c.WaitUntil(ctx, ids, func(status *plimsollv1.SiteStatus) error {
		if status.GetRole() == plimsollv1.SiteRole_PRIMARY && status.GetStandby().GetWritesRefused() {
			return fmt.Errorf("refuses writes at a standby lag of %d ms", status.GetStandby().GetLagMs())
		}
		return checkAvailable(status)
	})
}

// WaitUntilStarted is WaitUntilWritable for a new cluster, and also waits until any witness votes.
func (c *Cluster) WaitUntilStarted(ctx context.Context) error {
	if err := c.WaitUntilWritable(ctx); err != nil || c.Config().Witness == nil {
		return err
	}
	return c.WaitUntil(ctx, c.ProcessIDs(), func(status *plimsollv1.SiteStatus) error {
		if !health.IsWitnessVoting(status.GetWitness()) {
			return fmt.Errorf("reports the witness as %q", health.DescribeWitness(status))
		}
		return nil
	})
}

// WaitUntilSynchronized is WaitUntilAvailable, and also waits until every shard and the
// control group have all of their replicas current, so that another node can be stopped.
func (c *Cluster) WaitUntilSynchronized(ctx context.Context, ids ...kv.NodeID) error {
	return c.WaitUntil(ctx, ids, func(status *plimsollv1.SiteStatus) error {
		if shards := adminclient.FindDegradedShards(status); len(shards) > 0 {
			return fmt.Errorf("reports fewer than %d current replicas of shards %v", status.GetReplicaCount(), shards)
		}
		if nodes := status.GetLaggingControlNodes(); len(nodes) > 0 {
			return fmt.Errorf("reports no current control replica on nodes %v", nodes)
		}
		return checkAvailable(status)
	})
}

func checkAvailable(status *plimsollv1.SiteStatus) error {
	if status.GetAvailable() || status.GetRole() == plimsollv1.SiteRole_FENCED {
		return nil
	}
	return fmt.Errorf("is unavailable: control leader %d, %d of %d shards without a leader",
		status.GetControlLeader(), len(adminclient.FindLeaderlessShards(status)), len(status.GetShards()))
}

// WaitUntil polls each node's status until check returns nil. It fails at once if a node exits.
func (c *Cluster) WaitUntil(ctx context.Context, ids []kv.NodeID, check func(*plimsollv1.SiteStatus) error) error {
	if _, hasDeadline := ctx.Deadline(); !hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, defaultWaitTimeout)
		defer cancel()
	}
	if len(ids) == 0 {
		ids = slices.DeleteFunc(c.NodeIDs(), func(id kv.NodeID) bool { return !c.isExpectedToRun(id) })
		checkMember := check
		check = func(status *plimsollv1.SiteStatus) error {
			if adminclient.IsOutsideSite(status, kv.NodeID(status.GetNodeId())) {
				return nil
			}
			return checkMember(status)
		}
	}
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	err := forEachNode(ids, func(id kv.NodeID) error { return c.waitForNode(ctx, abort, id, check) })
	if err != nil && errors.Is(ctx.Err(), context.Canceled) {
		return context.Cause(ctx) // Each node's last status matters only after a timeout.
	}
	return err
}

func (c *Cluster) waitForNode(ctx context.Context, abort context.CancelCauseFunc, id kv.NodeID, check func(*plimsollv1.SiteStatus) error) error {
	var lastErr error
	interval := max(minPollInterval, time.Duration(len(c.Config().Nodes))*pollIntervalPerNode)
	err := pollUntil(ctx, interval, func() bool {
		if p := c.getNodeProcess(id); p.getPID() == 0 {
			abort(fmt.Errorf("%s %w; %s", p.name, errNotRunning, p.describeLog()))
			return false
		}
		err := c.checkProcess(ctx, id, check)
		if lastErr == nil || ctx.Err() == nil {
			lastErr = err
		}
		return err == nil
	})
	if err != nil {
		return fmt.Errorf("wait for node %d: %w (last status: %w)", id, err, lastErr)
	}
	return nil
}

// checkProcess applies check to the status of a node. The witness has none, and only needs to listen.
func (c *Cluster) checkProcess(ctx context.Context, id kv.NodeID, check func(*plimsollv1.SiteStatus) error) error {
	if id == kv.WitnessNode {
		return c.checkWitnessListens()
	}
	status, err := c.FetchStatus(ctx, id)
	if err != nil {
		return err
	}
	return check(status)
}

// isExpectedToRun includes a node that has crashed, so that waiting reports it.
func (c *Cluster) isExpectedToRun(id kv.NodeID) bool {
	nodeState, _ := c.GetState(id)
	return nodeState == Running || (nodeState == Stopped && c.getNodeProcess(id).hasExitedUnexpectedly())
}
