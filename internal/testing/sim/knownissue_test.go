package sim

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/control"
	"github.com/jinhai-freight/plimsoll/internal/site/placement"
)

// checkScript runs script as the first phase of a deployment, and returns the violation.
func checkScript(options Options, script func(*simulation, *process)) error {
	if *tracesScripts {
		options.Log, options.LogsMessages = os.Stdout, *messages
	}
	if violation := runScript(options, script).Violation; violation != nil {
		return violation
	}
	return nil
}

// findDistantKeys returns two keys of the workload. Their shards have no node in common.
func (s *simulation) findDistantKeys() (keys [][]byte, shards []uint32) {
	state := control.NewInitialState(s.scenario.deployment, east)
	for tags := range tagCount * tagCount {
		keys = [][]byte{formatKey(flagPrefix, tags/tagCount), formatKey(flagPrefix, tags%tagCount)}
		shards = []uint32{uint32(kv.ShardOfKey(keys[0], len(state.Shards))), uint32(kv.ShardOfKey(keys[1], len(state.Shards)))}
		if otherNodes := placement.Subtract(state.Shards[shards[1]].Nodes, state.Shards[shards[0]].Nodes); len(otherNodes) == safeReplicaCount {
			return keys, shards
		}
	}
	return nil, nil
}

// rollBackBesideUndecidedShard rolls back the majority of one shard, which has shipped a commit that another shard still has
// in doubt. The operator keeps the standby's history. With losesHeartbeats, the running nodes hear only one rolled-back node.
func (s *simulation) rollBackBesideUndecidedShard(p *process, losesHeartbeats bool) {
	s.faults.clientsPausedUntil = time.Hour
	p.sleep(3 * time.Second)
	keys, shards := s.findDistantKeys()
	replicas := s.monitor.siteStates[east].Shards[shards[0]].Nodes
	majority, thirdNode := []*machine{s.machines[replicas[0]-1], s.machines[replicas[1]-1]}, s.machines[replicas[2]-1]
	backups := s.copyDisks(p, majority, false)
	allowResolution := s.dropMessages(func(_, _ *machine, message wire.Message) bool {
		decision, isDecision := message.(*wire.Decide)
		_, isQuery := message.(*wire.Query)
		return isQuery || isDecision && decision.Shard == shards[1]
	})
	writer := &client{sim: s, process: p, primarySite: east, fixedGateway: thirdNode}
	if !writer.commit(&pb.CommitRequest{Mutations: []*pb.Mutation{newPut(keys[0], nil), newPut(keys[1], nil)}}) {
		s.fail("setup", "the transaction did not commit")
	}
	p.sleep(500 * time.Millisecond)

	for _, id := range replicas {
		s.machines[id-1].crash(true)
	}
	// The primary does not fence itself while it gets only the other shard's acknowledgments from the standby.
	allowFence := s.dropMessages(func(from, to *machine, message wire.Message) bool {
		ack, isAck := message.(*wire.StreamAck)
		delaysFence := from.settings.Site == west && to.settings.Site == east && (!isAck || ack.Shard != shards[1])
		_, isHeartbeat := message.(*wire.Heartbeat)
		return delaysFence || losesHeartbeats && isHeartbeat && from == majority[1] && to != majority[0]
	})
	first := s.monitor.timelineOrder[0]
	s.recordHistoryLoss(&historyLoss{survivor: west, cut: first.cut, sequencerTerm: first.sequencerTerm, thirdNode: thirdNode})
	startFromBackups(majority, diskRolledBack, backups)
	allowResolution()
	p.sleep(4 * time.Second)
	allowFence()
	s.requireFence(p)
	thirdNode.start()
	s.promoteSurvivor(p)
	s.repeatProcedure(p, east, &pb.ProcedureRequest{Kind: pb.ProcedureKind_REJOIN}, func(state *wire.SiteState) bool {
		return state.Mode.Role.IsStandby() && len(state.Timelines) > 1
	})
	s.faults.clientsPausedUntil = 0
}

func TestStandbyStaysAtomicIfOneRolledBackNodeIsUnheard(t *testing.T) {
	runAtEachVersion(t, func(t *testing.T, deploymentVersion version.Deployment) {
		// The shard resolves the transaction before the fence only in some deployments.
		checkDeployments := func(losesHeartbeats bool) (err error) {
			options := Options{initialBinaryVersion: deploymentVersion, hasLargePrimary: true, standbyShapes: []siteShape{{1, 1}}}
			for count := 0; count < 4 && err == nil; options.Seed++ {
				s := newSimulation(options)
				s.createDeployment()
				if keys, _ := s.findDistantKeys(); keys != nil {
					err = checkScript(options, func(s *simulation, p *process) { s.rollBackBesideUndecidedShard(p, losesHeartbeats) })
					count++
				}
			}
			return err
		}
		require.NoError(t, checkDeployments(false))
		require.NoError(t, checkDeployments(true))
	})
}
