package client

import (
	"testing"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

func TestCommitFailsIfNodeIgnoresDurability(t *testing.T) {
	cluster, db := startScriptedClient(t, nil)
	var transaction OneShot
	transaction.Put([]byte("key"), nil)
	transaction.SetDurability(DurabilityStandby)
	_, err := db.Commit(newTestContext(t), &transaction)
	_ = requireErrorKind(t, err, ErrOutcomeUnknown)
	requireEqual(t, "commit count", len(cluster.listRequests(isCommit)), 1)
}

// readingHandler is a submitted transaction that writes nothing.
type readingHandler chan Result

func (readingHandler) Build(Value, *OneShot) error     { return nil }
func (h readingHandler) Finish(result Result, _ error) { h <- result }

func TestReadOnlySubmitWaitsForUnconfirmedRows(t *testing.T) {
	expiredCount := 1
	cluster, db := startScriptedClient(t, func(node *fakeNode, request *pb.Request) *pb.Response {
		switch {
		case request.Get != nil:
			point := &pb.ReadPoint{Timestamp: fakeReadTimestamp, Timeline: getTimeline(node.topology)}
			return &pb.Response{Get: &pb.GetResponse{Values: []*pb.Value{{}}, ReadPoint: point, HasUnconfirmedRows: request.Get.DefersStandbyWait}}
		case request.Commit != nil && expiredCount > 0:
			// The timeline of the read has ended, so the transaction has to read again.
			expiredCount--
			return newErrorResponse(pb.Error_SNAPSHOT_EXPIRED)
		case request.Commit != nil:
			return &pb.Response{Commit: &pb.CommitResponse{CommitTimestamp: fakeCommitTimestamp, Durability: request.Commit.Durability}}
		}
		return nil
	})
	results := make(readingHandler, 1)
	db.Submit(newTestContext(t), []byte("key"), results)
	result := <-results
	requireEqual(t, "durability", result.Durability, DurabilityStandby)
	requireEqual(t, "commit timestamp", result.CommitTimestamp, 0)
	requireEqual(t, "read count", len(cluster.listRequests(isGet)), 2)
}
