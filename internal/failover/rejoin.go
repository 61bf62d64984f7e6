package failover

import (
	"errors"
	"fmt"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/kv"
	"github.com/jinhai-freight/plimsoll/internal/wire"
)

func (t *transition) startRejoin(*pb.ProcedureRequest) (*pb.Procedure, error) {
	if err := t.requireLink(); err != nil {
		return nil, err
	}
	relation, divergence := t.compareWithRemote()
	if t.getRole() == wire.Role_ROLE_STANDBY && relation == same {
		return newSuccess("site %q is already the standby", t.state.Site), nil
	}
	if err := t.requireLaterPrimary(); err != nil {
		return nil, err
	}
	procedure := t.beginProcedure(pb.ProcedureKind_REJOIN, fmt.Sprintf(
		"site %q moves its commits above timestamp %v to the reconciliation log and becomes the standby; its last commit is at %v",
		t.state.Site, divergence, t.Shards.LastCommit))
	procedure.ForkTimestamp = uint64(divergence)
	switch t.getRole() {
	case wire.Role_ROLE_PRIMARY:
		if relation == sibling {
			// This cause ends by itself if the other site rejoins first.
			t.fence(wire.Fence_SIBLING)
		} else {
			t.fence(wire.Fence_SUPERSEDED)
		}
	case wire.Role_ROLE_STANDBY:
		t.setRole(wire.Role_ROLE_FENCED_STANDBY)
	}
	return procedure, nil
}

func (t *transition) requireLaterPrimary() error {
	if relation, _ := t.compareWithRemote(); relation == same || relation == ancestor {
		return fmt.Errorf("site %q has the latest timeline, so there is nothing for it to rejoin", t.state.Site)
	}
	if !t.state.Remote.Role.IsPrimary() {
		return errors.New("the other site is not a primary")
	}
	return nil
}

func (t *transition) advanceRejoin() {
	switch {
	case t.getRole() == wire.Role_ROLE_STANDBY:
		isCaughtUp := t.Cut > kv.Timestamp(t.state.Mode.ForkTimestamp) && t.state.Remote.LimitState != wire.LimitState_LIMIT_CATCHING_UP
		if t.Shards.PendingCount == 0 && isCaughtUp {
			t.finishProcedure(pb.Procedure_SUCCEEDED, "site %q rolled back to timestamp %v, is the standby and has caught up",
				t.state.Site, kv.Timestamp(t.state.Mode.ForkTimestamp))
		}
	case t.requireLaterPrimary() != nil:
		t.finishProcedure(pb.Procedure_FAILED, "%v", t.requireLaterPrimary())
		if t.getRole() == wire.Role_ROLE_FENCED_STANDBY {
			t.setRole(wire.Role_ROLE_STANDBY)
		}
	case t.isDrained():
		t.followRemote()
	}
}
