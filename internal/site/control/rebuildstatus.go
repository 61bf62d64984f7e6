package control

import (
	"maps"
	"slices"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// rebuildMeter estimates the progress of the copies within the site from the nodes' heartbeats.
type rebuildMeter struct {
	nextUpdate time.Duration
	// previous is the argument of the last update.
	previous      map[uint32]*rebuildNode
	receivedBytes uint64
	rate          rateMeter
	// status is nil unless a node that lacks replicas has received rows.
	status *pb.RefillStatus
}

// rebuildNode describes a live node.
type rebuildNode struct {
	catchUpBytes, dataBytes uint64
	// currentCount is its current replicas, and missingCount the others that it should have.
	currentCount, missingCount uint64
}

func (l *leader) measureRebuild() {
	m, now := &l.rebuildMeter, l.env.Now()
	if now < m.nextUpdate {
		return
	}
	m.nextUpdate = now + rateSampleInterval
	var own Counters
	if l.config.GetCounters != nil {
		own = l.config.GetCounters()
	}
	nodes := map[uint32]*rebuildNode{}
	for _, node := range l.localNodes {
		if !l.detector.IsPeer(node) {
			nodes[uint32(node)] = &rebuildNode{catchUpBytes: own.CatchUpBytes, dataBytes: l.diskUsage.GetDataBytes()}
		} else if last := l.detector.GetHeartbeat(node); l.detector.HasAnswered(node) {
			nodes[uint32(node)] = &rebuildNode{catchUpBytes: last.CatchUpBytes, dataBytes: last.GetDiskUsage().GetDataBytes()}
		}
	}
	target := l.state.Shards
	if l.state.MembershipTarget != nil {
		target = l.state.MembershipTarget.Shards
	}
	// The nodes' counters include the rows from the other site.
	if l.refillMeter.status != nil {
		target = nil
	}
	m.update(nodes, target, l.monitor.table, now)
}

// update takes nodes without their replica counts.
func (m *rebuildMeter) update(nodes map[uint32]*rebuildNode, target []*wire.Placement, table shardTable, now time.Duration) {
	status := &pb.RefillStatus{ShardCount: countRebuiltReplicas(nodes, target, table)}
	replicaBytes := estimateReplicaBytes(nodes)
	for _, id := range slices.Sorted(maps.Keys(nodes)) {
		node := nodes[id]
		if previous := m.previous[id]; previous != nil && node.missingCount+previous.missingCount > 0 {
			// A restart resets the counter.
			m.receivedBytes += node.catchUpBytes - min(previous.catchUpBytes, node.catchUpBytes)
		}
		if node.missingCount > 0 {
			finalBytes := (node.currentCount + node.missingCount) * replicaBytes
			status.Nodes = append(status.Nodes, id)
			status.RemainingBytes += min(finalBytes-min(node.dataBytes, finalBytes), node.missingCount*replicaBytes)
		}
	}
	if m.previous = nodes; status.ShardCount == 0 || m.receivedBytes == 0 {
		m.receivedBytes, m.rate, m.status = 0, rateMeter{}, nil
		return
	}
	status.ReceivedBytes, m.status = m.receivedBytes, status
	m.rate.setRate(status, now)
}

// countRebuiltReplicas sets the replica counts of nodes, and returns the number of shards that one of them lacks.
func countRebuiltReplicas(nodes map[uint32]*rebuildNode, target []*wire.Placement, table shardTable) (shardCount uint32) {
	for shard, group := range target {
		current, isMissing := table[shard].GetSynchronized(), false
		for _, id := range current {
			if node := nodes[id]; node != nil {
				node.currentCount++
			}
		}
		for _, id := range group.Nodes {
			if node := nodes[id]; node != nil && len(current) > 0 && !slices.Contains(current, id) {
				node.missingCount, isMissing = node.missingCount+1, true
			}
		}
		if isMissing {
			shardCount++
		}
	}
	return shardCount
}

// estimateReplicaBytes returns the median over the nodes, because the tables of those that receive include unfinished copies.
func estimateReplicaBytes(nodes map[uint32]*rebuildNode) uint64 {
	var sizes []uint64
	for _, node := range nodes {
		if node.currentCount > 0 {
			sizes = append(sizes, node.dataBytes/node.currentCount)
		}
	}
	if slices.Sort(sizes); len(sizes) == 0 {
		return 0
	}
	return sizes[(len(sizes)-1)/2]
}
