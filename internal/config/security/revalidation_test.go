package security

import (
	"crypto/tls"
	"crypto/x509"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// loadConnectionState returns the state of a connection whose peer has presented the certificate in path.
func loadConnectionState(t *testing.T, path string) *tls.ConnectionState {
	t.Helper()
	pair, err := readKeyPair(path)
	require.NoError(t, err)
	chain, err := x509.ParseCertificates(slices.Concat(pair.Certificate...))
	require.NoError(t, err)
	return &tls.ConnectionState{PeerCertificates: chain}
}

func TestFailedReadIsRepeatedForAnUnchangedFile(t *testing.T) {
	path, readError := t.TempDir()+"/file", error(nil)
	require.NoError(t, os.WriteFile(path, []byte("old"), 0o600))
	file, err := watchFile(path, func(path string) (string, error) {
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		return string(text), readError
	})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, []byte("newer"), 0o600))
	readError = os.ErrPermission
	require.Equal(t, "old", file.get())
	readError = nil
	require.Equal(t, "newer", file.get())
}

func TestCertificateOfAnOpenConnectionExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDeployment(t, "a")
		require.NoError(t, d.authority.IssueClientCertificate("billing", RoleWrite, time.Hour))
		node, state := d.loadNode(t, 1), loadConnectionState(t, d.ClientPath("billing"))
		_, err := node.Authenticate(state, "")
		require.NoError(t, err)
		time.Sleep(time.Hour + time.Second)
		_, err = node.Authenticate(state, "")
		expectError(t, err, "has expired")
	})
}

func TestInvalidFileStopsAuthenticatingClientsUntilRepaired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDeployment(t, "a")
		secret, err := d.CreateToken("dashboard", RoleRead)
		require.NoError(t, err)
		node, state := d.loadNode(t, 1), loadConnectionState(t, d.ClientPath(AdminClientName))
		for path, authorization := range map[string]string{d.TokensPath(): "Bearer " + secret, d.CABundlePath(): ""} {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(path, content[:20], 0o600))
			_, err = node.Authenticate(state, authorization)
			require.NoError(t, err, "a half-copied file")
			time.Sleep(10 * time.Second)
			_, err = node.Authenticate(state, authorization)
			expectError(t, err, "invalid or unreadable")
			_, err = node.IdentifyPeer(*loadConnectionState(t, d.NodePath(2)))
			require.NoError(t, err, "replication")
			require.NoError(t, os.WriteFile(path, content, 0o600))
			_, err = node.Authenticate(state, authorization)
			require.NoError(t, err)
		}
	})
}

func TestInvalidBundleRefusesNewPeerConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDeployment(t, "a")
		node, state := d.loadNode(t, 1), *loadConnectionState(t, d.NodePath(2))
		require.NoError(t, os.Truncate(d.CABundlePath(), 20))
		require.NoError(t, node.PeerServerConfig().VerifyConnection(state), "a half-copied file")
		time.Sleep(10 * time.Second)
		require.ErrorIs(t, node.PeerServerConfig().VerifyConnection(state), ErrInvalidFile)
		require.ErrorIs(t, node.PeerDialConfig(2).VerifyConnection(state), ErrInvalidFile)
	})
}
