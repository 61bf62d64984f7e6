//go:build slow

package conformance

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/client"
)

const (
	// Each attempt of the slow update overlaps about 20 writes of its competitors.
	slowUpdateDuration = 200 * time.Millisecond
	competitorCount    = 4
	competitorInterval = 40 * time.Millisecond
)

// requireCommitBesideWriters runs a slow update of reads, while Go clients repeat write with increasing indexes.
func (f fixture) requireCommitBesideWriters(t *testing.T, reads []step, write func(txn *client.Txn, index int) error) {
	t.Helper()
	config, err := f.cluster.LoadClientConfig()
	require.NoError(t, err)
	database, err := client.Open(t.Context(), config)
	require.NoError(t, err)
	defer database.Close()
	var writers sync.WaitGroup
	defer writers.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for first := range competitorCount {
		writers.Go(func() {
			for index := first; ctx.Err() == nil; index += competitorCount {
				_ = database.Update(ctx, func(txn *client.Txn) error { return write(txn, index) }) // The locks of the slow update may fail it.
				time.Sleep(competitorInterval)
			}
		})
	}
	f.runSteps(t, "update", slices.Concat(reads, []step{newSleep(slowUpdateDuration), newPut("unstarved", "")})...)
}

// testQueueHead scans one row, which moves with every write.
func (f fixture) testQueueHead(t *testing.T) {
	f.requireCommitBesideWriters(t, []step{newScan("queue/", 1, false)}, func(txn *client.Txn, index int) error {
		for head, err := range txn.Scan(client.PrefixRange([]byte("queue/"))) {
			if err != nil {
				return err
			}
			txn.Delete(head.Key)
		}
		txn.Put(fmt.Appendf(nil, "queue/%08d", index), nil)
		return nil
	})
}

// testManyRanges scans more ranges than one request can lock.
func (f fixture) testManyRanges(t *testing.T) {
	const rangeCount = 40
	var scans []step
	for index := range rangeCount {
		scans = append(scans, newScan(fmt.Sprintf("ranges/%02d/", index), 0, false))
	}
	f.requireCommitBesideWriters(t, scans, func(txn *client.Txn, index int) error {
		txn.Put(fmt.Appendf(nil, "ranges/%02d/row", index*7%rangeCount), nil)
		return nil
	})
}

func (f fixture) testManyKeys(t *testing.T) {
	keys := make([]string, 3000)
	for index := range keys {
		keys[index] = fmt.Sprint("keys/", index)
	}
	f.requireCommitBesideWriters(t, []step{newGet(keys...)}, func(txn *client.Txn, index int) error {
		txn.Put([]byte(keys[index*1009%len(keys)]), nil)
		return nil
	})
}
