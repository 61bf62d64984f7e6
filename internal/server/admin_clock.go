package server

import (
	"context"
	"fmt"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func (a adminService) ConfirmClock(ctx context.Context, request *pb.ConfirmClockRequest) (*pb.ConfirmClockResponse, error) {
	// No client writes under the locked prefix.
	_, err := a.changeCatalog(ctx, []byte(kv.ClockKeyPrefix+"none"), false, func(next *wire.Catalog) error {
		siteTime, err := a.readSiteTime(ctx)
		if expected := time.UnixMilli(request.UnixMs); err == nil && siteTime.Sub(expected).Abs() > timing.MaxConfirmedClockError {
			return fmt.Errorf("the site's clocks show %s, and the caller's shows %s; correct one of them first",
				siteTime.UTC().Format(time.RFC3339), expected.UTC().Format(time.RFC3339))
		}
		next.ConfirmedTime = siteTime.UnixNano()
		return err
	})
	return &pb.ConfirmClockResponse{}, err
}

// readSiteTime returns a lower bound on the median of the site's wall clocks.
func (a adminService) readSiteTime(ctx context.Context) (time.Time, error) {
	return callLoop(ctx, a.server.runtime, actor.Gateway, func(reply func(time.Time, error)) {
		reply(time.Unix(0, a.server.node.Gateway.GetSiteTime().Min), nil)
	})
}
