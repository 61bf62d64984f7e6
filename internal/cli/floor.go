package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/harness/bench"
	"github.com/jinhai-freight/plimsoll/internal/harness/floor"
)

// maxIdleFloorDuration is how long bench measures the floor before it loads data.
const maxIdleFloorDuration = 3 * time.Second

func newFloorCommand(a *app) *cobra.Command {
	var port uint16
	command := newParentCommand("floor", "Measure the latency of four round trips and one sync, without the database",
		newFloorServeCommand(a, &port), newFloorMeasureCommand(a, &port))
	command.PersistentFlags().Uint16Var(&port, "port", floor.DefaultPort, "`port` of the responders; several on one host take the following ports")
	return command
}

func newFloorServeCommand(a *app, port *uint16) *cobra.Command {
	var nodeID uint16
	command := &cobra.Command{
		Use:     "serve --node ID",
		Short:   "Answer probes on a node's machine, until interrupted",
		Example: "  plimsoll floor serve --config /etc/plimsoll/plimsoll.toml --node 1",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			cfg, node, err := a.loadNodeConfig(kv.NodeID(nodeID))
			if err != nil {
				return err
			}
			a.raisePriority()
			return floor.Serve(command.Context(), cfg, node, int(*port))
		},
	}
	command.Flags().Uint16Var(&nodeID, "node", 0, "`ID` of this machine's node")
	cobra.CheckErr(command.MarkFlagRequired("node"))
	return command
}

func newFloorMeasureCommand(a *app, port *uint16) *cobra.Command {
	var site string
	var duration time.Duration
	command := &cobra.Command{
		Use:     "measure --site NAME",
		Short:   "Probe a site's responders from a client's machine",
		Example: "  plimsoll floor measure --config plimsoll.toml --site east",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			cfg, err := a.loadConfig()
			if err != nil {
				return err
			}
			if len(cfg.NodesOf(site)) < 2 || duration <= 0 {
				return fmt.Errorf("--site must name a site of at least 2 nodes and --duration must be positive, got %q and %v", site, duration)
			}
			clientConfig, err := a.loadClientConfig()
			if err != nil {
				return err
			}
			a.raisePriority()
			latencies, err := floor.Measure(command.Context(), cfg, cfg.NodesOf(site), int(*port), clientConfig.TLS, duration)
			if err != nil {
				return err
			}
			result := bench.NewFloor(latencies)
			return a.printLine(result, "%v", result)
		},
	}
	command.Flags().StringVar(&site, "site", "", "`name` of the site")
	command.Flags().DurationVar(&duration, "duration", 10*time.Second, "length of the measurement")
	cobra.CheckErr(command.MarkFlagRequired("site"))
	return command
}

func (a *app) raisePriority() {
	if err := floor.RaisePriority(); err != nil {
		a.reportProgress("cannot raise the process's priority, so the floor includes waits for a core: %v", err)
	}
}

// floorResults holds nil for what was not measured.
type floorResults struct{ idle, loaded *bench.Floor }

// planFloor measures the floor of the idle machines, and adds that of the measured window to benchmark.
func (a *app) planFloor(ctx context.Context, flags *benchFlags, site string, benchmark *bench.Benchmark) (results *floorResults, err error) {
	results = &floorResults{}
	if !flags.measureFloor || flags.options.GeneratorIndex > 0 {
		return results, nil
	}
	benchmark.Events = append(benchmark.Events, bench.Event{Action: func(ctx context.Context) (err error) {
		if results.loaded, err = a.measureFloor(ctx, site, flags.floorPort, flags.stage.Duration); err != nil {
			a.reportProgress("%v", err)
		}
		return nil
	}})
	results.idle, err = a.measureFloor(ctx, site, flags.floorPort, min(flags.stage.Duration, maxIdleFloorDuration))
	return results, err
}

// measureFloor uses a child process, which the generator's goroutines and garbage collector cannot delay.
func (a *app) measureFloor(ctx context.Context, site string, port uint16, duration time.Duration) (*bench.Floor, error) {
	binary, err := os.Executable()
	if err != nil {
		return nil, err
	}
	configPath, err := a.getConfigPath()
	if err != nil {
		return nil, err
	}
	child := exec.CommandContext(ctx, binary, "floor", "measure", "--output", "json", "--config", configPath, "--site", site,
		"--ca-file", a.target.caPath, "--cert-file", a.target.certPath, "--port", strconv.Itoa(int(port)), "--duration", duration.String())
	child.Stderr = a.stderr
	output, err := child.Output()
	if err != nil {
		return nil, fmt.Errorf("--floor: plimsoll floor measure: %w", err)
	}
	result := &bench.Floor{}
	return result, json.Unmarshal(output, result)
}
