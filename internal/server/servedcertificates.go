package server

import (
	"crypto/tls"
	"sync"

	"github.com/jinhai-freight/plimsoll/internal/config/security"
	"github.com/jinhai-freight/plimsoll/internal/sys/connlimit"
)

// servedCertificateTable closes the client connections on which the node has presented a certificate that has since
// expired or lost its authority. Clients verify it only in the handshake. It is safe for concurrent use.
type servedCertificateTable struct {
	credentials *security.Credentials
	// connections maps each *connlimit.Conn to its *servedCertificate.
	connections sync.Map
}

type servedCertificate struct {
	keyPair *tls.Certificate
	// wasValid is false while the node's CA bundle lacks the authority of a certificate that was copied before it.
	wasValid bool
}

// newTLSConfig is for a listener from connlimit.LimitListener.
func (t *servedCertificateTable) newTLSConfig() *tls.Config {
	tlsConfig := t.credentials.ClientServerConfig()
	getKeyPair := tlsConfig.GetCertificate
	tlsConfig.GetCertificate = func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		keyPair, err := getKeyPair(hello)
		if err == nil {
			t.connections.Store(connlimit.FindConn(hello.Conn.LocalAddr()), &servedCertificate{keyPair, t.credentials.VerifyServerCertificate(keyPair) == nil})
		}
		return keyPair, err
	}
	return tlsConfig
}

// closeStaleConnections also forgets the closed connections. Its calls must not overlap.
func (t *servedCertificateTable) closeStaleConnections() {
	validity := map[*tls.Certificate]bool{}
	for key, value := range t.connections.Range {
		conn, served := key.(*connlimit.Conn), value.(*servedCertificate)
		isValid, isKnown := validity[served.keyPair]
		if !isKnown {
			isValid = t.credentials.VerifyServerCertificate(served.keyPair) == nil
			validity[served.keyPair] = isValid
		}
		switch {
		case conn.IsReleased():
			t.connections.Delete(conn)
		case isValid:
			served.wasValid = true
		case served.wasValid:
			conn.Close()
		}
	}
}
