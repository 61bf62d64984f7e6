package adminclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/grpc/status"

	"github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

// FindSurvivors returns the other nodes of the site of lostNodes that reply.
// Without lostNodes, they are those outside the standby, which recovers its groups by itself, or the standby's if only it replies.
func FindSurvivors(ctx context.Context, config client.Config, lostNodes []uint32) ([]Reply, error) {
	return requireSurvivors(FetchAllStatuses(ctx, AddMissingNodes(ctx, config)), lostNodes)
}

func requireSurvivors(replies []Reply, lostNodes []uint32) ([]Reply, error) {
	survivors := selectSurvivors(replies, lostNodes)
	if len(survivors) == 0 && len(lostNodes) == 0 {
		return nil, errors.New("no member of either site replied")
	}
	if len(survivors) == 0 {
		return nil, fmt.Errorf("no other node of the site of node %d replied", lostNodes[0])
	}
	return survivors, nil
}

func selectSurvivors(replies []Reply, lostNodes []uint32) []Reply {
	// The other site can only be recovered once these nodes answer.
	waitingIndex := slices.IndexFunc(replies, func(reply Reply) bool { return len(reply.Status.GetWaitingNodes()) > 0 })
	hasPrimaryReplied := slices.ContainsFunc(replies, func(reply Reply) bool {
		return reply.Status.GetRole() == plimsollv1.SiteRole_PRIMARY || reply.Status.GetRole() == plimsollv1.SiteRole_FENCED
	})
	return slices.DeleteFunc(slices.Clone(replies), func(reply Reply) bool {
		isMember := func(id uint32) bool {
			return slices.ContainsFunc(reply.Status.GetNodes(), func(node *plimsollv1.NodeStatus) bool { return node.Id == id })
		}
		if reply.Status.GetRole() == plimsollv1.SiteRole_SITE_ROLE_UNSPECIFIED {
			// The node has an empty disk, and has not heard from its site yet.
			return true
		}
		if len(lostNodes) == 0 && waitingIndex >= 0 {
			return !isMember(reply.Status.NodeId) || reply.Status.Site != replies[waitingIndex].Status.Site
		}
		if len(lostNodes) == 0 {
			return !isMember(reply.Status.GetNodeId()) || reply.Status.Role == plimsollv1.SiteRole_STANDBY && hasPrimaryReplied
		}
		return !isMember(lostNodes[0]) || !isMember(reply.Status.NodeId) || slices.Contains(lostNodes, reply.Status.NodeId)
	})
}

// SendQuorumRecoveryOrder sends request to the node at endpoint.
func SendQuorumRecoveryOrder(ctx context.Context, config client.Config, endpoint string, request *plimsollv1.ReformGroupsRequest) (*plimsollv1.ReformGroupsResponse, error) {
	connection, err := Dial(config, endpoint)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	response, err := connection.ReformGroups(ctx, request)
	if err != nil {
		return nil, fmt.Errorf("%s: %s", endpoint, status.Convert(err).Message())
	}
	return response, nil
}

// omitActiveNodes returns lostNodes without those that reply with the site's state, and have a control leader or are heard by all survivors.
// Such a node answers surveys itself, and may host voters. If an order declared it lost, a partition would let the minority recover their groups.
func omitActiveNodes(replies, survivors []Reply, lostNodes []uint32) []uint32 {
	return slices.DeleteFunc(slices.Clone(lostNodes), func(node uint32) bool {
		isUnheardBy := func(survivor Reply) bool {
			return !slices.ContainsFunc(survivor.Status.Nodes, func(peer *plimsollv1.NodeStatus) bool { return peer.Id == node && isHeard(peer) })
		}
		return slices.ContainsFunc(replies, func(reply Reply) bool {
			hasState := reply.Status.GetNodeId() == node && reply.Status.GetRole() != plimsollv1.SiteRole_SITE_ROLE_UNSPECIFIED
			return hasState && (reply.Status.ControlLeader != 0 || !slices.ContainsFunc(survivors, isUnheardBy))
		})
	})
}

// isHeard needs the uptime, which comes with the first heartbeat, because a node counts as alive before that.
func isHeard(node *plimsollv1.NodeStatus) bool { return node.Alive && node.UptimeMs > 0 }

func hasReplied(replies []Reply, node uint32) bool {
	return slices.ContainsFunc(replies, func(reply Reply) bool { return reply.Status.GetNodeId() == node })
}

