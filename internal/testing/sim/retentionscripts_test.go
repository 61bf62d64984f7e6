package sim

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/harness/checker"
)

// settleTime covers a clock sample, the search for horizons and a pass that is due.
const settleTime = 3*timing.ClockSampleInterval + timing.MinFieldPassInterval

// runPolicyScript runs script without the usual clients and their final checks.
func runPolicyScript(t *testing.T, standby siteShape, script func(*simulation, policyClient)) {
	runOnDeployments(t, 2, standby, func(s *simulation, p *process) {
		s.faults.clientsPausedUntil = math.MaxInt64
		script(s, policyClient{s, p})
		panic(endOfScript)
	})
}

// putOneRowPerRule gives "r/age", "r/field" and "r/immutable" a rule with period, and one row.
func (c policyClient) putOneRowPerRule(period time.Duration) {
	c.setRule("r/age", checker.RetentionRule{TTL: period})
	c.setRule("r/field", checker.RetentionRule{TTL: period, UsesField: true})
	c.setRule("r/immutable", checker.RetentionRule{ImmutableFor: period})
	for _, key := range []string{"r/age", "r/field", "r/immutable"} {
		c.tryPut(key)
	}
	c.process.sleep(settleTime)
}

// requireKeysAfter lets skipped pass on every clock. It then requires the keys under "r/", without that prefix.
func (c policyClient) requireKeysAfter(skipped time.Duration, expected ...string) {
	c.sim.skipped += skipped
	c.process.sleep(settleTime)
	if actual := c.listKeys("r/"); !slices.EqualFunc(actual, expected, func(key, name string) bool { return key == "r/"+name }) {
		c.sim.fail("retention", "after a further %v, the keys are %.200q, expected %q", skipped, actual, expected)
	}
}

func (c policyClient) requireImmutability(key string, expected bool) {
	if c.tryPut(key) == expected {
		c.sim.fail("immutability", "the refusal of a write to %q is not %t", key, expected)
	}
}

func (c policyClient) commitMutations(mutations ...*pb.Mutation) {
	c.callUntilAnswered(func() *pb.Request { return &pb.Request{Commit: (&pb.CommitRequest{Mutations: mutations}).CloneVT()} })
}

func (c policyClient) putNumberedRows(count int) {
	var mutations []*pb.Mutation
	for index := range count {
		mutations = append(mutations, newPut(fmt.Appendf(nil, "r/%d", index), nil))
	}
	for batch := range slices.Chunk(mutations, 500) {
		c.commitMutations(batch...)
	}
}

// runConcurrently returns once count processes have run body.
func (c policyClient) runConcurrently(count int, body func(c policyClient, index int)) {
	runningCount := count
	for index := range count {
		c.sim.startProcess(func(p *process) {
			body(policyClient{c.sim, p}, index)
			runningCount--
		})
	}
	for runningCount > 0 {
		c.process.sleep(10 * time.Millisecond)
	}
}

func TestLongPeriodsEndOnTime(t *testing.T) {
	runPolicyScript(t, siteShape{3, 3}, func(s *simulation, c policyClient) {
		c.putOneRowPerRule(45 * day)
		c.setRule("r/both", checker.RetentionRule{TTL: day})
		c.setRule("r/both/kept", checker.RetentionRule{ImmutableFor: 45 * day})
		c.tryPut("r/both/kept")
		c.tryPut("r/both/other")
		c.requireKeysAfter(0, "age", "both/kept", "both/other", "field", "immutable")
		c.requireKeysAfter(45*day-5*time.Minute, "age", "both/kept", "field", "immutable")
		c.requireImmutability("r/immutable", true)
		if count := len(c.listKeys(kv.ClockKeyPrefix)); count > int(settleTime/timing.ClockSampleInterval)+4 {
			s.fail("retention", "%d clock samples remain, so the old ones were not thinned", count)
		}
		s.requireProcedure(c.process, s.listMembers(east)[0], pb.ProcedureKind_SWITCHOVER)
		c.requireKeysAfter(0, "age", "both/kept", "field", "immutable")
		c.requireKeysAfter(timing.MaxPassInterval, "immutable")
		c.requireImmutability("r/immutable", false)
		c.requireImmutability("r/immutable", true)
	})
}

