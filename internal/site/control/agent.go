// Package control implements a node's control agent: the replica of the site's control
// group, and the work of that group's leader. The leader turns shard reports into the
// watermark and the cut, exchanges heartbeats with the other site, and replicates the
// decisions of the packages failover and membership. The agent also drives the packages
// detector, restorecheck and sequencer, each of which owns its state.
//
// Invariants:
//   - The cut is replicated before any node or the other site sees it, and comes
//     only from reports of the current Mode.
//   - Within a timeline, no timestamp in a node's SiteProgress decreases.
//   - A recovered standby group's term, and its site's state version, exceed those
//     of every earlier formation. No clock is involved.
//   - Only the attached standby's heartbeats confirm a cut.
//   - Only committed states are published, and a node's state version only rises.
package control

import (
	"slices"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/multiraft"
	"github.com/jinhai-freight/plimsoll/internal/site/detector"
	"github.com/jinhai-freight/plimsoll/internal/site/observer"
	"github.com/jinhai-freight/plimsoll/internal/site/restorecheck"
	"github.com/jinhai-freight/plimsoll/internal/site/sequencer"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

// Config holds an Agent's settings.
type Config struct {
	Self kv.NodeID
	// InitialState names the nodes to ask for the site's state if the log has none.
	InitialState *wire.SiteState
	// ConfiguredNodes are the site's nodes in the configuration file, including those with joins_later.
	ConfiguredNodes []kv.NodeID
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
	// OutageLogBytes is budgets.outage_log in the configuration file.
	OutageLogBytes uint64
	// AutoSuspendDelay is auto_suspend_delay in the configuration file.
	AutoSuspendDelay time.Duration
	// These are auto_failover_delay and allow_fewer_replicas there.
	AutoFailoverDelay   time.Duration
	AllowsFewerReplicas bool
	// Build is the version of the binary, for the status.
	Build string
	// GetCounters, which may be nil, returns the node's counters for the status.
	GetCounters func() Counters
	// ListHeldSnapshots, which may be nil, returns the pinned snapshots of the node's replicas.
	ListHeldSnapshots func() []*wire.HeldSnapshot
	// StartGate, which may be nil, keeps all events from the agent until the node may run.
	StartGate *observer.Gate
	Forwarder Forwarder
	// ReadClocks serves the result of GetEpochResponder.
	ReadClocks actor.ClockReader
}

// Forwarder is the part of the node's network that carries messages around failed links.
type Forwarder interface {
	SetMembers(localNodes, remoteNodes []kv.NodeID)
	// SetRoutes takes the intermediates by destination.
	SetRoutes(routes map[kv.NodeID]kv.NodeID)
}

// Counters are a node's totals since its process started, and what it refuses.
type Counters struct {
	CommitCount, ElectionCount, CatchUpBytes uint64
	HistoryStartUnixMs                       int64
	Admission                                *pb.AdmissionStatus
	SpooledPageCount                         uint64
	HasUncomparedReplicas                    bool
}

// Agent is a node's control actor. All methods must run on its loop.
type Agent struct {
	*nodeView
	log       wal.Log
	host      *multiraft.Host
	lifecycle lifecycle
	// leader is nil unless the node's replica of the control group is leading.
	leader *leader

	reporter      reporter
	witness       witnessProber
	positions     positionForwarder
	responder     *sequencer.Responder
	epochRequests sequencer.RequestQueue
	calls         callQueue
	isStarted     bool
	// isStateConfirmed means that wire.StateConfirmed has been sent.
	isStateConfirmed      bool
	hasLoggedAwaitedNodes bool
	// recoveryRequestIDs has the latest distinct values of pb.ReformGroupsRequest.RequestId.
	recoveryRequestIDs []uint64
	// relayedRequests are in the order of their arrival.
	relayedRequests []relayedRequest
}

var _ actor.Actor = (*Agent)(nil)

// NewAgent restores an agent from log. Its first event sends the site's state
// and a Liveness to the node's actors. If log is empty, the state comes from a peer first.
func NewAgent(env actor.Env, log wal.Log, config Config) (*Agent, error) {
	known, err := loadSnapshot(log, knownStateKey)
	if err != nil {
		return nil, err
	}
	node := &nodeView{env: env, config: config, settings: newNodeSettings(config, env.Random()|1), state: config.InitialState}
	a := &Agent{nodeView: node, log: log, responder: sequencer.NewResponder(config.ReadClocks)}
	a.host = multiraft.NewHost(env, a.responder.WatchLog(log), config.Self)
	a.lifecycle, a.calls = lifecycle{nodeView: node, log: log, host: a.host, observer: a}, callQueue{nodeView: node}
	if known != nil {
		a.state, a.hasState = known.State, true
	}
	a.localNodes, a.progress = a.state.ListLocalNodes(), &wire.SiteProgress{Timeline: a.state.Mode.Timeline}
	a.changedMember = a.findChangedMember()
	a.detector = detector.New(env, log, config.Self)
	a.restore = restorecheck.NewChecker(log, a.detector, config.Self, a.settings.ProcessId, !a.hasState)
	a.detector.UpdateLiveness(a.restore.GetStatus())
	a.updatePeers()
	a.reporter.reports = make([]localReport, len(a.state.Shards))
	a.host.SetSiteState(a.state)
	if _, exists := log.GetGroup(kv.ControlGroup); exists {
		if err := a.lifecycle.restoreGroup(); err != nil {
			return nil, err
		}
	}
	return a, nil
}

func (a *Agent) ensureStarted() {
	if !a.isStarted {
		if a.isStarted = true; a.isHeld() {
			// The gateway must refuse clients before it has a state.
			a.publishLiveness()
		}
		if a.hasState {
			a.env.Send(a.config.Self, a.state)
		}
		a.env.Send(a.config.Self, a.detector.GetLiveness())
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
			a.leader.sequencer.QueueTermRequest(a.state, from, message)
		}
	case *wire.Heartbeat:
		a.receiveHeartbeat(from, message)
	case *wire.DataProbe:
		a.detector.RecordDataProbe(from, message)
	case *wire.ConnectionLost:
		if message.IsDataStall {
			a.detector.RecordDataStall(kv.NodeID(message.Node))
		} else if kv.NodeID(message.Node) == kv.WitnessNode {
			a.witness.recordConnectionLoss(a.env.Now())
		} else {
			a.detector.RecordConnectionLoss(kv.NodeID(message.Node))
		}
		a.publishLiveness()
	case *wire.ShardReports:
		a.reporter.record(message.Reports, a.env.Now())
	case *wire.StreamPositions:
		a.receiveStreamPositions(from, message)
	case *wire.OutageLogReport:
		a.receiveOutageLogReport(from, message)
	case *wire.ReplacementReport:
		a.receiveReplacementReport(from, message)
	case *wire.FormationRequest:
		a.receiveFormationRequest(from, message)
	case *wire.DigestVector:
		if a.leader != nil {
			a.leader.receiveDigestVector(message)
		}
	case *wire.NodeReports:
		if a.leader != nil && !a.state.IsRemoved(from) {
			a.leader.receiveReports(from, message.Reports)
			a.leader.recordGrantAge(message.LeaseGrantAgeMs)
		}
	case *wire.LeaseRequest:
		a.receiveLeaseRequest(from, message)
	case *wire.ArbiterRequest:
		a.relayArbiterRequest(from, message)
	case *wire.ArbiterReply:
		a.receiveArbiterReply(from, message)
	case *wire.LeaseGrant:
		if a.leader != nil {
			a.leader.receiveLeaseGrant(from, message)
		}
	case *wire.WitnessReport:
		a.witness.recordReport(message, a.env.Now())
	case *wire.RollbackFloors:
		a.recordRollbackFloors(from, message)
	case *wire.SiteUpdate:
		a.receiveUpdate(from, message)
	case *wire.CrossSiteHeartbeat:
		a.receiveCrossSiteHeartbeat(from, message)
	case *wire.LinkProbe:
		a.receiveLinkProbe(from, message)
	case *wire.StandbyOutage:
		if !a.state.IsReplaced(from) {
			a.outages.last, a.outages.receivedAt = message, a.env.Now()
		}
	case *wire.ControlSnapshotRequest:
		a.lifecycle.sendSnapshot(from)
	case *wire.ControlSnapshot:
		a.lifecycle.installSnapshot(from, message)
	case *wire.MergeProgress:
		if a.leader != nil {
			a.leader.merges.mergeProgress = message
		}
	case *wire.ProcedureCall:
		if a.leader != nil {
			a.leader.receiveCall(from, message)
		}
	case *wire.ProcedureReply:
		a.calls.completeCall(message)
	}
}

