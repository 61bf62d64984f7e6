package gateway

import (
	"cmp"
	"slices"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/kv"
	"github.com/jinhai-freight/plimsoll/internal/wire"
)

const (
	// prepareTimeout is how long prepares are repeated before queries replace them.
	prepareTimeout = 2 * time.Second
	// queryTimeout is how long queries are repeated before the outcome is reported as unknown.
	queryTimeout = 2 * time.Second
	// resolutionLatencyFactor covers a shard's backlog for the prepare and for the decision, with a margin.
	resolutionLatencyFactor = 3
)

// transactionKey identifies a commit request (C7). Equal keys imply equal participants.
type transactionKey struct {
	id          kv.TxnID
	fingerprint kv.Fingerprint
}

// transaction collects the votes for one request. Coordinating and resolving differ
// only in the message that asks for a vote: a Prepare or a Query. Both are
// idempotent, and a vote is a replicated fact, so any number of gateways reach
// the same decision.
type transaction struct {
	transactionKey
	link         link[transaction]
	timeline     uint64
	participants []participant
	// prepareTime is when this gateway sent the prepares, if it did.
	prepareTime time.Duration
	// waiters are the calls that get the outcome.
	waiters list[Call]

	isHeld bool
	// defaultFailure is reported for an abort whose vote names no reason.
	defaultFailure wire.Failure
}

type participant struct {
	exchange
	state wire.TxnState
	vote  kv.Timestamp
	// isLate keeps the prepare back until a fresh epoch has arrived, even if the others are sent early.
	isLate bool
	// isInWindow means that the shard's prepareWindow counts this participant as pending.
	isInWindow bool
}

// outcome has either a commit timestamp or an error. Any error but OUTCOME_UNKNOWN means aborted.
type outcome struct {
	commitTimestamp kv.Timestamp
	err             *pb.Error
	// isIDInUse means that a participant has given its vote for the ID to a different request.
	isIDInUse bool
}

func (t *transaction) setParticipants(shards []kv.ShardID) {
	t.participants = make([]participant, len(shards))
	for index, shard := range shards {
		t.participants[index].shard = shard
	}
}

func (t *transaction) findParticipant(shard kv.ShardID) *participant {
	for index := range t.participants {
		if t.participants[index].shard == shard {
			return &t.participants[index]
		}
	}
	return nil
}

func (t *transaction) addWaiter(call *Call) {
	call.mayHaveCommitted = true
	t.waiters.pushBack(&call.waitLink, call)
}

// summarizeVotes returns the highest vote, and how many participants are in each state.
func (t *transaction) summarizeVotes() (highestVote kv.Timestamp, counts [wire.TxnState_TXN_STATE_FORGOTTEN + 1]int) {
	for index := range t.participants {
		highestVote = max(highestVote, t.participants[index].vote)
		counts[t.participants[index].state]++
	}
	return highestVote, counts
}

func (g *Gateway) startResolution(t *transaction, timeline uint64) {
	t.timeline = timeline
	g.transactions[t.transactionKey] = t
	g.sendQueries(t)
}

// sendQueries makes every participant that has not voted replicate a vote or a refusal.
func (g *Gateway) sendQueries(t *transaction) {
	g.querying.schedule(&t.link, t, g.env.Now())
	for index := range t.participants {
		if p := &t.participants[index]; p.state == wire.TxnState_TXN_STATE_UNKNOWN {
			g.router.startExchange(&p.exchange, &wire.Query{
				Shard: uint32(p.shard), IdHigh: t.id.High, IdLow: t.id.Low, Fingerprint: uint64(t.fingerprint), Timeline: t.timeline,
			})
		}
	}
}

func (g *Gateway) handleInDoubt(inDoubt *wire.InDoubt) {
	key := transactionKey{inDoubt.TxnID(), kv.Fingerprint(inDoubt.Fingerprint)}
	if g.transactions[key] != nil || g.isExplainedByBacklog(inDoubt) {
		return
	}
	t := &transaction{transactionKey: key}
	t.setParticipants(slices.Collect(kv.ShardList(inDoubt.Participants).All()))
	g.startResolution(t, inDoubt.Timeline)
}

// isExplainedByBacklog reports whether a live coordinator is probably still waiting for
// a busy participant. Queries would add to that one's work, and could abort the transaction.
func (g *Gateway) isExplainedByBacklog(inDoubt *wire.InDoubt) bool {
	if inDoubt.AgeWithLiveCoordinator == 0 {
		return false
	}
	for shard := range kv.ShardList(inDoubt.Participants).All() {
		if time.Duration(inDoubt.AgeWithLiveCoordinator) < resolutionLatencyFactor*g.router.routes[shard].window.latency {
			return true
		}
	}
	return false
}

func (g *Gateway) handleVote(from kv.NodeID, vote *wire.Vote) {
	t := g.transactions[transactionKey{vote.TxnID(), kv.Fingerprint(vote.Fingerprint)}]
	if t == nil || t.timeline != vote.Timeline {
		return
	}
	p := t.findParticipant(kv.ShardID(vote.Shard))
	if p == nil {
		return
	}
	switch vote.State {
	case wire.TxnState_TXN_STATE_COMMITTED:
		p.state = vote.State
		g.decide(t, outcome{commitTimestamp: kv.Timestamp(vote.Timestamp)})
	case wire.TxnState_TXN_STATE_ABORTED:
		p.state = vote.State
		failure := cmp.Or(vote.Failure, t.defaultFailure)
		g.decide(t, outcome{err: convertFailure(failure, vote.Key), isIDInUse: failure == wire.Failure_FAILURE_ID_IN_USE})
	case wire.TxnState_TXN_STATE_PREPARED, wire.TxnState_TXN_STATE_FORGOTTEN:
		p.state, p.vote = vote.State, kv.Timestamp(vote.Timestamp)
		g.stopParticipant(t, p)
		g.countVotes(t)
	default:
		g.handleMissingVote(from, t, p, vote.Failure)
	}
	g.resumeRouteWaiters(p.shard)
}

