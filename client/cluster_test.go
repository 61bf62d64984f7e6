package client_test

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
)

// TestAgainstCluster runs the public API against real processes. Each subtest
// uses its own key prefix.
func TestAgainstCluster(t *testing.T) {
	t.Parallel()
	cluster := localclustertest.Start(t, localcluster.Options{})
	db := localclustertest.OpenClient(t, cluster)
	t.Run("concurrent", func(t *testing.T) {
		for name, test := range map[string]func(*testing.T, *client.Client){
			"conditions":        testConditions,
			"add":               testAddTypeOverflowAndBounds,
			"concurrent adds":   testConcurrentAddsRespectBounds,
			"phantoms":          testScanPreventsPhantoms,
			"reverse phantoms":  testReverseScanPreventsPhantoms,
			"reverse scans":     testReverseScanReadsEverySource,
			"busy range delete": testRangeDeleteIsNotStarved,
			"hot row":           testHotRowLosesNoUpdate,
			"hot overwrites":    testCrossShardOverwritesOfOneKeyAreQueued,
			"lock sets":         testLockSetsAreNotStarved,
			"slow scans":        testSlowScanIsNotStarved,
			"many keys":         testReaderOfManyKeysIsNotStarved,
			"many ranges":       testReaderOfManyRangesIsNotStarved,
			"standby":           testStandbyShowsWholeTransactions,
			"snapshots":         testSnapshotOutlivesOrdinaryReadPoint,
			"reserved keys":     testReservedKeysAreRefused,
		} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				test(t, db)
			})
		}
	})
	t.Run("largest keys and values", func(t *testing.T) { testLargestKeysAndValues(t, db) })
	t.Run("largest key count", func(t *testing.T) { testLargestKeyCount(t, db) })
	t.Run("largest range delete", func(t *testing.T) { testLargestRangeDelete(t, db) })
	t.Run("range delete of large values", func(t *testing.T) { testRangeDeleteOfLargeValues(t, db) })
	t.Run("node failures", func(t *testing.T) { testNodeFailuresApplyEachCommitOnce(t, cluster, db) })
}

func checkError(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("got error %v, expected %v", err, expected)
	}
}

func checkValue(t *testing.T, db *client.Client, key []byte, expected string) {
	t.Helper()
	value, err := db.Get(t.Context(), key)
	if err != nil || !value.Found || string(value.Data) != expected {
		t.Fatalf("key %.40q is %.40q with error %v, expected %.40q", key, value.Data, err, expected)
	}
}

func commit(t *testing.T, db *client.Client, build func(*client.OneShot)) (client.Result, error) {
	t.Helper()
	var transaction client.OneShot
	build(&transaction)
	return db.Commit(t.Context(), &transaction)
}

func collectRows(rows iter.Seq2[client.Row, error]) (collected []client.Row, err error) {
	for row, err := range rows {
		if err != nil {
			return nil, err
		}
		collected = append(collected, row)
	}
	return collected, nil
}

func runConcurrently(count int, run func(index int) error) error {
	var group errgroup.Group
	for index := range count {
		group.Go(func() error { return run(index) })
	}
	return group.Wait()
}

func testConditions(t *testing.T, db *client.Client) {
	key, absent, witness := []byte("conditions/key"), []byte("conditions/absent"), []byte("conditions/witness")
	written, err := commit(t, db, func(o *client.OneShot) { o.Put(key, nil) })
	checkError(t, err, nil)
	conditions := []struct {
		add       func(*client.OneShot)
		failedKey []byte
	}{
		{func(o *client.OneShot) { o.RequireAbsent(absent) }, nil},
		{func(o *client.OneShot) { o.RequireAbsent(key) }, key},
		{func(o *client.OneShot) { o.RequirePresent(key) }, nil},
		{func(o *client.OneShot) { o.RequirePresent(absent) }, absent},
		{func(o *client.OneShot) { o.RequireValue(key, nil) }, nil},
		{func(o *client.OneShot) { o.RequireValue(absent, nil) }, absent},
		{func(o *client.OneShot) { o.RequireValue(key, []byte("other")) }, key},
		{func(o *client.OneShot) { o.RequireVersion(key, written.CommitTimestamp) }, nil},
		{func(o *client.OneShot) { o.RequireVersion(absent, 0) }, nil},
		{func(o *client.OneShot) { o.RequireVersion(key, written.CommitTimestamp-1) }, key},
	}
	commitCount := 0
	for index, condition := range conditions {
		_, err := commit(t, db, func(o *client.OneShot) { condition.add(o); o.Add(witness, 1) })
		if condition.failedKey == nil {
			checkError(t, err, nil)
			commitCount++
		} else if failure, _ := errors.AsType[*client.Error](err); !errors.Is(err, client.ErrConditionFailed) || !bytes.Equal(failure.Key, condition.failedKey) {
			t.Fatalf("condition %d: got error %v, expected a failed condition on %q", index, err, condition.failedKey)
		}
	}
	checkValue(t, db, witness, strconv.Itoa(commitCount))
}

