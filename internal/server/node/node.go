// Package node assembles the actors of one node. No other package configures or
// connects them, so the server and the simulator run the same node.
// Like the actors, it has no goroutines, clocks or sockets.
package node

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/gateway"
	"github.com/jinhai-freight/plimsoll/internal/gateway/feed"
	"github.com/jinhai-freight/plimsoll/internal/multiraft"
	"github.com/jinhai-freight/plimsoll/internal/shard"
	"github.com/jinhai-freight/plimsoll/internal/site/control"
	"github.com/jinhai-freight/plimsoll/internal/site/observer"
	"github.com/jinhai-freight/plimsoll/internal/site/reconcile"
	"github.com/jinhai-freight/plimsoll/internal/site/tasks"
	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

// Config holds a node's settings.
type Config struct {
	Self         kv.NodeID
	DeploymentID string
	// InitialState is the result of control.NewInitialState for the node's site.
	InitialState *wire.SiteState
	LagLimit     time.Duration
	// ConfiguredNodes, Member, Build and BinaryVersion are those of control.Config.
	ConfiguredNodes []kv.NodeID
	Member          *wire.Member
	Build           string
	BinaryVersion   version.Deployment
	// Assignment must be the one by which the host routes messages.
	actor.Assignment
	// WorkerMemoryBytes is divided among the workers.
	WorkerMemoryBytes int64
	// MinIntervalScale is that of shard.Config.
	MinIntervalScale int
	// MinRelayedNodeCount, unless it is zero, replaces epochrelay.MinRelayedNodeCount.
	MinRelayedNodeCount int
	// RowCacheBytes, unless it is zero, bounds the part of it that caches rows.
	RowCacheBytes int64
	// GetWorkerMemoryLimit, which may be nil, returns what the rest of the process leaves to all workers.
	GetWorkerMemoryLimit func() int64
	// RequestBytes is gateway.Config.MaxInFlightBytes.
	RequestBytes int
	// FeedBytes is feed.Config.MemoryBytes.
	FeedBytes int
	// CommitArchiveBytes, unless it is zero, bounds the disk space of the commit archive.
	CommitArchiveBytes uint64
	// These are as in control.Config.
	RereplicationDelay   time.Duration
	RefillBytesPerSecond uint64
	OutageLogBytes       uint64
	AutoSuspendDelay     time.Duration
	AutoFailoverDelay    time.Duration
	AllowsFewerReplicas  bool
	// GetUnsentPercent is that of gateway.Config.
	GetUnsentPercent func(caller *gateway.Caller) int
	// ShardStats, which may be nil, receives the statistics of the workers.
	ShardStats *shard.Stats
}

// Host provides what a node needs from the outside world.
type Host struct {
	GetEnv     func(id actor.ID) actor.Env
	ReadClocks actor.ClockReader
	Log        wal.Log
	Engine     storage.Engine
	// Forwarder must see the messages that the environments of GetEnv exchange with other nodes.
	Forwarder control.Forwarder
	// Encoder and DeliverRelay are those of shard.Config.
	Encoder      wire.BlockEncoder
	DeliverRelay func(*wire.Relay)
	// RunInParallel, which may be nil, runs the actors' constructors, which block
	// on the disk, and joins their errors.
	RunInParallel func(constructors []func() error) error
}

// Node holds the actors. Each may be used only on its own loop.
type Node struct {
	Gateway *gateway.Gateway
	Agent   *control.Agent
	Workers []*shard.Worker
	// StartGate shares the loop of Agent, and holds the other actors until it opens.
	StartGate *observer.Gate
	// Feeds and Tasks share the loop of Gateway.
	Feeds *feed.Hub
	Tasks *tasks.Runner
	// ShardStats is shared by the workers. Any goroutine may read it.
	ShardStats *shard.Stats
	// Terms is shared in the same way.
	Terms shard.TermTable

	appender *multiraft.Appender
	epochs   epochServer
	// collector shares the loop of Gateway.
	collector *reconcile.Collector
	admission admissionReporter
}

// Bootstrap returns the log batch that makes self an initial member of a new site.
func Bootstrap(self kv.NodeID, state *wire.SiteState) wal.Batch {
	batch, shards := control.Bootstrap(self, state), shard.Bootstrap(self, state)
	batch.Updates = append(batch.Updates, shards.Updates...)
	batch.Metadata = append(batch.Metadata, shards.Metadata...)
	return batch
}

