package client

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

func TestReadsObserveOwnWrites(t *testing.T) {
	cluster, db := startScriptedClient(t, nil)
	keys := rapid.StringMatching("[a-l]")
	integers := rapid.Map(rapid.IntRange(-9, 9), strconv.Itoa)
	rapid.Check(t, func(r *rapid.T) {
		model := rapid.MapOf(keys, integers).Draw(r, "stored rows")
		cluster.modify(func() { cluster.rows = maps.Clone(model) })
		require.NoError(t, db.Update(newTestContext(t), func(txn *Txn) error {
			r.Repeat(map[string]func(*rapid.T){
				"put": func(r *rapid.T) {
					key, value := keys.Draw(r, "key"), integers.Draw(r, "value")
					txn.Put([]byte(key), []byte(value))
					model[key] = value
				},
				"delete": func(r *rapid.T) {
					key := keys.Draw(r, "key")
					txn.Delete([]byte(key))
					delete(model, key)
				},
				"delete range": func(r *rapid.T) {
					start, end, shard := keys.Draw(r, "start"), keys.Draw(r, "end"), rapid.IntRange(anyShard, 1).Draw(r, "shard")
					deleted := Range{Start: []byte(start), End: []byte(end)}
					if shard != anyShard {
						deleted = deleted.InShard(shard)
					}
					txn.DeleteRange(deleted)
					maps.DeleteFunc(model, func(key, _ string) bool {
						return key >= start && key < end && (shard == anyShard || shard == db.ShardOfKey([]byte(key)))
					})
				},
				"add": func(r *rapid.T) {
					key := keys.Draw(r, "key")
					txn.Add([]byte(key), 3)
					previous, _ := strconv.Atoi(model[key])
					model[key] = strconv.Itoa(previous + 3)
				},
				"get": func(r *rapid.T) { compareGet(r, txn, model, keys.Draw(r, "key"), keys.Draw(r, "key")) },
				"scan": func(r *rapid.T) {
					compareScan(r, txn, model, keys.Draw(r, "start"), rapid.IntRange(0, 5).Draw(r, "limit"), rapid.Bool().Draw(r, "reverse"))
				},
			})
			return nil
		}))
	})
}

func compareGet(r *rapid.T, txn *Txn, model map[string]string, first, second string) {
	values, err := txn.GetMany([][]byte{[]byte(first), []byte(second)})
	if err != nil {
		r.Fatal(err)
	}
	for index, key := range []string{first, second} {
		if expected, found := model[key]; values[index].Found != found || string(values[index].Data) != expected {
			r.Fatalf("key %q is %+v, expected %q", key, values[index], expected)
		}
	}
}

func compareScan(r *rapid.T, txn *Txn, model map[string]string, start string, limit int, reverse bool) {
	const end = "l"
	var actual, expected []string
	for row, err := range txn.Scan(Range{Start: []byte(start), End: []byte(end), Limit: limit, Reverse: reverse}) {
		if err != nil {
			r.Fatal(err)
		}
		actual = append(actual, string(row.Key)+"="+string(row.Value))
	}
	keys := slices.Sorted(maps.Keys(model))
	if reverse {
		slices.Reverse(keys)
	}
	for _, key := range keys {
		if key >= start && key < end && (limit == 0 || len(expected) < limit) {
			expected = append(expected, key+"="+model[key])
		}
	}
	if !slices.Equal(actual, expected) {
		r.Fatalf("scan returned %v, expected %v", actual, expected)
	}
}

func TestCommitValidatesWhatWasRead(t *testing.T) {
	cluster, db := startScriptedClient(t, nil)
	cluster.modify(func() { cluster.rows = map[string]string{"a": "1", "b": "2", "c": "3", "d": "4", "e": "5"} })
	require.NoError(t, db.Update(newTestContext(t), func(txn *Txn) error {
		txn.Put([]byte("overwritten"), nil)
		txn.Add([]byte("counter"), 1)
		_, err := txn.GetMany([][]byte{[]byte("x"), []byte("overwritten"), []byte("counter"), []byte("x")})
		for _, keyRange := range []Range{{Start: []byte("a"), End: []byte("f")}, {Start: []byte("a"), Limit: 2}, {End: []byte("dd"), Limit: 2, Reverse: true}} {
			for _, scanErr := range txn.Scan(keyRange) {
				err = errors.Join(err, scanErr)
			}
		}
		for _, scanErr := range txn.Scan(Range{Start: []byte("dd")}) {
			err = errors.Join(err, scanErr)
			break
		}
		return err
	}))
	request := cluster.listRequests(isCommit)[0].Commit
	requireEqual(t, "read timestamp", request.ReadPoint.Timestamp, fakeReadTimestamp)
	requireEqual(t, "read keys", request.ReadKeys, [][]byte{[]byte("counter"), []byte("x")})
	var ranges []string
	for _, keyRange := range request.ReadRanges {
		ranges = append(ranges, fmt.Sprintf("[%s, %s)", keyRange.Start, keyRange.End))
	}
	requireEqual(t, "read ranges", ranges, []string{"[a, f)", "[a, b\x00)", "[counter, dd)", "[dd, e\x00)"})
	for _, scan := range cluster.listRequests(func(request *pb.Request) bool { return request.Scan != nil }) {
		requireEqual(t, "scan timestamp", scan.Scan.ReadPoint.Timestamp, fakeReadTimestamp)
	}
}