// Tick implements actor.Actor.
func (a *Agent) Tick() {
	a.ensureStarted()
	if a.detector.Tick() {
		a.sendHeartbeats(false)
		a.maybeProbeStandbyNodes()
		a.maybeRouteToPrimary()
	}
	a.publishLiveness()
	a.host.Tick()
	a.maybeRefuseForStartWait()
	a.calls.retryCalls(a.getControlLeader())
	a.maybeConfirmState()
	a.maybeProbeWitness()
	a.maybeLogAwaitedNodes()
	a.updateRestoreCheck()
	a.maybeSendOutageNotice()
	a.lifecycle.followPlacement()
	a.maybeRecoverQuorum()
	if a.lifecycle.group != nil {
		a.lifecycle.group.maybeSaveSnapshot()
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
	a.forwardStreamPositions()
	if a.leader != nil {
		a.leader.flush()
		a.host.Flush()
		a.publishEpochView()
	}
}

// StartDraining makes the node hand over its leaderships, because it is about to stop.
func (a *Agent) StartDraining() {
	a.detector.StartDraining()
	a.publishLiveness()
}

// IsDrained reports whether the node leads no group that another live node could lead.
func (a *Agent) IsDrained() bool {
	self := uint32(a.config.Self)
	hasSuccessor := func(nodes []uint32) bool {
		return slices.ContainsFunc(nodes, func(node uint32) bool { return node != self && a.detector.CanLead(kv.NodeID(node)) })
	}
	if a.leader != nil && hasSuccessor(a.state.Control.Nodes) {
		return false
	}
	status := a.GetStatus()
	return status.ControlLeader == 0 || !slices.ContainsFunc(status.Shards, func(shard *pb.ShardStatus) bool {
		return shard.Leader == self && hasSuccessor(shard.Synchronized)
	})
}

// adoptState makes a committed state the node's own, unless it has a newer one.
func (a *Agent) adoptState(state *wire.SiteState) {
	previous := a.state
	if state.Version <= a.getStateVersion() {
		return
	}
	a.maybeMarkReplacement(state)
	a.state, a.hasState, a.localNodes = state, true, state.ListLocalNodes()
	a.changedMember = a.findChangedMember()
	a.dropDetachedLink()
	a.host.SetSiteState(a.state)
	a.log.Append(wal.Batch{Metadata: []wal.Metadata{encodeSnapshot(knownStateKey, &wire.ControlSnapshot{State: state})}}, nil)
	a.updatePeers()
	if a.lifecycle.group != nil {
		a.lifecycle.group.replica.SetPlacement(state.Control.Nodes)
	}
	if state.Mode.Timeline != previous.Mode.Timeline {
		a.progress = &wire.SiteProgress{Timeline: state.Mode.Timeline}
	}
	if state.Mode.Timeline != previous.Mode.Timeline || state.LeaseWaitMs != previous.LeaseWaitMs {
		a.leaseTimes.waitStart = a.env.Now()
	}
	a.recordImpliedGrant(previous)
	a.logStateChange(previous)
	a.env.Send(a.config.Self, state)
	a.updateUncheckedMajority()
}

func (a *Agent) completeRecord(record *wire.ControlRecord) {
	if record.State != nil || record.MinStateVersion != 0 {
		// The leader is about to raise the sequencer's floor for the new state, and to act on it.
		a.responder.Withdraw()
	}
	if a.leader != nil {
		a.leader.completeProposal(record)
	}
}

func (a *Agent) setLeading(leading bool) {
	a.leader = nil
	a.responder.Withdraw()
	if g := a.lifecycle.group; leading {
		a.env.Logger().Info("leading the control group", "term", g.replica.Term())
		a.leader = newLeader(a.nodeView, g)
	}
}

func (a *Agent) getCounters() Counters {
	var counters Counters
	if a.config.GetCounters != nil {
		counters = a.config.GetCounters()
	}
	counters.ElectionCount += a.host.ElectionCount()
	return counters
}
