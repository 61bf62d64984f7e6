package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

const fakeLockPriority = 77

func isLockingGet(request *pb.Request) bool {
	return request.Get.GetLockOwner() != 0 && !request.Get.Unlock
}

// describeGets returns the keys and the lock priority of each Get.
func (cluster *fakeCluster) describeGets() (descriptions []string) {
	for _, request := range cluster.listRequests(isGet) {
		descriptions = append(descriptions, fmt.Sprintf("%s %d", bytes.Join(request.Get.Keys, []byte("+")), request.Get.LockPriority))
	}
	return descriptions
}

// newGetResponse returns each key of request as its own value.
func newGetResponse(request *pb.Request, version uint64) *pb.Response {
	response := &pb.GetResponse{ReadPoint: &pb.ReadPoint{Timestamp: fakeReadTimestamp, Timeline: firstTimeline}, LockPriority: fakeLockPriority}
	for _, key := range request.Get.Keys {
		response.Values = append(response.Values, &pb.Value{Found: true, Value: key, Version: version})
	}
	return &pb.Response{Get: response}
}

func TestRowThatChangedDuringWaitRerunsFunctionWithAllLocksInOneRequest(t *testing.T) {
	cluster, db := startScriptedClient(t, func(_ *fakeNode, request *pb.Request) *pb.Response {
		if !isLockingGet(request) {
			return nil
		}
		// The third lock has a queue, and the other rows change meanwhile.
		return newGetResponse(request, uint64(len(request.Get.Keys)/3))
	})
	result, err := db.UpdateWithResult(newTestContext(t), func(txn *Txn) error {
		for _, key := range []string{"b", "a", "c"} {
			value, err := txn.GetForUpdate([]byte(key))
			if err != nil {
				return err
			}
			requireEqual(t, "value", string(value.Data), key)
			txn.Put([]byte(key), nil)
		}
		return nil
	})
	require.NoError(t, err)
	requireEqual(t, "AttemptCount", result.AttemptCount, 2)
	requireEqual(t, "requests", cluster.describeGets(), []string{"b 0", "a+b 77", "c+b+a 77", "b+a+c 77"})
	commit := cluster.listRequests(isCommit)[0].Commit
	requireEqual(t, "lock owner", commit.LockOwner, cluster.listRequests(isGet)[0].Get.LockOwner)
	requireEqual(t, "read keys", commit.ReadKeys, [][]byte{[]byte("a"), []byte("b"), []byte("c")})
}

func TestGetManyForUpdateLocksMoreKeysThanItRefreshes(t *testing.T) {
	cluster, db := startScriptedClient(t, nil)
	var keys [][]byte
	for index := range maxRefreshedKeyCount + 1 {
		keys = append(keys, fmt.Append(nil, index))
	}
	require.NoError(t, db.Update(newTestContext(t), func(txn *Txn) error {
		_, err := txn.GetManyForUpdate(keys)
		return err
	}))
	waitUntil(t, "the unlock has arrived", func() bool { return len(cluster.listRequests(isGet)) == 2 })
	for _, request := range cluster.listRequests(isGet) {
		requireEqual(t, "keys", request.Get.Keys, keys)
		requireEqual(t, "UnlockedKeyCount", request.Get.UnlockedKeyCount, 0)
	}
}

func TestFullLockQueueIsRetriedWithItsPriorityUnlessDeadlineIsNear(t *testing.T) {
	cluster, db := startScriptedClient(t, func(_ *fakeNode, request *pb.Request) *pb.Response {
		if !isLockingGet(request) || string(request.Get.Keys[0]) == "busy" && request.Get.LockPriority == fakeLockPriority {
			return nil
		}
		return &pb.Response{Error: &pb.Error{Code: pb.Error_THROTTLED, Key: request.Get.Keys[0], LockPriority: fakeLockPriority}}
	})
	lockKey := func(ctx context.Context, key string) error {
		return db.Update(ctx, func(txn *Txn) error {
			_, err := txn.GetForUpdate([]byte(key))
			return err
		})
	}
	require.NoError(t, lockKey(newTestContext(t), "busy"))
	requireEqual(t, "requests", cluster.describeGets()[:2], []string{"busy 0", "busy 77"})

	ctx, cancel := context.WithTimeout(t.Context(), 2*timing.MaxLockWait)
	defer cancel()
	err := requireErrorKind(t, lockKey(ctx, "overloaded"), ErrThrottled)
	requireEqual(t, "the error matches context.DeadlineExceeded", errors.Is(err, context.DeadlineExceeded), false)
	requests := cluster.listRequests(func(request *pb.Request) bool {
		return isLockingGet(request) && string(request.Get.Keys[0]) == "overloaded"
	})
	if len(requests) > 2 {
		t.Fatalf("the client sent %d requests, expected at most 2", len(requests))
	}
}