func TestReverseScanFailsOnNodeThatIgnoresIt(t *testing.T) {
	_, db := startScriptedClient(t, func(_ *fakeNode, request *pb.Request) *pb.Response {
		if request.Scan == nil {
			return nil
		}
		return &pb.Response{Scan: &pb.ScanResponse{Rows: []*pb.Row{{Key: []byte("first")}}}}
	})
	var errs []error
	for _, err := range db.Scan(newTestContext(t), Range{Reverse: true}) {
		errs = append(errs, err)
	}
	require.Len(t, errs, 1)
	require.ErrorIs(t, errs[0], ErrInvalidArgument)
}

func TestPartialGetResponseIsContinuedAtSameReadPoint(t *testing.T) {
	cluster, db := startScriptedClient(t, func(_ *fakeNode, request *pb.Request) *pb.Response {
		values := []*pb.Value{{Found: true, Value: request.Get.Keys[0]}}
		return &pb.Response{Get: &pb.GetResponse{Values: values, ReadPoint: &pb.ReadPoint{Timestamp: 5}}}
	})
	values, err := db.GetMany(newTestContext(t), [][]byte{[]byte("a"), []byte("b")})
	require.NoError(t, err)
	requireEqual(t, "values", values, []Value{{Data: []byte("a"), Found: true}, {Data: []byte("b"), Found: true}})
	requireEqual(t, "timestamp of the second request", cluster.listRequests(isGet)[1].Get.ReadPoint.Timestamp, 5)
}

func TestConflictsEscalateToAdvisoryLocks(t *testing.T) {
	requireEscalation(t, "hot", 1)
	requireEscalation(t, "cold", 2)
}

// requireEscalation requires that a transaction which writes writtenKey locks "hot" after conflictCount conflicts.
func requireEscalation(t *testing.T, writtenKey string, conflictCount int) {
	cluster, db := startScriptedClient(t, failCommits(3, &pb.Error{Code: pb.Error_CONFLICT, Key: []byte("hot")}))
	result, err := db.UpdateWithResult(newTestContext(t), func(txn *Txn) error {
		_, firstErr := txn.Get([]byte("cold"))
		_, secondErr := txn.Get([]byte("hot"))
		txn.Put([]byte(writtenKey), nil)
		return errors.Join(firstErr, secondErr)
	})
	require.NoError(t, err)
	requireEqual(t, "AttemptCount", result.AttemptCount, 4)
	escalatedCommits := cluster.listRequests(isCommit)[conflictCount:]
	lockingReads := cluster.listRequests(func(request *pb.Request) bool {
		return request.Get.GetLockOwner() != 0 && !request.Get.Unlock && request.Get.ReadPoint.GetTimestamp() == 0
	})
	requireEqual(t, "count of locking reads without a timestamp", len(lockingReads), 4-conflictCount)
	for index, read := range lockingReads {
		requireEqual(t, "locked keys", read.Get.Keys, [][]byte{[]byte("hot")})
		requireEqual(t, "lock owner", read.Get.LockOwner, escalatedCommits[index].Commit.LockOwner)
	}
}

func TestConflictsOfRangeDeleteEscalateToRangeLock(t *testing.T) {
	cluster, db := startScriptedClient(t, failCommits(escalationConflictCount, &pb.Error{Code: pb.Error_CONFLICT, Key: []byte("a1")}))
	var transaction OneShot
	transaction.DeleteRange(PrefixRange([]byte("a")))
	_, err := db.Commit(newTestContext(t), &transaction)
	require.NoError(t, err)
	locks := cluster.listRequests(func(request *pb.Request) bool { return len(request.Get.GetLockRanges()) > 0 && !request.Get.Unlock })
	require.Len(t, locks, 1)
	requireEqual(t, "lock owner", cluster.listRequests(isCommit)[escalationConflictCount].Commit.LockOwner, locks[0].Get.LockOwner)
	require.ErrorIs(t, db.DeleteRange(newTestContext(t), Range{Start: []byte("a"), Limit: 1}), ErrInvalidArgument)
}

