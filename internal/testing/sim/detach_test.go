package sim

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/server/detach"
	"github.com/jinhai-freight/plimsoll/internal/site/control"
)

// detachedSite is the deployment that `site detach` has made of some disks, and what it serves.
type detachedSite struct {
	*simulation
	plan  *detach.Plan
	final finalState
}

// copyThroughJSON passes value as the command does between machines.
func copyThroughJSON[T any](s *simulation, value T) (copied T) {
	encoded, err := json.Marshal(value)
	if err = cmp.Or(err, json.Unmarshal(encoded, &copied)); err != nil {
		s.fail("detach", "copy %T: %v", value, err)
	}
	return copied
}

func (d *disk) openForDetach() detach.Disk {
	return detach.Disk{Node: d.machine.settings.ID, Log: d.Log, Engine: d.engine.Clone()}
}

func (s *simulation) planDetachment(disks []*disk) *detach.Plan {
	previous := s.scenario.deployment
	var reports detach.Reports
	for _, d := range disks {
		report, err := detach.Inspect(d.openForDetach(), previous.ShardCount)
		if err != nil {
			s.fail("detach", "inspect node %d: %v", d.machine.settings.ID, err)
		}
		reports = append(reports, copyThroughJSON(s, report))
	}
	return copyThroughJSON(s, detach.NewPlan(reports, previous.ShardCount, s.random.Uint64()))
}

// detachDisks converts copies of disks, which are of one site, and starts them in a simulation of their own.
func (s *simulation) detachDisks(disks []*disk) *detachedSite {
	previous, site, plan := s.scenario.deployment, disks[0].machine.settings.Site, s.planDetachment(disks)
	plan.ReplicaCount = min(plan.ReplicaCount, uint32(len(disks)))
	s.logger.Info("detaching", "site", site, "plan", fmt.Sprintf("%+v", plan))
	next, listed := newSimulation(Options{Seed: s.random.Uint64(), Log: s.options.Log}), *previous
	listed.Nodes = nil
	for _, m := range s.machines {
		listed.Nodes = append(listed.Nodes, m.settings)
	}
	next.scenario = s.scenario
	next.scenario.deployment = plan.NewConfig(&listed, site, "detached")
	initialState := control.NewInitialState(next.scenario.deployment, site)
	for _, settings := range listed.Nodes {
		settings.JoinsLater = true
		next.machines = append(next.machines, newMachine(next, settings, initialState))
	}
	next.network, next.monitor, next.history = newNetwork(len(listed.Nodes)), newMonitor(), newHistory()
	for _, d := range disks {
		m, source := next.findMachineByID(d.machine.settings.ID), d.openForDetach()
		m.disk.engine = d.engine.Clone()
		source.Engine = m.disk.engine
		batch, err := plan.Convert(source, next.scenario.deployment)
		if err != nil {
			s.fail("detach", "convert node %d: %v", m.settings.ID, err)
		}
		m.disk.appendDurably(batch)
		m.settings.JoinsLater = false
	}
	for _, d := range disks {
		next.findMachineByID(d.machine.settings.ID).start()
	}
	return &detachedSite{simulation: next, plan: plan}
}

// runProcess runs the simulation until script returns, and then ends it.
func (d *detachedSite) runProcess(script func(*process)) {
	isFinished := false
	d.startProcess(func(p *process) {
		script(p)
		isFinished = true
	})
	defer d.stopProcesses()
	for !isFinished {
		d.runNextEvent()
	}
}

// readState waits until the site has its replicas and its reconciliation log, and sets final. It then checks how it answers writes, and earlier.
func (d *detachedSite) readState(p *process, earlier *pb.CommitRequest) {
	site := d.scenario.deployment.Sites[0].Name
	c := &client{sim: d.simulation, process: p, knowsMembers: true, primarySite: site}
	p.sleep(time.Second)
	d.waitUntil(p, "progress of replicas", func() error {
		if d.monitor.siteStates[site].AwaitsRedundancy {
			return fmt.Errorf("site %s has not grown to %d replicas", site, d.plan.ReplicaCount)
		}
		return d.checkReplicas(site)
	})
	d.waitUntil(p, "progress of the export", func() error { return d.checkExportFinished(p) })
	d.waitUntil(p, "progress of digests", func() (err error) {
		d.final, err = d.compareReplicas(c)
		return err
	})
	m := d.listMachines(site)[0]
	put := d.callUnrecorded(p, m, &pb.Request{Commit: &pb.CommitRequest{Mutations: []*pb.Mutation{newPut(formatKey(flagPrefix, 0), nil)}}})
	isWritable := d.plan.GetReadOnlyCause() == wire.ReadOnlyCause_READ_ONLY_NONE
	if isWritable && put.GetCommit() == nil || !isWritable && put.GetError().GetCode() != pb.Error_PERMISSION_DENIED {
		d.fail("detach", "a write got {%v} under the plan %+v", put, d.plan)
	}
	earlier = earlier.CloneVT()
	earlier.Repeatable = true
	if response := d.callUnrecorded(p, m, &pb.Request{Commit: earlier}); !response.GetError().GetPermanent() {
		d.fail("P2 outcome", "a request of the old deployment got {%v}, expected a permanently unknown outcome", response)
	}
}

