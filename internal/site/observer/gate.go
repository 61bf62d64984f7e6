// Package observer detects a disk that was reverted in place, before its node votes or answers.
//
// A node reports the stamp of its disk, a start count and a durable log position, to a bounded set of
// observers. At a start it asks them for the latest stamp that they remember. If one is later than the disk's,
// the node restarts as restored. If a majority vouches for the disk, the node registers its next start count, and runs.
//
// Invariants:
//   - A reported stamp is durable, so a crash never looks like a revert.
//   - Writes before the verdict do not count, so a second restart hides no revert.
//   - A node runs only once a majority has synced its start count, unless an operator overrides the wait.
//     After a clean stop, one observer that the disk names can be that majority (stop.go).
//   - A complete site that lacks only the external vote runs in isolation, and serves nobody (unvouched.go).
//   - An empty, initialized or restored disk does not wait. Its replicas distrust it (package recovery).
package observer

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

// ErrReverted stops a node whose disk or memory is older than an observer remembers.
// The host must mark the disk as restored, and start the node again.
var ErrReverted = errors.New("the node has been reverted to an earlier state")

// ErrRestartNeeded stops a node that has stored a reason to distrust its disk after its replicas were opened. The host must start it again.
var ErrRestartNeeded = errors.New("the site has been recovered without this node")

// Config holds a Gate's settings. Its functions run on the Gate's loop.
type Config struct {
	Self kv.NodeID
	// ConfiguredNodes are the site's nodes in the configuration file.
	ConfiguredNodes []kv.NodeID
	// GetStoredState returns the site's state as the disk has it.
	GetStoredState func() *wire.SiteState
	// MarkMissedRecovery takes a newer state from an observer. If it returns any metadata, the Gate syncs that and stops the node.
	MarkMissedRecovery func(*wire.SiteState) []wal.Metadata
}

// Gate is a node's part in the protocol, both as the observed and as an observer. It
// shares the loop of the control agent. The node's other actors must not run until MayRun.
type Gate struct {
	env    actor.Env
	log    wal.Log
	config Config
	nonce  uint64
	isOpen atomic.Bool
	// unvouchedPeers is nil unless the node has run unvouched. The slice is replaced, never modified.
	unvouchedPeers atomic.Pointer[[]kv.NodeID]

	// state is nil until the first event and, on an empty disk, until a peer has sent it.
	state     *wire.SiteState
	observers observerSet
	// record may be ahead of the disk.
	record *wire.StartRecord
	// wait is nil once the Gate is open.
	wait *startWait
	// contacts have been queried since the last regular requests, because they sent a message.
	contacts []kv.NodeID
	// foundStamp is the one that the observers are asked to vouch for, or nil.
	foundStamp *wire.DiskStamp
	// localFoundStamp takes its position for the nodes of the site. It is later if the disk has run unvouched.
	localFoundStamp *wire.DiskStamp
	// tieBreaker is the observer that the disk's last clean stop has named, or zero.
	tieBreaker kv.NodeID
	// peerHealth has an element for each local observer whose connection works.
	peerHealth map[kv.NodeID]peerHealth
	// stampSenders have sent this process a stamp.
	stampSenders map[kv.NodeID]bool
	// vouchedStartCount is the start count that has followed foundStamp.
	vouchedStartCount uint64
	// stamp is the latest that the node reports. It is nil until the start count of this process is durable.
	stamp *wire.DiskStamp
	// registrations has the observers that have synced a stamp of this process.
	registrations tally
	// otherWriteCount is the log position of stamp, without the writes of table.
	otherWriteCount          uint64
	nextRequest, nextRefresh time.Duration

	table loggedTable
	// overriddenAt is zero unless an operator has used the override on this node.
	overriddenAt  time.Duration
	wasOverridden bool
	peerWaits     map[kv.NodeID]peerWait
}

var _ actor.Actor = (*Gate)(nil)

// NewGate restores a Gate from log. It must precede every other write of the process.
func NewGate(env actor.Env, log wal.Log, config Config) (*Gate, error) {
	record, stamps := &wire.StartRecord{}, &wire.ObservedStamps{}
	if err := errors.Join(loadMetadata(log, recordKey, record), loadMetadata(log, tableKey, stamps)); err != nil {
		return nil, err
	}
	g := &Gate{
		env: env, log: log, config: config, nonce: env.Random(), record: record, registrations: newTally(),
		table: loggedTable{Table: NewTable(stamps), env: env, log: log}, peerWaits: map[kv.NodeID]peerWait{},
		tieBreaker: kv.NodeID(record.TieBreaker), peerHealth: map[kv.NodeID]peerHealth{}, stampSenders: map[kv.NodeID]bool{},
	}
	if record.IsRestored {
		g.isOpen.Store(true)
		return g, nil
	}
	g.wait = &startWait{answers: newTally(), waitingPeers: map[kv.NodeID]time.Duration{}, replyTimes: map[kv.NodeID]time.Duration{}}
	if !g.isUnstamped() {
		g.recordFoundStamp()
	}
	return g, nil
}

func (g *Gate) recordFoundStamp() {
	// A reverted node writes while it waits, and restarts. Its log position may then have passed the remembered one.
	switch record, position := g.record, max(g.log.GetStats().Position, 1); {
	case record.UnvouchedPosition == 0:
		record.UnvouchedPosition = position
		g.saveRecord(func() {})
	case record.HasRunUnvouched:
		record.HasRunUnvouched, record.LocalUnvouchedPosition = false, position
		g.saveRecord(func() {})
	}
	g.foundStamp = &wire.DiskStamp{StartCount: g.record.StartCount, LogPosition: g.record.UnvouchedPosition}
	g.localFoundStamp = &wire.DiskStamp{StartCount: g.record.StartCount, LogPosition: max(g.record.UnvouchedPosition, g.record.LocalUnvouchedPosition)}
}

