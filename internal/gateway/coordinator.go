package gateway

import (
	"slices"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// resolutionLatencyFactor covers a shard's backlog for the prepare and for the decision, with a margin.
const resolutionLatencyFactor = 3

// coordinator runs two-phase commit: it collects the votes of transactions and sends
// their decisions. Its owner takes the outcomes from finished after each event.
type coordinator struct {
	env    actor.Env
	router *router
	stats  *Stats
	site   *wire.SiteState
	// peerVersion is the highest of wire.StateOutdated. It expires, because the only peer with that state may die.
	peerVersion       uint64
	peerVersionExpiry time.Duration

	transactions transactionTable
	// Every element of transactions is in querying if that is its phase, and otherwise in preparing.
	preparing, querying timeoutQueue[transaction]
	// awaitingEpoch has the unfinished transactions that entered phaseAwaitingEpoch, in the order of their fetches.
	awaitingEpoch list[transaction]
	finished      list[transaction]
}

func newCoordinator(env actor.Env, router *router, stats *Stats) *coordinator {
	return &coordinator{
		env: env, router: router, stats: stats,
		preparing: timeoutQueue[transaction]{timeout: timing.PrepareTimeout},
		querying:  timeoutQueue[transaction]{timeout: timing.QueryTimeout},
	}
}

// findTransaction returns nil unless the request with key is in progress.
func (c *coordinator) findTransaction(key transactionKey) *transaction {
	return c.transactions.find(key)
}

// startCommit sends prepares, which is parallel to t.participants. Unless
// lateFetch is zero, those of the late participants wait for that fetch.
func (c *coordinator) startCommit(t *transaction, prepares []wire.Prepare, lateFetch fetchNumber) {
	t.phase, t.timeline, t.prepareTime = phasePreparing, c.site.GetMode().GetTimeline(), c.env.Now()
	if lateFetch != 0 {
		t.phase, t.fetch = phaseAwaitingEpoch, lateFetch
		c.awaitingEpoch.pushBack(&t.epochLink, t)
	}
	c.transactions.add(t)
	c.preparing.schedule(&t.link, t, c.env.Now())
	participants, continuation := t.encodeParticipants(), wire.GetLastContinuation(c.site.GetTimelines()).GetId()
	for index := range prepares {
		p, prepare := &t.participants[index], &prepares[index]
		prepare.IdHigh, prepare.IdLow, prepare.Fingerprint = t.id.High, t.id.Low, uint64(t.fingerprint)
		prepare.Timeline, prepare.Continuation, prepare.Participants = t.timeline, continuation, participants
		p.hasReads = len(prepare.ReadKeys)+len(prepare.ReadRanges) > 0
		c.router.routes[p.shard].window.pendingCount++
		p.message, p.isInWindow, p.isLarge = prepare, true, len(prepare.Mutations)+measureRanges(prepare.ReadRanges) > minLargePrepareBytes
		p.sendDeadline = t.prepareTime + timing.PrepareTimeout
		if t.phase == phasePreparing || !p.isLate {
			c.router.startExchange(&p.exchange, prepare)
		}
	}
}

// sendLatePrepares continues the transactions that wait for a fetch up to served, whose result is epoch.
func (c *coordinator) sendLatePrepares(served fetchNumber, epoch kv.Epoch) {
	for c.awaitingEpoch.Len() > 0 && c.awaitingEpoch.peekFront().fetch <= served {
		c.prefetchAwaitingEpoch()
		if t := c.awaitingEpoch.popFront(); t.phase == phaseAwaitingEpoch {
			t.phase = phasePreparing
			for index := range t.participants {
				if p := &t.participants[index]; p.isLate && p.state == wire.TxnState_TXN_STATE_UNKNOWN {
					prepare := p.message.(*wire.Prepare)
					prepare.StartTimestamp = uint64(epoch.Timestamp())
					c.router.startExchange(&p.exchange, prepare)
				}
			}
		}
	}
}

func (c *coordinator) startResolution(t *transaction, timeline uint64) {
	t.timeline = timeline
	c.transactions.add(t)
	c.sendQueries(t)
}

func (c *coordinator) sendQueries(t *transaction) {
	if t.failure != nil {
		// The transaction has aborted, and no query could show that the failure is final.
		c.abort(t, t.defaultFailure, nil)
		return
	}
	t.phase = phaseQuerying
	c.querying.schedule(&t.link, t, c.env.Now())
	for index := range t.participants {
		if p := &t.participants[index]; p.state == wire.TxnState_TXN_STATE_UNKNOWN {
			p.sendDeadline = 0
			c.router.startExchange(&p.exchange, &wire.Query{
				Shard: uint32(p.shard), IdHigh: t.id.High, IdLow: t.id.Low, Fingerprint: uint64(t.fingerprint), Timeline: t.timeline,
			})
		}
	}
}

func (c *coordinator) receiveInDoubt(inDoubt *wire.InDoubt) {
	key := transactionKey{inDoubt.TxnID(), kv.Fingerprint(inDoubt.Fingerprint)}
	if c.findTransaction(key) != nil || c.isExplainedByBacklog(inDoubt) {
		return
	}
	t := &transaction{transactionKey: key}
	t.setParticipants(slices.Collect(kv.ShardList(inDoubt.Participants).All()))
	c.startResolution(t, inDoubt.Timeline)
}

// isExplainedByBacklog reports whether a live coordinator is probably still waiting for
// a busy participant. Queries would add to that one's work, and could abort the transaction.
func (c *coordinator) isExplainedByBacklog(inDoubt *wire.InDoubt) bool {
	if inDoubt.AgeWithLiveCoordinator == 0 {
		return false
	}
	for shard := range kv.ShardList(inDoubt.Participants).All() {
		if time.Duration(inDoubt.AgeWithLiveCoordinator) < resolutionLatencyFactor*c.router.routes[shard].window.estimateLatency() {
			return true
		}
	}
	return false
}

// receiveVote returns the transaction that vote belongs to, or nil.
func (c *coordinator) receiveVote(from kv.NodeID, vote *wire.Vote) *transaction {
	t := c.findTransaction(transactionKey{vote.TxnID(), kv.Fingerprint(vote.Fingerprint)})
	if t == nil || t.timeline != vote.Timeline {
		return nil
	}
	p := t.findParticipant(kv.ShardID(vote.Shard))
	if p == nil || c.mayBeVoteOfSecondMajority(from, vote) {
		return nil
	}
	t.recordDurablePrefixes(vote)
	t.hasUncheckedVote = t.hasUncheckedVote || vote.IsUnchecked
	switch vote.State {
	case wire.TxnState_TXN_STATE_COMMITTED:
		p.state = vote.State
		c.decide(t, outcome{commitTimestamp: kv.Timestamp(vote.Timestamp)})
	case wire.TxnState_TXN_STATE_ABORTED:
		c.receiveRefusal(t, p, vote)
	case wire.TxnState_TXN_STATE_PREPARED, wire.TxnState_TXN_STATE_FORGOTTEN, wire.TxnState_TXN_STATE_LOST:
		p.state, p.vote = vote.State, kv.Timestamp(vote.Timestamp)
		c.stopParticipant(t, p)
		c.countVotes(t)
	default:
		c.handleMissingVote(from, t, p, vote.Failure)
	}
	return t
}

// mayBeVoteOfSecondMajority reports whether vote may be from rolled-back nodes that the shard has left. They lack its votes, so they
// would abort a committed transaction or give it a second timestamp. The prepare or query is then repeated.
// A split site's placement can be that of either majority, so no abort counts there until an operator has chosen.
func (c *coordinator) mayBeVoteOfSecondMajority(from kv.NodeID, vote *wire.Vote) bool {
	if vote.State != wire.TxnState_TXN_STATE_UNKNOWN && (c.isStateOutdated() || !c.isVoteOfPossibleHost(from, vote)) {
		return true
	}
	if vote.State != wire.TxnState_TXN_STATE_ABORTED && vote.State != wire.TxnState_TXN_STATE_FORGOTTEN {
		return false
	}
	fence, procedure := c.site.Fence, c.site.SiteProcedure
	isChosen := procedure.GetKind() == pb.ProcedureKind_PROMOTE && procedure.State == pb.Procedure_RUNNING
	return fence.GetCause() == wire.Fence_LOST_HISTORY && len(fence.SplitShards) > 0 && !isChosen
}

func (c *coordinator) recordPeerVersion(version uint64) {
	if version >= c.peerVersion || !c.isStateOutdated() {
		c.peerVersion, c.peerVersionExpiry = version, c.env.Now()+timing.ControlLeaderTimeout
	}
}

// isStateOutdated reports whether a peer has a later state, in which any shard may have left its nodes in c.site.
func (c *coordinator) isStateOutdated() bool {
	return c.peerVersion > c.site.GetVersion() && c.env.Now() < c.peerVersionExpiry
}

// isVoteOfPossibleHost spares most votes the placement's cache misses: on a primary, a route's leader is a possible host.
func (c *coordinator) isVoteOfPossibleHost(from kv.NodeID, vote *wire.Vote) bool {
	return c.router.isPrimary && from == c.router.routes[vote.Shard].leader || isPossibleHost(c.site.Shards[vote.Shard], from)
}

// isPossibleHost allocates nothing for a node of the current placement.
func isPossibleHost(placement *wire.Placement, node kv.NodeID) bool {
	return slices.Contains(placement.Nodes, uint32(node)) || slices.Contains(placement.ListPossibleHosts(), uint32(node))
}

// countVotes acts once every participant is prepared, has forgotten the ID or has lost its vote.
func (c *coordinator) countVotes(t *transaction) {
	highestVote, counts := t.summarizeVotes()
	switch {
	case t.failure != nil:
		c.reportFailure(t)
	case counts[wire.TxnState_TXN_STATE_UNKNOWN] > 0:
		if len(c.site.GetDestroyedShards()) > 0 {
			c.maybeReportUnresolvable(t)
		}
	case counts[wire.TxnState_TXN_STATE_FORGOTTEN] > 0:
		// A commit is forgotten only after every participant has decided, so one
		// that is still undecided aborts. The client cannot be told which it was (C4).
		c.decide(t, outcome{err: newPermanentlyUnknownError("the transaction ID is older than the shards' record of outcomes")})
	case counts[wire.TxnState_TXN_STATE_LOST] > 0:
		c.maybeReportUnresolvable(t)
	default:
		c.decide(t, outcome{commitTimestamp: highestVote})
	}
}

// maybeReportUnresolvable tells the participants if only lost replicas could decide t.
// They stay prepared, so that every gateway reaches the same result.
func (c *coordinator) maybeReportUnresolvable(t *transaction) {
	mayAnswer := func(p participant) bool {
		return p.state == wire.TxnState_TXN_STATE_UNKNOWN && !c.site.IsDestroyed(p.shard)
	}
	if slices.ContainsFunc(t.participants, mayAnswer) {
		return
	}
	for index := range t.participants {
		if p := &t.participants[index]; p.mayHavePrepare() {
			c.sendDecision(t, p.shard, &wire.Decide{Unresolvable: true})
		}
	}
	c.finishTransaction(t, outcome{err: newError(pb.Error_OUTCOME_UNKNOWN, "a shard of the transaction has lost the replicas that had its vote")})
}

// mayHavePrepare reports whether p has answered, and may hold the transaction's locks. A recovered shard can have an uncertain vote.
func (p *participant) mayHavePrepare() bool {
	return p.state == wire.TxnState_TXN_STATE_PREPARED || p.state == wire.TxnState_TXN_STATE_LOST
}

// handleMissingVote handles an answer that says nothing about the transaction.
func (c *coordinator) handleMissingVote(from kv.NodeID, t *transaction, p *participant, failure wire.Failure) {
	switch {
	case !p.isPending():
	case failure == wire.Failure_FAILURE_NOT_LEADER:
		c.router.invalidateRoute(p.shard, from)
	case t.phase != phaseQuerying:
		// A fenced shard refuses prepares but still answers queries.
		t.defaultFailure = failure
		c.sendQueries(t)
	default:
		c.finishTransaction(t, outcome{err: newError(pb.Error_OUTCOME_UNKNOWN, "shard %d did not report the transaction's state: %v", p.shard, failure)})
	}
}

// decide sends the decision to the participants that may be undecided, and finishes t.
func (c *coordinator) decide(t *transaction, result outcome) {
	if result.isFromQuery = t.phase == phaseQuerying; result.isFromQuery {
		c.stats.ResolutionCount.Add(1)
	} else {
		c.router.schedule.recordLatency(c.env.Now() - t.prepareTime)
	}
	if len(t.participants) > 1 {
		decisions := make([]wire.Decide, len(t.participants))
		for index := range t.participants {
			p, decision := &t.participants[index], &decisions[index]
			if p.state == wire.TxnState_TXN_STATE_UNKNOWN || p.mayHavePrepare() {
				decision.CommitTimestamp, decision.RefusalTimestamp = uint64(result.commitTimestamp), uint64(t.refusalTimestamp)
				c.sendDecision(t, p.shard, decision)
			}
		}
	}
	c.finishTransaction(t, result)
}

// sendDecision completes decision with the identity of t and sends it.
func (c *coordinator) sendDecision(t *transaction, shard kv.ShardID, decision *wire.Decide) {
	decision.Shard, decision.IdHigh, decision.IdLow = uint32(shard), t.id.High, t.id.Low
	decision.Fingerprint, decision.Timeline, decision.IsUnchecked = uint64(t.fingerprint), t.timeline, t.hasUncheckedVote
	c.router.sendToLeader(shard, decision)
}

func (c *coordinator) finishTransaction(t *transaction, result outcome) {
	t.phase, t.outcome = phaseFinished, result
	c.finished.pushBack(&t.link, t)
	for index := range t.participants {
		c.stopParticipant(t, &t.participants[index])
	}
	t.epochLink.unlink()
	c.transactions.remove(t)
}

// stopParticipant ends t's wait for the vote of p.
func (c *coordinator) stopParticipant(t *transaction, p *participant) {
	p.stop()
	if !p.isInWindow {
		return
	}
	route := &c.router.routes[p.shard]
	route.window.pendingCount, p.isInWindow = route.window.pendingCount-1, false
	if p.state != wire.TxnState_TXN_STATE_UNKNOWN {
		// The wait for a leader is no queue at that leader.
		route.window.recordVote(c.env.Now() - max(t.prepareTime, route.activationTime))
	}
}

// expireTransactions never decides (C1). Prepared participants report a
// transaction that is dropped here as wire.InDoubt again.
func (c *coordinator) expireTransactions() {
	now := c.env.Now()
	for t := c.preparing.popExpired(now); t != nil; t = c.preparing.popExpired(now) {
		c.sendQueries(t)
	}
	for t := c.querying.popExpired(now); t != nil; t = c.querying.popExpired(now) {
		index := slices.IndexFunc(t.participants, func(p participant) bool { return p.state == wire.TxnState_TXN_STATE_UNKNOWN })
		c.finishTransaction(t, outcome{err: newError(pb.Error_OUTCOME_UNKNOWN,
			"shard %d did not report the transaction's state within %v", t.participants[index].shard, timing.QueryTimeout)})
	}
}

// replacePreparesWithQueries ends the prepares of all transactions, as their timeout would.
func (c *coordinator) replacePreparesWithQueries() { c.preparing.drain(c.sendQueries) }

// abandonTransactions finishes all transactions with an unknown outcome.
func (c *coordinator) abandonTransactions(reason string) {
	unknown := outcome{err: &pb.Error{Code: pb.Error_OUTCOME_UNKNOWN, Message: reason}}
	for _, queue := range [...]*timeoutQueue[transaction]{&c.preparing, &c.querying} {
		queue.drain(func(t *transaction) { c.finishTransaction(t, unknown) })
	}
}
