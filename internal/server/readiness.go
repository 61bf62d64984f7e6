package server

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/health"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/config/security"
	"github.com/jinhai-freight/plimsoll/internal/site/control"
)

const (
	healthCheckInterval = 250 * time.Millisecond
	// primaryHealthService is the name under which gRPC reports /readyz/primary.
	primaryHealthService = "primary"
)

// readiness says why a node is not ready, and why it is no ready node of the primary site. Nil means that it is.
type readiness struct{ anySite, primary error }

func (s *server) checkReadiness(ctx context.Context) readiness {
	if s.credentials != nil {
		if names, refusesClients := s.credentials.ListInvalidFiles(); refusesClients {
			err := fmt.Errorf("%w: %s", security.ErrInvalidFile, strings.Join(names, ", "))
			return readiness{err, err}
		}
	}
	siteStatus, statusErr := s.getSiteStatus(ctx)
	state, err := queryAgent(ctx, s, (*control.Agent).GetState)
	if err = errors.Join(statusErr, err); err == nil {
		err = checkCaughtUp(siteStatus, state)
	}
	if err == nil && siteStatus.ReadRefusal != "" {
		err = errors.New(siteStatus.ReadRefusal)
	}
	if err == nil && siteStatus.Role != pb.SiteRole_PRIMARY {
		return readiness{primary: fmt.Errorf("the site has the role %v", siteStatus.Role)}
	}
	return readiness{err, err}
}

// lacksOnlyLoggedShards reports whether a standby has outage logs, and serves fresh reads of all other shards.
func lacksOnlyLoggedShards(siteStatus *pb.SiteStatus, state *wire.SiteState) bool {
	return len(state.OutageLogs) > 0 && siteStatus.ControlLeader != 0 && !slices.ContainsFunc(siteStatus.Shards, func(shard *pb.ShardStatus) bool {
		return shard.Leader == 0 && state.FindOpenOutageLog(kv.ShardID(shard.Shard)) == nil
	})
}

// checkCaughtUp returns nil if the site is available through the node, and all replicas that are placed on it are current.
func checkCaughtUp(siteStatus *pb.SiteStatus, state *wire.SiteState) error {
	if !siteStatus.Available && !lacksOnlyLoggedShards(siteStatus, state) {
		return errors.New("the site is not available through this node")
	}
	node, placedCount, currentCount := siteStatus.NodeId, 0, 0
	for _, shard := range siteStatus.Shards {
		// A move gives new replicas to many nodes at once, and a load balancer must not lose them all.
		isBeingMoved := state.MembershipTarget != nil && !slices.Contains(shard.Voters, node)
		if slices.Contains(shard.Synchronized, node) {
			placedCount, currentCount = placedCount+1, currentCount+1
		} else if slices.Contains(state.Shards[shard.Shard].Nodes, node) && !isBeingMoved {
			placedCount++
		}
	}
	switch {
	case currentCount < placedCount:
		return fmt.Errorf("%d of %d replicas are current", currentCount, placedCount)
	case currentCount == 0 && state.MembershipTarget != nil:
		return errors.New("replicas are being moved, and the node has no current one")
	case slices.Contains(siteStatus.LaggingControlNodes, node):
		return errors.New("the replica of the control group is not current")
	}
	return nil
}

func (s *server) addReadinessRoutes(mux *http.ServeMux) {
	mux.HandleFunc("GET /readyz", func(writer http.ResponseWriter, request *http.Request) {
		writeReadiness(writer, s.checkReadiness(request.Context()).anySite)
	})
	mux.HandleFunc("GET /readyz/primary", func(writer http.ResponseWriter, request *http.Request) {
		writeReadiness(writer, s.checkReadiness(request.Context()).primary)
	})
}

func writeReadiness(writer http.ResponseWriter, cause error) {
	if cause != nil {
		http.Error(writer, "not ready: "+cause.Error(), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(writer, "ready")
}

// healthService implements grpc.health.v1.Health, and follows checkReadiness.
type healthService struct {
	*health.Server
	stopping <-chan struct{}
}

func (s *server) startHealthService() healthService {
	service := healthService{health.NewServer(), s.frontend.stopping}
	starting := errors.New("the node is starting")
	service.setReadiness(readiness{starting, starting})
	lifetime := s.runtime.Context()
	go runPeriodically(lifetime, healthCheckInterval, func() { service.setReadiness(s.checkReadiness(lifetime)) })
	return service
}

func (h healthService) setReadiness(current readiness) {
	for name, cause := range map[string]error{"": current.anySite, pb.KeyValue_ServiceDesc.ServiceName: current.anySite, primaryHealthService: current.primary} {
		if cause == nil {
			h.SetServingStatus(name, healthpb.HealthCheckResponse_SERVING)
		} else {
			h.SetServingStatus(name, healthpb.HealthCheckResponse_NOT_SERVING)
		}
	}
}

// Watch ends when the node stops, because a graceful stop waits for every call.
func (h healthService) Watch(request *healthpb.HealthCheckRequest, stream healthpb.Health_WatchServer) error {
	ctx, cancel := context.WithCancel(stream.Context())
	defer cancel()
	go func() {
		select {
		case <-h.stopping:
			cancel()
		case <-ctx.Done():
		}
	}()
	if err := h.Server.Watch(request, watchStream{stream, ctx}); ctx.Err() == nil {
		return err
	}
	return errStopping
}

type watchStream struct {
	healthpb.Health_WatchServer
	ctx context.Context
}

func (s watchStream) Context() context.Context { return s.ctx }
