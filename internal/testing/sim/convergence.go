package sim

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/gateway"
	"github.com/jinhai-freight/plimsoll/internal/site/reconcile"
)

const (
	// recoveryTimeout bounds the time from healing the faults to the final state.
	recoveryTimeout = 40 * time.Second
	pollInterval    = 100 * time.Millisecond
)

// finalState is the data on which all replicas of both sites have agreed.
type finalState struct {
	timeline                 *timeline
	rows, reconciliationRows []*pb.Row
}

// waitUntil polls checkCondition until it returns nil.
func (s *simulation) waitUntil(p *process, check string, checkCondition func() error) {
	for err := checkCondition(); err != nil; err = checkCondition() {
		if s.now-s.faults.healTime > recoveryTimeout {
			s.logStatuses()
			s.fail(check, "%v after all faults were healed: %v", recoveryTimeout, err)
		}
		s.logger.Debug("waiting", "check", check, "error", err)
		s.unlistAwaitedSpares()
		p.sleep(pollInterval)
	}
}

func (s *simulation) logStatuses() {
	for _, m := range s.machines {
		if m.instance != nil {
			m.logger.Debug("final status", "status", m.instance.node.Agent.GetStatus())
		}
	}
}

// waitForRoles does what the runbook asks of an operator, until there is one primary and its
// standby. Each step of the last phase calls it, because a delayed request can still change the roles.
func (s *simulation) waitForRoles(p *process) (primary string) {
	s.waitUntil(p, "progress of roles", func() error {
		err := s.checkRoles()
		if err != nil {
			s.repairRoles()
		}
		return err
	})
	primary, _ = s.findSite(wire.Role_ROLE_PRIMARY)
	return primary
}

func (s *simulation) checkRoles() error {
	primary, isFound := s.findSite(wire.Role_ROLE_PRIMARY)
	states := s.monitor.siteStates
	if isFound && s.hasStandby() {
		standby := states[getOtherSite(primary)].GetMode()
		isFound = standby.GetRole() == wire.Role_ROLE_STANDBY && standby.Timeline == states[primary].Mode.Timeline
	}
	for _, site := range s.scenario.deployment.Sites {
		state := states[site.Name]
		if !isFound || state.SiteProcedure.GetState() == pb.Procedure_RUNNING || state.AwaitsRedundancy {
			return fmt.Errorf("the modes are {%v} and {%v}, and the procedures {%v} and {%v}",
				states[east].GetMode(), states[west].GetMode(), states[east].GetSiteProcedure(), states[west].GetSiteProcedure())
		}
	}
	return nil
}

func (s *simulation) repairRoles() {
	for _, site := range s.scenario.deployment.Sites {
		state := s.monitor.siteStates[site.Name]
		cause, other := state.GetFence().GetCause(), s.monitor.siteStates[getOtherSite(site.Name)]
		// A site without any disk can neither accept nor decline a handover.
		if cause == wire.Fence_HANDOVER && s.faults.hasLostStandbyData && s.now-s.faults.healTime > recoveryTimeout/4 {
			s.startProcedure(site.Name, &pb.ProcedureRequest{Kind: pb.ProcedureKind_PROMOTE, Force: true})
		}
		if state.GetMode().GetRole() == wire.Role_ROLE_PRIMARY && int(state.RequiredReplicaCount) > len(state.ListLocalNodes())-len(state.MembershipTarget.GetLeaving()) {
			s.counts["wait for replicas that do not fit"]++
			s.startProcedure(site.Name, &pb.ProcedureRequest{Kind: pb.ProcedureKind_PROMOTE, Force: true, AllowFewerReplicas: true})
		}
		if state.GetSiteProcedure().GetState() == pb.Procedure_RUNNING || other.GetSiteProcedure().GetKind() == pb.ProcedureKind_REJOIN &&
			other.SiteProcedure.State == pb.Procedure_RUNNING {
			continue
		}
		if cause == wire.Fence_SUPERSEDED || cause == wire.Fence_SIBLING && (site.Name == east || other.GetFence() == nil) {
			s.startProcedure(site.Name, &pb.ProcedureRequest{Kind: pb.ProcedureKind_REJOIN})
		}
	}
}

