package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/failover"
)

// Two nodes lose their disks under load. The whole history is replayed, and each later commit must be exported except for the lost parts.
func TestRecoveryKeepsTransactionsWhole(t *testing.T) {
	for name, hasLargePrimary := range map[string]bool{"small": false, "large": true} {
		t.Run(name, func(t *testing.T) {
			options := Options{hasLargePrimary: hasLargePrimary, standbyShapes: []siteShape{{}, {1, 1}, {3, 3}}}
			runSeeds(t, options, (*simulation).loseMajority, 16, "rollback to one cut", "lost commit", "fetched commit page")
		})
	}
}

// splitReplicasOfFirstShard returns the node that leads shard 0 when all are up, and its followers.
func (s *simulation) splitReplicasOfFirstShard() (leader *machine, followers []*machine) {
	for _, id := range s.monitor.siteStates[east].Shards[0].Nodes {
		followers = append(followers, s.machines[id-1])
	}
	return followers[0], followers[1:]
}

// wipeMachines leaves machines down with empty disks. It returns the order that gives them up, and the other nodes.
func (s *simulation) wipeMachines(machines []*machine) (order *pb.ReformGroupsRequest, survivors []*machine) {
	order = &pb.ReformGroupsRequest{}
	for _, m := range machines {
		m.crash(true)
		diskLoss{machine: m, kind: diskWiped}.replaceDisk()
		order.LostNodes = append(order.LostNodes, uint32(m.settings.ID))
	}
	return order, s.listMembersExcept(machines)
}

func (s *simulation) startLostNodes(order *pb.ReformGroupsRequest) {
	for _, id := range order.LostNodes {
		s.machines[id-1].start()
	}
}

// recordLeaders adds the primary's nodes that act as leaders to leadersByShard, until stop is called.
func (s *simulation) recordLeaders() (leadersByShard map[uint32][]*machine, stop func()) {
	leadersByShard = map[uint32][]*machine{}
	return leadersByShard, s.dropMessages(func(from, _ *machine, message wire.Message) bool {
		raft, isRaft := message.(*wire.Raft)
		if isRaft && raftpb.MessageType(raft.Type) == raftpb.MsgApp && from.settings.Site == east && !slices.Contains(leadersByShard[raft.Shard], from) {
			leadersByShard[raft.Shard] = append(leadersByShard[raft.Shard], from)
		}
		return false
	})
}

func (s *simulation) retainLogs(site string, retainsLog bool) {
	for _, m := range s.listMachines(site) {
		m.retainsLog = retainsLog
	}
}

