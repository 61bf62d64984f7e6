package cli

import (
	"fmt"
	"io"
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
	fromSite  string
	heal      bool
	reset     bool
}

func newLocalLinkCommand(a *app) *cobra.Command {
	var link linkFlags
	command := &cobra.Command{
		Use:   "link",
		Short: "Show or change the link between the sites",
		Long: `Show or change the link between the sites, while it carries traffic.

Each flag changes one setting and keeps the others. Changes apply to both
directions, or with --from only to what that site sends.`,
		Example: `  plimsoll local link --loss 1 --jitter 10ms
  plimsoll local link --cut --from west
  plimsoll local link --reset`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			cluster, err := a.openLocalCluster()
			if err != nil {
				return err
			}
			from := strings.ToLower(link.fromSite)
			if _, err := cluster.Config().FindSite(from); from != "" && err != nil {
				return fmt.Errorf("--from: %w", err)
			}
			status, err := cluster.UpdateLink(command.Context(), func(current *localcluster.Link) {
				if from != localcluster.West {
					link.apply(command.Flags(), &current.EastToWest)
				}
				if from != localcluster.East {
					link.apply(command.Flags(), &current.WestToEast)
				}
			})
			if err != nil {
				return err
			}
			return a.print(status, func(w io.Writer) {
				writeTable(w, []string{"FROM", "TO", "STATE", "DELAY", "JITTER", "LOSS", "BANDWIDTH", "DELIVERED"}, [][]string{
					formatLinkRow(localcluster.East, localcluster.West, status.EastToWest, status.EastToWestBytes),
					formatLinkRow(localcluster.West, localcluster.East, status.WestToEast, status.WestToEastBytes),
				})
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
	flags.StringVar(&link.fromSite, "from", "", "change only the direction that leaves this `site`")
	command.MarkFlagsMutuallyExclusive("cut", "heal")
	return command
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
			return cluster.RunLink(command.Context())
		},
	}
}
