package cli

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// originalDeployment describes the deployment that may accept writes beside a detached site.
// A read-only result stores it with its plan, because its own state and configuration no longer name these processes.
type originalDeployment struct {
	SiteAddresses []string `json:"site_addresses"`
	// ArbiterAddresses belong to the other site and the witness.
	ArbiterAddresses    []string `json:"arbiter_addresses"`
	IsOtherSiteDetached bool     `json:"is_other_site_detached"`
}

func (o *originalDeployment) addNode(address string, isInDetachedSite bool) {
	if isInDetachedSite {
		o.SiteAddresses = append(o.SiteAddresses, address)
	} else {
		o.ArbiterAddresses = append(o.ArbiterAddresses, address)
	}
}

// findOriginalDeployment takes the newest state on the disks.
func (d *detachCommand) findOriginalDeployment(state *wire.SiteState) (originalDeployment, error) {
	if state.ReadOnlyCause == wire.ReadOnlyCause_READ_ONLY_NOT_AUTHORIZED {
		configPath, err := d.getConfigPath()
		if err != nil {
			return originalDeployment{}, err
		}
		return loadOriginalDeployment(configPath, d.previous.DeploymentID)
	}
	original := originalDeployment{IsOtherSiteDetached: state.IsOtherSiteDetached}
	for _, member := range state.Members {
		original.addNode(member.ClientAddress, member.Site == d.site)
	}
	for _, node := range d.previous.Nodes {
		original.addNode(node.ClientAddress, node.Site == d.site)
	}
	// Once the witness and a site have both stopped, it never votes with that site alone again.
	for _, witness := range []*pb.WitnessAddress{state.Witness, d.previous.Witness.GetAddress()} {
		if witness != nil {
			original.ArbiterAddresses = append(original.ArbiterAddresses, witness.PeerAddress)
		}
	}
	return original, nil
}

// findRunningProcesses returns an obstacle if one of addresses accepts a connection, or "".
// A process that is paused, or rejects the credentials, gives no status either, but the override cannot speak for it.
func findRunningProcesses(ctx context.Context, addresses []string) string {
	addresses = slices.Compact(slices.Sorted(slices.Values(addresses)))
	dialer := net.Dialer{Timeout: timing.AdminStatusTimeout}
	var group sync.WaitGroup
	for index, address := range addresses {
		group.Go(func() {
			if connection, err := dialer.DialContext(ctx, "tcp", address); err == nil {
				_ = connection.Close()
			} else {
				addresses[index] = ""
			}
		})
	}
	group.Wait()
	if addresses = slices.DeleteFunc(addresses, func(address string) bool { return address == "" }); len(addresses) == 0 {
		return ""
	}
	return fmt.Sprintf("its nodes or its witness at %v accept connections, and have not agreed: stop them", addresses)
}
