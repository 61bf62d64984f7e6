package floor

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/rpc"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/net/netutil"

	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/config/security"
)

const (
	followerCount      = 2
	blockBytes         = 4 << 10
	maxConnectionCount = 256
	// candidateCount is the number of following nodes among which a leader picks its followers.
	candidateCount = 4
)

// Responder answers probes on one node's machine.
type Responder struct {
	// file is unlinked, and on the disk of the node's data directory.
	file       vfs.File
	candidates []*link
}

// Serve runs the responder of node self until ctx ends. With TLS, it serves only certificates of the deployment.
func Serve(ctx context.Context, deployment *config.Config, self config.Node, firstPort int) error {
	var credentials *security.Credentials
	var err error
	if deployment.UsesTLS() {
		if credentials, err = security.LoadCredentials(deployment, self.ID); err != nil {
			return err
		}
	}
	responder := &Responder{}
	path := filepath.Join(self.DataDirectory, "floor.tmp")
	if responder.file, err = vfs.Default.Create(path, vfs.WriteCategoryUnspecified); err != nil {
		return fmt.Errorf("data_directory of node %d: %w", self.ID, err)
	}
	defer responder.file.Close()
	server := rpc.NewServer()
	if err := errors.Join(os.Remove(path), server.Register(responder)); err != nil {
		return err
	}
	address := deployment.SelectBindAddress("client", self.ClientAddress, self.ClientListenAddress, slog.Default())
	listener, err := net.Listen("tcp", replacePort(address, deployment, self, firstPort))
	if err != nil {
		return err
	}
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { listener.Close() })
	for _, node := range listCandidates(deployment.NodesOf(self.Site), self) {
		candidate := &link{address: replacePort(node.ClientAddress, deployment, node, firstPort)}
		if credentials != nil {
			candidate.tlsConfig = credentials.PeerDialConfig(node.ID)
		}
		responder.candidates = append(responder.candidates, candidate)
		goroutines.Go(func() { candidate.keepConnected(ctx) })
	}
	for limited := netutil.LimitListener(listener, maxConnectionCount); ; {
		socket, err := limited.Accept()
		if errors.Is(err, net.ErrClosed) {
			return nil
		} else if err != nil {
			return err
		}
		goroutines.Go(func() { serveSocket(ctx, server, socket, credentials) })
	}
}

// listCandidates returns the nodes that follow self in the ring of nodes.
func listCandidates(nodes []config.Node, self config.Node) []config.Node {
	index := slices.IndexFunc(nodes, func(node config.Node) bool { return node.ID == self.ID })
	others := slices.Concat(nodes[index+1:], nodes[:index])
	return others[:min(len(others), candidateCount)]
}

// serveSocket takes nil credentials if the deployment has no TLS.
func serveSocket(ctx context.Context, server *rpc.Server, socket net.Conn, credentials *security.Credentials) {
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	if credentials == nil {
		server.ServeConn(socket)
		return
	}
	secured := tls.Server(socket, credentials.ClientServerConfig())
	handshakeContext, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	// The handshake verifies a certificate, but does not require one.
	if secured.HandshakeContext(handshakeContext) == nil && len(secured.ConnectionState().PeerCertificates) > 0 {
		server.ServeConn(secured)
	}
}

// Answer is the remote procedure. net/rpc requires the reply, which is unused.
func (r *Responder) Answer(request Request, _ *bool) error {
	switch {
	case request.IsForLeader:
		return r.waitForFollower(Request{IsCommit: request.IsCommit})
	case request.IsCommit:
		_, err := r.file.WriteAt(make([]byte, blockBytes), 0)
		return errors.Join(err, r.file.SyncData())
	}
	return nil
}

func (r *Responder) waitForFollower(request Request) error {
	followers := listConnected(r.candidates)
	followers = followers[:min(len(followers), followerCount)]
	results := make(chan error, len(followers))
	for _, follower := range followers {
		go func() { results <- follower.call(request) }()
	}
	err := errors.New("the responder reaches no other responder of its site")
	for range followers {
		if err = <-results; err == nil {
			break
		}
	}
	return err
}
