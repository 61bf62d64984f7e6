// Package server runs one node as a process: it opens the data directory, starts
// the actors on event loops, and serves peers, gRPC and HTTP.
//
// Invariants:
//   - A data directory is used by one process at a time, and only by the node and
//     deployment that created it. Only Initialize bootstraps Raft groups.
//   - With TLS, every request is authenticated and needs a role; a method that
//     declares no role needs admin. Only health checks and the status page's
//     static files are open.
//   - Credentials are checked again when a request has arrived, and while a call or
//     connection is open. No identity can take all calls, connections, feeds or request memory.
//   - An error with a plimsoll.v1.Error detail comes from the gateway, or was
//     raised before the request reached it. Any other error leaves the outcome of
//     a commit unknown.
//   - A caller is authenticated, and a large request has its memory reserved, before
//     the request is read. Connections, calls and unread responses are bounded.
package server

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/stagetime"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/config/security"
	"github.com/jinhai-freight/plimsoll/internal/gateway"
	"github.com/jinhai-freight/plimsoll/internal/server/eventloop"
	"github.com/jinhai-freight/plimsoll/internal/server/faults"
	"github.com/jinhai-freight/plimsoll/internal/server/node"
	"github.com/jinhai-freight/plimsoll/internal/server/transport"
	"github.com/jinhai-freight/plimsoll/internal/shard"
	"github.com/jinhai-freight/plimsoll/internal/site/control"
	"github.com/jinhai-freight/plimsoll/internal/site/observer"
	"github.com/jinhai-freight/plimsoll/internal/storage/diskbase"
	"github.com/jinhai-freight/plimsoll/internal/storage/diskpacer"
	"github.com/jinhai-freight/plimsoll/internal/storage/tiers"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
	"github.com/jinhai-freight/plimsoll/internal/sys/connlimit"
	"github.com/jinhai-freight/plimsoll/internal/sys/fsutil"
	"github.com/jinhai-freight/plimsoll/internal/sys/heap"
	"github.com/jinhai-freight/plimsoll/internal/sys/machine"
)

// Options holds the settings of one start of a node.
type Options struct {
	// Restored declares that the data directory may be older than what the node
	// has acknowledged, so the node must catch up before it votes.
	Restored bool
}

// server is a running node.
type server struct {
	deployment *config.Config
	self       config.Node
	budgets    budgets
	assignment actor.Assignment
	logger     *slog.Logger
	// isStarved is the latest result of control.Agent.RecordCPUWait.
	isStarved atomic.Bool
	// These are nil without TLS.
	credentials        *security.Credentials
	sessions           *sessionTable
	servedCertificates *servedCertificateTable

	peerListener, clientListener, httpListener net.Listener
	connectionLimits                           connectionLimits
	httpConnections                            *quota

	directory    *dataDirectory
	auditor      *auditor
	log          *faults.Log
	engine       *diskbase.Engine
	runtime      *eventloop.Runtime
	transport    *transport.Transport
	node         *node.Node
	frontend     *frontend
	shardStats   shard.Stats
	workerMemory *heap.Account
	// These are unused unless debug.fault_controls is set.
	commitHolder  *faults.CommitHolder
	faultyWorkers []*faults.Worker

	// isDrained means that the node has been asked to stop, and has not failed.
	isDrained bool
	// cleanups run in reverse order when Run returns.
	cleanups []func() error
}

// Run serves as node id until ctx ends, and then hands over its leaderships and
// finishes its requests. It returns early if the node cannot continue safely.
// With an empty data directory, the node starts as one that has lost its disk.
func Run(ctx context.Context, deployment *config.Config, id kv.NodeID, options Options) error {
	for {
		err := runNode(ctx, deployment, id, options)
		if options.Restored = errors.Is(err, observer.ErrReverted); !options.Restored && !errors.Is(err, observer.ErrRestartNeeded) {
			return err
		}
		slog.Warn("the node distrusts its disk, and starts again", "node", id, "cause", err)
	}
}

func runNode(ctx context.Context, deployment *config.Config, id kv.NodeID, options Options) (err error) {
	self, err := deployment.FindNode(id)
	if err != nil {
		return err
	}
	s := &server{deployment: deployment, self: self, budgets: resolveBudgets(deployment, self), logger: slog.With("node", id)}
	defer func() { err = errors.Join(err, s.cleanUp()) }()
	if err := s.start(options); err != nil {
		return err
	}
	s.logger.Info("node started", "site", self.Site, "peer_address", self.PeerListenAddress,
		"client_address", self.ClientListenAddress, "http_address", self.HTTPListenAddress,
		"tls", deployment.UsesTLS(), "memory", s.budgets.Memory.String(), "worker_count", s.budgets.WorkerCount)
	select {
	case <-ctx.Done():
		s.drain()
	case <-s.runtime.Context().Done():
	}
	if failure := context.Cause(s.runtime.Context()); failure != nil {
		return fmt.Errorf("node %d stopped: %w", id, failure)
	}
	return nil
}