func testAddTypeOverflowAndBounds(t *testing.T, db *client.Client) {
	text, counter := []byte("add/text"), []byte("add/counter")
	_, err := commit(t, db, func(o *client.OneShot) { o.Put(text, []byte("x")); o.Put(counter, []byte("5")); o.Add(counter, 5) })
	checkError(t, err, nil)
	for _, step := range []struct {
		build    func(*client.OneShot)
		expected error
	}{
		{func(o *client.OneShot) { o.Add(counter, 1); o.Add(text, 1) }, client.ErrInvalidArgument},
		{func(o *client.OneShot) { o.Add(counter, math.MaxInt64) }, client.ErrInvalidArgument},
		{func(o *client.OneShot) { o.AddBounded(counter, 1, 0, 10) }, client.ErrConditionFailed},
		{func(o *client.OneShot) { o.AddBounded(counter, -11, 0, 10); o.Add(counter, 11) }, client.ErrConditionFailed},
		{func(o *client.OneShot) { o.AddBounded(counter, -10, 0, 10); o.AddBounded(counter, 3, 3, 3) }, nil},
	} {
		_, err := commit(t, db, step.build)
		checkError(t, err, step.expected)
	}
	checkValue(t, db, counter, "3")
}

func testConcurrentAddsRespectBounds(t *testing.T, db *client.Client) {
	const seatCount = 25
	seats := []byte("bounds/seats")
	checkError(t, db.Put(t.Context(), seats, []byte(strconv.Itoa(seatCount))), nil)
	checkError(t, runConcurrently(3*seatCount, func(index int) error {
		_, err := commit(t, db, func(o *client.OneShot) {
			o.AddBounded(seats, -1, 0, math.MaxInt64)
			o.Put(fmt.Appendf(nil, "bounds/ticket/%d", index), nil)
		})
		if errors.Is(err, client.ErrConditionFailed) {
			return nil
		}
		return err
	}), nil)
	checkValue(t, db, seats, "0")
	if tickets, err := collectRows(db.Scan(t.Context(), client.PrefixRange([]byte("bounds/ticket/")))); err != nil || len(tickets) != seatCount {
		t.Fatalf("got %d tickets and error %v, expected %d", len(tickets), err, seatCount)
	}
}

// Each transaction inserts a row with the count of rows that it saw. A phantom
// would give two rows the same value.
func testScanPreventsPhantoms(t *testing.T, db *client.Client) {
	const writerCount = 12
	for _, prefix := range []string{"phantom/{one-shard}/", "phantom/all-shards/"} {
		keyRange := client.PrefixRange([]byte(prefix))
		checkError(t, runConcurrently(writerCount, func(index int) error {
			return db.Update(t.Context(), func(txn *client.Txn) error {
				rows, err := collectRows(txn.Scan(keyRange))
				txn.Put([]byte(prefix+strconv.Itoa(index)), []byte(strconv.Itoa(len(rows))))
				return err
			})
		}), nil)
		rows, err := collectRows(db.Scan(t.Context(), keyRange))
		counts := make(map[string]bool)
		for _, row := range rows {
			counts[string(row.Value)] = true
		}
		if err != nil || len(counts) != writerCount {
			t.Fatalf("%s: got counts %v and error %v, expected %d distinct ones", prefix, counts, err, writerCount)
		}
	}
}

func increment(key []byte, read func(*client.Txn, []byte) (client.Value, error)) func(*client.Txn) error {
	return func(txn *client.Txn) error {
		value, err := read(txn, key)
		count, _ := strconv.Atoi(string(value.Data))
		txn.Put(key, []byte(strconv.Itoa(count+1)))
		return err
	}
}

func testHotRowLosesNoUpdate(t *testing.T, db *client.Client) {
	const writerCount = 100
	for name, read := range map[string]func(*client.Txn, []byte) (client.Value, error){
		"Get": (*client.Txn).Get, "GetForUpdate": (*client.Txn).GetForUpdate,
	} {
		key := []byte("hot/" + name)
		checkError(t, runConcurrently(writerCount, func(int) error { return db.Update(t.Context(), increment(key, read)) }), nil)
		checkValue(t, db, key, strconv.Itoa(writerCount))
	}
}

