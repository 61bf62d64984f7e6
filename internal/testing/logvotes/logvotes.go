// Package logvotes decodes the votes in a shard's log, so that a checker can tell which of them a replica holds without a commit index.
package logvotes

import (
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/shardstate"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

// ListUndecided returns the transactions that have a yes vote in entries, and no decision record there.
// entries has the data of consecutive entries for the state machine.
func ListUndecided(entries [][]byte) (ids []kv.TxnID, _ error) {
	state, _, err := shardstate.Open(storage.NewVolatileStore(), nil, new(wire.Scratch))
	if err != nil {
		return nil, err
	}
	tail, err := state.ReadLogTail(entries)
	if err != nil {
		return nil, err
	}
	for _, lost := range tail.PackVotes(0) {
		commits, err := lost.Batch.DecodeCommits()
		if err != nil {
			return nil, err
		}
		for _, commit := range commits {
			if lost.Uncertain {
				ids = append(ids, commit.ID)
			}
		}
	}
	return ids, nil
}
