package security

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/config"
)

// ErrStaleCertificate means that a connection's certificate has expired or lost its authority since the handshake.
var ErrStaleCertificate = errors.New("the connection's certificate is no longer valid")

// Credentials is what one node needs to prove its identity and check others'.
// It is safe for concurrent use. Each check uses the files' current contents.
type Credentials struct {
	deploymentID string
	authorities  *watchedFile[*x509.CertPool]
	keyPair      *watchedFile[*tls.Certificate]
	tokens       *watchedFile[map[string]Identity]
	clients      clientLog
	chains       chainCache
}

// LoadCredentials reads node's files from the TLS directory of cfg, which must use TLS.
func LoadCredentials(cfg *config.Config, node kv.NodeID) (*Credentials, error) {
	return loadCredentials(cfg, Directory(cfg.Security.TLSDirectory).NodePath(node), node)
}

// LoadServerCredentials is LoadCredentials for a server that is no node, and has a client's certificate with host names.
func LoadServerCredentials(cfg *config.Config, keyPairPath string) (*Credentials, error) {
	return loadCredentials(cfg, keyPairPath, 0)
}

func loadCredentials(cfg *config.Config, keyPairPath string, node kv.NodeID) (*Credentials, error) {
	directory := Directory(cfg.Security.TLSDirectory)
	c := &Credentials{deploymentID: cfg.DeploymentID}
	var err error
	if c.authorities, err = watchFile(directory.CABundlePath(), readCertificatePool); err != nil {
		return nil, fmt.Errorf("load the CA bundle: %w", err)
	}
	c.keyPair, err = watchFile(keyPairPath, func(path string) (*tls.Certificate, error) {
		return c.readNodeKeyPair(path, node)
	})
	if err != nil && (node == 0 || node == kv.WitnessNode) {
		return nil, fmt.Errorf("load the certificate: %w", err)
	} else if err != nil {
		return nil, fmt.Errorf("load the certificate of node %d: %w", node, err)
	}
	// A replacement is not verified in this way, because it may be copied before its authority.
	if err := c.VerifyServerCertificate(c.keyPair.get()); err != nil {
		return nil, fmt.Errorf("%s is not valid under %s: %w", keyPairPath, directory.CABundlePath(), err)
	}
	if c.tokens, err = watchFile(directory.TokensPath(), readTokenIdentities); err != nil {
		return nil, fmt.Errorf("load the tokens: %w", err)
	}
	return c, nil
}

func (c *Credentials) readNodeKeyPair(path string, node kv.NodeID) (*tls.Certificate, error) {
	pair, err := readKeyPair(path)
	if err != nil {
		return nil, err
	}
	identity, err := extractIdentity(pair.Leaf, c.deploymentID)
	if err == nil && identity.Node != node {
		err = fmt.Errorf("%s is the certificate of %q", path, identity.Name)
	}
	return pair, err
}

// VerifyServerCertificate checks keyPair against the current time and CA bundle.
func (c *Credentials) VerifyServerCertificate(keyPair *tls.Certificate) error {
	chain, err := x509.ParseCertificates(slices.Concat(keyPair.Certificate...))
	if err == nil {
		_, err = c.verifyChain(chain, x509.ExtKeyUsageServerAuth)
	}
	return err
}

// PeerServerConfig is for the peer listener. It admits only nodes of this
// deployment; IdentifyPeer then says which. After ErrInvalidFile it admits none, and neither does PeerDialConfig.
func (c *Credentials) PeerServerConfig() *tls.Config {
	return c.newServerConfig(tls.RequireAnyClientCert, func(state tls.ConnectionState) error {
		if _, err := c.authorities.getCurrent(); err != nil {
			return err
		}
		_, err := c.verifyAnyNode(state.PeerCertificates, x509.ExtKeyUsageClientAuth)
		return err
	})
}

// PeerDialConfig is for a connection to the given node, and admits no other server.
func (c *Credentials) PeerDialConfig(peer kv.NodeID) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return c.keyPair.get(), nil
		},
		// VerifyConnection replaces the built-in check, which cannot reload the CA
		// bundle and compares host names instead of node IDs.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if _, err := c.authorities.getCurrent(); err != nil {
				return err
			}
			return c.verifyNode(state.PeerCertificates, x509.ExtKeyUsageServerAuth, peer)
		},
	}
}

// IdentifyPeer returns the node at the other end of a completed peer handshake, if its certificate is still valid.
func (c *Credentials) IdentifyPeer(state tls.ConnectionState) (kv.NodeID, error) {
	node, err := c.verifyAnyNode(state.PeerCertificates, x509.ExtKeyUsageClientAuth)
	if errors.Is(err, errWitnessAsCaller) {
		// The listener has refused that certificate, so this process has dialed.
		return c.verifyAnyNode(state.PeerCertificates, x509.ExtKeyUsageServerAuth)
	}
	return node, err
}

// ClientServerConfig is for the gRPC and HTTP listeners. A client certificate
// is optional but must be valid; Authenticate checks each request.
func (c *Credentials) ClientServerConfig() *tls.Config {
	return c.newServerConfig(tls.RequestClientCert, func(state tls.ConnectionState) error {
		if len(state.PeerCertificates) == 0 {
			return nil
		}
		identity, err := c.verifyChain(state.PeerCertificates, x509.ExtKeyUsageClientAuth)
		if err == nil && identity.Node == 0 {
			c.clients.recordHandshake(ClientExpiry{identity.Name, state.PeerCertificates[0].NotAfter}, time.Now())
		}
		return err
	})
}

