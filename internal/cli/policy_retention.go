package cli

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/spf13/cobra"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/admin/adminclient"
	"github.com/jinhai-freight/plimsoll/internal/base/catalog"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

// periodFlag is a flag whose value is a duration in milliseconds.
type periodFlag struct{ target *uint64 }

func (periodFlag) Type() string { return "duration" }

func (f periodFlag) String() string {
	if *f.target == 0 {
		return ""
	}
	return catalog.FormatPeriod(*f.target)
}

var yearCountPattern = regexp.MustCompile(`^(\d+)y`)

// Set takes a year as 366 days, so that a period covers that many calendar years. It refuses "6M", which may mean months.
func (f periodFlag) Set(text string) error {
	text = strings.TrimSpace(text)
	period, err := model.ParseDuration(text)
	if err != nil {
		return errors.New("expected whole numbers with the units y, w, d, h, m (minutes), s or ms, such as 45d or 1h30m")
	}
	*f.target = uint64(time.Duration(period).Milliseconds())
	if match := yearCountPattern.FindStringSubmatch(text); match != nil {
		yearCount, _ := strconv.ParseUint(match[1], 10, 64)
		*f.target += yearCount * uint64((24 * time.Hour).Milliseconds())
	}
	return nil
}

// registerRetentionFlags adds the flags of `policy set` for TTLs and immutable periods.
func registerRetentionFlags(command *cobra.Command, request *pb.SetPolicyRequest) {
	flags, policy := command.Flags(), request.Policy
	flags.Var(periodFlag{&policy.TtlMs}, "ttl", "delete each row this long after its last write, such as 45d")
	flags.StringVar(&policy.TtlField, "ttl-field", "", "count --ttl from the time in this JSON `field`, such as delivery.time; --ttl may then be 0")
	flags.Var(periodFlag{&policy.ImmutableMs}, "immutable-for", "refuse to change or delete a row for this long after it was written, such as 5y")
	registerConfirmationFlag(command, &request.ConfirmShortening)
}

func registerConfirmationFlag(command *cobra.Command, target *bool) {
	command.Flags().BoolVar(target, "confirm-shortening", false, "permit a change after which rows can be deleted or overwritten earlier")
}

// checkRetentionFlags refuses the empty values of flags, which would leave their settings as they are.
func checkRetentionFlags(command *cobra.Command, policy *pb.Policy) error {
	if command.Flags().Changed("ttl") && policy.TtlField != "" {
		policy.TtlMs = max(policy.TtlMs, 1)
	}
	for _, name := range []string{"ttl", "ttl-field", "immutable-for"} {
		if flag := command.Flags().Lookup(name); flag.Changed && flag.Value.String() == "" {
			return fmt.Errorf("--%s is zero or empty; `plimsoll policy remove --only %[1]s` removes that setting", name)
		}
	}
	return nil
}

// settingOfFlag maps the flags of `policy set` to the fields of pb.Policy.
var settingOfFlag = map[string]string{"durability": "durability", "ttl": "ttl_ms", "ttl-field": "ttl_field", "immutable-for": "immutable_ms"}

func convertSettingNames(flagNames []string) (settings []string, err error) {
	for _, name := range flagNames {
		setting, isKnown := settingOfFlag[name]
		if !isKnown {
			return nil, fmt.Errorf("--only has %q, expected durability, ttl, ttl-field or immutable-for", name)
		}
		settings = append(settings, setting)
	}
	return settings, nil
}

// retentionOutput is the part of policyOutput for TTLs and immutable periods.
type retentionOutput struct {
	TTLMs       uint64 `json:"ttl_ms,omitempty"`
	TTLField    string `json:"ttl_field,omitempty"`
	ImmutableMs uint64 `json:"immutable_ms,omitempty"`
}

func (output retentionOutput) appendFlags(flags []string) []string {
	if output.TTLMs != 0 {
		flags = append(flags, "--ttl "+catalog.FormatPeriod(output.TTLMs))
	}
	if output.TTLField != "" {
		flags = append(flags, "--ttl-field "+formatField([]byte(output.TTLField)))
	}
	if output.ImmutableMs != 0 {
		flags = append(flags, "--immutable-for "+catalog.FormatPeriod(output.ImmutableMs))
	}
	return flags
}

// warnOfUnconfirmedClock takes pb.ListPoliciesResponse.UnconfirmedClockMs.
func (a *app) warnOfUnconfirmedClock(milliseconds uint64) {
	if jump := catalog.ConvertMilliseconds(milliseconds); jump >= timing.MaxUnconfirmedTime {
		a.reportProgress("Warning: the site's clocks have jumped by %v, which --ttl-field ignores. If they are right, run `plimsoll policy confirm-clock`.", jump.Round(time.Second))
	}
}

func newPolicyConfirmClockCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "confirm-clock",
		Short: "Let expiry by JSON times follow a jump of the site's clocks",
		Long: `Let expiry by JSON times follow a jump of the site's clocks. It ignores a forward
step, an outage of over a day, and any outage of a site with one node, because a
wrong date would delete rows early. The command refuses if the site's time differs
from this machine's by over a minute.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return a.withPrimary(command.Context(), func(connection *adminclient.Connection) error {
				now := time.Now()
				if _, err := connection.ConfirmClock(command.Context(), &pb.ConfirmClockRequest{UnixMs: now.UnixMilli()}); err != nil {
					return err
				}
				return a.printLine(map[string]int64{"unix_ms": now.UnixMilli()}, "Expiry now follows the site's clocks, which show %s.", now.UTC().Format(time.RFC3339))
			})
		},
	}
}