func testCrossShardOverwritesOfOneKeyAreQueued(t *testing.T, db *client.Client) {
	// Without the lock, each of these took over 30 attempts on average.
	const writerCount, maxMeanAttemptCount = 200, 10
	keys := buildHotKeys(db, "overwritten")
	results := make([]client.Result, writerCount)
	checkError(t, runConcurrently(writerCount, func(index int) (err error) {
		results[index], err = commit(t, db, func(transaction *client.OneShot) {
			transaction.Put(keys[0], []byte(strconv.Itoa(index)))
			transaction.Add(keys[1], 1)
		})
		return err
	}), nil)
	lastIndex, attemptCount := 0, 0
	for index, result := range results {
		if attemptCount += result.AttemptCount; result.CommitTimestamp > results[lastIndex].CommitTimestamp {
			lastIndex = index
		}
	}
	checkValue(t, db, keys[0], strconv.Itoa(lastIndex))
	checkValue(t, db, keys[1], strconv.Itoa(writerCount))
	if attemptCount > writerCount*maxMeanAttemptCount {
		t.Errorf("%d commits took %d attempts, expected at most %d each", writerCount, attemptCount, maxMeanAttemptCount)
	}
}

func testStandbyShowsWholeTransactions(t *testing.T, db *client.Client) {
	const keyCount = 20
	result, err := commit(t, db, func(o *client.OneShot) {
		for index := range keyCount {
			o.Put(fmt.Appendf(nil, "standby/%d", index), nil)
		}
	})
	checkError(t, err, nil)
	readAll := func(txn *client.Txn) error {
		rows, err := collectRows(txn.Scan(client.PrefixRange([]byte("standby/"))))
		if isVisible := txn.ReadPoint().Timestamp >= result.CommitTimestamp; err == nil && (isVisible && len(rows) != keyCount || !isVisible && len(rows) != 0) {
			t.Errorf("the standby shows %d rows at %+v of a commit at %d", len(rows), txn.ReadPoint(), result.CommitTimestamp)
		}
		return err
	}
	checkError(t, db.ViewStandby(t.Context(), readAll), nil)
	point, err := db.WaitForStandby(t.Context(), result)
	if err != nil || point.Timestamp < result.CommitTimestamp {
		t.Fatalf("WaitForStandby(%d) returned %+v and error %v", result.CommitTimestamp, point, err)
	}
	checkError(t, db.ViewStandby(t.Context(), readAll), nil)
}

func testSnapshotOutlivesOrdinaryReadPoint(t *testing.T, db *client.Client) {
	key := []byte("snapshot/key")
	result, err := commit(t, db, func(o *client.OneShot) { o.Put(key, []byte("old")) })
	checkError(t, err, nil)
	_, err = db.WaitForStandby(t.Context(), result)
	checkError(t, err, nil)
	var snapshots []*client.Snapshot
	for _, standby := range []bool{false, true} {
		// The TTL is shorter than the test, so the pin must be renewed.
		snapshot, err := db.OpenSnapshot(t.Context(), client.SnapshotOptions{Standby: standby, TTL: 4 * time.Second})
		checkError(t, err, nil)
		snapshots = append(snapshots, snapshot)
	}
	waitForExpiry(t, db, key)
	for _, snapshot := range snapshots {
		value, getErr := snapshot.Get(t.Context(), key)
		rows, scanErr := collectRows(snapshot.Scan(t.Context(), client.PrefixRange([]byte("snapshot/"))))
		if err := errors.Join(getErr, scanErr, snapshot.Close()); err != nil || string(value.Data) != "old" || len(rows) != 1 || string(rows[0].Value) != "old" {
			t.Errorf("the snapshot at %+v returned %q, %d rows and error %v, expected only the old row", snapshot.ReadPoint(), value.Data, len(rows), err)
		}
	}
}

// waitForExpiry overwrites key until a read point that was taken before has expired.
func waitForExpiry(t *testing.T, db *client.Client, key []byte) {
	t.Helper()
	var lastErr error
	err := db.View(t.Context(), func(txn *client.Txn) error {
		for deadline := time.Now().Add(2 * time.Minute); lastErr == nil && time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
			_, lastErr = txn.Get(key)
			checkError(t, db.Put(t.Context(), key, bytes.Repeat([]byte("new"), 30_000)), nil)
		}
		return nil
	})
	checkError(t, err, nil)
	checkError(t, lastErr, client.ErrSnapshotExpired)
}

func testReservedKeysAreRefused(t *testing.T, db *client.Client) {
	for _, key := range []string{"", "\xff\xffreserved"} {
		if err := db.Put(t.Context(), []byte(key), nil); !errors.Is(err, client.ErrInvalidArgument) && !errors.Is(err, client.ErrPermissionDenied) {
			t.Errorf("Put(%q) returned %v, expected a refusal", key, err)
		}
	}
}