func TestStepOfAllClocksEndsNoPeriod(t *testing.T) {
	runPolicyScript(t, siteShape{3, 3}, func(s *simulation, c policyClient) {
		c.putOneRowPerRule(time.Hour)
		for range 2 {
			for _, m := range s.machines {
				m.wallClockOffset += 23 * time.Hour
			}
			c.requireKeysAfter(11*time.Minute, "age", "field", "immutable")
		}
		if jump := s.listMembers(east)[0].instance.node.Tasks.Stats.UnconfirmedNanoseconds.Load(); (time.Duration(jump) - 46*time.Hour).Abs() > 2*timing.ClockSampleInterval {
			s.fail("retention", "the unconfirmed jump is %v, expected 46h", time.Duration(jump))
		}
		c.changeCatalog(kv.ClockKeyPrefix+"none", func(next *wire.Catalog) { next.ConfirmedTime = s.getTrueTime().Add(46 * time.Hour).UnixNano() })
		c.process.sleep(settleTime)
		c.requireKeysAfter(11*time.Minute, "age", "immutable")
		c.requireImmutability("r/immutable", true)
	})
}

func TestStepOfAllClocksAtLeaderChangeEndsNoPeriod(t *testing.T) {
	runPolicyScript(t, siteShape{3, 3}, func(s *simulation, c policyClient) {
		c.putOneRowPerRule(time.Hour)
		for _, m := range s.listMembers(east) {
			if m.wallClockOffset += 8 * time.Hour; m.instance.node.Gateway.IsLocalLeader(kv.ShardOfKey([]byte(kv.ClockKeyPrefix), s.scenario.deployment.ShardCount)) {
				m.crash(true)
			}
		}
		c.process.sleep(settleTime)
		c.requireKeysAfter(11*time.Minute, "age", "field", "immutable")
		c.requireKeysAfter(time.Hour, "immutable")
	})
}

func TestFastClocksOfOtherSiteEndNoPeriod(t *testing.T) {
	runPolicyScript(t, siteShape{3, 3}, func(s *simulation, c policyClient) {
		for _, m := range s.listMembers(west) {
			m.wallClockOffset = 8 * time.Hour
		}
		c.putOneRowPerRule(2 * time.Hour)
		for _, site := range []string{east, west} {
			s.requireProcedure(c.process, s.listMembers(site)[0], pb.ProcedureKind_SWITCHOVER)
			c.process.sleep(settleTime)
			c.requireKeysAfter(21*time.Minute, "age", "field", "immutable")
		}
		for _, m := range s.listMembers(east) {
			m.crash(true)
		}
		s.requireProcedure(c.process, s.listMembers(west)[0], pb.ProcedureKind_PROMOTE)
		for _, m := range s.listMembers(east) {
			m.start()
		}
		s.healFaults()
		s.waitForRoles(c.process)
		c.process.sleep(settleTime)
		c.requireKeysAfter(21*time.Minute, "age", "field", "immutable")
		c.requireKeysAfter(80*time.Minute, "immutable")
	})
}

func TestOutageCountsOnlyTowardsTTLs(t *testing.T) {
	for outage, expected := range map[time.Duration][]string{2 * time.Hour: {"immutable"}, 25 * time.Hour: {"age", "field", "immutable"}} {
		runPolicyScript(t, siteShape{3, 3}, func(s *simulation, c policyClient) {
			c.putOneRowPerRule(time.Hour)
			for _, m := range s.listMembers(east) {
				m.crash(true)
			}
			s.skipped += outage
			for _, m := range s.listMembers(east) {
				m.start()
			}
			c.process.sleep(settleTime)
			c.requireKeysAfter(0, expected...)
			c.requireImmutability("r/immutable", true)
			c.requireKeysAfter(80*time.Minute, "immutable")
			c.requireImmutability("r/immutable", false)
		})
	}
}

func TestOnlyClockOfNewPrimaryEndsNoPeriod(t *testing.T) {
	runPolicyScript(t, siteShape{1, 1}, func(s *simulation, c policyClient) {
		c.putOneRowPerRule(time.Hour)
		s.listMembers(west)[0].wallClockOffset = 23 * time.Hour
		s.requireProcedure(c.process, s.listMembers(east)[0], pb.ProcedureKind_SWITCHOVER)
		c.requireKeysAfter(0, "age", "field", "immutable")
		c.requireKeysAfter(11*time.Minute, "age", "field", "immutable")
		c.requireImmutability("r/immutable", true)
		c.requireKeysAfter(time.Hour, "immutable")
	})
}

