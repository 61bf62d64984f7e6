package control

import (
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func (a *Agent) receiveHeartbeat(from kv.NodeID, heartbeat *wire.Heartbeat) {
	if heartbeat.IsUnvouched && !a.isHeld() {
		return
	}
	a.maybeReportOutdatedState(heartbeat.StateVersion)
	// The control leader sends the state, unless it is the one that has returned with an old disk.
	leader := a.getControlLeader()
	if heartbeat.StateVersion < a.getStateVersion() && (a.leader != nil || heartbeat.StateVersion == 0 || leader == 0 || leader == from) {
		// This also reaches a node that is about to join or has been removed.
		a.env.Send(from, &wire.SiteUpdate{State: a.state})
	}
	if !a.detector.IsPeer(from) {
		a.requestState(from, heartbeat.StateVersion)
		return
	}
	last := a.detector.GetHeartbeat(from)
	isNewProcess := heartbeat.Settings.GetProcessId() != last.GetSettings().GetProcessId()
	if a.leader != nil && isNewProcess {
		a.leader.monitor.renewHistoryChallenge()
	}
	changesLiveness := a.detector.IsDead(from) || last.GetDraining() != heartbeat.Draining || last.GetAvoidsSequencer() != heartbeat.AvoidsSequencer
	changesCheck := last.GetIsProcessUnchecked() != heartbeat.IsProcessUnchecked
	if a.detector.RecordHeartbeat(from, heartbeat) {
		a.sendHeartbeat(from, a.getCounters())
	}
	if changesCheck || a.hasUncheckedMajority {
		a.updateUncheckedMajority()
	}
	if changesLiveness || heartbeat.IsForwarded {
		a.publishLiveness()
	}
}

// sendHeartbeats sends to the peers whose heartbeat is due or, if isUrgent, to all.
func (a *Agent) sendHeartbeats(isUrgent bool) {
	counters := a.getCounters()
	for node := range a.detector.ListPeers {
		if isUrgent || a.detector.IsHeartbeatDue(node) {
			a.sendHeartbeat(node, counters)
		}
	}
}

func (a *Agent) sendHeartbeat(node kv.NodeID, counters Counters) {
	heartbeat := a.detector.NewHeartbeat(node)
	a.restore.AddMarks(heartbeat, a.state)
	heartbeat.IsUnvouched = a.isHeld()
	heartbeat.StateVersion, heartbeat.UptimeMs = a.getStateVersion(), uint64(a.env.Now().Milliseconds())
	heartbeat.Settings, heartbeat.Build, heartbeat.ChangedMember = a.settings, a.config.Build, a.changedMember
	heartbeat.CheckedProcessId, heartbeat.IsProcessUnchecked = a.getCheckedProcessID(node), !a.isProcessChecked
	heartbeat.DiskUsage, heartbeat.HeldSnapshots = a.diskUsage, a.listHeldSnapshots()
	heartbeat.ExpiringCertificates, heartbeat.InvalidCredentialsFiles = a.expiringCertificates, a.invalidCredentialsFiles
	heartbeat.CommitCount, heartbeat.ElectionCount, heartbeat.CatchUpBytes = counters.CommitCount, counters.ElectionCount, counters.CatchUpBytes
	heartbeat.HistoryStartUnixMs, heartbeat.Admission = counters.HistoryStartUnixMs, counters.Admission
	heartbeat.SpooledPageCount, heartbeat.HasUncomparedReplicas = counters.SpooledPageCount, counters.HasUncomparedReplicas
	a.env.Send(node, heartbeat)
	if heartbeat.DataLagMs != nil {
		a.env.Send(node, &wire.DataProbe{ProcessId: a.settings.ProcessId, SendTimeNs: heartbeat.SendTimeNs})
	}
	if intermediate, forwarded := a.detector.ForwardHeartbeat(node, heartbeat); forwarded != nil {
		a.env.Send(intermediate, forwarded)
	}
}

// RecordCPUWait is detector.Detector.RecordCPUWait.
func (a *Agent) RecordCPUWait(wait time.Duration, poolID uint64) (isStarved bool) {
	return a.detector.RecordCPUWait(wait, poolID)
}

func (a *Agent) publishRoutes() {
	if a.detector.UpdateRoutes() {
		a.env.Logger().Info("routes around failed links changed", "intermediates_by_peer", a.detector.GetRoutes())
		a.config.Forwarder.SetRoutes(a.detector.GetRoutes())
	}
}

// publishLiveness tells the node's actors about a new verdict. The routes come first, because a peer may be alive only through one.
func (a *Agent) publishLiveness() {
	a.publishRoutes()
	previous := a.detector.GetLiveness()
	if !a.detector.UpdateLiveness(a.getRestoreStatus()) {
		return
	}
	liveness := a.detector.GetLiveness()
	a.env.Logger().Info("liveness changed", "dead", liveness.Dead, "draining", liveness.Draining, "draining_peers", liveness.DrainingPeers,
		"withdrawn", liveness.Withdrawn, "slow_disk", a.detector.HasSlowDisk(), "slow_network", a.detector.HasSlowNetwork(),
		"slow_cpu", liveness.HasSlowCpu, "avoids_sequencer", a.detector.AvoidsSequencer(), "cpu_wait", a.detector.GetCPUWait(a.config.Self))
	a.host.SetLiveness(a.detector.GetControlLiveness())
	a.env.Send(a.config.Self, liveness)
	if liveness.Draining != previous.Draining || liveness.Withdrawn != previous.Withdrawn {
		a.sendHeartbeats(true)
	}
}
