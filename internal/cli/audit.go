package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/adminclient"
)

// auditOutput is one record in the output of the audit command.
type auditOutput struct {
	Time      time.Time `json:"time"`
	Node      uint32    `json:"node"`
	Caller    string    `json:"caller"`
	Role      string    `json:"role"`
	Address   string    `json:"address"`
	Command   string    `json:"command"`
	Arguments string    `json:"arguments"`
	Result    string    `json:"result"`
}

func newAuditCommand(a *app) *cobra.Command {
	var limit uint32
	command := &cobra.Command{
		Use:   "audit",
		Short: "List the administrative commands that the nodes have received, and their callers",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if limit == 0 {
				return errors.New("--limit is 0, expected a positive count")
			}
			config, err := a.loadClientConfig()
			if err != nil {
				return err
			}
			config = adminclient.AddMissingNodes(command.Context(), config)
			records, failures := adminclient.ListAuditRecords(command.Context(), config, limit)
			if err := a.reportSkippedNodes(config, failures, "audit log"); err != nil {
				return err
			}
			outputs := []auditOutput{}
			for _, r := range records {
				outputs = append(outputs, auditOutput{time.Unix(0, r.UnixNs).UTC(), r.NodeId, r.Caller, r.Role, r.Address, r.Command, r.Arguments, r.Result})
			}
			return a.print(map[string][]auditOutput{"records": outputs}, func(w io.Writer) { writeAuditRecords(w, outputs) })
		},
	}
	command.Flags().Uint32Var(&limit, "limit", 100, "list only the newest `count` records of each role, up to 10000")
	return command
}

func writeAuditRecords(w io.Writer, records []auditOutput) {
	if len(records) == 0 {
		fmt.Fprintln(w, "No command is recorded.")
		return
	}
	var rows [][]string
	for _, r := range records {
		row := []string{r.Time.Format("2006-01-02T15:04:05.000Z"), strconv.Itoa(int(r.Node))}
		for _, field := range []string{r.Caller, r.Address, r.Command, r.Arguments, r.Result} {
			row = append(row, formatField([]byte(cmp.Or(field, "-"))))
		}
		rows = append(rows, row)
	}
	writeTable(w, []string{"TIME", "NODE", "CALLER", "ADDRESS", "COMMAND", "ARGUMENTS", "RESULT"}, rows)
}

// withAuditedClient is withClient for a command whose requests a node cannot tell from an application's.
func (a *app) withAuditedClient(ctx context.Context, action func(context.Context, *client.Client) error) error {
	config, err := a.loadClientConfig()
	if err != nil {
		return err
	}
	words := slices.Clone(a.command.Flags().Args())
	a.command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		if flag.Changed {
			words = append(words, fmt.Sprintf("--%s=%s", flag.Name, flag.Value))
		}
	})
	return a.withClient(ctx, func(ctx context.Context, db *client.Client) error {
		if err := adminclient.RecordCommand(ctx, config, a.command.CommandPath(), strings.ToValidUTF8(strings.Join(words, " "), "?")); err != nil {
			return fmt.Errorf("record the command in the audit log: %w", err)
		}
		return action(ctx, db)
	})
}
