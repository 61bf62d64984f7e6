package sim

import (
	"log/slog"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/flush"
	"github.com/jinhai-freight/plimsoll/internal/base/grpccodec"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/loadmeter"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/gateway"
	"github.com/jinhai-freight/plimsoll/internal/server/forwarding"
	"github.com/jinhai-freight/plimsoll/internal/server/node"
)

// wallClockStart is the wall time at which every run begins.
var wallClockStart = time.Unix(1_800_000_000, 0)

// machine is a node's hardware: what outlasts its process.
type machine struct {
	sim           *simulation
	settings      config.Node
	startSettings startSettings
	initialState  *wire.SiteState
	assignment    actor.Assignment
	logger        *slog.Logger

	disk *disk
	// retainsLog stands for a log_retention that is never reached.
	retainsLog  bool
	hasLostDisk bool
	// hasUnrepairedDisk is hasLostDisk since the site was last seen with all of its replicas.
	hasUnrepairedDisk bool
	// hasLogGap has the shards of which the machine has lacked a replica, or has fetched rows instead of commits.
	hasLogGap map[uint32]bool
	// Faults add to these. batchDelay is the wait of each batch of a worker for a core.
	wallClockOffset, extraDiskLatency, diskTimePerByte, batchDelay time.Duration
	// isDiskStalled means that no log write and no background job completes.
	isDiskStalled bool
	// instance is nil while the node is down.
	instance   *instance
	startCount int
}

// instance is one run of a node's process, from its start to its crash.
type instance struct {
	machine     *machine
	settings    startSettings
	node        *node.Node
	loops       []*loop
	forwarder   *forwarding.Forwarder
	startTime   time.Duration
	loadMeter   *loadmeter.Meter
	flushPolicy flush.Policy
	// These serve newCall.
	decoder   grpccodec.RequestDecoder
	slots     gateway.SlotCache
	callCount int
	// gatewayState is the newest state that the gateway has processed.
	gatewayState  *wire.SiteState
	siteNodeCount int
	// liftedStateCount is the number of such states in which the lag limit was lifted.
	liftedStateCount int
	// pauseCount is the number of faults that pause the process.
	pauseCount int
	// pendingRequestCount is the number of the operator's requests that the agent has not answered.
	pendingRequestCount int
	start               startObservation
	contact             instanceContact
}

func newMachine(s *simulation, settings config.Node, initialState *wire.SiteState) *machine {
	m := &machine{sim: s, settings: settings, initialState: initialState, hasLogGap: map[uint32]bool{}, logger: s.logger.With("node", settings.ID)}
	m.startSettings = startSettings{
		binaryVersion: s.options.initialBinaryVersion, lagLimit: s.scenario.deployment.LagLimit.Duration,
		autoFailoverDelay: s.options.autoFailoverDelay, allowsFewerReplicas: s.options.autoFailoverDelay != 0,
	}
	m.disk = newDisk(m)
	if !settings.JoinsLater {
		m.disk.appendDurably(node.Bootstrap(settings.ID, initialState))
	}
	return m
}

// start does nothing if the node is running.
func (m *machine) start() {
	if m.instance != nil {
		return
	}
	s := m.sim
	i := m.createInstance(s.scenario.workerCount)
	var err error
	m.assignment = actor.NewAssignment(m.settings.ID, m.initialState, s.scenario.workerCount)
	i.node, err = node.New(node.Config{
		Self: m.settings.ID, DeploymentID: s.scenario.deployment.DeploymentID, InitialState: m.initialState,
		AutoFailoverDelay: i.settings.autoFailoverDelay, AllowsFewerReplicas: i.settings.allowsFewerReplicas,
		LagLimit: i.settings.lagLimit, AutoSuspendDelay: i.settings.autoSuspendDelay, BinaryVersion: i.settings.binaryVersion, ConfiguredNodes: m.listConfiguredNodes(),
		Assignment: m.assignment, WorkerMemoryBytes: s.scenario.workerMemoryBytes, RereplicationDelay: s.options.rereplicationDelay,
		OutageLogBytes: s.getOutageLogBytes(), MinIntervalScale: s.options.minIntervalScale, MinRelayedNodeCount: s.options.minRelayedNodeCount,
	}, node.Host{
		GetEnv: func(id actor.ID) actor.Env { return i.loops[id] }, Forwarder: i.forwarder,
		ReadClocks: func() (time.Duration, time.Time) { return i.loops[actor.Agent].Now(), i.loops[actor.Agent].WallTime() },
		Log:        m.disk, Engine: m.disk.engine, Encoder: s.encodeWithFaults, DeliverRelay: s.deliverRelay,
	})
	if err != nil {
		s.fail("node failure", "node %d cannot start: %v", m.settings.ID, err)
	}
	for id, target := range i.node.ListActors() {
		i.loops[id].actor = target
	}
	if s.options.reportsDiskUsage {
		i.node.Agent.SetDiskUsage(&wire.DiskUsage{SpareBytes: defaultSpareBytes})
	}
	i.startTicks()
	s.watchRestoredSingleSite(i)
}

