package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// checkRepeatedCommit sends a commit that the standby has again, after the primary has lost it and has lifted its lag limit.
func checkRepeatedCommit(diskKind string) error {
	return checkScriptAlone(Options{standbyShapes: []siteShape{{1, 1}}}, func(s *simulation, p *process) {
		machines, key := s.listMachines(east), formatKey(paddingPrefix, 0)
		backups := s.copyDisks(p, machines, false)
		begin := s.callUnrecorded(p, machines[0], &pb.Request{Begin: &pb.BeginRequest{}}).Begin
		request := &pb.Request{Commit: &pb.CommitRequest{
			TransactionId: begin.TransactionId, ReadPoint: &pb.ReadPoint{Timeline: begin.ReadPoint.Timeline}, Repeatable: true,
			Mutations: []*pb.Mutation{{Kind: pb.Mutation_ADD, Key: key, Amount: 1}},
		}}
		if response := s.callUnrecorded(p, machines[0], request.CloneVT()); response.GetCommit() == nil {
			s.fail("setup", "the first commit got {%v}", response)
		}
		p.sleep(time.Second)
		healLink := s.dropMessages(isBetweenSites)
		s.stopPrimary(p, false).survivor = west
		startFromBackups(machines, diskKind, backups)
		p.sleep(3 * time.Second)
		s.repeatProcedure(p, east, &pb.ProcedureRequest{Kind: pb.ProcedureKind_SUSPEND_STANDBY}, func(state *wire.SiteState) bool { return !state.IsLimitEnforced() })
		s.requirePut(p, machines[0], formatKey(paddingPrefix, 1))
		response := s.callUnrecorded(p, machines[0], request)
		healLink()
		s.requireFence(p)
		s.promoteSurvivor(p)
		if final := s.readConvergedState(p); !final.hasRow(key) {
			s.fail("P1 durability", "the standby has lost the commit")
		} else if entries := s.listEntriesOfKeys(final, key); len(entries) > 0 {
			s.fail("P8 export", "the commit is live, and has %d entries", len(entries))
		}
		if response.GetError().GetCode() != pb.Error_OUTCOME_UNKNOWN || !response.Error.Permanent {
			s.fail("P2 outcome", "the repeated commit got {%v}, expected a permanently unknown outcome", response)
		}
	})
}

func TestRestoredPrimaryCommitsNoEarlierID(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkRepeatedCommit(diskRestored))
}

// A primary that has not noticed its rollback must not commit the request again.
func TestRepeatedCommitAfterRollbackTakesEffectOnce(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkRepeatedCommit(diskRolledBack))
}
