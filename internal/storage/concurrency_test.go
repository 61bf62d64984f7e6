package storage_test

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

const transferAccountCount = 200

func formatAccountKey(index int) string { return fmt.Sprintf("bank/account/%04d", index) }

// checkTransferRows expects zero-sum balances, and that each history row holds the
// timestamp that wrote it. It may be called from any goroutine.
func checkTransferRows(t *testing.T, rows []kv.Row, at kv.Timestamp) {
	sum, newest := int64(0), kv.Timestamp(0)
	for _, row := range rows {
		integer, err := strconv.ParseInt(strings.TrimSpace(string(row.Value)), 10, 64)
		if newest = max(newest, row.Version); strings.HasPrefix(string(row.Key), "bank/account/") {
			sum += integer
		} else if err != nil || kv.Timestamp(integer) != row.Version {
			t.Errorf("row %s at version %d holds %q", row.Key, row.Version, row.Value)
		}
	}
	if sum != 0 || newest != at {
		t.Errorf("at %d the balances sum to %d and the newest version is %d", at, sum, newest)
	}
}

// Jobs run on other goroutines while the loop keeps writing and reading, through
// several compactions and cache evictions. A pin spans all of it.
func TestJobsRunConcurrentlyWithWrites(t *testing.T) {
	runOnBothEngines(t, func(t *testing.T, newEngine engineFactory) {
		const checkpointCount, commitsPerCheckpoint = 60, 1000
		store, _ := openStore(t, newEngine(t, false), 8<<10)
		random, balances, now := rand.New(rand.NewPCG(1, 2)), make([]int64, transferAccountCount), kv.Timestamp(0)
		transfer := func() {
			from, amount := random.IntN(transferAccountCount), random.Int64N(100)
			to := (from + 1 + random.IntN(transferAccountCount-1)) % transferAccountCount
			now++
			record := newPut(fmt.Sprintf("bank/history/%d", random.IntN(5000)), fmt.Sprintf("%300d", now))
			store.Apply(newCommit(now, newAdd(formatAccountKey(from), -amount), newAdd(formatAccountKey(to), amount), record))
			balances[from], balances[to] = balances[from]-amount, balances[to]+amount

			index := random.IntN(transferAccountCount)
			key := []byte(formatAccountKey(index))
			balance, result := store.GetInteger(key, kv.MaxTimestamp, nil)
			if result == storage.NeedsLoad {
				balance, _ = store.GetInteger(key, kv.MaxTimestamp, runLoad(t, store, key))
			}
			requireEqual(t, "balance", balance, balances[index])
		}
		var pinned *storage.Snapshot
		for round := range checkpointCount {
			at := now
			if round == 2 {
				pinned, _ = store.NewSnapshot(at)
			}
			scan, _ := store.NewScan(kv.Range{}, at, 0, nil)
			checkpoint := store.BeginCheckpoint(at-min(at, kv.Timestamp(round%2*100)), nil)
			var jobs sync.WaitGroup
			var checkpointError, scanError error
			jobs.Go(func() { checkpointError = checkpoint.Run() })
			jobs.Go(func() {
				var rows []kv.Row
				rows, _, scanError = scan.Run()
				checkTransferRows(t, rows, at)
			})
			for range commitsPerCheckpoint {
				transfer()
			}
			jobs.Wait()
			require.NoError(t, checkpointError)
			require.NoError(t, scanError)
			store.FinishCheckpoint(checkpoint)
		}
		rows, _, err := pinned.Scan(kv.Range{}, 0, nil)
		require.NoError(t, err)
		checkTransferRows(t, rows, pinned.Timestamp())
		runCheckpoint(t, store, now)
		requireEqual(t, "DeltaBytes after a complete checkpoint", store.DeltaBytes(), 0)
	})
}
