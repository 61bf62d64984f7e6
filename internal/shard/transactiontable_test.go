package shard

import (
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/base/actor/actortest"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/locks"
	"github.com/jinhai-freight/plimsoll/internal/shard/shardstate"
)

func TestTransactionTableReportsVoteAndOrphan(t *testing.T) {
	for coordinator, expectedReportCount := range map[kv.NodeID]int{2: 0, 3: 1} {
		local, env := newTestShard(t)
		table := transactionTable{localShard: local, locks: locks.NewTable[*transaction](), waiters: &waiterQueue{}}
		request := &wire.Prepare{Mutations: kv.Mutations(nil).Append(kv.Mutation{Kind: kv.Delete, Key: []byte("key")})}
		voted := &transaction{id: kv.NewTxnID(1, 1, 1), phase: phaseVoting, vote: 10, coordinator: coordinator, request: request, claim: newClaim(request)}
		table.byID.Put(voted.id, voted)
		voted.grant = table.locks.Acquire(voted)
		table.ObserveStatus(voted.id, shardstate.Status{State: wire.TxnState_TXN_STATE_PREPARED, Timestamp: voted.vote})
		table.reportInDoubt()
		requireEqual(t, "the vote's recipient", actortest.Take[*wire.Vote](env)[0].To, coordinator)
		requireEqual(t, "the report count", len(actortest.Take[*wire.InDoubt](env)), expectedReportCount)
		table.ObserveStatus(voted.id, shardstate.Status{State: wire.TxnState_TXN_STATE_ABORTED})
		_, isLocked := table.locks.FindWriter([]byte("key"), kv.MaxTimestamp)
		requireEqual(t, "isLocked after the abort", isLocked, false)
	}
}
