package shard

import (
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/stagetime"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/locks"
	"github.com/jinhai-freight/plimsoll/internal/shard/shardstate"
	"github.com/jinhai-freight/plimsoll/internal/sys/intrusive"
)

// transactionTable follows a leader's transactions through the log. It reports their applied
// states, releases their locks, and has those resolved that stay undecided.
type transactionTable struct {
	*localShard
	// timeline is the one in which the transactions have voted.
	timeline uint64
	locks    *locks.Table[*transaction]
	waiters  *waiterQueue

	// byID has every transaction that is waiting, proposed or undecided.
	byID     kv.TxnMap[*transaction]
	recycled *intrusive.FreeList[transaction]
	inDoubt  inDoubtQueue
}

func (table *transactionTable) isLogSaturated() bool {
	return table.byID.Len()-table.state.InDoubtCount() >= maxUnappliedCount
}

// recoverPrepare takes the locks of a prepare that an earlier leader replicated.
func (table *transactionTable) recoverPrepare(prepare *shardstate.Prepare) {
	t := &transaction{id: prepare.ID, fingerprint: prepare.Fingerprint, phase: phasePrepared, inherited: prepare, claim: prepare.DecodeClaim(), vote: prepare.Timestamp}
	table.byID.Put(t.id, t)
	t.grant = table.locks.Acquire(t)
	table.inDoubt.addOrphan(t)
}

// ObserveStatus implements shardstate.Observer. Every answer about a transaction comes
// from here or from the applied state, never from what the leader intended (C3).
func (table *transactionTable) ObserveStatus(id kv.TxnID, status shardstate.Status) {
	t, _ := table.byID.Get(id)
	if t == nil {
		return
	}
	if t.phase == phaseVoting && t.vote != 0 {
		table.env.RecordStage(stagetime.Quorum, t.stageStart)
	}
	if t.phase == phaseVoting || len(t.inquirers) > 0 {
		vote := table.newVote(id, t.fingerprint, status)
		vote.Failure, vote.Key, vote.IsUrgent = t.failure, t.failedKey, t.request.GetLockOwner() != 0
		vote.DurablePrefixes = table.listDurablePrefixes(t)
		if vote.State == wire.TxnState_TXN_STATE_ABORTED {
			vote.KeyOccurrence, vote.Timestamp = t.failedKeyOccurrence, uint64(t.failureTimestamp)
		}
		if t.coordinator != 0 {
			table.env.Send(t.coordinator, vote)
		}
		for _, node := range t.inquirers {
			table.env.Send(node, vote)
		}
		t.inquirers = nil
	}
	if status.State == wire.TxnState_TXN_STATE_COMMITTED {
		table.rates.commitCount++
	}
	if status.State != wire.TxnState_TXN_STATE_PREPARED {
		table.finish(t)
	} else if t.phase == phaseVoting {
		t.phase = phasePrepared
		if table.inDoubt.schedule(t, table.env.Now()); table.site.isDead(t.coordinator) {
			table.inDoubt.addOrphan(t)
		}
	}
}

// newVote returns what the status of id means for the request with fingerprint (C7).
func (table *transactionTable) newVote(id kv.TxnID, fingerprint kv.Fingerprint, status shardstate.Status) *wire.Vote {
	vote := &wire.Vote{
		Shard: uint32(table.shard), IdHigh: id.High, IdLow: id.Low, Fingerprint: uint64(fingerprint), Timeline: table.state.Mode().Timeline,
		IsUnchecked: table.mayBeRolledBack(), DurablePrefixes: table.catalog.GetDurablePrefixes(),
	}
	if status.BelongsToOtherRequest(fingerprint) {
		vote.State, vote.Failure = wire.TxnState_TXN_STATE_ABORTED, wire.Failure_FAILURE_ID_IN_USE
	} else {
		vote.State, vote.Timestamp = status.State, uint64(status.Timestamp)
	}
	return vote
}

// finish releases the locks of a transaction whose outcome is applied.
func (table *transactionTable) finish(t *transaction) {
	t.phase = phaseFinished
	table.byID.Delete(t.id)
	table.inDoubt.remove(t)
	if t.vote == 0 {
		return
	}
	if t.changesCatalog() {
		// A row that is not in memory has not changed.
		table.readCatalog(nil)
	}
	table.locks.Release(t.grant)
	t.grant = nil
	table.waiters.wake(&t.waiters)
	if t.isRecyclable {
		*t = transaction{}
		table.recycled.Put(t)
	}
}

// countResolvable returns the number of undecided prepares that a drain has to wait for.
func (table *transactionTable) countResolvable() int {
	count := table.state.InDoubtCount()
	if len(table.site.DestroyedShards) > 0 || table.site.Fence.GetHasRecoveredShards() || table.site.isRejoining() {
		for prepare := range table.state.ListPrepares() {
			if t, _ := table.byID.Get(prepare.ID); t.isUnresolvable && t.phase == phasePrepared {
				count--
			}
		}
	}
	return count
}
