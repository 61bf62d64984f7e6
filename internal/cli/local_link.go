package cli

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/harness/linkemu"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
)

type linkFlags struct {
	settings  linkemu.Settings
	bandwidth config.ByteSize
	between   []string
	from      string
	heal      bool
	reset     bool
}

func newLocalLinkCommand(a *app) *cobra.Command {
	var link linkFlags
	command := &cobra.Command{
		Use:   "link",
		Short: "Show or change the links between the sites and to the witness",
		Long: `Show or change the links between the sites and to the witness, while they carry traffic.

Each flag changes one setting and keeps the others. Changes apply to the link
between the sites, or to the links among the locations of --between. They apply
to both directions, or with --from only to what that location sends.`,
		Example: `  plimsoll local link --loss 1 --jitter 10ms
  plimsoll local link --cut --from west
  plimsoll local link --cut --between east,witness
  plimsoll local link --reset`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			cluster, err := a.openLocalCluster()
			if err != nil {
				return err
			}
			routes, err := link.selectRoutes(cluster)
			if err != nil {
				return err
			}
			status, err := cluster.UpdateLink(command.Context(), func(current *localcluster.Link) {
				for _, route := range routes {
					link.apply(command.Flags(), current.GetSettings(route))
				}
			})
			if err != nil {
				return err
			}
			var rows [][]string
			for _, route := range cluster.ListRoutes() {
				rows = append(rows, formatLinkRow(route.From, route.To, *status.GetSettings(route), *status.GetByteCount(route)))
			}
			return a.print(status, func(w io.Writer) {
				writeTable(w, []string{"FROM", "TO", "STATE", "DELAY", "JITTER", "LOSS", "BANDWIDTH", "DELIVERED"}, rows)
			})
		},
	}
	flags := command.Flags()
	flags.DurationVar(&link.settings.Delay, "delay", 0, "one-way delay, such as 60ms")
	flags.DurationVar(&link.settings.Jitter, "jitter", 0, "upper bound of a random extra delay")
	flags.Float64Var(&link.settings.LossPercent, "loss", 0, "`percent` of packets that are lost and retransmitted")
	flags.Var(&link.bandwidth, "bandwidth", "bytes per second for all connections together, such as 10MB; 0 removes the cap")
	flags.BoolVar(&link.settings.IsCut, "cut", false, "deliver nothing, without closing connections")
	flags.BoolVar(&link.heal, "heal", false, "end a cut")
	flags.BoolVar(&link.reset, "reset", false, "return to a delay of 60 ms and no faults, before applying other flags")
	flags.StringSliceVar(&link.between, "between", []string{localcluster.East, localcluster.West}, "two or three `locations` of east, west and witness")
	flags.StringVar(&link.from, "from", "", "change only the directions that leave this `location`")
	command.MarkFlagsMutuallyExclusive("cut", "heal")
	return command
}

// selectRoutes returns the routes of cluster that --between and --from name.
func (l linkFlags) selectRoutes(cluster *localcluster.Cluster) ([]localcluster.Route, error) {
	routes, isSelected := cluster.ListRoutes(), map[string]bool{}
	for _, location := range l.between {
		location = strings.ToLower(strings.TrimSpace(location))
		if !slices.ContainsFunc(routes, func(route localcluster.Route) bool { return route.From == location }) {
			return nil, fmt.Errorf("--between: this cluster has no location %q", location)
		}
		isSelected[location] = true
	}
	from := strings.ToLower(l.from)
	switch {
	case len(isSelected) < 2:
		return nil, errors.New("--between needs at least two locations, such as east,witness")
	case from != "" && !isSelected[from]:
		return nil, fmt.Errorf("--from: %q is not one of the locations %q; see --between", from, l.between)
	}
	return slices.DeleteFunc(routes, func(route localcluster.Route) bool {
		return !isSelected[route.From] || !isSelected[route.To] || from != "" && route.From != from
	}), nil
}

// apply copies to settings the values that the command line set.
func (l linkFlags) apply(flags *pflag.FlagSet, settings *linkemu.Settings) {
	if l.reset {
		*settings = linkemu.Settings{Delay: localcluster.DefaultLinkDelay}
	}
	if flags.Changed("delay") {
		settings.Delay = l.settings.Delay
	}
	if flags.Changed("jitter") {
		settings.Jitter = l.settings.Jitter
	}
	if flags.Changed("loss") {
		settings.LossPercent = l.settings.LossPercent
	}
	if flags.Changed("bandwidth") {
		settings.BytesPerSecond = int64(l.bandwidth)
	}
	if flags.Changed("cut") || l.heal {
		settings.IsCut = l.settings.IsCut
	}
}

func formatLinkRow(from, to string, settings linkemu.Settings, deliveredBytes int64) []string {
	state, bandwidth := "up", "unlimited"
	if settings.IsCut {
		state = "cut"
	}
	if settings.BytesPerSecond > 0 {
		bandwidth = humanize.Bytes(uint64(settings.BytesPerSecond)) + "/s"
	}
	return []string{from, to, state, settings.Delay.String(), settings.Jitter.String(),
		fmt.Sprintf("%g%%", settings.LossPercent), bandwidth, humanize.Bytes(uint64(deliveredBytes))}
}

func newLocalRunLinkCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:    "run-link",
		Short:  "Run the link emulator; a local cluster starts this itself",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			cluster, err := a.openLocalCluster()
			if err != nil {
				return err
			}
			// RunLink takes SIGHUP as a request, which must not cancel the command.
			ignoreHangups()
			return cluster.RunLink(command.Context())
		},
	}
}
