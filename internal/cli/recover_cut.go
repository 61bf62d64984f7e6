package cli

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/admin/adminclient"
	"github.com/jinhai-freight/plimsoll/internal/admin/health"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/site/failover"
)

// planCut returns what the recovery of a primary does to its other shards, or refuses it before anything has changed.
// The site checks again once its groups have leaders, because only they know the ends of their logs.
func (r *recoverCommand) planCut(ctx context.Context, survivors []adminclient.Reply, plan *pb.ReformGroupsResponse) (string, error) {
	site := survivors[0].Status
	if len(r.lostNodes) > 0 && len(plan.MinorityShards) == 0 && !site.AwaitsRecoveryCut {
		return "", nil
	}
	const consequence = ", and all shards go back to one cut and move their later commits to the reconciliation log"
	replicas, err := r.fetchSurvivingReplicas(ctx, survivors)
	if err != nil {
		return "", err
	}
	// A standby may have what the survivors lack.
	if obstacle := describeCutObstacle(replicas); obstacle != "" && site.OtherSite == "" {
		return "", errors.New(failover.DescribeRecoveryRefusal(obstacle, false))
	}
	return consequence, nil
}

// fetchSurvivingReplicas returns an error if a shard has only empty replicas. It asks again first, because a node may have just started.
func (r *recoverCommand) fetchSurvivingReplicas(ctx context.Context, survivors []adminclient.Reply) ([]*pb.SurvivingReplica, error) {
	for deadline := time.Now().Add(timing.ProcedureReadinessTimeout); ; time.Sleep(timing.NodeRecoveryPollInterval) {
		var replicas []*pb.SurvivingReplica
		for _, survivor := range survivors {
			response, err := r.fetchPlan(ctx, survivor.Endpoint)
			if err != nil {
				return nil, err
			}
			replicas = append(replicas, response.Replicas...)
		}
		emptyShards := listEmptyShards(replicas)
		if len(emptyShards) == 0 {
			return replicas, nil
		} else if time.Now().After(deadline) {
			return nil, fmt.Errorf("every running replica of %s is empty: unless a node is still starting, promote the standby or restore a backup", health.FormatShardList(emptyShards))
		}
	}
}

// listEmptyShards returns the shards that have replicas, all of which are empty.
func listEmptyShards(replicas []*pb.SurvivingReplica) []uint32 {
	hasSurvivor := map[uint32]bool{}
	for _, replica := range replicas {
		hasSurvivor[replica.Shard] = hasSurvivor[replica.Shard] || !replica.IsEmpty
	}
	maps.DeleteFunc(hasSurvivor, func(_ uint32, isTrue bool) bool { return isTrue })
	return slices.Sorted(maps.Keys(hasSurvivor))
}

// describeCutObstacle returns "" unless the tables of one of replicas have commits that the best replica of another shard clearly predates.
func describeCutObstacle(replicas []*pb.SurvivingReplica) string {
	var highestFloor *pb.SurvivingReplica
	bestByShard := map[uint32]*pb.SurvivingReplica{}
	for _, replica := range replicas {
		if replica.FloorTimestamp > highestFloor.GetFloorTimestamp() {
			highestFloor = replica
		}
		if replica.CompleteTimestamp > bestByShard[replica.Shard].GetCompleteTimestamp() {
			bestByShard[replica.Shard] = replica
		}
	}
	for _, replica := range replicas {
		gap := time.Duration(highestFloor.GetFloorUnixMs()-replica.CompleteUnixMs) * time.Millisecond
		if replica == bestByShard[replica.Shard] && replica.CompleteTimestamp < highestFloor.GetFloorTimestamp() && gap > timing.MaxUnappliedLogSpan {
			return fmt.Sprintf("the best surviving replica of shard %d is %v behind the tables of shard %d", replica.Shard, gap.Round(100*time.Millisecond), highestFloor.Shard)
		}
	}
	return ""
}

// waitForRecoveryCut follows the promotion that takes the shards of before back to one cut, and starts it again if it has failed.
// It returns the command's result, which begins with outcome if the site is available.
func (r *recoverCommand) waitForRecoveryCut(ctx context.Context, before *pb.SiteStatus, outcome string) (string, error) {
	for deadline := time.Now().Add(2 * timing.NodeRecoveryTimeout); time.Now().Before(deadline); time.Sleep(timing.NodeRecoveryPollInterval) {
		connection, err := adminclient.ConnectToSite(ctx, r.clientConfig, adminclient.SiteSelector{Name: before.Site})
		if err != nil {
			return "", err
		}
		site := connection.Status
		_ = connection.Close()
		procedure := site.SiteProcedure
		isPromoting := procedure.GetKind() == pb.ProcedureKind_PROMOTE && procedure.State == pb.Procedure_RUNNING && site.RedundancyWait == ""
		switch {
		case !site.Available || isPromoting || site.AwaitsRecoveryCut && site.Role == pb.SiteRole_PRIMARY:
		case site.AwaitsRecoveryCut:
			request := &pb.ProcedureRequest{Kind: pb.ProcedureKind_PROMOTE, Force: true, AllowUnreportedLoss: r.allowsUnreportedLoss}
			if _, err := adminclient.RunProcedure(ctx, r.clientConfig, site.Site, request, nil); err != nil {
				return "", fmt.Errorf("the groups have leaders again, but site %q stays fenced: %w", site.Site, err)
			}
		case site.Role == pb.SiteRole_FENCED:
			return fmt.Sprintf("the groups of site %q have leaders, and it is fenced: %s", site.Site, site.FenceReason), nil
		case site.Timeline != before.Timeline:
			return outcome + ". Now " + procedure.GetMessage(), nil
		default:
			return outcome, nil
		}
	}
	return "", fmt.Errorf("the shards of site %q have not gone back to one cut after %v: see `plimsoll status`", before.Site, 2*timing.NodeRecoveryTimeout)
}