// createInstance starts a process whose loops have no actors yet.
func (m *machine) createInstance(workerCount int) *instance {
	m.logger.Info("starting")
	i := &instance{machine: m, settings: m.startSettings, startTime: m.sim.getClock(), forwarder: forwarding.New(m.settings.ID)}
	m.instance = i
	m.startCount++
	for id := range actor.FirstWorker + actor.ID(workerCount) {
		l := &loop{instance: i, id: id}
		l.startBatchEvent = l.startBatch
		i.loops = append(i.loops, l)
	}
	i.loadMeter = loadmeter.New(len(i.loops))
	return i
}

// listConfiguredNodes returns the site's nodes in the configuration file. Without Options.listsSpares, a spare machine is listed when it first starts.
func (m *machine) listConfiguredNodes() (nodes []kv.NodeID) {
	for _, other := range m.sim.machines {
		if other.settings.Site == m.settings.Site && (!other.settings.JoinsLater || other.startCount > 0 || m.sim.listsSpares(m.settings.Site)) {
			nodes = append(nodes, other.settings.ID)
		}
	}
	return nodes
}

// crash ends the process and loses unsynced writes. Its peers notice at once only if closesConnections.
func (m *machine) crash(closesConnections bool) {
	if m.instance == nil {
		return
	}
	m.logger.Info("crashing", "closes_connections", closesConnections)
	m.instance.countWindowEvents()
	m.instance, m.disk = nil, m.disk.crash()
	if closesConnections {
		m.sim.closeConnections(m)
	}
}

func (i *instance) isRunning() bool { return i.machine.instance == i }

// startTicks ticks from a random phase on, while the instance runs.
func (i *instance) startTicks() {
	s := i.machine.sim
	var tick func()
	tick = func() {
		if !i.isRunning() {
			return
		}
		i.maybePublishLoad()
		for _, l := range i.loops {
			l.isTickDue = true
			l.wake()
		}
		s.schedule(timing.TickInterval, tick)
	}
	s.schedule(s.drawDuration(0, timing.TickInterval), tick)
}

// maybePublishLoad must be followed by a wake of every worker. A simulated request stands for many, so any node may shed.
func (i *instance) maybePublishLoad() {
	if i.pauseCount > 0 {
		return
	}
	m := i.machine
	measured := loadmeter.Node{SiteNodeCount: i.siteNodeCount, RequestCount: uint64((m.sim.getClock() - i.startTime).Microseconds())}
	i.loadMeter.MaybePublish(m.sim.getClock()-i.startTime, measured, func(worker actor.ID, load *wire.Load) {
		i.loops[worker].mailbox = append(i.loops[worker].mailbox, loopEvent{from: m.settings.ID, message: load})
	})
}

func (i *instance) deliver(from kv.NodeID, message wire.Message) {
	i.machine.sim.faults.historyLoss.recordAnnouncedVersion(i.machine, message)
	i.start.recordRequest(from, message)
	i.machine.sim.observeReceivedContact(i, message)
	first, end := i.machine.assignment.Route(message)
	for _, l := range i.loops[first:end] {
		l.mailbox = append(l.mailbox, loopEvent{from: from, message: message})
		l.wake()
	}
}

