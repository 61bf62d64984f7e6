package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

// checkRepeatAfterStart commits a request that names no timeline and reaches no standby. It then crashes
// the primary, calls start, and sends the request again. Only a discontinuity may change the timeline and the answer.
func checkRepeatAfterStart(standby siteShape, isDiscontinuity bool, start func(*simulation, *process, []*machine, []*disk)) error {
	return checkScriptAlone(Options{standbyShapes: []siteShape{standby}}, func(s *simulation, p *process) {
		machines := s.listMachines(east)
		healLink := s.dropMessages(isBetweenSites)
		p.sleep(200 * time.Millisecond)
		backups := s.copyDisks(p, machines, false)
		begin := s.callUnrecorded(p, machines[0], &pb.Request{Begin: &pb.BeginRequest{}}).Begin
		request := &pb.Request{Commit: &pb.CommitRequest{
			TransactionId: begin.TransactionId, Repeatable: true, Mutations: []*pb.Mutation{newPut(formatKey(paddingPrefix, 0), nil)},
		}}
		first := s.callUnrecorded(p, machines[0], request.CloneVT())
		if first.GetCommit() == nil {
			s.fail("setup", "the first commit got {%v}", first)
		}
		if isDiscontinuity {
			s.stopPrimary(p, false)
		}
		start(s, p, machines, backups)
		if healLink(); isDiscontinuity && s.hasStandby() {
			// Restored disks wait out the lease of their originals (A10).
			p.sleep(s.scenario.deployment.LagLimit.Duration)
		}
		s.requirePut(p, machines[0], formatKey(paddingPrefix, 1))
		p.sleep(time.Second)
		for _, site := range s.scenario.deployment.Sites {
			if timeline := s.monitor.siteStates[site.Name].GetClientTimeline(); (timeline != begin.ReadPoint.Timeline) != isDiscontinuity {
				s.fail("C10 timeline", "site %s was on timeline %x, and is on %x", site.Name, begin.ReadPoint.Timeline, timeline)
			}
		}
		second := s.callUnrecorded(p, machines[0], request)
		if isDiscontinuity && !second.GetError().GetPermanent() || !isDiscontinuity && second.GetCommit().GetCommitTimestamp() != first.Commit.CommitTimestamp {
			s.fail("P2 outcome", "a request got {%v}, and its repeat {%v}", first, second)
		}
	})
}

func TestOnlyADiscontinuityStartsATimeline(t *testing.T) {
	t.Parallel()
	restart := func(_ *simulation, _ *process, machines []*machine, _ []*disk) {
		for _, m := range machines {
			m.crash(true)
		}
		for _, m := range machines {
			m.start()
		}
	}
	for _, standby := range []siteShape{{}, {1, 1}} {
		t.Run(fmt.Sprint(standby), func(t *testing.T) {
			t.Parallel()
			require.NoError(t, checkRepeatAfterStart(standby, false, restart), "restart")
			require.NoError(t, checkRepeatAfterStart(standby, true, (*simulation).restoreSite), "restore")
		})
	}
	require.NoError(t, checkRepeatAfterStart(siteShape{}, true, (*simulation).reinitializeSite), "init")
}

func TestRolledBackPrimaryDeniesNoCommitBeforeItsTimelineStarts(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkScriptAlone(Options{standbyShapes: []siteShape{{1, 1}}}, func(s *simulation, p *process) {
		machines := s.listMachines(east)
		backups := s.copyDisks(p, machines, false)
		begin := s.callUnrecorded(p, machines[0], &pb.Request{Begin: &pb.BeginRequest{}}).Begin
		commit := &pb.CommitRequest{TransactionId: begin.TransactionId, Mutations: []*pb.Mutation{newPut(formatKey(paddingPrefix, 0), nil)}}
		if response := s.callUnrecorded(p, machines[0], &pb.Request{Commit: commit}); response.GetCommit() == nil {
			s.fail("setup", "the commit got {%v}", response)
		}
		p.sleep(time.Second)
		s.dropMessages(isBetweenSites)
		s.stopPrimary(p, false)
		startFromBackups(machines, diskRolledBack, backups)
		p.sleep(5 * time.Second)
		if response := s.callUnrecorded(p, machines[0], &pb.Request{Resolve: &pb.ResolveRequest{Request: commit}}); response.GetError() == nil {
			s.fail("P2 outcome", "Resolve got {%v} for a commit that the standby has", response)
		}
	}))
}

func TestReinitializedMajorityElectsNoLaggingReplica(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkScriptAlone(Options{standbyShapes: []siteShape{{1, 1}}, hasWitness: true}, func(s *simulation, p *process) {
		machines, replicas := s.listMachines(east), s.monitor.siteStates[east].Shards[0].Nodes
		hosts := slices.DeleteFunc(slices.Clone(machines), func(m *machine) bool { return !slices.Contains(replicas, uint32(m.settings.ID)) })
		lagging, majority, key := hosts[0], hosts[1:], s.findKeyOfFirstShard(paddingPrefix)
		lagging.crash(true)
		s.requirePut(p, majority[0], key)
		p.sleep(time.Second)
		s.dropMessages(isBetweenSites)
		s.stopPrimary(p, false)
		for _, m := range majority {
			m.initializeDisk()
		}
		leadersByShard, stopRecording := s.recordLeaders()
		defer stopRecording()
		for _, m := range machines {
			m.start()
		}
		for range 10 {
			p.sleep(time.Second)
			if response := s.callUnrecorded(p, lagging, &pb.Request{Get: &pb.GetRequest{Keys: [][]byte{key}}}); response.GetGet() != nil {
				s.fail("P10 stale read", "Get got {%v} for a row that only the standby has", response)
			}
		}
		if slices.Contains(leadersByShard[0], lagging) {
			s.fail("P10 election", "the initialized replicas have elected node %d, which lacks an acknowledged commit", lagging.settings.ID)
		}
	}))
}
