package sim

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/gateway"
	"github.com/jinhai-freight/plimsoll/internal/gateway/feed"
	"github.com/jinhai-freight/plimsoll/internal/testing/knownissue"
)

// checkScriptAlone is checkScript without the workload's clients and the final phases, for a script that makes its own check.
func checkScriptAlone(options Options, script func(*simulation, *process)) error {
	return checkScript(options, func(s *simulation, p *process) {
		s.faults.clientsPausedUntil = math.MaxInt64
		p.sleep(3 * time.Second)
		script(s, p)
		panic(endOfScript)
	})
}

// checkSeeds returns the first failure of check among the seeds 0 to 3, for a bug that does not show in every deployment.
func checkSeeds(check func(seed uint64) error) error { return findFirstFailure(4, check) }

// searchSeeds is checkSeeds for an expected failure. Any commit changes the schedules, and may hide the bug from the first seeds.
func searchSeeds(check func(seed uint64) error) error { return findFirstFailure(64, check) }

func findFirstFailure(seedCount uint64, check func(seed uint64) error) (err error) {
	for seed := uint64(0); seed < seedCount && err == nil; seed++ {
		err = check(seed)
	}
	return err
}

// tryPut repeats a transaction that puts keys through m, and reports whether it is acknowledged within 10 s.
func (s *simulation) tryPut(p *process, m *machine, keys ...[]byte) bool {
	for deadline := s.now + 10*time.Second; s.now < deadline; p.sleep(pollInterval) {
		request := &pb.CommitRequest{}
		for _, key := range keys {
			request.Mutations = append(request.Mutations, newPut(key, nil))
		}
		if (&client{sim: s, process: p, fixedGateway: m, primarySite: m.settings.Site}).commit(request) {
			return true
		}
	}
	return false
}

func (s *simulation) requirePut(p *process, m *machine, keys ...[]byte) {
	if !s.tryPut(p, m, keys...) {
		s.fail("setup", "node %d has not acknowledged a put of %q", m.settings.ID, keys)
	}
}

// findKeyOfFirstShard returns a key whose hash tag has one byte, so that its marker is on the same shard.
func (s *simulation) findKeyOfFirstShard(prefix string) []byte {
	for tag := '0'; ; tag++ {
		if key := fmt.Appendf(nil, "%s{%c}", prefix, tag); kv.ShardOfKey(key, s.scenario.deployment.ShardCount) == 0 {
			return key
		}
	}
}

// readConvergedState follows the runbook until the sites have converged, and returns their data.
func (s *simulation) readConvergedState(p *process) finalState {
	s.healFaults()
	s.waitForRoles(p)
	return s.readFinalState(p)
}

func (final finalState) hasRow(key []byte) bool {
	return slices.ContainsFunc(final.rows, func(row *pb.Row) bool { return slices.Equal(row.Key, key) })
}

// listEntriesOfKeys returns the entries of the reconciliation log that write any of keys.
func (s *simulation) listEntriesOfKeys(final finalState, keys ...[]byte) []*pb.LostTransaction {
	return slices.DeleteFunc(s.decodeEntries(final), func(entry *pb.LostTransaction) bool {
		return !slices.ContainsFunc(entry.Mutations, func(mutation *pb.Mutation) bool {
			return slices.ContainsFunc(keys, func(key []byte) bool { return slices.Equal(key, mutation.Key) })
		})
	})
}

// checkExportAfterStandbyRestore gives the standby a disk of diskKind that lacks a transaction, and tries to promote it.
// Unless isConfirmed, it has never confirmed that transaction, so the primary cannot merge it into its tables.
func checkExportAfterStandbyRestore(diskKind string, isConfirmed, retainsLog bool) error {
	return checkScriptAlone(Options{standbyShapes: []siteShape{{1, 1}}}, func(s *simulation, p *process) {
		for _, m := range s.listMachines(east) {
			m.retainsLog = retainsLog
		}
		keys, standby := [][]byte{formatKey(paddingPrefix, 0), formatKey(paddingPrefix, 1)}, s.listMachines(west)
		backups := s.copyDisks(p, standby, false)
		isLinkCut := !isConfirmed
		healLink := s.dropMessages(func(from, to *machine, message wire.Message) bool {
			return isLinkCut && isBetweenSites(from, to, message)
		})
		s.requirePut(p, s.machines[0], keys...)
		for range 3 {
			p.sleep(2 * time.Second)
			s.skipped += 6 * time.Minute
		}
		isLinkCut = true
		p.sleep(2 * time.Second)
		startFromBackups(standby, diskKind, backups)
		if p.sleep(3 * time.Second); diskKind == diskRestored {
			s.requireDetachAdvice(p, standby[0])
			healLink()
			p.sleep(10 * time.Second)
			s.promoteWithoutLink(p)
			s.requireLiveWithoutEntry(s.readConvergedState(p), keys)
			return
		}
		s.faults.hasUndetectableStandbyRevert = true
		s.promoteWithoutLink(p)
		healLink()
		entries := s.listEntriesOfKeys(s.readConvergedState(p), keys...)
		if isConfirmed && !retainsLog {
			if len(entries) != len(keys) || slices.ContainsFunc(entries, (*pb.LostTransaction).GetComplete) {
				s.fail("P8 export", "the entries are %v, expected an incomplete one for each of the rows %q", entries, keys)
			}
		}
		if entryCount := len(entries); entryCount != 1 || !entries[0].Complete {
			s.fail("P8 export", "the transaction has %d entries, of which %d are incomplete", entryCount, len(slices.DeleteFunc(entries, (*pb.LostTransaction).GetComplete)))
		}
	})
}

