package cli

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/config/security"
	"github.com/jinhai-freight/plimsoll/internal/server/metrics"
)

// metricsFlags configure the metrics endpoint of a continuous backup.
type metricsFlags struct{ address, certificatePath string }

// serveMetrics serves registry until the caller closes the server.
func (a *app) serveMetrics(flags metricsFlags, registry *prometheus.Registry, logger *slog.Logger) (*http.Server, error) {
	var credentials *security.Credentials
	var err error
	if flags.certificatePath == "" {
		flags.address, err = a.restrictPlaintextAddress(flags.address, logger)
	} else {
		credentials, err = a.loadMetricsCredentials(flags.certificatePath)
	}
	if err != nil {
		return nil, err
	}
	handler := metrics.RequireMonitor(credentials, promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	server, err := metrics.Serve(flags.address, handler, credentials, logger)
	if err != nil {
		return nil, fmt.Errorf("--metrics-address: %w", err)
	}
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

func (a *app) loadMetricsCredentials(certificatePath string) (*security.Credentials, error) {
	cfg, err := a.loadConfig()
	if err != nil {
		return nil, err
	}
	if !cfg.UsesTLS() {
		return nil, errors.New("--metrics-cert needs security.tls_directory")
	}
	credentials, err := security.LoadServerCredentials(cfg, certificatePath)
	if err != nil {
		return nil, fmt.Errorf("--metrics-cert: %w", err)
	}
	return credentials, nil
}
