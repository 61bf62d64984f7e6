package membership

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/actor/actortest"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/detector"
	"github.com/jinhai-freight/plimsoll/internal/site/placement"
	"github.com/jinhai-freight/plimsoll/internal/site/restorecheck"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal/memlog"
)

// siteTest is a site whose control leader is node 1, and whose groups carry out a placement at once if most of its nodes are alive.
type siteTest struct {
	*testing.T
	View
	Planner
	env        *actortest.Env
	dead, full []uint32
	// voters has one element per shard, and a last one for the control group.
	voters [][]uint32
}

type siteReports struct {
	Reports
	site *siteTest
}

func (r siteReports) GetShardReport(shard int) (*wire.ShardReport, bool) {
	return &wire.ShardReport{Voters: r.site.voters[shard]}, r.site.hasLiveMajority(r.site.voters[shard])
}

func (r siteReports) ListControlMembers() (voters, learners []uint32) {
	return r.site.voters[len(r.site.voters)-1], nil
}
func (siteReports) ListOwnSnapshots() []*wire.HeldSnapshot { return nil }
func (siteReports) GetOwnExportReport() (uint64, bool)     { return 0, true }
func (siteReports) GetRereplicationDelay() time.Duration   { return time.Minute }

func newSiteTest(t *testing.T, nodeCount kv.NodeID, replicaCount uint32) *siteTest {
	state, log := newSiteState(nodeCount), memlog.New()
	state.ReplicaCount = replicaCount
	PlaceGroups(state, 12)
	state.Control = placement.PlaceControlGroup(nil, state.ListLocalNodes(), nil, placement.CountControlReplicas(replicaCount))
	s := &siteTest{T: t, env: actortest.NewEnv(1)}
	nodes := detector.New(s.env, log, 1)
	nodes.SetPeers(state.ListLocalNodes(), state)
	s.View = View{State: state, LocalNodes: state.ListLocalNodes(), Self: 1, Detector: nodes, Restore: restorecheck.NewChecker(log, nodes, 1, 1, false), Reports: siteReports{site: s}}
	for _, group := range s.listGroups() {
		s.voters = append(s.voters, group.Nodes)
	}
	s.advance(time.Second)
	return s
}

func (s *siteTest) listGroups() []*wire.Placement {
	return append(slices.Clone(s.State.Shards), s.State.Control)
}

func (s *siteTest) hasLiveMajority(nodes []uint32) bool {
	return len(placement.Subtract(nodes, s.dead)) > len(nodes)/2
}

func (s *siteTest) Receive(kv.NodeID, wire.Message) {}
func (s *siteTest) Flush()                          {}

func (s *siteTest) Tick() {
	for _, node := range placement.Subtract(placement.ListMemberIDs(s.State.Members), append([]uint32{1}, s.dead...)) {
		disk := &wire.DiskUsage{DataBytes: 1e6, SpareBytes: 1e9}
		if slices.Contains(s.full, node) {
			disk.SpareBytes = 0
		}
		s.Detector.RecordHeartbeat(kv.NodeID(node), &wire.Heartbeat{HearsReceiver: true, StateVersion: s.State.Version, DiskUsage: disk})
	}
	s.Detector.Tick()
	s.Detector.UpdateLiveness(detector.RestoreStatus{})
	for _, plan := range []func(View) *wire.SiteState{View.AdvanceChange, s.PlanRereplication} {
		if next := plan(s.View); next != nil {
			s.State = next
		}
	}
	for index, group := range s.listGroups() {
		if s.hasLiveMajority(s.voters[index]) && s.hasLiveMajority(group.Nodes) {
			s.voters[index] = group.Nodes
		}
	}
}

func (s *siteTest) advance(duration time.Duration) {
	for range duration / timing.TickInterval {
		s.env.Advance(s, timing.TickInterval)
	}
}

func (s *siteTest) startChange(request *pb.ProcedureRequest) {
	next, _, err := s.StartChange(request, false)
	require.NoError(s, err)
	s.State = next
}

