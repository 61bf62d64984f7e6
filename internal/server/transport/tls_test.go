package transport

import (
	"crypto/tls"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// retiringAuthenticator distrusts its peers once isRetired is set.
type retiringAuthenticator struct {
	Authenticator
	isRetired atomic.Bool
}

func (a *retiringAuthenticator) IdentifyPeer(state tls.ConnectionState) (kv.NodeID, error) {
	if a.isRetired.Load() {
		return 0, errors.New("unknown authority")
	}
	return a.Authenticator.IdentifyPeer(state)
}

func TestEitherEndClosesAConnectionWhoseCertificateBecomesInvalid(t *testing.T) {
	for retiringIndex, name := range []string{"dialer", "listener"} {
		t.Run(name, func(t *testing.T) {
			credentials := createCredentials(t)
			var nodes [2]*testNode
			var authenticators [2]retiringAuthenticator
			for index := range nodes {
				settings := newTestConfig(kv.NodeID(index + 1))
				authenticators[index].Authenticator, settings.Authenticator = credentials[settings.Node], &authenticators[index]
				nodes[index] = startNode(t, settings)
			}
			nodes[0].SetPeer(2, nodes[1].address, false)
			nodes[0].findPeer(2).connections[wire.ControlLane][0].enqueue(encodeFrame(&wire.EpochRequest{}))
			receiveValue(t, nodes[1].received[wire.ControlLane])
			authenticators[retiringIndex].isRetired.Store(true)
			receiveValue(t, nodes[1].lost)
		})
	}
}
