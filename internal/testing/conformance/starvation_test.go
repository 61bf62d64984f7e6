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
	writeInterval      = 10 * time.Millisecond
	writeTimeout       = time.Second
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
	// A write that waits for a lock must not delay those to other rows.
	writers.Go(func() {
		for index := 0; ctx.Err() == nil; index++ {
			writers.Go(func() {
				writeContext, cancelWrite := context.WithTimeout(ctx, writeTimeout)
				defer cancelWrite()
				_ = database.Update(writeContext, func(txn *client.Txn) error { return write(txn, index) }) // The locks of the slow update may fail it.
			})
			time.Sleep(writeInterval)
		}
	})
	f.runSteps(t, "update", slices.Concat(reads, []step{newSleep(slowUpdateDuration), newPut("unstarved", "")})...)
}

// testQueueHead scans one row, which moves with every write.
func (f fixture) testQueueHead(t *testing.T) {
	var rows []step
	for index := range int(callTimeout / writeInterval) {
		rows = append(rows, newPut(fmt.Sprintf("queue/%08d", index), ""))
	}
	f.runSteps(t, "commit", rows...)
	f.requireCommitBesideWriters(t, []step{newScan("queue/", 1, false)}, func(txn *client.Txn, _ int) error {
		queue := client.PrefixRange([]byte("queue/"))
		queue.Limit = 1
		for head, err := range txn.Scan(queue) {
			if err != nil {
				return err
			}
			txn.Delete(head.Key)
		}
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