// New restores a node's actors from its log and bases.
func New(config Config, host Host) (*Node, error) {
	n := &Node{Workers: make([]*shard.Worker, config.WorkerCount), ShardStats: cmp.Or(config.ShardStats, &shard.Stats{})}
	if err := n.createStartGate(config, host); err != nil {
		return nil, err
	}
	n.appender = multiraft.NewAppender(host.Log, host.GetEnv(actor.FirstWorker).PostMessages, host.DeliverRelay)
	n.Gateway = gateway.New(host.GetEnv(actor.Gateway), gateway.Config{
		NodeID: config.Self, DeploymentID: config.DeploymentID,
		ShardCount: len(config.InitialState.Shards), LagLimit: config.LagLimit, MaxInFlightBytes: config.RequestBytes,
		WorkerMemoryBytes: int(config.WorkerMemoryBytes) / config.WorkerCount, GetUnsentPercent: config.GetUnsentPercent,
	})
	n.Feeds = feed.NewHub(host.GetEnv(actor.Gateway), feed.Config{Node: config.Self, MemoryBytes: config.FeedBytes, GetLastFetch: n.Gateway.GetLastFetch})
	n.collector = reconcile.NewCollector(host.GetEnv(actor.Gateway), config.Self, n.Gateway)
	n.Tasks = tasks.NewRunner(host.GetEnv(actor.Gateway), config.Self, n.Gateway)
	n.admission = admissionReporter{stats: n.Gateway.GetStats(), log: host.Log, getTime: host.GetEnv(actor.Agent).Now}
	n.admission.archive = archiveReporter{stats: n.ShardStats, maxBytes: config.CommitArchiveBytes, getState: func() *wire.SiteState { return n.Agent.GetState() }}
	constructors := []func() error{func() error { return n.createAgent(config, host) }}
	for index := range n.Workers {
		constructors = append(constructors, func() error { return n.createWorker(config, host, index) })
	}
	run := host.RunInParallel
	if run == nil {
		run = runInSequence
	}
	if err := run(constructors); err != nil {
		return nil, err
	}
	n.createEpochServer(config, host)
	return n, nil
}

func (n *Node) createAgent(config Config, host Host) (err error) {
	n.Agent, err = control.NewAgent(gatedEnv{host.GetEnv(actor.Agent), n.StartGate, config.Self}, host.Log, control.Config{
		Self: config.Self, InitialState: config.InitialState, LagLimit: config.LagLimit, GetCounters: n.getCounters,
		Member: config.Member, Build: config.Build, BinaryVersion: config.BinaryVersion, RereplicationDelay: config.RereplicationDelay,
		RefillBytesPerSecond: config.RefillBytesPerSecond, AutoSuspendDelay: config.AutoSuspendDelay, ConfiguredNodes: config.ConfiguredNodes,
		AutoFailoverDelay: config.AutoFailoverDelay, AllowsFewerReplicas: config.AllowsFewerReplicas,
		OutageLogBytes: config.OutageLogBytes, ListHeldSnapshots: n.ShardStats.Snapshots.List, StartGate: n.StartGate, Forwarder: host.Forwarder,
		ReadClocks: host.ReadClocks,
	})
	if err != nil {
		return fmt.Errorf("restore the control agent: %w", err)
	}
	return nil
}

func (n *Node) createWorker(config Config, host Host, index int) (err error) {
	id := actor.FirstWorker + actor.ID(index)
	n.Workers[index], err = shard.NewWorker(gatedEnv{host.GetEnv(id), n.StartGate, config.Self}, host.Log, host.Engine, shard.Config{
		Node: config.Self, Actor: id, Assignment: config.Assignment, Terms: &n.Terms, Encoder: host.Encoder, DeliverRelay: host.DeliverRelay,
		MemoryBytes: config.WorkerMemoryBytes / int64(config.WorkerCount), Stats: n.ShardStats, GetMemoryLimit: config.GetWorkerMemoryLimit,
		RowCacheBytes: config.RowCacheBytes, DeliverReadResult: n.Gateway.Bypass.FinishRead, Appender: n.appender, OutageLogBytes: int64(config.OutageLogBytes),
		MinIntervalScale: config.MinIntervalScale,
	})
	if err != nil {
		return fmt.Errorf("restore shard worker %d: %w", index, err)
	}
	return nil
}

func runInSequence(constructors []func() error) error {
	for _, construct := range constructors {
		if err := construct(); err != nil {
			return err
		}
	}
	return nil
}

func (n *Node) getCounters() control.Counters {
	stats := n.Gateway.GetStats()
	return control.Counters{
		CommitCount:   stats.OneShardCommitCount.Load() + stats.CrossShardCommitCount.Load(),
		ElectionCount: n.ShardStats.ElectionCount.Load(), CatchUpBytes: n.ShardStats.CatchUpBytes.Load(),
		Admission: n.admission.getStatus(), HistoryStartUnixMs: n.ShardStats.History.GetStart() / int64(time.Millisecond),
		// A worker counts a diverged replica before it ends its comparison, so these are read in the opposite order.
		HasUncomparedReplicas: n.ShardStats.UncomparedWorkerCount.Load() > 0,
		SpooledPageCount:      uint64(n.ShardStats.SpooledPageCount.Load()),
	}
}

// RecountPendingEntries makes the site's status count the reconciliation log again, if
// this node leads the control group. Any goroutine may call it.
func (n *Node) RecountPendingEntries() { n.collector.RequestRecount() }

// ListActors returns the actors, indexed by actor.ID.
func (n *Node) ListActors() []actor.Actor {
	actors := []actor.Actor{
		actor.Gateway: &gatedReceiver{actor.Group{n.collector, n.Gateway, n.Feeds, n.epochs.relay, n.Tasks}, n.StartGate},
		actor.Agent:   actor.Group{n.StartGate, &heldActor{gatedReceiver{n.Agent, n.StartGate}, n.Agent.ExpireCalls}},
	}
	for _, worker := range n.Workers {
		actors = append(actors, &heldActor{gatedReceiver{worker, n.StartGate}, func() {}})
	}
	return actors
}

// Close closes the workers' stores. All loops and jobs must have stopped.
func (n *Node) Close() error {
	var errs []error
	for _, worker := range n.Workers {
		errs = append(errs, worker.Close())
	}
	return errors.Join(errs...)
}
