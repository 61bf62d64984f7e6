package control

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/failover"
)

// continuity identifies a run of leaderships during which the site has neither stopped nor recorded a suspension without a leader.
type continuity struct {
	id     uint64
	usedAt time.Duration
}

// maxElectionTermCount exceeds the terms of the failed elections within timing.LeadershipGapTimeout.
// A recovery of the group, and a node that records a suspension, skip far more.
const maxElectionTermCount = 64

// takeContinuity continues the run of the previous term's leader, if this process has followed it. With an enrolled witness,
// whose record shows every lift, a split vote may lie in between, and this process may have been that leader.
// A leader that regains its majority within its term continues too, because recording a suspension ends that term on half of the voters.
func (n *nodeView) takeContinuity(term uint64) {
	isContinuous := n.view.term+1 == term && n.view.leader != n.config.Self
	if n.state.GetArbiterRecord().HasEnrolledWitness() {
		isContinuous = n.view.term < term && term <= n.view.term+maxElectionTermCount
	}
	if !isContinuous && n.view.term != term {
		n.view.continuity = continuity{}
	}
}

// getID starts a new run after a gap, such as a pause of the process. A leader calls it for each of its updates.
func (c *continuity) getID(env actor.Env) uint64 {
	if c.id == 0 || env.Now()-c.usedAt >= timing.LeadershipGapTimeout {
		c.id = env.Random() | 1
	}
	c.usedAt = env.Now()
	return c.id
}

// differsOnlyInRemote reports whether newer has only recorded and answered the other site's summaries since known. Each
// restart of the standby causes such a state, so the lack of one must not keep a primary's group from changing its own.
func differsOnlyInRemote(known, newer *wire.SiteState) bool {
	expected := known.CloneVT()
	expected.Version, expected.SummaryVersion, expected.Remote, expected.Suspension = newer.Version, newer.SummaryVersion, newer.Remote, newer.Suspension
	expected.HasCopiedVote = newer.HasCopiedVote
	return proto.Equal(expected, newer)
}

// maybeRecordSuspensionLocally answers RECORD_SUSPENSION on a node without a control leader, and reports whether it does.
// The node ends its term. Once half of the voters have, only a leader with a new continuity can promote the site, and that starts with an open loss window.
func (a *Agent) maybeRecordSuspensionLocally(request *pb.ProcedureRequest, done func(*pb.Procedure, error)) bool {
	g := a.lifecycle.group
	if request.Kind != pb.ProcedureKind_RECORD_SUSPENSION || a.getControlLeader() != 0 || g == nil {
		return false
	}
	procedure := &pb.Procedure{Kind: request.Kind, RequestId: request.RequestId, State: pb.Procedure_FAILED, InstanceId: a.state.InstanceId}
	if err := failover.CheckSuspensionRecord(a.state); err != nil {
		procedure.Message, procedure.SummaryVersion = err.Error(), a.state.SummaryVersion
		done(procedure, nil)
		return true
	}
	if err := failover.CheckSuspensionInstances(a.state, request, false); err != nil {
		procedure.Message, procedure.NeedsOverride = err.Error(), true
		done(procedure, nil)
		return true
	}
	voters := g.replica.AppliedPosition().Voters
	// An initialized or restored disk has the ID of a voter that may still run elsewhere.
	if !slices.Contains(voters, g.replica.ID()) || g.replica.IsSuspect() {
		return false
	}
	for _, voter := range voters {
		procedure.ControlVoters = append(procedure.ControlVoters, uint32(kv.NodeOfReplica(voter)))
	}
	procedure.State, procedure.Message = pb.Procedure_PLANNED, fmt.Sprintf("node %d follows no earlier control leader", a.config.Self)
	if !request.DryRun {
		procedure.State = pb.Procedure_SUCCEEDED
		g.replica.EndTerm()
		a.host.Flush()
	}
	a.host.WaitForWrites(func() { done(procedure, nil) })
	return true
}
