package security

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/config"
)

type deployment struct {
	Directory
	config    *config.Config
	authority *Authority
}

func expectError(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("got error %v, expected %q", err, expected)
	}
}

func newDeployment(t *testing.T, id string) deployment {
	t.Helper()
	cfg := &config.Config{
		DeploymentID: id,
		Security:     config.Security{TLSDirectory: t.TempDir()},
		Nodes:        []config.Node{{ID: 1, ClientAddress: "one.example:7400"}, {ID: 2}},
	}
	require.NoError(t, CreateCertificates(cfg))
	authority, err := LoadAuthority(cfg)
	require.NoError(t, err)
	return deployment{Directory(cfg.Security.TLSDirectory), cfg, authority}
}

func (d deployment) loadNode(t *testing.T, node kv.NodeID) *Credentials {
	t.Helper()
	credentials, err := LoadCredentials(d.config, node)
	require.NoError(t, err)
	return credentials
}

// loadClient returns the TLS configuration of a client of node 1.
func (d deployment) loadClient(t *testing.T, keyPairPath string) *tls.Config {
	t.Helper()
	clientConfig, err := LoadClientConfig(d.CABundlePath(), keyPairPath)
	require.NoError(t, err)
	clientConfig.ServerName = "one.example"
	return clientConfig
}

// performHandshake returns the server's state and the errors of both ends.
func performHandshake(serverConfig, clientConfig *tls.Config) (tls.ConnectionState, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return tls.ConnectionState{}, err
	}
	defer listener.Close()
	clientErr := make(chan error, 1)
	go func() {
		connection, err := tls.Dial("tcp", listener.Addr().String(), clientConfig)
		if err == nil {
			_, _ = io.Copy(io.Discard, connection) // Until the server has finished.
			connection.Close()
		}
		clientErr <- err
	}()
	connection, err := listener.Accept()
	if err != nil {
		return tls.ConnectionState{}, err
	}
	server := tls.Server(connection, serverConfig)
	err = server.Handshake()
	server.Close()
	return server.ConnectionState(), errors.Join(err, <-clientErr)
}

func TestPeersAuthenticateEachOther(t *testing.T) {
	d := newDeployment(t, "Freight_1")
	first, second := d.loadNode(t, 1), d.loadNode(t, 2)
	state, err := performHandshake(first.PeerServerConfig(), second.PeerDialConfig(1))
	require.NoError(t, err)
	if node, err := first.IdentifyPeer(state); node != 2 || err != nil {
		t.Errorf("identified node %d, %v; expected node 2", node, err)
	}
	_, err = performHandshake(first.PeerServerConfig(), second.PeerDialConfig(3))
	expectError(t, err, "names node 1, expected node 3")
}

func TestPeerListenerAdmitsOnlyItsOwnNodes(t *testing.T) {
	d, foreign, sameID := newDeployment(t, "a"), newDeployment(t, "b"), newDeployment(t, "a")
	serverConfig := d.loadNode(t, 1).PeerServerConfig()
	for keyPairPath, expected := range map[string]string{
		"":                            "didn't provide a certificate",
		d.ClientPath(AdminClientName): "cannot act as a node",
		foreign.NodePath(2):           `belongs to deployment "b"`,
		sameID.NodePath(2):            "unknown authority",
	} {
		_, err := performHandshake(serverConfig, d.loadClient(t, keyPairPath))
		expectError(t, err, expected)
	}
}

func TestClientCertificateGrantsItsRole(t *testing.T) {
	d := newDeployment(t, "a")
	node := d.loadNode(t, 1)
	require.NoError(t, d.authority.IssueClientCertificate("billing", RoleWrite, time.Hour))
	state, err := performHandshake(node.ClientServerConfig(), d.loadClient(t, d.ClientPath("billing")))
	require.NoError(t, err)
	identity, err := node.Authenticate(&state, "")
	require.NoError(t, err)
	require.NoError(t, errors.Join(identity.Authorize(RoleRead), identity.Authorize(RoleWrite)))
	expectError(t, identity.Authorize(RoleAdmin), `"billing" has role write`)
	expectError(t, d.authority.IssueClientCertificate("../billing", RoleRead, time.Hour), "client name")
}

func TestClientListenerRejectsInvalidCertificates(t *testing.T) {
	d, sameID := newDeployment(t, "a"), newDeployment(t, "a")
	node := d.loadNode(t, 1)
	_, err := performHandshake(node.ClientServerConfig(), d.loadClient(t, sameID.ClientPath(AdminClientName)))
	expectError(t, err, "unknown authority")

	require.NoError(t, d.authority.IssueClientCertificate("expired", RoleAdmin, -time.Hour))
	_, err = performHandshake(node.ClientServerConfig(), d.loadClient(t, d.ClientPath("expired")))
	expectError(t, err, "has expired")

	state, err := performHandshake(node.ClientServerConfig(), d.loadClient(t, ""))
	require.NoError(t, err)
	_, err = node.Authenticate(&state, "")
	expectError(t, err, "is required")
}

