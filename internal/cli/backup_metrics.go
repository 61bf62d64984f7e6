package cli

import (
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/config/security"
	"github.com/jinhai-freight/plimsoll/internal/sys/connlimit"
)

const (
	// maxMetricsConnectionCount keeps callers from taking the backup's file descriptors.
	maxMetricsConnectionCount = 64
	maxMetricsHeaderBytes     = 32 << 10
)

// metricsFlags configure the metrics endpoint of a continuous backup.
type metricsFlags struct{ address, certificatePath string }

// serveMetrics serves registry until the caller closes the server.
func (a *app) serveMetrics(flags metricsFlags, registry *prometheus.Registry, logger *slog.Logger) (*http.Server, error) {
	handler := promhttp.HandlerFor(registry, promhttp.HandlerOpts{})
	var tlsConfig *tls.Config
	var err error
	if flags.certificatePath == "" {
		flags.address, err = a.restrictPlaintextAddress(flags.address, logger)
	} else {
		handler, tlsConfig, err = a.secureMetrics(handler, flags.certificatePath)
	}
	if err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", flags.address)
	if err != nil {
		return nil, fmt.Errorf("--metrics-address: %w", err)
	}
	if listener = connlimit.LimitListener(listener, maxMetricsConnectionCount); tlsConfig != nil {
		listener = tls.NewListener(listener, tlsConfig)
	}
	server := &http.Server{
		Addr: listener.Addr().String(), Handler: handler, MaxHeaderBytes: maxMetricsHeaderBytes, ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelDebug),
		ReadHeaderTimeout: timing.ClientHandshakeTimeout, ReadTimeout: time.Minute, WriteTimeout: time.Minute,
	}
	go func() { _ = server.Serve(listener) }() // A failure shows as a missing metric.
	return server, nil
}

// restrictPlaintextAddress keeps the metrics of a deployment with TLS on loopback.
func (a *app) restrictPlaintextAddress(address string, logger *slog.Logger) (string, error) {
	clientConfig, err := a.loadClientConfig()
	if err != nil {
		return "", err
	}
	host, port, err := net.SplitHostPort(address)
	switch {
	case err != nil:
		return "", fmt.Errorf("--metrics-address: %w", err)
	case clientConfig.TLS == nil || config.IsLoopback(host):
		return address, nil
	case host == "" || net.ParseIP(host).IsUnspecified():
		// An error would stop the backup of an installed unit.
		logger.Warn("serving metrics only on loopback, because the deployment uses TLS and --metrics-cert is not set")
		return net.JoinHostPort("127.0.0.1", port), nil
	}
	return "", fmt.Errorf("--metrics-address %s is not on loopback, so it needs --metrics-cert in a deployment with TLS", address)
}

// secureMetrics admits the same callers to next as a node does to its metrics.
func (a *app) secureMetrics(next http.Handler, certificatePath string) (http.Handler, *tls.Config, error) {
	cfg, err := a.loadConfig()
	if err != nil {
		return nil, nil, err
	}
	if !cfg.UsesTLS() {
		return nil, nil, errors.New("--metrics-cert needs security.tls_directory")
	}
	credentials, err := security.LoadServerCredentials(cfg, certificatePath)
	if err != nil {
		return nil, nil, fmt.Errorf("--metrics-cert: %w", err)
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
	}), credentials.ClientServerConfig(), nil
}
