package server

import (
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"net/url"
	"strings"

	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/config/security"
	"github.com/jinhai-freight/plimsoll/internal/server/faults"
	"github.com/jinhai-freight/plimsoll/internal/sys/connlimit"
)

func (s *server) serveHTTP() {
	s.httpConnections = newQuota("connections", s.connectionLimits.httpCount, defaultShareFactor)
	mux := http.NewServeMux()
	s.addAPIRoutes(mux)
	s.addMonitoringRoutes(mux)
	s.addDebugRoutes(mux)

	// With one request per connection, the limit on connections also bounds the requests that need no credentials.
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	httpServer := &http.Server{
		Handler: limitResponseTime(s.rejectForeignRequests(s.auditRefusals(s.rejectOtherDeployments(rejectUncleanKeyPaths(mux))))), Protocols: &protocols,
		ReadHeaderTimeout: timing.ClientHandshakeTimeout, MaxHeaderBytes: maxHeaderBytes, ReadTimeout: timing.HTTPReadTimeout, IdleTimeout: timing.HTTPIdleTimeout,
		ErrorLog: slog.NewLogLogger(s.logger.Handler(), slog.LevelDebug),
	}
	s.frontend.shutdowns = append(s.frontend.shutdowns, httpServer.Shutdown)
	s.addCleanup(func() { httpServer.Close() })
	s.serveInBackground(http.ErrServerClosed, func() error {
		if s.credentials == nil {
			return httpServer.Serve(s.httpListener)
		}
		httpServer.TLSConfig = s.servedCertificates.newTLSConfig()
		return httpServer.ServeTLS(s.httpListener, "", "")
	})
}

func (s *server) addDebugRoutes(mux *http.ServeMux) {
	if s.deployment.Debug.Profiling {
		for path, handler := range map[string]http.HandlerFunc{"": pprof.Index, "profile": pprof.Profile, "trace": pprof.Trace} {
			mux.Handle("GET /debug/pprof/"+path, s.requireRole(security.RoleAdmin, handler))
		}
	}
	if s.deployment.Debug.FaultControls {
		mux.Handle("PUT "+faults.Path, s.requireRole(security.RoleAdmin, faults.NewHandler(s.applyFaults)))
	}
}

func (s *server) findHTTPOrigin(request *http.Request) callOrigin {
	return callOrigin{
		conn: connlimit.FindConn(request.Context().Value(http.LocalAddrContextKey).(net.Addr)), connections: s.httpConnections,
		tlsState: request.TLS, authorization: request.Header.Get("Authorization"),
	}
}

// requireRole passes on only the requests of a caller that has role.
func (s *server) requireRole(role security.Role, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		call := callDescription{role: role}
		if name, isMethod := strings.CutPrefix(request.Pattern, "POST /v1/"); isMethod {
			call.method = "/plimsoll.v1." + name
		}
		ctx, err := s.authenticate(request.Context(), s.findHTTPOrigin(request), call)
		if err != nil {
			writeHTTPError(writer, err)
			return
		}
		defer s.finishCall(ctx)
		s.frontend.serveWithinLimits(ctx, role, next, writer, request)
	})
}

// rejectForeignRequests keeps a web page of another origin from using the node
// through a browser. On loopback without TLS, nothing else would stop it.
func (s *server) rejectForeignRequests(next http.Handler) http.Handler {
	next = http.NewCrossOriginProtection().Handler(next)
	checksHost := s.credentials == nil && !s.deployment.Security.AllowInsecure
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("X-Content-Type-Options", "nosniff")
		// DNS rebinding gives a foreign page this node's address under the page's own host name.
		if checksHost && isDomainName(request.Host) {
			http.Error(writer, "without TLS, the Host header must be localhost or an IP address", http.StatusMisdirectedRequest)
			return
		}
		next.ServeHTTP(writer, request)
	})
}

// isDomainName reports whether the host of authority is neither localhost nor an IP address.
func isDomainName(authority string) bool {
	host := (&url.URL{Host: authority}).Hostname()
	return !strings.EqualFold(host, "localhost") && net.ParseIP(host) == nil
}