// checkDetachment detaches disks. It requires that the commits for which mustSurvive holds are live or
// exported, and that a writable deployment has whole transactions and lacks none from before the reported loss.
func (s *simulation) checkDetachment(disks []*disk, mustSurvive func(*transaction) bool) *detachedSite {
	d := s.detachDisks(disks)
	earlier := s.history.transactionOrder[slices.IndexFunc(s.history.transactionOrder, func(t *transaction) bool { return len(t.request.Mutations) > 0 })]
	d.runProcess(func(p *process) { d.readState(p, earlier.request) })
	live, exported := indexVersions(d.final), s.indexEntriesByKey(d.final)
	for _, t := range s.history.transactionOrder {
		s.checkDetachedOutcome(t, d.plan, live, exported, mustSurvive(t))
	}
	return d
}

func (s *simulation) indexEntriesByKey(final finalState) map[string]*pb.LostTransaction {
	entries := map[string]*pb.LostTransaction{}
	for _, entry := range s.decodeEntries(final) {
		for _, mutation := range entry.Mutations {
			entries[string(mutation.Key)] = entry
		}
	}
	return entries
}

func (s *simulation) checkDetachedOutcome(t *transaction, plan *detach.Plan, live map[string]kv.Timestamp, exported map[string]*pb.LostTransaction, mustSurvive bool) {
	markers, liveCount := listMarkers(t), 0
	for _, key := range markers {
		version, entry := live[key], exported[key]
		switch {
		case version != 0 && entry != nil && entry.Complete:
			s.fail("P8 export", "the marker %q is live at %v, and in the entry {%v}", key, version, entry)
		case version != 0:
			liveCount++
		case entry == nil && t.isAcknowledged && mustSurvive:
			s.fail("P8 export", "transaction %v committed at %v, and its marker %q is neither live nor exported under %+v", t.id, t.commitTimestamp, key, plan)
		}
		isShownCommitted := version != 0 && plan.CutObstacle == "" || entry.GetComplete() && !entry.OutcomeUnknown
		if isShownCommitted && t.abortReason != nil && isShardVerdict(t.abortReason) && s.faults.historyLoss == nil {
			s.fail("P2 outcome", "transaction %v got {%v}, and the detached site shows it committed", t.id, t.abortReason)
		}
	}
	if plan.CutObstacle == "" && liveCount != 0 && liveCount != len(markers) {
		s.fail("P2 atomicity", "%d of the %d markers of transaction %v are live under %+v", liveCount, len(markers), t.id, plan)
	}
	if t.isAcknowledged && liveCount < len(markers) && len(s.monitor.timelineOrder) == 1 &&
		wallClockStart.Add(t.acknowledgeClock).UnixNano() < plan.LossWallTime && !s.faults.hasClockJumped[east] {
		s.fail("P7 loss window", "transaction %v committed at %v and is not live, but precedes the reported loss of %+v", t.id, t.commitTimestamp, plan)
	}
}

// detachKind brings a site into a state, and checks its detachment.
type detachKind struct {
	name   string
	script func(*simulation, *process) *detach.Plan
	// mayBeWritable and mayBeReadOnly are the results of which the seeds must have exactly these.
	mayBeWritable, mayBeReadOnly bool
}

func isAnyTransaction(*transaction) bool { return true }

func isNoTransaction(*transaction) bool { return false }

// runWithTransientFaults returns amid the faults.
func (s *simulation) runWithTransientFaults(p *process) {
	s.runWithCheckpoints(p)
	s.scenario.faultTime += s.now
	s.startProcess(func(p *process) { s.injectFaultsOf(p, s.drawFaultKinds(transientFaultKinds)) })
	p.sleep(s.drawDuration(0, 3*time.Second))
}

// drawSurvivors returns copies of the disks of at least one machine of site.
func (s *simulation) drawSurvivors(p *process, site string) []*disk {
	kept := s.drawMachine(site)
	return s.copyDisks(p, slices.DeleteFunc(s.listMachines(site), func(m *machine) bool { return m != kept && s.drawChance(0.8) }), false)
}

// copyAtDifferentTimes returns a copy of each disk of the primary.
func (s *simulation) copyAtDifferentTimes(p *process) (disks []*disk) {
	for _, m := range s.listMachines(east) {
		disks = append(disks, m.disk.clone())
		s.runWithCheckpoints(p)
	}
	return disks
}

