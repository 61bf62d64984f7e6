package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// checkExportOfUnsentPrepare recovers a shard that has prepared a transaction whose other prepare has never reached an intact shard.
func checkExportOfUnsentPrepare(dropsQueries, rejoins bool) error {
	var standby siteShape
	if rejoins {
		standby = siteShape{1, 1}
	}
	return checkScriptAlone(findOptionsWithDistantKeys(standby), func(s *simulation, p *process) {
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
		if rejoins {
			s.waitForEast(p, "the recovery", func(state *wire.SiteState) bool {
				s.orderRecovery(survivors, order)
				return state.Fence.GetHasRecoveredShards()
			})
			s.faults.historyLoss.survivor = west
			s.promoteSurvivor(p)
			s.startProcess(func(p *process) {
				p.sleep(10 * time.Second)
				heal()
			})
			s.rejoinEast(p)
		} else {
			// The queries are lost for as long as the first attempt runs.
			s.startProcess(func(p *process) {
				for s.monitor.siteStates[east].SiteProcedure.GetState() != pb.Procedure_FAILED {
					p.sleep(pollInterval)
				}
				dropsQueries = false
			})
			s.requireRecovery(p, survivors, order)
			heal()
		}
		s.startLostNodes(order)
		if entries := s.listEntriesOfKeys(s.readConvergedState(p), keys...); len(entries) > 0 {
			s.fail("P8 export", "a transaction on which an intact shard has never voted has an entry with outcome_unknown %t", entries[0].OutcomeUnknown)
		}
	})
}

func (s *simulation) rejoinEast(p *process) {
	s.repeatProcedure(p, east, &pb.ProcedureRequest{Kind: pb.ProcedureKind_REJOIN}, func(state *wire.SiteState) bool { return state.Mode.Role.IsStandby() })
}

func TestRecoveryExportsNoPrepareThatAnIntactShardLacks(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkExportOfUnsentPrepare(false, false))
	require.NoError(t, checkExportOfUnsentPrepare(true, false))
}

func TestRejoinExportsNoPrepareThatAnIntactShardLacks(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkExportOfUnsentPrepare(true, true))
}

// Only lost replicas have one of the votes, and the recovery takes longer than timing.OutcomeRetention.
func TestSlowRecoveryExportsPrepareOfIntactShard(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkScriptAlone(findOptionsWithDistantKeys(siteShape{}), func(s *simulation, p *process) {
		keys, shards := s.findDistantKeys()
		replicas := s.monitor.siteStates[east].Shards[shards[0]].Nodes
		lost, survivor := []*machine{s.machines[replicas[0]-1], s.machines[replicas[1]-1]}, s.machines[replicas[2]-1]
		call := func(request *pb.Request) *pb.Response {
			return awaitResult(p, time.Second, func(complete func(*pb.Response)) { s.submitUnrecorded(lost[0], request, complete) })
		}
		point := call(&pb.Request{Begin: &pb.BeginRequest{}}).GetBegin().GetReadPoint()
		// The watermark passes the epoch of the ID.
		p.sleep(time.Second)
		heal := s.dropMessages(func(_, to *machine, message wire.Message) bool {
			_, isDecision := message.(*wire.Decide)
			raft, isRaft := message.(*wire.Raft)
			return isDecision || isRaft && raft.Shard == shards[0] && to == survivor
		})
		if response := call(&pb.Request{Commit: &pb.CommitRequest{
			TransactionId: kv.NewTxnID(kv.Timestamp(point.Timestamp).Epoch(), 0, 1).Append(nil), ReadPoint: point,
			Mutations: []*pb.Mutation{newPut(keys[0], nil), newPut(keys[1], nil)},
		}}); response.GetCommit() == nil {
			s.fail("setup", "the commit returned {%v}", response)
		}
		order, survivors := s.wipeMachines(lost)
		s.recordHistoryLoss(&historyLoss{survivor: east})
		heal()
		earliestFork := s.now + timing.OutcomeRetention + 3*timing.GCThresholdInterval
		s.dropMessages(func(_, _ *machine, message wire.Message) bool {
			_, isFloors := message.(*wire.RollbackFloors)
			return isFloors && s.now < earliestFork
		})
		s.requireRecovery(p, survivors, order)
		s.startLostNodes(order)
		if entries := s.listEntriesOfKeys(s.readConvergedState(p), keys[1]); len(entries) != 1 {
			s.fail("P8 export", "the intact shard's part of an acknowledged commit has %d entries, expected 1", len(entries))
		}
	}))
}
