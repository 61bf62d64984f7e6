package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/config"
)

// promoteBesideStalledVoter restarts a standby, requests its promotion, and stalls the log of the node at stalledIndex for stallTime.
// It returns the site's procedure one second later. That cannot succeed, because no shard reports a fenced mode.
func promoteBesideStalledVoter(t *testing.T, stalledIndex int, stallTime time.Duration) *pb.Procedure {
	s := newSite(t, config.Standby, 3)
	reportFor := func(duration time.Duration) {
		for range duration / (100 * time.Millisecond) {
			s.report(10, 10, nil)
		}
	}
	reportFor(time.Second)
	for _, n := range s.nodes {
		s.restart(n)
	}
	s.nodes[stalledIndex].isLogStalled = true
	reportFor(2 * time.Second)
	s.getLeader().agent.StartProcedure(&pb.ProcedureRequest{Kind: pb.ProcedureKind_PROMOTE, Force: true, AllowUnreportedLoss: true}, func(*pb.Procedure, error) {})
	reportFor(stallTime)
	s.nodes[stalledIndex].isLogStalled = stallTime >= timing.ProcedureReadinessTimeout
	reportFor(time.Second)
	return s.getLeader().agent.state.SiteProcedure
}

func TestPromotionOutlastsVoterThatSkipsTermsOnSlowDisk(t *testing.T) {
	for stalledIndex := range 3 {
		procedure := promoteBesideStalledVoter(t, stalledIndex, time.Second)
		require.Equal(t, pb.Procedure_RUNNING, procedure.GetState(), "node index %d: %v", stalledIndex, procedure)
	}
}

func TestPromotionStartsBesideVoterWhoseDiskStaysStalled(t *testing.T) {
	procedure := promoteBesideStalledVoter(t, 2, timing.ProcedureReadinessTimeout)
	require.Equal(t, pb.Procedure_RUNNING, procedure.GetState(), "%v", procedure)
}