func (s *simulation) loseMajority(p *process) {
	// maxCommitIndexDelay bounds the time from the append of a vote until a follower has stored that it is committed, which it does with the next
	// close record. Both appends and an acknowledgement cross the network, and each append can wait for a running sync.
	maxCommitIndexDelay := timing.ActiveCloseInterval + timing.TickInterval + 3*s.scenario.siteLatency + 4*s.scenario.syncLatency
	s.faults.preparesByReplica, s.faults.uncommittedTailsByLeader = map[shardReplica][]observedPrepare{}, map[shardReplica]uncommittedTail{}
	leadersByShard, stopRecording := s.recordLeaders()
	s.retainLogs(west, s.drawChance(0.7))
	p.sleep(s.drawDuration(2*time.Second, 4*time.Second))
	leader, followers := s.splitReplicasOfFirstShard()
	replicas := append([]*machine{leader}, followers...)
	s.random.Shuffle(len(replicas), func(i, j int) { replicas[i], replicas[j] = replicas[j], replicas[i] })
	survivor, lost := replicas[0], replicas[1:]
	endAbsence, absenceKind, absenceStart := func() {}, "", s.now
	if s.drawChance(0.7) {
		absenceKind = drawElement(s, absenceKinds...)
		endAbsence = s.startAbsenceOfKind(survivor, absenceKind)
		p.sleep(s.drawDuration(0, 2*time.Second))
	}
	if s.drawChance(0.3) {
		s.blockDecisions()
		p.sleep(s.drawDuration(0, 300*time.Millisecond))
	}
	// These let the other shards merge commits that the survivor lacks into their tables.
	isLate := s.drawChance(0.3)
	order, survivors := s.wipeMachines(lost)
	s.faults.historyLoss, s.faults.hasChangedRoles = &historyLoss{survivor: east, isRecovery: true}, true
	for shard, group := range s.monitor.siteStates[east].Shards {
		if slices.Contains(group.Nodes, order.LostNodes[0]) && slices.Contains(group.Nodes, order.LostNodes[1]) {
			s.faults.destroyedShards = append(s.faults.destroyedShards, uint32(shard))
			tail := uncommittedTail{s.now - maxCommitIndexDelay, s.now}
			if absenceKind != "" && slices.Contains(group.Nodes, uint32(survivor.settings.ID)) {
				// Only a paused node receives the appends of its absence.
				if tail.start = absenceStart - maxCommitIndexDelay; absenceKind != "paused" {
					tail.end = absenceStart
				}
			}
			for _, m := range leadersByShard[uint32(shard)] {
				if replica := (shardReplica{m, uint32(shard)}); slices.Contains(lost, m) {
					s.faults.uncommittedTailsByLeader[replica] = tail
				} else {
					s.faults.survivingLeaders = append(s.faults.survivingLeaders, replica)
				}
			}
		}
	}
	stopRecording()
	endAbsence()
	if isLate {
		p.sleep(s.drawDuration(0, 12*time.Second))
	}
	if s.drawChance(0.5) {
		s.startLostNodes(order)
	}
	if s.drawChance(0.5) {
		crashes := s.startProcess(func(p *process) {
			p.sleep(s.drawDuration(time.Second, 3*time.Second))
			m := drawElement(s, survivors...)
			m.crash(s.drawChance(0.5))
			m.start()
		})
		defer crashes.stop()
	}
	procedure := s.runRecovery(p, survivors, order)
	s.startLostNodes(order)
	if procedure.State == pb.Procedure_SUCCEEDED {
		s.counts["rollback to one cut"]++
		return
	}
	if !s.checkRecoveryRefusal(procedure) {
		s.fail("procedure", "the recovery ended as {%v}", procedure)
	}
	s.counts["refused recovery"]++
	if !s.hasStandby() {
		s.finishWithDetachment(p, survivors)
	}
	s.faults.historyLoss.survivor = west
	s.promoteSurvivor(p)
}

// commitWithoutReplica commits a cross-shard transaction while a follower of shard 0 is down. The other two replicas then lose their disks.
func (s *simulation) commitWithoutReplica(p *process, checkpoints bool) (keys [][]byte, order *pb.ReformGroupsRequest, survivors []*machine) {
	leader, followers := s.splitReplicasOfFirstShard()
	keys = [][]byte{s.findKeyOfFirstShard(paddingPrefix)}
	for tag := 0; len(keys) == 1; tag++ {
		key := formatKey(paddingPrefix, tag)
		nodes := s.monitor.siteStates[east].Shards[kv.ShardOfKey(key, s.scenario.deployment.ShardCount)].Nodes
		if !slices.Contains(nodes, uint32(followers[0].settings.ID)) {
			keys = append(keys, key)
		}
	}
	followers[0].crash(true)
	s.requirePut(p, leader, keys...)
	for p.sleep(time.Second); checkpoints && s.skipped < 18*time.Minute; p.sleep(2 * time.Second) {
		s.skipped += 6 * time.Minute
	}
	order, survivors = s.wipeMachines([]*machine{leader, followers[1]})
	s.recordHistoryLoss(&historyLoss{survivor: east})
	followers[0].start()
	return keys, order, survivors
}

// findOptionsWithDistantKeys returns a large primary in which findDistantKeys succeeds.
func findOptionsWithDistantKeys(standby siteShape) Options {
	for options := (Options{hasLargePrimary: true, standbyShapes: []siteShape{standby}}); ; options.Seed++ {
		s := newSimulation(options)
		s.createDeployment()
		if keys, _ := s.findDistantKeys(); keys != nil {
			return options
		}
	}
}

func (final finalState) countRows(keys [][]byte) int {
	return len(slices.DeleteFunc(slices.Clone(keys), func(key []byte) bool { return !final.hasRow(key) }))
}

func (s *simulation) requireLiveWithoutEntry(final finalState, keys [][]byte) {
	if count := final.countRows(keys); count != len(keys) {
		s.fail("P2 atomicity", "%d of the rows %q exist", count, keys)
	}
	if entries := s.listEntriesOfKeys(final, keys...); len(entries) > 0 {
		s.fail("P8 export", "the live rows %q have the entries %v", keys, entries)
	}
}

