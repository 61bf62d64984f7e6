package failover

import (
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// advanceLimitReturn enforces a lifted limit once the standby has caught up, and has every durable commit that has not waited for it (D2).
//
// The sequencer first stops waiving the wait. The next epoch is then above all that it has waived, and the cut must reach it.
func (t *transition) advanceLimitReturn() {
	switch limitReturn := t.state.LimitReturn; {
	case !t.hasStandbyCaughtUp():
		t.cancelLimitReturn()
	case !t.state.Allows(version.V6):
		t.setLimit(wire.LimitState_LIMIT_ENFORCED, "")
	case limitReturn == nil:
		t.edit().LimitReturn = &wire.LimitReturn{}
	case limitReturn.Barrier == 0:
		if t.NextEpoch != 0 {
			t.edit().LimitReturn.Barrier = uint64(t.NextEpoch.Timestamp())
		}
	case uint64(t.Cut) >= limitReturn.Barrier:
		t.setLimit(wire.LimitState_LIMIT_ENFORCED, "")
	}
}

// cancelLimitReturn lets durable commits go on without the standby.
func (t *transition) cancelLimitReturn() {
	if t.state.LimitReturn != nil {
		t.edit().LimitReturn = nil
	}
}
