package client_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/client"
)

// checkSlowReaderCommits runs an Update that reads rowCount rows with readRow, while each of them keeps changing.
func checkSlowReaderCommits(t *testing.T, db *client.Client, prefix string, rowCount int, readRow func(*client.Txn, []byte) error) {
	formatKey := func(row int) []byte { return fmt.Appendf(nil, "%s/%04d/", prefix, row) }
	ctx, stop := context.WithTimeout(t.Context(), 2*time.Minute)
	var writers sync.WaitGroup
	for row := range rowCount {
		writers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
				_ = db.Put(ctx, formatKey(row), nil) // Only the reader's result matters.
			}
		})
	}
	result, err := db.UpdateWithResult(ctx, func(txn *client.Txn) error {
		for row := range rowCount {
			if err := readRow(txn, formatKey(row)); err != nil {
				return err
			}
		}
		time.Sleep(300 * time.Millisecond)
		txn.Put([]byte(prefix), nil)
		return nil
	})
	stop()
	writers.Wait()
	t.Logf("%s: %d attempts", prefix, result.AttemptCount)
	checkError(t, err, nil)
}

func testReaderOfManyKeysIsNotStarved(t *testing.T, db *client.Client) {
	checkSlowReaderCommits(t, db, "many-keys", 100, func(txn *client.Txn, key []byte) error {
		_, err := txn.Get(key)
		return err
	})
}

func testReaderOfManyRangesIsNotStarved(t *testing.T, db *client.Client) {
	checkSlowReaderCommits(t, db, "many-ranges", 24, func(txn *client.Txn, key []byte) error {
		for _, err := range txn.Scan(client.Range{Start: key, End: append(key[:len(key):len(key)], 0xff)}) {
			if err != nil {
				return err
			}
		}
		return nil
	})
}
