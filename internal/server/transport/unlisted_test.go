package transport

import (
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestNodeOutsideTheAddressBookIsAnswered(t *testing.T) {
	listener := listenOnLoopback(t)
	settings := newTestConfig(1)
	settings.CrossSiteAddress = listener.Addr().String()
	replaced, primary := startNode(t, settings), startNode(t, newTestConfig(2))
	replaced.SetPeer(2, primary.address, true)
	replaced.sendMessages(2, &wire.CrossSiteHeartbeat{Site: "east"})
	receiveValue(t, primary.received[wire.ControlLane])

	primary.sendMessages(1, &wire.CrossSiteHeartbeat{Site: "west"})
	if answer := receiveValue(t, replaced.received[wire.ControlLane]); answer.from != 2 {
		t.Errorf("the answer came from node %d, expected 2", answer.from)
	}
}