func TestRecoveryFetchesTransactionThatTheSurvivorLacks(t *testing.T) {
	t.Parallel()
	for _, checkpoints := range []bool{false, true} {
		require.NoError(t, checkScriptAlone(findOptionsWithDistantKeys(siteShape{1, 1}), func(s *simulation, p *process) {
			s.retainLogs(west, true)
			keys, order, survivors := s.commitWithoutReplica(p, checkpoints)
			s.requireRecovery(p, survivors, order)
			s.startLostNodes(order)
			s.requireLiveWithoutEntry(s.readConvergedState(p), keys)
		}), "checkpoints: %t", checkpoints)
	}
}

// The standby has a shard without a leader, so it cannot be promoted.
func TestRecoveryFetchesFromUnpromotableStandby(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkScriptAlone(findOptionsWithDistantKeys(siteShape{3, 3}), func(s *simulation, p *process) {
		s.retainLogs(west, true)
		keys, order, survivors := s.commitWithoutReplica(p, false)
		intactShard := uint32(kv.ShardOfKey(keys[1], s.scenario.deployment.ShardCount))
		healShard := s.dropMessages(func(from, _ *machine, message wire.Message) bool {
			raft, isRaft := message.(*wire.Raft)
			return isRaft && raft.Shard == intactShard && from.settings.Site == west
		})
		leader := s.machines[s.listMachines(west)[0].getStatus().Shards[intactShard].Leader-1]
		leader.crash(true)
		leader.start()
		p.sleep(3 * time.Second)
		if procedure := s.requestPromotion(p, leader, true); procedure.GetState() != pb.Procedure_FAILED {
			s.fail("setup", "the promotion of the standby is {%v}, expected a refusal", procedure)
		}
		s.startProcess(func(p *process) {
			s.waitForEast(p, "the fork", func(state *wire.SiteState) bool { return len(state.Timelines) > 1 })
			healShard()
		})
		s.requireRecovery(p, survivors, order)
		s.startLostNodes(order)
		s.requireLiveWithoutEntry(s.readConvergedState(p), keys)
	}))
}

func (s *simulation) requireRecovery(p *process, survivors []*machine, order *pb.ReformGroupsRequest) {
	if procedure := s.runRecovery(p, survivors, order); procedure.State != pb.Procedure_SUCCEEDED {
		s.fail("procedure", "the recovery ended as {%v}", procedure)
	}
}

// The other shards have merged the transaction into their tables, and the survivor cannot fetch it.
func TestRecoveryRefusesToKeepPartialTransaction(t *testing.T) {
	t.Parallel()
	for name, standby := range map[string]siteShape{"the standby is promoted": {1, 1}, "without a standby": {}} {
		t.Run(name, func(t *testing.T) {
			require.NoError(t, checkScriptAlone(findOptionsWithDistantKeys(standby), func(s *simulation, p *process) {
				keys, order, survivors := s.commitWithoutReplica(p, true)
				s.faults.hasRefusedRecoveryFetch = true
				s.dropMessages(func(_, _ *machine, message wire.Message) bool {
					_, isPage := message.(*wire.RecoveryChanges)
					return isPage
				})
				if procedure := s.runRecovery(p, survivors, order); !s.checkRecoveryRefusal(procedure) || s.tryPut(p, survivors[0], keys[1]) {
					s.fail("P2 atomicity", "the site has continued after the procedure {%v}", procedure)
				}
				if s.startLostNodes(order); s.hasStandby() {
					s.faults.historyLoss.survivor = west
					s.promoteSurvivor(p)
					s.requireLiveWithoutEntry(s.readConvergedState(p), keys)
				}
			}))
		})
	}
}

// The standby may have any cut, and may yet be promoted there.
func TestRecoveryWaitsForSilentStandbyDespiteOverride(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkScriptAlone(Options{standbyShapes: []siteShape{{1, 1}}}, func(s *simulation, p *process) {
		healLink := s.dropMessages(isBetweenSites)
		order, survivors := s.wipeMachines(s.machines[:2])
		s.recordHistoryLoss(&historyLoss{survivor: east})
		order.AllowUnreportedLoss = true
		p.sleep(2 * time.Second)
		s.requireOrderRefusal(p, survivors, order, failover.DetachAdvice)
		healLink()
		s.requireRecovery(p, survivors, order)
		s.requirePut(p, survivors[0], s.findKeyOfFirstShard(paddingPrefix))
		if state := s.monitor.siteStates[east]; !state.IsLimitEnforced() {
			s.fail("P6 lag", "the recovery has lifted the lag limit: {%v}", state)
		}
	}))
}

