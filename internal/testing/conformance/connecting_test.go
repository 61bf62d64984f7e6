//go:build slow

package conformance

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"math"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/config/security"
)

// testAddresses connects through each form of address that a node's certificate has, and through one that it lacks.
func (f fixture) testAddresses(t *testing.T) {
	open, target := f.cluster.openRequest, f.cluster.Config().Nodes[0].ClientAddress
	_, port, err := net.SplitHostPort(open.Endpoints[0])
	require.NoError(t, err)
	// Nothing listens at this proxy, so a client that uses it fails.
	const proxies = `env http_proxy=http://127.0.0.1:1 https_proxy=http://127.0.0.1:1 no_proxy= NO_PROXY= ` +
		`JDK_JAVA_OPTIONS='-Dhttps.proxyHost=127.0.0.1 -Dhttps.proxyPort=1 -Dhttp.nonProxyHosts=' `
	unconnected, addresses := startDriver(t, proxies+f.driverCommand), []string{"localhost:" + port}
	if listener, err := net.Listen("tcp", "[::1]:0"); err == nil {
		require.NoError(t, listener.Close())
		addresses = append(addresses, f.cluster.startProxy(t, "::1", target))
	}
	for _, address := range addresses {
		open.Endpoints = []string{address}
		unconnected.requireSuccess(t, open)
	}
	open.Endpoints, open.TimeoutMs = []string{f.cluster.startProxy(t, "127.0.0.2", target)}, shortTimeout.Milliseconds()
	reply := unconnected.sendRequest(open)
	require.Equal(t, "unavailable", reply.Error, reply.Message)
}

// testKeyFormats presents a client certificate with each kind of key that a node accepts in its own.
func (f fixture) testKeyFormats(t *testing.T) {
	directory := security.Directory(f.cluster.Config().Security.TLSDirectory)
	authority, err := tls.LoadX509KeyPair(directory.AuthorityPath(), directory.AuthorityPath())
	require.NoError(t, err)
	admin, err := tls.LoadX509KeyPair(directory.ClientPath(security.AdminClientName), directory.ClientPath(security.AdminClientName))
	require.NoError(t, err)
	rsaKey, err := rsa.GenerateKey(rand.Reader, 2048)
	require.NoError(t, err)
	ellipticKey, err := ecdsa.GenerateKey(elliptic.P384(), rand.Reader)
	require.NoError(t, err)
	_, edwardsKey, err := ed25519.GenerateKey(rand.Reader)
	require.NoError(t, err)
	encodedEllipticKey, err := x509.MarshalECPrivateKey(ellipticKey)
	require.NoError(t, err)
	encodedEdwardsKey, err := x509.MarshalPKCS8PrivateKey(edwardsKey)
	require.NoError(t, err)

	open, unconnected := f.cluster.openRequest, startDriver(t, f.driverCommand)
	open.Token, open.CertificateFile = "", filepath.Join(t.TempDir(), "client.pem")
	for block, key := range map[*pem.Block]crypto.Signer{
		{Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(rsaKey)}: rsaKey,
		{Type: "EC PRIVATE KEY", Bytes: encodedEllipticKey}:                   ellipticKey,
		{Type: "PRIVATE KEY", Bytes: encodedEdwardsKey}:                       edwardsKey,
	} {
		t.Run(block.Type, func(t *testing.T) {
			certificate, err := x509.CreateCertificate(rand.Reader, admin.Leaf, authority.Leaf, key.Public(), authority.PrivateKey)
			require.NoError(t, err)
			content := slices.Concat(pem.EncodeToMemory(block), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}))
			require.NoError(t, os.WriteFile(open.CertificateFile, content, 0o600))
			unconnected.requireSuccess(t, open)
			unconnected.runSteps(t, "commit", newPut("key-format", block.Type))
		})
	}
}

// testLongTimeout uses a timeout that overflows a deadline in nanoseconds since 1970.
func (f fixture) testLongTimeout(t *testing.T) {
	open, opened := f.cluster.openRequest, startDriver(t, f.driverCommand)
	open.TimeoutMs = math.MaxInt64 / time.Millisecond.Nanoseconds()
	opened.requireSuccess(t, open)
	opened.requireSuccess(t, request{Op: "update", Steps: []step{newStep("append", "long-timeout", "x")}, TimeoutMs: open.TimeoutMs})
}

// testClose requires that close ends a read and a feed that would wait for longer than the test does.
func (f fixture) testClose(t *testing.T) {
	opened := startDriver(t, f.driverCommand)
	opened.requireSuccess(t, f.cluster.openRequest)
	latest := opened.runSteps(t, "commit", newPut("closed", "")).position
	calls := []request{
		{Op: "wait_for_standby", position: position{latest.Timestamp + 1<<50, latest.Timeline}},
		{Op: "watch", position: latest, Prefix: []byte("absent"), Count: 1},
	}
	replies := make(chan response, len(calls))
	for _, call := range calls {
		call.TimeoutMs = time.Hour.Milliseconds()
		go func() { replies <- opened.sendRequest(call) }()
	}
	opened.runSteps(t, "view", newSleep(time.Second))
	opened.requireSuccess(t, request{Op: "close"})
	for range calls {
		reply := <-replies
		require.Equal(t, "closed", reply.Error, reply.Message)
	}
	require.Equal(t, "closed", opened.sendRequest(request{Op: "view", Steps: []step{newGet("closed")}}).Error)
}
