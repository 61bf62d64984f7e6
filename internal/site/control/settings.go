package control

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/failover"
)

func newNodeSettings(config Config, processID uint64) *wire.NodeSettings {
	return &wire.NodeSettings{
		Node: uint32(config.Self), BinaryVersion: uint32(cmp.Or(config.BinaryVersion, version.Latest)),
		LagLimitMs: uint64(config.LagLimit.Milliseconds()), RereplicationDelayMs: uint64(config.RereplicationDelay.Milliseconds()),
		RefillBytesPerSecond: config.RefillBytesPerSecond, AutoSuspendDelayMs: uint64(config.AutoSuspendDelay.Milliseconds()), ProcessId: processID,
		OutageLogBytes:      config.OutageLogBytes,
		AutoFailoverDelayMs: uint64(config.AutoFailoverDelay.Milliseconds()), AllowsFewerReplicas: config.AllowsFewerReplicas,
	}
}

// listLocalSettings returns the settings of the site's live nodes, this node's first.
func (n *nodeView) listLocalSettings() []*wire.NodeSettings {
	settings := []*wire.NodeSettings{n.settings}
	for node, last := range n.detector.ListPeers {
		if last != nil && !n.detector.IsDead(node) {
			settings = append(settings, last.Settings)
		}
	}
	return settings
}

// listSettings returns the settings of the live nodes of both sites.
func (n *nodeView) listSettings() []*wire.NodeSettings {
	settings := n.listLocalSettings()
	if n.link.getSilence(n.env.Now()) < timing.LinkTimeout {
		settings = append(settings, n.link.settings...)
	}
	return settings
}

func (n *nodeView) surveyNodes() failover.Nodes {
	nodes := failover.Nodes{
		LowestVersion: version.Deployment(n.settings.BinaryVersion), Oldest: n.config.Self, LowestLagLimit: n.config.LagLimit,
		HaveCurrentState: !n.detector.HasMatchingPeer(func(_ kv.NodeID, last *wire.Heartbeat) bool { return last.GetStateVersion() < n.state.Version }),
	}
	all := n.listSettings()
	nodes.RestoredProcessIDs, nodes.MayHaveMissedAttachment = n.restore.ListRestoredProcessIDs(), n.mayHaveMissedAttachment()
	nodes.Live, nodes.AutoSuspendDelay = all, findSafestDelay(all, (*wire.NodeSettings).GetAutoSuspendDelayMs)
	for _, settings := range all {
		supported := version.Deployment(settings.BinaryVersion)
		if supported < nodes.LowestVersion {
			nodes.LowestVersion, nodes.Oldest = supported, kv.NodeID(settings.Node)
		}
		nodes.HighestVersion = max(nodes.HighestVersion, supported)
		if limit := time.Duration(settings.LagLimitMs) * time.Millisecond; limit != 0 {
			nodes.LowestLagLimit, nodes.HighestLagLimit = min(nodes.LowestLagLimit, limit), max(nodes.HighestLagLimit, limit)
		}
	}
	for _, member := range n.state.Members {
		if !slices.ContainsFunc(all, func(settings *wire.NodeSettings) bool { return settings.Node == member.Id }) {
			nodes.Silent = append(nodes.Silent, kv.NodeID(member.Id))
		}
	}
	return nodes
}

func (n *nodeView) listNodesLowOnDiskSpace() (nodes []kv.NodeID) {
	var own Counters
	if n.config.GetCounters != nil {
		own = n.config.GetCounters()
	}
	for _, node := range n.listNodeStatuses(own) {
		if node.Admission.GetLowDiskSpace() {
			nodes = append(nodes, kv.NodeID(node.Id))
		}
	}
	return nodes
}

// findSafestDelay returns the longest delay of an automatic action, or zero if a node has turned that off.
func findSafestDelay(all []*wire.NodeSettings, getMilliseconds func(*wire.NodeSettings) uint64) (delay time.Duration) {
	for _, settings := range all {
		if getMilliseconds(settings) == 0 {
			return 0
		}
		delay = max(delay, time.Duration(getMilliseconds(settings))*time.Millisecond)
	}
	return delay
}

// listNodesWithoutAutoSuspension returns nil if no node has auto_suspend_delay.
func listNodesWithoutAutoSuspension(all []*wire.NodeSettings) (nodes []uint32) {
	for _, settings := range all {
		if settings.AutoSuspendDelayMs == 0 {
			nodes = append(nodes, settings.Node)
		}
	}
	if len(nodes) == len(all) {
		return nil
	}
	return nodes
}

// listDifferingSettings compares each field among the live nodes whose values it depends on. A node without
// auto_suspend_delay, and lag_limit, have their own fields in the status.
func (n *nodeView) listDifferingSettings() (differing []*pb.DifferingSetting) {
	compareField := func(name string, all []*wire.NodeSettings, getValue func(*wire.NodeSettings) uint64) {
		if nodes := listDeviatingNodes(all, getValue); len(nodes) > 0 {
			differing = append(differing, &pb.DifferingSetting{Name: name, Nodes: nodes})
		}
	}
	compareField("rereplication_delay", n.listLocalSettings(), (*wire.NodeSettings).GetRereplicationDelayMs)
	compareField("refill_rate", n.listSettings(), (*wire.NodeSettings).GetRefillBytesPerSecond)
	withAutoSuspension := slices.DeleteFunc(n.listSettings(), func(settings *wire.NodeSettings) bool { return settings.AutoSuspendDelayMs == 0 })
	compareField("auto_suspend_delay", withAutoSuspension, (*wire.NodeSettings).GetAutoSuspendDelayMs)
	compareField("auto_failover_delay", n.listSettings(), (*wire.NodeSettings).GetAutoFailoverDelayMs)
	return differing
}

// listDeviatingNodes returns the nodes whose value is not the most common one, in ascending order.
func listDeviatingNodes(all []*wire.NodeSettings, getValue func(*wire.NodeSettings) uint64) (nodes []uint32) {
	all = slices.Clone(all)
	slices.SortFunc(all, func(left, right *wire.NodeSettings) int { return cmp.Compare(left.Node, right.Node) })
	var commonValue uint64
	counts := map[uint64]int{}
	for _, settings := range all {
		value := getValue(settings)
		if counts[value]++; counts[value] > counts[commonValue] {
			commonValue = value
		}
	}
	for _, settings := range all {
		if getValue(settings) != commonValue {
			nodes = append(nodes, settings.Node)
		}
	}
	return nodes
}

func (n *nodeView) getLagLimit() time.Duration { return n.state.GetEnforcedLagLimit(n.config.LagLimit) }

// findChangedMember returns the node's record as its configuration file has it, or nil if the state agrees.
func (n *nodeView) findChangedMember() *wire.Member {
	if stored := n.state.FindMember(uint32(n.config.Self)); stored == nil || proto.Equal(stored, n.config.Member) {
		return nil
	}
	return n.config.Member
}

// maybeUpdateMembers replicates the addresses that a node has been restarted with. Its own file is their source.
func (l *leader) maybeUpdateMembers() {
	changed := l.changedMember
	for node, last := range l.detector.ListPeers {
		if last.GetStateVersion() == l.state.Version && !l.detector.IsDead(node) {
			changed = cmp.Or(changed, last.ChangedMember)
		}
	}
	if changed == nil || l.isProposingState {
		return
	}
	next := l.state.CloneSuccessor()
	if index := slices.IndexFunc(next.Members, func(member *wire.Member) bool { return member.Id == changed.Id }); index >= 0 {
		next.Members[index] = changed.CloneVT()
		l.proposeState(next)
	}
}
