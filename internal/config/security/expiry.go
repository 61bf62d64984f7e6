package security

import (
	"crypto/x509"
	"slices"
	"sync"
	"time"
)

const (
	// clientRetention ends the reports about a client that is no longer used, or has not connected since its renewal.
	clientRetention = 24 * time.Hour
	maxClientCount  = 10_000
)

// GetChainExpiries returns when the node's certificate expires, and the earliest expiry of the
// intermediates and the authority in its longest-lived chain. Without a chain, that is long past.
func (c *Credentials) GetChainExpiries() (leaf, issuers time.Time) {
	issuers = time.Unix(0, 0)
	presented, err := x509.ParseCertificates(slices.Concat(c.keyPair.get().Certificate...))
	if err != nil {
		return issuers, issuers
	}
	options := newVerifyOptions(presented, x509.ExtKeyUsageServerAuth, c.authorities.get())
	// A chain that has expired is found only as of an earlier time.
	for _, options.CurrentTime = range []time.Time{time.Now(), presented[0].NotBefore} {
		chains, _ := presented[0].Verify(options) // An error leaves no chain.
		for _, chain := range chains {
			if earliest := findEarliestExpiry(chain[min(1, len(chain)-1):]); earliest.After(issuers) {
				issuers = earliest
			}
		}
	}
	return presented[0].NotAfter, issuers
}

// CertificateExpiry returns the earlier result of GetChainExpiries.
func (c *Credentials) CertificateExpiry() time.Time {
	leaf, issuers := c.GetChainExpiries()
	return slices.MinFunc([]time.Time{leaf, issuers}, time.Time.Compare)
}

// ClientExpiry describes the certificate that a client has presented last.
type ClientExpiry struct {
	Name   string
	Expiry time.Time
}

// FindFirstClientExpiry returns the earliest expiry among the clients that have connected in the last day.
func (c *Credentials) FindFirstClientExpiry() (first ClientExpiry, found bool) {
	return c.clients.findFirstExpiry(time.Now())
}

// clientLog has each client's last handshake. It is safe for concurrent use, and its zero value is empty.
type clientLog struct {
	mutex  sync.Mutex
	byName map[string]clientHandshake
}

type clientHandshake struct {
	ClientExpiry
	time time.Time
}

func (l *clientLog) recordHandshake(client ClientExpiry, now time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.byName == nil {
		l.byName = map[string]clientHandshake{}
	}
	if _, isKnown := l.byName[client.Name]; isKnown || len(l.byName) < maxClientCount {
		l.byName[client.Name] = clientHandshake{client, now}
	}
}

func (l *clientLog) findFirstExpiry(now time.Time) (first ClientExpiry, found bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for name, handshake := range l.byName {
		if now.Sub(handshake.time) > clientRetention {
			delete(l.byName, name)
		} else if !found || handshake.Expiry.Before(first.Expiry) {
			first, found = handshake.ClientExpiry, true
		}
	}
	return first, found
}
