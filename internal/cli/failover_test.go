package cli_test

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/cli"
)

// standbyStub is a standby node on which every procedure succeeds.
type standbyStub struct{ pb.UnimplementedAdminServer }

func (standbyStub) GetStatus(context.Context, *pb.GetStatusRequest) (*pb.SiteStatus, error) {
	return &pb.SiteStatus{Site: "west", Role: pb.SiteRole_STANDBY, Available: true}, nil
}

func (standbyStub) RunProcedure(_ *pb.ProcedureRequest, stream grpc.ServerStreamingServer[pb.Procedure]) error {
	return stream.Send(&pb.Procedure{State: pb.Procedure_SUCCEEDED, Message: "promoted"})
}

type countingListener struct {
	net.Listener
	connectionCount atomic.Int32
}

func (l *countingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err == nil {
		l.connectionCount.Add(1)
	}
	return connection, err
}

func listenOnLoopback(t *testing.T) net.Listener {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

// Each connection to a distant standby costs four round trips of the promotion's one second.
func TestPromoteOpensOneConnection(t *testing.T) {
	standby, silentPrimary := &countingListener{Listener: listenOnLoopback(t)}, listenOnLoopback(t)
	server := grpc.NewServer()
	pb.RegisterAdminServer(server, standbyStub{})
	go func() { _ = server.Serve(standby) }()
	defer server.Stop()

	var output strings.Builder
	arguments := []string{"promote", "--force", "--endpoints", silentPrimary.Addr().String() + "," + standby.Addr().String()}
	if exitCode := cli.Run(t.Context(), arguments, strings.NewReader(""), &output, &output); exitCode != 0 {
		t.Fatalf("exit code %d: %s", exitCode, output.String())
	}
	if count := standby.connectionCount.Load(); count != 1 {
		t.Errorf("promote opened %d connections to the standby, expected 1", count)
	}
}
