package cli_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/cli"
)

// newLeaderStub reports a lagging control replica in its first laggingReplyCount replies.
type newLeaderStub struct {
	pb.UnimplementedAdminServer
	laggingReplyCount int32
	replyCount        atomic.Int32
}

func (s *newLeaderStub) GetStatus(context.Context, *pb.GetStatusRequest) (*pb.SiteStatus, error) {
	status := &pb.SiteStatus{Site: "east", NodeId: 1, ControlLeader: 1, Role: pb.SiteRole_PRIMARY, Available: true}
	if s.replyCount.Add(1) <= s.laggingReplyCount {
		status.LaggingControlNodes = []uint32{2}
	}
	return status, nil
}

func runStatusCheck(t *testing.T, laggingReplyCount int32) (exitCode int, output string) {
	listener, server := listenOnLoopback(t), grpc.NewServer()
	pb.RegisterAdminServer(server, &newLeaderStub{laggingReplyCount: laggingReplyCount})
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	var text strings.Builder
	exitCode = cli.Run(t.Context(), []string{"status", "--check", "--endpoints", listener.Addr().String()}, strings.NewReader(""), &text, &text)
	return exitCode, text.String()
}

func TestStatusCheckPassesDuringLeadershipTransfer(t *testing.T) {
	exitCode, output := runStatusCheck(t, 1)
	require.Zero(t, exitCode, output)
}

func TestStatusCheckFailsWhileReplicaLags(t *testing.T) {
	exitCode, output := runStatusCheck(t, 1000)
	require.NotZero(t, exitCode)
	require.Contains(t, output, "no current control replica on node 2")
}
