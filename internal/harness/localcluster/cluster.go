// Package localcluster runs both sites of a deployment on one machine, as
// processes of the plimsoll binary with a link emulator between the sites, and
// injects faults into them.
//
// All state is in the cluster's directory, so any program can Open a cluster
// that another one started:
//
//	plimsoll.toml  the deployment's configuration
//	local.json     the port range and process settings
//	link.json      the link's settings
//	data/, logs/   one entry per node, and one for the witness
//	run/           PID files
//
// A Cluster is safe for concurrent use. Methods that take several nodes act on
// them concurrently; pass NodeIDsOf(site) for a whole site.
package localcluster

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/google/renameio/v2"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/config/security"
)

const (
	stateFileName      = "local.json"
	stateFormatVersion = 1
)

// ErrNotFound means that a directory holds no local cluster.
var ErrNotFound = errors.New("no local cluster")

// state is the content of local.json.
type state struct {
	FormatVersion int       `json:"format_version"`
	Ports         portRange `json:"ports"`
	MaxProcs      int       `json:"max_procs"`
	Environment   []string  `json:"environment"`
}

// Cluster controls the processes of one local cluster.
type Cluster struct {
	directory   string
	binary      string
	isDetached  bool
	isTemporary bool
	state       state
	link        *process

	mutex  sync.Mutex
	config *config.Config
	nodes  map[kv.NodeID]*process
	// reservation holds the ports from Create until the link emulator inherits them.
	reservation reservation
}

// Start creates a cluster, starts it and waits until it accepts writes.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	c, err := Create(ctx, options)
	if err != nil {
		return nil, err
	}
	if err = c.Up(ctx); err == nil {
		err = c.WaitUntilStarted(ctx)
	}
	if err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

// Create writes a new cluster's configuration, certificates and data directories. It starts no node.
func Create(ctx context.Context, options Options) (*Cluster, error) {
	layouts, err := options.getSiteLayouts()
	if err != nil {
		return nil, err
	}
	directory := options.Directory
	if directory == "" {
		if directory, err = os.MkdirTemp("", "plimsoll-"); err != nil {
			return nil, err
		}
	}
	c, err := newCluster(directory, options.Binary)
	if err != nil {
		return nil, err
	}
	c.isDetached, c.isTemporary = options.IsDetached, options.Directory == ""
	if err := c.checkUnused(); err != nil {
		return nil, err
	}
	if err := c.createFiles(ctx, options, layouts); err != nil {
		c.reservation.release()
		return nil, errors.Join(err, c.removeFiles())
	}
	return c, nil
}

// Open returns the cluster in directory, running or not. Processes that it starts
// are detached. An empty binary selects the running executable.
func Open(directory, binary string) (*Cluster, error) {
	c, err := newCluster(directory, binary)
	if err != nil {
		return nil, err
	}
	c.isDetached = true
	if err := readJSON(c.getPath(stateFileName), &c.state); errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w in %s; create one with `plimsoll local up`", ErrNotFound, directory)
	} else if err != nil {
		return nil, err
	}
	if c.state.FormatVersion != stateFormatVersion {
		return nil, fmt.Errorf("%s has format_version %d; this binary reads version %d",
			c.getPath(stateFileName), c.state.FormatVersion, stateFormatVersion)
	}
	if c.config, err = config.Load(c.ConfigPath()); err != nil {
		return nil, err
	}
	return c, nil
}

func newCluster(directory, binary string) (*Cluster, error) {
	directory, err := filepath.Abs(directory)
	if err == nil && binary == "" {
		binary, err = os.Executable()
	}
	c := &Cluster{directory: directory, binary: binary, nodes: map[kv.NodeID]*process{}}
	c.link = c.newProcess("link")
	return c, err
}

func (c *Cluster) createFiles(ctx context.Context, options Options, layouts []siteLayout) error {
	link := *cmp.Or(options.Link, new(DefaultLink()))
	if err := link.validate(); err != nil {
		return err
	}
	for _, name := range []string{"run", "logs"} {
		if err := os.MkdirAll(c.getPath(name), 0o755); err != nil {
			return err
		}
	}
	ports, sockets, err := allocatePorts(countNodes(layouts), options.PreferredPort)
	if err != nil {
		return err
	}
	c.reservation = sockets
	c.state = state{FormatVersion: stateFormatVersion, Ports: ports, MaxProcs: options.MaxProcs, Environment: options.Environment}
	cfg, err := options.buildConfig(c.directory, layouts, ports)
	if err != nil {
		return err
	}
	if c.config, err = cfg.Save(c.ConfigPath()); err != nil {
		return err
	}
	if c.config.UsesTLS() {
		if err := security.CreateCertificates(c.config); err != nil {
			return err
		}
	}
	if err := forEachNode(c.NodeIDs(), func(id kv.NodeID) error { return c.initializeNode(ctx, id) }); err != nil {
		return err
	}
	if err := writeJSON(c.getPath(linkFileName), linkRequest{Link: link}); err != nil {
		return err
	}
	return writeJSON(c.getPath(stateFileName), c.state)
}

