// Package witnessserver runs the witness as a process: it locks the data directory, starts
// the actor on an event loop, and serves the nodes, a health check and metrics.
//
// Invariants:
//   - A data directory is used by one process at a time, and only by the deployment that wrote it.
//   - The process dials nothing. With TLS, only nodes of the deployment reach the actor.
//   - No process trusts the votes on its disk, so any exit is safe. An orderly one also seals the state.
package witnessserver

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/config/security"
	"github.com/jinhai-freight/plimsoll/internal/server/eventloop"
	"github.com/jinhai-freight/plimsoll/internal/server/metrics"
	"github.com/jinhai-freight/plimsoll/internal/server/transport"
	"github.com/jinhai-freight/plimsoll/internal/site/witness"
	"github.com/jinhai-freight/plimsoll/internal/sys/fsutil"
)

// maxHandshakeCount leaves most of a default limit of 1,024 file descriptors to the nodes and the disk.
const maxHandshakeCount = 256

// server is a running witness.
type server struct {
	deployment *config.Config
	logger     *slog.Logger
	// credentials and getCertificateExpiry are nil without TLS.
	credentials          *security.Credentials
	getCertificateExpiry func() time.Time

	runtime   *eventloop.Runtime
	transport *transport.Transport
	witness   *witness.Witness
}

// Run serves as the witness of deployment until ctx ends.
func Run(ctx context.Context, deployment *config.Config) error {
	settings, err := deployment.FindWitness()
	if err != nil {
		return err
	}
	s := &server{deployment: deployment, logger: slog.With("node", "witness")}
	if deployment.UsesTLS() {
		if s.credentials, err = security.LoadWitnessCredentials(deployment); err != nil {
			return err
		}
		s.getCertificateExpiry = s.credentials.CertificateExpiry
	}
	lock, err := fsutil.LockDataDirectory(settings.DataDirectory)
	if err != nil {
		return err
	}
	defer lock.Close()

	s.createRuntime()
	defer s.runtime.Stop()
	defer s.transport.Close()
	if err := s.startActor(stateFile{settings.DataDirectory, deployment.DeploymentID}); err != nil {
		return fmt.Errorf("data directory %s: %w", settings.DataDirectory, err)
	}
	listener, err := net.Listen("tcp", deployment.SelectBindAddress("witness.peer", settings.PeerAddress, settings.PeerListenAddress, s.logger))
	if err != nil {
		return fmt.Errorf("witness.peer_address: %w", err)
	}
	s.transport.Serve(listener)
	s.transport.StartDelivery()
	httpAddress := deployment.SelectBindAddress("witness.http", settings.HTTPAddress, settings.HTTPListenAddress, s.logger)
	httpServer, err := metrics.Serve(httpAddress, s.newHTTPHandler(), s.credentials, s.logger)
	if err != nil {
		return fmt.Errorf("witness.http_address: %w", err)
	}
	defer httpServer.Close()

	s.logger.Info("witness started", "peer_address", settings.PeerListenAddress, "http_address", settings.HTTPListenAddress,
		"tls", deployment.UsesTLS())
	select {
	case <-ctx.Done():
		s.logger.Info("witness stopping")
		return s.seal()
	case <-s.runtime.Context().Done():
		return fmt.Errorf("the witness stopped: %w", context.Cause(s.runtime.Context()))
	}
}

// seal returns once the disk has the final state of this process.
func (s *server) seal() error {
	ctx, cancel := context.WithTimeout(s.runtime.Context(), timing.WitnessSealTimeout)
	defer cancel()
	s.runtime.GetLoop(actor.Agent).Post(s.witness.Seal)
	for ; ; time.Sleep(timing.TickInterval) {
		if isSynced, err := queryActor(ctx, s, s.witness.IsSynced); isSynced {
			return nil
		} else if err != nil {
			return fmt.Errorf("seal the state of the witness: %w", context.Cause(ctx))
		}
	}
}

func (s *server) createRuntime() {
	s.runtime = eventloop.New(eventloop.Config{
		Node: kv.WitnessNode, Logger: s.logger, NewOutbox: func() eventloop.Outbox { return s.transport.NewOutbox() },
	})
	settings := transport.Config{
		Node: kv.WitnessNode, DeploymentID: s.deployment.DeploymentID, Gate: version.NewGate(version.V4),
		MaxHandshakeCount: maxHandshakeCount, Logger: s.logger,
	}
	if s.credentials != nil {
		settings.Authenticator = s.credentials
	}
	s.transport = transport.New(settings, s.runtime)
}

func (s *server) startActor(file stateFile) error {
	stored, err := file.load(s.logger)
	if err != nil {
		return err
	}
	settings := witness.Config{Build: version.GetBuild(), GetCertificateExpiry: s.getCertificateExpiry}
	for _, site := range s.deployment.Sites {
		settings.Sites = append(settings.Sites, site.Name)
	}
	if s.witness, err = witness.New(s.runtime.GetLoop(actor.Agent), file, stored, settings); err != nil {
		return err
	}
	s.runtime.Start([]actor.Actor{actor.Gateway: actor.Group{}, actor.Agent: s.witness})
	return nil
}

func (s *server) newHTTPHandler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", s.serveHealth)
	sources := metrics.WitnessSources{GetStats: s.getStats, GetCertificateExpiry: s.getCertificateExpiry}
	mux.Handle("GET /metrics", metrics.RequireMonitor(s.credentials, metrics.NewWitnessHandler(sources)))
	return mux
}

func (s *server) serveHealth(writer http.ResponseWriter, request *http.Request) {
	switch stats, err := s.getStats(request.Context()); {
	case err != nil:
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
	case stats.WriteStall >= timing.WitnessSilenceTimeout:
		http.Error(writer, "a write to the data directory has stalled or failed", http.StatusServiceUnavailable)
	default:
		fmt.Fprintln(writer, "ok")
	}
}

func (s *server) getStats(ctx context.Context) (witness.Stats, error) {
	ctx, cancel := context.WithTimeout(ctx, timing.MetricsStatusTimeout)
	defer cancel()
	return queryActor(ctx, s, s.witness.GetStats)
}

// queryActor returns the result of query, which runs on the witness's event loop.
func queryActor[T any](ctx context.Context, s *server, query func() T) (value T, err error) {
	result := make(chan T, 1)
	s.runtime.GetLoop(actor.Agent).Post(func() { result <- query() })
	select {
	case value = <-result:
		return value, nil
	case <-ctx.Done():
		return value, fmt.Errorf("the witness's event loop does not answer: %w", ctx.Err())
	}
}