func (s *siteTest) setReplicaCount(count uint32) {
	s.startChange(&pb.ProcedureRequest{Kind: pb.ProcedureKind_SET_REPLICA_COUNT, ReplicaCount: count})
}

func (s *siteTest) requireSuccess() {
	s.Helper()
	require.Equal(s, pb.Procedure_SUCCEEDED, s.State.MembershipProcedure.GetState(), "obstacle: %q", s.GetRereplicationObstacle())
}

func TestLowerCountKeepsLiveReplicas(t *testing.T) {
	for _, test := range []struct {
		nodeCount       kv.NodeID
		oldCount, count uint32
		dead            []uint32
	}{{3, 3, 2, []uint32{3}}, {3, 3, 1, []uint32{2}}, {5, 5, 3, []uint32{2}}, {5, 5, 3, []uint32{2, 3}}, {7, 5, 3, []uint32{3}}, {6, 3, 2, []uint32{6}}} {
		for _, diesAfterPlan := range []bool{false, true} {
			s := newSiteTest(t, test.nodeCount, test.oldCount)
			if diesAfterPlan {
				s.setReplicaCount(test.count)
			}
			s.dead, s.IsProposing = test.dead, true
			s.advance(time.Second)
			if s.IsProposing = false; !diesAfterPlan {
				s.setReplicaCount(test.count)
				s.advance(time.Second)
				s.requireSuccess()
			}
			s.advance(timing.StalledChangeTimeout + 5*time.Second)
			for index, voters := range s.voters {
				liveCount := min(len(voters), int(test.nodeCount)-len(test.dead))
				if index < len(s.State.Shards) || test.oldCount > 3 {
					require.Len(t, placement.Subtract(voters, test.dead), liveCount, "%+v, group %d on %v", test, index, voters)
				}
			}
			s.advance(time.Minute)
			s.requireSuccess()
		}
	}
}

func TestLowerCountWithoutMajorityAwaitsOperator(t *testing.T) {
	s := newSiteTest(t, 3, 2)
	s.dead = []uint32{3}
	s.advance(time.Second)
	s.setReplicaCount(1)
	s.advance(time.Second)
	require.False(t, s.DescribeProcedure(s.View).AwaitsOperator)
	s.advance(timing.StalledChangeTimeout)
	procedure := s.DescribeProcedure(s.View)
	require.True(t, procedure.AwaitsOperator)
	require.Contains(t, procedure.Message, "without nodes [3]")
}

func TestFullNodeNeitherBlocksRebuildNorGetsCopies(t *testing.T) {
	s := newSiteTest(t, 6, 3)
	initialCount := countReplicas(s.State.Shards)[5]
	s.dead, s.full = []uint32{6}, []uint32{5}
	s.advance(time.Minute + 5*time.Second)
	s.requireSuccess()
	counts := countReplicas(s.State.Shards)
	require.Equal(t, []int{initialCount, 0}, []int{counts[5], counts[6]})

	// An empty node without space starts no move.
	s.dead, s.full = nil, []uint32{6}
	version := s.State.Version
	s.advance(2 * timing.MaxNodeReturnDelay)
	require.Equal(t, version, s.State.Version)
}

func TestRemovalAvoidsNodeThatFillsAfterThePlan(t *testing.T) {
	for nodeCount, isPossible := range map[kv.NodeID]bool{5: true, 4: false} {
		s := newSiteTest(t, nodeCount, 3)
		initialCount := countReplicas(s.State.Shards)[3]
		s.startChange(newRemovalRequest(2))
		s.full = []uint32{3}
		s.advance(timing.StalledChangeTimeout + 5*time.Second)
		require.LessOrEqual(t, countReplicas(s.State.Shards)[3], initialCount)
		if isPossible {
			s.requireSuccess()
			continue
		}
		procedure := s.DescribeProcedure(s.View)
		require.True(t, procedure.AwaitsOperator)
		require.Contains(t, procedure.Message, "node 3 would need")
		s.full = nil
		s.advance(time.Second)
		s.requireSuccess()
	}
}
