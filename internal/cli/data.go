package cli

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/jsonl"
)

// dataFlags are shared by the commands that run one transaction.
type dataFlags struct {
	timeout  time.Duration
	isBase64 bool
}

// dataAction is the body of such a command. Its arguments are decoded.
type dataAction func(ctx context.Context, db *client.Client, arguments [][]byte) error

// bind registers the flags on command and makes it run action.
func (f *dataFlags) bind(a *app, command *cobra.Command, action dataAction) *cobra.Command {
	registerTimeoutFlag(command, &f.timeout)
	command.Flags().BoolVar(&f.isBase64, "base64", false, "keys and values on the command line are in base64")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		decoded, err := f.decodeAll(arguments...)
		if err != nil {
			return err
		}
		return a.runTransaction(command.Context(), f.timeout, func(ctx context.Context, db *client.Client) error { return action(ctx, db, decoded) })
	}
	return command
}

func registerTimeoutFlag(command *cobra.Command, timeout *time.Duration) {
	command.Flags().DurationVar(timeout, "timeout", 15*time.Second, "time limit, retries included")
}

func (f *dataFlags) decodeAll(arguments ...string) ([][]byte, error) {
	decoded := make([][]byte, len(arguments))
	for index, argument := range arguments {
		decoded[index] = []byte(argument)
		if f.isBase64 {
			var err error
			if decoded[index], err = base64.StdEncoding.DecodeString(argument); err != nil {
				return nil, fmt.Errorf("--base64: %.80q: %w", argument, err)
			}
		}
	}
	return decoded, nil
}

// withClient runs action with a data client.
func (a *app) withClient(ctx context.Context, action func(context.Context, *client.Client) error) error {
	db, err := a.openClient(ctx)
	if err != nil {
		return err
	}
	defer db.Close()
	return action(ctx, db)
}

