package localcluster

import (
	"context"
	"net/http"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/server/faults"
)

const httpTimeout = 10 * time.Second

// NewHTTPClient returns a client with the admin's credentials, and the base URL of a node's HTTP address.
func (c *Cluster) NewHTTPClient(id kv.NodeID) (httpClient *http.Client, baseURL string, err error) {
	node, err := c.FindProcess(id)
	if err != nil {
		return nil, "", err
	}
	clientConfig, err := c.LoadClientConfig()
	if err != nil {
		return nil, "", err
	}
	transport := &http.Transport{TLSClientConfig: clientConfig.TLS, DisableKeepAlives: true}
	return &http.Client{Transport: transport, Timeout: httpTimeout}, c.Config().FormatHTTPURL(node), nil
}

// SetFaults replaces the injected faults of running nodes; the zero Set heals them.
// It requires Options.Debug.FaultControls.
func (c *Cluster) SetFaults(ctx context.Context, set faults.Set, ids ...kv.NodeID) error {
	return c.applyToNodes(ids, func(node config.Node, _ *process) error {
		httpClient, baseURL, err := c.NewHTTPClient(node.ID)
		if err != nil {
			return err
		}
		return faults.Apply(ctx, httpClient, baseURL, set)
	})
}
