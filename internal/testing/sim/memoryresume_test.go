package sim

import (
	"fmt"
	"os"
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

const (
	// memorySnapshotTime is when the primary's machines are saved with their memory and clocks.
	memorySnapshotTime = 3 * time.Second
	// The original primary runs for lostDuration after that. The resumed one passes its timestamps within overtakingDuration.
	lostDuration       = 700 * time.Millisecond
	overtakingDuration = 2 * lostDuration

	expectedFenceCountName = "expected fence"
)

// runMemoryResume runs one seed twice, so that both runs have the same primary at memorySnapshotTime. The first one
// continues with runOriginal. In the second one, the standby is stopped and gets the disks that the first has left.
// The histories of two runs cannot be replayed together, so runResumed makes its own assertions.
func runMemoryResume(t *testing.T, runOriginal func(*simulation, *process), runResumed func(s, original *simulation, p *process)) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			options := Options{Seed: seed, standbyShapes: []siteShape{{3, 1}}}
			if *tracesScripts {
				options.Log, options.LogsMessages = os.Stdout, *messages
			}
			runFromSnapshot := func(script func(*simulation, *process)) {
				const endOfScript = "end of script"
				result := runScript(options, func(s *simulation, p *process) {
					p.sleep(memorySnapshotTime)
					script(s, p)
					s.fail(endOfScript, "")
				})
				if check := result.Violation.Check; check != endOfScript && (check != "false divergence" || result.Counts[expectedFenceCountName] == 0) {
					t.Fatal(result.Violation)
				}
			}
			var original *simulation
			runFromSnapshot(func(s *simulation, p *process) {
				original = s
				runOriginal(s, p)
			})
			runFromSnapshot(func(s *simulation, p *process) {
				s.adoptStandbyDisks(original)
				runResumed(s, original, p)
			})
		})
	}
}

func (s *simulation) adoptStandbyDisks(original *simulation) {
	for _, m := range s.listMachines(west) {
		m.crash(false)
		m.disk = original.machines[m.settings.ID-1].disk.clone()
		m.disk.machine = m
	}
	s.network.proofs = original.network.proofs
}

func (s *simulation) startStandbyAfter(p *process, delay time.Duration) {
	p.sleep(delay)
	for _, m := range s.listMachines(west) {
		m.start()
	}
}

// startStandbyWithLateVectors starts the standby once the resumed primary has passed the timestamps of the lost history.
// It then delivers the digest vectors of that time, which only their digests keep the standby from matching.
func (s *simulation) startStandbyWithLateVectors(p *process) {
	var deliveries []func()
	stopRecording := s.dropMessages(func(from, to *machine, message wire.Message) bool {
		vector, isVector := message.(*wire.DigestVector)
		if isVector {
			vector = vector.CloneVT()
			deliveries = append(deliveries, func() { s.transmitMessage(from, to, vector) })
		}
		return isVector
	})
	s.startStandbyAfter(p, overtakingDuration)
	p.sleep(2 * time.Second)
	if stopRecording(); len(deliveries) == 0 {
		s.fail("setup", "the resumed primary has sent no digest vector")
	}
	for _, deliver := range deliveries {
		deliver()
	}
	p.sleep(2 * time.Second)
}

// findFirstLostCommit returns the lowest timestamp of a write that only original has.
func (s *simulation) findFirstLostCommit(original *simulation, isCandidate func(*transaction) bool) kv.Timestamp {
	isKept := map[kv.TxnID]bool{}
	for _, t := range s.history.transactionOrder {
		isKept[t.id] = true
	}
	for _, t := range sortCommits(original.history.transactionOrder) {
		if !isKept[t.id] && isCandidate(t) {
			return t.commitTimestamp
		}
	}
	s.fail("setup", "the resume has lost no suitable commit")
	return 0
}

// writesShard0 selects the transactions of which the standby gets a part in every test.
func (s *simulation) writesShard0(t *transaction) bool {
	for _, mutation := range t.request.Mutations {
		if kv.ShardOfKey(mutation.Key, s.scenario.deployment.ShardCount) == 0 {
			return true
		}
	}
	return false
}

