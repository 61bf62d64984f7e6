package control

import (
	"fmt"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/placement"
)

// listRemovedNodes returns the nodes that have provably left a site with members. known are former or
// current ones. The initial members are added, because earlier releases have recorded no removal.
func (n *nodeView) listRemovedNodes(members []*wire.Member, known ...[]uint32) []uint32 {
	initial := placement.ListMemberIDs(n.config.InitialState.ListMembers(true))
	return placement.Subtract(placement.Merge(append(known, initial)...), placement.ListMemberIDs(members))
}

// getKnownMembership returns the site's members and former members as the node's state has them or, on an empty disk, the other site.
func (n *nodeView) getKnownMembership() (members []*wire.Member, removedNodes []uint32) {
	if n.hasState || n.siteRecord == nil {
		members = n.state.ListMembers(true)
		return members, n.listRemovedNodes(members, n.state.RemovedNodes)
	}
	// `standby attach` records every configured node. If none remains, a new site has reused the IDs.
	members = slices.DeleteFunc(slices.Clone(n.siteRecord.Members), func(member *wire.Member) bool { return slices.Contains(n.siteRecord.RemovedNodes, member.Id) })
	if len(members) == 0 {
		members = n.siteRecord.Members
	}
	return members, n.listRemovedNodes(members, n.siteRecord.RemovedNodes)
}

// listPossibleMembers returns the nodes that may have a newer state of the site than this one: the known members,
// and all configured nodes that have not provably left. Those may have joined since the membership was recorded.
func (n *nodeView) listPossibleMembers() []kv.NodeID {
	members, removedNodes := n.getKnownMembership()
	if n.restore.IsMarked() {
		// A removal on a restored disk proves nothing, because `node add` accepts a removed ID.
		removedNodes = nil
	}
	nodes := placement.ListMemberIDs(members)
	for _, node := range n.config.ConfiguredNodes {
		if !slices.Contains(removedNodes, uint32(node)) {
			nodes = append(nodes, uint32(node))
		}
	}
	return placement.ToNodeIDs(placement.Merge(nodes))
}

// listUnlistedNodes returns the possible members that the state lacks. There are none once a control leader has confirmed it.
func (a *Agent) listUnlistedNodes() []kv.NodeID {
	if a.isStateConfirmed {
		return nil
	}
	return slices.DeleteFunc(a.listPossibleMembers(), func(node kv.NodeID) bool { return node == a.config.Self || slices.Contains(a.localNodes, node) })
}

// updatePeers tells the failure detector and the control replica whom to ask.
func (a *Agent) updatePeers() {
	if a.hasState {
		a.detector.SetPeers(a.localNodes, a.state)
	} else {
		a.detector.SetPeers(a.listPossibleMembers(), a.state)
	}
	a.config.Forwarder.SetMembers(a.localNodes, a.state.ListRemoteNodes())
	a.host.SetUnlistedNodes(a.listUnlistedNodes())
}

// describeAwaitedNodes returns "" unless the node's disk is empty, new or restored, and it waits for nodes that its state may lack.
func (a *Agent) describeAwaitedNodes() string {
	var nodes []kv.NodeID
	switch g := a.lifecycle.group; {
	case a.detector.GetClock() < timing.EmptySiteDelay:
	case !a.hasState:
		nodes = placement.ToNodeIDs(a.detector.GetLiveness().Dead)
	case g != nil:
		nodes = g.replica.ListAwaitedNodes()
	}
	if len(nodes) == 0 {
		return ""
	}
	return fmt.Sprintf("node %d waits for nodes %v, which may have a newer state of the site: start them, "+
		"or delete those that are no members from its configuration file and restart it", a.config.Self, nodes)
}

func (a *Agent) maybeLogAwaitedNodes() {
	if a.isStateConfirmed || a.hasLoggedAwaitedNodes {
		return
	}
	if description := a.describeAwaitedNodes(); description != "" {
		a.hasLoggedAwaitedNodes = true
		a.env.Logger().Warn(description)
	}
}