var detachKinds = []detachKind{
	{"all disks of the primary", func(s *simulation, p *process) *detach.Plan {
		s.runWithTransientFaults(p)
		return s.checkDetachment(s.copyDisks(p, s.listMachines(east), false), isAnyTransaction).plan
	}, true, false},
	{"some disks of the primary", func(s *simulation, p *process) *detach.Plan {
		s.runWithTransientFaults(p)
		plan := s.checkDetachment(s.drawSurvivors(p, east), isNoTransaction).plan
		// Only 4% of the draws give a read-only deployment, so every fourth seed also detaches the disks that lack shard 0.
		machines := slices.DeleteFunc(s.listMembers(east), func(m *machine) bool {
			_, hasReplica := m.disk.GetGroup(0)
			return hasReplica
		})
		if s.options.Seed%4 != 0 || len(machines) == 0 {
			return plan
		}
		return s.checkDetachment(s.copyDisks(p, machines, false), isNoTransaction).plan
	}, true, true},
	{"all disks of the standby", func(s *simulation, p *process) *detach.Plan {
		s.runWithCheckpoints(p)
		cut := s.monitor.timelineOrder[0].cut
		return s.checkDetachment(s.copyDisks(p, s.listMachines(west), false), func(t *transaction) bool { return t.commitTimestamp <= cut }).plan
	}, true, false},
	{"some disks of either site amid all faults", func(s *simulation, p *process) *detach.Plan {
		s.scenario.faultTime += s.now
		s.injectFaults(p)
		return s.checkDetachment(s.drawSurvivors(p, s.drawSite()), isNoTransaction).plan
	}, true, true},
	{"restored disks of different ages", func(s *simulation, p *process) *detach.Plan {
		machines, backups := s.listMachines(east), s.copyAtDifferentTimes(p)
		s.dropMessages(isBetweenSites)
		s.stopPrimary(p, false)
		s.restoreSite(p, machines, backups)
		p.sleep(s.drawDuration(0, 4*time.Second))
		return s.checkDetachment(s.drawSurvivors(p, east), isNoTransaction).plan
	}, true, true},
	{"shards that have continued from different ages", func(s *simulation, p *process) *detach.Plan {
		machines := s.listMachines(east)
		s.runRequest(p, machines[0], &pb.ProcedureRequest{Kind: pb.ProcedureKind_SET_REPLICA_COUNT, ReplicaCount: 1})
		p.sleep(time.Second)
		backups := s.copyAtDifferentTimes(p)
		healLink := s.dropMessages(isBetweenSites)
		loss := s.stopPrimary(p, false)
		startFromBackups(machines, diskRolledBack, backups)
		s.repeatProcedure(p, east, &pb.ProcedureRequest{Kind: pb.ProcedureKind_SUSPEND_STANDBY}, func(state *wire.SiteState) bool { return !state.IsLimitEnforced() })
		s.runWithCheckpoints(p)
		healLink()
		s.requireFence(p)
		p.sleep(time.Second)
		return s.checkDetachment(s.copyDisks(p, machines, false), func(t *transaction) bool { return !loss.isEarlier(t) }).plan
	}, true, true},
}

func TestDetachedSites(t *testing.T) {
	t.Parallel()
	root := t
	for _, kind := range detachKinds {
		t.Run(kind.name, func(t *testing.T) {
			t.Parallel()
			var mutex sync.Mutex
			counts := map[bool]int{}
			checkSeed := func(seed int) error {
				return checkScript(Options{Seed: uint64(seed), standbyShapes: []siteShape{{1, 1}, {2, 1}, {3, 3}}}, func(s *simulation, p *process) {
					p.sleep(2 * time.Second)
					plan := kind.script(s, p)
					mutex.Lock()
					defer mutex.Unlock()
					counts[plan.CutObstacle == ""]++
					panic(endOfScript)
				})
			}
			lacksResult := func() bool {
				return kind.mayBeWritable && counts[true] == 0 || kind.mayBeReadOnly && counts[false] == 0
			}
			t.Cleanup(func() {
				for seed := *detachSeedCount; seed < maxSeedCountFactor**detachSeedCount && lacksResult() && !root.Failed(); seed++ {
					assert.NoError(t, checkSeed(seed), "seed %d", seed)
				}
				t.Logf("%d writable and %d read-only deployments", counts[true], counts[false])
				assert.Equal(t, []bool{kind.mayBeWritable, kind.mayBeReadOnly}, []bool{counts[true] > 0, counts[false] > 0})
			})
			for seed := range *detachSeedCount {
				t.Run(fmt.Sprint(seed), func(t *testing.T) {
					t.Parallel()
					if root.Failed() && *maxFailures == 1 {
						t.Skip("-max-failures is reached")
					}
					require.NoError(t, checkSeed(seed))
				})
			}
		})
	}
}

// detachSeedCount is separate from -seeds, because TestDetachedSites runs the seeds of its kinds in no fixed order.
var detachSeedCount = flag.Int("detach-seeds", 24, "number of seeds for each kind of TestDetachedSites")
