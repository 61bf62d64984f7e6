package sim

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/arbiter"
)

const (
	// minContactDuration is enough for two round trips between the control leaders, with a commit at each end.
	minContactDuration = time.Second
	// maxContactGap is the longest time between two heartbeats or replies of a steady contact.
	maxContactGap = 3 * timing.MaxUpdateInterval
)

// siteContactMonitor derives from the messages and the faults what the arbiters can know of each other.
type siteContactMonitor struct {
	sites map[string]*siteContact
	// doubt is the last reason for which the standby cannot know that the lag limit is in force, or empty after a contact.
	doubt      string
	doubtClock time.Duration
	// hasReplacedDisk means that a node has got another disk since the last contact.
	hasReplacedDisk bool
}

type siteContact struct {
	// leader has sent the site's last cross-site heartbeat, at sendClock.
	leader    *instance
	sendClock time.Duration
	// disturbanceClock is when a fault could last have delayed a commit of the control group.
	disturbanceClock time.Duration
	// remote and witness describe the heartbeats and the replies that have reached leader.
	remote, witness messageRun
	witnessSession  uint64
}

// messageRun has the clocks of the first and the last of a series of messages without a gap of maxContactGap.
type messageRun struct{ first, last time.Duration }

func (r *messageRun) extend(clock time.Duration) {
	if clock-r.last > maxContactGap {
		r.first = clock
	}
	r.last = clock
}

func newSiteContactMonitor() siteContactMonitor {
	return siteContactMonitor{sites: map[string]*siteContact{east: {}, west: {}}, doubt: "the sites have not met"}
}

// isSteady reports whether site has received run without a disturbance for minContactDuration.
func (s *simulation) isSteady(site *siteContact, run messageRun) bool {
	clock := s.getClock()
	return clock-min(run.last, site.sendClock) <= maxContactGap && clock-max(run.first, site.disturbanceClock) >= minContactDuration
}

func (s *simulation) areSitesInContact() bool {
	first, second := s.monitor.siteContact.sites[east], s.monitor.siteContact.sites[west]
	return s.isSteady(first, first.remote) && s.isSteady(second, second.remote)
}

func (s *simulation) recordLimitDoubt(reason string) {
	s.monitor.siteContact.doubt, s.monitor.siteContact.doubtClock = reason, s.getClock()
}

func (s *simulation) recordReplacedDisk() {
	s.monitor.siteContact.hasReplacedDisk = true
	s.recordLimitDoubt("a disk was replaced")
}

func (s *simulation) recordLeadershipGap(site string) {
	if s.monitor.siteStates[site].GetMode().GetRole().IsStandby() {
		s.monitor.arbitration.lostVotes.gapTime = s.now
		s.recordLimitDoubt("the standby has restarted or elected a control leader")
	}
}

// recordDisturbance takes a message from sender that a fault has lost or delayed.
func (s *simulation) recordDisturbance(sender *machine, message wire.Message) {
	raft, isRaft := message.(*wire.Raft)
	_, isHeartbeat := message.(*wire.CrossSiteHeartbeat)
	if site := s.monitor.siteContact.sites[sender.settings.Site]; site != nil && (isHeartbeat || isRaft && kv.ShardID(raft.Shard) == kv.ControlGroup) {
		site.disturbanceClock = s.getClock()
	}
}

func (m *machine) isImpaired() bool {
	return m.extraDiskLatency > 0 || m.diskTimePerByte > 0 || m.isDiskStalled || m.instance != nil && m.instance.pauseCount > 0
}

// observeSentContact takes each message that a node sends.
func (s *simulation) observeSentContact(from, to *machine, message wire.Message) {
	site, clock := s.monitor.siteContact.sites[from.settings.Site], s.getClock()
	switch message := message.(type) {
	case *wire.Raft:
		if kv.ShardID(message.Shard) != kv.ControlGroup {
			return
		}
		isElection := raftpb.MessageType(message.Type) == raftpb.MsgVote
		if isElection {
			s.recordLeadershipGap(from.settings.Site)
		}
		if isElection || to.instance == nil || to.isImpaired() {
			s.recordDisturbance(from, message)
		}
	case *wire.CrossSiteHeartbeat:
		if site == nil || from.settings.Site == to.settings.Site || message.Summary.GetDetachment() != nil {
			return
		}
		if site.leader != from.instance || clock-site.sendClock >= timing.LeadershipGapTimeout-timing.MaxUpdateInterval {
			s.recordLeadershipGap(from.settings.Site)
		}
		if site.leader != from.instance || clock-site.sendClock > maxContactGap || from.isImpaired() {
			s.recordDisturbance(from, message)
		}
		site.leader, site.sendClock = from.instance, clock
	}
}

// observeReceivedContact takes each message that reaches i.
func (s *simulation) observeReceivedContact(i *instance, message wire.Message) {
	switch message := message.(type) {
	case *wire.CrossSiteHeartbeat:
		if site := s.monitor.siteContact.sites[i.machine.settings.Site]; site != nil && site.leader == i {
			site.remote.extend(s.getClock())
			s.maybeEndLimitDoubt()
		}
	case *wire.ArbiterReply:
		if site := s.monitor.siteContact.sites[i.machine.settings.Site]; site != nil && site.leader == i {
			if message.Session != site.witnessSession {
				site.witness, site.witnessSession = messageRun{}, message.Session
			}
			site.witness.extend(s.getClock())
		}
	}
}

