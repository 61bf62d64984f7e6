package security

import (
	"crypto/sha256"
	"crypto/x509"
	"slices"
	"sync"
	"time"
)

const maxCachedChainCount = 10_000

// chainCache remembers verified chains, so that checking an open connection again needs no
// signature verification. It is safe for concurrent use, and its zero value is empty.
type chainCache struct {
	mutex sync.Mutex
	// expiries is valid only for roots.
	roots    *x509.CertPool
	expiries map[chainKey]time.Time
}

type chainKey struct {
	digest [sha256.Size]byte
	usage  x509.ExtKeyUsage
}

// verifyChain returns nil if chain, as a peer has presented it, is valid now for usage under roots.
func (c *chainCache) verifyChain(chain []*x509.Certificate, usage x509.ExtKeyUsage, roots *x509.CertPool) error {
	key, hash := chainKey{usage: usage}, sha256.New()
	for _, certificate := range chain {
		hash.Write(certificate.Raw)
	}
	hash.Sum(key.digest[:0])
	c.mutex.Lock()
	isCached := c.roots == roots && time.Now().Before(c.expiries[key])
	c.mutex.Unlock()
	if isCached {
		return nil
	}
	verified, err := chain[0].Verify(newVerifyOptions(chain, usage, roots))
	if err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.roots != roots || len(c.expiries) >= maxCachedChainCount {
		c.roots, c.expiries = roots, map[chainKey]time.Time{}
	}
	c.expiries[key] = findEarliestExpiry(verified[0])
	return nil
}

func newVerifyOptions(chain []*x509.Certificate, usage x509.ExtKeyUsage, roots *x509.CertPool) x509.VerifyOptions {
	options := x509.VerifyOptions{Roots: roots, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{usage}}
	for _, intermediate := range chain[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	return options
}

func findEarliestExpiry(chain []*x509.Certificate) time.Time {
	return slices.MinFunc(chain, func(left, right *x509.Certificate) int { return left.NotAfter.Compare(right.NotAfter) }).NotAfter
}
