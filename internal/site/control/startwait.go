package control

import (
	"fmt"
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

// Until Config.StartGate opens, the agent gets no events. This file has what it does for operators meanwhile.

func (a *Agent) isHeld() bool { return a.config.StartGate != nil && !a.config.StartGate.IsOpen() }

// ExpireCalls takes the position of Tick while Config.StartGate is closed.
func (a *Agent) ExpireCalls() { a.calls.retryCalls(0) }

// overridingRequest is an operator's request that may have --allow-unreported-loss.
type overridingRequest interface {
	GetAllowUnreportedLoss() bool
	GetDryRun() bool
}

func (a *Agent) maybeOverrideStartWait(request overridingRequest) {
	if a.config.StartGate != nil && request.GetAllowUnreportedLoss() && !request.GetDryRun() {
		a.config.StartGate.Override()
	}
}

func (a *Agent) addStartWaits(status *pb.SiteStatus) {
	if a.config.StartGate == nil {
		return
	}
	if status.WaitingNodes = a.config.StartGate.ListWaitingNodes(); !a.isHeld() {
		return
	}
	status.Available, status.FenceReason = false, fmt.Sprintf("node %d waits for its observers to vouch for its disk", a.config.Self)
	// The failure detector does not run yet.
	for _, node := range status.Nodes {
		node.Alive = node.Id == status.NodeId || !slices.ContainsFunc(status.WaitingNodes, func(waiting *pb.WaitingNode) bool {
			return slices.Contains(waiting.AwaitedObservers, node.Id)
		})
	}
}
