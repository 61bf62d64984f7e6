package cli

import (
	"cmp"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/config"
)

func newConfigCommand(a *app) *cobra.Command {
	return newParentCommand("config", "Work with the configuration file", &cobra.Command{
		Use:   "check",
		Short: "Validate the configuration file and summarize it",
		Args:  cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			cfg, err := a.loadConfig()
			if err != nil {
				return err
			}
			result := struct {
				DeploymentID string      `json:"deployment_id"`
				ShardCount   int         `json:"shard_count"`
				UsesTLS      bool        `json:"tls"`
				Nodes        []kv.NodeID `json:"nodes"`
			}{cfg.DeploymentID, cfg.ShardCount, cfg.UsesTLS(), config.NodeIDs(cfg.Nodes)}
			return a.print(result, func(w io.Writer) {
				fmt.Fprintf(w, "Deployment %s: %d shards, lag limit %v, TLS directory %s\n",
					cfg.DeploymentID, cfg.ShardCount, cfg.LagLimit, cmp.Or(cfg.Security.TLSDirectory, "none"))
				for _, site := range cfg.Sites {
					fmt.Fprintf(w, "Site %s: initially %s, replica count %d\n", site.Name, site.Role, site.ReplicaCount)
				}
				writeNodeTable(w, cfg)
			})
		},
	})
}
