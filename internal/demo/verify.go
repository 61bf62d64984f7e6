package demo

import (
	"context"

	"github.com/jinhai-freight/plimsoll/internal/workload"
)

func (d *demo) verify(ctx context.Context) error {
	verdict, err := d.session.Verify(ctx, workload.VerifyOptions{Forks: []workload.CommitPoint{d.fork}})
	if err != nil {
		return err
	}
	d.report.LostCommitCount = len(verdict.LostCommits)
	d.report.Violations = append([]string{}, verdict.Violations...)
	d.report.Verified = len(d.report.Violations) == 0
	if !d.report.Verified {
		for _, violation := range d.report.Violations {
			d.narrate("WRONG: %s", violation)
		}
		return nil
	}
	d.narrate("Both sites hold the same %s rows, and the accounts sum to zero.", formatCount(int(verdict.RowCount)))
	d.narrate("The failover lost %s acknowledged commits; all others are present once and whole.", formatCount(d.report.LostCommitCount))
	return nil
}
