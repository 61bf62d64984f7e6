package e2e

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
)

func (*fakeSite) SummarizeLostTransactions(context.Context, *pb.SummarizeLostTransactionsRequest) (*pb.LostTransactionSummary, error) {
	return &pb.LostTransactionSummary{}, nil
}

func (*fakeSite) ListLostTransactions(context.Context, *pb.ListLostTransactionsRequest) (*pb.ListLostTransactionsResponse, error) {
	entry := &pb.LostTransaction{Id: "1-000000000048c3899bc8fb95ef8d68a7-0e957b78fb0910e4", State: pb.LostTransaction_PENDING}
	return &pb.ListLostTransactionsResponse{Transactions: []*pb.LostTransaction{entry}}, nil
}

func newPrimaryStatus(deploymentVersion version.Deployment) *pb.SiteStatus {
	return &pb.SiteStatus{
		Site: "east", Role: pb.SiteRole_PRIMARY, Timeline: 1, Timelines: []uint64{1}, Available: true, ControlLeader: 1,
		DeploymentVersion: uint32(deploymentVersion),
	}
}

func TestApplyOfAllFailsWhileLostCommitsAreNotInTheLog(t *testing.T) {
	t.Parallel()
	status := newPrimaryStatus(version.V5)
	status.UnmergedLostBatchCount = 1
	address := (&fakeSite{onSettle: func() {}}).startServer(t, status)
	output, err := localclustertest.RunCommand(t, "reconcile", "apply", "--all", "--dry-run", "--endpoints", address)
	require.Contains(t, output, "1 entries would be applied")
	require.ErrorContains(t, err, "--all may have missed lost transactions")
}

func TestEarlierReleaseGetsNoRequestThatItWouldMisread(t *testing.T) {
	t.Parallel()
	site := &fakeSite{onSettle: func() { t.Error("the node has received a request to apply entries") }}
	// The node can still be rolled back.
	status := newPrimaryStatus(version.V4)
	status.NodeId, status.Nodes = 1, []*pb.NodeStatus{{Id: 1, BinaryVersion: uint32(version.V5)}}
	address := site.startServer(t, status)
	for _, arguments := range [][]string{{"--all"}, {"000000000048c3899bc8fb95ef8d68a7"}, {"--allow-affected", "--dry-run", "000000000048c3899bc8fb95ef8d68a7"}} {
		_, err := localclustertest.RunCommand(t, append([]string{"reconcile", "apply", "--endpoints", address}, arguments...)...)
		require.ErrorContains(t, err, "need deployment version 5")
	}
}