// listMembers returns the machines that site's newest state lists.
func (s *simulation) listMembers(site string) []*machine {
	nodes := s.monitor.siteStates[site].ListLocalNodes()
	return slices.DeleteFunc(s.listMachines(site), func(m *machine) bool { return !slices.Contains(nodes, m.settings.ID) })
}

// checkReplicas returns an error unless every member is available and every shard has all its replicas.
func (s *simulation) checkReplicas(site string) error {
	// The monitor's newest state may have been lost with the disks of a standby.
	members := s.listMembers(site)
	state := members[0].instance.node.Agent.GetState()
	for _, m := range members {
		status := m.instance.node.Agent.GetStatus()
		if !status.Available || len(status.LaggingControlNodes) > 0 || status.MembershipProcedure.GetState() == pb.Procedure_RUNNING || m.instance.node.Agent.GetState().Version != state.Version {
			return fmt.Errorf("node %d has the status {%v}", m.settings.ID, status)
		}
		for _, shard := range status.Shards {
			if len(shard.Voters) != int(state.ReplicaCount) || len(shard.Synchronized) != len(shard.Voters) || len(shard.Learners) > 0 {
				return fmt.Errorf("site %s has the shard {%v}", site, shard)
			}
		}
	}
	return nil
}

// readFinalState requires a commit on every shard, and then equal digests on all replicas of both sites.
func (s *simulation) readFinalState(p *process) (final finalState) {
	c := &client{sim: s, process: p, knowsMembers: true}
	s.waitUntil(p, "progress of commits", func() error {
		c.primarySite = s.waitForRoles(p)
		request := &pb.CommitRequest{}
		for tag := range tagCount {
			request.Mutations = append(request.Mutations, newPut(formatKey(flagPrefix, tag), nil))
		}
		if !c.commit(request) {
			return fmt.Errorf("site %s commits nothing", c.primarySite)
		}
		return nil
	})
	for _, site := range s.scenario.deployment.Sites {
		s.waitUntil(p, "progress of replicas", func() error {
			s.waitForRoles(p)
			s.releaseAwaitedSnapshots(p, site.Name)
			return s.checkReplicas(site.Name)
		})
		if s.options.hasLargePrimary {
			s.waitUntil(p, "progress of leaders", func() error { return s.checkLeadersReturned(site.Name) })
		}
	}
	if s.witness != nil {
		s.waitUntil(p, "progress of the witness", func() error {
			s.waitForRoles(p)
			return s.checkWitnessVotes()
		})
	}
	// A request that is still in flight would commit after the final state was read.
	s.waitUntil(p, "progress of resolution", func() error { return s.resolveUnknownOutcomes(c) })
	s.waitUntil(p, "progress of the export", func() error { return s.checkExportFinished(p) })
	if s.faults.historyLoss != nil {
		// Like `reconcile list`, this moves the prepares that the survivors have exported to the standby's copies of their commits.
		s.waitUntil(p, "progress of the summary", func() error {
			_, err := s.listMembers(s.waitForRoles(p))[0].instance.openReconciliationLog().Summarize(newProcessContext(context.Background(), p))
			return err
		})
	}
	s.waitUntil(p, "progress of snapshots", func() (err error) {
		c.primarySite = s.waitForRoles(p)
		if final, err = s.compareReplicas(c); err != nil {
			s.releaseSnapshots(c.primarySite)
			return err
		}
		return s.checkPendingCount(c.primarySite, final)
	})
	for _, point := range s.history.keptPoints {
		c.readSnapshot(point)
	}
	return final
}

// keepSnapshot reports whether point stays pinned, so that it is read after checkpoints, restarts and moves.
func (s *simulation) keepSnapshot(point *pb.ReadPoint) bool {
	const maxKeptCount = 6
	if len(s.history.keptPoints) == maxKeptCount || !s.drawChance(0.5) {
		return false
	}
	s.history.keptPoints = append(s.history.keptPoints, point)
	return true
}

// releaseSnapshots ends the snapshots that clients have abandoned. They outlast
// recoveryTimeout, and could take all pins.
func (s *simulation) releaseSnapshots(site string) {
	for _, point := range s.history.pinnedPoints {
		s.submit(s.listMembers(site)[0], &pb.Request{PinSnapshot: &pb.PinSnapshotRequest{ReadPoint: point}}, func(*pb.Response) {})
	}
	s.history.pinnedPoints = nil
}

