package client

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

// extendHotKey keeps the entry of key from expiring during a test.
func extendHotKey(db *Client, key []byte, update func(entry *hotKey, expiry time.Time)) {
	db.pool.hotKeys.updateEntry(key, func(entry *hotKey, now time.Time) { update(entry, now.Add(time.Hour)) })
}

func markQueueFull(db *Client, key []byte) {
	extendHotKey(db, key, func(entry *hotKey, expiry time.Time) {
		entry.refusal = lockRefusal{expiry: expiry, priority: fakeLockPriority, maxWait: timing.MaxLockWait}
	})
}

func TestOnlyCrossShardOverwriteLocksItsContendedKey(t *testing.T) {
	hot, other := findKeyOfShard(0), findKeyOfShard(1)
	for name, test := range map[string]struct {
		build             func(*OneShot)
		expectedLockCount int
	}{
		"cross-shard put":    {func(o *OneShot) { o.Put(hot, nil); o.Put(other, nil) }, 1},
		"cross-shard delete": {func(o *OneShot) { o.Put(other, nil); o.Delete(hot) }, 1},
		"cross-shard add":    {func(o *OneShot) { o.Add(hot, 1); o.Put(other, nil) }, 0},
		"one-shard put":      {func(o *OneShot) { o.Put(hot, nil) }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, db := startScriptedClient(t, failCommits(escalationConflictCount, &pb.Error{Code: pb.Error_CONFLICT, Key: hot}))
			var transaction OneShot
			test.build(&transaction)
			_, err := db.Commit(newTestContext(t), &transaction)
			require.NoError(t, err)
			locks, commit := cluster.listRequests(isLockingGet), cluster.listRequests(isCommit)[escalationConflictCount].Commit
			require.Len(t, locks, test.expectedLockCount)
			for _, lock := range locks {
				requireEqual(t, "locked keys", lock.Get.Keys, [][]byte{hot})
				requireEqual(t, "lock owner", commit.LockOwner, lock.Get.LockOwner)
			}
			requireEqual(t, "read timestamp", commit.ReadPoint.Timestamp, 0)

			extendHotKey(db, hot, func(entry *hotKey, expiry time.Time) { entry.lockingExpiry = expiry })
			result, err := db.Commit(newTestContext(t), &transaction)
			require.NoError(t, err)
			requireEqual(t, "AttemptCount of the next transaction", result.AttemptCount, 1)
			require.Len(t, cluster.listRequests(isLockingGet), 2*test.expectedLockCount)
		})
	}
}

func TestRefusalIsPredictedOnlyForYoungerRequestsThatWaitNoLonger(t *testing.T) {
	var table hotKeyTable
	key, otherKey := []byte("hot"), []byte("other")
	table.recordRefusal(&pb.GetRequest{MaxLockWaitMs: 1000}, &Error{Key: key, lockPriority: fakeLockPriority})
	table.updateEntry(key, func(entry *hotKey, now time.Time) { entry.refusal.expiry = now.Add(time.Hour) })
	predict := func(request *pb.GetRequest, maxWait time.Duration) *Error {
		return table.predictRefusal(request, maxWait, fakeEpoch)
	}
	first := predict(&pb.GetRequest{Keys: [][]byte{otherKey, key}}, time.Second)
	requireEqual(t, "Key", requireErrorKind(t, first.asError(), ErrThrottled).Key, key)
	requireEqual(t, "lockPriority", first.lockPriority, uint64(kv.Epoch(fakeEpoch).Timestamp()))
	require.Nil(t, predict(&pb.GetRequest{Keys: [][]byte{key}, LockPriority: fakeLockPriority}, time.Second), "request of the same age")
	require.Nil(t, predict(&pb.GetRequest{Keys: [][]byte{key}}, 2*time.Second), "request with a longer wait")
	require.Nil(t, predict(&pb.GetRequest{Keys: [][]byte{otherKey, key}, UnlockedKeyCount: 1}, time.Second), "request that only reads the key")

	table.updateEntry(key, func(entry *hotKey, now time.Time) { entry.refusal.expiry = now.Add(-time.Second) })
	require.Nil(t, predict(&pb.GetRequest{Keys: [][]byte{key}}, time.Second), "request after the expiry")
	table.removeExpired()
	require.True(t, table.isEmpty())
}

func TestWritersOfKeyWithFullQueueSendNeitherLocksNorCommits(t *testing.T) {
	for name, read := range map[string]func(*Txn, []byte) (Value, error){"Get": (*Txn).Get, "GetForUpdate": (*Txn).GetForUpdate} {
		t.Run(name, func(t *testing.T) {
			cluster, db := startScriptedClient(t, nil)
			key := []byte("hot")
			markQueueFull(db, key)
			ctx, cancel := context.WithTimeout(t.Context(), 2*timing.MaxLockWait)
			defer cancel()
			require.ErrorIs(t, db.Update(ctx, func(txn *Txn) error {
				_, err := read(txn, key)
				txn.Put(key, nil)
				return err
			}), ErrThrottled)
			require.Empty(t, cluster.listRequests(isLockingGet))
			require.Empty(t, cluster.listRequests(isCommit))
		})
	}
}

func TestOwnerOfLockWithFullQueueTakesFurtherLocks(t *testing.T) {
	_, db := startScriptedClient(t, func(_ *fakeNode, request *pb.Request) *pb.Response {
		if !isLockingGet(request) {
			return nil
		}
		response := newGetResponse(request, 1)
		response.Get.LockPriority++
		return response
	})
	require.NoError(t, db.Update(newTestContext(t), func(txn *Txn) error {
		if _, err := txn.GetForUpdate([]byte("hot")); err != nil {
			return err
		}
		markQueueFull(db, []byte("hot"))
		_, err := txn.GetForUpdate([]byte("other"))
		return err
	}))
}
