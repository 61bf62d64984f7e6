package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/config/security"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
)

const (
	// portStride separates the ports of nodes that share a host.
	portStride = 5
	// defaultDataRoot holds the data directories of a deployment on several machines.
	defaultDataRoot = "/var/lib/plimsoll"
)

// deploymentFlags describe a new configuration file.
type deploymentFlags struct {
	primaryHosts, standbyHosts               []string
	primaryName, standbyName                 string
	primaryReplicaCount, standbyReplicaCount int
	shardCount, port                         int
	witnessHost, dataRoot                    string
	omitTLS, allowInsecure                   bool
}

func (f *deploymentFlags) newFlagSet() *pflag.FlagSet {
	flags := pflag.NewFlagSet("deployment", pflag.ContinueOnError)
	flags.StringSliceVar(&f.primaryHosts, "primary-hosts", nil, "`hosts` of the primary site, one per node (default: 3 nodes on loopback in each site)")
	flags.StringSliceVar(&f.standbyHosts, "standby-hosts", nil, "`hosts` of the standby site, one per node")
	flags.StringVar(&f.witnessHost, "witness", "", "`host` of the witness, in a third location")
	flags.StringVar(&f.primaryName, "primary-name", localcluster.East, "`name` of the site that starts as the primary")
	flags.StringVar(&f.standbyName, "standby-name", localcluster.West, "`name` of the site that starts as the standby")
	flags.IntVar(&f.primaryReplicaCount, "primary-replicas", config.DefaultPrimaryReplicaCount, "replicas per shard in the primary site")
	flags.IntVar(&f.standbyReplicaCount, "standby-replicas", config.DefaultStandbyReplicaCount, "replicas per shard in the standby site")
	flags.IntVar(&f.shardCount, "shards", config.DefaultShardCount, "number of shards; it cannot change later")
	flags.IntVar(&f.port, "port", defaultPort, "client port; the HTTP and peer ports follow it")
	flags.StringVar(&f.dataRoot, "data-root", "", "`directory` of the data directories (default: "+defaultDataRoot+", or ./data beside the file on loopback)")
	flags.BoolVar(&f.omitTLS, "no-tls", false, "turn TLS and authentication off")
	flags.BoolVar(&f.allowInsecure, "allow-insecure", false, "with --no-tls, allow listening beyond loopback")
	return flags
}

type initResult struct {
	ConfigPath       string      `json:"config_path"`
	DeploymentID     string      `json:"deployment_id"`
	TLSDirectory     string      `json:"tls_directory"`
	InitializedNodes []kv.NodeID `json:"initialized_nodes"`
}

func newInitCommand(a *app) *cobra.Command {
	var deployment deploymentFlags
	var nodeID uint16
	var seed seedFlags
	deploymentFlagSet, seedFlagSet := deployment.newFlagSet(), seed.newFlagSet()
	command := &cobra.Command{
		Use:   "init",
		Short: "Create a deployment's configuration, certificates and data directories",
		Long: `Create a deployment's configuration, certificates and data directories.

Without --node, write the configuration file and the certificates. If the file
exists, keep it and create only the certificates. If all hosts are loopback
addresses, also initialize every data directory.

With --node, initialize that node's data directory. Do this once per node, on its
machine, before the deployment first starts. Do not do it for a node that replaces
a lost disk or joins later: start that node on an empty directory.

With --from-backup, a node's shards start with the rows of a backup, which is much
faster than a restore. Pass the same backup to every node of both sites, start them,
and then run "restore". After an interruption, run it again with --node: it resumes.`,
		Example: `  plimsoll init --dir deployment --primary-hosts a1,a2,a3 --standby-hosts b1 --witness c1
  plimsoll init --config /etc/plimsoll/plimsoll.toml --node 1`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			path, err := a.getConfigPath()
			if err != nil {
				return err
			}
			_, err = os.Stat(path)
			hasNodeFlag := command.Flags().Changed("node")
			if name := findChangedFlag(seedFlagSet); name != "" && seed.location == "" {
				return fmt.Errorf("--%s needs --%s", name, fromBackupFlag)
			}
			if command.Flags().Changed(fromBackupFlag) && (seed.location == "" || !hasNodeFlag && (err == nil || !deployment.isOneMachine())) {
				return fmt.Errorf("--%s needs a location, and --node unless it creates a deployment on loopback", fromBackupFlag)
			}
			if err != nil && !hasNodeFlag {
				return a.createDeployment(command.Context(), path, deployment, seed)
			}
			if name := findChangedFlag(deploymentFlagSet); name != "" {
				return fmt.Errorf("--%s applies only when the configuration is created, not with --node or an existing %s", name, path)
			}
			if hasNodeFlag {
				return a.initializeNode(command.Context(), path, kv.NodeID(nodeID), seed)
			}
			return a.createMissingCertificates(path)
		},
	}
	command.Flags().AddFlagSet(deploymentFlagSet)
	command.Flags().AddFlagSet(seedFlagSet)
	command.Flags().StringVar(&seed.location, fromBackupFlag, "", "start with the rows of the backup at `location`")
	command.Flags().Uint16Var(&nodeID, "node", 0, "initialize the data directory of the node with this `ID`")
	return command
}

