package sim

import (
	"slices"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// Actors take no time, unless an overload gives their requests or batches a cost. A batch
// then delays the mailbox behind it, and the production load meter sees a busy loop.

// maxSurgeThinkTime separates the operations of a surge's client.
const maxSurgeThinkTime = 200 * time.Millisecond

var overloadKinds = []faultKind{
	{"starved workers", (*simulation).starveWorkers},
	{"slow workers", (*simulation).slowWorkers},
	{"slow gateway", (*simulation).slowGateway},
	{"capped disk", (*simulation).capDisk},
	{"hot shard", (*simulation).overloadShard},
}

// costRule makes each request that it matches occupy its loop for cost.
type costRule struct {
	matches func(*loop, wire.Message) bool
	cost    time.Duration
}

// isRequest reports whether message is part of a client's call. Followers get none,
// so a node's load falls when it sheds a leadership.
func isRequest(message wire.Message) bool {
	switch message.(type) {
	case *wire.Prepare, *wire.Query, *wire.Read, *wire.Vote, *wire.ReadResult:
		return true
	default:
		return false
	}
}

// getCost returns the time that l needs for message, which is nil for a posted function.
func (l *loop) getCost(message wire.Message) (cost time.Duration) {
	for _, rule := range l.instance.machine.sim.faults.costRules {
		if isRequest(message) && rule.matches(l, message) {
			cost += rule.cost
		}
	}
	return cost
}

// addCostRule returns the function that removes rule.
func (s *simulation) addCostRule(rule *costRule) (remove func()) {
	rules := &s.faults.costRules
	*rules = append(*rules, rule)
	return func() { *rules = slices.DeleteFunc(*rules, func(other *costRule) bool { return other == rule }) }
}

// injectFaultsUnderOverload is the usual first phase, with overloads beside the other faults.
func (s *simulation) injectFaultsUnderOverload(p *process) {
	overloads := s.startProcess(func(p *process) {
		for p.sleep(time.Second); ; p.sleep(s.drawDuration(0, 2*time.Second)) {
			s.injectFault(drawElement(s, overloadKinds...))
		}
	})
	defer overloads.stop()
	// A follower must have kept up for 2 s before it gets a leadership.
	s.scenario.faultTime += 2 * time.Second
	p.sleep(2 * time.Second)
	s.injectFaultsOf(p, s.drawFaultKinds(faultKinds))
}

// scheduleOverloadEnd calls undo after enough time for a node to shed.
func (s *simulation) scheduleOverloadEnd(undo func()) {
	s.scheduleUndoAfter(s.drawDuration(time.Second, 5*time.Second), func() {
		s.logger.Info("ending an overload")
		undo()
	})
}

// starveWorkers keeps a node busy whatever it leads, as a host that takes its cores away would.
func (s *simulation) starveWorkers() bool {
	m, delay := s.drawTarget(), drawElement(s, 3*time.Millisecond, 20*time.Millisecond, 150*time.Millisecond)
	m.logger.Info("starving the workers", "delay", delay)
	m.batchDelay += delay
	s.scheduleOverloadEnd(func() { m.batchDelay -= delay })
	return true
}

// capDisk limits the bandwidth of a log in either site, often to less than it is offered.
func (s *simulation) capDisk() bool {
	m, timePerByte := s.drawMachine(s.drawSite()), time.Second/drawElement[time.Duration](s, 2<<10, 16<<10, 128<<10)
	m.logger.Info("capping the disk", "time_per_byte", timePerByte)
	m.diskTimePerByte += timePerByte
	s.scheduleOverloadEnd(func() { m.diskTimePerByte -= timePerByte })
	return true
}

func (s *simulation) slowWorkers() bool {
	return s.slowActors(func(id actor.ID) bool { return id >= actor.FirstWorker })
}

// slowGateway makes a node shed although none of its workers is busy.
func (s *simulation) slowGateway() bool {
	return s.slowActors(func(id actor.ID) bool { return id == actor.Gateway })
}

func (s *simulation) slowActors(isSlow func(actor.ID) bool) bool {
	m, cost := s.drawTarget(), drawElement(s, 10*time.Millisecond, 30*time.Millisecond, 100*time.Millisecond)
	m.logger.Info("slowing actors", "cost", cost)
	s.scheduleOverloadEnd(s.addCostRule(&costRule{cost: cost, matches: func(l *loop, _ wire.Message) bool { return l.instance.machine == m && isSlow(l.id) }}))
	return true
}

// overloadShard offers a shard more commits than any node can serve. They come
// through one or two gateways, whose prepare windows therefore fill.
func (s *simulation) overloadShard() bool {
	key, cost := formatKey(accountPrefix, s.random.IntN(tagCount)), drawElement(s, 5*time.Millisecond, 10*time.Millisecond, 20*time.Millisecond)
	shard, site := kv.ShardOfKey(key, s.scenario.deployment.ShardCount), s.drawPrimarySite()
	gateways := []*machine{s.drawMachine(site), s.drawMachine(site)}[:1+s.random.IntN(2)]
	s.logger.Info("overloading a shard", "shard", shard, "cost", cost)
	removeRule := s.addCostRule(&costRule{cost: cost, matches: func(l *loop, message wire.Message) bool {
		return l.id >= actor.FirstWorker && wire.GetShard(message) == shard
	}})
	clients := make([]*client, drawElement(s, 60, 150, 250))
	for index := range clients {
		c := &client{sim: s, primarySite: site, fixedGateway: drawElement(s, gateways...)}
		c.process, clients[index] = s.startProcess(func(*process) { c.runSurge(key) }), c
	}
	s.scheduleOverloadEnd(func() {
		removeRule()
		for _, c := range clients {
			c.process.stop()
		}
	})
	return true
}

// drawPrimarySite returns any site if there is no primary.
func (s *simulation) drawPrimarySite() string {
	if site, isFound := s.findSite(wire.Role_ROLE_PRIMARY); isFound {
		return site
	}
	return s.drawSite()
}

// runSurge mostly adds to hotKey, which conflicts with no other Add, until the process is stopped.
func (c *client) runSurge(hotKey []byte) {
	for s := c.sim; ; {
		c.process.sleep(s.drawDuration(0, maxSurgeThinkTime))
		if s.drawChance(0.1) {
			drawElement(s, clientOperations...)(c)
			continue
		}
		request := &pb.CommitRequest{Mutations: []*pb.Mutation{{Kind: pb.Mutation_ADD, Key: hotKey, Amount: 1}}}
		if other := c.drawKeys(accountPrefix, 1)[0]; !slices.Equal(other, hotKey) {
			request.Mutations = append(request.Mutations, &pb.Mutation{Kind: pb.Mutation_ADD, Key: other, Amount: -1})
		}
		c.commit(request)
	}
}