func TestTokensTakeEffectWithoutReloading(t *testing.T) {
	d := newDeployment(t, "a")
	node := d.loadNode(t, 1)
	secret, err := d.CreateToken("dashboard", RoleRead)
	require.NoError(t, err)
	if identity, err := node.Authenticate(nil, "bearer "+secret); err != nil || identity != (Identity{Name: "dashboard", Role: RoleRead}) {
		t.Errorf("authenticated %+v, %v", identity, err)
	}
	stored, err := os.ReadFile(d.TokensPath())
	require.NoError(t, err)
	if strings.Contains(string(stored), secret) {
		t.Error("the token is stored in clear")
	}
	_, err = node.Authenticate(nil, "Bearer "+hashToken(secret))
	expectError(t, err, "unknown or revoked")
	_, err = d.CreateToken("dashboard", RoleAdmin)
	expectError(t, err, "already exists")

	require.NoError(t, d.RevokeToken("dashboard"))
	_, err = node.Authenticate(nil, "Bearer "+secret)
	expectError(t, err, "unknown or revoked")
}

func TestAuthorityRotationNeverInterruptsPeers(t *testing.T) {
	d := newDeployment(t, "a")
	first, second := d.loadNode(t, 1), d.loadNode(t, 2)
	previousKeyPair, err := readKeyPair(d.NodePath(2))
	require.NoError(t, err)
	applyStep := func(err error) {
		t.Helper()
		require.NoError(t, err)
		_, err = performHandshake(first.PeerServerConfig(), second.PeerDialConfig(1))
		require.NoError(t, err)
	}
	applyStep(d.authority.Rotate())
	applyStep(d.authority.IssueNodeCertificate(d.config.Nodes[0], time.Hour))
	expectError(t, d.authority.RetirePrevious(), "signed by a previous authority")
	applyStep(d.authority.RenewAll(d.config.Nodes, time.Hour))
	applyStep(d.authority.RetirePrevious())

	previousPeer := d.loadClient(t, "")
	previousPeer.Certificates = []tls.Certificate{*previousKeyPair}
	_, err = performHandshake(first.PeerServerConfig(), previousPeer)
	expectError(t, err, "unknown authority")
}

func TestInvalidReplacementKeepsThePreviousCertificate(t *testing.T) {
	d := newDeployment(t, "a")
	first, second := d.loadNode(t, 1), d.loadNode(t, 2)
	otherNode, err := os.ReadFile(d.NodePath(2))
	require.NoError(t, err)
	for _, content := range [][]byte{otherNode[:100], otherNode} {
		require.NoError(t, os.WriteFile(d.NodePath(1), content, 0o600))
		_, err := performHandshake(first.PeerServerConfig(), second.PeerDialConfig(1))
		require.NoError(t, err)
	}
	_, err = LoadCredentials(d.config, 1)
	expectError(t, err, `is the certificate of "node-2"`)
}

func TestKeysArePrivateAndNeverOverwrittenByCreation(t *testing.T) {
	d := newDeployment(t, "a")
	for _, path := range []string{d.AuthorityPath(), d.NodePath(1), d.ClientPath(AdminClientName)} {
		info, err := os.Stat(path)
		require.NoError(t, err)
		if info.Mode().Perm() != 0o600 {
			t.Errorf("%s has mode %v", path, info.Mode())
		}
	}
	expectError(t, CreateCertificates(d.config), "already exists")
}

func TestNewerTokenFormatIsRefused(t *testing.T) {
	d := newDeployment(t, "a")
	require.NoError(t, os.WriteFile(d.TokensPath(), []byte(`{"format_version": 2}`), 0o600))
	_, err := d.CreateToken("dashboard", RoleRead)
	expectError(t, err, "format_version 2")
}

func TestClientThatTrustsOnlyThePreviousAuthoritySurvivesRotation(t *testing.T) {
	d := newDeployment(t, "a")
	node, client := d.loadNode(t, 1), d.loadClient(t, "")
	require.NoError(t, errors.Join(d.authority.Rotate(), d.authority.RenewAll(d.config.Nodes, time.Hour), d.authority.RetirePrevious()))
	_, err := performHandshake(node.ClientServerConfig(), client)
	require.NoError(t, err)
}

func TestCertificateExpiryCoversTheWholeChain(t *testing.T) {
	d := newDeployment(t, "a")
	node := d.loadNode(t, 1)
	for _, validity := range []time.Duration{-time.Hour, time.Hour, 2 * authorityValidity} {
		require.NoError(t, d.authority.IssueNodeCertificate(d.config.Nodes[0], validity))
		if remaining := time.Until(node.CertificateExpiry()).Round(time.Hour); remaining != min(validity, authorityValidity) {
			t.Errorf("a certificate for %v expires in %v, and its authority in %v", validity, remaining, authorityValidity)
		}
	}
}
