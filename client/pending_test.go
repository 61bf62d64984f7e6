package client

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

const fakeLeaderToken = 77

var errRejected = errors.New("rejected by the application")

// startPendingCluster answers a first read that asks for pending writes with
// "pending", and other reads with "current". Both have the same version, as after a lost write.
func startPendingCluster(t *testing.T, readsPendingWrites bool, commits script) (*fakeCluster, *Client) {
	t.Helper()
	cluster, db := startScriptedClient(t, func(node *fakeNode, request *pb.Request) *pb.Response {
		if get := request.Get; get.GetBindToLeader() && get.ReadPoint.Timestamp == 0 && len(get.Keys) == 1 {
			binding := &pb.LeaderBinding{LeaderToken: fakeLeaderToken, HasPendingWrites: get.ReadPendingWrites}
			value := &pb.Value{Found: true, Value: []byte(map[bool]string{false: "current", true: "pending"}[get.ReadPendingWrites])}
			point := &pb.ReadPoint{Timestamp: fakeReadTimestamp, Timeline: firstTimeline, Binding: binding}
			return &pb.Response{Get: &pb.GetResponse{Values: []*pb.Value{value}, ReadPoint: point}}
		}
		if commits == nil {
			return nil
		}
		return commits(node, request)
	})
	db.config.ReadPendingWrites = readsPendingWrites
	cluster.modify(func() { cluster.rows = map[string]string{"key": "current"} })
	return cluster, db
}

// runOnBothPaths runs test with functions that execute build through Update and through Submit.
func runOnBothPaths(t *testing.T, test func(t *testing.T, run func(*Client, func(Value, *OneShot) error) (Result, error))) {
	t.Run("Update", func(t *testing.T) {
		test(t, func(db *Client, build func(Value, *OneShot) error) (Result, error) {
			return db.UpdateWithResult(newTestContext(t), func(txn *Txn) error {
				value, err := txn.Get([]byte("key"))
				if err != nil {
					return err
				}
				return build(value, &txn.writes)
			})
		})
	})
	t.Run("Submit", func(t *testing.T) {
		test(t, func(db *Client, build func(Value, *OneShot) error) (Result, error) {
			return submitAndWait(newTestContext(t), db, []byte("key"), build)
		})
	})
}

func TestCommitCarriesBindingOfItsRead(t *testing.T) {
	runOnBothPaths(t, func(t *testing.T, run func(*Client, func(Value, *OneShot) error) (Result, error)) {
		cluster, db := startPendingCluster(t, false, nil)
		_, err := run(db, buildCopy)
		require.NoError(t, err)
		requireEqual(t, "read count", len(cluster.listRequests(isGet)), 1)
		requireEqual(t, "LeaderToken", cluster.listRequests(isCommit)[0].Commit.ReadPoint.Binding.GetLeaderToken(), fakeLeaderToken)
	})
}

func TestNoResultComesFromPendingWrite(t *testing.T) {
	for name, finish := range map[string]func(*OneShot) error{
		"no writes":        func(*OneShot) error { return nil },
		"error":            func(*OneShot) error { return errRejected },
		"invalid write":    func(writes *OneShot) error { writes.Put(nil, nil); return nil },
		"failed condition": func(writes *OneShot) error { writes.RequireAbsent([]byte("other")); return nil },
	} {
		t.Run(name, func(t *testing.T) {
			runOnBothPaths(t, func(t *testing.T, run func(*Client, func(Value, *OneShot) error) (Result, error)) {
				for readsPendingWrites, expectedAttemptCount := range map[bool]int{false: 1, true: 2} {
					_, db := startPendingCluster(t, readsPendingWrites, failCommits(2, &pb.Error{Code: pb.Error_CONDITION_FAILED}))
					var lastValue string
					result, err := run(db, func(value Value, writes *OneShot) error {
						lastValue = string(value.Data)
						return finish(writes)
					})
					requireEqual(t, "last value", lastValue, "current")
					requireEqual(t, "AttemptCount", result.AttemptCount, expectedAttemptCount)
					requireEqual(t, "ReadTimestamp", result.ReadTimestamp, fakeReadTimestamp)
					requireEqual(t, "success", err == nil, name == "no writes")
				}
			})
		})
	}
}

func TestSecondReadCarriesBindingOfFirst(t *testing.T) {
	cluster, db := startPendingCluster(t, false, nil)
	require.NoError(t, db.Update(newTestContext(t), func(txn *Txn) error {
		_, firstErr := txn.Get([]byte("key"))
		_, secondErr := txn.Get([]byte("second"))
		return errors.Join(firstErr, secondErr)
	}))
	point := cluster.listRequests(isGet)[1].Get.ReadPoint
	requireEqual(t, "timestamp and token", []uint64{point.Timestamp, point.Binding.GetLeaderToken()}, []uint64{fakeReadTimestamp, fakeLeaderToken})
}

func TestLockingReadChecksEarlierReadsInSameRequest(t *testing.T) {
	for readsPendingWrites, expectedAttemptCount := range map[bool]int{false: 1, true: 2} {
		cluster, db := startPendingCluster(t, readsPendingWrites, nil)
		result, err := db.UpdateWithResult(newTestContext(t), func(txn *Txn) error {
			_, firstErr := txn.Get([]byte("key"))
			_, secondErr := txn.GetForUpdate([]byte("second"))
			txn.Put([]byte("second"), nil)
			return errors.Join(firstErr, secondErr)
		})
		require.NoError(t, err)
		requireEqual(t, "AttemptCount", result.AttemptCount, expectedAttemptCount)
		second := cluster.listRequests(isGet)[1].Get
		requireEqual(t, "keys", second.Keys, [][]byte{[]byte("second"), []byte("key")})
		requireEqual(t, "UnlockedKeyCount", second.UnlockedKeyCount, 1)
	}
}
