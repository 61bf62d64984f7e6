package cli

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/prometheus/common/model"
	"github.com/spf13/cobra"

	"github.com/jinhai-freight/plimsoll/client"
)

const maxAgeFlag = "max-age"

// sourceFlags select the snapshot that a command reads.
type sourceFlags struct {
	usesStandby bool
	maxAge      model.Duration
}

func (f *sourceFlags) register(command *cobra.Command, standbyUsage string) {
	command.Flags().BoolVar(&f.usesStandby, "standby", false, standbyUsage)
	command.Flags().Var(&f.maxAge, maxAgeFlag, "with --standby, the oldest state to accept, or 0 for any (default: the lag limit)")
	command.Flags().Lookup(maxAgeFlag).DefValue = "0"
}

// getMaxAge returns the maximum age as the client takes it.
func (a *app) getMaxAge(flags sourceFlags) (time.Duration, error) {
	switch {
	case !a.command.Flags().Changed(maxAgeFlag):
		return 0, nil
	case !flags.usesStandby:
		return 0, errors.New("--max-age needs --standby")
	}
	return cmp.Or(time.Duration(flags.maxAge), client.AnyAge), nil
}

// withSource is withAuditedClient for a command that copies one snapshot.
func (a *app) withSource(ctx context.Context, flags sourceFlags, action func(context.Context, *client.Client, client.SnapshotOptions) error) error {
	maxAge, err := a.getMaxAge(flags)
	if err != nil {
		return err
	}
	return a.withAuditedClient(ctx, func(ctx context.Context, db *client.Client) error {
		// A copy of the primary must also work while the standby is stalled.
		return action(ctx, db, client.SnapshotOptions{Standby: flags.usesStandby, MaxAge: maxAge, Unconfirmed: true})
	})
}

// reportStandbyAge writes to stderr, which keeps the rows on stdout usable.
func (a *app) reportStandbyAge(age time.Duration) {
	if age == 0 {
		a.reportProgress("The age of the standby's state is unknown.")
	} else {
		a.reportProgress("The standby's state is %v old.", age)
	}
}
