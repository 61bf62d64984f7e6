package cli_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/cli"
)

const stalledStep = "waiting for node 5, which does not answer"

// stallingStub reports stalledStep right after the plan, and repeats it for 2 s.
type stallingStub struct{ standbyStub }

func (stallingStub) RunProcedure(_ *pb.ProcedureRequest, stream grpc.ServerStreamingServer[pb.Procedure]) error {
	message := "the plan"
	for range 20 {
		if err := stream.Send(&pb.Procedure{State: pb.Procedure_RUNNING, Message: message}); err != nil {
			return err
		}
		message = stalledStep
		time.Sleep(100 * time.Millisecond)
	}
	return stream.Send(&pb.Procedure{State: pb.Procedure_SUCCEEDED, Message: "finished"})
}

func TestProcedurePrintsStepThatCloselyFollowsItsPlan(t *testing.T) {
	t.Parallel()
	listener, server := listenOnLoopback(t), grpc.NewServer()
	pb.RegisterAdminServer(server, stallingStub{})
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()

	var output strings.Builder
	arguments := []string{"rejoin", "--dry-run", "--site", "west", "--endpoints", listener.Addr().String()}
	require.Zero(t, cli.Run(t.Context(), arguments, strings.NewReader(""), &output, &output), output.String())
	require.Equal(t, 1, strings.Count(output.String(), stalledStep), output.String())
}
