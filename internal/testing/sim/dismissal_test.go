package sim

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/reconcile"
)

// The scripts of this file call reconcile.Log, which does not wait for the standby. The Admin service
// leaves such changes only if the standby fails during the request, or in an earlier release.

// logSession runs the methods of the reconciliation log on one site.
type logSession struct {
	sim     *simulation
	process *process
	site    string
}

func (l logSession) open() (reconcile.Log, context.Context) {
	return l.sim.listMachines(l.site)[0].instance.openReconciliationLog(), newProcessContext(context.Background(), l.process)
}

// listEntries returns the entries of the log, with the purged ones, and fails unless there are expectedCount.
func (l logSession) listEntries(expectedCount int) []*pb.LostTransaction {
	l.process.sleep(5 * time.Second)
	log, ctx := l.open()
	page, err := log.List(ctx, &pb.ListLostTransactionsRequest{IncludePurged: true})
	if err != nil || len(page.Transactions) != expectedCount {
		l.sim.fail("P8 export", "site %s lists {%v} with the error %v, expected %d entries", l.site, page, err, expectedCount)
	}
	return page.Transactions
}

func (l logSession) dismissEntry(entry *pb.LostTransaction) {
	log, ctx := l.open()
	response, err := log.Settle(ctx, &pb.SettleLostTransactionsRequest{Ids: []string{entry.Id}, State: pb.LostTransaction_DISMISSED})
	if err != nil || response.Errors[0] != "" {
		l.sim.fail("P8 apply", "the dismissal has returned {%v} and the error %v", response, err)
	}
}

func (l logSession) rejoinOtherSite(site string) {
	l.sim.repeatProcedure(l.process, site, &pb.ProcedureRequest{Kind: pb.ProcedureKind_REJOIN}, func(state *wire.SiteState) bool { return state.Mode.Role.IsStandby() })
	l.process.sleep(10 * time.Second)
}

// promoteWithCommitsAboveCut commits to the second of two shards, and then to both. The first one holds the cut, so the standby has only the other's parts.
func (s *simulation) promoteWithCommitsAboveCut(p *process) (healLink func()) {
	keys := s.listKeysOfDifferentShards(paddingPrefix)
	healShard := s.dropMessages(func(from, to *machine, message wire.Message) bool {
		batch, isBatch := message.(*wire.ChangeBatch)
		return isBatch && batch.Shard == 0 && isBetweenSites(from, to, message)
	})
	p.sleep(200 * time.Millisecond)
	s.requirePut(p, s.machines[0], keys[1])
	s.requirePut(p, s.machines[0], keys...)
	p.sleep(time.Second)
	healLink = s.dropMessages(isBetweenSites)
	healShard()
	s.promoteWithoutLink(p)
	return healLink
}

func TestRejoinCompletesDismissedEntryAndLeavesPurgedOneEmpty(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkScriptAlone(Options{standbyShapes: []siteShape{{1, 1}}}, func(s *simulation, p *process) {
		healLink, session := s.promoteWithCommitsAboveCut(p), logSession{s, p, west}
		entries := session.listEntries(2)
		session.dismissEntry(entries[0])
		log, ctx := session.open()
		if response, err := log.Purge(ctx, &pb.PurgeLostTransactionsRequest{}); err != nil || response.PurgedCount != 1 || entries[1].Complete {
			s.fail("P8 apply", "the purge has returned {%v} and the error %v, beside the entry {%v}", response, err, entries[1])
		}
		session.dismissEntry(entries[1])
		healLink()
		session.rejoinOtherSite(east)
		if entries = session.listEntries(2); !entries[0].Purged || !entries[1].Complete || entries[1].State != pb.LostTransaction_DISMISSED {
			s.fail("P8 export", "the entries are %v, expected a purged one, and a dismissed one with both parts", entries)
		}
	}))
}

func TestUnconfirmedDismissalSurvivesItsLoss(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkScriptAlone(Options{standbyShapes: []siteShape{{1, 1}}}, func(s *simulation, p *process) {
		healLink, session := s.promoteWithCommitsAboveCut(p), logSession{s, p, west}
		healLink()
		session.rejoinOtherSite(east)
		entries := session.listEntries(2)
		healLink = s.dropMessages(isBetweenSites)
		session.dismissEntry(entries[0])
		s.requireProcedure(p, s.machines[0], pb.ProcedureKind_PROMOTE)
		healLink()
		session.site = east
		session.rejoinOtherSite(west)
		if entries = session.listEntries(2); entries[0].State != pb.LostTransaction_DISMISSED || entries[1].State != pb.LostTransaction_PENDING {
			s.fail("P8 apply", "the entries are %v, expected a dismissed and a pending one", entries)
		}
	}))
}

func TestDismissalOfLiveCommitLeavesNoEntry(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkScriptAlone(Options{standbyShapes: []siteShape{{1, 1}}}, func(s *simulation, p *process) {
		healLink, session := s.promoteWithCommitsAboveCut(p), logSession{s, p, west}
		for _, entry := range session.listEntries(2) {
			session.dismissEntry(entry)
		}
		// The old primary learns of the promotion, and fences itself.
		healLink()
		p.sleep(2 * time.Second)
		healLink = s.dropMessages(isBetweenSites)
		p.sleep(5 * time.Second)
		s.requireSuccess(p, s.machines[0], &pb.ProcedureRequest{Kind: pb.ProcedureKind_PROMOTE, Force: true, AllowUnreportedLoss: true})
		healLink()
		session.site = east
		session.rejoinOtherSite(west)
		session.listEntries(0)
	}))
}
