package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
)

const writableTimeout = 5 * time.Second

// nodeAction changes the processes of a local cluster.
type nodeAction func(ctx context.Context, cluster *localcluster.Cluster, ids []kv.NodeID) error

func newLocalCommand(a *app) *cobra.Command {
	ignoreContext := func(method func(*localcluster.Cluster, ...kv.NodeID) error) nodeAction {
		return func(_ context.Context, cluster *localcluster.Cluster, ids []kv.NodeID) error {
			return method(cluster, ids...)
		}
	}
	restart := func(ctx context.Context, cluster *localcluster.Cluster, ids []kv.NodeID) error {
		if err := cluster.Restart(ctx, ids...); err != nil {
			return err
		}
		// A node need not become available, because its peers may be down.
		return cluster.WaitUntilListening(ctx, ids...)
	}
	return newParentCommand("local", "Run both sites on this machine, and inject faults",
		newLocalUpCommand(a),
		newLocalDownCommand(a),
		newLocalListCommand(a),
		newLocalNodeCommand(a, "kill", "Kill nodes with SIGKILL", ignoreContext((*localcluster.Cluster).Kill)),
		newLocalNodeCommand(a, "pause", "Freeze nodes with SIGSTOP", ignoreContext((*localcluster.Cluster).Pause)),
		newLocalNodeCommand(a, "resume", "Resume paused nodes", ignoreContext((*localcluster.Cluster).Resume)),
		newLocalNodeCommand(a, "restart", "Start nodes, after a graceful stop if they are running", restart),
		newLocalNodeCommand(a, "wipe", "Kill nodes and erase their data; restart brings them back empty", ignoreContext((*localcluster.Cluster).Wipe)),
		newLocalAddCommand(a),
		newLocalLinkCommand(a),
		newLocalRunLinkCommand(a),
	)
}

func (a *app) getLocalDirectory() (string, error) {
	if a.target.configPath != "" || len(a.target.endpoints) > 0 {
		return "", errors.New("a local cluster is selected with --dir, not with --config or --endpoints")
	}
	return cmp.Or(a.target.directory, defaultDirectory), nil
}

// openLocalCluster returns the local cluster that --dir selects.
func (a *app) openLocalCluster() (*localcluster.Cluster, error) {
	directory, err := a.getLocalDirectory()
	if err != nil {
		return nil, err
	}
	return localcluster.Open(directory, "")
}

// newClusterFlagSet returns the flags that shape a new local cluster.
func newClusterFlagSet(options *localcluster.Options) *pflag.FlagSet {
	flags := pflag.NewFlagSet("cluster", pflag.ContinueOnError)
	flags.IntVar(&options.PrimaryNodeCount, "primary-nodes", localcluster.DefaultNodeCount, "nodes in the primary site")
	flags.IntVar(&options.StandbyNodeCount, "standby-nodes", localcluster.DefaultNodeCount, "nodes in the standby site")
	flags.IntVar(&options.PrimaryReplicaCount, "primary-replicas", 0, "replicas per shard in the primary site (default 3, or its node count if lower)")
	flags.IntVar(&options.StandbyReplicaCount, "standby-replicas", config.DefaultStandbyReplicaCount, "replicas per shard in the standby site")
	flags.BoolVar(&options.OmitStandby, "no-standby", false, "run only the primary site")
	flags.BoolVar(&options.HasWitness, "witness", false, "also run a witness, as far from both sites as they are from each other")
	flags.IntVar(&options.ShardCount, "shards", config.DefaultShardCount, "number of shards")
	options.RereplicationDelay = flags.Duration("rereplication-delay", config.DefaultRereplicationDelay, "time until a dead node's replicas are rebuilt on others; 0 means never")
	flags.DurationVar(&options.LagLimit, "lag-limit", timing.DefaultLagLimit, "standby lag before which writes are refused")
	flags.DurationVar(&options.AutoSuspendDelay, "auto-suspend-delay", 0, "time without progress of the standby until the lag limit is lifted (default: never)")
	flags.DurationVar(&options.AutoFailoverDelay, "auto-failover-delay", 0, "silence of the primary until the standby promotes itself (default: never)")
	flags.BoolVar(&options.AllowFewerReplicas, "allow-fewer-replicas", false, "let that standby accept writes with fewer replicas than the primary has")
	flags.Var(&options.RefillRate, "refill-rate", "bytes per second for refilling the standby (default: the link's spare bandwidth)")
	flags.BoolVar(&options.UseTLS, "tls", false, "create certificates, and require TLS and authentication")
	flags.TextVar(&options.LogLevel, "log-level", slog.LevelInfo, "`level` of the nodes' logs: debug, info, warn or error")
	flags.Var(&options.Budgets.Memory, "memory", "memory budget of each node (default: half the machine, divided by replicas)")
	flags.BoolVar(&options.Debug.Profiling, "profiling", false, "serve Go profiles on each node's HTTP address")
	flags.BoolVar(&options.Debug.FaultControls, "fault-controls", false, "serve the fault injection endpoint on each node's HTTP address")
	return flags
}