func TestCommitLostWithStandbyDiskIsExportedWhole(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkExportAfterStandbyRestore(diskRolledBack, true, true))
}

// The primary's nodes delete their logs behind each checkpoint, so only their tables have the transaction.
func TestRestoredStandbyIsPromotedOnlyAfterItsRecheck(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkExportAfterStandbyRestore(diskRestored, true, false))
}

// No export could be right for every history that leaves those tables. See journal/confirmed-cut.md.
func TestUndetectableStandbyRevertExportsRows(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkExportAfterStandbyRestore(diskRolledBack, false, false))
	knownissue.RequireFailure(t, "^P8 export at .*has 2 entries, of which 2 are incomplete", checkExportAfterStandbyRestore(diskRolledBack, true, false))
}

// submitUnrecorded runs request on m's gateway, and leaves it out of the history's checks.
func (s *simulation) submitUnrecorded(m *machine, request *pb.Request, reply gateway.SinkFunc) {
	g := m.instance.node.Gateway
	m.instance.loops[actor.Gateway].Post(func() { g.Submit(g.NewCall(request, reply, gateway.CallOptions{})) })
}

// checkChoiceOfMajority rolls two nodes back to before their shard's move. The operator promotes the suspended standby, as the runbook
// describes. The row that write commits must then be live or exported. write must call rollBack, which crashes the site and starts those two nodes.
func checkChoiceOfMajority(seed uint64, write func(s *simulation, p *process, key []byte, rollBack func() *machine)) error {
	return checkChoiceWithReturningDisks(seed, false, write)
}

// splitFirstShard gives shard 0 two majorities, waits for their exports, and returns the rolled-back one. write is as in checkChoiceOfMajority.
func (s *simulation) splitFirstShard(p *process, write func(rollBack func() *machine)) []*machine {
	defer s.dropMessages(isBetweenSites)()
	suspension := &pb.ProcedureRequest{Kind: pb.ProcedureKind_SUSPEND_STANDBY, AllowUnreportedLoss: true}
	s.runRequest(p, s.machines[0], suspension)
	majority, backups, _ := s.moveShardOffMajority(p)
	write(func() *machine {
		for _, m := range s.listMachines(east) {
			m.crash(true)
		}
		// A site state that is still in flight would tell the rolled-back nodes of the move.
		p.sleep(pollInterval)
		s.recordHistoryLoss(&historyLoss{survivor: east, isSplit: true})
		startFromBackups(majority, diskRolledBack, backups)
		p.sleep(3 * time.Second)
		s.runRequest(p, majority[0], suspension)
		return majority[0]
	})
	for _, m := range s.listMachines(east) {
		m.start()
	}
	p.sleep(time.Second)
	s.overrideStartWaits(east)
	s.waitForEast(p, "the fence", func(state *wire.SiteState) bool { return slices.Contains(state.Fence.GetSplitShards(), 0) })
	p.sleep(5 * time.Second)
	return majority
}

// checkChoiceWithReturningDisks is checkChoiceOfMajority. With returnsDisks, the operator then starts the nodes with the given-up disks, one at a time.
func checkChoiceWithReturningDisks(seed uint64, returnsDisks bool, write func(s *simulation, p *process, key []byte, rollBack func() *machine)) error {
	options := Options{Seed: seed, hasLargePrimary: true, rereplicationDelay: time.Second, standbyShapes: []siteShape{{1, 1}}}
	return checkScriptAlone(options, func(s *simulation, p *process) {
		key := s.findKeyOfFirstShard(paddingPrefix)
		majority := s.splitFirstShard(p, func(rollBack func() *machine) { write(s, p, key, rollBack) })
		givenUpDisks := s.copyDisks(p, majority, false)
		s.giveUpMajority(p, majority)
		for index := 0; returnsDisks && index < len(majority); index++ {
			waitForReplicas := func() {
				s.waitForEast(p, "the replicas", func(state *wire.SiteState) bool { return state.MembershipTarget == nil && s.checkReplicas(east) == nil })
			}
			waitForReplicas()
			startFromBackups(majority[index:index+1], diskRestored, givenUpDisks[index:])
			p.sleep(3 * time.Second)
			waitForReplicas()
		}
		if final := s.readConvergedState(p); !final.hasRow(key) && len(s.listEntriesOfKeys(final, key)) == 0 {
			s.fail("P8 export", "the acknowledged row %q is neither live nor exported", key)
		}
	})
}

