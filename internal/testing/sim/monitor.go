package sim

import (
	"slices"
	"sort"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// maxInDoubtTime is the bound of P3.
const maxInDoubtTime = 5 * time.Second

// monitor derives from the messages between actors what clients cannot see.
type monitor struct {
	// siteStates has each site's newest replicated state, and nodeStates each node's.
	siteStates   map[string]*wire.SiteState
	nodeStates   map[kv.NodeID]*wire.SiteState
	seenVersions map[siteVersion]bool
	timelines    map[uint64]*timeline
	// timelineOrder lists the timelines in the order of their creation.
	timelineOrder []*timeline
	// inDoubtSince has the time of each transaction's first wire.InDoubt.
	inDoubtSince map[requestKey]time.Duration
	// sheddingOffers has the latest offer of each shard whose leadership has not returned.
	sheddingOffers map[siteShard]*sheddingOffer
	comparedBases  []comparedBase
	arbitration    arbitrationMonitor
	contact        contactMonitor
	siteContact    siteContactMonitor
}

// timeline is what the monitor and the history know about one timeline.
type timeline struct {
	// lineage lists the timeline's ancestors and itself, oldest first.
	lineage []*wire.Timeline
	// lossWindow is what the promotion that started the timeline reported.
	lossWindow *pb.LossWindow
	startClock time.Duration
	// epochs are the issued epochs in ascending order.
	epochs []issuedEpoch
	// sequencerTerm is the highest term that has issued one.
	sequencerTerm uint64
	// cut and visibleCut are the highest that a standby has published.
	cut, visibleCut kv.Timestamp
	// waived is the highest durable commit that was revealed above the cut.
	waived kv.Timestamp
	// completed is the highest timestamp of a finished commit or fresh read.
	completed kv.Timestamp
	// isSuperseded is set once a call has finished on a timeline that a switchover started from this one.
	isSuperseded bool
	// isReplaced is set once a write has been acknowledged on a descendant.
	isReplaced bool
	// hasFalseOverride means that a site on this timeline has decided alone under a false override, and that the sites have not agreed on it since.
	hasFalseOverride                        bool
	wasLimitLifted, wasLiftedWithoutArchive bool
}

type requestKey struct {
	id          kv.TxnID
	fingerprint uint64
}

type siteVersion struct {
	site    string
	version uint64
}

const relayedEpochCountName, mergedFetchCountName = "relayed epoch", "fetch merged by a relay"

type issuedEpoch struct {
	// node has issued the epoch to holder.
	node, holder kv.NodeID
	isRelayed    bool
	epoch        kv.Epoch
	clock        time.Duration
}

func newMonitor() monitor {
	return monitor{
		siteStates: map[string]*wire.SiteState{}, nodeStates: map[kv.NodeID]*wire.SiteState{},
		seenVersions: map[siteVersion]bool{}, sheddingOffers: map[siteShard]*sheddingOffer{},
		timelines: map[uint64]*timeline{}, inDoubtSince: map[requestKey]time.Duration{}, contact: newContactMonitor(),
		siteContact: newSiteContactMonitor(),
	}
}

func (t *timeline) getID() uint64 { return t.lineage[len(t.lineage)-1].Id }

// getSharedLimit returns the highest timestamp up to which t has the commits of
// ancestor, and the descendant that forked there. It returns zero for any other timeline.
func (t *timeline) getSharedLimit(ancestor *timeline) (limit kv.Timestamp, fork *wire.Timeline) {
	depth := len(ancestor.lineage)
	if depth > len(t.lineage) || t.lineage[depth-1].Id != ancestor.getID() {
		return 0, nil
	}
	limit = kv.MaxTimestamp
	for _, descendant := range t.lineage[depth:] {
		if kv.Timestamp(descendant.ForkTimestamp) < limit {
			limit, fork = kv.Timestamp(descendant.ForkTimestamp), descendant
		}
	}
	return limit, fork
}

// countEpochsUpTo returns how many of the ascending epochs are at or below epoch.
func countEpochsUpTo(epochs []issuedEpoch, epoch kv.Epoch) int {
	return sort.Search(len(epochs), func(index int) bool { return epochs[index].epoch > epoch })
}

func (s *simulation) observeMessage(from, to *machine, message wire.Message) {
	s.checkVersion(from, message)
	s.observePrepare(from, to, message)
	s.observeStart(from, to, message)
	s.observeSentContact(from, to, message)
	switch message := message.(type) {
	case *wire.QuorumRecoveryOrder:
		s.committed.forks.orderedMachines[to] = true
	case *wire.QuorumRecoveryTerm:
		s.committed.forks.recordGrantedTerm(to.settings.Site, kv.ShardID(message.Shard), message.Term)
	case *wire.Changes:
		s.observeChanges(from, to, message)
	case *wire.RecoveryChanges:
		s.faults.hasRefusedRecoveryFetch = s.faults.hasRefusedRecoveryFetch || message.Changes.Status == wire.Changes_EXPIRED
		s.counts["fetched commit page"] += min(len(message.Changes.Commits), 1)
	case *wire.SiteState:
		s.observeSiteState(from, message)
	case *wire.ArbiterReply:
		s.observeVote(witnessLocation, message.Record)
		s.observeWitnessSession(from, message.Session)
	case *wire.Heartbeat:
		s.observeHeartbeatContact(from, message)
	case *wire.EpochResponse:
		if message.IsRelayed {
			s.observeRelayedEpoch(from, message)
		} else {
			s.observeEpoch(to, message)
		}
	case *wire.SiteProgress:
		state := s.monitor.nodeStates[from.settings.ID]
		if t := s.monitor.timelines[message.Timeline]; t != nil && state.GetMode().GetRole().IsStandby() {
			s.observeCut(getOtherSite(state.Site), t, kv.Timestamp(message.Cut))
			t.cut, t.visibleCut = max(t.cut, kv.Timestamp(message.Cut)), max(t.visibleCut, kv.Timestamp(message.VisibleCut))
			s.checkConfirmedCut(t)
		}
	case *wire.HistoryMismatch:
		if to != s.faults.oldPrimaryDisk {
			s.observeDivergence(from, message)
		}
	case *wire.Raft:
		s.observeRaft(from, to, message)
	case *wire.Vote:
		if loss := s.faults.historyLoss; loss != nil && message.State == wire.TxnState_TXN_STATE_FORGOTTEN && loss.earlierIDs[message.TxnID()] {
			loss.recordForgottenOutcome(message.TxnID(), s.getClock())
		}
	case *wire.InDoubt:
		s.observeInDoubt(requestKey{message.TxnID(), message.Fingerprint})
	case *wire.DiffRequest:
		s.observeComparison(from, message)
	case *wire.DiffResponse:
		to.hasLogGap[message.Shard] = true
		if from.settings.Site == to.settings.Site {
			s.counts["row diff response within a site"]++
		} else {
			s.counts["row diff response between sites"]++
		}
	}
}

func (s *simulation) observeSiteState(m *machine, state *wire.SiteState) {
	monitor := &s.monitor
	monitor.nodeStates[m.settings.ID] = state
	// Versions do not order the states of a site that has lost all of its disks.
	version := siteVersion{state.Site, state.Version}
	if monitor.seenVersions[version] {
		return
	}
	s.checkOpenLossWindow(state)
	s.observeLimitChange(state)
	s.checkArbitration(state)
	// A restored disk may publish an old state that no node has published before.
	if !s.hasNodeWithNewerState(state) {
		m.logger.Info("new site state", "state", state)
		s.checkPrimarySilence(state)
		if procedure := state.MembershipProcedure; procedure.GetKind() == pb.ProcedureKind_REREPLICATE && procedure.Id == state.Version {
			s.counts["re-replication"]++
		}
		monitor.seenVersions[version], monitor.siteStates[state.Site] = true, state
	}
	s.recordMissingReplicas(state)
	if monitor.timelines[state.Mode.Timeline] == nil {
		s.addTimeline(state)
	}
	s.checkLimitReturn(state)
	if state.Fence.GetCause() == wire.Fence_LOST_HISTORY {
		s.observeDivergence(m, state)
	}
	if !state.IsLimitEnforced() {
		t := monitor.timelines[state.Mode.Timeline]
		t.wasLimitLifted, t.wasLiftedWithoutArchive = true, t.wasLiftedWithoutArchive || !hasCommitArchive(state)
	}
}

func (s *simulation) hasNodeWithNewerState(state *wire.SiteState) bool {
	return slices.ContainsFunc(s.machines, func(m *machine) bool {
		return m.settings.Site == state.Site && m.instance != nil && m.instance.gatewayState.GetVersion() > state.Version
	})
}

func (s *simulation) addTimeline(state *wire.SiteState) {
	monitor := &s.monitor
	t := &timeline{lineage: state.Timelines, lossWindow: state.SiteProcedure.GetLossWindow(), startClock: s.getClock()}
	monitor.timelines[t.getID()], monitor.timelineOrder = t, append(monitor.timelineOrder, t)
	for _, ancestor := range monitor.timelineOrder {
		s.checkConfirmedCut(ancestor)
	}
	s.checkAutoFailover(state)
	if t.lineage[len(t.lineage)-1].Lossless {
		s.counts["timeline by switchover"]++
	} else if len(t.lineage) > 1 {
		s.counts["timeline by promotion"]++
	}
}

// observeEpoch also sees the epochs of deposed leaders, which may be out of order but never repeat.
func (s *simulation) observeEpoch(to *machine, response *wire.EpochResponse) {
	t, epoch := s.monitor.timelines[response.Timeline], kv.Epoch(response.Epoch)
	if epoch == 0 {
		return
	}
	epochs := &t.epochs
	if loss := s.faults.historyLoss; loss.isAmbiguous(t) && loss.isThirdNodeTerm(response) {
		// A leader that was paused during the rollback of its majority continues the epochs of the lost history.
		epochs = &loss.epochs
	} else {
		t.sequencerTerm = max(t.sequencerTerm, response.Term)
	}
	count := countEpochsUpTo(*epochs, epoch)
	node, loss := kv.NodeOfReplica(response.ReplicaId), s.faults.historyLoss
	repeated := (*epochs)[countEpochsUpTo(*epochs, epoch-1):count]
	// Each control group of a split site has its own history, and may issue an epoch once.
	isFromOtherGroup := len(repeated) == 1 && loss.isAmbiguous(t) && loss.isSplit && repeated[0].node != node
	if len(repeated) > 0 && !isFromOtherGroup {
		s.fail("repeated epoch", "epoch %d of timeline %x was issued twice", epoch, t.getID())
	}
	*epochs = slices.Insert(*epochs, count, issuedEpoch{node, to.settings.ID, false, epoch, s.getClock()})
}

// observeRelayedEpoch allows each epoch that relay has received once. The response to a relay shows only the first of its epochs.
func (s *simulation) observeRelayedEpoch(relay *machine, response *wire.EpochResponse) {
	t, epoch := s.monitor.timelines[response.Timeline], kv.Epoch(response.Epoch)
	if epoch == 0 {
		return
	}
	s.counts[relayedEpochCountName]++
	count := countEpochsUpTo(t.epochs, epoch)
	switch last := &t.epochs[count-1]; {
	case last.holder != relay.settings.ID || last.epoch == epoch && last.isRelayed:
		s.fail("repeated epoch", "node %d relays epoch %d of timeline %x, which is not its own", relay.settings.ID, epoch, t.getID())
	case last.epoch == epoch:
		last.isRelayed = true
	default:
		s.counts[mergedFetchCountName]++
		t.epochs = slices.Insert(t.epochs, count, issuedEpoch{last.node, last.holder, true, epoch, last.clock})
	}
}

func (s *simulation) observeInDoubt(key requestKey) {
	since, isKnown := s.monitor.inDoubtSince[key]
	if !isKnown {
		s.monitor.inDoubtSince[key] = s.now
		s.counts["transaction in doubt"]++
	} else if healTime := s.faults.healTime; healTime != 0 && s.now-max(since, healTime) > maxInDoubtTime {
		s.fail("P3 in doubt", "transaction %v has been in doubt since %v, and all faults were healed at %v", key.id, since, healTime)
	}
}

// checkLag runs when m acknowledges a commit of t.
func (s *simulation) checkLag(m *machine, t *timeline, commitTimestamp kv.Timestamp) {
	state := m.instance.gatewayState
	if !s.hasStandby() || !state.IsLimitEnforced() || state.Mode.Timeline != t.getID() {
		return
	}
	epochs := t.epochs
	if loss := s.faults.historyLoss; loss.isAmbiguous(t) && loss.hasDivergedStandby() {
		// The standby's cut is one of the original history. It confirms no later commit, and has the age of that history's epochs.
		epochs = loss.epochs
	} else if commitTimestamp <= t.cut {
		return
	}
	oldest := s.getClock() - m.instance.settings.lagLimit
	if t.lineage[len(t.lineage)-1].Lossless && t.startClock >= oldest {
		// The other site has every commit from before the switchover.
		return
	}
	for _, issued := range slices.Backward(epochs[:countEpochsUpTo(epochs, t.visibleCut.Epoch())]) {
		if issued.clock >= oldest {
			return
		}
	}
	s.fail("P6 lag", "node %d acknowledged a commit at %v while the visible cut %v was older than the lag limit",
		m.settings.ID, commitTimestamp, t.visibleCut)
}
