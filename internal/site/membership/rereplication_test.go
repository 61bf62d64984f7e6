package membership

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

const testDelay = 10 * time.Minute

type rereplicationTest struct {
	*testing.T
	rereplicator
	state      *wire.SiteState
	now, delay time.Duration
	disk       *wire.DiskUsage
}

func newSiteState(nodeCount kv.NodeID) *wire.SiteState {
	state := &wire.SiteState{Version: 1, Site: "east", ReplicaCount: 3, Mode: &wire.Mode{Role: wire.Role_ROLE_PRIMARY}}
	for index := range uint32(nodeCount) {
		state.Members = append(state.Members, &wire.Member{Id: index + 1, Site: state.Site})
	}
	PlaceGroups(state, 64)
	return state
}

func newRereplicationTest(t *testing.T, nodeCount kv.NodeID) *rereplicationTest {
	return &rereplicationTest{T: t, state: newSiteState(nodeCount), delay: testDelay, disk: &wire.DiskUsage{DataBytes: 3e12, SpareBytes: 1e12}}
}

// expectPlan lets duration pass with the given dead nodes, and checks whether a move starts.
func (test *rereplicationTest) expectPlan(isExpected bool, duration time.Duration, dead ...kv.NodeID) {
	test.Helper()
	conditions := map[kv.NodeID]nodeCondition{}
	for _, node := range test.state.ListLocalNodes() {
		conditions[node] = nodeCondition{slices.Contains(dead, node), test.disk}
	}
	test.recordConditions(conditions, test.now)
	test.now += duration
	next := test.planChange(test.state, test.delay, test.now)
	if (next != nil) != isExpected {
		test.Fatalf("the procedure is {%v} and the obstacle %q, expected a plan: %t", next.GetMembershipProcedure(), test.obstacle, isExpected)
	}
	if next != nil {
		test.state = next
	}
}

func (test *rereplicationTest) finishMove(node kv.NodeID, expectedReplicaCount int) {
	test.Helper()
	test.state.Shards, test.state.Control = test.state.MembershipTarget.Shards, test.state.MembershipTarget.Control
	test.state = finishMembershipChange(test.state)
	if count := countReplicas(test.state.Shards)[node]; count != expectedReplicaCount {
		test.Fatalf("node %d has %d replicas, expected %d", node, count, expectedReplicaCount)
	}
}

func TestReplicasLeaveDeadNodeAndReturn(t *testing.T) {
	test := newRereplicationTest(t, 6)
	test.expectPlan(false, time.Hour)
	test.expectPlan(false, testDelay-time.Second, 1)
	test.expectPlan(false, time.Second)
	test.expectPlan(false, testDelay-time.Second, 1)
	test.expectPlan(true, time.Second, 1)
	test.expectPlan(false, time.Hour, 1)
	test.expectPlan(false, testDelay, 1, 5)
	test.disk.SpareBytes = 4e12
	test.expectPlan(true, time.Second, 1, 5)
	test.finishMove(1, 0)
	test.expectPlan(false, time.Hour, 1, 5)
	test.expectPlan(false, timing.MaxNodeReturnDelay-time.Second)
	test.expectPlan(true, time.Second)
	test.finishMove(1, 32)
	test.expectPlan(false, time.Hour)
}

func TestRereplicationNeedsRoomAndPermission(t *testing.T) {
	for name, change := range map[string]func(*rereplicationTest) (expectedObstacle string){
		"turned off":    func(test *rereplicationTest) string { test.delay = 0; return "" },
		"too few nodes": func(test *rereplicationTest) string { *test = *newRereplicationTest(t, 3); return "2 nodes remain" },
		"full disks":    func(test *rereplicationTest) string { test.disk.SpareBytes = 5e11; return "disk space" },
		"operator's procedure": func(test *rereplicationTest) string {
			test.state.SiteProcedure = &pb.Procedure{State: pb.Procedure_RUNNING}
			return ""
		},
	} {
		test := newRereplicationTest(t, 6)
		expectedObstacle := change(test)
		if test.expectPlan(false, time.Hour, 1); !strings.Contains(test.obstacle, expectedObstacle) {
			t.Errorf("%s: the obstacle is %q, expected %q", name, test.obstacle, expectedObstacle)
		}
	}
}

func TestReplicasSpreadOnceAllNodesHaveFailureDomains(t *testing.T) {
	test := newRereplicationTest(t, 6)
	for index, member := range test.state.Members {
		member.FailureDomain = fmt.Sprint("rack-", index/2)
		test.expectPlan(index == 5, time.Second)
	}
	test.finishMove(1, 32)
	test.expectPlan(false, time.Hour)
}

func TestRemovalContinuesWithoutDeadNodeOrIsGivenUp(t *testing.T) {
	for nodeCount, expectedKind := range map[kv.NodeID]pb.ProcedureKind{5: pb.ProcedureKind_REMOVE_NODES, 4: pb.ProcedureKind_REREPLICATE} {
		test := newRereplicationTest(t, nodeCount)
		test.disk.SpareBytes = 1e13
		test.expectPlan(false, time.Hour)
		request := &pb.ProcedureRequest{Kind: pb.ProcedureKind_REMOVE_NODES, RequestId: 7, Nodes: []*pb.NodeDescription{{Id: 4}}}
		state, removal, err := startMembershipChange(test.state, request, nil)
		if err != nil {
			t.Fatal(err)
		}
		test.state = state
		test.expectPlan(false, time.Hour)
		test.expectPlan(false, testDelay-time.Second, 3)
		test.expectPlan(true, time.Second, 3)
		test.expectPlan(false, time.Hour, 3)
		procedure, isContinued := test.state.MembershipProcedure, expectedKind == removal.Kind
		if procedure.Kind != expectedKind || (procedure.Id == removal.Id) != isContinued || strings.Contains(procedure.Message, "nodes [3] are dead") == isContinued {
			t.Errorf("with %d nodes, the procedure is {%v} after {%v}, expected the kind %v", nodeCount, procedure, removal, expectedKind)
		}
		if test.finishMove(3, 0); (test.state.FindMember(4) == nil) != isContinued {
			t.Errorf("with %d nodes, the members are %v", nodeCount, test.state.ListLocalNodes())
		}
	}
}
