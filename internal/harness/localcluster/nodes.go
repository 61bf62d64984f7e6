package localcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/config/security"
)

const (
	stopTimeout  = time.Minute
	pauseTimeout = 30 * time.Second
)

// NodeState is the state of a node's process.
type NodeState string

// The states of a node's process. Paused is told from Running only on Linux.
const (
	Running NodeState = "running"
	Paused  NodeState = "paused"
	Stopped NodeState = "stopped"
)

// GetState returns the state of a node's process, and its PID unless it is Stopped.
func (c *Cluster) GetState(id kv.NodeID) (NodeState, int) {
	pid := c.getNodeProcess(id).getPID()
	if pid == 0 {
		return Stopped, 0
	}
	if stat, err := readProcessStat(pid); err == nil && stat.State == "T" {
		return Paused, pid
	}
	return Running, pid
}

// StartNodes starts stopped nodes and resumes paused ones. It does not wait until they are available.
func (c *Cluster) StartNodes(ctx context.Context, ids ...kv.NodeID) error {
	return c.startNodes(ctx, ids)
}

// StartRestored is StartNodes with the flag --restored.
func (c *Cluster) StartRestored(ctx context.Context, ids ...kv.NodeID) error {
	return c.startNodes(ctx, ids, "--restored")
}

func (c *Cluster) startNodes(ctx context.Context, ids []kv.NodeID, flags ...string) error {
	if err := c.startLink(ctx); err != nil {
		return err
	}
	return c.applyToNodes(ids, func(node config.Node, p *process) error {
		if p.signal(syscall.SIGCONT) == nil {
			return nil
		}
		command := exec.Command(c.binary, append([]string{"start", "--config", c.ConfigPath(), "--node", fmt.Sprint(node.ID)}, flags...)...)
		if node.ID == kv.WitnessNode {
			command = exec.Command(c.binary, "witness", "start", "--config", c.ConfigPath())
		}
		maxProcs := cmp.Or(c.state.MaxProcs, computeMaxProcs(c.Config(), node.Site))
		command.Env = slices.Concat(os.Environ(), []string{fmt.Sprintf("GOMAXPROCS=%d", maxProcs)}, c.state.Environment)
		return p.start(command, c.isDetached)
	})
}

// Kill sends SIGKILL to the nodes that are not stopped, and waits for their exit.
func (c *Cluster) Kill(ids ...kv.NodeID) error {
	return c.applyToNodes(ids, func(_ config.Node, p *process) error { return p.kill() })
}

// Stop sends SIGTERM, on which nodes hand over leadership, and waits for their exit.
func (c *Cluster) Stop(ctx context.Context, ids ...kv.NodeID) error {
	ctx, cancel := context.WithTimeout(ctx, stopTimeout)
	defer cancel()
	return c.applyToNodes(ids, func(_ config.Node, p *process) error { return p.terminate(ctx, syscall.SIGTERM) })
}

// Restart is Stop followed by StartNodes.
func (c *Cluster) Restart(ctx context.Context, ids ...kv.NodeID) error {
	if err := c.Stop(ctx, ids...); err != nil {
		return err
	}
	return c.StartNodes(ctx, ids...)
}

// Pause freezes nodes with SIGSTOP. Their connections stay open.
func (c *Cluster) Pause(ids ...kv.NodeID) error {
	ctx, cancel := context.WithTimeout(context.Background(), pauseTimeout)
	defer cancel()
	return c.applyToNodes(ids, func(_ config.Node, p *process) error {
		if err := p.signal(syscall.SIGSTOP); err != nil {
			return err
		}
		if err := pollUntil(ctx, exitPollInterval, func() bool { return !hasActiveThread(p.getPID()) }); err != nil {
			return fmt.Errorf("%s did not pause: %w", p.name, err)
		}
		return nil
	})
}

// Resume reverses Pause.
func (c *Cluster) Resume(ids ...kv.NodeID) error {
	return c.applyToNodes(ids, func(_ config.Node, p *process) error { return p.signal(syscall.SIGCONT) })
}

// Wipe kills nodes and empties their data directories. It leaves them stopped.
func (c *Cluster) Wipe(ids ...kv.NodeID) error {
	return c.applyToNodes(ids, func(node config.Node, p *process) error {
		if err := p.kill(); err != nil {
			return err
		}
		if err := os.RemoveAll(node.DataDirectory); err != nil {
			return err
		}
		return os.MkdirAll(node.DataDirectory, 0o700)
	})
}