// loop is the event loop of one actor, and its actor.Env.
type loop struct {
	instance               *instance
	id                     actor.ID
	actor                  actor.Actor
	mailbox, spare         []loopEvent
	isTickDue, isScheduled bool
	// startBatchEvent is the method value of startBatch, created once.
	startBatchEvent func()
}

// loopEvent is either a message or a posted function.
type loopEvent struct {
	from    kv.NodeID
	message wire.Message
	posted  func()
}

// wake schedules a batch. The random delay interleaves a node's actors as threads would.
func (l *loop) wake() {
	if l.isScheduled || l.instance.pauseCount > 0 {
		return
	}
	l.isScheduled = true
	s, maxDelay := l.instance.machine.sim, 100*time.Microsecond
	if s.drawChance(0.002) {
		maxDelay = 30 * time.Millisecond
	}
	s.schedule(s.drawDuration(0, maxDelay), l.startBatchEvent)
}

// startBatch runs the events that are in the mailbox now, once their cost has passed.
func (l *loop) startBatch() {
	l.instance.loadMeter.GetTimer(l.id).StartBatch(l.Now())
	if m, eventCount := l.instance.machine, len(l.mailbox); m.batchDelay > 0 && l.id >= actor.FirstWorker {
		m.sim.schedule(m.batchDelay, func() { l.continueBatch(0, eventCount) })
	} else {
		l.continueBatch(0, eventCount)
	}
}

// continueBatch looks up each cost when the event runs, so that a batch does not outlast an overload.
func (l *loop) continueBatch(index, eventCount int) {
	for ; index < eventCount; index++ {
		if cost := l.getCost(l.mailbox[index].message); cost > 0 {
			l.instance.machine.sim.schedule(cost, func() { l.continueBatch(index+1, eventCount) })
			return
		}
	}
	duration := l.instance.loadMeter.GetTimer(l.id).FinishBatch(l.Now())
	l.runBatch(eventCount)
	if duration > 0 && len(l.mailbox) > 0 {
		l.wake()
	}
}

func (l *loop) runBatch(eventCount int) {
	l.isScheduled = false
	if !l.instance.isRunning() || l.instance.pauseCount > 0 {
		return
	}
	defer l.instance.maybeRestartAsRestored()
	events := l.mailbox[:eventCount]
	l.mailbox, l.spare = append(l.spare[:0], l.mailbox[eventCount:]...), events
	for _, event := range events {
		if event.posted != nil {
			event.posted()
			continue
		}
		if state, isState := event.message.(*wire.SiteState); isState && l == l.instance.loops[actor.Gateway] {
			l.instance.gatewayState, l.instance.siteNodeCount = state, len(state.ListLocalNodes())
			if !state.IsLimitEnforced() {
				l.instance.liftedStateCount++
			}
		}
		actor.Prefetch(l.actor, []wire.Message{event.message})
		l.actor.Receive(event.from, event.message)
	}
	l.observeContact(events)
	if l.isTickDue {
		l.isTickDue = false
		l.actor.Tick()
	}
	l.actor.Flush()
}

func (l *loop) Now() time.Duration { return l.instance.machine.sim.getClock() - l.instance.startTime }

func (l *loop) WallTime() time.Time {
	m := l.instance.machine
	return wallClockStart.Add(m.sim.getClock() + m.wallClockOffset)
}

func (l *loop) Random() uint64 { return l.instance.machine.sim.random.Uint64() }

func (l *loop) Send(to kv.NodeID, message wire.Message) {
	l.instance.machine.sim.sendMessage(l.instance.machine, to, message)
}

func (l *loop) Go(job, done func()) {
	m := l.instance.machine
	m.scheduleDiskOperation(m.disk.drawLatency(), func() {
		if l.instance.isRunning() {
			job()
			m.sim.schedule(m.disk.drawLatency(), func() { l.Post(done) })
		}
	})
}

func (l *loop) Post(posted func()) {
	l.mailbox = append(l.mailbox, loopEvent{posted: posted})
	l.wake()
}

func (l *loop) Fail(err error) {
	l.instance.recordFailure(err)
	m := l.instance.machine
	m.sim.fail("node failure", "node %d: %v", m.settings.ID, err)
}

func (l *loop) Logger() *slog.Logger { return l.instance.machine.logger }
