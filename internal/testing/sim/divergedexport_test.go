package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// intactReplicaCase says where the only copy of a commit is when its replica returns to a rolled-back majority.
type intactReplicaCase struct {
	standby                             siteShape
	hasCheckpoint, retainsLog, restarts bool
	// isUnreplicated means that the commit has reached no follower, so it must have an unknown outcome.
	isUnreplicated bool
	// isComplete means that the entry is a whole transaction.
	isComplete bool
}

// writeAndCrash puts key through intact, the leader of its shard, and then crashes the primary.
func (c intactReplicaCase) writeAndCrash(s *simulation, p *process, intact *machine, key []byte) {
	if c.isUnreplicated {
		// The histories must differ in a committed entry.
		s.requirePut(p, intact, s.findKeyOfFirstShard(paddingPrefix+"d"))
		defer s.dropMessages(func(from, _ *machine, message wire.Message) bool {
			raft, _ := message.(*wire.Raft)
			return from == intact && len(raft.GetEntries()) > 0 && raft.Shard == 0
		})()
		s.submitUnrecorded(intact, &pb.Request{Commit: &pb.CommitRequest{Mutations: []*pb.Mutation{newPut(key, nil)}}}, func(*pb.Response) {})
		p.sleep(200 * time.Millisecond)
	} else {
		s.requirePut(p, intact, key)
		committed := s.monitor.timelineOrder[0].completed
		written, _ := intact.disk.GetGroup(0)
		isCheckpointed := func() bool {
			if !c.retainsLog {
				intact.disk.Compact()
			}
			log, _ := intact.disk.GetGroup(0)
			return s.readBaseTimestamp(intact, 0) >= committed && (c.retainsLog || log.FirstIndex > written.LastIndex)
		}
		for count := 0; count < 4 || c.hasCheckpoint && count < 20 && !isCheckpointed(); count++ {
			if p.sleep(time.Second); c.hasCheckpoint {
				s.skipped += 6 * time.Minute
			}
		}
	}
	if !c.retainsLog {
		// Otherwise chance decides whether the log still has the commit.
		intact.disk.Compact()
	}
	for _, m := range s.listMachines(east) {
		m.crash(true)
	}
}

func (c intactReplicaCase) checkExport(seed uint64) error {
	return checkScriptAlone(Options{Seed: seed, standbyShapes: []siteShape{c.standby}}, func(s *simulation, p *process) {
		var replicas []*machine
		for _, id := range s.monitor.siteStates[east].Shards[0].Nodes {
			replicas = append(replicas, s.machines[id-1])
			s.machines[id-1].retainsLog = c.retainsLog
		}
		intact, majority := replicas[0], replicas[1:]
		common, lost, later := s.findKeyOfFirstShard(paddingPrefix+"a"), s.findKeyOfFirstShard(paddingPrefix+"b"), s.findKeyOfFirstShard(paddingPrefix+"c")
		s.requirePut(p, intact, common)
		healLink := s.dropMessages(isBetweenSites)
		if s.hasStandby() {
			s.repeatProcedure(p, east, &pb.ProcedureRequest{Kind: pb.ProcedureKind_SUSPEND_STANDBY}, func(state *wire.SiteState) bool { return !state.IsLimitEnforced() })
		}
		p.sleep(time.Second)
		backups := s.copyDisks(p, majority, false)
		c.writeAndCrash(s, p, intact, lost)
		s.recordHistoryLoss(&historyLoss{survivor: east})
		startFromBackups(majority, diskRolledBack, backups)
		for _, m := range s.listMachines(east) {
			if m != intact {
				m.start()
			}
		}
		if s.hasStandby() {
			s.requireSuccess(p, majority[0], &pb.ProcedureRequest{Kind: suspendKind, AllowUnreportedLoss: true})
		}
		s.requirePut(p, majority[0], later)
		if c.restarts {
			allowExport := s.dropMessages(func(_, _ *machine, message wire.Message) bool {
				request, _ := message.(*wire.DivergedExport)
				return len(request.GetBatches()) > 0
			})
			intact.start()
			p.sleep(5 * time.Second)
			intact.crash(true)
			allowExport()
		}
		intact.start()
		p.sleep(10 * time.Second)
		healLink()
		p.sleep(5 * time.Second)
		final := s.readConvergedState(p)
		if entries := s.listEntriesOfKeys(final, lost); len(entries) != 1 || entries[0].Complete != c.isComplete || entries[0].OutcomeUnknown != c.isUnreplicated || final.hasRow(lost) {
			s.fail("P8 export", "the row %q has the entries %v, expected one with complete = %t", lost, entries, c.isComplete)
		}
		if entries := s.listEntriesOfKeys(final, common, later); len(entries) > 0 || !final.hasRow(common) || !final.hasRow(later) {
			s.fail("P8 export", "the rows of the majority are missing, or have the entries %v", entries)
		}
	})
}

func TestIntactReplicaExportsItsCommitsBeforeItsRebuild(t *testing.T) {
	t.Parallel()
	for _, c := range []intactReplicaCase{
		{isComplete: true},
		{restarts: true, isComplete: true},
		{hasCheckpoint: true, retainsLog: true, isComplete: true},
		{hasCheckpoint: true},
		{isUnreplicated: true},
		{standby: siteShape{1, 1}, hasCheckpoint: true, isComplete: true},
	} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			t.Parallel()
			require.NoError(t, checkSeeds(c.checkExport))
		})
	}
}

// checkRemovalOfDivergedReplica removes a node whose diverged replica has the only copy of a commit. Its pages reach no other node for 15 s.
func checkRemovalOfDivergedReplica(seed uint64) error {
	return checkScriptAlone(Options{Seed: seed, hasLargePrimary: true, standbyShapes: []siteShape{{}}}, func(s *simulation, p *process) {
		var replicas []*machine
		for _, id := range s.monitor.siteStates[east].Shards[0].Nodes {
			replicas = append(replicas, s.machines[id-1])
		}
		intact, majority := replicas[0], replicas[1:]
		lost := s.findKeyOfFirstShard(paddingPrefix + "b")
		s.requirePut(p, intact, s.findKeyOfFirstShard(paddingPrefix+"a"))
		p.sleep(time.Second)
		backups := s.copyDisks(p, majority, false)
		intactReplicaCase{}.writeAndCrash(s, p, intact, lost)
		s.recordHistoryLoss(&historyLoss{survivor: east})
		startFromBackups(majority, diskRolledBack, backups)
		for _, m := range s.listMachines(east) {
			if m != intact {
				m.start()
			}
		}
		s.requirePut(p, majority[0], s.findKeyOfFirstShard(paddingPrefix+"c"))
		s.schedule(15*time.Second, s.dropMessages(func(_, _ *machine, message wire.Message) bool {
			_, isPage := message.(*wire.DivergedExport)
			return isPage
		}))
		intact.start()
		p.sleep(3 * time.Second)
		request := &pb.ProcedureRequest{Kind: pb.ProcedureKind_REMOVE_NODES, Nodes: intact.describe()}
		s.repeatProcedure(p, east, request, func(state *wire.SiteState) bool { return state.FindMember(request.Nodes[0].Id) == nil })
		intact.crash(true)
		if final := s.readConvergedState(p); !final.hasRow(lost) && len(s.listEntriesOfKeys(final, lost)) == 0 {
			s.fail("P8 export", "the acknowledged row %q is neither live nor exported", lost)
		}
	})
}

func TestRemovalWaitsForDivergedReplica(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkSeeds(checkRemovalOfDivergedReplica))
}
