package failover

import (
	"fmt"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// awaitsFinalization reports whether the site runs below version.V4 although a node supports that.
// A new primary does not, because it chooses its version when it starts to serve.
func (t *transition) awaitsFinalization() bool {
	return !t.state.Allows(version.V4) && t.Nodes.HighestVersion >= version.V4 && !t.state.IsAwaitingStandby()
}

// requireFinalization refuses a request that can start a second history without the arbiter record and the timelines of version.V4.
func (t *transition) requireFinalization(request *pb.ProcedureRequest) error {
	if !t.awaitsFinalization() {
		return nil
	}
	step := t.describeUnsafeStep(request)
	if step == "" {
		return nil
	}
	err := fmt.Errorf("%s needs deployment version %d: start every remaining node with the new binary, run "+
		"`plimsoll upgrade finalize --site %s`, with --force if nodes are down, and repeat the command", step, version.V4, t.state.Site)
	if t.MayWait && t.requireLink() == nil {
		// The other site may be about to check restored disks, or to confirm its lag limit.
		return TransientError{err}
	}
	return err
}

// describeUnsafeStep returns "" if request is safe below version.V4.
func (t *transition) describeUnsafeStep(request *pb.ProcedureRequest) string {
	isSuspension, isPrimary := request.Kind == pb.ProcedureKind_SUSPEND_STANDBY, t.getRole() == wire.Role_ROLE_PRIMARY
	waivesRestore := isSuspension || request.Kind == pb.ProcedureKind_ATTACH_STANDBY
	switch {
	case isPrimary && waivesRestore && t.Shards.RestoredCount > 0 && t.hasUnwaivedRestore():
		// A client repeats a request whose outcome the disks have lost, and it commits again.
		return "serving from unchecked restored disks"
	case isPrimary && isSuspension && request.AllowUnreportedLoss && t.state.IsLimitEnforced():
		// The standby returns alone and is promoted, and this site restarts and serves beside it.
		return "lifting the lag limit without the standby"
	case t.getRole().IsStandby() && t.Cut == 0:
		// requirePromotable refuses at every version, so finalization would not help.
	case !isPrimary && request.Kind == pb.ProcedureKind_PROMOTE && t.computeLossWindow().Bound == pb.LossWindow_OPEN_ENDED:
		// A primary with a lifted limit needs no lease, so it keeps serving behind a partition.
		return "a promotion while the other site's lag limit may be lifted"
	}
	return ""
}
