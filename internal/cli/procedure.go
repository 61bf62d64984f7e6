package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/admin/adminclient"
)

const (
	// siteSearchTimeout covers a site that has just started and not yet learned its role.
	siteSearchTimeout  = 5 * time.Second
	siteSearchInterval = 100 * time.Millisecond
	// progressInterval limits the progress lines of a step whose description keeps changing.
	progressInterval = 500 * time.Millisecond
)

// procedureCommand holds the flags that all commands for replicated procedures share.
type procedureCommand struct {
	*app
	request *pb.ProcedureRequest
	// site is the value of --site, if the command has that flag.
	site string
	// connection, which may be nil, is the one on which the site was found.
	connection *adminclient.Connection
	// onSuccess, which may be nil, reports more after a run that was not dry.
	onSuccess func(context.Context)
}

// newProcedureCommand adds --dry-run to command, and makes it run a procedure
// on the site that chooseSite returns. chooseSite may also complete the request.
func newProcedureCommand(a *app, kind pb.ProcedureKind, command *cobra.Command,
	chooseSite func(ctx context.Context, p *procedureCommand, arguments []string) (string, error),
) *procedureCommand {
	p := &procedureCommand{app: a, request: &pb.ProcedureRequest{Kind: kind}}
	command.Flags().BoolVar(&p.request.DryRun, "dry-run", false, "run the checks and print the plan, but change nothing")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		site, err := chooseSite(command.Context(), p, arguments)
		if err != nil {
			return err
		}
		return p.run(command.Context(), site)
	}
	return p
}

func (p *procedureCommand) run(ctx context.Context, site string) error {
	clientConfig, err := p.loadClientConfig()
	if err != nil {
		return err
	}
	if p.request.Kind == pb.ProcedureKind_PROMOTE && !p.request.DryRun && !p.request.AllowFewerReplicas {
		if err := p.checkPromotionKeepsWrites(ctx, clientConfig, site); err != nil {
			return err
		}
	}
	var overrideError error
	if p.request.Kind == pb.ProcedureKind_PROMOTE && p.request.AllowUnreportedLoss {
		overrideError = adminclient.CheckPromotionOverride(ctx, clientConfig, site)
		p.request.AllowUnreportedLoss = overrideError == nil
	}
	var lastProgress time.Time
	var lastTimeline uint64
	// A node reports the plan again whenever it lacks the control leader's current step.
	var plan, lastMessage string
	procedure, err := adminclient.RunProcedureVia(ctx, clientConfig, p.connection, site, p.request, func(procedure *pb.Procedure) {
		isDue := procedure.Message != lastMessage && time.Since(lastProgress) >= progressInterval
		// The first step on a new timeline has a promotion's loss window, and can last for hours.
		if isDue || procedure.Kind == pb.ProcedureKind_PROMOTE && procedure.Timeline != lastTimeline {
			lastProgress, lastTimeline = time.Now(), procedure.Timeline
			if news := removeRepeatedClauses(procedure.Message, plan, lastMessage); news != "" {
				p.reportProgress("%s", news)
			}
			plan, lastMessage = cmp.Or(plan, procedure.Message), procedure.Message
		}
	})
	switch {
	case procedure.GetAwaitsOperator() && procedure.Kind == pb.ProcedureKind_PROMOTE && procedure.Timeline != 0:
		// The site is the primary, so a script must not take the command for failed. The message says what its writes wait for.
	case overrideError != nil && (procedure.GetNeedsOverride() || procedure.GetAwaitsOperator()):
		return overrideError
	case procedure.GetAwaitsOperator() && p.isJSON():
		return errors.Join(err, p.printLine(procedure, ""))
	case err != nil:
		return err
	}
	if p.request.DryRun {
		if p.request.Kind == pb.ProcedureKind_PROMOTE && procedure.State == pb.Procedure_PLANNED {
			procedure.Message += formatWorkingPrimaryWarning(adminclient.FindWorkingPrimary(ctx, clientConfig, site))
		}
		return p.printLine(procedure, "Dry run: %s.", procedure.Message)
	}
	if err = p.printLine(procedure, "Done: %s.", procedure.Message); err == nil && p.onSuccess != nil {
		p.onSuccess(ctx)
	}
	return err
}

