package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// maxRestartTime bounds the time from a start to the end of its wait, if enough observers are reachable.
const maxRestartTime = time.Second

func isWaiting(m *machine) bool { return m.instance != nil && !m.instance.node.StartGate.IsOpen() }

func (s *simulation) requireStarted(p *process, machines ...*machine) {
	p.sleep(maxRestartTime)
	if index := slices.IndexFunc(machines, isWaiting); index >= 0 {
		s.fail("P3 restart", "node %d still waits: %v", machines[index].settings.ID, machines[index].getStatus().WaitingNodes)
	}
}

// requireAwaitedObservers requires the status of reporter to say that m waits for expected.
func (s *simulation) requireAwaitedObservers(reporter, m *machine, expected ...*machine) {
	var ids []uint32
	for _, observer := range expected {
		ids = append(ids, uint32(observer.settings.ID))
	}
	slices.Sort(ids)
	nodes := reporter.getStatus().WaitingNodes
	if !slices.ContainsFunc(nodes, func(node *pb.WaitingNode) bool {
		return kv.NodeID(node.Id) == m.settings.ID && slices.Equal(node.AwaitedObservers, ids)
	}) {
		s.fail("status", "node %d reports the waiting nodes %v, expected node %d to wait for %v", reporter.settings.ID, nodes, m.settings.ID, ids)
	}
}

func (s *simulation) listReplicasOfFirstShard() (replicas []*machine) {
	for _, id := range s.monitor.siteStates[east].Shards[0].Nodes {
		replicas = append(replicas, s.machines[id-1])
	}
	return replicas
}

func (s *simulation) requireLiveRow(p *process, key []byte) {
	if !s.readConvergedState(p).hasRow(key) {
		s.fail("P1 durability", "the acknowledged row %q is lost", key)
	}
}

func crashMachines(machines ...*machine) {
	for _, m := range machines {
		m.crash(true)
	}
}

func startMachines(machines ...*machine) {
	for _, m := range machines {
		m.start()
	}
}

// Any disks but one of each group are reverted, while that one is absent. All promises hold.
// An operator acts only where the manual requires the override for a restored control majority.
func TestRevertedDisks(t *testing.T) {
	options := Options{standbyShapes: []siteShape{{1, 1}, {2, 1}, {3, 3}}}
	runSeeds(t, options, (*simulation).revertDisksAmidFaults, 24, "noticed revert")
}

func (s *simulation) revertDisksAmidFaults(p *process) {
	p.sleep(3 * time.Second)
	machines := s.listMachines(east)
	s.random.Shuffle(len(machines), func(i, j int) { machines[i], machines[j] = machines[j], machines[i] })
	reverted := machines[1:drawElement(s, 2, 3)]
	backups := s.copyDisks(p, reverted, s.drawChance(0.5))
	p.sleep(timing.StampSyncInterval + s.drawDuration(500*time.Millisecond, 2*time.Second))
	if len(reverted) > 1 {
		// Otherwise the two could have the only copies of their last commit.
		reverted[1].crash(true)
		p.sleep(100 * time.Millisecond)
	}
	s.scheduleUndo(s.startAbsence(machines[0]))
	if s.drawChance(0.5) {
		s.cutLink()
	}
	for index, m := range reverted {
		diskLoss{m, diskReverted, backups[index]}.replaceDisk()
		s.scheduleUndo(m.start)
	}
	s.scenario.faultTime += s.now
	s.injectFaultsOf(p, s.drawFaultKinds(transientFaultKinds))
}

// Two replicas acknowledge a commit while the third is down. One of them stops, and the other starts with a disk from before the commit.
func TestRevertedDiskLosesNoCommit(t *testing.T) {
	t.Parallel()
	for _, standby := range []siteShape{{}, {1, 1}} {
		require.NoError(t, checkScriptAlone(Options{standbyShapes: []siteShape{standby}}, func(s *simulation, p *process) {
			replicas, key := s.listReplicasOfFirstShard(), s.findKeyOfFirstShard(paddingPrefix)
			crashMachines(replicas[1:]...)
			backups := s.copyDisks(p, replicas[1:2], false)
			startMachines(replicas...)
			p.sleep(2 * time.Second)
			replicas[2].crash(true)
			// The standby has no commit that would show the loss.
			allowBatches := s.dropMessages(func(_, _ *machine, message wire.Message) bool {
				return message.Kind() == (*wire.ChangeBatch)(nil).Kind()
			})
			s.requirePut(p, replicas[0], key)
			replicas[0].crash(true)
			startFromBackups(replicas[1:2], diskReverted, backups)
			replicas[2].start()
			if s.readsAsAbsent(p, replicas[2], key, 5*time.Second) {
				s.fail("P4 stale read", "the acknowledged row %q is absent", key)
			}
			allowBatches()
			replicas[0].start()
			s.requireLiveRow(p, key)
		}), "standby %v", standby)
	}
}

// The intact replica crashes before it learns that its last entry is committed, so Raft would let the other two overwrite it.
func TestOnlyUnappliedCommitSurvivesRolledBackMajority(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkSeeds(func(seed uint64) error {
		return checkScriptAlone(Options{Seed: seed, standbyShapes: []siteShape{{1, 1}}}, func(s *simulation, p *process) {
			replicas, key := s.listReplicasOfFirstShard(), s.findKeyOfFirstShard(paddingPrefix)
			healLink := s.dropMessages(isBetweenSites)
			backups := s.copyDisks(p, replicas[1:], false)
			s.requirePut(p, replicas[0], key)
			crashMachines(replicas...)
			startFromBackups(replicas[1:], diskReverted, backups)
			p.sleep(5 * time.Second)
			replicas[0].start()
			p.sleep(time.Second)
			healLink()
			s.requireLiveRow(p, key)
		})
	}))
}

