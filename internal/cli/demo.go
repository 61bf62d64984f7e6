package cli

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/jinhai-freight/plimsoll/internal/harness/demo"
)

func newDemoCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "demo",
		Short: "Run both sites through a node failure and a site failover, and verify the result",
		Long: `Run both sites through a node failure and a site failover, and verify the result.

The demo starts six nodes and a witness on loopback in a temporary directory, sizes
its load to this machine, takes less than a minute and removes everything afterwards.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if a.hasTarget() {
				return errors.New("demo kills nodes and loses commits, so it runs only on a cluster of its own; omit --dir, --config and --endpoints")
			}
			progress := a.stdout
			if a.isJSON() {
				progress = a.stderr
			}
			start := time.Now()
			report, err := demo.Run(command.Context(), demo.Options{Progress: progress})
			if err != nil {
				return err
			}
			if err := a.print(report, func(w io.Writer) {
				if report.Verified {
					fmt.Fprintf(w, "\nVerified in %.0f s, and cleaned up. For a cluster of your own: plimsoll local up\n", time.Since(start).Seconds())
				}
			}); err != nil {
				return err
			}
			if !report.Verified {
				return fmt.Errorf("verification failed: %s", report.Violations[0])
			}
			return nil
		},
	}
}