func TestLongerTTLStopsExpiryAtOnce(t *testing.T) {
	runPolicyScript(t, siteShape{1, 1}, func(s *simulation, c policyClient) {
		for range 8 {
			c.setRule("r/", checker.RetentionRule{TTL: time.Millisecond})
			// Each new horizon then makes some rows due on every shard.
			for end := s.now + s.drawDuration(5*time.Second, 9*time.Second); s.now < end; c.process.sleep(50 * time.Millisecond) {
				c.tryPut(fmt.Sprint("r/", s.now))
			}
			c.setRule("r/", checker.RetentionRule{TTL: day})
			before := c.listKeys("r/")
			if c.process.sleep(3 * time.Second); !slices.Equal(before, c.listKeys("r/")) {
				s.fail("retention", "some of %q have expired under the former TTL", before)
			}
		}
	})
}

func TestExpiryKeepsRewrittenRows(t *testing.T) {
	const rowCount, writerCount, ttl = 3000, 4, 12 * time.Second
	runPolicyScript(t, siteShape{1, 1}, func(s *simulation, c policyClient) {
		c.setRule("r/", checker.RetentionRule{TTL: ttl})
		c.putNumberedRows(rowCount)
		c.process.sleep(ttl)
		start := s.now
		c.runConcurrently(writerCount, func(c policyClient, index int) {
			for ; index < rowCount && s.now-start < ttl*2/3; index += writerCount {
				c.process.sleep(s.drawDuration(0, 10*time.Millisecond))
				c.tryPut(fmt.Sprint("r/", index))
				s.counts["rewritten row"]++
			}
		})
		if count := len(c.listKeys("r/")); count != s.counts["rewritten row"] {
			s.fail("retention", "%d rows remain, and %d have been rewritten", count, s.counts["rewritten row"])
		}
	})
}

func TestOnlyOneConcurrentInsertOfImmutableRowCommits(t *testing.T) {
	runPolicyScript(t, siteShape{1, 1}, func(s *simulation, c policyClient) {
		c.setRule("r/", checker.RetentionRule{ImmutableFor: day})
		for round := range 20 {
			key, commitCount := fmt.Appendf(nil, "r/%d", round), 0
			c.runConcurrently(4, func(c policyClient, index int) {
				commit := &pb.CommitRequest{Mutations: []*pb.Mutation{newPut(key, nil), newPut(fmt.Appendf(nil, "other/%d/%d", round, index), nil)}[:1+round/2%2]}
				if round%2 == 0 {
					commit.Mutations[0] = &pb.Mutation{Kind: pb.Mutation_ADD, Key: key, Amount: 1}
				}
				if c.callUntilAnswered(func() *pb.Request { return &pb.Request{Commit: commit.CloneVT()} }).Error == nil {
					commitCount++
				}
			})
			if commitCount != 1 {
				s.fail("immutability", "%d writes of %q have committed", commitCount, key)
			}
			// Whichever shard has the idempotency key, its condition is the reported failure.
			requestKey := fmt.Appendf(nil, "request/%d", round)
			c.commitMutations(newPut(requestKey, nil))
			repeat := &pb.CommitRequest{Conditions: []*pb.Condition{{Kind: pb.Condition_ABSENT, Key: requestKey}}, Mutations: []*pb.Mutation{newPut(key, nil)}}
			if response := c.call(&pb.Request{Commit: repeat}); response.GetError().GetCode() != pb.Error_CONDITION_FAILED {
				s.fail("immutability", "the repeat of an idempotent write got {%v}", response)
			}
		}
	})
}

func TestRepeatedCommitOfImmutableRowKeepsItsOutcome(t *testing.T) {
	runPolicyScript(t, siteShape{1, 1}, func(s *simulation, c policyClient) {
		c.setRule("r/", checker.RetentionRule{ImmutableFor: day})
		for _, isFirst := range []bool{true, false} {
			commit := &pb.CommitRequest{TransactionId: c.call(&pb.Request{Begin: &pb.BeginRequest{}}).Begin.TransactionId, Repeatable: true}
			for index := range 8 {
				commit.Mutations = append(commit.Mutations, newPut(fmt.Appendf(nil, "r/%d", index), nil))
			}
			original, repeat := c.call(&pb.Request{Commit: commit.CloneVT()}), c.call(&pb.Request{Commit: commit.CloneVT()})
			resolution := c.call(&pb.Request{Resolve: &pb.ResolveRequest{Request: commit}}).GetResolve()
			timestamp := original.GetCommit().GetCommitTimestamp()
			if original.Error.GetImmutable() == isFirst || repeat.Error.GetAborted() == isFirst || repeat.Commit.GetCommitTimestamp() != timestamp ||
				resolution == nil || resolution.CommitTimestamp != timestamp {
				s.fail("immutability", "a commit got {%v}, its repeat {%v}, and its resolution {%v}", original, repeat, resolution)
			}
		}
	})
}