// dropAcksExceptOfShard1 keeps the primary's shards, except for shard 1, from comparing their histories with the standby's.
func (s *simulation) dropAcksExceptOfShard1() (heal func()) {
	return s.dropMessages(func(_, _ *machine, message wire.Message) bool {
		ack, isAck := message.(*wire.StreamAck)
		return isAck && ack.Shard != 1
	})
}

// waitForLostHistoryFence ends the run, because the monitor knows only one history and reports that fence as a false divergence.
func (s *simulation) waitForLostHistoryFence(p *process) {
	s.counts[expectedFenceCountName]++
	s.waitForCondition(p, "the primary's fence", func() bool { return s.monitor.siteStates[east].Fence.GetCause() == wire.Fence_LOST_HISTORY })
}

// withholdShard1 lets the standby's other shards receive commits that its cut does not reach.
func withholdShard1(s *simulation, p *process) {
	s.dropMessages(func(_, _ *machine, message wire.Message) bool {
		batch, _ := message.(*wire.ChangeBatch)
		return batch.GetShard() == 1
	})
	p.sleep(lostDuration)
}

// The standby's shard 1 has a prefix of both histories, so none of its digests differs.
func TestCutSplitsNoTransactionOfResumedPrimary(t *testing.T) {
	runMemoryResume(t, withholdShard1, func(s, original *simulation, p *process) {
		allowAcks := s.dropAcksExceptOfShard1()
		s.startStandbyWithLateVectors(p)
		if cut, lost := s.monitor.timelineOrder[0].cut, s.findFirstLostCommit(original, s.writesShard0); cut >= lost {
			s.fail("P5 prefix", "the cut %v has the lost commit at %v on shard 0, and the resumed history on shard 1", cut, lost)
		}
		allowAcks()
		s.waitForLostHistoryFence(p)
	})
}

func TestForkSplitsNoTransactionOfResumedPrimary(t *testing.T) {
	runMemoryResume(t, withholdShard1, func(s, original *simulation, p *process) {
		s.dropAcksExceptOfShard1()
		s.startStandbyWithLateVectors(p)
		s.dropMessages(isBetweenSites)
		p.sleep(2 * time.Second)
		procedure := s.runProcedure(p, s.listMachines(west)[0], pb.ProcedureKind_PROMOTE)
		if lost := s.findFirstLostCommit(original, s.writesShard0); procedure.GetState() != pb.Procedure_SUCCEEDED || kv.Timestamp(procedure.ForkTimestamp) >= lost {
			s.fail("P7 fork", "the promotion ended as {%v}, expected a fork below the lost commit at %v", procedure, lost)
		}
	})
}

func TestCutOfLostHistoryConfirmsNoCommitOfResumedPrimary(t *testing.T) {
	runMemoryResume(t, func(_ *simulation, p *process) { p.sleep(lostDuration) }, func(s, original *simulation, p *process) {
		allowAcks := s.dropMessages(func(_, _ *machine, message wire.Message) bool {
			_, isAck := message.(*wire.StreamAck)
			return isAck
		})
		s.startStandbyWithLateVectors(p)
		lost := s.findFirstLostCommit(original, s.writesShard0)
		if confirmed := kv.Timestamp(s.machines[0].instance.node.Agent.GetProgress().Cut); confirmed >= lost {
			s.fail("P6 confirmation", "the confirmed cut %v includes the lost commit at %v", confirmed, lost)
		}
		allowAcks()
		s.waitForLostHistoryFence(p)
	})
}

// The cut was proven before shard 1 lost its disk, and the empty shard has no digest that could differ.
func TestResumedPrimaryFillsNoShardBelowTheCutOfLostHistory(t *testing.T) {
	runMemoryResume(t, func(_ *simulation, p *process) { p.sleep(lostDuration) }, func(s, original *simulation, p *process) {
		allowAcks := s.dropAcksExceptOfShard1()
		wiped := s.machines[s.monitor.siteStates[west].Shards[1].Nodes[0]-1]
		wiped.disk = newDisk(wiped)
		s.startStandbyAfter(p, overtakingDuration)
		lost, hasSubscribed := s.findFirstLostCommit(original, s.writesShard0), false
		s.dropMessages(func(from, _ *machine, message wire.Message) bool {
			if ack, _ := message.(*wire.StreamAck); from == wiped && ack.GetShard() == 1 {
				if hasSubscribed = true; kv.Timestamp(ack.Received) >= lost {
					s.fail("P5 prefix", "shard 1 has the resumed history up to %v, and shard 0 the lost commit at %v", kv.Timestamp(ack.Received), lost)
				}
			}
			return false
		})
		s.waitForCondition(p, "the empty shard's subscription", func() bool { return hasSubscribed })
		p.sleep(3 * time.Second)
		allowAcks()
		s.waitForLostHistoryFence(p)
	})
}

