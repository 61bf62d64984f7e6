package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// promoteBothSites commits key above the cut at which it then promotes west, so west's log has an entry for it.
// East is promoted afterwards, and keeps the commit. The link is cut until healLink.
func (s *simulation) promoteBothSites(p *process, key []byte) (healLink func()) {
	healStream := s.dropMessages(func(_, _ *machine, message wire.Message) bool {
		batch, isBatch := message.(*wire.ChangeBatch)
		return isBatch && kv.ShardID(batch.Shard) != kv.ShardOfKey(key, s.scenario.deployment.ShardCount)
	})
	s.requirePut(p, s.machines[0], key)
	p.sleep(time.Second)
	healLink = s.dropMessages(isBetweenSites)
	healStream()
	s.promoteWest(p)
	s.waitForCondition(p, "the entry in west", func() bool { return s.listMachines(west)[0].getStatus().GetPendingLostTransactionCount() == 1 })
	healLink()
	s.waitForCondition(p, "the fence of east", func() bool { return s.monitor.siteStates[east].Fence != nil })
	healLink = s.dropMessages(isBetweenSites)
	p.sleep(5 * time.Second)
	s.requireSuccess(p, s.machines[0], &pb.ProcedureRequest{Kind: pb.ProcedureKind_PROMOTE, Force: true, AllowUnreportedLoss: true})
	return healLink
}

// West is detached during its rejoin, while the commit that has merged the entry is still in a lost batch.
func TestDetachedSiblingHasEntryOnlyIfCommitIsNotLive(t *testing.T) {
	t.Parallel()
	for _, receivesCommit := range []bool{true, false} {
		require.NoError(t, checkWindowScript(siteShape{1, 1}, func(s *simulation, p *process) {
			key := s.findKeyOfFirstShard(paddingPrefix)
			healLink := s.promoteBothSites(p, key)
			s.dropMessages(func(_, _ *machine, message wire.Message) bool {
				return isMessageOfType[*wire.FetchLost](message) || !receivesCommit && isMessageOfType[*wire.ChangeBatch](message)
			})
			healLink()
			p.sleep(3 * time.Second)
			s.startProcedure(west, &pb.ProcedureRequest{Kind: pb.ProcedureKind_REJOIN})
			s.waitForCondition(p, "the rejoin", func() bool { return s.monitor.siteStates[west].Mode.Role == wire.Role_ROLE_STANDBY })
			p.sleep(5 * time.Second)
			d := s.detachDisks(s.copyDisks(p, s.listMachines(west), false))
			d.runProcess(func(p *process) {
				d.readState(p, &pb.CommitRequest{
					TransactionId: kv.NewTxnID(1, 0, 1).Append(nil), Mutations: []*pb.Mutation{newPut(key, nil)},
					ReadPoint: &pb.ReadPoint{Timeline: d.plan.PreviousTimelines[0].Id},
				})
			})
			entries := s.listEntriesOfKeys(d.final, key)
			if isLive := d.final.hasRow(key); isLive != receivesCommit || isLive == (len(entries) > 0) {
				s.fail("P8 export", "%q has a row: %t, and the entries %v under %+v", key, isLive, entries, d.plan)
			}
		}), "receivesCommit is %t", receivesCommit)
	}
}
