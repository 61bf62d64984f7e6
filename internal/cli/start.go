package cli

import (
	"log/slog"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/server"
	"github.com/jinhai-freight/plimsoll/internal/sys/scheduling"
)

func newStartCommand(a *app) *cobra.Command {
	var nodeID uint16
	var options server.Options
	command := &cobra.Command{
		Use:   "start --node ID",
		Short: "Run one node in the foreground",
		Long: `Run one node in the foreground, with its log on stderr (as JSON with --output json).

On SIGTERM or SIGINT the node hands over its leaderships and exits. It ignores
SIGHUP. A node whose data directory is empty is treated as having lost its disk,
and refills from its peers.`,
		Example: "  plimsoll start --config /etc/plimsoll/plimsoll.toml --node 1",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			cfg, node, err := a.loadNodeConfig(kv.NodeID(nodeID))
			if err != nil {
				return err
			}
			a.enterServiceMode()
			slog.SetDefault(a.newLogger(cfg.LogLevel))
			if !cfg.Debug.Profiling {
				// Nothing could read the samples, and taking them costs 0.5% of the CPU.
				runtime.MemProfileRate = 0
			}
			if err := scheduling.DisableWakeupPreemption(); err != nil {
				slog.Info("the node keeps the default scheduling policy, which has a higher tail latency under load", "error", err)
			}
			return server.Run(command.Context(), cfg, node.ID, options)
		},
	}
	command.Flags().Uint16Var(&nodeID, "node", 0, "`ID` of the node in the configuration")
	command.Flags().BoolVar(&options.Restored, "restored", false, "the data directory was restored from a disk snapshot or a copy: catch up before voting")
	cobra.CheckErr(command.MarkFlagRequired("node"))
	return command
}

func (a *app) loadNodeConfig(id kv.NodeID) (*config.Config, config.Node, error) {
	cfg, err := a.loadConfig()
	if err != nil {
		return nil, config.Node{}, err
	}
	node, err := cfg.FindNode(id)
	return cfg, node, err
}

func (a *app) newLogger(level slog.Level) *slog.Logger {
	options := &slog.HandlerOptions{Level: level}
	if a.isJSON() {
		return slog.New(slog.NewJSONHandler(a.stderr, options))
	}
	return slog.New(slog.NewTextHandler(a.stderr, options))
}
