package client

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

// node is the state of one address.
type node struct {
	address string
	// configured nodes are kept even if the deployment does not list them.
	configured bool
	stop       context.CancelFunc
	// conn is nil while disconnected, and topology until conn has reported one.
	conn     *connection
	topology *pb.GetTopologyResponse
	// failure is the reason for the last disconnection.
	failure *Error
}

// pool keeps a connection to every node of both sites, and derives the routing
// table from what they report.
type pool struct {
	config     Config
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	routes atomic.Pointer[routingTable]
	// nodeStates is the part of describeNodes that follows the summary.
	nodeStates atomic.Pointer[Error]
	// While routeWaiterCount is positive, every tick requests every node's topology.
	routeWaiterCount atomic.Int64
	routeWaiters     routeWaiters
	retryBudget      retryBudget
	// lockRetryCount is the number of operations in a backoff after a full lock queue.
	lockRetryCount atomic.Int64
	hotKeys        hotKeyTable
	confirmer      readConfirmer
	relays         *relayTable

	mutex        sync.Mutex
	nodes        map[string]*node
	deploymentID string
	// members is the latest member list. Topologies with an equal one share it, so that
	// a leader change, which every node reports, does not cost the cube of the node count.
	members []*pb.NodeAddress
	// superseded holds every timeline that is known to have a descendant.
	superseded map[uint64]bool
	discovery  discovery
}

func startPool(config Config) *pool {
	p := &pool{config: config, nodes: make(map[string]*node), superseded: make(map[uint64]bool)}
	p.ctx, p.cancel = context.WithCancel(context.Background())
	p.deploymentID = config.DeploymentID
	p.routes.Store(&routingTable{replaced: make(chan struct{})})
	p.confirmer.waiting = make(map[*connection][]*waitingRead)
	p.relays = newRelayTable()
	p.retryBudget.tokenCount = maxRetryTokens
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, address := range config.Endpoints {
		p.addNode(address).configured = true
	}
	p.publishNodeStates()
	p.goroutines.Go(p.runTicks)
	return p
}

func (p *pool) close() {
	p.cancel()
	p.routeWaiters.releaseAll(true)
	p.goroutines.Wait()
	p.confirmer.advanceTicks(callTimeoutTicks)
}

// addNode returns the node at address, and starts connecting if it is new. The
// caller holds the mutex.
func (p *pool) addNode(address string) *node {
	if p.nodes[address] == nil {
		ctx, stop := context.WithCancel(p.ctx)
		added := &node{address: address, stop: stop}
		p.nodes[address] = added
		p.goroutines.Go(func() { p.maintainConnection(ctx, added) })
	}
	return p.nodes[address]
}

func (p *pool) maintainConnection(ctx context.Context, n *node) {
	for failureCount := 0; ; failureCount++ {
		conn, err := dial(ctx, n.address, p.config)
		if err == nil {
			conn.confirmer = &p.confirmer
			p.relays.subscribe(conn)
			p.setConnection(n, conn, nil)
			err = conn.run(func(response *pb.Response) error {
				if err := p.recordTopology(n, response); err != nil {
					return err
				}
				failureCount = 0
				return nil
			})
		}
		failure := convertStreamError(n.address, err)
		// The route is removed first, so that the failed calls are retried elsewhere.
		p.setConnection(n, nil, failure)
		if conn != nil {
			conn.failPendingCalls(failure.Message)
		}
		if !sleep(ctx, computeBackoff(timing.MinClientRedialDelay, timing.MaxClientRedialDelay, failureCount)) {
			return
		}
	}
}

func (p *pool) setConnection(n *node, conn *connection, failure *Error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	firstFailure := failure != nil && n.failure == nil
	wasRoutable := n.topology != nil
	n.conn, n.topology = conn, nil
	if failure != nil {
		n.failure = failure
	}
	p.publishNodeStates()
	if wasRoutable || firstFailure {
		p.publishRoutes()
	}
}