func TestLocksAreReleasedWithoutCommit(t *testing.T) {
	for _, functionErr := range []error{nil, errors.New("rejected by the application")} {
		cluster, db := startScriptedClient(t, nil)
		err := db.Update(newTestContext(t), func(txn *Txn) error {
			_, err := txn.GetForUpdate([]byte("hot"))
			require.NoError(t, err)
			return functionErr
		})
		requireEqual(t, "error", err, functionErr)
		waitUntil(t, "the unlock has arrived", func() bool { return len(cluster.listRequests(isGet)) == 2 })
		requests := cluster.listRequests(isGet)
		requireEqual(t, "unlock", requests[1].Get, &pb.GetRequest{Keys: requests[0].Get.Keys, LockOwner: requests[0].Get.LockOwner, Unlock: true})
		requireEqual(t, "commit count", len(cluster.listRequests(isCommit)), 0)
	}
}

func TestIgnoredReadErrorPreventsCommit(t *testing.T) {
	cluster, db := startScriptedClient(t, func(*fakeNode, *pb.Request) *pb.Response { return newErrorResponse(pb.Error_PERMISSION_DENIED) })
	err := db.Update(newTestContext(t), func(txn *Txn) error {
		value, _ := txn.Get([]byte("key"))
		txn.Put([]byte("copy"), value.Data)
		return nil
	})
	_ = requireErrorKind(t, err, ErrPermissionDenied)
	requireEqual(t, "commit count", len(cluster.listRequests(isCommit)), 0)
}

func TestExpiredViewIsRetriedABoundedNumberOfTimes(t *testing.T) {
	_, db := startScriptedClient(t, func(_ *fakeNode, request *pb.Request) *pb.Response {
		if request.Get.ReadPoint.Timestamp != 0 {
			return newErrorResponse(pb.Error_SNAPSHOT_EXPIRED)
		}
		return nil
	})
	attemptCount := 0
	err := db.View(newTestContext(t), func(txn *Txn) error {
		attemptCount++
		_, firstErr := txn.Get([]byte("a"))
		_, secondErr := txn.Get([]byte("b"))
		return errors.Join(firstErr, secondErr)
	})
	_ = requireErrorKind(t, err, ErrSnapshotExpired)
	requireEqual(t, "attempt count", attemptCount, maxExpiredRetries+1)
}

func TestMisusedTxnFails(t *testing.T) {
	_, db := startScriptedClient(t, nil)
	var escaped *Txn
	err := db.View(newTestContext(t), func(txn *Txn) error {
		escaped = txn
		txn.Put([]byte("key"), nil)
		return nil
	})
	_ = requireErrorKind(t, err, ErrInvalidArgument)
	_, err = escaped.Get([]byte("key"))
	_ = requireErrorKind(t, err, ErrClosed)
}

func TestSnapshotIsRenewedAndReleased(t *testing.T) {
	cluster, db := startScriptedClient(t, nil)
	listPins := func() []receivedRequest {
		return cluster.listRequests(func(request *pb.Request) bool { return request.PinSnapshot != nil })
	}
	snapshot, err := db.OpenSnapshot(newTestContext(t), SnapshotOptions{TTL: time.Second})
	require.NoError(t, err)
	pinned := &pb.ReadPoint{Timestamp: fakeReadTimestamp, Timeline: firstTimeline, Pinned: true, PinId: fakePinID}
	_, err = snapshot.Get(newTestContext(t), []byte("key"))
	require.NoError(t, err)
	requireEqual(t, "read point", cluster.listRequests(isGet)[0].Get.ReadPoint, pinned)
	waitUntil(t, "the pin is renewed", func() bool { return len(listPins()) >= 2 })
	requireEqual(t, "renewal", listPins()[1].PinSnapshot, &pb.PinSnapshotRequest{ReadPoint: pinned, TtlMs: 1000})

	require.NoError(t, snapshot.Close())
	if !slices.ContainsFunc(listPins(), func(pin receivedRequest) bool { return pin.PinSnapshot.TtlMs == 0 }) {
		t.Fatal("Close did not release the pin")
	}
	_, err = snapshot.Get(newTestContext(t), []byte("key"))
	_ = requireErrorKind(t, err, ErrClosed)
}
