package job

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/adminclient"
)

const (
	standbyTimeout = time.Minute
	// statusInterval is how often a wait for the standby asks whether there still is one.
	statusInterval = 2 * time.Second
)

// Target is the deployment on which a job runs.
type Target struct {
	DB *client.Client
	// Config is that of DB.
	Config client.Config
	// SkipsSuspendedStandby lets a job succeed without the standby while the lag limit is lifted.
	SkipsSuspendedStandby bool
}

// waitForStandby returns nil once the standby has commit, or if the deployment has no standby.
func (t Target) waitForStandby(ctx context.Context, commit client.Result) error {
	for deadline := time.Now().Add(standbyTimeout); ; {
		replies := adminclient.FetchAllStatuses(ctx, t.Config)
		unprotected, err := findUnprotectedPrimary(replies, commit.Timeline)
		if err != nil || unprotected != nil && (unprotected.OtherSite == "" || t.SkipsSuspendedStandby) {
			return err
		}
		attempt, cancel := context.WithTimeout(ctx, statusInterval)
		if _, err = t.DB.WaitForStandby(attempt, commit); err != nil {
			<-attempt.Done()
		}
		cancel()
		switch isExpired := ctx.Err() != nil || time.Now().After(deadline); {
		case err == nil:
			return nil
		case errors.Is(err, client.ErrSnapshotExpired):
			return ErrProgressLost
		case unprotected != nil && (isExpired || lacksFollowingStandby(unprotected, replies)):
			return fmt.Errorf("site %s has its commits, but a failover would lose them, because the standby does not and the lag limit is lifted; "+
				"let the standby catch up, or pass --without-standby", unprotected.Site)
		case isExpired:
			return fmt.Errorf("the standby has not confirmed its last commits: %w", err)
		}
	}
}

// lacksFollowingStandby reports whether the other site of primary is silent, or waits for `rejoin`.
func lacksFollowingStandby(primary *pb.SiteStatus, replies []adminclient.Reply) bool {
	return primary.LinkSilent || slices.ContainsFunc(replies, func(reply adminclient.Reply) bool {
		return reply.Status.GetSite() == primary.OtherSite && reply.Status.Role == pb.SiteRole_FENCED &&
			reply.Status.SiteProcedure.GetState() != pb.Procedure_RUNNING
	})
}

// CheckForFailover returns an error if a site has been promoted by force in place of the primary of timeline, which may not know it yet.
func CheckForFailover(ctx context.Context, config client.Config, timeline client.TimelineID) error {
	_, err := findUnprotectedPrimary(adminclient.FetchAllStatuses(ctx, config), timeline)
	return err
}

// findUnprotectedPrimary returns the primary of timeline if its lag limit is lifted and it has no successor, and the error of CheckForFailover.
func findUnprotectedPrimary(replies []adminclient.Reply, timeline client.TimelineID) (primary *pb.SiteStatus, _ error) {
	for _, reply := range replies {
		switch status := reply.Status; {
		case status.GetRole() != pb.SiteRole_PRIMARY || !status.GetStandby().IsLimitLifted():
		case client.TimelineID(status.Timeline) != timeline && slices.Contains(status.Timelines, uint64(timeline)):
			return nil, fmt.Errorf("a failover to site %s may have lost its last commits", status.Site)
		// A node without a control leader may have missed the end of a suspension.
		case client.TimelineID(status.Timeline) == timeline && status.ControlLeader != 0 && !adminclient.IsSuperseded(status, replies):
			primary = status
		}
	}
	return primary, nil
}
