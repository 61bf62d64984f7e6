package health

import (
	"fmt"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// ReportSilentNode returns the finding for a node whose status request failed with cause.
// node is zero if only its address is known.
func ReportSilentNode(site string, node kv.NodeID, address, cause string) Finding {
	kind := Kind{"silent_node", Problem}
	if node == 0 {
		return Finding{kind, site, fmt.Sprintf("%s did not reply: %s", address, cause), "check the address, or start the node with `plimsoll start`"}
	}
	return Finding{kind, site, fmt.Sprintf("node %d of site %s did not reply: %s", node, site, cause), formatRestartStep(uint32(node))}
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