// Authenticate identifies the sender of a request. state must come from a
// listener with ClientServerConfig, and any certificate in it is verified again.
// authorization is the request's Authorization header, and takes precedence.
func (c *Credentials) Authenticate(state *tls.ConnectionState, authorization string) (Identity, error) {
	if authorization != "" {
		scheme, token, _ := strings.Cut(authorization, " ")
		if !strings.EqualFold(scheme, "Bearer") {
			return Identity{}, errors.New(`the Authorization header must be "Bearer TOKEN"`)
		}
		tokens, err := c.tokens.getCurrent()
		if err != nil {
			return Identity{}, err
		}
		identity, isKnown := tokens[hashToken(strings.TrimSpace(token))]
		if !isKnown {
			return Identity{}, errors.New("the bearer token is unknown or revoked")
		}
		return identity, nil
	}
	if state == nil || len(state.PeerCertificates) == 0 {
		return Identity{}, errors.New("a client certificate or a bearer token is required")
	}
	if _, err := c.authorities.getCurrent(); err != nil {
		return Identity{}, err
	}
	identity, err := c.verifyChain(state.PeerCertificates, x509.ExtKeyUsageClientAuth)
	if err != nil {
		return Identity{}, fmt.Errorf("%w: %w", ErrStaleCertificate, err)
	}
	return identity, nil
}

// NormalizeAuthorization returns the same value for all spellings of a valid Authorization header. That does not alias authorization.
func NormalizeAuthorization(authorization string) string {
	if authorization == "" {
		return ""
	}
	_, token, _ := strings.Cut(authorization, " ")
	return "Bearer " + strings.TrimSpace(token)
}

// ListInvalidFiles returns the names of the files for which Authenticate returns ErrInvalidFile.
// refusesClients is false if that concerns only tokens, and the node knew none.
func (c *Credentials) ListInvalidFiles() (names []string, refusesClients bool) {
	if _, err := c.authorities.getCurrent(); err != nil {
		names, refusesClients = append(names, filepath.Base(c.authorities.path)), true
	}
	if tokens, err := c.tokens.getCurrent(); err != nil {
		names, refusesClients = append(names, filepath.Base(c.tokens.path)), refusesClients || len(tokens) > 0
	}
	return names, refusesClients
}

func (c *Credentials) newServerConfig(clientAuth tls.ClientAuthType, verify func(tls.ConnectionState) error) *tls.Config {
	return &tls.Config{
		MinVersion:       tls.VersionTLS13,
		GetCertificate:   func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.keyPair.get(), nil },
		ClientAuth:       clientAuth,
		VerifyConnection: verify,
		// Peer connections are one-directional. A ticket that the dialer never reads
		// would turn its close into a reset that discards the last frames.
		SessionTicketsDisabled: true,
	}
}

func (c *Credentials) verifyChain(chain []*x509.Certificate, usage x509.ExtKeyUsage) (Identity, error) {
	if len(chain) == 0 {
		return Identity{}, errors.New("no certificate was presented")
	}
	identity, err := extractIdentity(chain[0], c.deploymentID)
	if err != nil {
		return Identity{}, err
	}
	if identity.IsWitness() && usage != x509.ExtKeyUsageServerAuth {
		return Identity{}, errWitnessAsCaller
	}
	if err := c.chains.verifyChain(chain, usage, c.authorities.get()); err != nil {
		return Identity{}, fmt.Errorf("certificate of %q: %w", identity.Name, err)
	}
	return identity, nil
}

func (c *Credentials) verifyAnyNode(chain []*x509.Certificate, usage x509.ExtKeyUsage) (kv.NodeID, error) {
	identity, err := c.verifyChain(chain, usage)
	if err == nil && identity.Node == 0 {
		err = fmt.Errorf("the certificate of client %q cannot act as a node", identity.Name)
	}
	return identity.Node, err
}

func (c *Credentials) verifyNode(chain []*x509.Certificate, usage x509.ExtKeyUsage, expected kv.NodeID) error {
	node, err := c.verifyAnyNode(chain, usage)
	if err == nil && node != expected {
		err = fmt.Errorf("the certificate names node %d, expected node %d", node, expected)
	}
	return err
}

// LoadClientConfig returns a client's TLS configuration. An empty caBundlePath
// selects the system's authorities. keyPairPath holds a certificate and its key,
// is reread when it changes, and is empty for a client that sends a token.
func LoadClientConfig(caBundlePath, keyPairPath string) (*tls.Config, error) {
	tlsConfig := &tls.Config{MinVersion: tls.VersionTLS13}
	if caBundlePath != "" {
		pool, err := readCertificatePool(caBundlePath)
		if err != nil {
			return nil, fmt.Errorf("load the CA bundle: %w", err)
		}
		tlsConfig.RootCAs = pool
	}
	if keyPairPath != "" {
		keyPair, err := watchFile(keyPairPath, readKeyPair)
		if err != nil {
			return nil, fmt.Errorf("load the client certificate: %w", err)
		}
		tlsConfig.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return keyPair.get(), nil
		}
	}
	return tlsConfig, nil
}