// requireOrderRefusal repeats order for 3 s. Each of survivors must refuse it with expectedText, and re-form nothing.
func (s *simulation) requireOrderRefusal(p *process, survivors []*machine, order *pb.ReformGroupsRequest, expectedText string) {
	for range 3 {
		refusalCount := 0
		s.sendRecoveryOrder(survivors, order, func(_ *machine, err error) {
			if strings.Contains(err.Error(), expectedText) {
				refusalCount++
			}
		})
		if p.sleep(time.Second); refusalCount != len(survivors) || s.monitor.siteStates[east].Fence != nil {
			s.fail("procedure", "%d of %d nodes have refused {%v} with %q", refusalCount, len(survivors), order, expectedText)
		}
	}
}

// The survivor's state says that the site runs alone, but the standby has returned and confirmed a commit since.
func TestRecoveryDistrustsLiftedLimitOfSurvivor(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkScriptAlone(Options{standbyShapes: []siteShape{{1, 1}}}, func(s *simulation, p *process) {
		s.retainLogs(west, true)
		keys, standby := [][]byte{s.findKeyOfFirstShard(paddingPrefix)}, s.listMachines(west)[0]
		standby.crash(true)
		p.sleep(2 * time.Second)
		s.runRequest(p, s.machines[0], &pb.ProcedureRequest{Kind: pb.ProcedureKind_SUSPEND_STANDBY, AllowUnreportedLoss: true})
		p.sleep(2 * time.Second)
		s.machines[2].crash(true)
		standby.start()
		s.requirePut(p, s.machines[0], keys...)
		p.sleep(3 * time.Second)
		standby.crash(true)
		order, survivors := s.wipeMachines(s.machines[:2])
		s.recordHistoryLoss(&historyLoss{survivor: east})
		s.machines[2].start()
		order.AllowUnreportedLoss = true
		s.orderRecovery(survivors, order)
		p.sleep(4 * time.Second)
		s.requireOrderRefusal(p, survivors, order, failover.DetachAdvice)
		standby.start()
		s.requireRecovery(p, survivors, order)
		s.startLostNodes(order)
		s.requireLiveWithoutEntry(s.readConvergedState(p), keys)
	}))
}

// The nodes that the order gives up are only cut off from the survivors, and serve as a majority.
func TestRecoveryOfRunningMajorityLeavesOneHistory(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		standby                    siteShape
		reachesStandby, hasWitness bool
	}{
		"no arbiter":            {},
		"beside the standby":    {standby: siteShape{1, 1}, reachesStandby: true},
		"with only their lease": {standby: siteShape{1, 1}},
		"beside the witness":    {standby: siteShape{1, 1}, hasWitness: true},
	} {
		require.NoError(t, checkScriptAlone(Options{standbyShapes: []siteShape{test.standby}, hasWitness: test.hasWitness}, func(s *simulation, p *process) {
			leader, followers := s.splitReplicasOfFirstShard()
			lost, key := []*machine{leader, followers[0]}, s.findKeyOfFirstShard(paddingPrefix)
			survivors := s.listMembersExcept(lost)
			s.dropMessages(func(from, to *machine, message wire.Message) bool {
				_, isHeartbeat := message.(*wire.CrossSiteHeartbeat)
				isWithinSite := from.settings.Site == to.settings.Site
				return slices.Contains(lost, from) != slices.Contains(lost, to) && (isWithinSite || isHeartbeat && !test.reachesStandby)
			})
			s.recordHistoryLoss(&historyLoss{survivor: east, isSplit: true})
			p.sleep(time.Second)
			order := &pb.ReformGroupsRequest{LostNodes: []uint32{uint32(lost[0].settings.ID), uint32(lost[1].settings.ID)}}
			if !s.hasStandby() {
				s.requireOrderRefusal(p, survivors, order, "--allow-unreported-loss")
				return
			}
			s.startProcess(func(p *process) { s.requireRecovery(p, survivors, order) })
			if !s.tryPut(p, survivors[0], key) {
				s.requirePut(p, survivors[0], key)
			}
			if s.readsAsAbsent(p, lost[0], key, 5*time.Second) || order.AllowUnreportedLoss {
				s.fail("P4 stale read", "a given-up node reports the acknowledged row %q as absent, or the order {%v} needed the override", key, order)
			}
		}), name)
	}
}

