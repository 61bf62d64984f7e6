package cli

import (
	"context"
	"fmt"
	"slices"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/admin/adminclient"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func isWaitingForObservers(reply adminclient.Reply) bool {
	return slices.ContainsFunc(reply.Status.WaitingNodes, func(node *pb.WaitingNode) bool { return node.Id == reply.Status.NodeId })
}

func isAvailable(reply adminclient.Reply) bool { return reply.Status.Available }

// endStartWaits lets the survivors run that wait for the lost nodes, because the plan needs
// their replicas. It returns their statuses once they are available, or have had time to elect leaders.
func (r *recoverCommand) endStartWaits(ctx context.Context, survivors []adminclient.Reply) (_ []adminclient.Reply, err error) {
	order := r.newOrder(true)
	order.EndsStartWait = true
	for _, survivor := range survivors {
		if !isWaitingForObservers(survivor) {
			continue
		}
		if _, err := adminclient.SendQuorumRecoveryOrder(ctx, r.clientConfig, survivor.Endpoint, order); err != nil {
			return nil, err
		}
	}
	isFinished := func() bool {
		return slices.ContainsFunc(survivors, isAvailable) && !slices.ContainsFunc(survivors, isWaitingForObservers)
	}
	for deadline := time.Now().Add(timing.ProcedureCallTimeout); time.Now().Before(deadline) && !isFinished(); {
		time.Sleep(timing.NodeRecoveryPollInterval)
		if survivors, err = adminclient.FindSurvivors(ctx, r.clientConfig, r.lostNodes); err != nil {
			return nil, err
		}
	}
	if index := slices.IndexFunc(survivors, isWaitingForObservers); index >= 0 {
		predicate, _ := wire.DescribeStartWait(survivors[index].Status)
		return nil, fmt.Errorf("site %q %s: start them or, %s", survivors[index].Status.Site, predicate, wire.OverrideAdvice)
	}
	return survivors, nil
}
