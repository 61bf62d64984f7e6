package sim

import (
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/restorecheck"
)

// noticeConfirmationTime exceeds the time in which a primary that advances the cut returns a standby's notice.
const noticeConfirmationTime = 2 * time.Second

// lostVoteEvidence derives from the injected faults when the manual requires the override for replaced or restored disks.
type lostVoteEvidence struct {
	// controlNodes has each site's control group as the other site knew it, while the record named that instance.
	controlNodes map[string][]uint32
	// repairedInstance has replaced a standby's lost control majority, and was repaired before the primary recorded it.
	repairedInstance uint64
	// witnessProcess has answered last, with witnessSession.
	witnessProcess *instance
	witnessSession uint64
	// cutTime is when the cut has last risen beside a primary with its own disks.
	cutTime time.Duration
	// gapTime is when the messages have last shown a gap in the standby's leadership, and noticeTime when the standby has last reported one.
	// The override needs both, so a notice without a cause excuses nothing.
	gapTime, noticeTime time.Duration
}

func (s *simulation) observeWitnessSession(from *machine, session uint64) {
	if evidence := &s.monitor.arbitration.lostVotes; from.settings.Site == witnessLocation {
		evidence.witnessProcess, evidence.witnessSession = from.instance, session
	}
}

// observeCut precedes the update of t.cut.
func (s *simulation) observeCut(primarySite string, t *timeline, cut kv.Timestamp) {
	if cut > t.cut && !s.hasLostMostControlDisks(primarySite) {
		s.monitor.arbitration.lostVotes.cutTime = s.now
	}
}

// observeVoteHolders runs before state replaces the site's previous one.
func (s *simulation) observeVoteHolders(state *wire.SiteState) {
	evidence, previous := &s.monitor.arbitration.lostVotes, s.monitor.siteStates[state.Site]
	if state.GetMode().GetRole().IsStandby() && state.Suspension.GetNoticeId() != previous.GetSuspension().GetNoticeId() {
		evidence.noticeTime = s.now
	}
	// A new deployment's record names the standby before it names the primary.
	standbyID := state.GetArbiterRecord().GetStandbyInstanceId()
	if remote := state.Remote; remote != nil && (remote.InstanceId == findRecordedRemoteInstance(state) || standbyID != 0 && remote.InstanceId == standbyID) {
		if evidence.controlNodes == nil {
			evidence.controlNodes = map[string][]uint32{}
		}
		evidence.controlNodes[getOtherSite(state.Site)] = remote.Control.GetNodes()
	}
}

func (s *simulation) recordRepair(site string) {
	if other := s.monitor.siteStates[getOtherSite(site)]; other != nil && s.hasLostMostControlDisks(site) && hasUnrecordedStandby(other) {
		s.monitor.arbitration.lostVotes.repairedInstance = other.Attachment.InstanceId
	}
	for _, m := range s.listMachines(site) {
		// A standby's status shows all replicas a moment before the check of a restored disk has ended.
		m.hasUnrepairedDisk = m.hasUnrepairedDisk && restorecheck.HasRestoreMark(m.disk)
	}
}

func (s *simulation) hasLostMostControlDisks(site string) bool {
	nodes, lostCount := s.monitor.arbitration.lostVotes.controlNodes[site], 0
	for _, node := range nodes {
		if s.findMachineByID(kv.NodeID(node)).hasUnrepairedDisk {
			lostCount++
		}
	}
	return lostCount > len(nodes)/2
}

// followsLostControlDisks reports whether the nonzero instanceID of site, which the record does not name, results from the loss of most control disks.
func (s *simulation) followsLostControlDisks(site string, instanceID uint64) bool {
	return s.hasLostMostControlDisks(site) || instanceID == s.monitor.arbitration.lostVotes.repairedInstance
}

// mayWitnessVote reports whether the running witness is the process that state has enrolled, or has not shown its session yet.
func (s *simulation) mayWitnessVote(state *wire.SiteState) bool {
	evidence, record := &s.monitor.arbitration.lostVotes, state.GetArbiterRecord()
	return record.HasEnrolledWitness() && s.witness.instance != nil &&
		(evidence.witnessProcess != s.witness.instance || evidence.witnessSession == record.WitnessSession)
}

// needsOverrideForRestoredPrimary reports whether the primary with state has lost its vote, and some arbiter cannot end the leases of its originals.
func (s *simulation) needsOverrideForRestoredPrimary(state *wire.SiteState) bool {
	evidence, record := &s.monitor.arbitration.lostVotes, state.GetArbiterRecord()
	switch {
	case !s.hasLostMostControlDisks(state.Site):
		return false
	case s.hasLostMostControlDisks(getOtherSite(state.Site)):
		return true
	case record.HasEnrolledWitness():
		return !s.mayWitnessVote(state)
	default:
		return record.GetIsLimitLifted() || min(evidence.gapTime, evidence.noticeTime) > evidence.cutTime-noticeConfirmationTime
	}
}