// Up starts every process that is not running, resumes paused ones, and waits until the sites are available.
func (c *Cluster) Up(ctx context.Context) error {
	if err := c.StartNodes(ctx, c.ProcessIDs()...); err != nil {
		return err
	}
	return c.WaitUntilAvailable(ctx)
}

// Close kills every process, and removes the directory if it is temporary.
// Acknowledged commits are durable, so the cluster can be opened and started again.
func (c *Cluster) Close() error {
	// The witness may run although an operator has deleted it from the configuration.
	err := errors.Join(c.Kill(c.NodeIDs()...), c.getNodeProcess(kv.WitnessNode).kill(), c.link.kill())
	c.takeReservation().release()
	return errors.Join(err, c.removeIfTemporary())
}

// Delete is Close, and then removes the cluster's files. Other files in its directory stay.
func (c *Cluster) Delete() error {
	if err := c.Close(); err != nil {
		return err
	}
	return c.removeFiles()
}

// ownedNames lists what a cluster creates in its directory. The state file is
// last, so that an interrupted Delete can be repeated.
var ownedNames = []string{"data", "saved", "logs", "run", "tls", linkFileName, config.FileName, stateFileName}

func (c *Cluster) removeFiles() error {
	for _, name := range ownedNames {
		if err := os.RemoveAll(c.getPath(name)); err != nil {
			return err
		}
	}
	_ = os.Remove(c.directory) // Fails if other files remain.
	return nil
}

// checkUnused keeps a new cluster from adopting, and later deleting, files that it did not create.
func (c *Cluster) checkUnused() error {
	for _, name := range slices.Backward(ownedNames) {
		if _, err := os.Lstat(c.getPath(name)); err == nil {
			return fmt.Errorf("cannot create a local cluster: %s already exists; choose another directory", c.getPath(name))
		}
	}
	return nil
}

func (c *Cluster) removeIfTemporary() error {
	if !c.isTemporary {
		return nil
	}
	return os.RemoveAll(c.directory)
}

func (c *Cluster) takeReservation() reservation {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	sockets := c.reservation
	c.reservation = nil
	return sockets
}

// CheckCrashes returns an error, with log excerpts, if a process that this
// Cluster started has failed or was killed by something else.
func (c *Cluster) CheckCrashes() error {
	errs := []error{c.link.getCrashes()}
	for _, id := range c.ProcessIDs() {
		errs = append(errs, c.getNodeProcess(id).getCrashes())
	}
	return errors.Join(errs...)
}

// Directory returns the value of --dir for this cluster.
func (c *Cluster) Directory() string { return c.directory }

// ConfigPath returns the path of the configuration file.
func (c *Cluster) ConfigPath() string { return c.getPath(config.FileName) }

// LogPath returns the path of a node's log.
func (c *Cluster) LogPath(id kv.NodeID) string { return c.getNodeProcess(id).logPath }

// Config returns the configuration. The caller must not modify it.
func (c *Cluster) Config() *config.Config {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.config
}

// NodeIDs returns the nodes of both sites.
func (c *Cluster) NodeIDs() []kv.NodeID { return config.NodeIDs(c.Config().Nodes) }

// NodeIDsOf returns the nodes of one site.
func (c *Cluster) NodeIDsOf(site string) []kv.NodeID { return config.NodeIDs(c.Config().NodesOf(site)) }

// LoadClientConfig returns the endpoints of both sites, with the admin's credentials.
func (c *Cluster) LoadClientConfig() (client.Config, error) {
	cfg := c.Config()
	result := client.Config{Endpoints: config.ClientAddresses(cfg.Nodes), DeploymentID: cfg.DeploymentID}
	var err error
	if cfg.UsesTLS() {
		directory := security.Directory(cfg.Security.TLSDirectory)
		result.TLS, err = security.LoadClientConfig(directory.CABundlePath(), directory.ClientPath(security.AdminClientName))
	}
	return result, err
}

func (c *Cluster) getPath(elements ...string) string {
	return filepath.Join(c.directory, filepath.Join(elements...))
}

func (c *Cluster) newProcess(name string) *process {
	return &process{
		name:       name,
		pidPath:    c.getPath("run", name+".pid"),
		logPath:    c.getPath("logs", name+".log"),
		usageByPID: map[int]Usage{},
	}
}

func readJSON[T any](path string, value *T) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(text, value); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func writeJSON[T any](path string, value T) error {
	text, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, append(text, '\n'), 0o644)
}
