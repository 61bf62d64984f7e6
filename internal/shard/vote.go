package shard

import (
	"bytes"
	"time"

	"github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/locks"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

type lockWait struct {
	transaction *transaction
	deadline    time.Duration
}

// receivePrepare votes on a transaction, or repeats the vote that it has.
func (l *primaryLeader) receivePrepare(from kv.NodeID, request *wire.Prepare) {
	if !l.isPrimaryOf(request.Timeline) {
		l.responder.reject(from, request, wire.Failure_FAILURE_WRONG_MODE)
		return
	}
	id, fingerprint := request.TxnID(), kv.Fingerprint(request.Fingerprint)
	if status := l.state.GetStatus(id); status.State != wire.TxnState_TXN_STATE_UNKNOWN {
		if l.isInRole(wire.Role_ROLE_PRIMARY) {
			l.repeatVote(from, id, fingerprint, status)
		} else {
			// A gateway that has missed the fence would acknowledge the commit. After a query, it first fetches an epoch (P4).
			l.responder.reject(from, request, wire.Failure_FAILURE_WRONG_MODE)
		}
		return
	}
	if t, _ := l.transactions.byID.Get(id); t != nil {
		t.addInquirer(from, fingerprint)
		return
	}
	if l.transactions.isLogSaturated() {
		return
	}
	if !l.isOnContinuationOf(request) {
		// Either node can be the outdated one. The gateway repeats the prepare unless it is.
		return
	}
	t := l.transactions.recycled.Take()
	*t = transaction{id: id, fingerprint: fingerprint, request: request, coordinator: from, claim: newClaim(request)}
	if l.isRecordingDeletions() && !t.changesCatalog() {
		t.claim.Mutations = l.addTombstones(request, t.claim.ReadKeys)
	}
	l.transactions.byID.Put(id, t)
	l.epochs.recordActivity()
	if request.LockOwner != 0 {
		l.advisory.RecordCommitPriority(request.LockOwner, request.Priority, !request.HasDefaultPriority)
	}
	l.tryVote(t, nil)
	t.isRecyclable = t.vote != 0
}

// isOnContinuationOf reports whether this node and the sender of request serve the same client timeline (C10).
// A gateway pauses with a queued request, a majority loses that request's first commit, and the site starts a
// continuation. The gateway resumes and sends the prepare before it learns of that, so the request would commit twice.
func (l *primaryLeader) isOnContinuationOf(request *wire.Prepare) bool {
	if l.site.GetMode().GetTimeline() != request.Timeline {
		// The log is on a timeline that this node has not heard of yet.
		return request.Continuation == 0
	}
	return request.Continuation == wire.GetLastContinuation(l.site.GetTimelines()).GetId()
}

// isRecordingDeletions reports whether deletions must leave tombstones. The log
// can be on a timeline that this node has not heard of yet, which may need them.
func (l *primaryLeader) isRecordingDeletions() bool {
	return l.site.isRecordingDeletions || l.site.GetMode().GetTimeline() != l.mode.Timeline
}

// addTombstones returns the mutations of request, followed by the tombstones of its deletions, and by the marks of readKeys and its read ranges.
func (l *primaryLeader) addTombstones(request *wire.Prepare, readKeys [][]byte) kv.Mutations {
	mutations := kv.Mutations(request.Mutations).WithTombstones()
	if request.HasNoWrites || !l.site.Allows(version.V5) && l.site.GetMode().GetTimeline() == l.mode.Timeline {
		return mutations
	}
	var ranges []kv.Range
	for _, keyRange := range request.ReadRanges {
		ranges = append(ranges, toRange(keyRange))
	}
	scannedCount, shardCount := max(len(ranges)-int(request.DeletedRangeCount), 0), len(l.site.Shards)
	mutations = mutations.WithRangeTombstones(ranges[scannedCount:], l.shard, shardCount)
	return mutations.WithReadMarks(readKeys, ranges[:scannedCount], l.getMinReadMarkLevel(), l.shard, shardCount)
}

// getMinReadMarkLevel limits the marks to one row while only deletes are accepted, so that reads and conditions need no refusal.
func (l *primaryLeader) getMinReadMarkLevel() kv.ReadMarkLevel {
	if l.budgets.isDiskSpaceLow || l.isLimitedByStandbyDisk() {
		return kv.ShardReadMarkLevel
	}
	return kv.KeyReadMarkLevel
}

func (l *primaryLeader) isLimitedByStandbyDisk() bool {
	return l.shipper.isStandbyDiskSpaceLow && l.site.IsLimitEnforced()
}

func newClaim(request *wire.Prepare) locks.Claim {
	claim := locks.Claim{ReadKeys: request.ReadKeys[:len(request.ReadKeys):len(request.ReadKeys)], Mutations: request.Mutations}
	for _, condition := range request.Conditions {
		claim.ReadKeys = append(claim.ReadKeys, condition.Key)
	}
	claim.ReadKeys = append(claim.ReadKeys, request.CheckedKeys...)
	for _, keyRange := range request.ReadRanges {
		claim.ReadRanges = append(claim.ReadRanges, toRange(keyRange))
	}
	claim.ReadRanges = kv.MergeRanges(claim.ReadRanges)
	return claim
}

func toRange(keyRange *plimsollv1.KeyRange) kv.Range {
	return kv.Range{Start: keyRange.Start, End: keyRange.End}
}

// tryVote locks, validates, evaluates and votes in one step. If it has to wait
// for anything, it changes nothing and is called again from the start.
func (l *primaryLeader) tryVote(t *transaction, loaded *storage.Load) {
	if t.phase != phaseWaiting || !l.isCurrent() {
		return
	}
	if failure := l.checkAdmission(t); failure != wire.Failure_FAILURE_NONE {
		l.voteNo(t, failure, nil)
		return
	}
	if !l.acceptsToken(t.request.LeaderToken) {
		l.voteNo(t, wire.Failure_FAILURE_CONFLICT, nil)
		return
	}
	if failure, key := l.validator.validateReads(t); failure != wire.Failure_FAILURE_NONE {
		l.voteNo(t, failure, key)
		return
	}
	l.keys.Fill(&t.claim)
	if l.waitForIntents(t) || l.joinAddBatch(t) || l.waitForLocks(t) {
		return
	}
	if l.waitForAdvisoryLocks(t) || l.waitForDirectReads(t) {
		return
	}
	t.isDurable = l.isDurable(t.request)
	// T3. Failed conditions wait for the epoch too: they are reads at the vote.
	vote, ok := max(l.maxTimestamp, kv.Timestamp(t.request.StartTimestamp)).Next()
	// After a pause, a close record must precede the vote, because it dates the commit.
	if !ok || !l.hasFreshEpoch || l.closing.isPaused() {
		l.waitForEpoch(t)
		return
	}
	result := l.validator.evaluate(t, loaded)
	if l.catalog != nil {
		l.derive(t, loaded, &result)
	}
	switch {
	case len(result.missingKeys) > 0:
		l.loadRows(t, result.missingKeys)
	case result.blocker != nil:
		l.waitOrDie(t, result.blocker, result.key)
	case l.needsEpochToReport(t, result.failure):
		l.waitForEpoch(t)
	case result.failure != wire.Failure_FAILURE_NONE:
		l.maxTimestamp, t.failureTimestamp, t.failedKeyOccurrence = vote, vote, result.keyOccurrence
		l.voteNo(t, result.failure, result.key)
	default:
		t.claim.Mutations = result.addDerivedMutations(result.rows.fillSums(t.claim.Mutations))
		l.voteYes(t, vote)
	}
}

// needsEpochToReport reports whether failure must wait for an epoch that was issued after t arrived.
// Any Add can fail on its row's value, which is a read (T1), but its prepare may have been sent before the fetch.
// After a direct read of another shard, that also holds for conditions and bounds.
func (l *primaryLeader) needsEpochToReport(t *transaction, failure wire.Failure) bool {
	mayBeEarly := failure == wire.Failure_FAILURE_NOT_INTEGER || failure == wire.Failure_FAILURE_OVERFLOW || failure == wire.Failure_FAILURE_IMMUTABLE ||
		failure != wire.Failure_FAILURE_NONE && t.request.PendingFetch != 0 && t.request.LeaderToken == 0
	if !mayBeEarly || !t.isCrossShard() {
		return false
	}
	if t.epochSequence == 0 {
		t.epochSequence = l.epochs.requestFreshEpoch()
	}
	return l.epochSequence < t.epochSequence
}

func (l *primaryLeader) checkAdmission(t *transaction) wire.Failure {
	switch {
	case !l.isInRole(wire.Role_ROLE_PRIMARY), !l.isOnContinuationOf(t.request):
		return wire.Failure_FAILURE_WRONG_MODE
	case l.entry.Len() >= maxUnproposedBytes || l.waiters.count+len(l.awaitingEpoch) >= maxWaiterCount || l.reads.loads.isFull():
		return wire.Failure_FAILURE_OVERLOADED
	case l.isLimitedByStandbyDisk() && len(t.request.Mutations) > 0 && !kv.Mutations(t.request.Mutations).IsDeletion():
		return wire.Failure_FAILURE_LOW_DISK_SPACE
	case t.isCrossShard() && !l.budgets.hasSpaceForReads(t.request):
		return wire.Failure_FAILURE_LOW_DISK_SPACE
	}
	return l.budgets.checkMutations(t.request.Mutations, len(t.claim.Mutations) > 0)
}

func (l *primaryLeader) voteYes(t *transaction, vote kv.Timestamp) {
	vote = l.dateVote(vote)
	t.phase, t.vote, t.failedKey, l.maxTimestamp = phaseVoting, vote, nil, vote
	l.intents.remove(t)
	t.grant = l.locks.AcquireKeys(t, l.keys)
	t.stageStart, l.unproposed, l.hasUnproposedVotes = l.env.Now(), append(l.unproposed, t), true
	l.closing.unusedCount = 0
	l.expediteGrant(t)
	participants := encodeParticipants(make([]byte, 0, 16), t.request)
	commit := kv.Commit{Timestamp: vote, ID: t.id, Fingerprint: t.fingerprint, Participants: participants, Mutations: t.claim.Mutations}
	if t.isCrossShard() {
		l.appendRecords().AddPrepare(commit, &t.claim)
		l.releaseAtVote(t)
		return
	}
	l.appendRecords().AddCommit(commit)
	// A GC threshold record ahead in the log is all that can override this vote (C4).
	if t.id.Epoch().Timestamp() > max(l.gcThreshold, l.state.GCThreshold()) {
		l.publishPendingWrites(t, vote)
	}
}

// voteNo replicates an abort record, so that no duplicate of the request can get a yes
// (C1). Its commit also confirms the leadership for a failed condition.
func (l *primaryLeader) voteNo(t *transaction, failure wire.Failure, key []byte) {
	l.intents.remove(t)
	l.waiters.wake(&t.waiters)
	// An abort record that waits for a slow log must not retain the request.
	t.phase, t.failure, t.failedKey, t.request, t.claim = phaseVoting, failure, bytes.Clone(key), nil, locks.Claim{}
	if !l.isForking() {
		l.appendRecords().AddDecision(t.id, 0)
	}
}

// waitOrDie waits for holder unless that could deadlock. A cycle needs two
// cross-shard transactions that both still wait for a vote; among those, only
// the older may wait.
func (l *primaryLeader) waitOrDie(t, holder *transaction, key []byte) {
	canDeadlock := t.isCrossShard() && holder.isCrossShard() && holder.request != nil && holder.phase != phaseDeciding
	if canDeadlock && !isOlder(t, holder) || !l.waiters.hasCapacityFor(holder) {
		l.voteNo(t, wire.Failure_FAILURE_CONFLICT, key)
		return
	}
	if t.hasWaited {
		l.intents.add(t)
	}
	l.startLockWait(t, key)
	l.waiters.waitForRelease(holder, func() { l.tryVote(t, nil) })
}

func isOlder(t, other *transaction) bool {
	if priority, otherPriority := t.getConflictPriority(), other.getConflictPriority(); priority != otherPriority {
		return priority < otherPriority
	}
	return t.id.Compare(other.id) < 0
}

// getConflictPriority returns the same value on every participant, so isOlder is one total order across shards.
func (t *transaction) getConflictPriority() uint64 {
	return max(t.request.Priority, t.request.MinPriority)
}

func (l *primaryLeader) startLockWait(t *transaction, key []byte) {
	t.failedKey = key
	if !t.hasWaited {
		t.hasWaited = true
		l.lockWaits = append(l.lockWaits, lockWait{t, l.env.Now() + timing.LockWaitTimeout})
	}
}

func (l *primaryLeader) endLockWait(t *transaction) {
	l.voteNo(t, wire.Failure_FAILURE_CONFLICT, t.failedKey)
}

// expireLockWaits passes each transaction that is still waiting at its deadline to endWait, and returns the waits that remain.
func (l *primaryLeader) expireLockWaits(waits []lockWait, endWait func(*transaction)) []lockWait {
	for ; len(waits) > 0 && waits[0].deadline <= l.env.Now(); waits = waits[1:] {
		t := waits[0].transaction
		waits[0] = lockWait{}
		if t.phase == phaseWaiting {
			endWait(t)
		}
	}
	return waits
}

// loadRows retries t once missingKeys are read from the base. The second time it
// loads every key, because the row cache may keep evicting the others.
func (l *primaryLeader) loadRows(t *transaction, missingKeys [][]byte) {
	if t.hasLoaded {
		missingKeys = l.appendDerivationKeys(listEvaluatedKeys(t), t)
	}
	t.hasLoaded = true
	l.reads.loads.loadWithLimits(missingKeys, newValueLimits(t, len(missingKeys)), func(loaded *storage.Load) { l.tryVote(t, loaded) })
}
