package transport

import (
	"bytes"
	"fmt"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// The control connections with the other site and the witness stay open to a binary below the deployment version, because
// they carry the votes, the leases and the timelines that fence a former primary. Only the kinds in arbitrationKinds pass,
// in either direction. To both ends, that is a link which loses all other messages.

// oldestFencedVersion is that of the oldest binary which reads today's cross-site frames and heartbeats.
const oldestFencedVersion = version.V3

// arbitrationKinds has the lowest binary version that exchanges each kind with a later deployment version.
// A binary below version.V4 keeps no arbiter record, so it neither gets nor grants a lease.
var arbitrationKinds = map[wire.Kind]version.Deployment{
	(*wire.CrossSiteHeartbeat)(nil).Kind(): oldestFencedVersion,
	(*wire.LinkProbe)(nil).Kind():          oldestFencedVersion,
	(*wire.LeaseRequest)(nil).Kind():       version.V4,
	(*wire.LeaseGrant)(nil).Kind():         version.V4,
	(*wire.ArbiterRequest)(nil).Kind():     version.V4,
	(*wire.ArbiterReply)(nil).Kind():       version.V4,
	(*wire.ObserverRequest)(nil).Kind():    version.V4,
	(*wire.ObserverReply)(nil).Kind():      version.V4,
	(*wire.WitnessProbe)(nil).Kind():       version.V4,
	(*wire.WitnessReport)(nil).Kind():      version.V4,
}

func (h hello) carriesArbitration() bool { return h.IsCrossSite && h.Lane == wire.ControlLane }

func newOutdatedBinaryError(node kv.NodeID, binaryVersion, deploymentVersion version.Deployment) error {
	return fmt.Errorf("the deployment version is %d, and the binary of node %d supports only %d: upgrade it", deploymentVersion, node, binaryVersion)
}

// keepArbitrationMessages removes the messages that may not pass to or from a peer with binaryVersion.
func (d *Delivery) keepArbitrationMessages(binaryVersion version.Deployment) {
	keptCount := 0
	for index, message := range d.Messages {
		if required, isListed := arbitrationKinds[message.Kind()]; isListed && binaryVersion >= required {
			d.Messages[keptCount], d.Sizes[keptCount] = message, d.Sizes[index]
			keptCount++
		}
	}
	clear(d.Messages[keptCount:])
	d.Messages, d.Sizes = d.Messages[:keptCount], d.Sizes[:keptCount]
}

// filterArbitrationFrames applies keepArbitrationMessages to each of the uncompressed frames in chunk.
func filterArbitrationFrames(chunk []byte, binaryVersion version.Deployment) (filtered []byte, err error) {
	source := bytes.NewReader(chunk)
	for frames := (frameReader{source: source}); source.Len() > 0; {
		var delivery Delivery
		if _, err := frames.readMessages(&delivery); err != nil {
			return nil, err
		}
		delivery.keepArbitrationMessages(binaryVersion)
		start := len(filtered)
		filtered = startFrame(filtered)
		for _, message := range delivery.Messages {
			filtered = wire.AppendMessage(filtered, message)
		}
		finishFrame(filtered[start:])
	}
	return filtered, nil
}
