package wire

import pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"

// IsRunning reports whether procedure, which may be nil, has started and not ended.
func IsRunning(procedure *pb.Procedure) bool { return procedure.GetState() == pb.Procedure_RUNNING }

// IsSplit reports whether the site is fenced because some groups have two majorities.
func (state *SiteState) IsSplit() bool { return len(state.Fence.GetSplitShards()) > 0 }

// HasApplied reports whether report, which may be nil, was made under mode.
func (report *ShardReport) HasApplied(mode *Mode) bool {
	return report.GetModeVersion() == mode.Version && report.GetTimeline() == mode.Timeline
}
