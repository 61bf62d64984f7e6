package e2e

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
)

// fakeSite is an Admin service that accepts every settlement.
type fakeSite struct {
	pb.UnimplementedAdminServer
	status   atomic.Pointer[pb.SiteStatus]
	onSettle func()
}

func (site *fakeSite) GetStatus(context.Context, *pb.GetStatusRequest) (*pb.SiteStatus, error) {
	return site.status.Load(), nil
}

func (site *fakeSite) SettleLostTransactions(_ context.Context, request *pb.SettleLostTransactionsRequest) (*pb.SettleLostTransactionsResponse, error) {
	site.onSettle()
	return &pb.SettleLostTransactionsResponse{Errors: make([]string, len(request.Ids))}, nil
}

// startServer returns the site's address.
func (site *fakeSite) startServer(t *testing.T, status *pb.SiteStatus) string {
	site.status.Store(status)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	pb.RegisterAdminServer(server, site)
	go func() { _ = server.Serve(listener) }() // It fails only after Stop.
	t.Cleanup(server.Stop)
	return listener.Addr().String()
}

func TestSettlementFailsIfTheStandbyWasPromotedMeanwhile(t *testing.T) {
	t.Parallel()
	const entryID = "5046273-000000000048c3899bc8fb95ef8d68a7-0e957b78fb0910e4"
	for _, verb := range []string{"apply", "dismiss"} {
		for _, isPromoted := range []bool{false, true} {
			west := &fakeSite{}
			east := &fakeSite{onSettle: func() {
				if isPromoted {
					west.status.Store(&pb.SiteStatus{
						Site: "west", Role: pb.SiteRole_PRIMARY, Timeline: 2, Timelines: []uint64{1, 2},
						Standby: &pb.StandbyStatus{LimitLiftedReason: "the other site has not rejoined"},
					})
				}
			}}
			newStatus := func(site string, role pb.SiteRole) *pb.SiteStatus {
				return &pb.SiteStatus{Site: site, Role: role, Timeline: 1, Timelines: []uint64{1}, Available: true, ControlLeader: 1, DeploymentVersion: uint32(version.V5)}
			}
			endpoints := east.startServer(t, newStatus("east", pb.SiteRole_PRIMARY)) + "," + west.startServer(t, newStatus("west", pb.SiteRole_STANDBY))
			_, err := localclustertest.RunCommand(t, "reconcile", verb, entryID, "--endpoints", endpoints)
			if isPromoted != (err != nil) || err != nil && !strings.Contains(err.Error(), "a failover to site west") {
				t.Errorf("%s returned %v, with a promotion: %t", verb, err, isPromoted)
			}
		}
	}
}