func (p *pool) recordTopology(n *node, response *pb.Response) error {
	topology := response.GetTopology
	if topology == nil {
		return fmt.Errorf("get_topology failed: %s", response.Error.GetMessage())
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.deploymentID == "" {
		p.deploymentID = strings.Clone(topology.DeploymentId)
	}
	if topology.DeploymentId != p.deploymentID {
		return fmt.Errorf("belongs to deployment %q, expected %q", topology.DeploymentId, p.deploymentID)
	}
	if hasSameRoutes(topology, n.topology) {
		return nil
	}
	n.topology, n.failure = topology.CloneVT(), nil
	if hasSameMembers(topology.Nodes, p.members) {
		n.topology.Nodes = p.members
	}
	p.members = n.topology.Nodes
	for index := range len(topology.Timelines) - 1 {
		p.superseded[topology.Timelines[index]] = true
	}
	p.updateMembership()
	p.publishNodeStates()
	p.publishRoutes()
	return nil
}

// hasSameRoutes ignores the epoch, which changes all the time and is taken from every BatchResponse.
func hasSameRoutes(next, previous *pb.GetTopologyResponse) bool {
	return previous != nil && next.NodeId == previous.NodeId && next.Role == previous.Role && slices.Equal(next.Timelines, previous.Timelines) &&
		slices.Equal(next.ShardLeaders, previous.ShardLeaders) && slices.Equal(next.ReplicaShards, previous.ReplicaShards) &&
		next.AwaitsStandby == previous.AwaitsStandby && hasSameMembers(next.Nodes, previous.Nodes) &&
		next.AttachmentCount == previous.AttachmentCount
}

func hasSameMembers(left, right []*pb.NodeAddress) bool {
	return slices.EqualFunc(left, right, func(a, b *pb.NodeAddress) bool {
		return a.Id == b.Id && a.Site == b.Site && a.ClientAddress == b.ClientAddress
	})
}

// updateMembership connects to the listed nodes, and forgets the disconnected
// ones that no node lists. The caller holds the mutex.
func (p *pool) updateMembership() {
	connectedIDs := make(map[uint32]bool)
	listedIDs := make(map[string]uint32)
	// isVisited identifies a shared member list by its first element.
	isVisited := make(map[*pb.NodeAddress]bool)
	for _, n := range p.nodes {
		connectedIDs[n.topology.GetNodeId()] = true
		if members := n.topology.GetNodes(); len(members) > 0 && !isVisited[members[0]] {
			isVisited[members[0]] = true
			for _, member := range members {
				listedIDs[member.ClientAddress] = member.Id
			}
		}
	}
	for address, id := range listedIDs {
		// An endpoint may be another name for a listed address.
		if address != "" && !connectedIDs[id] {
			p.addNode(address)
		}
	}
	for address, n := range p.nodes {
		if _, listed := listedIDs[address]; !listed && !n.configured && n.failure != nil {
			n.stop()
			delete(p.nodes, address)
		}
	}
}

// publishRoutes replaces the routing table. The caller holds the mutex.
func (p *pool) publishRoutes() {
	var nodes []*node
	for _, address := range slices.Sorted(maps.Keys(p.nodes)) {
		nodes = append(nodes, p.nodes[address])
	}
	previous := p.routes.Load()
	table := buildRoutingTable(nodes, p.superseded, previous)
	if table.isDiscovered = p.advanceDiscovery(nodes); !table.isDiscovered {
		table.primary, table.standby = siteRoutes{}, siteRoutes{}
	} else if table.discoveryTime = previous.discoveryTime; !previous.isDiscovered {
		table.discoveryTime = time.Now()
	}
	p.routes.Store(table)
	close(previous.replaced)
	p.routeWaiters.releaseAll(false)
}

func (p *pool) runTicks() {
	ticker := time.NewTicker(timing.ClientTickInterval)
	defer ticker.Stop()
	defer p.retryBudget.close()
	var connections []*connection
	for {
		select {
		case <-p.ctx.Done():
			return
		case <-ticker.C:
		}
		connections = p.appendConnections(connections[:0])
		p.routeWaiters.releaseExpired()
		p.hotKeys.removeExpired()
		p.confirmer.advanceTicks(1)
		refresh := p.routeWaiterCount.Load() > 0
		var successCount int64
		for _, conn := range connections {
			conn.tick(refresh)
			successCount += conn.successCount.Swap(0)
		}
		p.retryBudget.tick(successCount)
	}
}

func (p *pool) appendConnections(connections []*connection) []*connection {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, n := range p.nodes {
		if n.conn != nil {
			connections = append(connections, n.conn)
		}
	}
	return connections
}

// waitForShardCount waits until a node has reported the shard count and the discovery has finished, or all nodes have failed.
func (p *pool) waitForShardCount(ctx context.Context) (int, error) {
	p.routeWaiterCount.Add(1)
	defer p.routeWaiterCount.Add(-1)
	ctx, cancel := context.WithTimeout(ctx, p.config.RetryTimeout)
	defer cancel()
	for {
		routes := p.routes.Load()
		if routes.shardCount > 0 && routes.isDiscovered {
			return routes.shardCount, nil
		}
		if routes.allFailed {
			return 0, p.describeNodes("no endpoint is usable")
		}
		select {
		case <-routes.replaced:
		case <-ctx.Done():
			if shardCount := p.routes.Load().shardCount; shardCount > 0 {
				// The first requests wait for the rest of the discovery.
				return shardCount, nil
			}
			failure := p.describeNodes("no endpoint is ready")
			failure.Cause = ctx.Err()
			return 0, failure
		}
	}
}

// describeNodes returns an error that gives the state of the first few nodes. It
// takes no lock: during an outage every waiting call comes here, and their queue
// on the mutex would delay the topology that ends the outage.
func (p *pool) describeNodes(summary string) *Error {
	states := p.nodeStates.Load()
	return newError(states.Kind, "%s (%s)", summary, states.Message)
}

// publishNodeStates replaces nodeStates. The caller holds the mutex.
func (p *pool) publishNodeStates() {
	const maxDescribedNodes = 8
	kind, anyConnected := ErrUnavailable, false
	var states []string
	for address, n := range p.nodes {
		switch {
		case n.topology != nil:
			anyConnected = true
			states = append(states, "node "+address+": role "+n.topology.Role.String())
		case n.failure != nil:
			states = append(states, n.failure.Message)
			if n.failure.is(ErrPermissionDenied) {
				kind = ErrPermissionDenied
			}
		default:
			states = append(states, "node "+address+": connecting")
		}
	}
	if anyConnected {
		kind = ErrUnavailable
	}
	slices.Sort(states)
	p.nodeStates.Store(newError(kind, "%s", strings.Join(states[:min(len(states), maxDescribedNodes)], "; ")))
}
