package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/prometheus/common/model"
	"github.com/spf13/cobra"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/adminclient"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

const (
	maxAgeFlag      = "max-age"
	lagLimitTimeout = time.Second
)

// sourceFlags select the snapshot that a backup or an export copies.
type sourceFlags struct {
	usesStandby bool
	maxAge      model.Duration
}

func (f *sourceFlags) register(command *cobra.Command, standbyUsage string) {
	command.Flags().BoolVar(&f.usesStandby, "standby", false, standbyUsage)
	command.Flags().Var(&f.maxAge, maxAgeFlag, "with --standby, the oldest state to accept, or 0 for any (default: the lag limit)")
	command.Flags().Lookup(maxAgeFlag).DefValue = "0"
}

// withSource is withAuditedClient for a command that copies one snapshot.
func (a *app) withSource(ctx context.Context, flags sourceFlags, action func(context.Context, *client.Client, client.SnapshotOptions) error) error {
	hasMaxAge := a.command.Flags().Changed(maxAgeFlag)
	if hasMaxAge && !flags.usesStandby {
		return errors.New("--max-age needs --standby")
	}
	return a.withAuditedClient(ctx, func(ctx context.Context, db *client.Client) (err error) {
		// A copy of the primary must also work while the standby is stalled.
		options := client.SnapshotOptions{Standby: flags.usesStandby, MaxAge: time.Duration(flags.maxAge), Unconfirmed: true}
		if flags.usesStandby && !hasMaxAge {
			if options.MaxAge, err = a.fetchLagLimit(ctx); err != nil {
				return err
			}
		}
		if err = action(ctx, db, options); errors.Is(err, client.ErrStandbyBehind) {
			return fmt.Errorf("%w; omit --standby, or name an acceptable age with --max-age", err)
		}
		return err
	})
}

// warnIfStale reports on stderr that a standby read is older than the lag limit.
func (a *app) warnIfStale(ctx context.Context, age time.Duration) {
	if age <= timing.MinLagLimit {
		return
	}
	// The primary is probably silent, and must not delay the result for long.
	ctx, cancel := context.WithTimeout(ctx, lagLimitTimeout)
	defer cancel()
	limit, err := a.fetchLagLimit(ctx)
	if err != nil {
		limit = timing.DefaultLagLimit
	}
	if age > limit {
		a.reportProgress("Warning: the standby's state is %v old; omit --standby to read the current one", age.Round(time.Second))
	}
}

// fetchLagLimit returns the lowest lag limit that a node reports.
func (a *app) fetchLagLimit(ctx context.Context) (time.Duration, error) {
	config, err := a.loadClientConfig()
	if err != nil {
		return 0, err
	}
	var lowest time.Duration
	for _, reply := range adminclient.FetchAllStatuses(ctx, config) {
		limit := time.Duration(reply.Status.GetStandby().GetLagLimitMs()) * time.Millisecond
		if limit > 0 && (lowest == 0 || limit < lowest) {
			lowest = limit
		}
	}
	if lowest == 0 {
		return 0, errors.New("no node has reported the lag limit; name an acceptable age with --max-age")
	}
	return lowest, nil
}
