package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/pflag"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/adminclient"
	"github.com/jinhai-freight/plimsoll/internal/admin/jsonl"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/config/security"
)

const (
	// defaultDirectory is used when no flag names a deployment.
	defaultDirectory = "plimsoll-data"
	// defaultPort is the first port of a new deployment.
	defaultPort = 7400
)

// targetFlags are the global flags that locate a deployment and authenticate to it.
type targetFlags struct {
	directory  string
	configPath string
	endpoints  []string
	caPath     string
	certPath   string
	tokenPath  string
}

func (t *targetFlags) register(flags *pflag.FlagSet) {
	flags.StringVar(&t.directory, "dir", "", "`directory` of a local cluster, or any that holds "+config.FileName)
	flags.StringVar(&t.configPath, "config", "", "configuration `file`")
	flags.StringSliceVar(&t.endpoints, "endpoints", nil, "client `addresses` (host:port,...) to use in place of the configuration's")
	flags.StringVar(&t.caPath, "ca-file", "", "CA bundle `file` (default: ca.crt in the configuration's TLS directory)")
	flags.StringVar(&t.certPath, "cert-file", "", "`file` with a client certificate and its key (default: client-admin.pem there)")
	flags.StringVar(&t.tokenPath, "token-file", "", "`file` with a bearer token, in place of a client certificate")
}

// hasTarget reports whether a flag names a deployment.
func (a *app) hasTarget() bool { return a.hasConfigFlag() || len(a.target.endpoints) > 0 }

func (a *app) hasConfigFlag() bool { return a.target.directory != "" || a.target.configPath != "" }

// getConfigPath returns the configuration file that --config or --dir selects.
func (a *app) getConfigPath() (string, error) {
	if a.target.directory != "" && a.target.configPath != "" {
		return "", errors.New("--dir and --config cannot be combined")
	}
	return cmp.Or(a.target.configPath, filepath.Join(cmp.Or(a.target.directory, defaultDirectory), config.FileName)), nil
}

// loadConfig reads the file that --config or --dir selects.
func (a *app) loadConfig() (*config.Config, error) {
	path, err := a.getConfigPath()
	if err != nil {
		return nil, err
	}
	cfg, err := config.Load(path)
	if errors.Is(err, fs.ErrNotExist) && !a.hasConfigFlag() {
		return nil, fmt.Errorf("no deployment in ./%s: pass --dir or --config, or start one with `plimsoll local up`", defaultDirectory)
	}
	return cfg, err
}

// loadClientConfig returns the endpoints of both sites, and the credentials.
func (a *app) loadClientConfig() (client.Config, error) {
	flags, deploymentID := a.target, ""
	if len(flags.endpoints) == 0 || a.hasConfigFlag() {
		cfg, err := a.loadConfig()
		if err != nil {
			return client.Config{}, err
		}
		flags.applyDefaults(cfg)
		deploymentID = cfg.DeploymentID
	}
	result := client.Config{Endpoints: flags.endpoints, DeploymentID: deploymentID, WaitsForByteRate: true}
	if flags.caPath == "" && flags.certPath == "" && flags.tokenPath == "" {
		return result, nil
	}
	var err error
	if flags.tokenPath != "" {
		if result.Token, err = readTokenFile(flags.tokenPath); err != nil {
			return client.Config{}, fmt.Errorf("--token-file: %w", err)
		}
	}
	result.CAFile = flags.caPath
	result.TLS, err = security.LoadClientConfig(flags.caPath, flags.certPath)
	return result, err
}

func readTokenFile(path string) (string, error) {
	contents, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	switch token := strings.TrimSpace(jsonl.DecodeText(contents)); {
	case token == "":
		return "", fmt.Errorf("%s is empty", path)
	case strings.ContainsFunc(token, func(character rune) bool { return character <= ' ' || character > '~' }):
		return "", fmt.Errorf("%s has spaces, several lines or characters outside ASCII, expected only the token", path)
	default:
		return token, nil
	}
}

func (t *targetFlags) applyDefaults(cfg *config.Config) {
	if len(t.endpoints) == 0 {
		t.endpoints = config.ClientAddresses(cfg.Nodes)
	}
	if cfg.UsesTLS() {
		directory := security.Directory(cfg.Security.TLSDirectory)
		t.caPath = cmp.Or(t.caPath, directory.CABundlePath())
		if t.tokenPath == "" {
			t.certPath = cmp.Or(t.certPath, directory.ClientPath(security.AdminClientName))
		}
	}
}

// openClient connects a data client. The caller closes it.
func (a *app) openClient(ctx context.Context) (*client.Client, error) {
	clientConfig, err := a.loadClientConfig()
	if err != nil {
		return nil, err
	}
	return client.Open(ctx, clientConfig)
}

// connectToSite connects to the Admin service of the selected site. The caller closes the connection.
func (a *app) connectToSite(ctx context.Context, selector adminclient.SiteSelector) (*adminclient.Connection, error) {
	clientConfig, err := a.loadClientConfig()
	if err != nil {
		return nil, err
	}
	return adminclient.ConnectToSite(ctx, clientConfig, selector)
}
