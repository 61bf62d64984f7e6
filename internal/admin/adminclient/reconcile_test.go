package adminclient

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
)

// unsortedLog serves entries in one page, and records the requests to settle them.
type unsortedLog struct {
	pb.AdminClient
	entries  []*pb.LostTransaction
	requests []*pb.SettleLostTransactionsRequest
	// hasLeader is false until a request for a page has failed.
	hasLeader bool
}

func (*unsortedLog) SummarizeLostTransactions(context.Context, *pb.SummarizeLostTransactionsRequest, ...grpc.CallOption) (*pb.LostTransactionSummary, error) {
	return &pb.LostTransactionSummary{NeedsSorting: true}, nil
}

func (log *unsortedLog) ListLostTransactions(_ context.Context, request *pb.ListLostTransactionsRequest, _ ...grpc.CallOption) (*pb.ListLostTransactionsResponse, error) {
	if !log.hasLeader {
		log.hasLeader = true
		return nil, status.Error(codes.Unavailable, "the control group has no leader")
	}
	return &pb.ListLostTransactionsResponse{Transactions: slices.DeleteFunc(slices.Clone(log.entries), func(entry *pb.LostTransaction) bool {
		return entry.Id <= request.After || entry.Purged && !request.IncludePurged
	})}, nil
}

func (log *unsortedLog) SettleLostTransactions(_ context.Context, request *pb.SettleLostTransactionsRequest, _ ...grpc.CallOption) (*pb.SettleLostTransactionsResponse, error) {
	log.requests = append(log.requests, request.CloneVT())
	return &pb.SettleLostTransactionsResponse{Errors: make([]string, len(request.Ids))}, nil
}

func TestApplyOfUnsortedLogSeesPurgedEntriesAndNamesItsTimeline(t *testing.T) {
	const suffix = "-000000000048c3899bc8fb95ef8d68a7-0e957b78fb0910e4"
	newDebit := func(id string, timestamp uint64, group int64, key string) *pb.LostTransaction {
		return &pb.LostTransaction{
			Id: id + suffix, CommitTimestamp: timestamp, OrderGroup: group, State: pb.LostTransaction_PENDING,
			Conditional: new(group == 2), Mutations: []*pb.Mutation{{Kind: pb.Mutation_ADD, Key: []byte(key), Amount: -500}},
		}
	}
	log := &unsortedLog{entries: []*pb.LostTransaction{
		{Id: "1" + suffix, CommitTimestamp: 1, State: pb.LostTransaction_DISMISSED, Purged: true},
		newDebit("2", 2, 2, "account"), newDebit("3", 3, 1, "other"),
	}}
	connection := &Connection{AdminClient: log, Status: &pb.SiteStatus{Timeline: 7, DeploymentVersion: uint32(version.V5)}}
	results := map[string]string{}
	request := &pb.SettleLostTransactionsRequest{State: pb.LostTransaction_APPLIED, OnlyUnaffected: true}
	require.NoError(t, connection.SettleEntries(t.Context(), request, nil, func(id, failure string) { results[id] = failure }))
	require.Contains(t, results["2"+suffix], "is purged and may have written")
	require.Equal(t, []string{"3" + suffix}, log.requests[0].Ids)
	for _, sent := range log.requests {
		require.EqualValues(t, 7, sent.Timeline)
	}
}