// RecoverQuorums repeats order, which expires, until isRecovered holds for a survivor's status that was requested after notBefore.
// A lost node that is or becomes active moves from order.LostNodes to order.ActiveLostNodes, and gets the order too.
func RecoverQuorums(ctx context.Context, config client.Config, order *plimsollv1.ReformGroupsRequest, notBefore time.Time, isRecovered func(Reply) bool) error {
	order = order.CloneVT()
	order.RequestId = rand.Uint64() | 1
	lostNodes := order.LostNodes
	var survivors []Reply
	for deadline := time.Now().Add(timing.NodeRecoveryTimeout); time.Now().Before(deadline); time.Sleep(timing.NodeRecoveryPollInterval) {
		isConclusive := time.Now().After(notBefore)
		replies := FetchAllStatuses(ctx, AddMissingNodes(ctx, config))
		var err error
		if survivors, err = requireSurvivors(replies, lostNodes); err != nil {
			return err
		}
		order.LostNodes = omitActiveNodes(replies, survivors, order.LostNodes)
		order.ActiveLostNodes = slices.DeleteFunc(slices.Clone(lostNodes), func(node uint32) bool { return slices.Contains(order.LostNodes, node) })
		for _, survivor := range survivors {
			if _, err := SendQuorumRecoveryOrder(ctx, config, survivor.Endpoint, order); err != nil {
				return err
			}
		}
		// Such a node can have the most current replica of a group, which only it would re-form.
		// The survivors have their order already, so none of them still takes its silence for a loss.
		for _, reply := range replies {
			if node := reply.Status.GetNodeId(); slices.Contains(order.ActiveLostNodes, node) {
				// It may have just started. The next attempt repeats a refused order.
				_, _ = SendQuorumRecoveryOrder(ctx, config, reply.Endpoint, order)
			}
		}
		// The order comes first, because a leader that has just lost its majority still looks recovered.
		if isConclusive && slices.ContainsFunc(survivors, isRecovered) {
			return nil
		}
	}
	return newRecoveryTimeoutError(survivors[0].Status, order.LostNodes)
}

// newRecoveryTimeoutError names the dead nodes of site for which the surveys wait, because the order does not list them in lostNodes.
func newRecoveryTimeoutError(site *plimsollv1.SiteStatus, lostNodes []uint32) error {
	var deadNodes []uint32
	for _, node := range site.Nodes {
		if !node.Alive && !slices.Contains(lostNodes, node.Id) {
			deadNodes = append(deadNodes, node.Id)
		}
	}
	if len(deadNodes) == 0 {
		return fmt.Errorf("the site is still unavailable after %v: see `plimsoll status`", timing.NodeRecoveryTimeout)
	}
	return fmt.Errorf("the site is still unavailable after %v, and the nodes %v do not answer: start them, or repeat the command with them in --lost",
		timing.NodeRecoveryTimeout, deadNodes)
}