// countVotes acts once every participant is prepared or has forgotten the ID.
func (g *Gateway) countVotes(t *transaction) {
	highestVote, counts := t.summarizeVotes()
	switch {
	case counts[wire.TxnState_TXN_STATE_UNKNOWN] > 0:
		if len(g.site.GetDestroyedShards()) > 0 {
			g.maybeReportUnresolvable(t)
		}
	case counts[wire.TxnState_TXN_STATE_FORGOTTEN] > 0:
		// A commit is forgotten only after every participant has decided, so one
		// that is still undecided aborts. The client cannot be told which it was (C4).
		g.decide(t, outcome{err: newPermanentlyUnknownError("the transaction ID is older than the shards' record of outcomes")})
	case t.isHeld:
		g.stats.HeldCount.Add(1)
		g.removeTransaction(t)
	default:
		g.decide(t, outcome{commitTimestamp: highestVote})
	}
}

// maybeReportUnresolvable tells the participants if only destroyed shards could decide t.
// They stay prepared, so that every gateway reaches the same result.
func (g *Gateway) maybeReportUnresolvable(t *transaction) {
	mayAnswer := func(p participant) bool {
		return p.state == wire.TxnState_TXN_STATE_UNKNOWN && !g.site.IsDestroyed(p.shard)
	}
	if slices.ContainsFunc(t.participants, mayAnswer) {
		return
	}
	for index := range t.participants {
		if p := &t.participants[index]; p.state == wire.TxnState_TXN_STATE_PREPARED {
			g.sendDecision(t, p.shard, &wire.Decide{Unresolvable: true})
		}
	}
	g.reportOutcome(t, outcome{err: newError(pb.Error_OUTCOME_UNKNOWN, "a shard of the transaction has been destroyed")})
}

// handleMissingVote handles an answer that says nothing about the transaction.
func (g *Gateway) handleMissingVote(from kv.NodeID, t *transaction, p *participant, failure wire.Failure) {
	switch {
	case !p.isPending():
	case failure == wire.Failure_FAILURE_NOT_LEADER:
		g.invalidateRoute(p.shard, from)
	case t.link.getList() == &g.preparing.list:
		// A fenced shard refuses prepares but still answers queries.
		t.defaultFailure = failure
		g.sendQueries(t)
	default:
		g.reportOutcome(t, outcome{err: newError(pb.Error_OUTCOME_UNKNOWN, "shard %d did not report the transaction's state: %v", p.shard, failure)})
	}
}

// decide sends the decision to the participants that may be undecided, and reports it.
func (g *Gateway) decide(t *transaction, result outcome) {
	if t.link.getList() == &g.querying.list {
		g.stats.ResolutionCount.Add(1)
	} else {
		g.windowSchedule.recordLatency(g.env.Now() - t.prepareTime)
	}
	if len(t.participants) > 1 {
		decisions := make([]wire.Decide, len(t.participants))
		for index := range t.participants {
			p, decision := &t.participants[index], &decisions[index]
			if p.state == wire.TxnState_TXN_STATE_UNKNOWN || p.state == wire.TxnState_TXN_STATE_PREPARED {
				decision.CommitTimestamp = uint64(result.commitTimestamp)
				g.sendDecision(t, p.shard, decision)
			}
		}
	}
	g.reportOutcome(t, result)
}

// sendDecision completes decision with the identity of t and sends it.
func (g *Gateway) sendDecision(t *transaction, shard kv.ShardID, decision *wire.Decide) {
	decision.Shard, decision.IdHigh, decision.IdLow = uint32(shard), t.id.High, t.id.Low
	decision.Fingerprint, decision.Timeline = uint64(t.fingerprint), t.timeline
	g.router.sendToLeader(shard, decision)
}

func (g *Gateway) reportOutcome(t *transaction, result outcome) {
	if t.isHeld {
		// This transaction does not stay in doubt, so the next one is held instead.
		g.holdCount++
	}
	g.removeTransaction(t)
	t.waiters.drain(func(call *Call) { call.operation.(outcomeHandler).handleOutcome(g, call, result) })
}

func (g *Gateway) removeTransaction(t *transaction) {
	t.link.unlink()
	for index := range t.participants {
		g.stopParticipant(t, &t.participants[index])
	}
	delete(g.transactions, t.transactionKey)
}

// expireTransactions never decides (C1). Prepared participants report a
// transaction that is dropped here as wire.InDoubt again.
func (g *Gateway) expireTransactions() {
	now := g.env.Now()
	for t := g.preparing.popExpired(now); t != nil; t = g.preparing.popExpired(now) {
		g.sendQueries(t)
	}
	for t := g.querying.popExpired(now); t != nil; t = g.querying.popExpired(now) {
		index := slices.IndexFunc(t.participants, func(p participant) bool { return p.state == wire.TxnState_TXN_STATE_UNKNOWN })
		g.reportOutcome(t, outcome{err: newError(pb.Error_OUTCOME_UNKNOWN,
			"shard %d did not report the transaction's state within %v", t.participants[index].shard, queryTimeout)})
	}
}