func TestExpiryWaitsForRestoreButNotForDiskSpace(t *testing.T) {
	runPolicyScript(t, siteShape{1, 1}, func(s *simulation, c policyClient) {
		c.commitMutations(newPut([]byte(kv.RestoreJobKey), nil))
		c.putOneRowPerRule(time.Second)
		c.requireKeysAfter(0, "age", "field", "immutable")
		for _, m := range s.listMembers(east) {
			m.disk.Stats.LowSpace = true
		}
		c.process.sleep(time.Second)
		c.commitMutations(&pb.Mutation{Kind: pb.Mutation_DELETE, Key: []byte(kv.RestoreJobKey)})
		c.requireKeysAfter(0, "immutable")
	})
}

func TestNewLeaderContinuesLongPass(t *testing.T) {
	const rowCount = 20_000
	runPolicyScript(t, siteShape{1, 1}, func(s *simulation, c policyClient) {
		c.setRule("r/", checker.RetentionRule{TTL: 45 * day})
		c.putNumberedRows(rowCount)
		c.process.sleep(settleTime)
		s.skipped += 46 * day
		var busy *machine
		for deadline := s.now + recoveryTimeout; busy == nil && s.now < deadline; c.process.sleep(100 * time.Microsecond) {
			for _, m := range s.listMembers(east) {
				if m.instance.node.Tasks.Stats.ExpiredRowCount.Load() > 0 {
					busy = m
				}
			}
			// The first pass can precede the new horizon.
			if s.now%time.Second < 100*time.Microsecond {
				s.skipped += timing.MaxPassInterval
			}
		}
		s.skipped += timing.CursorSaveInterval
		for deadline := s.now + time.Second; len(c.listKeys(kv.CursorKeyPrefix)) == 0; {
			if s.now > deadline {
				s.fail("retention", "no pass has stored its cursor")
			}
		}
		busy.crash(true)
		c.process.sleep(settleTime)
		c.requireKeysAfter(timing.MaxPassInterval)
	})
}

func TestForcedFailoverRollsBackExpiryAndImmutableRows(t *testing.T) {
	runPolicyScript(t, siteShape{3, 3}, func(s *simulation, c policyClient) {
		c.putOneRowPerRule(time.Hour)
		s.requireProcedure(c.process, s.listMembers(east)[0], pb.ProcedureKind_SUSPEND_STANDBY)
		healLink := s.dropMessages(isBetweenSites)
		c.tryPut("r/immutable/lost")
		c.tryPut("r/immutable/repeated")
		c.requireKeysAfter(70*time.Minute, "immutable", "immutable/lost", "immutable/repeated")
		for _, m := range s.listMembers(east) {
			m.crash(true)
		}
		s.requireProcedure(c.process, s.listMembers(west)[0], pb.ProcedureKind_PROMOTE)
		healLink()
		for _, m := range s.listMembers(east) {
			m.start()
		}
		s.healFaults()
		s.waitForRoles(c.process)
		c.tryPut("r/immutable/repeated")
		// The lost deletes have no entries, and expiry waits for those of the inserts.
		c.requireKeysAfter(0, "age", "field", "immutable", "immutable/repeated")
		c.requireKeysAfter(11*time.Minute, "age", "field", "immutable", "immutable/repeated")

		ctx, log := newProcessContext(t.Context(), c.process), s.listMembers(west)[0].instance.openReconciliationLog()
		request := &pb.SettleLostTransactionsRequest{State: pb.LostTransaction_APPLIED, Overwrite: true}
		entries, err := log.List(ctx, &pb.ListLostTransactionsRequest{})
		for _, entry := range entries.GetTransactions() {
			if strings.Contains(entry.String(), "r/age") || strings.Contains(entry.String(), "r/field") {
				s.fail("retention", "an expiry has the entry {%v}", entry)
			}
			request.Ids = append(request.Ids, entry.Id)
		}
		response, settleErr := log.Settle(ctx, request)
		if !strings.Contains(fmt.Sprint(response.GetErrors()), `key "r/immutable/repeated" is within the immutable period`) {
			s.fail("immutability", "the apply of {%v} got {%v}, with the errors %v and %v", entries, response, err, settleErr)
		}
		if _, err := log.Settle(ctx, &pb.SettleLostTransactionsRequest{State: pb.LostTransaction_DISMISSED, Ids: request.Ids}); err != nil {
			s.fail("retention", "dismiss: %v", err)
		}
		c.process.sleep(settleTime)
		c.requireKeysAfter(11*time.Minute, "immutable", "immutable/lost", "immutable/repeated")
	})
}
