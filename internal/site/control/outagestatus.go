package control

import (
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// describeOutageLogs returns nil unless the standby has outage logs.
func (m *shardMonitor) describeOutageLogs() *pb.OutageLogStatus {
	status := &pb.OutageLogStatus{ShardCount: m.state.CountOutageLogShards()}
	if m.state.Mode.Role.IsPrimary() {
		status.ShardCount = m.state.Remote.GetOutageLogShardCount()
	}
	if status.ShardCount == 0 {
		return nil
	}
	usedBytes := map[uint32]uint64{}
	for shard, outage := range m.outages {
		open := m.state.FindOpenOutageLog(kv.ShardID(shard))
		if open == nil {
			continue
		}
		usedBytes[open.Holder] = max(usedBytes[open.Holder], outage.report.GetNodeUsedBytes())
		status.Full = status.Full || outage.report.GetIsFull()
		status.Stalled = status.Stalled || outage.report.GetIsTruncated()
		if m.table[shard].GetHasDamagedOutageLog() {
			status.DamagedShards = append(status.DamagedShards, uint32(shard))
		}
		nodes := m.state.Shards[shard].ListPossibleHosts()
		for _, log := range m.state.ListOutageLogs(kv.ShardID(shard)) {
			if m.state.FindMember(log.Holder) != nil {
				nodes = append(nodes, log.Holder)
			}
		}
		for _, node := range nodes {
			if m.detector.IsDead(kv.NodeID(node)) && !slices.Contains(status.DeadNodes, node) {
				status.DeadNodes = append(status.DeadNodes, node)
			}
		}
	}
	slices.Sort(status.DeadNodes)
	// No round of refills runs beside outage logs.
	status.Stalled = status.Stalled || m.logged.FetchingCount+m.logged.StagedCount > 0 && m.logged.HasCut(kv.Timestamp(m.progress.Cut))
	for _, settings := range m.listLocalSettings() {
		used, isHolder := usedBytes[settings.GetNode()]
		if isHolder && float64(used)*float64(status.BudgetBytes) >= float64(status.UsedBytes)*float64(settings.OutageLogBytes) {
			status.FullestNode, status.UsedBytes, status.BudgetBytes = settings.Node, used, settings.OutageLogBytes
		}
	}
	return status
}