// PrepareRemoval precedes a REMOVE_NODES request to site. If that names dead nodes without which the standby cannot follow,
// it lifts the lag limit until they are gone, waits for those that are only restarting, and recovers the standby's
// control group without the others. report gets each step. It changes nothing if site would refuse the request.
// It sets request.RunningNodes, and may set request.HasExportedLostCommits.
func PrepareRemoval(ctx context.Context, config client.Config, site string, request *plimsollv1.ProcedureRequest, report func(step string)) error {
	// A node that is not asked would count as silent.
	config = AddMissingNodes(ctx, config)
	replies := FetchAllStatuses(ctx, config)
	suspension := &plimsollv1.ProcedureRequest{Kind: plimsollv1.ProcedureKind_SUSPEND_STANDBY, DryRun: request.DryRun, AllowUnreportedLoss: request.AllowUnreportedLoss}
	silentNodes := listSilentNodes(replies, request.Nodes)
	defer func() { request.RunningNodes = listRunningNodes(request.Nodes, silentNodes) }()
	if len(silentNodes) == 0 {
		return nil
	}
	for _, node := range silentNodes {
		suspension.Nodes = append(suspension.Nodes, &plimsollv1.NodeDescription{Id: node})
	}
	if slices.ContainsFunc(selectSurvivors(replies, silentNodes), isStandbyWithAvailability(true)) {
		time.Sleep(timing.FailureDetectionTime)
		replies = FetchAllStatuses(ctx, config)
	}
	if !slices.ContainsFunc(selectSurvivors(replies, silentNodes), isStandbyWithAvailability(false)) {
		return nil
	}
	if err := checkRemovalRequest(replies, site, request); err != nil {
		return err
	}
	index := slices.IndexFunc(replies, func(reply Reply) bool { return reply.Status.GetRole() == plimsollv1.SiteRole_PRIMARY })
	if index < 0 {
		return fmt.Errorf("nodes %v may hold the only copy of some shards, and no primary that could refill them has replied", silentNodes)
	}
	if !request.Force && !canRefillStandby(replies[index].Status) {
		if err := checkRefillSource(ctx, config, replies[index].Status, silentNodes); err != nil {
			return err
		}
	}
	// A standby that has not followed the primary's fork may not even know of it.
	hasFollowed := func(reply Reply) bool { return reply.Status.HasForksOf(replies[index].Status) }
	if !request.Force && !slices.ContainsFunc(selectSurvivors(replies, silentNodes), hasFollowed) {
		return newUnexportedCommitsError(site)
	}
	if err := checkUnexportedCommits(ctx, config, replies[index].Status, request); err != nil {
		return err
	}
	isLogging := slices.ContainsFunc(selectSurvivors(replies, silentNodes), hasRoomInOutageLogs)
	if !isLogging {
		if err := checkRemovalOrder(ctx, config, replies, newRemovalOrder(request, silentNodes)); err != nil {
			return err
		}
		procedure, err := RunProcedure(ctx, config, replies[index].Status.Site, suspension, nil)
		if err != nil {
			return err
		}
		report(procedure.Message)
	}
	if request.DryRun {
		return nil
	}
	for deadline := time.Now().Add(timing.NodeRestartTimeout); time.Now().Before(deadline); {
		time.Sleep(timing.NodeRecoveryPollInterval)
		if silentNodes = listSilentNodes(FetchAllStatuses(ctx, config), suspension.Nodes); len(silentNodes) == 0 {
			// The control leader must have heard from them too.
			time.Sleep(timing.FailureDetectionTime)
			return nil
		}
	}
	if !request.Force {
		// The primary can have failed during the wait.
		if err := checkRefillSource(ctx, config, replies[index].Status, silentNodes); err != nil {
			return err
		}
	}
	if isLogging {
		return nil
	}
	return RecoverQuorums(ctx, config, newRemovalOrder(request, silentNodes), time.Time{}, func(reply Reply) bool { return reply.Status.ControlLeader != 0 })
}

// newRemovalOrder returns the order that re-forms the standby's control group without silentNodes, before request removes them.
func newRemovalOrder(request *plimsollv1.ProcedureRequest, silentNodes []uint32) *plimsollv1.ReformGroupsRequest {
	return &plimsollv1.ReformGroupsRequest{LostNodes: silentNodes, PrecedesRemoval: !request.Force, AllowUnreportedLoss: request.AllowUnreportedLoss}
}

// checkRemovalOrder returns a survivor's refusal of order, before the lag limit is lifted. A dry run without EndsStartWait ends no wait.
func checkRemovalOrder(ctx context.Context, config client.Config, replies []Reply, order *plimsollv1.ReformGroupsRequest) error {
	for _, survivor := range selectSurvivors(replies, order.LostNodes) {
		plan := order.CloneVT()
		plan.DryRun = true
		// A survivor that has just started judges the plan by these nodes alone, and later judges the order by all that are silent.
		for _, node := range survivor.Status.Nodes {
			if !hasReplied(replies, node.Id) && !isHeard(node) && !slices.Contains(plan.LostNodes, node.Id) {
				plan.LostNodes = append(plan.LostNodes, node.Id)
			}
		}
		if _, err := SendQuorumRecoveryOrder(ctx, config, survivor.Endpoint, plan); err != nil {
			return err
		}
	}
	return nil
}

// hasRoomInOutageLogs reports whether the standby of reply follows without its dead nodes.
func hasRoomInOutageLogs(reply Reply) bool {
	logs := reply.Status.GetStandby().GetOutageLogs()
	return logs != nil && !logs.Full && reply.Status.ControlLeader != 0
}

// checkRefillSource returns an error unless the site of primary can refill the standby's shards on silentNodes, and is still on the same timeline.
// It waits up to timing.ProcedureReadinessTimeout for elections and for the reports that follow a change of mode.
func checkRefillSource(ctx context.Context, config client.Config, primary *plimsollv1.SiteStatus, silentNodes []uint32) error {
	for deadline := time.Now().Add(timing.ProcedureReadinessTimeout); ctx.Err() == nil && time.Now().Before(deadline); time.Sleep(timing.NodeRecoveryPollInterval) {
		current, isFound := selectBestReply(FetchAllStatuses(ctx, config), SiteSelector{Name: primary.Site}.matches)
		if isFound && current.Status.Timeline == primary.Timeline && canRefillStandby(current.Status) {
			return nil
		}
	}
	return fmt.Errorf("nodes %v may hold the only copy of some commits, and site %q cannot refill their shards (see `plimsoll status`): "+
		"start the nodes or repair that site and repeat the command, or pass --force to give those commits up", silentNodes, primary.Site)
}