func (s *server) start(options Options) (err error) {
	if s.deployment.UsesTLS() {
		if s.credentials, err = security.LoadCredentials(s.deployment, s.self.ID); err != nil {
			return err
		}
	}
	if s.directory, err = openDataDirectory(s.deployment, s.self); err != nil {
		return err
	}
	s.addCleanup(s.directory.close)
	if s.directory.isNew && !s.self.JoinsLater {
		s.logger.Warn("the data directory is empty, so the node waits to refill from its peers; "+
			"if the deployment has never run, stop the node, empty the directory again and run `plimsoll init --node`", "path", s.directory.path)
	}
	if err := s.listen(); err != nil {
		return err
	}
	s.createRuntime()
	s.addCleanup(s.transport.Close)
	if err := s.migrateDataDirectory(); err != nil {
		s.runtime.Abort(err)
		return err
	}
	s.auditor = newAuditor(s.self.ID, s.logger, s.directory.joinPath(auditDirectoryName))
	s.transport.Serve(s.peerListener)
	s.workerMemory = heap.Start(s.runtime.Context(), min(int64(s.budgets.Memory), machine.GetMemoryBytes()), s.shardStats.GetUsedBytes)
	if err := s.openStorage(options); err != nil {
		s.runtime.Abort(err)
		return err
	}
	s.cleanups = append(s.cleanups, s.stopActors)
	if err := s.startActors(); err != nil {
		return err
	}
	go runPeriodically(s.runtime.Context(), diskUsageInterval, s.announceDiskUsage)
	go runPeriodically(s.runtime.Context(), stallCheckInterval, s.frontend.responses.closeStalledConnections)
	go s.limitBackgroundJobs()
	go s.reportCPUWait()
	s.transport.StartDelivery()
	if s.credentials != nil {
		s.sessions = newSessionTable(s.credentials, s.budgets.requestBytes)
		go runPeriodically(s.runtime.Context(), timing.TokenRevalidationInterval, s.sessions.checkSessions)
		s.servedCertificates = &servedCertificateTable{credentials: s.credentials}
		go runPeriodically(s.runtime.Context(), timing.TokenRevalidationInterval, s.servedCertificates.closeStaleConnections)
	}
	s.serveGRPC()
	s.serveHTTP()
	return nil
}

func (s *server) addCleanup(cleanup func()) {
	s.cleanups = append(s.cleanups, func() error { cleanup(); return nil })
}

// listen binds all addresses before recovery, so that a port conflict is reported at once.
func (s *server) listen() error {
	for _, endpoint := range []struct {
		name, address, listenAddress string
		listener                     *net.Listener
	}{
		{"peer", s.self.PeerAddress, s.self.PeerListenAddress, &s.peerListener},
		{"client", s.self.ClientAddress, s.self.ClientListenAddress, &s.clientListener},
		{"http", s.self.HTTPAddress, s.self.HTTPListenAddress, &s.httpListener},
	} {
		listener, err := net.Listen("tcp", s.deployment.SelectBindAddress(endpoint.name, endpoint.address, endpoint.listenAddress, s.logger))
		if err != nil {
			return fmt.Errorf("%s_address of node %d: %w", endpoint.name, s.self.ID, err)
		}
		*endpoint.listener = listener
		s.addCleanup(func() { listener.Close() })
	}
	s.connectionLimits = newConnectionLimits(s.budgets.Memory)
	s.clientListener = connlimit.LimitListener(s.clientListener, s.connectionLimits.grpcCount, s.logger)
	s.httpListener = connlimit.LimitListener(s.httpListener, s.connectionLimits.httpCount, s.logger)
	return nil
}

