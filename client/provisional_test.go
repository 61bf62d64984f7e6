package client

import (
	"errors"
	"testing"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

const fakeFetchToken = 77

var errRejected = errors.New("rejected by the application")

// startProvisionalCluster answers provisional reads with staleValue, and strict
// ones with "current". Both have the same version, as after a lost pending write.
func startProvisionalCluster(t *testing.T, staleValue string, commits script) (*fakeCluster, *Client) {
	t.Helper()
	cluster, db := startScriptedClient(t, func(node *fakeNode, request *pb.Request) *pb.Response {
		if request.Get.GetReadPoint().GetProvisional() {
			point := &pb.ReadPoint{Timestamp: fakeReadTimestamp - 1, Timeline: firstTimeline, Provisional: true, FetchToken: fakeFetchToken}
			return &pb.Response{Get: &pb.GetResponse{Values: []*pb.Value{{Found: true, Value: []byte(staleValue)}}, ReadPoint: point}}
		}
		if commits == nil {
			return nil
		}
		return commits(node, request)
	})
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

func TestProvisionalReadIsCommittedWithoutConfirmation(t *testing.T) {
	runOnBothPaths(t, func(t *testing.T, run func(*Client, func(Value, *OneShot) error) (Result, error)) {
		cluster, db := startProvisionalCluster(t, "current", nil)
		_, err := run(db, buildCopy)
		requireNoError(t, err)
		point := cluster.listRequests(isCommit)[0].Commit.ReadPoint
		requireEqual(t, "read count", len(cluster.listRequests(isGet)), 1)
		requireEqual(t, "provisional flag and token", []any{point.Provisional, point.FetchToken}, []any{true, uint64(fakeFetchToken)})
	})
}

func TestNoResultComesFromStaleProvisionalRead(t *testing.T) {
	for name, finish := range map[string]func(*OneShot) error{
		"no writes":        func(*OneShot) error { return nil },
		"error":            func(*OneShot) error { return errRejected },
		"invalid write":    func(writes *OneShot) error { writes.Put(nil, nil); return nil },
		"failed condition": func(writes *OneShot) error { writes.RequireAbsent([]byte("other")); return nil },
	} {
		t.Run(name, func(t *testing.T) {
			runOnBothPaths(t, func(t *testing.T, run func(*Client, func(Value, *OneShot) error) (Result, error)) {
				for provisionalValue, expectedAttemptCount := range map[string]int{"current": 1, "stale": 2} {
					_, db := startProvisionalCluster(t, provisionalValue, failCommits(2, &pb.Error{Code: pb.Error_CONDITION_FAILED}))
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

func TestFailedConfirmationHidesFunctionError(t *testing.T) {
	runOnBothPaths(t, func(t *testing.T, run func(*Client, func(Value, *OneShot) error) (Result, error)) {
		_, db := startProvisionalCluster(t, "stale", func(*fakeNode, *pb.Request) *pb.Response { return newErrorResponse(pb.Error_PERMISSION_DENIED) })
		_, err := run(db, func(Value, *OneShot) error { return errRejected })
		_ = requireErrorKind(t, err, ErrPermissionDenied)
	})
}

func TestSecondReadConfirmsFirstInSameRequest(t *testing.T) {
	cluster, db := startProvisionalCluster(t, "current", nil)
	requireNoError(t, db.Update(newTestContext(t), func(txn *Txn) error {
		_, firstErr := txn.Get([]byte("key"))
		_, secondErr := txn.GetForUpdate([]byte("second"))
		txn.Put([]byte("second"), nil)
		return errors.Join(firstErr, secondErr)
	}))
	reads, point := cluster.listRequests(isGet), cluster.listRequests(isCommit)[0].Commit.ReadPoint
	requireEqual(t, "read count", len(reads), 2)
	requireEqual(t, "keys", reads[1].Get.Keys, [][]byte{[]byte("second"), []byte("key")})
	requireEqual(t, "UnlockedKeyCount", reads[1].Get.UnlockedKeyCount, 1)
	requireEqual(t, "commit point", []any{point.Provisional, point.Timestamp}, []any{false, uint64(fakeReadTimestamp)})
}

func TestProvisionalReadsFollowWorkload(t *testing.T) {
	runOnBothPaths(t, func(t *testing.T, run func(*Client, func(Value, *OneShot) error) (Result, error)) {
		cluster, db := startProvisionalCluster(t, "current", nil)
		for _, writes := range []bool{false, true} {
			build := func(Value, *OneShot) error { return nil }
			if writes {
				build = buildCopy
			}
			var readCount int
			for range maxPredictorScore {
				readCount = len(cluster.listRequests(isGet))
				_, err := run(db, build)
				requireNoError(t, err)
			}
			requireEqual(t, "last read is provisional", cluster.listRequests(isGet)[readCount].Get.ReadPoint.Provisional, writes)
		}
	})
}

func TestContendedSecondLockIsTakenFirstOnRetry(t *testing.T) {
	cluster, db := startScriptedClient(t, func(_ *fakeNode, request *pb.Request) *pb.Response {
		if request.Get.GetHoldsLocks() && string(request.Get.Keys[0]) == "hot" {
			return newErrorResponse(pb.Error_CONFLICT)
		}
		return nil
	})
	requireNoError(t, db.Update(newTestContext(t), func(txn *Txn) error {
		_, firstErr := txn.GetForUpdate([]byte("cold"))
		_, secondErr := txn.GetForUpdate([]byte("hot"))
		txn.Put([]byte("hot"), nil)
		return errors.Join(firstErr, secondErr)
	}))
	var locked []string
	for _, read := range cluster.listRequests(func(request *pb.Request) bool { return request.Get.GetLockOwner() != 0 && !request.Get.Unlock }) {
		locked = append(locked, string(read.Get.Keys[0]))
	}
	requireEqual(t, "order of lock requests", locked, []string{"cold", "hot", "hot", "cold"})
}
