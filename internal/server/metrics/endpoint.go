package metrics

import (
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/config/security"
	"github.com/jinhai-freight/plimsoll/internal/sys/connlimit"
)

const (
	// maxConnectionCount keeps callers from taking the file descriptors of the process.
	maxConnectionCount = 64
	maxHeaderBytes     = 32 << 10
)

// Serve runs the HTTP endpoint of a process that is no node, until the caller closes the server.
// credentials is nil without TLS.
func Serve(address string, handler http.Handler, credentials *security.Credentials, logger *slog.Logger) (*http.Server, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	if listener = connlimit.LimitListener(listener, maxConnectionCount, logger); credentials != nil {
		listener = tls.NewListener(listener, credentials.ClientServerConfig())
	}
	server := &http.Server{
		Addr: listener.Addr().String(), Handler: handler, MaxHeaderBytes: maxHeaderBytes,
		ReadHeaderTimeout: timing.ClientHandshakeTimeout, ReadTimeout: time.Minute, WriteTimeout: time.Minute,
		ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelDebug),
	}
	go func() { _ = server.Serve(listener) }() // A failure shows as a missing metric.
	return server, nil
}

// RequireMonitor admits the same callers to next as a node does to its metrics. credentials is nil without TLS.
func RequireMonitor(credentials *security.Credentials, next http.Handler) http.Handler {
	if credentials == nil {
		return next
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// Every role includes monitor.
		if _, err := credentials.Authenticate(request.TLS, request.Header.Get("Authorization")); err != nil {
			writer.Header().Set("WWW-Authenticate", "Bearer")
			writer.Header().Set("Connection", "close")
			http.Error(writer, err.Error(), http.StatusUnauthorized)
			return
		}
		next.ServeHTTP(writer, request)
	})
}
