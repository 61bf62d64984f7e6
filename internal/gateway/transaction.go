package gateway

import (
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/catalog"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/gateway/planning"
)

// transactionPhase is a transaction's progress in its coordinator. It only moves forward.
type transactionPhase uint8

const (
	// phaseAwaitingEpoch has sent all prepares but those of the late participants.
	phaseAwaitingEpoch transactionPhase = iota + 1
	// phasePreparing repeats the unanswered prepares.
	phasePreparing
	// phaseQuerying makes the participants that have not voted replicate a vote or an abort record.
	phaseQuerying
	phaseFinished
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
	phase transactionPhase
	link  link[transaction]
	// epochLink is in coordinator.awaitingEpoch.
	epochLink link[transaction]
	// nextWithID belongs to the transactionTable.
	nextWithID   *transaction
	timeline     uint64
	participants []participant
	// prepareTime is when this gateway sent the prepares, if it did.
	prepareTime time.Duration
	// waiters are the calls that get the outcome.
	waiters list[Call]
	// voteCall, unless it is nil, is the waiter that has asked for some of the votes.
	voteCall *Call
	// fetch is what phaseAwaitingEpoch waits for.
	fetch fetchNumber
	// outcome is set in phaseFinished.
	outcome outcome
	// defaultFailure is reported for an abort whose vote names no reason.
	defaultFailure wire.Failure
	// elements orders the value failures of a cross-shard commit, and failure is the first one so far.
	elements []planning.Element
	failure  *valueFailure
	// refusalTimestamp is the highest timestamp of the no votes.
	refusalTimestamp kv.Timestamp
	// hasUncheckedVote is passed on with the decision (H8).
	hasUncheckedVote bool
	// durablePrefixes has those of the votes (D1).
	durablePrefixes []catalog.PrefixSet
	// charge is nil unless this is a resolution that a client has caused.
	charge *abortRecordCharge
}

type participant struct {
	exchange
	state wire.TxnState
	vote  kv.Timestamp
	// isLate keeps the prepare back until a fresh epoch has arrived, even if the others are sent early.
	isLate bool
	// isInWindow means that the shard's prepareWindow counts this participant as pending.
	isInWindow bool
	// hasReads is set only if this gateway sends the prepare.
	hasReads bool
}

// outcome has either a commit timestamp or an error. Any error but OUTCOME_UNKNOWN means aborted.
type outcome struct {
	commitTimestamp kv.Timestamp
	err             *pb.Error
	// isIDInUse means that a participant has given its vote for the ID to a different request.
	isIDInUse bool
	// isFromQuery means that the transaction was decided in phaseQuerying.
	isFromQuery bool
	// uncheckedFailure has caused the abort. Whether it is the commit's result depends on the other shards (C9).
	uncheckedFailure *valueFailure
}

func (t *transaction) setParticipants(shards []kv.ShardID) {
	t.participants = make([]participant, len(shards))
	for index, shard := range shards {
		t.participants[index].shard = shard
	}
}

func (t *transaction) listShards() (shards planning.ShardSet) {
	for index := range t.participants {
		shards = append(shards, t.participants[index].shard)
	}
	return shards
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
func (t *transaction) summarizeVotes() (highestVote kv.Timestamp, counts [wire.TxnState_TXN_STATE_LOST + 1]int) {
	for index := range t.participants {
		highestVote = max(highestVote, t.participants[index].vote)
		counts[t.participants[index].state]++
	}
	return highestVote, counts
}

// encodeParticipants returns wire.Prepare.Participants, which is empty for one shard.
func (t *transaction) encodeParticipants() kv.ShardList {
	if len(t.participants) == 1 {
		return nil
	}
	shards := make(kv.ShardList, 0, 2*len(t.participants))
	for index := range t.participants {
		shards = shards.Append(t.participants[index].shard)
	}
	return shards
}
