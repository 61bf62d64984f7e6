package control

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/detector"
	"github.com/jinhai-freight/plimsoll/internal/site/restorecheck"
	"github.com/jinhai-freight/plimsoll/internal/site/sequencer"
)

// nodeView is what a node knows about itself, its site and the other site. It
// outlasts leaderships. The Agent and its parts share it, and it refers to none of them.
type nodeView struct {
	env    actor.Env
	config Config
	// settings is what the node announces about itself.
	settings *wire.NodeSettings
	// diskUsage is nil before SetDiskUsage.
	diskUsage               *wire.DiskUsage
	expiringCertificates    []*pb.ExpiringCertificate
	invalidCredentialsFiles []string

	// state is the newest committed state that the node has seen, from its replica or from a leader.
	state *wire.SiteState
	// hasState is false on an empty disk. state is then only the initial one, which nothing may act on.
	hasState bool
	// siteRecord is the other site's record of this one. It is nil unless it arrived while hasState was false.
	siteRecord *wire.SiteRecord
	// localNodes caches the members of state's own site.
	localNodes []kv.NodeID
	// changedMember caches findChangedMember.
	changedMember *wire.Member
	progress      *wire.SiteProgress
	// isProcessChecked and hasUncheckedMajority determine wire.SiteProgress.IsProcessUnchecked.
	isProcessChecked, hasUncheckedMajority bool

	detector *detector.Detector
	restore  *restorecheck.Checker
	view     leaderView
	link     link
	outages  outageNotices
	floors   floorTable
	// recoveryOverrideExpiry is the end of the last order of `node recover` that had AllowUnreportedLoss.
	recoveryOverrideExpiry time.Duration
	// givenUpNodes has the lost nodes of every `node recover` that this process has accepted.
	givenUpNodes []uint32
	// givenUpNodesExpiry is that of the last such order.
	givenUpNodesExpiry time.Duration
	// recheck has the watermark that a restored standby must reach, or is nil.
	recheck    *wire.SiteProgress
	leaseTimes leaseTimes
	// handover outlasts the leadership that has proposed it, because a new timeline raises the term.
	handover sequencer.Handover
}

// GetState returns the newest state that the node knows. Callers must not modify it.
func (n *nodeView) GetState() *wire.SiteState { return n.state }

// GetProgress returns the newest progress that the node knows. Callers must not modify it.
func (n *nodeView) GetProgress() *wire.SiteProgress { return n.progress }

// hasLostOtherSite reports whether node is alive, and reaches less of the other site than one of its neighbors.
func (n *nodeView) hasLostOtherSite(node kv.NodeID) bool {
	if node == n.config.Self {
		return n.detector.HasLostOtherSite()
	}
	return n.detector.GetHeartbeat(node).GetHasLostOtherSite() && !n.detector.IsDead(node)
}

func (n *nodeView) getStateVersion() uint64 {
	if !n.hasState {
		return 0
	}
	return n.state.Version
}

func (n *nodeView) logStateChange(previous *wire.SiteState) {
	if mode := n.state.Mode; mode.Version != previous.Mode.Version {
		n.env.Logger().Info("site mode changed", "role", mode.Role, "timeline", mode.Timeline,
			"fork_timestamp", kv.Timestamp(mode.ForkTimestamp), "fence", n.state.Fence.GetCause())
	}
	if n.state.LimitState != previous.LimitState {
		n.env.Logger().Info("lag limit changed", "state", n.state.LimitState, "reason", n.state.LimitLiftedReason)
	}
}

// adoptProgress raises the node's progress to update. It returns false if that changes nothing.
// isChecked is true if the control leader has checked the history of this process.
func (n *nodeView) adoptProgress(update *wire.SiteProgress, isChecked bool) bool {
	n.isProcessChecked = n.isProcessChecked || isStandby(n.state) || isChecked
	current, isUnchecked := n.progress, !n.isProcessChecked || n.hasUncheckedMajority
	leaseEpoch := cmp.Or(update.GetLeaseEpoch(), current.LeaseEpoch)
	isChallengeRequested := update.GetIsChallengeRequested() && update.HistoryChallenge != 0 && !n.hasUncheckedLivePeer()
	isSameBacklog := func(left, right *wire.ShardBacklog) bool {
		return left.Shard == right.Shard && left.Timestamp == right.Timestamp
	}
	if update.GetTimeline() != current.Timeline || update.Watermark <= current.Watermark && update.Cut <= current.Cut &&
		update.VisibleCut <= current.VisibleCut && update.RefillsStaged == current.RefillsStaged && update.RefillTimestamp == current.RefillTimestamp &&
		update.LastCommit <= current.LastCommit && update.AwaitsHistoryCheck == current.AwaitsHistoryCheck && update.HistoryChallenge == current.HistoryChallenge &&
		slices.EqualFunc(update.Backlogs, current.Backlogs, isSameBacklog) && update.FullArchiveNode == current.FullArchiveNode &&
		proto.Equal(update.RefillPacing, current.RefillPacing) && update.LagCause == current.LagCause && isSameTimestamp(update.RestoredUpTo, current.RestoredUpTo) &&
		slices.Equal(update.AnsweredRequests, current.AnsweredRequests) && leaseEpoch == current.LeaseEpoch && current.IsProcessUnchecked == isUnchecked &&
		current.IsChallengeRequested == isChallengeRequested {
		return false
	}
	n.progress = &wire.SiteProgress{
		Timeline: current.Timeline, Watermark: max(current.Watermark, update.Watermark), Cut: max(current.Cut, update.Cut),
		VisibleCut: current.VisibleCut, VisibleWallTime: current.VisibleWallTime, Backlogs: update.Backlogs, FullArchiveNode: update.FullArchiveNode,
		RefillsStaged: update.RefillsStaged, RefillTimestamp: update.RefillTimestamp, AwaitsHistoryCheck: update.AwaitsHistoryCheck,
		RefillPacing: update.RefillPacing, LagCause: update.LagCause, IsProcessUnchecked: isUnchecked, HistoryChallenge: update.HistoryChallenge,
		IsChallengeRequested: isChallengeRequested,
		LeaseEpoch:           leaseEpoch, AnsweredRequests: update.AnsweredRequests, RestoredUpTo: update.RestoredUpTo, LastCommit: max(current.LastCommit, update.LastCommit),
	}
	if update.VisibleCut > current.VisibleCut {
		n.progress.VisibleCut, n.progress.VisibleWallTime = update.VisibleCut, cmp.Or(update.VisibleWallTime, current.VisibleWallTime)
	}
	n.env.Send(n.config.Self, n.progress)
	return true
}

// SetDiskUsage replaces what the node announces about its disk.
func (n *nodeView) SetDiskUsage(usage *wire.DiskUsage) { n.diskUsage = usage }

// SetInvalidCredentialsFiles replaces the file names that the node announces.
func (n *nodeView) SetInvalidCredentialsFiles(names []string) { n.invalidCredentialsFiles = names }

// SetExpiringCertificates replaces what the node announces about its certificates.
func (n *nodeView) SetExpiringCertificates(certificates []*pb.ExpiringCertificate) {
	n.expiringCertificates = certificates
}
