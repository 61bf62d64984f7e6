package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// runWithStandbySnapshot runs script once a checkpoint has passed a snapshot of a standby
// with four nodes and one replica per shard. Every node then has a part of it that a move does not copy.
func runWithStandbySnapshot(t *testing.T, script func(s *simulation, c *client, point *pb.ReadPoint)) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			options := Options{Seed: seed, hasLargePrimary: true, standbyShapes: []siteShape{{4, 1}}}
			result := runScript(options, func(s *simulation, p *process) {
				p.sleep(3 * time.Second)
				c := &client{sim: s, process: p, primarySite: east}
				request := &pb.PinSnapshotRequest{ReadPoint: &pb.ReadPoint{Standby: true, AnyAge: true}, TtlMs: uint64(time.Hour.Milliseconds())}
				response := c.callMachine(s.listMachines(west)[0], &pb.Request{PinSnapshot: request})
				if response.GetPinSnapshot() == nil {
					s.fail(snapshotWaitCheck, "PinSnapshot got {%v}", response)
				}
				s.faults.mayExceedLagLimit, s.faults.hasChangedMembers[west] = true, true
				for range 3 {
					p.sleep(time.Second)
					s.skipped += 65 * time.Second
				}
				p.sleep(2 * time.Second)
				script(s, c, response.PinSnapshot.ReadPoint)
			})
			if result.Violation != nil {
				t.Fatal(result.Violation)
			}
		})
	}
}

// requireSnapshotWait fails the run unless the standby's removal soon says that it waits for the snapshots of leaving.
func (s *simulation) requireSnapshotWait(p *process, leaving *machine) {
	expected := fmt.Sprintf("only node %d holds", leaving.settings.ID)
	for deadline := s.now + recoveryTimeout; ; p.sleep(pollInterval) {
		procedure := s.listMachines(west)[0].getStatus().MembershipProcedure
		if strings.Contains(procedure.GetMessage(), expected) {
			return
		}
		if procedure.GetState() == pb.Procedure_SUCCEEDED || s.now > deadline {
			s.fail(snapshotWaitCheck, "the removal is {%v}, expected a message with %q", procedure, expected)
		}
	}
}

// The last phase releases the snapshot, and requires that the removal finishes.
func TestAwaitedSnapshotSurvivesRestartsOfItsHolders(t *testing.T) {
	runWithStandbySnapshot(t, func(s *simulation, c *client, point *pb.ReadPoint) {
		p, machines := c.process, s.listMachines(west)
		leaving := machines[3]
		s.startProcedure(west, &pb.ProcedureRequest{Kind: pb.ProcedureKind_REMOVE_NODES, Nodes: leaving.describe()})
		s.requireSnapshotWait(p, leaving)
		for _, m := range slices.Backward(machines) {
			restartAfter(p, time.Second, m)
			p.sleep(3 * time.Second)
			s.requireSnapshotWait(p, leaving)
		}
		if _, readPoint := c.scanRange(point, kv.Range{End: []byte(markerPrefix)}, 0); readPoint == nil {
			s.fail(snapshotWaitCheck, "the snapshot {%v} is unreadable", point)
		}
	})
}

func TestRemovalDoesNotWaitForSnapshotWithLostShard(t *testing.T) {
	runWithStandbySnapshot(t, func(s *simulation, c *client, _ *pb.ReadPoint) {
		machines := s.listMachines(west)
		// The others are a majority of the control group.
		leaving, dead := machines[2], machines[3]
		dead.crash(true)
		defer dead.start()
		s.faults.hasLostStandbyData = true
		c.process.sleep(2 * time.Second)
		request := &pb.ProcedureRequest{Kind: pb.ProcedureKind_REMOVE_NODES, Nodes: slices.Concat(leaving.describe(), dead.describe())}
		if procedure := s.runRequest(c.process, machines[0], request); procedure.GetState() != pb.Procedure_SUCCEEDED {
			s.fail(snapshotWaitCheck, "the removal ended as {%v}", procedure)
		}
	})
}
