// Package control implements a node's control agent: the failure detector, the
// replica of the site's control group, and the work of that group's leader. The
// leader issues epochs, turns shard reports into the watermark and the cut,
// exchanges heartbeats with the other site, and drives operators' procedures.
//
// Invariants:
//   - An epoch is issued only from a range that its leader committed in its own
//     term, above all earlier ranges.
//   - The cut is replicated before any node or the other site sees it, and comes
//     only from reports of the current Mode.
//   - Within a timeline, no timestamp in a node's SiteProgress decreases.
//   - A recovered standby group's term, and its site's state version, exceed those
//     of every earlier formation. No clock is involved.
//   - Only committed states are published, and a node's state version only rises.
package control

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/multiraft"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

// Config holds an Agent's settings.
type Config struct {
	Self kv.NodeID
	// InitialState names the nodes to ask for the site's state if the log has none.
	InitialState *wire.SiteState
	// Member, which may be nil, is the node's record as its configuration file has it.
	Member *wire.Member
	// LagLimit is lag_limit in that file.
	LagLimit time.Duration
	// BinaryVersion is the highest deployment version that the node announces. Zero means version.Latest.
	BinaryVersion version.Deployment
	// RereplicationDelay is rereplication_delay in the configuration file. Zero turns automatic moves off.
	RereplicationDelay time.Duration
	// RefillBytesPerSecond is refill_rate in the configuration file.
	RefillBytesPerSecond uint64
	// AutoSuspendDelay is auto_suspend_delay in the configuration file.
	AutoSuspendDelay time.Duration
	// Build is the version of the binary, for the status.
	Build string
	// GetCounters, which may be nil, returns the node's counters for the status.
	GetCounters func() Counters
}

// Counters are a node's totals since its process started, and what it refuses.
type Counters struct {
	CommitCount, ElectionCount, CatchUpBytes uint64
	HistoryStartUnixMs                       int64
	Admission                                *pb.AdmissionStatus
}

// Agent is a node's control actor. All methods must run on its loop.
type Agent struct {
	env    actor.Env
	log    wal.Log
	config Config
	// diskUsage is nil before SetDiskUsage.
	diskUsage            *wire.DiskUsage
	expiringCertificates []*pb.ExpiringCertificate
	// settings is what the node announces about itself.
	settings *wire.NodeSettings
	host     *multiraft.Host
	// group is nil on a node without a replica of the control group.
	group *group
	// leader is nil unless group is leading.
	leader *leader

	// state is the newest committed state that the node has seen, from group or from a leader.
	state *wire.SiteState
	// hasState is false on an empty disk. state is then only the initial one, which nothing may act on.
	hasState bool
	// localNodes caches the members of state's own site.
	localNodes []kv.NodeID
	// changedMember caches findChangedMember.
	changedMember *wire.Member
	progress      *wire.SiteProgress

	lifecycle     lifecycle
	detector      *detector
	reporter      reporter
	view          leaderView
	link          link
	outages       outageNotices
	epochRequests []epochRequest
	calls         []*pendingCall
	isStarted     bool
	// isStateConfirmed means that wire.StateConfirmed has been sent.
	isStateConfirmed bool
	// isProcessChecked and hasUncheckedMajority determine wire.SiteProgress.IsProcessUnchecked.
	isProcessChecked, hasUncheckedMajority bool
}

var _ actor.Actor = (*Agent)(nil)

// NewAgent restores an agent from log. Its first event sends the site's state
// and a Liveness to the node's actors. If log is empty, the state comes from a peer first.
func NewAgent(env actor.Env, log wal.Log, config Config) (*Agent, error) {
	known, err := loadSnapshot(log, knownStateKey)
	if err != nil {
		return nil, err
	}
	a := &Agent{env: env, log: log, config: config, settings: newNodeSettings(config, env.Random()|1), host: multiraft.NewHost(env, log, config.Self), state: config.InitialState}
	if known != nil {
		a.state, a.hasState = known.State, true
	}
	a.localNodes, a.progress = a.state.ListLocalNodes(), &wire.SiteProgress{Timeline: a.state.Mode.Timeline}
	a.changedMember = a.findChangedMember()
	a.detector = newDetector(env, log, config.Self, a.localNodes)
	a.detector.markNeighbors(a.state)
	a.loadRestoreMark()
	a.reporter.reports = make([]localReport, len(a.state.Shards))
	a.host.SetSiteState(a.state)
	if _, exists := log.GetGroup(kv.ControlGroup); exists {
		if err := a.restoreGroup(); err != nil {
			return nil, err
		}
	}
	return a, nil
}

