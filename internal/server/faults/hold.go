package faults

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

const (
	// holdDuration is how long participants leave a held prepare in doubt while its coordinator is alive.
	holdDuration = 8 * time.Second
	// After responseDelay, the caller of a held commit is told that its outcome is unknown.
	responseDelay = 10 * time.Second
)

// CommitHolder implements Set.HeldCommitCount from outside the commit protocol. As the
// gateway's actor.Env, it marks the prepares of a held commit and drops its decisions.
// On a participant's node, it drops the reports that would start the resolution.
type CommitHolder struct {
	actor.Env
	// HeldCount counts the held commits that every participant has prepared.
	HeldCount atomic.Uint64

	remainingCount int
	// undecided has the time until which each marked transaction's decisions are dropped.
	undecided map[kv.TxnID]time.Duration
	// dropped is the last decision that was dropped for the current message. Its response follows it directly.
	dropped  *wire.Decide
	withheld []withheldResponse

	// prepared has the time until which each marked prepare of this node's workers stays in doubt.
	mutex    sync.Mutex
	prepared map[kv.TxnID]time.Duration
}

type withheldResponse struct {
	deadline time.Duration
	id       uint64
	reply    func(*pb.Response)
}

// NewCommitHolder wraps env, the gateway's environment. It holds nothing until SetFaults.
func NewCommitHolder(env actor.Env) *CommitHolder {
	return &CommitHolder{Env: env, undecided: map[kv.TxnID]time.Duration{}, prepared: map[kv.TxnID]time.Duration{}}
}

// SetFaults replaces the number of commits to hold. Any goroutine may call it.
func (h *CommitHolder) SetFaults(set Set) { h.Post(func() { h.remainingCount = set.HeldCommitCount }) }

// Send implements actor.Env.
func (h *CommitHolder) Send(to kv.NodeID, message wire.Message) {
	switch request := message.(type) {
	case *wire.Prepare:
		if len(request.Participants) > 0 && h.selectTransaction(request.TxnID()) {
			marked := request.CloneVT()
			marked.Hold, message = true, marked
		}
	case *wire.Decide:
		if h.dropDecision(request) {
			return
		}
	}
	h.Env.Send(to, message)
}

func (h *CommitHolder) selectTransaction(id kv.TxnID) (isHeld bool) {
	if _, isHeld = h.undecided[id]; !isHeld && h.remainingCount > 0 {
		h.remainingCount--
		h.undecided[id], isHeld = h.Now()+holdDuration, true
	}
	return isHeld
}

func (h *CommitHolder) dropDecision(decision *wire.Decide) bool {
	id := decision.TxnID()
	if _, isHeld := h.undecided[id]; isHeld {
		delete(h.undecided, id)
		if decision.CommitTimestamp == 0 {
			// This transaction does not stay in doubt, so the next one is held instead.
			h.remainingCount++
			return false
		}
		h.dropped = decision
		h.HeldCount.Add(1)
	}
	return h.dropped != nil && h.dropped.TxnID() == id
}

// FilterResponses returns reply, except that it withholds the acknowledgments of held commits.
// The result runs on the gateway's loop.
func (h *CommitHolder) FilterResponses(reply func(*pb.Response)) func(*pb.Response) {
	return func(response *pb.Response) {
		if h.dropped != nil && response.Commit.GetCommitTimestamp() == h.dropped.CommitTimestamp {
			h.withheld = append(h.withheld, withheldResponse{h.Now() + responseDelay, response.Id, reply})
			return
		}
		reply(response)
	}
}

// recordPrepare runs on the loop of a worker that has received a marked prepare.
func (h *CommitHolder) recordPrepare(id kv.TxnID, now time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.prepared[id] = now + holdDuration
}

func (h *CommitHolder) keepsInDoubt(report *wire.InDoubt) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return report.AgeWithLiveCoordinator != 0 && h.Now() < h.prepared[report.TxnID()]
}

func (h *CommitHolder) expireEntries() {
	for ; len(h.withheld) > 0 && h.withheld[0].deadline <= h.Now(); h.withheld = h.withheld[1:] {
		failure := &pb.Error{Code: pb.Error_OUTCOME_UNKNOWN, Message: "fault injection has held the commit"}
		h.withheld[0].reply(&pb.Response{Id: h.withheld[0].id, Error: failure})
	}
	isExpired := func(_ kv.TxnID, deadline time.Duration) bool { return deadline <= h.Now() }
	maps.DeleteFunc(h.undecided, isExpired)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	maps.DeleteFunc(h.prepared, isExpired)
}

// WrapGateway returns the actor to run in place of gateway, whose environment is h.
func (h *CommitHolder) WrapGateway(gateway actor.Actor) actor.Actor {
	return &holdingGateway{Actor: gateway, holder: h}
}

type holdingGateway struct {
	actor.Actor
	holder     *CommitHolder
	nextExpiry time.Duration
}

func (g *holdingGateway) Receive(from kv.NodeID, message wire.Message) {
	if report, isReport := message.(*wire.InDoubt); isReport && g.holder.keepsInDoubt(report) {
		return
	}
	g.Actor.Receive(from, message)
	g.holder.dropped = nil
}

func (g *holdingGateway) Tick() {
	if now := g.holder.Now(); now >= g.nextExpiry {
		g.nextExpiry = now + time.Second
		g.holder.expireEntries()
	}
	g.Actor.Tick()
}
