package shard

import (
	"fmt"
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/locks"
)

func TestValidatorRejectsOnlyReadsBelowCommit(t *testing.T) {
	local, _ := newTestShard(t)
	v, key := validator{store: local.store, locks: locks.NewTable[*transaction](), at: kv.MaxTimestamp}, []byte("key")
	local.store.Apply(kv.Commit{Timestamp: 10, Mutations: kv.Mutations(nil).Append(kv.Mutation{Kind: kv.Put, Key: key})})
	for start, expected := range map[uint64]wire.Failure{9: wire.Failure_FAILURE_CONFLICT, 10: wire.Failure_FAILURE_NONE} {
		failure, _ := v.validateReads(&transaction{request: &wire.Prepare{StartTimestamp: start, ReadKeys: [][]byte{key}}})
		requireEqual(t, fmt.Sprint("the failure of a read at ", start), failure, expected)
	}
}
