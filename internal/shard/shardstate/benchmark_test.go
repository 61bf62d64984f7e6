package shardstate

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/locks"
	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/storage/membase"
)

// buildEntries returns a log of commitCount transactions, each with two Puts and an Add. Every second one is decided three entries after its prepare.
func buildEntries(commitCount int) (entries [][]byte) {
	const votesPerEntry, decisionDelay, accountCount = 8, 24, 15_000
	var builder EntryBuilder
	var scratch wire.Scratch
	builder.AddMode(&wire.Mode{Version: 1, Role: wire.Role_ROLE_PRIMARY, Timeline: 1})
	getID := func(number int) kv.TxnID { return kv.NewTxnID(kv.Epoch(1+number/votesPerEntry), 0, uint64(number)) }
	for number := range commitCount {
		commit := kv.Commit{ID: getID(number), Timestamp: kv.Epoch(1 + number).Timestamp()}
		for _, table := range []string{"shipment", "event"} {
			key := fmt.Appendf(nil, "load/%s/{%010x}", table, rand.N(2*commitCount))
			commit.Mutations = commit.Mutations.Append(kv.Mutation{Kind: kv.Put, Key: key, Payload: bytes.Repeat(key, 4)})
		}
		account := fmt.Appendf(nil, "load/account/{%010x}", rand.N(accountCount))
		commit.Mutations = commit.Mutations.Append(kv.Mutation{Kind: kv.Add, Key: account, Payload: kv.UnboundedOperand(1).Append(nil)})
		if number%2 == 0 {
			builder.AddCommit(commit)
		} else if builder.AddPrepare(commit, &locks.Claim{}); number > decisionDelay {
			builder.AddDecision(getID(number-decisionDelay), commit.Timestamp)
		}
		if number%votesPerEntry == votesPerEntry-1 {
			entries = append(entries, builder.Finish(&scratch))
		}
	}
	return entries
}

// BenchmarkApply applies a log to as many indexed replicas as a node has. A leader reads after every entry, and a successor never.
func BenchmarkApply(b *testing.B) {
	const replicaCount, commitCount = 20, 64_000
	entries := buildEntries(commitCount)
	for name, entriesPerPass := range map[string]int{"leader": 1, "successor": 25} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				states, scratch := make([]*State, replicaCount), &wire.Scratch{}
				for index := range states {
					base, _ := membase.NewEngine().OpenBase(0)
					store, _, _ := storage.Open(base, storage.Options{})
					states[index], _, _ = Open(store, nil, scratch)
				}
				for start := 0; start < len(entries); start += entriesPerPass {
					for _, state := range states {
						state.store.HasChangedSince(nil, 0)
						for _, entry := range entries[start : start+entriesPerPass] {
							if err := state.Apply(entry, nil); err != nil {
								b.Fatal(err)
							}
						}
					}
				}
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*replicaCount*commitCount), "ns/commit")
		})
	}
}