func (a *app) createDeployment(ctx context.Context, path string, flags deploymentFlags, seed seedFlags) error {
	if len(flags.primaryHosts) == 0 && len(flags.standbyHosts) == 0 {
		flags.primaryHosts = slices.Repeat([]string{"127.0.0.1"}, localcluster.DefaultNodeCount)
		flags.standbyHosts = flags.primaryHosts
	}
	cfg, err := flags.buildConfig()
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	if cfg, err = cfg.Save(path); err != nil {
		return err
	}
	if cfg.UsesTLS() {
		if err := security.CreateCertificates(cfg); err != nil {
			return errors.Join(err, os.Remove(path))
		}
	}
	initialized := []kv.NodeID{}
	if flags.isOneMachine() {
		initialized = config.NodeIDs(cfg.Nodes)
	}
	if err := a.initializeNodes(ctx, cfg, initialized, seed); err != nil {
		return err
	}
	return a.printDeployment(path, cfg, initialized)
}

func (f deploymentFlags) isOneMachine() bool {
	hosts := slices.Concat(f.primaryHosts, f.standbyHosts, strings.Fields(f.witnessHost))
	return !slices.ContainsFunc(hosts, func(host string) bool { return !config.IsLoopback(host) })
}

func (f deploymentFlags) buildConfig() (*config.Config, error) {
	cfg := config.New()
	cfg.ShardCount = f.shardCount
	cfg.Security.AllowInsecure = f.allowInsecure
	if !f.omitTLS {
		cfg.Security.TLSDirectory = "tls"
	}
	dataRoot := defaultDataRoot
	if f.dataRoot != "" {
		var err error
		if dataRoot, err = filepath.Abs(f.dataRoot); err != nil {
			return nil, err
		}
	} else if f.isOneMachine() {
		dataRoot = "data"
	}
	processCountByHost := map[string]int{}
	allocateAddresses := func(host string) (client, http, peer string) {
		host = strings.TrimSpace(host)
		port := f.port + portStride*processCountByHost[host]
		processCountByHost[host]++
		formatAddress := func(offset int) string { return net.JoinHostPort(host, strconv.Itoa(port+offset)) }
		return formatAddress(0), formatAddress(1), formatAddress(2)
	}
	addSite := func(site config.Site, hosts []string) {
		cfg.Sites = append(cfg.Sites, site)
		for _, host := range hosts {
			id := kv.NodeID(len(cfg.Nodes) + 1)
			node := config.Node{ID: id, Site: site.Name, DataDirectory: filepath.Join(dataRoot, fmt.Sprintf("node-%d", id))}
			node.ClientAddress, node.HTTPAddress, node.PeerAddress = allocateAddresses(host)
			cfg.Nodes = append(cfg.Nodes, node)
		}
	}
	addSite(config.Site{Name: f.primaryName, Role: config.Primary, ReplicaCount: f.primaryReplicaCount}, f.primaryHosts)
	if len(f.standbyHosts) > 0 {
		addSite(config.Site{Name: f.standbyName, Role: config.Standby, ReplicaCount: f.standbyReplicaCount}, f.standbyHosts)
	}
	if f.witnessHost != "" {
		cfg.Witness = &config.Witness{DataDirectory: filepath.Join(dataRoot, "witness")}
		_, cfg.Witness.HTTPAddress, cfg.Witness.PeerAddress = allocateAddresses(f.witnessHost)
	}
	return cfg, cfg.Validate()
}

