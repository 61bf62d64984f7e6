package failover

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestSwitchoverRequiresCommonHistory(t *testing.T) {
	for verdict, expectedText := range map[wire.HistoryCheck]string{
		wire.HistoryCheck_HISTORY_PENDING: "have not compared their history", wire.HistoryCheck_HISTORY_DIVERGED: "different histories",
	} {
		east, _ := newSites(t)
		east.historyCheck = verdict
		east.runBoth(time.Second)
		east.requireRole(wire.Role_ROLE_PRIMARY)
		east.requireRefusal(pb.ProcedureKind_SWITCHOVER, expectedText)
	}
}

func TestDivergenceDuringSwitchoverPreventsHandover(t *testing.T) {
	east, _ := newSites(t)
	east.start(pb.ProcedureKind_SWITCHOVER)
	east.historyCheck = wire.HistoryCheck_HISTORY_DIVERGED
	east.runBoth(2 * timing.SwitchoverTimeout)
	east.requireResult(pb.Procedure_FAILED)
	east.requireRole(wire.Role_ROLE_PRIMARY)
}

func TestFenceForLostHistoryLastsUntilPromotionAndBoundsNoLoss(t *testing.T) {
	east, west := newSites(t)
	east.historyCheck = wire.HistoryCheck_HISTORY_LOST
	east.runBoth(time.Second)
	east.historyCheck = wire.HistoryCheck_HISTORY_PROVEN
	east.runBoth(time.Second)
	east.requireRole(wire.Role_ROLE_FENCED_PRIMARY)
	west.start(pb.ProcedureKind_PROMOTE)
	east.runBoth(time.Second)
	if window := west.state.SiteProcedure.LossWindow; window.Bound != pb.LossWindow_LAG_LIMIT {
		t.Fatalf("the loss window is {%v}, expected one that does not rely on the fence", window)
	}
}

// A survivor whose recovery has ended cannot fetch what it turns out to lack.
func TestLossByEndedRecoveryStartsNoTimeline(t *testing.T) {
	east, _ := newSites(t)
	east.historyCheck = wire.HistoryCheck_HISTORY_LOST_BY_RECOVERY
	east.runBoth(2 * time.Second)
	east.requireRole(wire.Role_ROLE_FENCED_PRIMARY)
	east.requireRefusal(pb.ProcedureKind_PROMOTE, DetachAdvice)
}

func TestSplitFenceNamesOnlyCommandsThatApply(t *testing.T) {
	east, west := newSites(t)
	east.historyCheck = wire.HistoryCheck_HISTORY_SPLIT
	east.runBoth(time.Second)
	describeFence := func(members ...*wire.Member) string {
		state := east.state.CloneVT()
		state.Members = members
		return DescribeFence(state)
	}
	require.Contains(t, describeFence(), "; "+DetachAdvice)
	require.NotRegexp(t, "promote|rejoin", describeFence())

	standby := &wire.Member{Id: 4, Site: "west"}
	require.Contains(t, describeFence(standby), "; run `plimsoll promote --force --site west`, then `plimsoll rejoin --site east`")
	west.start(pb.ProcedureKind_PROMOTE)
	east.runBoth(time.Second)
	require.Contains(t, describeFence(standby), "; run `plimsoll rejoin --site east`")
	east.start(pb.ProcedureKind_REJOIN)
}
