package transport

import (
	"encoding/json"
	"fmt"
	"io"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

const maxHandshakeBytes = 4 << 10

// FixedSetting is a value that cannot change, so nodes that disagree on it must not connect.
type FixedSetting struct {
	// Name is the field of the configuration file.
	Name  string `json:"name"`
	Value string `json:"value"`
	// IsPerSite limits the comparison to the nodes of one site.
	IsPerSite bool `json:"per_site,omitempty"`
}

// hello is the first frame from the dialing node. The handshake is JSON so that
// nodes of any two versions can tell each other why they are incompatible.
type hello struct {
	// Version is the dialer's deployment version, or oldestFencedVersion if the connection carries arbitration.
	Version      version.Deployment `json:"version"`
	DeploymentID string             `json:"deployment_id"`
	From         kv.NodeID          `json:"from"`
	To           kv.NodeID          `json:"to"`
	Lane         wire.Lane          `json:"lane"`
	// Index distinguishes the connections of one lane.
	Index         uint8  `json:"index"`
	BinaryVersion uint32 `json:"binary_version"`
	Site          string `json:"site"`
	// IsCrossSite means that the dialer takes the acceptor for a node of another site.
	IsCrossSite bool `json:"cross_site,omitempty"`
	// Address is where the acceptor can dial the dialer.
	Address  string         `json:"address"`
	Settings []FixedSetting `json:"settings"`
}

// helloReply is the only frame from the accepting node.
type helloReply struct {
	// Refusal is empty if the connection is accepted.
	Refusal       string `json:"refusal"`
	BinaryVersion uint32 `json:"binary_version"`
}

func (c *outbound) newHello() hello {
	config := &c.transport.config
	h := hello{
		Version: config.Gate.Get(), DeploymentID: config.DeploymentID, From: config.Node, To: c.peer.node, Lane: c.lane, Index: c.index,
		BinaryVersion: uint32(version.Latest), Site: config.Site, Address: config.Address,
	}
	if h.IsCrossSite = c.peer.profile == &crossSiteProfile; h.IsCrossSite {
		h.Address = config.CrossSiteAddress
	}
	if h.carriesArbitration() {
		h.Version = oldestFencedVersion
	}
	for _, setting := range config.Settings {
		if !setting.IsPerSite || !h.IsCrossSite {
			h.Settings = append(h.Settings, setting)
		}
	}
	return h
}

func writeHandshake[Frame hello | helloReply](destination io.Writer, value Frame) error {
	payload, err := json.Marshal(value)
	if err != nil {
		return err
	}
	frame := append(startFrame(nil), payload...)
	finishFrame(frame)
	_, err = destination.Write(frame)
	return err
}

func readHandshake[Frame hello | helloReply](source io.Reader) (Frame, error) {
	var value Frame
	payload, err := (&frameReader{source: source}).readPayload(maxHandshakeBytes)
	if err != nil {
		return value, err
	}
	if err := json.Unmarshal(payload, &value); err != nil {
		return value, fmt.Errorf("%w: %w", errProtocol, err)
	}
	return value, nil
}

// validate returns the reason why the node with config must refuse the connection.
func (h hello) validate(config Config) error {
	binaryVersion := version.Deployment(h.BinaryVersion)
	allowsOlderPeer := h.carriesArbitration() && binaryVersion >= oldestFencedVersion
	switch {
	case h.Version < version.Oldest && !allowsOlderPeer:
		return fmt.Errorf("node %d runs deployment version %d, and node %d needs at least %d: if its data directory is empty, start it with the new binary; otherwise %s",
			h.From, h.Version, config.Node, version.Oldest, MigrationSteps)
	case h.Version > version.Latest:
		return fmt.Errorf("peer protocol version %d is not supported: node %d supports versions %d to %d",
			h.Version, config.Node, version.Oldest, version.Latest)
	case h.DeploymentID != config.DeploymentID:
		return fmt.Errorf("deployment_id %q is not the deployment of node %d", h.DeploymentID, config.Node)
	case h.To != config.Node:
		return fmt.Errorf("this address belongs to node %d, not node %d", config.Node, h.To)
	case h.From == 0 || h.From > kv.MaxNodeID || h.From == config.Node:
		return fmt.Errorf("node ID %d is not valid for a peer of node %d", h.From, config.Node)
	case h.Lane == wire.LocalLane || h.Lane >= laneCount:
		return fmt.Errorf("lane %d is not a peer lane", h.Lane)
	case binaryVersion < config.Gate.Get() && !allowsOlderPeer:
		return newOutdatedBinaryError(h.From, binaryVersion, config.Gate.Get())
	case h.Site != "" && h.IsCrossSite != (h.Site != config.Site):
		return fmt.Errorf("node %d is in site %q, which contradicts nodes.site in the configuration of node %d", config.Node, config.Site, h.From)
	}
	for _, remote := range h.Settings {
		for _, local := range config.Settings {
			if remote.Name == local.Name && remote.Value != local.Value {
				return fmt.Errorf("%s cannot change, and node %d was initialized with %s, node %d with %s",
					local.Name, h.From, remote.Value, config.Node, local.Value)
			}
		}
	}
	return nil
}
