package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/jinhai-freight/plimsoll/internal/admin/adminclient"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// maxPrintedProblems bounds the text output. The JSON output has all of them.
const maxPrintedProblems = 20

func newVerifyCommand(a *app) *cobra.Command {
	var site string
	command := &cobra.Command{
		Use:   "verify",
		Short: "Compare the digests of all replicas in both sites at one timestamp",
		Long: `Compare the digests of all replicas in both sites at one timestamp.

Every replica reads all of its rows, while writes go on. The command fails if
replicas differ, or if one of them is down or has not reached the timestamp.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			result, err := a.verifyReplicas(command.Context(), site)
			if err != nil {
				return err
			}
			if err := a.print(result, func(w io.Writer) { writeVerification(w, result) }); err != nil || result.IsVerified {
				return err
			}
			if result.MismatchCount > 0 {
				return fmt.Errorf("%d replicas differ", result.MismatchCount)
			}
			return errors.New("not all replicas could be compared")
		},
	}
	command.Flags().StringVar(&site, "site", "", "compare only the replicas of the site with this `name`")
	return command
}

func (a *app) verifyReplicas(ctx context.Context, onlySite string) (*adminclient.Verification, error) {
	clientConfig, err := a.loadClientConfig()
	if err != nil {
		return nil, err
	}
	if onlySite != "" {
		return adminclient.VerifyReplicas(ctx, clientConfig, []string{onlySite})
	}
	sites, err := a.listSites(ctx)
	if err != nil {
		return nil, err
	}
	// listSites puts the primary first.
	names := []string{sites[0].Site}
	if other := sites[0].OtherSite; other != "" {
		names = append(names, other)
	}
	return adminclient.VerifyReplicas(ctx, clientConfig, names)
}

func writeVerification(w io.Writer, result *adminclient.Verification) {
	for _, problem := range result.Problems[:min(len(result.Problems), maxPrintedProblems)] {
		fmt.Fprintln(w, problem)
	}
	verdict := "are equal"
	if !result.IsVerified {
		verdict = fmt.Sprintf("were compared, with %d problems", len(result.Problems))
	}
	fmt.Fprintf(w, "%d replicas of %d shards in %s %s at timestamp %v (%d rows).\n",
		result.ReplicaCount, result.ShardCount, strings.Join(result.Sites, " and "), verdict, kv.Timestamp(result.Timestamp), result.RowCount)
}
