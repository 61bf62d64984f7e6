package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// The only replicas of a standby node return from when their site was the primary, with undecided prepares.
func TestStandbyCatchesUpFromOldPrimaryDiskWithPrepares(t *testing.T) {
	runOnDeployments(t, 6, siteShape{2, 1}, func(s *simulation, p *process) {
		switchOver := func(site string) {
			request := &pb.ProcedureRequest{Kind: pb.ProcedureKind_SWITCHOVER, Force: true}
			if procedure := s.runRequest(p, s.listMachines(site)[0], request); procedure.GetState() != pb.Procedure_SUCCEEDED {
				s.fail("procedure", "the switchover from site %s ended as {%v}", site, procedure)
			}
			p.sleep(3 * time.Second)
		}
		s.faults.hasChangedRoles = true
		switchOver(east)
		m, hasPrepare := s.listMachines(west)[1], false
		allowDecisions := s.dropMessages(func(_, to *machine, message wire.Message) bool {
			_, isVote := message.(*wire.Vote)
			decision, isDecision := message.(*wire.Decide)
			hasPrepare = hasPrepare || to == m && decision.GetCommitTimestamp() != 0
			return to == m && (isDecision || isVote)
		})
		for deadline := s.now + recoveryTimeout; !hasPrepare; p.sleep(time.Millisecond) {
			if s.now > deadline {
				s.fail("setup", "node %d has got no commit decision", m.settings.ID)
			}
		}
		loss := diskLoss{m, diskRolledBack, m.disk.clone()}
		allowDecisions()
		p.sleep(2 * time.Second)
		switchOver(west)
		s.faults.oldPrimaryDisk = m
		loss.replaceDisk()
		m.start()
		line := s.monitor.timelineOrder[len(s.monitor.timelineOrder)-1]
		restartEpoch := line.epochs[len(line.epochs)-1].epoch
		for deadline := s.now + recoveryTimeout; line.visibleCut.Epoch() <= restartEpoch; p.sleep(time.Millisecond) {
			if s.now > deadline {
				s.fail("catch-up", "the visible cut is %v, expected one after epoch %d", line.visibleCut, restartEpoch)
			}
		}
		// Every shard follows the primary again, so a further mismatch is a false divergence.
		s.faults.oldPrimaryDisk = nil
		p.sleep(time.Second)
	})
}

// A one-replica primary crashes with a cross-shard transaction in doubt, and one participant returns on a copy from before
// the switchover. That shard cannot know its vote, so the rejoin must export the other's prepare with an unknown outcome.
func TestRejoinExportsPrepareBesideCopyOfFormerStandby(t *testing.T) {
	t.Parallel()
	script := func(s *simulation, p *process) {
		intact, reverted := s.listMachines(west)[0], s.listMachines(west)[1]
		backups := s.copyDisks(p, []*machine{reverted}, false)
		p.sleep(time.Second)
		s.requireProcedure(p, s.machines[0], pb.ProcedureKind_SWITCHOVER)
		p.sleep(3 * time.Second)

		keysByNode := map[kv.NodeID][]byte{}
		for tag := 0; len(keysByNode) < 2; tag++ {
			key := formatKey(paddingPrefix, tag)
			keysByNode[kv.NodeID(s.monitor.siteStates[west].Shards[kv.ShardOfKey(key, s.scenario.deployment.ShardCount)].Nodes[0])] = key
		}
		preparedKey := keysByNode[intact.settings.ID]
		allowVotes := s.dropMessages(func(from, _ *machine, message wire.Message) bool {
			_, isVote := message.(*wire.Vote)
			return isVote && from == reverted
		})
		allowQueries := s.dropMessages(func(_, _ *machine, message wire.Message) bool {
			_, isQuery := message.(*wire.Query)
			return isQuery
		})
		commit := &pb.CommitRequest{Mutations: []*pb.Mutation{newPut(preparedKey, nil), newPut(keysByNode[reverted.settings.ID], nil)}}
		s.submitUnrecorded(intact, &pb.Request{Commit: commit}, func(*pb.Response) {})
		p.sleep(200 * time.Millisecond)
		intact.crash(true)
		for shard, placement := range s.monitor.siteStates[west].Shards {
			if placement.Nodes[0] == uint32(reverted.settings.ID) {
				s.faults.destroyedShards = append(s.faults.destroyedShards, uint32(shard))
			}
		}
		s.recordHistoryLoss(&historyLoss{survivor: east})
		startFromBackups([]*machine{reverted}, diskReverted, backups)
		allowVotes()
		allowQueries()
		intact.start()
		p.sleep(3 * time.Second)

		s.requireProcedure(p, s.machines[0], pb.ProcedureKind_PROMOTE)
		p.sleep(time.Second)
		s.requireProcedure(p, intact, pb.ProcedureKind_REJOIN)
		final := s.readConvergedState(p)
		if entries := s.listEntriesOfKeys(final, preparedKey); final.hasRow(preparedKey) || len(entries) != 1 || !entries[0].OutcomeUnknown {
			s.fail("P8 export", "the prepare has the entries %v, expected one with an unknown outcome and no live row", entries)
		}
	}
	require.NoError(t, checkSeeds(func(seed uint64) error {
		return checkScriptAlone(Options{Seed: seed, standbyShapes: []siteShape{{2, 1}}}, script)
	}))
}
