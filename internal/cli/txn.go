package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/jsonl"
	"github.com/jinhai-freight/plimsoll/internal/admin/txnscript"
)

// maxScriptBytes leaves room for escape sequences in the largest transaction.
const maxScriptBytes = 4 * client.MaxTransactionBytes

type txnOutput struct {
	commitOutput
	Reads []txnRead `json:"reads"`
}

type txnRead struct {
	jsonl.Record
	Found bool `json:"found"`
}

func newTxnCommand(a *app) *cobra.Command {
	var timeout time.Duration
	var durability durabilityFlag
	command := &cobra.Command{
		Use:   "txn [STATEMENT...]",
		Short: "Run several statements as one transaction",
		Long: `Run several statements as one transaction, in order. Without arguments they are
read from standard input, one per line. If a condition fails, nothing is written.

` + txnscript.Syntax + `

Put an operand with spaces or binary data in double quotes: "two words", "\x00\n".`,
		Example: `  plimsoll txn 'if-absent invoice/{9}' 'put invoice/{9} "due in May"' \
    'add account/{1} -500 min -1000' 'add account/{2} 500'`,
		RunE: func(command *cobra.Command, lines []string) error {
			if len(lines) == 0 {
				input, err := a.readInput("-", maxScriptBytes)
				if err != nil {
					return err
				}
				lines = splitLines(jsonl.DecodeText(input))
			}
			script, err := txnscript.Parse(lines)
			if err != nil {
				return err
			}
			return a.runTransaction(command.Context(), timeout, func(ctx context.Context, db *client.Client) error {
				return a.runScript(ctx, db, script, durability.value)
			})
		},
	}
	registerTimeoutFlag(command, &timeout)
	durability.register(command)
	return command
}

// splitLines splits text at line feeds or, if none separates two of its lines, at carriage returns.
func splitLines(text string) []string {
	if strings.Contains(strings.TrimSpace(text), "\n") {
		return strings.Split(text, "\n")
	}
	return strings.Split(strings.ReplaceAll(text, "\n", "\r"), "\r")
}

func (a *app) runScript(ctx context.Context, db *client.Client, script txnscript.Script, durability client.Durability) error {
	var reads []txnscript.Read
	run := func(txn *client.Txn) (err error) {
		txn.SetDurability(durability)
		reads, err = script.Run(txn)
		return err
	}
	result, err := db.UpdateWithResult(ctx, run)
	if errors.Is(err, client.ErrConditionFailed) && durability == client.DurabilityDefault {
		// The failure may show an earlier run of the script, whose writes to a durable prefix the standby lacks.
		result, err = db.UpdateWithResult(ctx, func(txn *client.Txn) error {
			if err := script.ReadWrittenRows(txn); err != nil {
				return err
			}
			return run(txn)
		})
	}
	if err != nil {
		return err
	}
	output := txnOutput{commitOutput: newCommitOutput(result), Reads: make([]txnRead, len(reads))}
	for index, read := range reads {
		output.Reads[index] = txnRead{jsonl.NewRecord(client.Row{Key: read.Key, Value: read.Data, Version: read.Version}), read.Found}
		if !read.Found {
			output.Reads[index].Value = nil
		}
	}
	return output.explainPrintError(a.print(output, func(w io.Writer) {
		for _, read := range reads {
			if read.Found {
				fmt.Fprintf(w, "%s\t%s\n", formatField(read.Key), formatField(read.Data))
			} else {
				fmt.Fprintf(w, "%s not found\n", formatField(read.Key))
			}
		}
		output.writeText(w)
	}))
}
