package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/bulk"
	"github.com/jinhai-freight/plimsoll/internal/admin/job"
)

const (
	withoutStandbyFlag     = "without-standby"
	laterWritesDescription = "rows that others have written since the interrupted run, which a new run would include"
)

// addJobFlags adds the flags that withJobTarget reads.
func addJobFlags(command *cobra.Command) {
	command.Flags().Bool(withoutStandbyFlag, false, "while the lag limit is lifted, succeed although a failover can lose the result")
}

func (a *app) withJobTarget(ctx context.Context, action func(context.Context, job.Target) error) error {
	clientConfig, err := a.loadClientConfig()
	if err != nil {
		return err
	}
	skipsStandby, err := a.command.Flags().GetBool(withoutStandbyFlag)
	if err != nil {
		return err
	}
	return a.withAuditedClient(ctx, func(ctx context.Context, db *client.Client) error {
		return action(ctx, job.Target{DB: db, Config: clientConfig, SkipsSuspendedStandby: skipsStandby})
	})
}

// runRowJob runs an import or a deletion, and prints its totals. keptRows describes the rows that it leaves alone.
func (a *app) runRowJob(verb, keptRows string, run func(*bulk.Progress) error) (err error) {
	var totals struct {
		bulk.Counts
		KeptRowCount int64 `json:"kept_row_count,omitempty"`
	}
	if totals.Counts, err = a.trackProgress(verb, func(progress *bulk.Progress) error {
		defer func() { totals.KeptRowCount = progress.GetKeptRowCount() }()
		return run(progress)
	}); err != nil {
		return err
	}
	if totals.KeptRowCount > 0 {
		return a.printLine(totals, "%s %s; kept %d %s", verb, formatCounts(totals.Counts), totals.KeptRowCount, keptRows)
	}
	return a.printLine(totals, "%s %s", verb, formatCounts(totals.Counts))
}

func newJobCommand(a *app) *cobra.Command {
	return newParentCommand("job", "Manage unfinished jobs, such as restores and imports", newJobListCommand(a), newJobDiscardCommand(a))
}

func newJobListCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "list",
		Short: "List the jobs that are running or were interrupted",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return a.withClient(command.Context(), func(ctx context.Context, db *client.Client) error {
				jobs, err := job.List(ctx, db)
				if err != nil {
					return err
				}
				return a.print(jobs, func(w io.Writer) { writeJobs(w, jobs) })
			})
		},
	}
}

func writeJobs(w io.Writer, jobs []job.Definition) {
	if len(jobs) == 0 {
		fmt.Fprintln(w, "No unfinished jobs.")
		return
	}
	var rows [][]string
	for _, unfinished := range jobs {
		rows = append(rows, []string{formatField([]byte(unfinished.Name)), formatField([]byte(unfinished.Description))})
	}
	writeTable(w, []string{"NAME", "DESCRIPTION"}, rows)
}

func newJobDiscardCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "discard NAME",
		Short: "Forget the progress of a job, and keep the rows that it has written",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return a.withAuditedClient(command.Context(), func(ctx context.Context, db *client.Client) error {
				if err := job.Discard(ctx, db, arguments[0]); err != nil {
					return err
				}
				return a.printLine(map[string]string{"discarded": arguments[0]}, "Discarded job %s.", arguments[0])
			})
		},
	}
}
