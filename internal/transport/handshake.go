package transport

import (
	"encoding/json"
	"fmt"
	"io"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/kv"
	"github.com/jinhai-freight/plimsoll/internal/wire"
)

const (
	handshakeTimeout  = 3 * time.Second
	maxHandshakeBytes = 4 << 10
)

// hello is the first frame from the dialing node. The handshake is JSON so that
// nodes of any two versions can tell each other why they are incompatible.
type hello struct {
	Version      int       `json:"version"`
	DeploymentID string    `json:"deployment_id"`
	From         kv.NodeID `json:"from"`
	To           kv.NodeID `json:"to"`
	Lane         wire.Lane `json:"lane"`
	// Index distinguishes the connections of one lane.
	Index uint8 `json:"index"`
}

// helloReply is the only frame from the accepting node.
type helloReply struct {
	// Refusal is empty if the connection is accepted.
	Refusal string `json:"refusal"`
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
	switch {
	case h.Version != wire.Version:
		return fmt.Errorf("peer protocol version %d is not supported: node %d uses version %d",
			h.Version, config.Node, wire.Version)
	case h.DeploymentID != config.DeploymentID:
		return fmt.Errorf("deployment_id %q is not the deployment of node %d", h.DeploymentID, config.Node)
	case h.To != config.Node:
		return fmt.Errorf("this address belongs to node %d, not node %d", config.Node, h.To)
	case h.From == 0 || h.From > kv.MaxNodeID || h.From == config.Node:
		return fmt.Errorf("node ID %d is not valid for a peer of node %d", h.From, config.Node)
	case h.Lane == wire.LocalLane || h.Lane >= laneCount:
		return fmt.Errorf("lane %d is not a peer lane", h.Lane)
	}
	return nil
}