func TestChoiceBetweenTwoMajoritiesExportsCommitsOfTheOther(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkChoiceOfMajority(0, func(s *simulation, p *process, key []byte, rollBack func() *machine) {
		s.requirePut(p, s.machines[0], key)
		p.sleep(time.Second)
		rollBack()
	}))
	require.NoError(t, checkChoiceOfMajority(0, func(s *simulation, p *process, key []byte, rollBack func() *machine) {
		s.requirePut(p, rollBack(), key)
	}))
}

// The majority that is kept has prepared an acknowledged cross-shard commit. The rolled-back leader answers the other
// shard's query with an abort, which must not count. In the control, the decision arrives before the crash.
func TestRolledBackMajorityAbortsNoCommitOfTheKeptOne(t *testing.T) {
	t.Parallel()
	checkCommit := func(seed uint64, crashDelay time.Duration) error {
		return checkChoiceOfMajority(seed, func(s *simulation, p *process, _ []byte, rollBack func() *machine) {
			s.requirePut(p, s.machines[0], s.listKeysOfDifferentShards(paddingPrefix)...)
			p.sleep(crashDelay)
			rollBack()
		})
	}
	require.NoError(t, checkSeeds(func(seed uint64) error { return checkCommit(seed, time.Second) }))
	// The query reaches that leader in about one deployment of eight.
	var err error
	for seed := uint64(0); seed < 48 && err == nil; seed++ {
		err = checkCommit(seed, 0)
	}
	require.NoError(t, err)
}

// A consumer resumes a token of an unknown timeline on a healthy primary, and opens a new stream after each timeout.
func TestConsumerWithShortTimeoutLearnsOfDivergedHistory(t *testing.T) {
	t.Parallel()
	checkRefusal := func(timeout time.Duration) error {
		return checkScriptAlone(Options{standbyShapes: []siteShape{{1, 1}}}, func(s *simulation, p *process) {
			const streamCount = 20
			i, position := s.machines[0].instance, kv.FeedPosition{Timeline: s.monitor.timelineOrder[0].getID() + 1, Timestamp: 1}
			for range streamCount {
				var opened *feed.Feed
				failure := awaitResult(p, timeout, func(complete func(*pb.Error)) {
					i.loops[actor.Gateway].Post(func() {
						var refusal *pb.Error
						if opened, refusal = i.node.Feeds.Open(&pb.WatchRequest{ResumeToken: position.EncodeToken()}); refusal != nil {
							complete(refusal)
							return
						}
						opened.Next(func(window *feed.Window, failure *pb.Error) {
							if window != nil {
								s.fail("P11 feed", "a token of an unknown timeline was accepted")
							}
							complete(failure)
						})
					})
				})
				if failure.GetCode() == pb.Error_HISTORY_DIVERGED {
					return
				} else if failure != nil {
					s.fail("setup", "the stream ended with {%v}", failure)
				}
				i.loops[actor.Gateway].Post(opened.Close)
			}
			s.fail("P11 feed", "%d streams timed out after %v, expected HISTORY_DIVERGED", streamCount, timeout)
		})
	}
	require.NoError(t, checkRefusal(5*time.Second))
	require.NoError(t, checkRefusal(1500*time.Millisecond))
}

// A fenced site merges nothing, so the kept leader must spool what the other majority hands over above 16 MiB.
func TestChoiceBetweenTwoMajoritiesExportsLargeHistory(t *testing.T) {
	t.Parallel()
	const valueBytes = 256 << 10
	checkExport := func(valueCount int, returnsDisks bool) error {
		return checkChoiceWithReturningDisks(0, returnsDisks, func(s *simulation, p *process, key []byte, rollBack func() *machine) {
			m, random := rollBack(), rand.NewChaCha8([32]byte{})
			for count := 0; count < valueCount; p.sleep(pollInterval) {
				value := make([]byte, valueBytes)
				_, _ = random.Read(value)
				request := &pb.CommitRequest{Mutations: []*pb.Mutation{newPut(fmt.Appendf(nil, "%s%d", key, count), value)}}
				if (&client{sim: s, process: p, fixedGateway: m, primarySite: east}).commit(request) {
					count++
				} else if s.now > time.Minute {
					s.fail("setup", "only %d of %d values have been acknowledged", count, valueCount)
				}
			}
			s.requirePut(p, m, key)
		})
	}
	require.NoError(t, checkExport(2, false))
	require.NoError(t, checkExport(70, true))
	require.NoError(t, checkExport(70, false))
}