func newLocalUpCommand(a *app) *cobra.Command {
	options := localcluster.Options{IsDetached: true, PreferredPort: defaultPort}
	clusterFlags := newClusterFlagSet(&options)
	command := &cobra.Command{
		Use:   "up",
		Short: "Start both sites in the background",
		Long: `Start both sites in the background, and wait until they are available.

If the directory already holds a cluster, start its stopped nodes with their data.
Otherwise create one: site "east" is the primary, site "west" the standby, and the
link between them has a delay of 60 ms each way.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			cluster, err := a.startLocalCluster(command.Context(), options, findChangedFlag(clusterFlags))
			if err != nil {
				return err
			}
			if err := a.printLocalNodes(cluster, cluster.ProcessIDs()); err != nil {
				return err
			}
			if !a.isJSON() {
				a.reportProgress("\nData and logs are in %s. Stop the cluster with: plimsoll local down%s", cluster.Directory(), a.formatDirectoryFlag())
			}
			return nil
		},
	}
	command.Flags().AddFlagSet(clusterFlags)
	return command
}

func (a *app) formatDirectoryFlag() string {
	if a.target.directory == "" {
		return ""
	}
	return " --dir " + a.target.directory
}

func (a *app) startLocalCluster(ctx context.Context, options localcluster.Options, changedFlag string) (*localcluster.Cluster, error) {
	cluster, err := a.openLocalCluster()
	switch {
	case errors.Is(err, localcluster.ErrNotFound):
		options.Directory = cmp.Or(a.target.directory, defaultDirectory)
		// Only the library treats zero as a default; a user who asks for no standby nodes means it.
		options.OmitStandby = options.OmitStandby || options.StandbyNodeCount == 0
		if options.PrimaryNodeCount == 0 || options.ShardCount == 0 {
			return nil, errors.New("--primary-nodes and --shards must be at least 1")
		}
		return localcluster.Start(ctx, options)
	case err != nil:
		return nil, err
	case changedFlag != "":
		return nil, fmt.Errorf("--%s applies only to a new cluster, and %s already holds one; omit the flag, or run `plimsoll local down --delete%s` first",
			changedFlag, cluster.Directory(), a.formatDirectoryFlag())
	}
	if err := cluster.Up(ctx); err != nil {
		return nil, err
	}
	// The primary first has to hear from the standby, which a cut link prevents.
	ctx, cancel := context.WithTimeout(ctx, writableTimeout)
	defer cancel()
	if cluster.WaitUntilWritable(ctx) != nil {
		a.reportProgress("The primary does not accept writes yet; `plimsoll status` shows why.")
	}
	return cluster, nil
}

func newLocalDownCommand(a *app) *cobra.Command {
	var shouldDelete bool
	command := &cobra.Command{
		Use:   "down",
		Short: "Stop all processes; the data stays unless --delete is given",
		Args:  cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			cluster, err := a.openLocalCluster()
			if err != nil {
				return err
			}
			stop, outcome := cluster.Close, "Stopped"
			if shouldDelete {
				stop, outcome = cluster.Delete, "Deleted"
			}
			if err := stop(); err != nil {
				return err
			}
			result := struct {
				Directory string `json:"directory"`
				IsDeleted bool   `json:"deleted"`
			}{cluster.Directory(), shouldDelete}
			return a.printLine(result, "%s the cluster in %s.", outcome, cluster.Directory())
		},
	}
	command.Flags().BoolVar(&shouldDelete, "delete", false, "also delete the cluster's data, configuration and logs")
	return command
}

func newLocalListCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "list",
		Short: "List the nodes with their process state and addresses",
		Args:  cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			cluster, err := a.openLocalCluster()
			if err != nil {
				return err
			}
			return a.printLocalNodes(cluster, cluster.ProcessIDs())
		},
	}
}

func newLocalAddCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "add SITE|witness",
		Short: `Start an extra node for "plimsoll node add", or a witness for "plimsoll witness add"`,
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			cluster, err := a.openLocalCluster()
			if err != nil {
				return err
			}
			id := kv.WitnessNode
			if strings.EqualFold(arguments[0], localcluster.Witness) {
				err = cluster.AddWitness(command.Context())
			} else {
				id, err = cluster.AddNode(command.Context(), arguments[0])
			}
			if err != nil {
				return err
			}
			if err := cluster.WaitUntilListening(command.Context(), id); err != nil {
				return err
			}
			return a.printLocalNodes(cluster, []kv.NodeID{id})
		},
	}
}

func newLocalNodeCommand(a *app, name, short string, action nodeAction) *cobra.Command {
	return &cobra.Command{
		Use:     name + " NODE|SITE|witness...",
		Short:   short,
		Example: fmt.Sprintf("  plimsoll local %[1]s 2\n  plimsoll local %[1]s %[2]s", name, localcluster.West),
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			cluster, err := a.openLocalCluster()
			if err != nil {
				return err
			}
			ids, err := resolveNodeArguments(cluster.Config(), arguments)
			if err != nil {
				return err
			}
			if err := action(command.Context(), cluster, ids); err != nil {
				return err
			}
			return a.printLocalNodes(cluster, ids)
		},
	}
}

// resolveNodeArguments expands node IDs, site names and "witness" to the IDs of processes in cfg.
func resolveNodeArguments(cfg *config.Config, arguments []string) ([]kv.NodeID, error) {
	var ids []kv.NodeID
	for _, argument := range arguments {
		if id, err := strconv.ParseUint(argument, 10, 32); err == nil {
			node, err := cfg.FindNode(kv.NodeID(id))
			if err != nil {
				return nil, err
			}
			ids = append(ids, node.ID)
			continue
		}
		if strings.EqualFold(argument, localcluster.Witness) {
			ids = append(ids, kv.WitnessNode)
			continue
		}
		site, err := cfg.FindSite(strings.ToLower(argument))
		if err != nil {
			return nil, fmt.Errorf("%q is not a node ID, and %w", argument, err)
		}
		ids = append(ids, config.NodeIDs(cfg.NodesOf(site.Name))...)
	}
	return ids, nil
}

type localNode struct {
	ID            kv.NodeID              `json:"id,omitempty"`
	Site          string                 `json:"site,omitempty"`
	State         localcluster.NodeState `json:"state"`
	PID           int                    `json:"pid,omitempty"`
	ClientAddress string                 `json:"client_address,omitempty"`
	HTTPURL       string                 `json:"http_url"`
	LogPath       string                 `json:"log_path"`
}

func (a *app) printLocalNodes(cluster *localcluster.Cluster, ids []kv.NodeID) error {
	result := struct {
		Directory string      `json:"directory"`
		Nodes     []localNode `json:"nodes"`
		Witness   *localNode  `json:"witness,omitempty"`
	}{Directory: cluster.Directory(), Nodes: []localNode{}}
	var rows [][]string
	for _, id := range ids {
		node, err := cluster.FindProcess(id)
		if err != nil {
			return err
		}
		state, pid := cluster.GetState(id)
		url := cluster.Config().FormatHTTPURL(node)
		if id == kv.WitnessNode {
			result.Witness = &localNode{State: state, PID: pid, HTTPURL: url, LogPath: cluster.LogPath(id)}
			rows = append(rows, []string{localcluster.Witness, "-", string(state), formatOptional(pid), "-", url})
			continue
		}
		result.Nodes = append(result.Nodes, localNode{id, node.Site, state, pid, node.ClientAddress, url, cluster.LogPath(id)})
		rows = append(rows, []string{fmt.Sprint(id), node.Site, string(state), formatOptional(pid), node.ClientAddress, url})
	}
	return a.print(result, func(w io.Writer) { writeTable(w, []string{"NODE", "SITE", "STATE", "PID", "CLIENT", "HTTP"}, rows) })
}