func (s *server) createRuntime() {
	s.assignment = actor.NewAssignment(s.self.ID, control.NewInitialState(s.deployment, s.self.Site), s.budgets.WorkerCount)
	s.runtime = eventloop.New(eventloop.Config{
		Node: s.self.ID, Assignment: s.assignment, Logger: s.logger,
		NewOutbox:        func() eventloop.Outbox { return s.transport.NewOutbox() },
		ObserveSiteState: s.observeSiteState,
		PollDisk:         func() { s.engine.PollReads() },
	})
	settings := transport.Config{Node: s.self.ID, DeploymentID: s.deployment.DeploymentID, Logger: s.logger, GetFlushIntervals: s.runtime.GetFlushIntervals}
	settings.MaxHandshakeCount = s.connectionLimits.peerHandshakeCount
	s.describeNode(&settings)
	if s.credentials != nil {
		settings.Authenticator = s.credentials
	}
	s.transport = transport.New(settings, s.runtime)
	s.runtime.SetSockets(s.transport)
	for _, peer := range s.deployment.Nodes {
		if peer.ID != s.self.ID {
			s.transport.SetPeer(peer.ID, peer.PeerAddressFrom(s.self.Site), peer.Site != s.self.Site)
		}
	}
}

// observeSiteState runs on the agent's loop, before any other actor receives state.
func (s *server) observeSiteState(state *wire.SiteState) {
	if err := s.directory.raiseVersion(wire.ToDeploymentVersion(state.DeploymentVersion)); err != nil {
		s.runtime.GetLoop(actor.Agent).Fail(err)
	}
	if err := s.directory.setOnlyCopy(holdsOnlyCopy(state, s.self.ID)); err != nil {
		s.logger.Error("cannot record whether the node has the only replica of a shard", "error", err)
	}
	s.transport.DisconnectOlderPeers()
	s.addMemberAddresses(state)
	s.transport.SetWitness(state.Witness.GetAddressFrom(s.self.Site))
}

// addMemberAddresses adds the members that joined after the configuration file
// was written. For other nodes the file wins, so that an operator can move one.
func (s *server) addMemberAddresses(state *wire.SiteState) {
	for _, member := range state.Members {
		id := kv.NodeID(member.Id)
		if slices.ContainsFunc(s.deployment.Nodes, func(listed config.Node) bool { return listed.ID == id }) {
			continue
		}
		if member.Site == s.self.Site {
			s.transport.SetPeer(id, member.PeerAddress, false)
		} else {
			s.transport.SetPeer(id, member.RemotePeerAddress, true)
		}
	}
}

func (s *server) openStorage(options Options) error {
	pacer := diskpacer.New(s.getCheckpointPressure)
	log, err := s.directory.openLog(wal.Options{
		RetentionBytes: uint64(s.budgets.LogRetention), MinFreeBytes: uint64(s.budgets.MinFreeDisk),
		OnFailure: s.runtime.Abort, Logger: s.logger,
		WaitAfterWrite: s.runtime.NewLogPacer(),
		OnWrite: func(duration time.Duration, byteCount int) {
			pacer.RecordLogWrite(duration, byteCount)
			s.runtime.Stages[stagetime.LogSync].Record(duration, 1)
		},
	})
	if err != nil {
		return err
	}
	s.log = faults.WrapLog(log)
	s.cleanups = append(s.cleanups, log.Close)
	s.addCleanup(func() { s.log.SetFaults(faults.Set{}) })
	if options.Restored || log.IsRestored() {
		if err := markRestored(log, s.logger); err != nil {
			return err
		}
	}

	s.engine, err = diskbase.Open(s.directory.joinPath(baseDirectoryName), diskbase.Options{
		CacheBytes: s.budgets.blockCacheBytes, DiffBudgetPercent: diffBudgetPercent, Logger: s.logger, OnFailure: s.runtime.Abort,
		FS:          fsutil.WithSpaceWaits(s.runtime.Context(), vfs.Default, tiers.CompactionWrites, s.logger),
		WaitToWrite: pacer.WaitToWrite, WaitToCopy: pacer.WaitToCopy, Gate: s.directory.gate,
		WaitToCompact: func(byteCount int, urgency float64) {
			if !s.log.GetStats().LowSpace {
				pacer.WaitToCompact(byteCount, urgency)
			}
		},
		IsSpaceLow: func() bool { return s.log.GetStats().LowSpace },
		// The default budget leaves as much memory again to the operating system.
		PageCacheBytes: int64(s.budgets.Memory),
		// Half of the descriptors are left to connections and the log.
		MaxOpenTableCount: min(machine.GetOpenFileLimit()/2, maxOpenTableCount),
	})
	if err != nil {
		return err
	}
	s.cleanups = append(s.cleanups, s.engine.Close)
	return nil
}