// checkExportFinished returns an error unless the shards report no lost batches for longer than a report takes.
func (s *simulation) checkExportFinished(p *process) error {
	const pollCount = 8
	// A detached site starts with a fork.
	if timelines := s.monitor.timelineOrder; len(timelines) == 1 && len(timelines[0].lineage) == 1 {
		return nil
	}
	s.waitForRoles(p)
	for range pollCount {
		for _, site := range s.scenario.deployment.Sites {
			if status := s.listMembers(site.Name)[0].instance.node.Agent.GetStatus(); status.LostBatchCount > 0 {
				return fmt.Errorf("site %s has the status {%v}", site.Name, status)
			}
		}
		p.sleep(pollInterval)
	}
	return nil
}

// resolveUnknownOutcomes makes the outcome of every transaction final.
func (s *simulation) resolveUnknownOutcomes(c *client) error {
	s.history.isClosed = true
	primary := s.waitForRoles(c.process)
	var err error
	pendingCount := 0
	awaitResult(c.process, 2*clientTimeout, func(complete func(bool)) {
		for _, t := range s.history.transactionOrder {
			if t.commitTimestamp != 0 || t.isFinal || t.abortReason != nil && t.submitCount == 1 {
				continue
			}
			pendingCount++
			s.submit(drawElement(s, s.listMembers(primary)...), &pb.Request{Resolve: &pb.ResolveRequest{Request: t.request}}, func(response *pb.Response) {
				// WRONG_SITE is the answer for a timeline that was abandoned for its sibling.
				t.isFinal = response.Error == nil || isShardVerdict(response) || response.Error.Permanent || response.Error.Code == pb.Error_WRONG_SITE
				if !t.isFinal {
					err = fmt.Errorf("transaction %v: %v", t.id, response.Error)
				}
				if pendingCount--; pendingCount == 0 {
					complete(true)
				}
			})
		}
		if pendingCount == 0 {
			complete(true)
		}
	})
	if pendingCount > 0 {
		return fmt.Errorf("%d calls of Resolve have no answer", pendingCount)
	}
	return err
}

// compareReplicas fails the run if replicas differ. An error means that it could not compare them.
func (s *simulation) compareReplicas(c *client) (finalState, error) {
	response := c.callPrimary(&pb.Request{PinSnapshot: &pb.PinSnapshotRequest{TtlMs: 5000}})
	point := response.GetPinSnapshot().GetReadPoint()
	if point == nil {
		return finalState{}, fmt.Errorf("PinSnapshot got {%v}", response)
	}
	var digests []gateway.ReplicaDigest
	for _, site := range s.scenario.deployment.Sites {
		i := drawElement(s, s.listMembers(site.Name)...).instance
		// A worker computes its digests one at a time.
		timeout := max(3*time.Second, time.Duration(s.scenario.deployment.ShardCount)*50*time.Millisecond)
		collected := awaitResult(c.process, timeout, func(complete func([]gateway.ReplicaDigest)) {
			i.loops[actor.Gateway].Post(func() { i.node.Gateway.CollectDigests(context.Background(), kv.Timestamp(point.Timestamp), complete) })
		})
		if len(collected) == 0 || slices.ContainsFunc(collected, func(digest gateway.ReplicaDigest) bool { return digest.Failure != "" }) {
			return finalState{}, fmt.Errorf("site %s returned the digests %+v at %v", site.Name, collected, kv.Timestamp(point.Timestamp))
		}
		digests = append(digests, collected...)
	}
	for _, digest := range digests {
		first := digests[slices.IndexFunc(digests, func(other gateway.ReplicaDigest) bool { return other.Shard == digest.Shard })]
		if !bytes.Equal(first.Digest, digest.Digest) {
			s.fail("P10 equal replicas", "at %v, %+v differs from %+v", kv.Timestamp(point.Timestamp), digest, first)
		}
	}
	rows, point := c.scanRange(point, kv.Range{}, 0)
	var reconciliationRows []*pb.Row
	if point != nil {
		reconciliationRows, point = c.scanRange(point, reconcile.KeyRange(), 0)
	}
	if point == nil {
		return finalState{}, fmt.Errorf("site %s serves no scan of a pinned snapshot", c.primarySite)
	}
	return finalState{timeline: s.monitor.timelines[point.Timeline], rows: rows, reconciliationRows: reconciliationRows}, nil
}
