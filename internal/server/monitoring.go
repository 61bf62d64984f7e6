package server

import (
	"fmt"
	"net/http"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/admin/health"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/config/security"
	"github.com/jinhai-freight/plimsoll/internal/server/metrics"
	"github.com/jinhai-freight/plimsoll/internal/server/statuspage"
)

// addMonitoringRoutes adds the health checks, the metrics and the status page.
func (s *server) addMonitoringRoutes(mux *http.ServeMux) {
	mux.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, "ok") })
	s.addReadinessRoutes(mux)

	sources := metrics.Sources{
		Gateway: s.node.Gateway.GetStats(), Feeds: s.node.Feeds.GetStats(), Shards: s.node.ShardStats, Log: s.log, Engine: s.engine,
		Transport: s.transport, Runtime: s.runtime, GetStatus: s.getSiteStatus, GetHeldCommitCount: s.commitHolder.HeldCount.Load,
		Callers: s.node.Gateway.GetCallers(), Tasks: &s.node.Tasks.Stats,
	}
	if s.credentials != nil {
		sources.GetCertificateExpiry = s.credentials.CertificateExpiry
		go runPeriodically(s.runtime.Context(), certificateCheckInterval, s.announceExpiringCertificates)
	}
	mux.Handle("GET /metrics", s.requireRole(security.RoleMonitor, metrics.NewHandler(sources)))

	page := s.newStatusPage()
	page.AddRoutes(mux, func(next http.Handler) http.Handler { return s.requireRole(security.RoleMonitor, next) })
	lifetime, findings := s.runtime.Context(), health.NewLog(s.logger)
	go runPeriodically(lifetime, statuspage.SampleInterval, func() {
		if status, err := s.getSiteStatus(lifetime); err == nil {
			page.RecordSample(status)
			s.auditor.recordAutoFailover(status)
			findings.Record(time.Now(), health.CheckSite(status))
		}
	})
}

func (s *server) newStatusPage() *statuspage.Page {
	settings := statuspage.Config{GetStatus: s.getSiteStatus, Gateway: s.node.Gateway.GetStats()}
	if otherSite, exists := s.deployment.FindOtherSite(s.self.Site); exists {
		settings.OtherSiteName = otherSite.Name
		for _, remote := range s.deployment.NodesOf(otherSite.Name) {
			settings.OtherSiteNodes = append(settings.OtherSiteNodes, s.newRemoteNode(remote))
		}
	}
	return statuspage.New(settings)
}

func (s *server) newRemoteNode(remote config.Node) statuspage.RemoteNode {
	scheme, connections := "http://", &http.Transport{IdleConnTimeout: timing.HTTPIdleTimeout}
	if s.credentials != nil {
		scheme, connections.TLSClientConfig = "https://", s.credentials.PeerDialConfig(remote.ID)
	}
	s.addCleanup(connections.CloseIdleConnections)
	return statuspage.RemoteNode{BaseURL: scheme + remote.HTTPAddress, Client: &http.Client{Transport: connections}}
}