// areCheckpointsUrgent reports whether a delayed checkpoint would soon cause refusals or delay the shutdown.
func (s *server) areCheckpointsUrgent() bool {
	return s.shardStats.UrgentWorkerCount.Load() > 0 || s.runtime.Context().Err() != nil
}

func (s *server) startActors() (err error) {
	s.commitHolder = faults.NewCommitHolder(s.runtime.GetLoop(actor.Gateway))
	relays := &relayStreams{}
	s.node, err = node.New(node.Config{
		Self: s.self.ID, DeploymentID: s.deployment.DeploymentID,
		InitialState: control.NewInitialState(s.deployment, s.self.Site), ConfiguredNodes: config.NodeIDs(s.deployment.NodesOf(s.self.Site)),
		LagLimit: s.deployment.LagLimit.Duration, Member: control.NewMember(s.self), Build: version.GetBuild(),
		Assignment: s.assignment, WorkerMemoryBytes: s.budgets.workerBytes, ShardStats: &s.shardStats,
		GetWorkerMemoryLimit: s.workerMemory.GetLimitBytes, RowCacheBytes: s.budgets.rowCacheBytes, RequestBytes: int(s.budgets.requestBytes),
		GetUnsentPercent:     func(usage *gateway.Caller) int { return s.frontend.responses.getPercent(usage, 0) },
		RereplicationDelay:   s.deployment.RereplicationDelay.Duration,
		RefillBytesPerSecond: uint64(s.deployment.RefillRate), AutoSuspendDelay: s.deployment.AutoSuspendDelay.Duration,
		AutoFailoverDelay: s.deployment.AutoFailoverDelay.Duration, AllowsFewerReplicas: s.deployment.AllowFewerReplicas,
		FeedBytes: int(s.budgets.feedBytes), CommitArchiveBytes: uint64(s.budgets.CommitArchive), OutageLogBytes: s.budgets.GetOutageLogBytes(),
	}, node.Host{
		GetEnv: s.getEnv, ReadClocks: s.runtime.ReadClocks, DeliverRelay: relays.deliver, Forwarder: s.runtime.Forwarder,
		Log: s.log, Engine: s.engine, RunInParallel: s.runtime.RunInParallel,
	})
	if err != nil {
		return err
	}
	s.frontend = newFrontend(s.node.Gateway, s.runtime, s.budgets)
	s.frontend.terms, s.frontend.relays = &s.node.Terms, relays
	actors := s.node.ListActors()
	actors[actor.Gateway] = topologyWatcher{Actor: actors[actor.Gateway], frontend: s.frontend}
	if s.deployment.Debug.FaultControls {
		actors[actor.Gateway], s.frontend.commitHolder = s.commitHolder.WrapGateway(actors[actor.Gateway]), s.commitHolder
		for id := actor.FirstWorker; int(id) < len(actors); id++ {
			worker := faults.WrapWorker(s.runtime.GetLoop(id), actors[id], s.commitHolder)
			actors[id], s.faultyWorkers = worker, append(s.faultyWorkers, worker)
		}
	}
	s.runtime.SetInterceptor(s.node.InterceptMessages)
	s.runtime.Start(actors)
	return nil
}

func (s *server) getEnv(id actor.ID) actor.Env {
	if id == actor.Gateway && s.deployment.Debug.FaultControls {
		return s.commitHolder
	}
	return s.runtime.GetLoop(id)
}

// stopActors closes the peer connections before it waits for jobs, which a
// failed disk may block, so that the peers start their elections at once.
func (s *server) stopActors() error {
	s.runtime.Abort(eventloop.ErrStopped)
	s.transport.Close()
	s.runtime.Stop()
	if s.node == nil {
		return nil
	}
	if s.isDrained {
		// A full or stalled disk must not delay the stop. The next start then needs all of its observers.
		if marks := s.node.StartGate.RecordCleanStop(); marks != nil {
			s.log.Append(wal.Batch{Metadata: marks}, nil)
		}
	}
	return s.node.Close()
}

// applyFaults replaces the node's injected faults.
func (s *server) applyFaults(set faults.Set) {
	s.logger.Warn("setting injected faults", "faults", set)
	s.transport.SetFilter(transport.Filter{DropTo: set.DropTo, DropFrom: set.DropFrom, ReceiveDelay: time.Duration(set.ReceiveDelayMilliseconds) * time.Millisecond})
	s.log.SetFaults(set)
	s.frontend.requestWeight.Store(uint32(set.RequestWeight))
	s.commitHolder.SetFaults(set)
	for _, worker := range s.faultyWorkers {
		worker.SetFaults(set)
	}
}