func promoteStandbyWithoutLink(s *simulation, p *process) {
	s.dropMessages(isBetweenSites)
	defer s.startWriter()()
	s.promoteAndWrite(p)
}

// Nothing tells a primary with a restored clock that time has passed, so it can only stop when the lease in its memory ends.
func TestResumedPrimaryServesAtMostItsRemainingLease(t *testing.T) {
	requireNoRead := func(s *simulation, p *process) {
		for _, m := range s.listMachines(east) {
			if response := s.callOnce(p, m, newFreshRead()); response.GetGet() != nil {
				s.fail("P4 stale read", "node %d has answered {%v} after the promotion", m.settings.ID, response)
			}
		}
	}
	t.Run("isolated", func(t *testing.T) {
		runMemoryResume(t, promoteStandbyWithoutLink, func(s, _ *simulation, p *process) {
			p.sleep(s.scenario.deployment.LagLimit.Duration)
			requireNoRead(s, p)
		})
	})
	t.Run("connected", func(t *testing.T) {
		runMemoryResume(t, promoteStandbyWithoutLink, func(s, _ *simulation, p *process) {
			s.startStandbyAfter(p, 0)
			s.waitForCondition(p, "the primary's fence", func() bool { return s.monitor.siteStates[east].Fence != nil })
			p.sleep(100 * time.Millisecond)
			requireNoRead(s, p)
		})
	})
}

// The primary has no digest at the position of a restored standby disk, because its archive starts at the confirmed cut.
func TestRefillWithoutDigestComparesAllRows(t *testing.T) {
	runOnDeployments(t, 2, siteShape{1, 1}, func(s *simulation, p *process) {
		m := s.listMachines(west)[0]
		passCheckpoints := func() {
			for range 2 * s.scenario.deployment.ShardCount {
				s.skipped += 2 * time.Minute
				p.sleep(time.Second)
			}
		}
		passCheckpoints()
		loss := diskLoss{m, diskRestored, m.disk.clone()}
		passCheckpoints()
		loss.replaceDisk()
		m.start()
		s.waitForMessage(p, "a refill without the primary's digest", func(message wire.Message) bool {
			response, _ := message.(*wire.DiffResponse)
			return response.GetWallTimes() != nil && response.History != nil && response.TargetEndDigest == 0
		})
	})
}

func isDigestVector(_, _ *machine, message wire.Message) bool {
	_, isVector := message.(*wire.DigestVector)
	return isVector
}

func TestCutAndForkStopWithoutDigestVectors(t *testing.T) {
	runTwoSiteScript(t, siteShape{2, 1}, func(s *simulation, p *process) {
		defer s.dropMessages(isDigestVector)()
		p.sleep(time.Second)
		timeline := s.monitor.timelineOrder[0]
		cut := timeline.cut
		p.sleep(2 * time.Second)
		if timeline.cut != cut {
			s.fail(missingProofCheck, "the cut has moved from %v to %v without a digest vector", cut, timeline.cut)
		}
		s.promoteWithoutLink(p)
		if fork := kv.Timestamp(s.monitor.siteStates[west].Mode.ForkTimestamp); fork != cut {
			s.fail(missingProofCheck, "the fork is at %v, expected the cut %v of the last digest vector", fork, cut)
		}
	})
}

func TestRefillsWithoutDigestVectorLeaveTheOldCut(t *testing.T) {
	runOnDeployments(t, 2, siteShape{2, 1}, func(s *simulation, p *process) {
		s.forceRefill(p)
		defer s.dropMessages(isDigestVector)()
		s.waitForMessage(p, "a refill", func(message wire.Message) bool {
			response, _ := message.(*wire.DiffResponse)
			return response.GetWallTimes() != nil
		})
		p.sleep(4 * time.Second)
		defer s.dropMessages(isBetweenSites)()
		p.sleep(2 * time.Second)
		s.promoteWithoutLink(p)
	})
}
