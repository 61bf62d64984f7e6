package cli

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/spf13/cobra"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/admin/health"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/server/witnessserver"
)

func newWitnessCommand(a *app) *cobra.Command {
	add := &cobra.Command{
		Use:     "add",
		Aliases: []string{"replace"},
		Short:   "Make the configuration's witness that of the running deployment, in place of any other",
		Long: `Make the configuration's witness that of the running deployment, in place of any other.

Describe it in the [witness] section and start it first. Both sites must answer;
the previous witness need not. No node has to restart.`,
		Args: cobra.NoArgs,
	}
	newProcedureCommand(a, pb.ProcedureKind_ADD_WITNESS, add, describeWitness).onSuccess = a.waitForWitnessStatus
	remove := &cobra.Command{
		Use:   "remove",
		Short: "Continue without a witness",
		Long: `Continue without a witness. Both sites must answer; the witness need not.

Afterwards, stop the witness, and delete the [witness] section, auto_suspend_delay
and auto_failover_delay from the configuration file.`,
		Args: cobra.NoArgs,
	}
	newProcedureCommand(a, pb.ProcedureKind_REMOVE_WITNESS, remove, findPrimarySite)
	return newParentCommand("witness", "Run, add and remove the witness, which decides with one site when the other is lost",
		newWitnessStartCommand(a), add, remove)
}

// describeWitness copies the configuration's witness to the request, and returns the primary site.
func describeWitness(ctx context.Context, p *procedureCommand, _ []string) (string, error) {
	cfg, err := p.loadConfig()
	if err != nil {
		return "", err
	}
	witness, err := cfg.FindWitness()
	if err != nil {
		return "", err
	}
	p.request.Witness = witness.GetAddress()
	return findPrimarySite(ctx, p, nil)
}

// waitForWitnessStatus lets a `status --check` that follows the command succeed. The nodes learn of a witness with their next probe.
func (a *app) waitForWitnessStatus(ctx context.Context) {
	lacksWitness := func(site *pb.SiteStatus) bool { return !health.IsWitnessVoting(site.Witness) }
	for deadline := time.Now().Add(timing.WitnessSilenceTimeout); time.Now().Before(deadline); time.Sleep(siteSearchInterval) {
		if sites, err := a.listSites(ctx); err != nil || !slices.ContainsFunc(sites, lacksWitness) {
			return
		}
	}
}

func newWitnessStartCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "start",
		Short: "Run the witness in the foreground",
		Long: `Run the configuration's witness in the foreground, with its log on stderr (as JSON
with --output json). Run it in a third location, which fails with neither site.

It stores no rows, and no commit waits for it. Its data directory needs no
initialization and no backup. It exits on SIGTERM or SIGINT, and ignores SIGHUP.`,
		Example: "  plimsoll witness start --config /etc/plimsoll/plimsoll.toml",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			cfg, err := a.loadConfig()
			if err != nil {
				return err
			}
			a.enterServiceMode()
			slog.SetDefault(a.newLogger(cfg.LogLevel))
			return witnessserver.Run(command.Context(), cfg)
		},
	}
}
