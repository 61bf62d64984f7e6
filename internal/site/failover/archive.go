package failover

import (
	"errors"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// discardCommitArchive makes every replica delete its archive. It needs nothing from the other site.
func (t *transition) discardCommitArchive(request *pb.ProcedureRequest) (*pb.Procedure, error) {
	if err := t.requirePrimary(); err != nil {
		return nil, err
	}
	switch {
	case t.state.LimitState == wire.LimitState_LIMIT_NO_STANDBY:
		return newSuccess("a site without a standby has no commit archive"), nil
	case t.state.IsLimitEnforced():
		return nil, errors.New("the lag limit is in force, so the site archives no commits; if the standby's lag stops writes, run `plimsoll standby suspend`")
	case !request.Force && !request.DryRun:
		return nil, errors.New("without the commit archive, a promotion's lost commits may be exported only as rows: pass --force")
	case !t.state.IsArchiveDiscarded():
		t.edit().DiscardedArchiveTimeline = t.state.Mode.Timeline
	}
	return newSuccess("the site deletes its commit archive, and keeps none until the lag limit returns; " +
		"if the other site is promoted before then, the lost commits may be exported only as rows, which `reconcile apply` refuses"), nil
}

// advanceArchive ends the effect of discardCommitArchive, so that the next suspension has an archive again.
func (t *transition) advanceArchive() {
	if t.state.DiscardedArchiveTimeline != 0 && (t.state.IsLimitEnforced() || !t.state.IsArchiveDiscarded()) {
		t.edit().DiscardedArchiveTimeline = 0
	}
}