// The third replica's history lease is still valid when the majority returns.
func TestFastRollbackStartsNoSecondHistory(t *testing.T) {
	t.Parallel()
	for _, kind := range absenceKinds {
		require.NoError(t, checkScriptAlone(Options{standbyShapes: []siteShape{{1, 1}}}, func(s *simulation, p *process) {
			replicas, key := s.listReplicasOfFirstShard(), s.findKeyOfFirstShard(paddingPrefix)
			backups := s.copyDisks(p, replicas[1:], false)
			p.sleep(time.Second)
			s.requirePut(p, replicas[0], key)
			endAbsence := s.startAbsenceOfKind(replicas[0], kind)
			startFromBackups(replicas[1:], diskReverted, backups)
			if s.readsAsAbsent(p, replicas[1], key, 3*timing.HistoryLeaseDuration) {
				s.fail("P4 stale read", "the acknowledged row %q is absent", key)
			}
			endAbsence()
			s.requireLiveRow(p, key)
		}), kind)
	}
}

// Shard 0 has moved off two nodes, whose disks are then reverted. They elect no leader in any term, so no replica has to be rebuilt.
func TestRevertedFormerMajorityElectsNoLeader(t *testing.T) {
	options := Options{hasLargePrimary: true, rereplicationDelay: time.Second, standbyShapes: []siteShape{{}, {1, 1}}}
	runSeeds(t, options, func(s *simulation, p *process) {
		majority, backups, replicaIDs := s.moveShardOffMajority(p)
		reconnect := s.dropMessages(func(from, to *machine, message wire.Message) bool {
			return slices.Contains(majority, from) != slices.Contains(majority, to) && (s.options.Seed%2 == 0 || !isBetweenSites(from, to, message))
		})
		s.dropMessages(func(from, _ *machine, message wire.Message) bool {
			if raft, _ := message.(*wire.Raft); raft.GetShard() == 0 && len(raft.GetEntries()) > 0 && slices.Contains(replicaIDs, raft.From) {
				s.fail("two quorums", "node %d leads shard 0 with its old replica in term %d", from.settings.ID, raft.Term)
			}
			return false
		})
		startFromBackups(majority, diskReverted, backups)
		p.sleep(3 * time.Second)
		reconnect()
		p.sleep(3 * time.Second)
	}, 8, "noticed revert")
}

func TestOneDeadNodeBlocksNoStart(t *testing.T) {
	t.Parallel()
	for name, options := range map[string]Options{
		"other site": {standbyShapes: []siteShape{{1, 1}, {2, 1}, {3, 3}}},
		"large site": {standbyShapes: []siteShape{{2, 1}}, hasLargePrimary: true},
		"witness":    {standbyShapes: []siteShape{{1, 1}, {2, 1}, {3, 3}}, hasWitness: true},
	} {
		require.NoError(t, checkSeeds(func(seed uint64) error {
			options.Seed = seed
			return checkScriptAlone(options, func(s *simulation, p *process) {
				if options.hasWitness {
					s.dropMessages(isBetweenSites)
				}
				for _, site := range []string{east, west} {
					machines := s.listMachines(site)
					dead, others := machines[0], machines[1:]
					dead.crash(false)
					for _, restarted := range [][]*machine{others[:min(len(others), 1)], others} {
						restartAfter(p, time.Second, restarted...)
						s.requireStarted(p, others...)
					}
					dead.start()
					s.requireStarted(p, dead)
				}
			})
		}), name)
	}
}

// Nobody who answers can tell this restart from one on a reverted disk, so the nodes wait until an operator decides.
func TestUnvouchedNodesWaitForOverride(t *testing.T) {
	t.Parallel()
	for _, standby := range []siteShape{{}, {1, 1}} {
		t.Run(fmt.Sprint(standby), func(t *testing.T) {
			require.NoError(t, checkScriptAlone(Options{standbyShapes: []siteShape{standby}}, func(s *simulation, p *process) {
				machines, key := s.listMachines(east), s.findKeyOfFirstShard(paddingPrefix)
				silent, restarted := slices.Concat(machines[:1], s.listMachines(west)), machines[1:]
				crashMachines(silent...)
				// The override applies to one start.
				for range 2 {
					restartAfter(p, time.Second, restarted...)
					s.runRequest(p, restarted[0], &pb.ProcedureRequest{Kind: pb.ProcedureKind_SUSPEND_STANDBY})
					s.runRequest(p, restarted[0], &pb.ProcedureRequest{Kind: pb.ProcedureKind_SUSPEND_STANDBY, AllowUnreportedLoss: true, DryRun: true})
					if s.readsAsAbsent(p, restarted[0], key, time.Second) {
						s.fail("unvouched node", "node %d has answered a read", restarted[0].settings.ID)
					}
					s.requireAwaitedObservers(restarted[0], restarted[0], silent...)
					s.requireAwaitedObservers(restarted[0], restarted[1], silent...)
					s.requireSuccess(p, restarted[0], &pb.ProcedureRequest{Kind: pb.ProcedureKind_SUSPEND_STANDBY, AllowUnreportedLoss: true})
					s.requirePut(p, restarted[1], formatKey(paddingPrefix, 0))
				}
			}))
		})
	}
}