func (a *Agent) ensureStarted() {
	if !a.isStarted {
		a.isStarted = true
		if a.hasState {
			a.env.Send(a.config.Self, a.state)
		}
		a.env.Send(a.config.Self, a.detector.liveness)
	}
}

// Receive implements actor.Actor. It ignores the agent's own broadcasts to the node's actors.
func (a *Agent) Receive(from kv.NodeID, message wire.Message) {
	a.ensureStarted()
	if answer, isTerm := message.(*wire.QuorumRecoveryTerm); isTerm {
		a.lifecycle.restartGrant.Record(answer)
		if a.leader != nil {
			a.leader.versionGrant.Record(answer)
		}
	}
	if a.host.Receive(from, message) {
		return
	}
	switch message := message.(type) {
	case *wire.EpochRequest:
		a.queueEpochRequest(from, message)
	case *wire.QuorumRecoveryTermRequest:
		if a.leader != nil {
			a.leader.queueTermRequest(from, message)
		}
	case *wire.Heartbeat:
		a.receiveHeartbeat(from, message)
	case *wire.ConnectionLost:
		a.detector.recordConnectionLoss(kv.NodeID(message.Node))
		a.publishLiveness()
	case *wire.ShardReports:
		a.reporter.record(message.Reports, a.env.Now())
	case *wire.NodeReports:
		if a.leader != nil {
			a.leader.receiveReports(from, message.Reports)
		}
	case *wire.SiteUpdate:
		a.receiveUpdate(from, message)
	case *wire.CrossSiteHeartbeat:
		a.receiveCrossSiteHeartbeat(from, message)
	case *wire.StandbyOutage:
		a.outages.last, a.outages.receivedAt = message, a.env.Now()
	case *wire.ControlSnapshotRequest:
		a.sendSnapshot(from)
	case *wire.ControlSnapshot:
		a.installSnapshot(from, message)
	case *wire.MergeProgress:
		if a.leader != nil {
			a.leader.mergeProgress = message
		}
	case *wire.ProcedureCall:
		if a.leader != nil {
			a.leader.receiveCall(from, message)
		}
	case *wire.ProcedureReply:
		a.completeCall(message)
	}
}

// Tick implements actor.Actor.
func (a *Agent) Tick() {
	a.ensureStarted()
	if a.detector.tick() {
		a.sendHeartbeats(false)
	}
	a.publishLiveness()
	a.host.Tick()
	a.retryCalls()
	a.maybeConfirmState()
	a.maybeClearRestoreMark()
	a.maybeSendOutageNotice()
	a.followPlacement()
	a.maybeRecoverQuorum()
	if a.group != nil {
		a.group.maybeSaveSnapshot()
	}
	if a.leader != nil {
		a.leader.tick()
	}
}

// Flush implements actor.Actor.
func (a *Agent) Flush() {
	a.ensureStarted()
	a.host.Flush()
	a.answerEpochRequests()
	a.forwardReports()
	if a.leader != nil {
		a.leader.flush()
		a.host.Flush()
	}
}

// GetState returns the newest state that the node knows. Callers must not modify it.
func (a *Agent) GetState() *wire.SiteState { return a.state }

// GetProgress returns the newest progress that the node knows. Callers must not modify it.
func (a *Agent) GetProgress() *wire.SiteProgress { return a.progress }

// StartDraining makes the node hand over its leaderships, because it is about to stop.
func (a *Agent) StartDraining() {
	a.detector.isStopping = true
	a.publishLiveness()
}

// IsDrained reports whether the node leads no group that another live node could lead.
func (a *Agent) IsDrained() bool {
	self := uint32(a.config.Self)
	hasSuccessor := func(nodes []uint32) bool {
		return slices.ContainsFunc(nodes, func(node uint32) bool { return node != self && a.detector.canLead(kv.NodeID(node)) })
	}
	if a.leader != nil && hasSuccessor(a.state.Control.Nodes) {
		return false
	}
	status := a.GetStatus()
	return status.ControlLeader == 0 || !slices.ContainsFunc(status.Shards, func(shard *pb.ShardStatus) bool {
		return shard.Leader == self && hasSuccessor(shard.Synchronized)
	})
}

