package failover

import (
	"errors"
	"fmt"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// A standby has caught up at LagLimit/caughtUpDivisor, and has fallen behind at LagLimit/behindDivisor.
const (
	caughtUpDivisor = 5
	behindDivisor   = 2
)

const catchingUpReason = "suspended by an operator until the standby has caught up"

func (t *transition) setLimit(limit wire.LimitState, reason string) {
	if t.state.IsAwaitingStandby() && t.getRole() == wire.Role_ROLE_PRIMARY {
		t.chooseFirstVersion()
	}
	isFirstStandby := t.state.IsAwaitingStandby() || t.state.LimitState == wire.LimitState_LIMIT_NO_STANDBY
	if t.state.LimitState != limit || t.state.LimitLiftedReason != reason {
		state := t.edit()
		state.LimitState, state.LimitLiftedReason, state.Maintenance = limit, reason, nil
	}
	if t.cancelLimitReturn(); isFirstStandby {
		t.maybeCreateRecordAlone()
	}
}

// advanceLimit brings a lifted lag limit back. A suspension outlasts a healthy
// standby, so that an operator can suspend before taking the standby down.
func (t *transition) advanceLimit() {
	if t.getRole() != wire.Role_ROLE_PRIMARY || t.isChanged {
		return
	}
	switch t.state.LimitState {
	case wire.LimitState_LIMIT_NO_STANDBY:
		t.maybeWaiveRestoreWithoutStandby()
	case wire.LimitState_LIMIT_ENFORCED:
		t.maybeSuspendAutomatically()
	case wire.LimitState_LIMIT_SUSPENDED:
		if t.state.Maintenance != nil {
			t.advanceMaintenance()
		} else if t.Lag >= t.LagLimit/behindDivisor {
			t.setLimit(wire.LimitState_LIMIT_CATCHING_UP, catchingUpReason)
		}
	case wire.LimitState_LIMIT_CATCHING_UP, wire.LimitState_LIMIT_FIRST_COPY:
		t.advanceLimitReturn()
	}
}

func computeCaughtUpLag(lagLimit time.Duration) time.Duration {
	return max(lagLimit/caughtUpDivisor, timing.MinCaughtUpLag)
}

func (t *transition) getCaughtUpLag() time.Duration { return computeCaughtUpLag(t.LagLimit) }

// IsLagCaughtUp reports whether a lifted lagLimit could return at lag, as in Observation.
func IsLagCaughtUp(lag time.Duration, isMeasured bool, lagLimit time.Duration) bool {
	return isMeasured && lag <= computeCaughtUpLag(lagLimit)
}

// hasStandbyCaughtUp reports whether the standby would permit writes under an enforced limit.
func (t *transition) hasStandbyCaughtUp() bool {
	return IsLagCaughtUp(t.Lag, t.IsLagMeasured, t.LagLimit) && t.LinkSilence < timing.LinkTimeout && !t.Shards.IsStandbyDiskSpaceLow
}

func (t *transition) suspendStandby(request *pb.ProcedureRequest) (*pb.Procedure, error) {
	if err := t.requirePrimary(); err != nil {
		return nil, err
	}
	if err := t.requireWaivableRestore(request.AllowUnreportedLoss); err != nil {
		return nil, err
	}
	limit := t.state.LimitState
	isAlreadyLifted := limit == wire.LimitState_LIMIT_NO_STANDBY || limit == wire.LimitState_LIMIT_FIRST_COPY
	maintenance, err := t.addMaintenanceNodes(request.Nodes)
	if err != nil && !isAlreadyLifted {
		return nil, err
	}
	if err := t.authorizeLift(request); err != nil {
		return nil, err
	}
	if err := t.requireLeasesWithoutStandby(); err != nil && !request.DryRun {
		return nil, err
	}
	acceptsRestore := t.awaitsRestoreOverride()
	if t.continueWithoutStandby(); acceptsRestore {
		return newSuccess("site %q serves from its restored disks; never start the machines that they were copied from", t.state.Site), nil
	}
	if isAlreadyLifted {
		return newSuccess("the lag limit is already lifted: %s", t.state.LimitLiftedReason), nil
	}
	if len(request.Nodes) > 0 {
		return t.beginMaintenance(maintenance), nil
	}
	t.setLimit(wire.LimitState_LIMIT_SUSPENDED, "suspended by an operator")
	return newSuccess("the lag limit is lifted, so a failover can lose any number of commits; " +
		"it returns once the standby has fallen behind and caught up, or after `plimsoll standby resume`"), nil
}

func (t *transition) resumeStandby(*pb.ProcedureRequest) (*pb.Procedure, error) {
	if err := t.requirePrimary(); err != nil {
		return nil, err
	}
	switch t.state.LimitState {
	case wire.LimitState_LIMIT_NO_STANDBY:
		return nil, errors.New("the deployment has no standby site: run `plimsoll standby attach`")
	case wire.LimitState_LIMIT_ENFORCED, wire.LimitState_LIMIT_AWAITING_STANDBY:
		return newSuccess("the lag limit is in force"), nil
	case wire.LimitState_LIMIT_SUSPENDED:
		t.setLimit(wire.LimitState_LIMIT_CATCHING_UP, "resumed, and the standby has not caught up yet")
	}
	if t.Shards.IsStandbyDiskSpaceLow {
		return newSuccess("the lag limit returns as soon as the standby is above min_free_disk, and lags by at most %v", t.getCaughtUpLag()), nil
	}
	return newSuccess("the lag limit returns as soon as the standby lags by at most %v", t.getCaughtUpLag()), nil
}

// attachStandby adds a standby site, or replaces one that is lost.
func (t *transition) attachStandby(request *pb.ProcedureRequest) (*pb.Procedure, error) {
	if err := t.requirePrimary(); err != nil {
		return nil, err
	}
	members, err := wire.NewMembers(request.Nodes)
	if err != nil {
		return nil, err
	}
	site := members[0].Site
	for _, member := range members {
		if member.Site != site || site == t.state.Site {
			return nil, fmt.Errorf("node %d is in site %q, but all nodes must be in one site other than %q", member.Id, member.Site, t.state.Site)
		}
		if existing := t.state.FindMember(member.Id); existing.GetSite() == t.state.Site {
			return nil, fmt.Errorf("node %d is a member of site %q", member.Id, t.state.Site)
		}
	}
	if t.state.IsLimitEnforced() {
		return nil, errors.New("a standby is attached and the lag limit is in force: to replace it, run `plimsoll standby suspend` first")
	}
	if err := t.requireWaivableRestore(false); err != nil {
		return nil, err
	}
	excludeStandby := func(record *wire.ArbiterRecord) { record.IsLimitLifted, record.StandbyInstanceId = true, 0 }
	if err := t.authorizeChange(request, excludeStandby); err != nil {
		if _, needsOverride := errors.AsType[OverrideError](err); needsOverride {
			err = fmt.Errorf("%w to `plimsoll standby suspend` first", err)
		}
		return nil, err
	}
	t.replaceRemoteSite(members)
	t.acceptRestoredDisks()
	t.setLimit(wire.LimitState_LIMIT_FIRST_COPY, "the standby is taking its first copy")
	return newSuccess("site %q is the standby; the lag limit applies once it has taken its first copy", site), nil
}
