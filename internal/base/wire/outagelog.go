package wire

import (
	"slices"
	"sort"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

func init() {
	register[OutageLogReport](ToAgent, ControlLane)
	register[OutageLogRequest](ToReplica, DataLane)
	register[OutageLogPage](ToReplica, BulkLane)
	register[FormationRequest](ToAgent, ControlLane)
	register[ReplacementReport](ToAgent, ControlLane)
}

// Kind implements Message.
func (*OutageLogReport) Kind() Kind { return 115 }

// Kind implements Message.
func (*OutageLogRequest) Kind() Kind { return 116 }

// Kind implements Message.
func (*OutageLogPage) Kind() Kind { return 117 }

// Kind implements Message.
func (*FormationRequest) Kind() Kind { return 118 }

// Kind implements Message.
func (*ReplacementReport) Kind() Kind { return 119 }

// IsOutageLogLayout reports whether a standby of that size keeps outage logs. With fewer than three nodes, its control group has no majority without a dead one.
func IsOutageLogLayout(replicaCount uint32, nodeCount int) bool {
	return replicaCount == 1 && nodeCount >= 3
}

// ListOutageLogs returns the logs of shard, oldest first. Callers must not modify the result.
func (state *SiteState) ListOutageLogs(shard kv.ShardID) []*OutageLog {
	logs := state.GetOutageLogs()
	logs = logs[sort.Search(len(logs), func(index int) bool { return logs[index].Shard >= uint32(shard) }):]
	return logs[:sort.Search(len(logs), func(index int) bool { return logs[index].Shard > uint32(shard) })]
}

// SplitOutageLogs divides the result of ListOutageLogs into the logs of former timelines and of the current one.
func (state *SiteState) SplitOutageLogs(shard kv.ShardID) (former, current []*OutageLog) {
	logs := state.ListOutageLogs(shard)
	formerCount := sort.Search(len(logs), func(index int) bool { return logs[index].FormerTimeline == 0 })
	return logs[:formerCount], logs[formerCount:]
}

// ListFormerOutageLogs returns the logs of shard on a timeline that the site has left, and the last cut of that timeline if it has any.
func (state *SiteState) ListFormerOutageLogs(shard kv.ShardID, timeline uint64) (logs []*OutageLog, end uint64) {
	logs = state.ListOutageLogs(shard)
	firstIndex := slices.IndexFunc(logs, func(log *OutageLog) bool { return log.FormerTimeline == timeline })
	if firstIndex < 0 || timeline == 0 {
		return nil, 0
	}
	// The last log is of the current timeline.
	logs = logs[firstIndex:]
	count := slices.IndexFunc(logs, func(log *OutageLog) bool { return log.FormerTimeline != timeline })
	return logs[:count], logs[count].Start
}

// FindOpenOutageLog returns the log that receives the change stream of shard, or nil.
func (state *SiteState) FindOpenOutageLog(shard kv.ShardID) *OutageLog {
	if logs := state.ListOutageLogs(shard); len(logs) > 0 {
		return logs[len(logs)-1]
	}
	return nil
}

// CountOutageLogShards returns the number of shards with an outage log.
func (state *SiteState) CountOutageLogShards() (count uint32) {
	for index, log := range state.OutageLogs {
		if index == 0 || log.Shard != state.OutageLogs[index-1].Shard {
			count++
		}
	}
	return count
}

// ListEvacuatedNodes returns SiteSummary.EvacuatedNodes.
func (state *SiteState) ListEvacuatedNodes() []uint32 {
	target := state.MembershipTarget
	return slices.DeleteFunc(slices.Clone(target.GetLost()), func(node uint32) bool { return slices.Contains(target.Leaving, node) })
}