func testLargestKeysAndValues(t *testing.T, db *client.Client) {
	// Together the values exceed the size of one Get response.
	const rowCount = 9
	value := make([]byte, client.MaxValueBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	var keys [][]byte
	for index := range rowCount {
		keys = append(keys, fmt.Appendf(nil, "large/%0*d", client.MaxKeyBytes-len("large/"), index))
	}
	// The first transaction has exactly MaxTransactionBytes, and is overwritten.
	_, err := commit(t, db, func(o *client.OneShot) {
		for _, key := range keys[:4] {
			o.Put(key, value[len(key):])
		}
	})
	checkError(t, err, nil)
	for _, key := range keys {
		checkError(t, db.Put(t.Context(), key, value), nil)
	}
	values, getErr := db.GetMany(t.Context(), keys)
	rows, scanErr := collectRows(db.Scan(t.Context(), client.PrefixRange([]byte("large/"))))
	if err := errors.Join(getErr, scanErr); err != nil || len(rows) != rowCount {
		t.Fatalf("got %d rows and error %v, expected %d", len(rows), err, rowCount)
	}
	for index, key := range keys {
		if !bytes.Equal(values[index].Data, value) || !bytes.Equal(rows[index].Key, key) || !bytes.Equal(rows[index].Value, value) {
			t.Fatalf("row %d differs from what was written", index)
		}
	}
	// The read range ends at the successor of a key of the maximum length.
	checkError(t, db.Update(t.Context(), func(txn *client.Txn) error {
		_, err := collectRows(txn.Scan(client.Range{Start: keys[0], Limit: 1}))
		txn.Delete(keys[0])
		return err
	}), nil)
}

func testLargestKeyCount(t *testing.T, db *client.Client) {
	keys := make([][]byte, client.MaxTransactionKeys)
	for index := range keys {
		keys[index] = fmt.Appendf(nil, "many/%06d", index)
	}
	// A key that is read and written counts once.
	result, err := db.UpdateWithResult(t.Context(), func(txn *client.Txn) error {
		_, err := txn.GetMany(keys)
		for _, key := range keys {
			txn.Put(key, key)
		}
		return err
	})
	checkError(t, err, nil)
	snapshot, err := db.OpenSnapshot(t.Context(), client.SnapshotOptions{})
	checkError(t, err, nil)
	defer snapshot.Close()
	rows, err := collectRows(snapshot.Scan(t.Context(), client.PrefixRange([]byte("many/"))))
	if err != nil || len(rows) != len(keys) {
		t.Fatalf("got %d rows and error %v, expected %d", len(rows), err, len(keys))
	}
	for index, row := range rows {
		if !bytes.Equal(row.Key, keys[index]) || !bytes.Equal(row.Value, keys[index]) || row.Version != result.CommitTimestamp {
			t.Fatalf("row %d is %q=%q at version %d, expected %q at %d", index, row.Key, row.Value, row.Version, keys[index], result.CommitTimestamp)
		}
	}
}

// An Add is not idempotent, so the counters reveal any commit that was lost or repeated.
func testNodeFailuresApplyEachCommitOnce(t *testing.T, cluster *localcluster.Cluster, db *client.Client) {
	const writerCount = 32
	var commitCount atomic.Int64
	var stopped atomic.Bool
	total := []byte("failures/total")
	writers, ctx := errgroup.WithContext(t.Context())
	for writer := range writerCount {
		writers.Go(func() error {
			var transaction client.OneShot
			transaction.Add(fmt.Appendf(nil, "failures/%d", writer), 1)
			transaction.Add(total, 1)
			for ; !stopped.Load(); commitCount.Add(1) {
				if _, err := db.Commit(ctx, &transaction); err != nil {
					return err
				}
			}
			return nil
		})
	}
	waitForCommits := func() {
		for target := commitCount.Load() + 10*writerCount; commitCount.Load() < target && ctx.Err() == nil; {
			time.Sleep(10 * time.Millisecond)
		}
	}
	for index, fail := range []func(...kv.NodeID) error{cluster.Kill, cluster.Pause} {
		id := cluster.NodeIDsOf(localcluster.East)[index]
		checkError(t, cluster.WaitUntilSynchronized(t.Context()), nil)
		waitForCommits()
		checkError(t, fail(id), nil)
		waitForCommits()
		checkError(t, cluster.StartNodes(t.Context(), id), nil)
	}
	stopped.Store(true)
	checkError(t, writers.Wait(), nil)
	checkValue(t, db, total, strconv.FormatInt(commitCount.Load(), 10))
}
