package control

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// A newly initialized replica awaits all voters, because an earlier disk of its node may have acknowledged commits.
// That is impossible if its process ran before the site's first commit, so the site's first state lists those processes.

// listFoundingProcesses returns SiteState.FoundingProcessIds for the next state.
func (l *leader) listFoundingProcesses() []uint64 {
	initialVersion, machine := l.config.InitialState.Version, l.group.machine
	mayHaveRun := func(_ kv.NodeID, last *wire.Heartbeat) bool { return last == nil || last.StateVersion > initialVersion }
	if l.state.Version != initialVersion || machine.EpochCeiling != 0 || machine.Cut != 0 || l.detector.HasMatchingPeer(mayHaveRun) {
		return l.state.FoundingProcessIds
	}
	ids := []uint64{l.settings.ProcessId}
	for _, last := range l.detector.ListPeers {
		ids = append(ids, last.GetSettings().GetProcessId())
	}
	return ids
}

func (n *nodeView) hasOriginalDisk(state *wire.SiteState) bool {
	return !n.restore.IsMarked() && slices.Contains(state.FoundingProcessIds, n.settings.ProcessId)
}