func (a *Agent) getStateVersion() uint64 {
	if !a.hasState {
		return 0
	}
	return a.state.Version
}

// adoptState makes a committed state the node's own, unless it has a newer one.
func (a *Agent) adoptState(state *wire.SiteState) {
	previous := a.state
	if state.Version <= a.getStateVersion() {
		return
	}
	a.state, a.hasState, a.localNodes = state, true, state.ListLocalNodes()
	a.changedMember = a.findChangedMember()
	a.host.SetSiteState(a.state)
	a.log.Append(wal.Batch{Metadata: []wal.Metadata{encodeSnapshot(knownStateKey, &wire.ControlSnapshot{State: state})}}, nil)
	a.detector.setPeers(a.localNodes)
	a.detector.markNeighbors(state)
	if a.group != nil {
		a.group.replica.SetPlacement(state.Control.Nodes)
	}
	if state.Mode.Timeline != previous.Mode.Timeline {
		a.progress = &wire.SiteProgress{Timeline: state.Mode.Timeline}
	}
	a.logStateChange(previous)
	a.env.Send(a.config.Self, state)
}

func (a *Agent) logStateChange(previous *wire.SiteState) {
	if mode := a.state.Mode; mode.Version != previous.Mode.Version {
		a.env.Logger().Info("site mode changed", "role", mode.Role, "timeline", mode.Timeline,
			"fork_timestamp", kv.Timestamp(mode.ForkTimestamp), "fence", a.state.Fence.GetCause())
	}
	if a.state.LimitState != previous.LimitState {
		a.env.Logger().Info("lag limit changed", "state", a.state.LimitState, "reason", a.state.LimitLiftedReason)
	}
}

// adoptProgress raises the node's progress to update. It returns false if that changes nothing.
func (a *Agent) adoptProgress(update *wire.SiteProgress) bool {
	a.updateProcessCheck()
	current, isUnchecked := a.progress, !a.isProcessChecked || a.hasUncheckedMajority
	isSameBacklog := func(left, right *wire.ShardBacklog) bool {
		return left.Shard == right.Shard && left.Timestamp == right.Timestamp
	}
	if update.GetTimeline() != current.Timeline || update.Watermark <= current.Watermark && update.Cut <= current.Cut &&
		update.VisibleCut <= current.VisibleCut && update.RefillsStaged == current.RefillsStaged && update.RefillTimestamp == current.RefillTimestamp &&
		update.AwaitsHistoryCheck == current.AwaitsHistoryCheck && update.HistoryChallenge == current.HistoryChallenge &&
		slices.EqualFunc(update.Backlogs, current.Backlogs, isSameBacklog) &&
		proto.Equal(update.RefillPacing, current.RefillPacing) && update.LagCause == current.LagCause && current.IsProcessUnchecked == isUnchecked {
		return false
	}
	a.progress = &wire.SiteProgress{
		Timeline: current.Timeline, Watermark: max(current.Watermark, update.Watermark), Cut: max(current.Cut, update.Cut),
		VisibleCut: current.VisibleCut, VisibleWallTime: current.VisibleWallTime, Backlogs: update.Backlogs,
		RefillsStaged: update.RefillsStaged, RefillTimestamp: update.RefillTimestamp, AwaitsHistoryCheck: update.AwaitsHistoryCheck,
		RefillPacing: update.RefillPacing, LagCause: update.LagCause, IsProcessUnchecked: isUnchecked, HistoryChallenge: update.HistoryChallenge,
	}
	if update.VisibleCut > current.VisibleCut {
		a.progress.VisibleCut, a.progress.VisibleWallTime = update.VisibleCut, update.VisibleWallTime
	}
	a.env.Send(a.config.Self, a.progress)
	return true
}

func (a *Agent) getCounters() Counters {
	var counters Counters
	if a.config.GetCounters != nil {
		counters = a.config.GetCounters()
	}
	counters.ElectionCount += a.host.ElectionCount()
	return counters
}
