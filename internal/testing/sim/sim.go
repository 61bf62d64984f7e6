// Package sim runs the production actors of both sites under seeded faults, in
// virtual time, and checks the promises P1-P11.
//
// A run has three phases: clients work while faults are injected; all faults are
// healed and the sites must converge; the recorded history is replayed against a
// model. Exactly one event or process runs at a time and all randomness comes
// from the seed, so a seed reproduces a run.
package sim

import (
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

func init() { storage.UseFixedHash() }

// Options selects a run.
type Options struct {
	Seed uint64
	// standbyShapes, unless nil, replaces the shapes from which the standby's is drawn.
	standbyShapes []siteShape
	// hasWitness gives a deployment with two sites a witness from its start.
	hasWitness bool
	// hasRangeDeletes adds them to the workload, once the deployment version permits that.
	hasRangeDeletes bool
	// hasDurability declares a durable prefix, and lets some other commits ask for the standby too.
	hasDurability bool
	// hasLargePrimary selects 5 to 7 nodes, enough for leader shedding, and up to 12 shards.
	hasLargePrimary bool
	// shardCount, unless zero, replaces the drawn one.
	shardCount int
	// minIntervalScale makes the workers act as they do with many shards.
	minIntervalScale int
	// minRelayedNodeCount makes small sites fetch their epochs through relays.
	minRelayedNodeCount int
	// reportsDiskUsage makes every node announce nearly empty tables, so that many shards move at a time.
	reportsDiskUsage bool
	// primaryNodeCount, unless zero, replaces the drawn one.
	primaryNodeCount int
	// rereplicationDelay is that of every node. Zero turns automatic moves off.
	rereplicationDelay time.Duration
	// outageLogBytes, unless nil, replaces defaultOutageLogBytes as the budget of every node.
	outageLogBytes *uint64
	// autoFailoverDelay is that of every node, which then also has allow_fewer_replicas. Zero means never.
	autoFailoverDelay time.Duration
	// initialBinaryVersion is what all nodes support at the start. Zero means version.Latest.
	initialBinaryVersion version.Deployment
	// watchesFeed adds consumers of the change feed, and lets some nodes keep their whole log.
	watchesFeed bool
	// appliesEntries adds a phase of `reconcile apply` after the checks.
	appliesEntries bool
	// waitsForReplicas makes operators promote a smaller site without accepting fewer replicas.
	waitsForReplicas bool
	// listsSpares puts the spare machines in the configuration file before they first start.
	listsSpares bool
	// Log, which may be nil, receives the faults, the client calls and the nodes' logs.
	Log io.Writer
	// LogsMessages adds every message between actors to Log.
	LogsMessages bool
}

// Result describes a run.
type Result struct {
	// Digest covers every message between nodes, with its send time.
	Digest uint64
	// Counts holds how often each kind of fault, outcome and recovery occurred.
	Counts map[string]int
	// Violation is the first broken promise or internal failure, or nil.
	Violation *Violation
}

// Violation is a failed check.
type Violation struct {
	// Check names the check, such as "P4 stale read".
	Check   string
	Details string
	Time    time.Duration
}

func (v *Violation) Error() string { return fmt.Sprintf("%s at %v: %s", v.Check, v.Time, v.Details) }

// simulation is the state of one run.
type simulation struct {
	scheduler
	options  Options
	random   *rand.Rand
	logger   *slog.Logger
	counts   map[string]int
	scenario scenario

	// machines is indexed by node ID minus one.
	machines []*machine
	// witness is nil unless the deployment has or may get one.
	witness   *witnessMachine
	network   network
	faults    faultState
	monitor   monitor
	committed committedLogs
	history   history
}

// Run executes one seed. Runs share nothing, so they may execute in parallel.
func Run(options Options) Result { return runScript(options, (*simulation).injectFaults) }

func newSimulation(options Options) *simulation {
	s := &simulation{options: options, random: rand.New(rand.NewPCG(options.Seed, 0)), counts: map[string]int{}, faults: newFaultState()}
	s.logger, s.committed = s.newLogger(), newCommittedLogs()
	return s
}

// endOfScript is the panic that ends a run without its convergence and its final checks.
var endOfScript = &Violation{}

// runScript executes a run whose first phase is injectFaults.
func runScript(options Options, injectFaults func(*simulation, *process)) (result Result) {
	s := newSimulation(options)
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case *Violation:
			if cause != endOfScript {
				result.Violation = cause
			}
		default:
			result.Violation = s.convertPanic(cause)
		}
		s.stopProcesses()
		result.Digest, result.Counts = s.network.digest, s.counts
	}()
	s.createDeployment()
	isFinished := false
	s.startProcess(func(p *process) {
		s.runPhases(p, injectFaults)
		isFinished = true
	})
	for !isFinished {
		s.runNextEvent()
	}
	return result
}

func (s *simulation) runPhases(p *process, injectFaults func(*simulation, *process)) {
	if s.options.hasDurability {
		s.declareDurablePrefix(p)
	}
	clients, consumers := s.startClients(), s.startFeedConsumers()
	injectFaults(s, p)
	s.healFaults()
	s.waitForRoles(p)
	s.injectLateDiskLosses(p)
	// The clients go on for a moment, so that the recovered sites are checked too.
	p.sleep(300 * time.Millisecond)
	for _, client := range clients {
		client.process.stop()
	}
	final := s.readFinalState(p)
	if s.faults.historyLoss == nil {
		s.checkHistory(final)
	} else {
		s.checkHistoryLoss(final)
	}
	s.checkFeeds(p, consumers, final)
	if s.options.appliesEntries {
		s.applyEntries(p, final)
	}
	for _, m := range s.machines {
		if m.instance != nil {
			m.instance.countWindowEvents()
		}
	}
}

// fail ends the run with a violation of check.
func (s *simulation) fail(check, format string, arguments ...any) {
	panic(&Violation{Check: check, Details: fmt.Sprintf(format, arguments...), Time: s.now})
}

// convertPanic must be called from a deferred function, where the stack still has the cause.
func (s *simulation) convertPanic(cause any) *Violation {
	return &Violation{Check: "panic", Details: fmt.Sprintf("%v\n%s", cause, debug.Stack()), Time: s.now}
}

func (s *simulation) newLogger() *slog.Logger {
	if s.options.Log == nil {
		return slog.New(slog.DiscardHandler)
	}
	useVirtualTime := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			return slog.String(slog.TimeKey, fmt.Sprintf("%.6f", s.now.Seconds()))
		}
		return attribute
	}
	return slog.New(slog.NewTextHandler(s.options.Log, &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: useVirtualTime}))
}

// drawChance returns true with the given probability.
func (s *simulation) drawChance(probability float64) bool {
	return probability > 0 && s.random.Float64() < probability
}

// drawDuration returns a duration in [low, high].
func (s *simulation) drawDuration(low, high time.Duration) time.Duration {
	return low + time.Duration(s.random.Int64N(int64(high-low)+1))
}

func drawElement[T any](s *simulation, elements ...T) T {
	return elements[s.random.IntN(len(elements))]
}