// observeLimitChange must precede the adoption of state by the monitor.
func (s *simulation) observeLimitChange(state *wire.SiteState) {
	previous, record := s.monitor.siteStates[state.Site], state.GetArbiterRecord()
	isNewRecord := arbiter.Compare(record, previous.GetArbiterRecord()) != 0
	switch {
	case state.Mode.Role.IsStandby() && isNewRecord && record.GetWitnessSession() != previous.GetArbiterRecord().GetWitnessSession() && record.HasEnrolledWitness():
		s.recordLimitDoubt("a restarted witness has been enrolled")
	case !state.Mode.Role.IsPrimary():
	case !state.IsLimitEnforced():
		s.recordLimitDoubt("the limit was lifted")
	case state.Mode.Timeline != previous.GetMode().GetTimeline():
		s.recordLimitDoubt("the primary has started a timeline")
	case state.Arbitration.GetProposal().GetPrimarySite() == state.Site || record.GetPrimarySite() == state.Site && isNewRecord:
		s.recordLimitDoubt("the primary has asked the arbiters for a decision")
	}
}

func (s *simulation) observeLimitRequest(request *pb.ProcedureRequest) {
	if kind := request.Kind; kind == pb.ProcedureKind_SUSPEND_STANDBY || kind == pb.ProcedureKind_RECORD_SUSPENSION {
		s.recordLimitDoubt("an operator has asked for a suspension")
	}
}

// maybeEndLimitDoubt requires a steady contact of a primary under its limit with its own standby.
func (s *simulation) maybeEndLimitDoubt() {
	monitor, primary, standby := &s.monitor.siteContact, s.monitor.siteStates[east], s.monitor.siteStates[west]
	if s.getClock()-monitor.doubtClock < minContactDuration || !s.areSitesInContact() {
		return
	}
	if standby.Mode.Role.IsPrimary() {
		primary, standby = standby, primary
	}
	if primary.Mode.Role != wire.Role_ROLE_PRIMARY || standby.Mode.Role != wire.Role_ROLE_STANDBY || primary.Mode.Timeline != standby.Mode.Timeline ||
		!primary.IsLimitEnforced() || primary.GetArbiterRecord().GetIsLimitLifted() || findRecordedRemoteInstance(primary) != standby.InstanceId {
		if monitor.doubt != "" {
			monitor.doubtClock = s.getClock()
		}
		return
	}
	monitor.doubt, monitor.hasReplacedDisk = "", false
	s.endFalseOverride(primary.Mode.Timeline)
}

// checkOpenLossWindow requires a documented cause for a window without an end (P7). It must precede the adoption of state, which starts a timeline.
func (s *simulation) checkOpenLossWindow(state *wire.SiteState) {
	previous := s.monitor.siteStates[state.Site]
	isPromotion := previous.GetMode().GetRole().IsStandby() && state.Mode.Role.IsPrimary() && s.monitor.timelines[state.Mode.Timeline] == nil
	window := state.SiteProcedure.GetLossWindow()
	if !isPromotion || window == nil || s.faults.historyLoss != nil || s.monitor.siteContact.doubt != "" {
		return
	}
	if s.counts["promotion whose loss window must end"]++; window.Bound == pb.LossWindow_OPEN_ENDED {
		s.fail("P7 loss window", "site %s reports the window {%v}, although the limit has been in force and the site has had one control leader since its last contact",
			state.Site, window)
	}
}

// checkOverrideDemand requires that nobody who answers could have decided procedure, which m has refused without the override.
func (s *simulation) checkOverrideDemand(m *machine, procedure *pb.Procedure) {
	monitor, state := &s.monitor.siteContact, s.monitor.siteStates[m.settings.Site]
	site, record, proposal := monitor.sites[m.settings.Site], state.GetArbiterRecord(), state.GetArbitration().GetProposal()
	isWaiting := m.instance == nil || !m.instance.node.StartGate.IsOpen()
	// Restored disks and new instances have no vote.
	hasVote := site != nil && !monitor.hasReplacedDisk && s.faults.historyLoss == nil && findRecordedRemoteInstance(state) != 0
	if isWaiting || !hasVote || procedure.Kind != pb.ProcedureKind_PROMOTE && procedure.Kind != pb.ProcedureKind_SUSPEND_STANDBY {
		return
	}
	s.counts["checked demand for the override"]++
	var voter string
	switch {
	case s.areSitesInContact():
		voter = "the other site"
	case record.HasEnrolledWitness() && record.WitnessSession == site.witnessSession && s.isSteady(site, site.witness) &&
		(proposal == nil || proposal.WitnessSession == record.WitnessSession):
		voter = "the witness"
	case !record.HasEnrolledWitness() && state.Mode.Role.IsStandby() && monitor.doubt == "" && site.leader.isRunning() && s.getClock()-site.sendClock <= maxContactGap:
		voter = "the standby alone"
	default:
		return
	}
	s.fail("needless override", "node %d asks for the override in {%v}, although %s could decide", m.settings.ID, procedure, voter)
}
