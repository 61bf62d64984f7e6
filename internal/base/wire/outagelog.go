package wire

import (
	"sort"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

func init() {
	register[OutageLogReport](ToAgent, ControlLane)
	register[OutageLogRequest](ToReplica, DataLane)
	register[OutageLogPage](ToReplica, BulkLane)
}

// Kind implements Message.
func (*OutageLogReport) Kind() Kind { return 115 }

// Kind implements Message.
func (*OutageLogRequest) Kind() Kind { return 116 }

// Kind implements Message.
func (*OutageLogPage) Kind() Kind { return 117 }

// ListOutageLogs returns the logs of shard, oldest first. Callers must not modify the result.
func (state *SiteState) ListOutageLogs(shard kv.ShardID) []*OutageLog {
	logs := state.GetOutageLogs()
	logs = logs[sort.Search(len(logs), func(index int) bool { return logs[index].Shard >= uint32(shard) }):]
	return logs[:sort.Search(len(logs), func(index int) bool { return logs[index].Shard > uint32(shard) })]
}

// FindOpenOutageLog returns the log that receives the change stream of shard, or nil.
func (state *SiteState) FindOpenOutageLog(shard kv.ShardID) *OutageLog {
	if logs := state.ListOutageLogs(shard); len(logs) > 0 {
		return logs[len(logs)-1]
	}
	return nil
}
