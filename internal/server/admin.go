package server

import (
	"context"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/site/control"
)

// adminService implements plimsoll.v1.Admin. Its methods need the admin role
// unless methodRoles says otherwise, and reach the agent through callAgent.
type adminService struct {
	pb.UnimplementedAdminServer
	server *server
}

func (a adminService) GetStatus(ctx context.Context, _ *pb.GetStatusRequest) (*pb.SiteStatus, error) {
	return a.server.getSiteStatus(ctx)
}

// getSiteStatus combines the agent's view of the site with the gateway's measurements.
func (s *server) getSiteStatus(ctx context.Context) (*pb.SiteStatus, error) {
	siteStatus, err := queryAgent(ctx, s, (*control.Agent).GetStatus)
	if err != nil {
		return nil, err
	}
	s.addSettingsStatus(siteStatus)
	stats := s.node.Gateway.GetStats()
	if siteStatus.Role == pb.SiteRole_PRIMARY && siteStatus.Standby != nil {
		siteStatus.Standby.LagMs = uint64(time.Duration(stats.LagNanoseconds.Load()).Milliseconds())
		siteStatus.Standby.WritesRefused, siteStatus.Standby.ReadsRefused = stats.WritesRefused.Load(), stats.ReadsRefused.Load()
	}
	refusals := stats.GetRefusals()
	siteStatus.ReadRefusal, siteStatus.WriteRefusal = refusals.Read, refusals.Write
	siteStatus.Available = siteStatus.Available && !s.frontend.isDraining.Load()
	return siteStatus, nil
}
