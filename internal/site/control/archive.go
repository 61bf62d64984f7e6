package control

import "github.com/jinhai-freight/plimsoll/internal/base/kv"

// findFullArchiveNode returns a live node of a primary whose commit archive has reached its limit, or zero.
// Every replica archives every commit of its shard, so a follower's disk counts like a leader's.
func (l *leader) findFullArchiveNode() kv.NodeID {
	if !l.state.Mode.Role.IsPrimary() || l.state.IsLimitEnforced() {
		return 0
	}
	for _, node := range l.localNodes {
		if !l.detector.IsDead(node) && l.detector.GetHeartbeat(node).GetAdmission().GetCommitArchive().IsFull() {
			return node
		}
	}
	if getCounters := l.config.GetCounters; getCounters != nil && getCounters().Admission.GetCommitArchive().IsFull() {
		return l.config.Self
	}
	return 0
}