func (a *app) createMissingCertificates(path string) error {
	cfg, err := config.Load(path)
	if err != nil {
		return err
	}
	if !cfg.UsesTLS() {
		return fmt.Errorf("%s already exists and needs no certificates; pass --node to initialize a data directory", path)
	}
	if err := security.CreateCertificates(cfg); err != nil {
		return fmt.Errorf("create certificates: %w; pass --node to initialize a data directory", err)
	}
	return a.printDeployment(path, cfg, []kv.NodeID{})
}

func (a *app) initializeNode(ctx context.Context, path string, id kv.NodeID, seed seedFlags) error {
	cfg, err := a.loadConfig()
	if err != nil {
		return err
	}
	node, err := cfg.FindNode(id)
	if err != nil {
		return err
	}
	if err := a.initializeNodes(ctx, cfg, []kv.NodeID{id}, seed); err != nil {
		return err
	}
	result := initResult{path, cfg.DeploymentID, cfg.Security.TLSDirectory, []kv.NodeID{id}}
	return a.printLine(result, "Initialized %s for node %d.", node.DataDirectory, id)
}

func (a *app) printDeployment(path string, cfg *config.Config, initialized []kv.NodeID) error {
	return a.print(initResult{path, cfg.DeploymentID, cfg.Security.TLSDirectory, initialized}, func(w io.Writer) {
		fmt.Fprintf(w, "Deployment %s is described in %s.\n", cfg.DeploymentID, path)
		if cfg.UsesTLS() {
			fmt.Fprintf(w, "Its certificates are in %s.\n", cfg.Security.TLSDirectory)
		}
		fmt.Fprintln(w)
		writeNodeTable(w, cfg)
		if len(initialized) > 0 {
			fmt.Fprintf(w, "\nThe data directories are initialized. Start each node with:\n  plimsoll start --config %s --node ID\n", path)
			if cfg.Witness != nil {
				fmt.Fprintf(w, "Start the witness with:\n  plimsoll witness start --config %s\n", path)
			}
			return
		}
		fmt.Fprint(w, "\nCopy the configuration to each node's machine")
		if cfg.UsesTLS() {
			fmt.Fprint(w, ", with ca.crt and its node-ID.pem in the TLS directory")
		}
		fmt.Fprint(w, ". There, run:\n  plimsoll init --config FILE --node ID\n  plimsoll start --config FILE --node ID\n")
		if cfg.Witness != nil {
			fmt.Fprint(w, "Copy it to the witness's machine too")
			if cfg.UsesTLS() {
				fmt.Fprint(w, ", with ca.crt and witness.pem")
			}
			fmt.Fprint(w, ". There, run:\n  plimsoll witness start --config FILE\n")
		}
	})
}

func writeNodeTable(w io.Writer, cfg *config.Config) {
	var rows [][]string
	for _, node := range cfg.Nodes {
		rows = append(rows, []string{fmt.Sprint(node.ID), node.Site, node.ClientAddress, cfg.FormatHTTPURL(node), node.PeerAddress, node.DataDirectory})
	}
	if witness := cfg.Witness; witness != nil {
		url := cfg.FormatHTTPURL(config.Node{HTTPAddress: witness.HTTPAddress})
		rows = append(rows, []string{"witness", "-", "-", url, witness.PeerAddress, witness.DataDirectory})
	}
	writeTable(w, []string{"NODE", "SITE", "CLIENT", "HTTP", "PEER", "DATA"}, rows)
}