// runTransaction is withClient with a timeout.
func (a *app) runTransaction(ctx context.Context, timeout time.Duration, action func(context.Context, *client.Client) error) error {
	if timeout <= 0 {
		return fmt.Errorf("--timeout is %s, expected a positive duration", timeout)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return a.withClient(ctx, action)
}

// standbyAge is part of the output of a read.
type standbyAge struct {
	StandbyAgeMs *int64 `json:"standby_age_ms,omitempty"`
}

// viewSite runs read on the selected site.
func (a *app) viewSite(ctx context.Context, db *client.Client, source sourceFlags, read func(*client.Txn) error) (standbyAge, error) {
	maxAge, err := a.getMaxAge(source)
	if err != nil {
		return standbyAge{}, err
	} else if !source.usesStandby {
		return standbyAge{}, db.View(ctx, read)
	}
	var age time.Duration
	err = db.ViewStandbyWithMaxAge(ctx, maxAge, func(txn *client.Txn) error {
		defer func() { age = txn.ReadPoint().Age }()
		return read(txn)
	})
	if err == nil && !a.isJSON() {
		a.reportStandbyAge(age)
	}
	return standbyAge{new(age.Milliseconds())}, err
}

func newGetCommand(a *app) *cobra.Command {
	var source sourceFlags
	var raw bool
	command := &cobra.Command{
		Use:   "get KEY",
		Short: "Print the value of a key",
		Long:  "Print the value of a key. A value that is not printable text is quoted. An absent key is an error.",
		Args:  cobra.ExactArgs(1),
	}
	source.register(command, "read from the standby site")
	command.Flags().BoolVar(&raw, "raw", false, "write exactly the bytes of the value")
	return new(dataFlags).bind(a, command, func(ctx context.Context, db *client.Client, arguments [][]byte) error {
		if raw && a.isJSON() {
			return errors.New("--raw and --output json cannot be combined")
		}
		var value client.Value
		age, err := a.viewSite(ctx, db, source, func(txn *client.Txn) (err error) {
			value, err = txn.Get(arguments[0])
			return err
		})
		switch {
		case err != nil:
			return err
		case !value.Found:
			return fmt.Errorf("key %q not found", arguments[0])
		case raw:
			_, err := a.stdout.Write(value.Data)
			return err
		}
		result := struct {
			jsonl.Record
			standbyAge
		}{jsonl.NewRecord(client.Row{Key: arguments[0], Value: value.Data, Version: value.Version}), age}
		return a.printLine(result, "%s", formatField(value.Data))
	})
}

func newPutCommand(a *app) *cobra.Command {
	var valuePath string
	var ifAbsent bool
	var durability durabilityFlag
	command := &cobra.Command{
		Use:   "put KEY [VALUE]",
		Short: "Set the value of a key",
		Example: `  plimsoll put 'shipment/{42}' booked
  plimsoll put 'document/{42}' --file manifest.pdf
  plimsoll put -- 'account/{7}' -500`,
		Args: func(_ *cobra.Command, arguments []string) error {
			if (valuePath == "" && len(arguments) != 2) || (valuePath != "" && len(arguments) != 1) {
				return errors.New("expected KEY VALUE, or KEY with --file")
			}
			return nil
		},
	}
	command.Flags().StringVar(&valuePath, "file", "", "read the value from `file`, or from standard input for -")
	command.Flags().BoolVar(&ifAbsent, "if-absent", false, "fail if the key exists")
	durability.register(command)
	// The input is read before --timeout starts.
	var fileValue []byte
	command.PreRunE = func(*cobra.Command, []string) (err error) {
		if valuePath == "" {
			return nil
		}
		if fileValue, err = a.readInput(valuePath, client.MaxValueBytes); err != nil {
			return fmt.Errorf("--file: %w", err)
		}
		return nil
	}
	return new(dataFlags).bind(a, command, func(ctx context.Context, db *client.Client, arguments [][]byte) error {
		if valuePath != "" {
			arguments = append(arguments, fileValue)
		}
		var transaction client.OneShot
		if ifAbsent {
			transaction.RequireAbsent(arguments[0])
		}
		transaction.Put(arguments[0], arguments[1])
		transaction.SetDurability(durability.value)
		return a.commitAndPrint(ctx, db, &transaction)
	})
}

// commitOutput has no timestamp and no ID for a transaction that wrote nothing.
type commitOutput struct {
	CommitTimestamp client.Timestamp `json:"commit_timestamp,omitempty,string"`
	TransactionID   string           `json:"transaction_id,omitempty"`
	// Durability is empty unless the transaction or a policy has asked for the standby.
	Durability string `json:"durability,omitempty"`
}

func newCommitOutput(result client.Result) commitOutput {
	output := commitOutput{Durability: (&durabilityFlag{result.Durability}).String()}
	if result.CommitTimestamp != 0 {
		output.CommitTimestamp, output.TransactionID = result.CommitTimestamp, result.TransactionID.String()
	}
	return output
}

func (output commitOutput) writeText(w io.Writer) {
	switch {
	case output.CommitTimestamp == 0:
	case output.Durability != "":
		fmt.Fprintf(w, "committed at timestamp %d with %s durability\n", output.CommitTimestamp, output.Durability)
	default:
		fmt.Fprintf(w, "committed at timestamp %d\n", output.CommitTimestamp)
	}
}

func (a *app) commitAndPrint(ctx context.Context, db *client.Client, transaction *client.OneShot) error {
	result, err := db.Commit(ctx, transaction)
	if err != nil {
		return err
	}
	output := newCommitOutput(result)
	return output.explainPrintError(a.print(output, output.writeText))
}

// explainPrintError keeps a failure of stdout from suggesting that the transaction should be repeated.
func (output commitOutput) explainPrintError(err error) error {
	if err == nil || output.CommitTimestamp == 0 {
		return err
	}
	return fmt.Errorf("the transaction has committed at timestamp %d, but its result cannot be printed: %w", output.CommitTimestamp, err)
}