// IsOpen reports whether the wait has ended. Any goroutine may call it.
func (g *Gate) IsOpen() bool { return g.isOpen.Load() }

// Receive implements actor.Actor.
func (g *Gate) Receive(from kv.NodeID, message wire.Message) {
	g.ensureStarted()
	switch message := message.(type) {
	case *wire.SiteState:
		g.setState(message)
	case *wire.ObserverRequest:
		g.answerRequest(from, message)
		g.recordContact(from)
	case *wire.ObserverReply:
		if message.Nonce == g.nonce && !g.state.IsReplaced(from) {
			g.receiveReply(from, message)
		}
	case *wire.Heartbeat:
		g.receiveHeartbeat(from, message)
		g.recordContact(from)
	case *wire.ConnectionLost:
		delete(g.peerHealth, kv.NodeID(message.Node))
	case *wire.SiteUpdate, *wire.CrossSiteHeartbeat:
		g.recordContact(from)
	}
}

func (g *Gate) receiveHeartbeat(from kv.NodeID, heartbeat *wire.Heartbeat) {
	if slices.Contains(g.observers.local, from) {
		g.peerHealth[from] = peerHealth{g.env.Now(), heartbeat.Draining}
	}
	if !heartbeat.IsUnvouched {
		delete(g.peerWaits, from)
		g.removeWaitingPeer(from)
	}
}

// Tick implements actor.Actor.
func (g *Gate) Tick() {}

// Flush implements actor.Actor.
func (g *Gate) Flush() {
	g.ensureStarted()
	if g.wait != nil {
		g.advanceWait()
	}
	if now := g.env.Now(); now >= g.nextRequest {
		g.nextRequest = now.Truncate(timing.ObserverRequestInterval) + timing.ObserverRequestInterval
		g.contacts = nil
		g.sendQueries()
		g.sendStamp()
	}
	g.table.maybeStartWrite()
}

func (g *Gate) setState(state *wire.SiteState) {
	if state.Version < g.state.GetVersion() {
		return
	}
	g.state = state
	previous := g.record.Observers
	g.observers = selectObservers(g.config.Self, state, previous)
	if slices.Contains(g.observers.local, g.tieBreaker) {
		g.observers.tieBreaker = g.tieBreaker
	}
	g.record.Observers = encodeNodes(g.observers.listNodes())
	if g.isUnstamped() {
		g.raiseStartCount(0)
	} else if !slices.Equal(previous, g.record.Observers) {
		g.saveRecord(func() {})
	}
}

func (g *Gate) saveRecord(done func()) { saveMetadata(g.env, g.log, recordKey, g.record, done) }

func (g *Gate) answerRequest(from kv.NodeID, request *wire.ObserverRequest) {
	if request.Stamp != nil {
		g.stampSenders[from] = true
	}
	reply, mustSync := g.table.HandleRequest(from, request)
	if reply == nil {
		return
	}
	if request.Step == wire.ObserverRequest_QUERY && g.state != nil {
		reply.Site, reply.IsRunning, reply.HasLiveStamp = g.state.Site, g.IsOpen(), g.stampSenders[from]
		if request.Site == g.state.Site {
			g.peerWaits[from] = peerWait{request.AwaitedObservers, request.AwaitedDisks, g.env.Now() + timing.NodeSilenceTimeout}
			reply.IsOverridden = g.isOverrideAddressedTo(request)
			if g.state.Version > request.StateVersion {
				reply.State = g.state
			}
		}
	}
	envelope := g.routeMessage(from, kv.NodeID(request.Intermediate), reply)
	if mustSync {
		// The registration lets the sender open its Gate.
		g.removeWaitingPeer(from)
		g.table.sendWhenSynced(from, envelope)
	} else {
		g.env.Send(envelope.To, envelope.Message)
	}
}

func (g *Gate) receiveReply(from kv.NodeID, reply *wire.ObserverReply) {
	if reply.Step != wire.ObserverRequest_QUERY {
		g.receiveStampReply(from, reply)
	} else if own := g.selectComparedStamp(reply); g.provesRevert(reply.Stamp, own) {
		g.failAsReverted(from, reply.Stamp, own)
	} else if g.wait != nil {
		g.receiveQueryReply(from, reply)
	}
}

// selectComparedStamp returns the latest stamp that the sender of reply can have got from this disk before its registration, or nil.
func (g *Gate) selectComparedStamp(reply *wire.ObserverReply) *wire.DiskStamp {
	switch {
	case reply.Site == "" || reply.Site != g.state.GetSite():
		return g.foundStamp
	case g.unvouchedPeers.Load() != nil:
		return &wire.DiskStamp{StartCount: g.foundStamp.StartCount, LogPosition: g.log.GetStats().Position}
	default:
		return g.localFoundStamp
	}
}

// provesRevert takes the answer to a query, which may arrive after the quorum. Only an override gives that answer up.
func (g *Gate) provesRevert(remembered, own *wire.DiskStamp) bool {
	isOfThisProcess := g.isVouchedFor() && remembered.GetStartCount() >= g.vouchedStartCount
	return own != nil && remembered.IsAfter(own) && !isOfThisProcess && (g.wait != nil || !g.wasOverridden)
}

func (g *Gate) failAsReverted(observer kv.NodeID, remembered, own *wire.DiskStamp) {
	g.env.Fail(fmt.Errorf("%w: observer %d remembers start %d at log position %d, and the node has start %d at position %d",
		ErrReverted, observer, remembered.StartCount, remembered.LogPosition, own.StartCount, own.LogPosition))
}