// canRefillStandby reports whether site is a primary with a leader in every shard, and without a sign of lost history.
func canRefillStandby(site *plimsollv1.SiteStatus) bool {
	return site.Role == plimsollv1.SiteRole_PRIMARY && site.Available && site.FenceReason == "" && len(site.DivergedShards) == 0
}

// checkRemovalRequest runs the checks of request on the statuses, because site may have no control leader that could.
func checkRemovalRequest(replies []Reply, site string, request *plimsollv1.ProcedureRequest) error {
	var nodes []uint32
	for _, node := range request.Nodes {
		owner, isFound := selectBestReply(replies, func(siteStatus *plimsollv1.SiteStatus) bool { return !IsOutsideSite(siteStatus, kv.NodeID(node.Id)) })
		if isFound && owner.Status.Site != site {
			return fmt.Errorf("node %d belongs to site %q, not to site %q", node.Id, owner.Status.Site, site)
		}
		nodes = append(nodes, node.Id)
	}
	best, _ := selectBestReply(replies, SiteSelector{Name: site}.matches)
	if err := CheckRemoval(best.Status, nodes); err != nil {
		return fmt.Errorf("%w, or start a replacement with the same ID and an empty disk", err)
	}
	return nil
}

// checkUnexportedCommits returns the refusal that request would get from the standby of primary for giving up lost commits.
// It sets request.HasExportedLostCommits if primary knows that there are none, because a new control leader of the standby would not.
func checkUnexportedCommits(ctx context.Context, config client.Config, primary *plimsollv1.SiteStatus, request *plimsollv1.ProcedureRequest) error {
	if request.Force || acceptIfAllExported(primary, request) {
		return nil
	}
	// The standby knows which shards hold them, unless it has lost its control leader with the nodes.
	planContext, cancel := context.WithTimeout(ctx, timing.ProcedureReadinessTimeout)
	defer cancel()
	plan := request.CloneVT()
	plan.DryRun = true
	if procedure, err := RunProcedure(planContext, config, primary.OtherSite, plan, nil); procedure != nil {
		return err
	}
	// The primary's shards are unreported for a moment after each change of its mode, such as a suspension.
	current, isFound := selectBestReply(FetchAllStatuses(ctx, config), SiteSelector{Name: primary.Site}.matches)
	if isFound && current.Status.Role == plimsollv1.SiteRole_PRIMARY && current.Status.Available && acceptIfAllExported(current.Status, request) {
		return nil
	}
	return newUnexportedCommitsError(primary.OtherSite)
}

func newUnexportedCommitsError(site string) error {
	return fmt.Errorf("the silent nodes of site %q may hold lost commits that are not in the reconciliation log yet: "+
		"start them and repeat the command, or pass --force to give those commits up", site)
}

// acceptIfAllExported reports whether primary knows of no unexported commit, and tells request so if it would know of any.
func acceptIfAllExported(primary *plimsollv1.SiteStatus, request *plimsollv1.ProcedureRequest) bool {
	if primary.LostBatchCount > 0 {
		return false
	}
	if primary.UnreportedShardCount > 0 {
		// A standby that loses its majority just after an election never corrects that count. Without a fork, its own check suffices.
		return slices.Index(primary.Timelines, cmp.Or(primary.BaseTimeline, primary.Timeline)) == 0
	}
	// A primary that has not heard of the rejoin counts none either. A visible cut shows that it has, because each timeline starts without one.
	request.HasExportedLostCommits = primary.Available && primary.GetStandby().GetVisibleCut() != 0
	return true
}

func listSilentNodes(replies []Reply, nodes []*plimsollv1.NodeDescription) (silentNodes []uint32) {
	for _, node := range nodes {
		if !hasReplied(replies, node.Id) {
			silentNodes = append(silentNodes, node.Id)
		}
	}
	return silentNodes
}

func listRunningNodes(nodes []*plimsollv1.NodeDescription, silentNodes []uint32) (runningNodes []uint32) {
	for _, node := range nodes {
		if !slices.Contains(silentNodes, node.Id) {
			runningNodes = append(runningNodes, node.Id)
		}
	}
	return runningNodes
}

func isStandbyWithAvailability(isAvailable bool) func(Reply) bool {
	return func(reply Reply) bool {
		return reply.Status.Role == plimsollv1.SiteRole_STANDBY && reply.Status.Available == isAvailable
	}
}