// formatWorkingPrimaryWarning returns the last clause of a promotion's plan, or "" if primary is nil.
func formatWorkingPrimaryWarning(primary *pb.SiteStatus) string {
	if primary == nil {
		return ""
	}
	return fmt.Sprintf("; warning: site %q is not lost: its node %d answers as a working primary, which this promotion would depose", primary.Site, primary.NodeId)
}

// removeRepeatedClauses returns message without those of its parts between semicolons that one of previous has.
func removeRepeatedClauses(message string, previous ...string) string {
	const separator = "; "
	known := strings.Split(strings.Join(previous, separator), separator)
	isRepeated := func(clause string) bool { return slices.Contains(known, clause) }
	return strings.Join(slices.DeleteFunc(strings.Split(message, separator), isRepeated), separator)
}

func (a *app) fetchStatuses(ctx context.Context) ([]adminclient.Reply, error) {
	clientConfig, err := a.loadClientConfig()
	if err != nil {
		return nil, err
	}
	return adminclient.FetchAllStatuses(ctx, clientConfig), nil
}

// listSites returns the most current status of each site that replies.
func (a *app) listSites(ctx context.Context) ([]*pb.SiteStatus, error) {
	replies, err := a.fetchStatuses(ctx)
	if err != nil {
		return nil, err
	}
	if sites := combineReplies(replies, nil).sites; len(sites) > 0 {
		return sites, nil
	}
	return nil, fmt.Errorf("no node replied: %s: %w", replies[0].Endpoint, replies[0].Err)
}

// findSite returns the value of --site, or else the only site for which the
// earliest possible one of preferences holds. description names them in errors.
func (p *procedureCommand) findSite(ctx context.Context, description string, preferences ...func(*pb.SiteStatus) bool) (string, error) {
	if p.site != "" {
		return p.site, p.checkSiteName(p.site)
	}
	for deadline := time.Now().Add(siteSearchTimeout); ; time.Sleep(siteSearchInterval) {
		sites, err := p.listSites(ctx)
		if err != nil {
			return "", err
		}
		for _, isPreferred := range preferences {
			matches := slices.DeleteFunc(slices.Clone(sites), func(site *pb.SiteStatus) bool { return !isPreferred(site) })
			if len(matches) == 1 {
				return matches[0].Site, nil
			}
			if len(matches) > 1 {
				return "", fmt.Errorf("both site %q and site %q are %s: choose one with --site", matches[0].Site, matches[1].Site, description)
			}
		}
		if time.Now().After(deadline) {
			return "", fmt.Errorf("no site that replied is %s: see `plimsoll status`, or name a site with --site", description)
		}
	}
}

// checkSiteName catches a typing error if there is a configuration file to check against.
func (p *procedureCommand) checkSiteName(name string) error {
	if len(p.target.endpoints) > 0 {
		return nil
	}
	cfg, err := p.loadConfig()
	if err == nil {
		_, err = cfg.FindSite(name)
	}
	return err
}

func hasRole(role pb.SiteRole) func(*pb.SiteStatus) bool {
	return func(site *pb.SiteStatus) bool { return site.Role == role }
}

// hasRun returns a predicate for a site whose latest site procedure is of the command's kind and in state.
func (p *procedureCommand) hasRun(state pb.Procedure_State) func(*pb.SiteStatus) bool {
	return func(site *pb.SiteStatus) bool {
		return site.SiteProcedure.GetKind() == p.request.Kind && site.SiteProcedure.State == state
	}
}

func findPrimarySite(ctx context.Context, p *procedureCommand, _ []string) (string, error) {
	return p.findSite(ctx, "the primary", hasRole(pb.SiteRole_PRIMARY))
}
