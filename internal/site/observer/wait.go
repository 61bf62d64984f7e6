package observer

import (
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

// maxContactCount bounds the queries that other nodes' messages cause in one timing.ObserverRequestInterval.
const maxContactCount = 16

// startWait is the state of a Gate that is closed.
type startWait struct {
	// startedAt is the time of the first event, which follows the replay of the log.
	startedAt                             time.Duration
	answers                               tally
	isOverridden, hasWarned, isRestarting bool
	// stepStartedAt is when the node began to sync its start count or, once that is durable, to register it.
	stepStartedAt time.Duration
	// replyTimes has the last answer of each node to a query.
	replyTimes map[kv.NodeID]time.Duration
	// waitingPeers has those of the site's nodes whose last answer has a stamp and says that they wait too.
	waitingPeers map[kv.NodeID]time.Duration
	// routeIndex selects the next intermediate.
	routeIndex int
}

func (g *Gate) ensureStarted() {
	if g.wait == nil || g.state != nil {
		return
	}
	g.wait.startedAt = g.env.Now()
	state := g.config.GetStoredState()
	if g.isUnstamped() && g.isMigrated(state) {
		g.record.StartCount = firstStartCount
		g.recordFoundStamp()
	}
	if g.isUnstamped() {
		g.wait = nil
		g.isOpen.Store(true)
	} else {
		g.publishState(state)
	}
}

// publishState gives the host the addresses in state, until the agent does.
func (g *Gate) publishState(state *wire.SiteState) {
	g.setState(state)
	if !g.MayRun() {
		g.env.Send(g.config.Self, state)
	}
}

func (g *Gate) hasTimedOut() bool { return g.env.Now()-g.wait.startedAt >= timing.ObserverReplyTimeout }

// isVouchedFor is false until the answers to the queries suffice. The registration follows.
func (g *Gate) isVouchedFor() bool { return g.record.UnvouchedPosition == 0 }

// sendQueries includes the observers that have answered, because they may have opened their own gates since.
func (g *Gate) sendQueries() {
	if g.wait == nil {
		return
	}
	g.maybeLogWait()
	g.wait.routeIndex++
	nodes := g.observers.listNodes()
	if g.lacksOnlyExternalVote() {
		nodes = slices.Concat(g.listPossiblePeers(), g.observers.external)
	}
	for _, node := range nodes {
		g.sendQuery(node)
	}
}

func (g *Gate) sendQuery(node kv.NodeID) {
	waiting := g.describeWait()
	g.sendRequest(node, &wire.ObserverRequest{
		Step: wire.ObserverRequest_QUERY, Nonce: g.nonce, Site: g.state.Site, StateVersion: g.state.Version,
		UptimeMs: uint64(g.env.Now().Milliseconds()), AwaitedObservers: waiting.AwaitedObservers, AwaitedDisks: waiting.AwaitedDisks,
	})
}

// recordContact queries any node that is heard from. The observers on the disk may all have been removed since.
func (g *Gate) recordContact(node kv.NodeID) {
	if g.wait != nil && len(g.contacts) < maxContactCount && !slices.Contains(g.contacts, node) {
		g.contacts = append(g.contacts, node)
		g.sendQuery(node)
	}
}

func (g *Gate) receiveQueryReply(from kv.NodeID, reply *wire.ObserverReply) {
	if reply.State.GetSite() == g.state.Site && reply.State.Version > g.state.Version {
		g.publishState(reply.State)
		g.maybeMarkMissedRecovery()
	}
	w, isExternal := g.wait, from == kv.WitnessNode || reply.Site != "" && reply.Site != g.state.Site
	w.isOverridden = w.isOverridden || reply.IsOverridden
	if isExternal && from != kv.WitnessNode && g.state.FindMember(uint32(from)) == nil {
		w.answers.hasUnknownRemoteAnswer = true
	}
	w.replyTimes[from] = g.env.Now()
	if from == g.observers.tieBreaker {
		w.answers.hasTieBreakerRestarted = !reply.HasLiveStamp
	}
	if reply.Stamp != nil && !reply.IsRunning && !isExternal {
		w.waitingPeers[from] = g.env.Now()
	} else {
		g.removeWaitingPeer(from)
	}
	switch {
	case reply.Stamp == nil && g.foundStamp.StartCount != firstStartCount:
		w.answers.recordVote(from, abstention)
	case reply.IsRunning || isExternal:
		w.answers.recordVote(from, approval)
	default:
		w.answers.recordVote(from, weakApproval)
	}
}

func (g *Gate) maybeMarkMissedRecovery() {
	if marks := g.config.MarkMissedRecovery(g.state); len(marks) > 0 {
		g.wait.isRestarting = true
		g.log.Append(wal.Batch{Metadata: marks}, func() { g.env.Post(func() { g.env.Fail(ErrRestartNeeded) }) })
	}
}

func (g *Gate) advanceWait() {
	// An override gives up the silent observers, but not the answers that are on their way.
	isOverridden := g.wait.isOverridden && g.hasTimedOut()
	switch {
	case g.wait.isRestarting:
	case !g.isVouchedFor():
		if isOverridden || g.wait.answers.hasQuorum(g.observers, g.hasTimedOut()) {
			g.raiseStartCount(0)
			g.vouchedStartCount, g.wait.stepStartedAt = g.record.StartCount, g.env.Now()
		} else {
			g.maybeRunUnvouched()
		}
	case g.stamp != nil && (isOverridden || g.registrations.hasQuorum(g.listRegistrars(), true)):
		g.open()
		return
	}
	g.updateUnvouchedPeers()
}

func (g *Gate) open() {
	g.env.Logger().Info("the wait for the observers has ended", "duration", g.env.Now()-g.wait.startedAt, "is_overridden", g.wait.isOverridden)
	g.wait, g.wasOverridden = nil, g.wasOverridden || g.wait.isOverridden
	g.isOpen.Store(true)
}

// listRegistrars returns the observers that count in the registration. An
// external vote that has abstained is left out, because its known observers may be gone.
func (g *Gate) listRegistrars() observerSet {
	if g.wait.answers.getExternalVote(g.observers, true) == abstention {
		return observerSet{local: g.observers.local, tieBreaker: g.observers.tieBreaker}
	}
	return g.observers
}

// Override ends the wait of this node, and of the site's other waiting nodes that it reaches.
// The operator states that the silent observers remember nothing later.
func (g *Gate) Override() {
	g.overriddenAt = max(g.env.Now(), 1)
	if g.wait != nil {
		g.wait.isOverridden = true
	}
}

// isOverrideAddressedTo is false for a process that has started since, because its disk may have been reverted since.
func (g *Gate) isOverrideAddressedTo(query *wire.ObserverRequest) bool {
	age := g.env.Now() - g.overriddenAt
	return g.overriddenAt != 0 && age < timing.StartOverrideLifetime && uint64(age.Milliseconds()) < query.UptimeMs
}

// GiveUpNodes stops waiting for nodes, whose disks an operator has declared lost.
func (g *Gate) GiveUpNodes(nodes []uint32) {
	if g.wait == nil {
		return
	}
	for _, node := range nodes {
		g.wasOverridden = true
		g.wait.answers.recordVote(kv.NodeID(node), abstention)
		g.registrations.recordVote(kv.NodeID(node), abstention)
	}
}

// WasOverridden reports whether an operator has shortened the wait of this process.
func (g *Gate) WasOverridden() bool { return g.wasOverridden }
