package failover

import (
	"cmp"
	"errors"
	"fmt"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/arbiter"
)

// A standby that may have missed a lift of the limit keeps a notice: its loss window is open, and it decides no promotion
// alone. It starts one for each Observation.LeadershipID, because it may have been down or restored before
// that, and on the operator's RECORD_SUSPENSION. The primary ends a notice by returning it, in a summary that shows any lift.
//
// A new primary has no arbiter record, and replicates an announcement in place of a proposal.

// announceSuspension returns an error until request may lift the limit. It changes the state even if it returns an error.
func (t *transition) announceSuspension(request *pb.ProcedureRequest) error {
	if len(t.state.ListMembers(false)) == 0 {
		return nil
	}
	if t.state.Suspension.GetAnnouncementId() == 0 {
		t.editSuspension().AnnouncementId = max(t.Random(), 1)
	}
	id, hasLink := t.state.Suspension.AnnouncementId, t.requireLink() == nil
	// A dry run replicates no announcement.
	isPlausible := request.DryRun && (hasLink || request.RecordedAnnouncementId != 0)
	// A site that has been initialized again has no record, and its standby could still be promoted through the witness.
	isRelayed := request.RecordedAnnouncementId == id && t.state.Witness == nil && t.isRecordedByAttachedSite(request)
	if t.isSuspensionKnown() || isRelayed || request.AllowUnreportedLoss || isPlausible {
		return nil
	}
	err := t.newLiftError()
	if hasLink && t.MayWait {
		return TransientError{err}
	}
	return OverrideError{err, id}
}

// announcePromotion is announceSuspension for the promotion of a fenced primary, which ends its fence and its limit.
// The one that follows `node recover` keeps the limit.
func (t *transition) announcePromotion(request *pb.ProcedureRequest) error {
	if !t.getRole().IsPrimary() || isRecoveryFence(t.state) {
		return nil
	}
	return t.announceSuspension(request)
}

// isSuspensionKnown reports whether the other site has replicated the announcement before any promotion of its own.
func (t *transition) isSuspensionKnown() bool {
	id := t.state.Suspension.GetAnnouncementId()
	return id != 0 && t.state.Remote.GetSuspension().GetKnownAnnouncementId() == id && t.state.Remote.Role != wire.Role_ROLE_PRIMARY
}

// CheckSuspensionRecord returns an error if a record would come too late, because the site of state is or becomes the primary.
func CheckSuspensionRecord(state *wire.SiteState) error {
	if t := (&transition{state: state}); t.getRole() == wire.Role_ROLE_PRIMARY || t.isRunning(pb.ProcedureKind_PROMOTE) || t.isTakingOver() {
		return fmt.Errorf("site %q is the primary, or is becoming it", state.Site)
	}
	return nil
}

// CheckSuspensionInstances returns an OverrideError if request is for or from a new instance of a site (A8).
// isLimitConfirmed means that the record's primary is known to need this site's leases.
func CheckSuspensionInstances(state *wire.SiteState, request *pb.ProcedureRequest, isLimitConfirmed bool) error {
	site := state.Site
	switch {
	case request.ExpectedInstanceId != 0 && request.ExpectedInstanceId != state.InstanceId:
	case isLimitConfirmed:
		return nil
	case isFromNewPrimary(state, request):
		site = state.GetOtherSiteName()
	case request.SuspendingInstanceId == 0 && state.Allows(version.V5) && state.GetArbiterRecord() != nil:
		return OverrideError{error: errors.New("the command has not named the instance that asks for the vote, which needs the current binary")}
	default:
		return nil
	}
	return OverrideError{error: fmt.Errorf("site %q has started with new or restored disks, and has no vote while the one that it replaces may be running", site)}
}

func isFromNewPrimary(state *wire.SiteState, request *pb.ProcedureRequest) bool {
	record := state.GetArbiterRecord()
	return request.SuspendingInstanceId != 0 && record.GetPrimaryInstanceId() != 0 && !arbiter.NamesInstance(record, request.SuspendingInstanceId)
}

