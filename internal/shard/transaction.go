package shard

import (
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/locks"
	"github.com/jinhai-freight/plimsoll/internal/shard/shardstate"
)

// phase is a transaction's progress on a leader. It only moves forward.
type phase uint8

const (
	// phaseWaiting has no record and no lock: it waits for a lock, a row or an epoch.
	phaseWaiting phase = iota
	// phaseVoting has a vote or an abort record in replication.
	phaseVoting
	// phasePrepared has an applied yes vote and no decision.
	phasePrepared
	// phaseDeciding has a decision in replication.
	phaseDeciding
	phaseFinished
)

// transaction is the leader's view of one attempt. It implements locks.Holder.
type transaction struct {
	id          kv.TxnID
	fingerprint kv.Fingerprint
	phase       phase
	// request is nil if an earlier leader voted, or if there is only an abort record.
	request *wire.Prepare
	// inherited is set if an earlier leader voted.
	inherited *shardstate.Prepare
	claim     locks.Claim
	// vote is not zero exactly while the transaction holds locks.
	vote  kv.Timestamp
	grant *locks.Grant[*transaction]
	// intent is set while the transaction is in leader.intents.
	intent *locks.Grant[*transaction]
	// commitTimestamp is set once the leader has appended a record whose application commits the transaction.
	commitTimestamp kv.Timestamp

	// coordinator and inquirers are sent the next applied status.
	coordinator kv.NodeID
	inquirers   []kv.NodeID
	// failure and failedKey explain a no vote.
	failure   wire.Failure
	failedKey []byte
	// failedKeyOccurrence and failureTimestamp are set if a condition or an Add has failed.
	failedKeyOccurrence uint32
	failureTimestamp    kv.Timestamp

	// These record a wait for rows, and for any lock.
	hasLoaded, hasWaited bool
	// largeOldValueBytes has the sizes of the values that the derivation step needs and a load has skipped.
	largeOldValueBytes map[string]int
	// awaitedLock, unless it is nil, names the advisory lock that the transaction has waited for.
	awaitedLock []byte
	// isRecyclable means that the transaction has voted yes without a wait, so no callback or timeout refers to it.
	isRecyclable bool
	// isDurable means that the leader has evaluated the request, which has a key of a durable prefix (D1).
	isDurable bool
	// epochSequence, unless zero, numbers the epoch request that a failed Add waits for.
	epochSequence uint64
	// stageStart is when the yes vote was cast, and later when it was proposed.
	stageStart time.Duration
	// inDoubt is in use during phasePrepared.
	inDoubt inDoubtEntry
	// isUnresolvable means that every participant is prepared, is destroyed or has lost its vote.
	isUnresolvable bool
	// waiters are resumed when commitTimestamp is set, and when the locks are released.
	waiters waitList
}

// GetVote implements locks.Holder.
func (t *transaction) GetVote() kv.Timestamp { return t.vote }

// GetClaim implements locks.Holder.
func (t *transaction) GetClaim() *locks.Claim { return &t.claim }

func (t *transaction) isCrossShard() bool {
	return t.request == nil || len(t.request.Participants) > 0
}

// getParticipants requires that t is prepared.
func (t *transaction) getParticipants() kv.ShardList {
	if t.inherited != nil {
		return t.inherited.Participants
	}
	return t.request.Participants
}

// addInquirer ignores a different request with t's ID. Its retransmission finds t's applied state.
func (t *transaction) addInquirer(node kv.NodeID, fingerprint kv.Fingerprint) {
	if fingerprint == t.fingerprint && node != t.coordinator && !slices.Contains(t.inquirers, node) {
		t.inquirers = append(t.inquirers, node)
	}
}