// A partition right after an order that names running voters must not let the minority use it.
func TestOrderOmitsRunningVoters(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkScriptAlone(Options{standbyShapes: []siteShape{{}}}, func(s *simulation, p *process) {
		leader, followers := s.splitReplicasOfFirstShard()
		s.orderRecovery([]*machine{leader}, &pb.ReformGroupsRequest{
			LostNodes: []uint32{uint32(followers[0].settings.ID), uint32(followers[1].settings.ID)}, AllowUnreportedLoss: true,
		})
		p.sleep(10 * time.Millisecond)
		s.isolateMachine(leader)
		// The monitor fails the run at the fence of a recovery.
		p.sleep(15 * time.Second)
		s.requirePut(p, followers[0], s.findKeyOfFirstShard(paddingPrefix))
	}))
}

// readsAsAbsent reports whether m ever answers within duration that key does not exist.
func (s *simulation) readsAsAbsent(p *process, m *machine, key []byte, duration time.Duration) bool {
	for deadline := s.now + duration; s.now < deadline; p.sleep(pollInterval) {
		response := awaitResult(p, clientTimeout, func(complete func(*pb.Response)) {
			s.submitUnrecorded(m, &pb.Request{Get: &pb.GetRequest{Keys: [][]byte{key}}}, complete)
		})
		if read := response.GetGet(); read != nil && !read.Values[0].Found {
			return true
		}
	}
	return false
}

// The replicas of one shard are rolled back past a cross-shard commit, and the operator tries to keep the primary's history.
func TestPrimaryThatHasLostHistoryIsNotPromoted(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkScriptAlone(findOptionsWithDistantKeys(siteShape{1, 1}), func(s *simulation, p *process) {
		flags, shards := s.findDistantKeys()
		// readFinalState overwrites the flags.
		keys := [][]byte{append([]byte(paddingPrefix), flags[0]...), append([]byte(paddingPrefix), flags[1]...)}
		var replicas []*machine
		for _, id := range s.monitor.siteStates[east].Shards[shards[0]].Nodes {
			replicas = append(replicas, s.machines[id-1])
		}
		backups := s.copyDisks(p, replicas, false)
		s.requirePut(p, replicas[0], keys...)
		p.sleep(time.Second)
		for _, m := range s.listMachines(east) {
			m.crash(true)
		}
		first := s.monitor.timelineOrder[0]
		s.recordHistoryLoss(&historyLoss{survivor: east, cut: first.cut, sequencerTerm: first.sequencerTerm})
		startFromBackups(replicas, diskRolledBack, backups)
		for _, m := range s.listMachines(east) {
			m.start()
		}
		s.requireFence(p)
		if procedure := s.requestPromotion(p, replicas[0], true); !strings.Contains(procedure.GetMessage(), failover.DetachAdvice) {
			s.fail("procedure", "the promotion of the primary is {%v}, expected a refusal", procedure)
		}
		s.faults.historyLoss.survivor = west
		s.promoteSurvivor(p)
		s.requireLiveWithoutEntry(s.readConvergedState(p), keys)
	}))
}

// checkReturnOfLostNodes starts two nodes that `node recover` has given up with disks of diskKind, and reads from them.
// They reach the survivors for contactTime after their start, and never afterwards.
func checkReturnOfLostNodes(standby siteShape, contactTime time.Duration, diskKind string) error {
	return checkScriptAlone(Options{standbyShapes: []siteShape{standby}}, func(s *simulation, p *process) {
		lost, key := s.machines[:2], s.findKeyOfFirstShard(paddingPrefix)
		for _, m := range lost {
			m.crash(true)
		}
		backups := s.copyDisks(p, lost, false)
		order, survivors := s.wipeMachines(lost)
		s.recordHistoryLoss(&historyLoss{survivor: east, isSplit: true})
		s.runRecovery(p, survivors, order)
		s.requirePut(p, survivors[0], key)
		partitionTime := s.now + contactTime
		s.dropMessages(func(from, to *machine, message wire.Message) bool {
			return s.now >= partitionTime && !isBetweenSites(from, to, message) && slices.Contains(lost, from) != slices.Contains(lost, to)
		})
		startFromBackups(lost, diskKind, backups)
		if s.readsAsAbsent(p, lost[0], key, 15*time.Second) {
			s.fail("P4 stale read", "a lost node reports the acknowledged row %q as absent", key)
		}
	})
}

