package failover

import (
	"strings"
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestPromotionDoesNotSucceedWithStaleShard(t *testing.T) {
	_, west := newSites(t)
	west.dropsInbound, west.silence = true, time.Minute
	west.start(promote)
	for !west.hasRole(wire.Role_ROLE_PRIMARY) {
		west.step()
	}
	west.shardMode = west.state.Mode
	observeStaleShard := func() Observation {
		observation := west.observe()
		observation.Shards.HasStaleBase = true
		return observation
	}
	for ; west.procedureTime <= timing.RoleChangeTimeout; west.procedureTime += stepTime {
		west.commitState(Advance(west.state, observeStaleShard()))
	}
	west.requireResult(pb.Procedure_FAILED)
	if _, _, err := Start(west.state, &pb.ProcedureRequest{Kind: promote, Force: true}, observeStaleShard()); err == nil || !strings.Contains(err.Error(), errStaleShard.Error()) {
		t.Fatalf("the repeated promotion returns %v, expected %v", err, errStaleShard)
	}
}
