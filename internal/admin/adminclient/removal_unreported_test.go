package adminclient

import (
	"context"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/client"
)

type primaryStub struct {
	plimsollv1.UnimplementedAdminServer
	status *plimsollv1.SiteStatus
}

func (s primaryStub) GetStatus(context.Context, *plimsollv1.GetStatusRequest) (*plimsollv1.SiteStatus, error) {
	return s.status, nil
}

// The primary's shards are unreported for a moment after `standby suspend`, and the standby does not reply.
func TestRemovalUsesCurrentCountOfUnreportedShards(t *testing.T) {
	newStatus := func(unreportedShardCount uint32) *plimsollv1.SiteStatus {
		return &plimsollv1.SiteStatus{Site: "east", OtherSite: "west", Role: plimsollv1.SiteRole_PRIMARY, Available: true, UnreportedShardCount: unreportedShardCount}
	}
	checkRemoval := func(t *testing.T, current *plimsollv1.SiteStatus) error {
		t.Parallel()
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		server := grpc.NewServer()
		plimsollv1.RegisterAdminServer(server, primaryStub{status: current})
		go func() { _ = server.Serve(listener) }()
		defer server.Stop()
		return checkUnexportedCommits(t.Context(), client.Config{Endpoints: []string{listener.Addr().String()}}, newStatus(4), &plimsollv1.ProcedureRequest{})
	}
	t.Run("reported", func(t *testing.T) { require.NoError(t, checkRemoval(t, newStatus(0))) })
	t.Run("unreported", func(t *testing.T) { require.ErrorContains(t, checkRemoval(t, newStatus(4)), "may hold lost commits") })
}

// The standby's control leader has died right after its election, before its shards had reported to it.
func TestRemovalIgnoresUnreportedShardsWithoutFork(t *testing.T) {
	primary := &plimsollv1.SiteStatus{Timelines: []uint64{1, 2}, Timeline: 2, UnreportedShardCount: 3, Available: true, Standby: &plimsollv1.StandbyStatus{VisibleCut: 1}}
	request := &plimsollv1.ProcedureRequest{}
	require.False(t, acceptIfAllExported(primary, request))
	primary.BaseTimeline = 1
	require.True(t, acceptIfAllExported(primary, request))
	require.False(t, request.HasExportedLostCommits)
	primary.LostBatchCount = 1
	require.False(t, acceptIfAllExported(primary, request))
}