// SaveDisk copies a node's data directory for RestoreDisk. A running node is
// paused meanwhile, so the copy is what a crash would have left.
func (c *Cluster) SaveDisk(id kv.NodeID) (err error) {
	node, err := c.FindProcess(id)
	if err != nil {
		return err
	}
	if nodeState, _ := c.GetState(id); nodeState == Running {
		defer func() { err = errors.Join(err, c.Resume(id)) }()
		if err := c.Pause(id); err != nil {
			return err
		}
	}
	if err := os.RemoveAll(c.getSavedDiskPath(id)); err != nil {
		return err
	}
	return os.CopyFS(c.getSavedDiskPath(id), os.DirFS(node.DataDirectory))
}

// RestoreDisk kills a node and replaces its data directory with the copy from SaveDisk. It leaves the node stopped.
func (c *Cluster) RestoreDisk(id kv.NodeID) error {
	node, err := c.FindProcess(id)
	if err != nil {
		return err
	}
	if _, err := os.Stat(c.getSavedDiskPath(id)); err != nil {
		return fmt.Errorf("node %d has no saved disk: %w", id, err)
	}
	if err := c.Wipe(id); err != nil {
		return err
	}
	return os.CopyFS(node.DataDirectory, os.DirFS(c.getSavedDiskPath(id)))
}

func (c *Cluster) getSavedDiskPath(id kv.NodeID) string {
	return c.getPath("saved", formatNodeName(id))
}

// AddNode adds a node to the configuration, marked joins_later, and starts it.
// The caller then makes it a member of site with `node add`.
func (c *Cluster) AddNode(ctx context.Context, site string) (kv.NodeID, error) {
	node, err := c.appendNodeToConfig(site)
	if err != nil {
		return 0, err
	}
	return node.ID, c.startAddedProcess(ctx, node.ID, func(authority *security.Authority) error {
		return authority.IssueNodeCertificate(node, security.DefaultValidity)
	})
}

// startAddedProcess starts a process that is new in the configuration.
func (c *Cluster) startAddedProcess(ctx context.Context, id kv.NodeID, issueCertificate func(*security.Authority) error) error {
	if c.Config().UsesTLS() {
		authority, err := security.LoadAuthority(c.Config())
		if err != nil {
			return err
		}
		if err := issueCertificate(authority); err != nil {
			return err
		}
	}
	if err := c.StartNodes(ctx, id); err != nil {
		return err
	}
	_, err := c.FetchLinkStatus(ctx) // Any request makes the emulator open the proxies of new processes.
	return err
}

func (c *Cluster) appendNodeToConfig(site string) (config.Node, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, err := c.config.FindSite(site); err != nil {
		return config.Node{}, err
	}
	id := slices.Max(config.NodeIDs(c.config.Nodes)) + 1
	if id > c.state.Ports.getMaxNodeID() {
		return config.Node{}, fmt.Errorf("this local cluster has ports for at most %d nodes", c.state.Ports.getMaxNodeID())
	}
	node := buildNode(c.directory, id, site, c.state.Ports)
	node.JoinsLater = true
	extended := *c.config
	extended.Nodes = append(slices.Clone(extended.Nodes), node)
	saved, err := extended.Save(c.ConfigPath())
	if err == nil {
		c.config = saved
	}
	return node, err
}

func (c *Cluster) initializeNode(ctx context.Context, id kv.NodeID) error {
	output, err := exec.CommandContext(ctx, c.binary, "init", "--config", c.ConfigPath(), "--node", fmt.Sprint(id)).CombinedOutput()
	if err != nil {
		return fmt.Errorf("initialize node %d: %w: %s", id, err, strings.TrimSpace(string(output)))
	}
	return nil
}

func (c *Cluster) getNodeProcess(id kv.NodeID) *process {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.nodes[id] == nil {
		c.nodes[id] = c.newProcess(formatNodeName(id))
	}
	return c.nodes[id]
}

func formatNodeName(id kv.NodeID) string {
	if id == kv.WitnessNode {
		return Witness
	}
	return fmt.Sprintf("node-%d", id)
}

// applyToNodes calls action for each distinct node, or for none if an ID is unknown.
func (c *Cluster) applyToNodes(ids []kv.NodeID, action func(config.Node, *process) error) error {
	nodes := make(map[kv.NodeID]config.Node, len(ids))
	for _, id := range ids {
		var err error
		if nodes[id], err = c.FindProcess(id); err != nil {
			return err
		}
	}
	return forEachNode(slices.Sorted(maps.Keys(nodes)), func(id kv.NodeID) error { return action(nodes[id], c.getNodeProcess(id)) })
}

func forEachNode(ids []kv.NodeID, action func(kv.NodeID) error) error {
	errs := make([]error, len(ids))
	var group sync.WaitGroup
	for index, id := range ids {
		group.Go(func() { errs[index] = action(id) })
	}
	group.Wait()
	return errors.Join(errs...)
}