func (t *transition) recordSuspension(request *pb.ProcedureRequest) (*pb.Procedure, error) {
	if err := cmp.Or(CheckSuspensionRecord(t.state), CheckSuspensionInstances(t.state, request, t.isLimitConfirmed())); err != nil {
		return nil, err
	}
	if t.renewNotice(); isFromNewPrimary(t.state, request) {
		// The record's primary cannot use this vote.
		t.editArbitration().ConfirmedNoticeId = t.state.Suspension.NoticeId
	}
	procedure := newSuccess("site %q reports an open-ended loss window until it hears from the primary", t.state.Site)
	procedure.InstanceId = t.state.InstanceId
	return procedure, nil
}

// isLimitConfirmed reports whether the primary that this standby's record names keeps its limit, even if another instance is attached now.
func (t *transition) isLimitConfirmed() bool { return t.isLimitConfirmedIn(t.getRecord()) }

func (t *transition) isLimitConfirmedIn(record *wire.ArbiterRecord) bool {
	return record.GetStandbyInstanceId() == t.state.InstanceId && !record.GetIsLimitLifted() &&
		t.state.Arbitration.GetConfirmedNoticeId() == t.state.Suspension.GetNoticeId() && !t.lacksLeadershipNotice()
}

// maybeConfirmNotice notes that the record's primary has returned the notice. A new instance returns it too, but knows nothing of a lift.
func (t *transition) maybeConfirmNotice() {
	remote, noticeID := t.state.Remote, t.state.Suspension.GetNoticeId()
	isReturned := t.getRole().IsStandby() && t.getRecord() != nil && remote.GetInstanceId() == t.getRecord().PrimaryInstanceId &&
		!remote.GetHasCopiedVote() && remote.GetSuspension().GetKnownNoticeId() == noticeID && !arbiter.GetLastVote(remote.GetVote()).GetIsLimitLifted()
	if isReturned && t.state.Arbitration.ConfirmedNoticeId != noticeID {
		t.editArbitration().ConfirmedNoticeId = noticeID
	}
}

func (t *transition) renewNotice() {
	t.editSuspension().NoticeId = max(t.Random(), 1)
	t.edit().NoticeLeadershipId = t.LeadershipID
}

// advanceSuspension returns the other site's IDs, starts a leader's notice, and ends an announcement.
func (t *transition) advanceSuspension() {
	current, remote := t.state.Suspension, t.state.Remote.GetSuspension()
	if current.GetKnownAnnouncementId() != remote.GetAnnouncementId() {
		t.editSuspension().KnownAnnouncementId = remote.GetAnnouncementId()
	}
	if current.GetKnownNoticeId() != remote.GetNoticeId() {
		suspension := t.editSuspension()
		suspension.KnownNoticeId, suspension.KnownNoticeWallTime = remote.GetNoticeId(), t.WallTime.UnixNano()
	}
	if t.getRole().IsStandby() && t.lacksLeadershipNotice() {
		t.renewNotice()
	}
	t.maybeConfirmNotice()
	isLifted := t.getRole() == wire.Role_ROLE_PRIMARY && t.isLimitKnownLifted()
	isAbandoned := t.AnnouncementTime >= timing.AnnouncementTimeout && !t.isRunning(pb.ProcedureKind_PROMOTE)
	if current.GetAnnouncementId() != 0 && (isLifted || isAbandoned || t.getRole().IsStandby()) {
		t.editSuspension().AnnouncementId = 0
	}
}

func (t *transition) lacksLeadershipNotice() bool {
	return t.state.NoticeLeadershipId != t.LeadershipID
}

// mayRemoteHaveLiftedLimit reports whether the limit and the fence in the primary's last summary may have ended since.
func (t *transition) mayRemoteHaveLiftedLimit() bool {
	remote := t.state.Remote.GetSuspension()
	return remote.GetAnnouncementId() != 0 || remote.GetKnownNoticeId() != t.state.Suspension.GetNoticeId() || t.lacksLeadershipNotice()
}

// getLeadershipWallTime returns a time after the start of this standby's leadership, in Unix nanoseconds.
// It is the primary's, so that the standby's clock does not affect a loss window.
func (t *transition) getLeadershipWallTime() int64 {
	return t.state.Remote.GetSuspension().GetKnownNoticeWallTime() + int64(wallTimeMargin)
}

func (t *transition) editSuspension() *wire.Suspension {
	state := t.edit()
	state.Suspension = cmp.Or(state.Suspension, &wire.Suspension{})
	return state.Suspension
}
