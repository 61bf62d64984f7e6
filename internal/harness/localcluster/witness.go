package localcluster

import (
	"context"
	"errors"
	"path/filepath"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/config/security"
)

// Witness names the witness's process and its location. The methods that
// start, stop, pause and wipe nodes, or save their disks, take kv.WitnessNode for it.
const Witness = "witness"

// The witness has the ports between a cluster's reservation and its first node.
const (
	witnessHTTPPort = iota + 1
	witnessPeerPort
	witnessEastLinkPort
	witnessWestLinkPort
)

func (r portRange) getWitnessAddress(offset int) string { return formatLoopback(r.FirstPort + offset) }

func buildWitness(directory string, ports portRange) *config.Witness {
	return &config.Witness{
		PeerAddress: ports.getWitnessAddress(witnessPeerPort),
		HTTPAddress: ports.getWitnessAddress(witnessHTTPPort),
		SitePeerAddresses: map[string]string{
			East: ports.getWitnessAddress(witnessEastLinkPort), West: ports.getWitnessAddress(witnessWestLinkPort),
		},
		DataDirectory: filepath.Join(directory, "data", Witness),
	}
}

// ProcessIDs returns NodeIDs, followed by kv.WitnessNode if the cluster has a witness.
func (c *Cluster) ProcessIDs() []kv.NodeID {
	if c.Config().Witness == nil {
		return c.NodeIDs()
	}
	return append(c.NodeIDs(), kv.WitnessNode)
}

// ListRoutes returns Routes, without those of the witness if the cluster has none.
func (c *Cluster) ListRoutes() []Route {
	hasWitness := c.Config().Witness != nil
	return slices.DeleteFunc(slices.Clone(Routes), func(route Route) bool {
		return !hasWitness && (route.From == Witness || route.To == Witness)
	})
}

// FindProcess is config.Config.FindNode, and describes the witness as a node without a site or a client address.
func (c *Cluster) FindProcess(id kv.NodeID) (config.Node, error) {
	if id != kv.WitnessNode {
		return c.Config().FindNode(id)
	}
	witness, err := c.Config().FindWitness()
	if err != nil {
		return config.Node{}, err
	}
	return config.Node{ID: id, PeerAddress: witness.PeerAddress, HTTPAddress: witness.HTTPAddress, DataDirectory: witness.DataDirectory}, nil
}

// AddWitness adds a witness to the configuration and starts it. The caller then runs `witness add`.
func (c *Cluster) AddWitness(ctx context.Context) error {
	if err := c.addWitnessToConfig(); err != nil {
		return err
	}
	return c.startAddedProcess(ctx, kv.WitnessNode, func(authority *security.Authority) error {
		return authority.IssueWitnessCertificate(c.Config().Witness, security.DefaultValidity)
	})
}

func (c *Cluster) addWitnessToConfig() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.config.Witness != nil {
		return errors.New("the cluster has a witness already; `plimsoll local restart witness` starts it")
	}
	extended := *c.config
	extended.Witness = buildWitness(c.directory, c.state.Ports)
	saved, err := extended.Save(c.ConfigPath())
	if err == nil {
		c.config = saved
	}
	return err
}

func (c *Cluster) checkWitnessListens() error {
	httpClient, baseURL, err := c.NewHTTPClient(kv.WitnessNode)
	if err != nil {
		return err
	}
	response, err := httpClient.Get(baseURL + "/healthz")
	if err != nil {
		return err
	}
	return response.Body.Close()
}
