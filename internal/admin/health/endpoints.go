package health

import (
	"fmt"
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/admin/adminclient"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// ReportSilentNode returns the finding for a node whose status request failed with cause.
// node is zero if only its address is known. status is that of site, or nil if none of its nodes has replied.
func ReportSilentNode(site string, status *pb.SiteStatus, node kv.NodeID, address, cause string) Finding {
	kind := Kind{"silent_node", Problem}
	if node == 0 {
		return Finding{kind, site, fmt.Sprintf("%s did not reply: %s", address, cause), "check the address, or start the node with `plimsoll start`"}
	}
	nextStep := "check this machine's network, or start the site's nodes with `plimsoll start`"
	if deadNodes := listDeadNodes(status); slices.Contains(deadNodes, uint32(node)) && !adminclient.IsFromNonMember(status) {
		nextStep = formatRestartStep(status, deadNodes)
	} else if status != nil {
		nextStep = fmt.Sprintf("check the node's client_address and this machine's network, or start it with `plimsoll start --node %d`", node)
	}
	return Finding{kind, site, fmt.Sprintf("node %d of site %s did not reply: %s", node, site, cause), nextStep}
}

// ReportUnavailableNode returns the finding for a node that refuses requests, although its site is available.
func ReportUnavailableNode(site string, node kv.NodeID, address string) Finding {
	return Finding{
		Kind{"unavailable_node", Problem}, site, fmt.Sprintf("node %d of site %s does not serve requests", node, site),
		fmt.Sprintf("see its own view with `plimsoll status --endpoints %s`", address),
	}
}

// ReportSilentSite returns the finding for a site of which no node answered a status request.
func ReportSilentSite(site string) Finding {
	return Finding{Kind{"silent_site", Problem}, site, fmt.Sprintf("site %s does not answer this node", site), "ask each of its nodes with `plimsoll status`"}
}
