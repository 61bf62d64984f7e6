package workload_test

import (
	"slices"
	"testing"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/harness/workload"
	"github.com/jinhai-freight/plimsoll/internal/harness/workload/workloadtest"
)

// verifyFeed runs a workload, and verifies it with a feed that edit has changed.
func (f *fixture) verifyFeed(edit func([]client.Transaction) []client.Transaction) workload.Verdict {
	var transactions []client.Transaction
	f.store.SetInterceptor(func(commit *workloadtest.Commit) {
		transaction := client.Transaction{Timestamp: commit.Timestamp}
		for _, write := range commit.Writes[workload.Primary] {
			transaction.Mutations = append(transaction.Mutations, client.Mutation{Key: write.Key, Value: write.Value, Amount: write.Amount})
		}
		transactions = append(transactions, transaction)
	})
	f.executeOperations(200)
	log := f.workload.NewFeedLog()
	for _, transaction := range edit(transactions) {
		log.Add(transaction)
	}
	return f.verifyState(workload.VerifyOptions{Feeds: []*workload.FeedLog{log}})
}

func TestVerifyChecksFeed(t *testing.T) {
	type feed = []client.Transaction
	for _, name := range []string{"freight", "freight-hot"} {
		if verdict := newFixture(t, name).verifyFeed(slices.Clone); verdict.ViolationCount > 0 {
			t.Errorf("a correct feed of %s has the violations %q", name, verdict.Violations)
		}
	}
	for name, edit := range map[string]func(feed) feed{
		"gap":       func(f feed) feed { return slices.Delete(f, 9, 10) },
		"duplicate": func(f feed) feed { return slices.Insert(f, 9, f[9]) },
		"reordered": func(f feed) feed { f[8], f[9] = f[9], f[8]; return f },
		"partial":   func(f feed) feed { f[9].Mutations = f[9].Mutations[:len(f[9].Mutations)-1]; return f },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, "freight")
			f.expectViolation(f.verifyFeed(edit), "wrong change feed")
		})
	}
}