func TestLostNodesWithOldDisksServeNoStaleRead(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkReturnOfLostNodes(siteShape{}, time.Hour, diskRolledBack), "beside the survivors")
	require.NoError(t, checkReturnOfLostNodes(siteShape{}, time.Second, diskRolledBack), "after a second with the survivors")
	require.NoError(t, checkReturnOfLostNodes(siteShape{1, 1}, 0, diskRolledBack), "beside the standby alone")
	require.NoError(t, checkReturnOfLostNodes(siteShape{}, 0, diskWiped), "with empty disks and no witness")
}

// The two nodes wait for an observer, whose answer shows the recovery.
func TestLostNodesWithoutAnyWitnessServeNoStaleRead(t *testing.T) {
	t.Parallel()
	for _, contactMs := range []time.Duration{0, 10, 20, 40, 60, 80, 160} {
		require.NoError(t, checkReturnOfLostNodes(siteShape{}, contactMs*time.Millisecond, diskReverted), "after %d ms with the survivors", contactMs)
	}
}

// The leader of a shard logs a commit that reaches no follower, and its successor reports an abort. The control loses that leader's disk instead.
// A cross-shard commit stays in doubt on its other shard until the recovery, so that shard queries the survivor.
func TestRecoveryExportsNoAbortedTransactionAsCommitted(t *testing.T) {
	t.Parallel()
	checkExport := func(doesLeaderSurvive, isCrossShard bool) error {
		return checkScriptAlone(Options{standbyShapes: []siteShape{{}}}, func(s *simulation, p *process) {
			leader, lost := s.splitReplicasOfFirstShard()
			key := s.findKeyOfFirstShard(paddingPrefix)
			call := func(m *machine, request *pb.Request) *pb.Response {
				return awaitResult(p, 5*time.Second, func(complete func(*pb.Response)) { s.submitUnrecorded(m, request, complete) })
			}
			point := call(leader, &pb.Request{Begin: &pb.BeginRequest{}}).GetBegin().GetReadPoint()
			commit := &pb.CommitRequest{
				TransactionId: kv.NewTxnID(kv.Timestamp(point.Timestamp).Epoch(), 0, 1).Append(nil), ReadPoint: point, Mutations: []*pb.Mutation{newPut(key, nil)},
			}
			for tag := 0; isCrossShard && len(commit.Mutations) == 1; tag++ {
				if other := formatKey(paddingPrefix, tag); kv.ShardOfKey(other, s.scenario.deployment.ShardCount) != 0 {
					commit.Mutations = append(commit.Mutations, newPut(other, nil))
				}
			}
			healLog := s.dropMessages(func(from, _ *machine, message wire.Message) bool {
				raft, isRaft := message.(*wire.Raft)
				return isRaft && raft.Shard == 0 && from == leader
			})
			healQueries := s.dropMessages(func(_, _ *machine, message wire.Message) bool {
				_, isQuery := message.(*wire.Query)
				return isQuery && isCrossShard
			})
			s.submitUnrecorded(leader, &pb.Request{Commit: commit}, func(*pb.Response) {})
			p.sleep(100 * time.Millisecond)
			leader.crash(true)
			healLog()
			p.sleep(2 * time.Second)
			if !isCrossShard {
				if response := call(lost[0], &pb.Request{Resolve: &pb.ResolveRequest{Request: commit}}); response.GetResolve() == nil || response.Resolve.SizeVT() != 0 {
					s.fail("setup", "Resolve returned {%v}, expected an abort", response)
				}
			}
			if !doesLeaderSurvive {
				lost[0] = leader
			}
			order, survivors := s.wipeMachines(lost)
			s.recordHistoryLoss(&historyLoss{survivor: east})
			healQueries()
			leader.start()
			s.runRecovery(p, survivors, order)
			s.startLostNodes(order)
			final := s.readConvergedState(p)
			entries := s.listEntriesOfKeys(final, key)
			if final.hasRow(key) || slices.ContainsFunc(entries, (*pb.LostTransaction).GetComplete) {
				s.fail("P2 outcome", "a transaction that was reported as aborted is live or has a complete entry")
			}
			if doesLeaderSurvive && (len(entries) != 1 || !entries[0].OutcomeUnknown) {
				s.fail("P8 export", "the survivor's vote has the entries %v, expected one with an unknown outcome", entries)
			}
		})
	}
	require.NoError(t, checkExport(false, false))
	require.NoError(t, checkExport(true, false))
	require.NoError(t, checkExport(true, true))
}
