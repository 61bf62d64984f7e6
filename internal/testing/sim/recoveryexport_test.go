package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/testing/knownissue"
)

// checkExportOfUnsentPrepare recovers a shard that has prepared a transaction whose other prepare has never reached an intact shard.
func checkExportOfUnsentPrepare(dropsQueries bool) error {
	return checkScriptAlone(findOptionsWithDistantKeys(siteShape{}), func(s *simulation, p *process) {
		keys, shards := s.findDistantKeys()
		replicas := s.monitor.siteStates[east].Shards[shards[0]].Nodes
		isRecovering := false
		heal := s.dropMessages(func(_, _ *machine, message wire.Message) bool {
			switch message.(type) {
			case *wire.Prepare, *wire.Decide:
				return uint32(wire.GetShard(message)) == shards[1]
			case *wire.Query:
				return dropsQueries || !isRecovering
			}
			return false
		})
		writer := &client{sim: s, process: p, primarySite: east, fixedGateway: s.machines[replicas[0]-1]}
		if writer.commit(&pb.CommitRequest{Mutations: []*pb.Mutation{newPut(keys[0], nil), newPut(keys[1], nil)}}) {
			s.fail("setup", "the transaction has committed without the vote of shard %d", shards[1])
		}
		order, survivors := s.wipeMachines([]*machine{s.machines[replicas[0]-1], s.machines[replicas[1]-1]})
		s.recordHistoryLoss(&historyLoss{survivor: east})
		isRecovering = true
		s.requireRecovery(p, survivors, order)
		heal()
		s.startLostNodes(order)
		if entries := s.listEntriesOfKeys(s.readConvergedState(p), keys...); len(entries) > 0 {
			s.fail("P8 export", "a transaction on which an intact shard has never voted has an entry with outcome_unknown %t", entries[0].OutcomeUnknown)
		}
	})
}

func TestRecoveryExportsNoPrepareThatAnIntactShardLacks(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkExportOfUnsentPrepare(false))
	knownissue.RequireFailure(t, `^P8 export at .*: a transaction on which an intact shard has never voted has an entry with outcome_unknown true`,
		checkExportOfUnsentPrepare(true))
}
