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
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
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
}

// chooseKeyPrefix returns a prefix that every binary to which the deployment can roll back accepts.
func (t Target) chooseKeyPrefix(ctx context.Context) (string, error) {
	// A new deployment chooses its version before it serves a read.
	if _, err := t.DB.Get(ctx, []byte(kv.JobKeyPrefix)); err != nil {
		return "", err
	}
	prefix := kv.JobKeyPrefix
	for _, reply := range adminclient.FetchAllStatuses(ctx, t.Config) {
		if version.Deployment(reply.Status.GetDeploymentVersion()) >= version.V2 {
			return kv.JobKeyPrefix, nil
		} else if reply.Err == nil {
			prefix = kv.FirstReleaseJobKeyPrefix
		}
	}
	return prefix, nil
}

// waitForStandby returns nil once the standby has commit, or if the primary runs without a standby.
func (t Target) waitForStandby(ctx context.Context, commit client.Result) error {
	for deadline := time.Now().Add(standbyTimeout); ; {
		if isUnprotected, err := CheckForFailover(ctx, t.Config, commit.Timeline); isUnprotected || err != nil {
			return err
		}
		attempt, cancel := context.WithTimeout(ctx, statusInterval)
		_, err := t.DB.WaitForStandby(attempt, commit)
		if err != nil {
			<-attempt.Done()
		}
		cancel()
		switch {
		case err == nil:
			return nil
		case errors.Is(err, client.ErrSnapshotExpired):
			return ErrProgressLost
		case ctx.Err() != nil || time.Now().After(deadline):
			return fmt.Errorf("the standby has not confirmed its last commits: %w", err)
		}
	}
}

// CheckForFailover returns an error if a site has been promoted by force in place of the primary of timeline,
// which may not know it yet. isUnprotected means that this primary runs with its lag limit lifted, and has no successor.
func CheckForFailover(ctx context.Context, config client.Config, timeline client.TimelineID) (isUnprotected bool, err error) {
	replies := adminclient.FetchAllStatuses(ctx, config)
	for _, reply := range replies {
		if reply.Status.GetRole() != pb.SiteRole_PRIMARY || reply.Status.GetStandby().GetLimitLiftedReason() == "" {
			continue
		}
		if client.TimelineID(reply.Status.Timeline) == timeline {
			isUnprotected = !adminclient.IsSuperseded(reply.Status, replies)
		} else if slices.Contains(reply.Status.Timelines, uint64(timeline)) {
			return false, fmt.Errorf("a failover to site %s may have lost its last commits", reply.Status.Site)
		}
	}
	return isUnprotected, nil
}
