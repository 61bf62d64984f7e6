// Package cli implements the plimsoll command line.
//
// newRootCommand lists the top-level commands. A command writes
// its result to stdout through app.print, writes progress to stderr, and returns
// errors instead of printing them, so stdout is valid JSON under --output json.
package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// app holds the streams and global flags of one invocation.
type app struct {
	stdin          io.Reader
	stdout, stderr io.Writer
	output         outputFormat
	target         targetFlags
	// arguments is the whole command line.
	arguments []string
	// command is the one that runs.
	command *cobra.Command
}

// Run executes one command line and returns the process's exit code.
func Run(ctx context.Context, arguments []string, stdin io.Reader, stdout, stderr io.Writer) int {
	a := &app{stdin: stdin, stdout: stdout, stderr: stderr, output: outputText, arguments: arguments}
	defer a.flushStderr()
	root := newRootCommand(a)
	root.SetArgs(append([]string{}, arguments...)) // With nil, cobra reads os.Args.
	err := root.ExecuteContext(ctx)
	if isStdoutClosed(ctx) {
		return exitCodeBrokenPipe
	}
	if err != nil {
		a.printError(err)
		return 1
	}
	return 0
}

func newRootCommand(a *app) *cobra.Command {
	root := &cobra.Command{
		Use:   "plimsoll",
		Short: "A sharded, transactional key-value store with a standby site",
		Long: `Plimsoll is a sharded, transactional key-value store with a standby site.

Start with "plimsoll demo", or with "plimsoll local up" and then put, get and status.
Commands find their deployment through --dir, --config or --endpoints. Without
any of these they use the local cluster in ./` + defaultDirectory + `.`,
		Version:       readBuildInfo().Version,
		SilenceErrors: true,
		SilenceUsage:  true,

		PersistentPreRunE: func(command *cobra.Command, _ []string) error {
			a.command = command
			return rejectRepeatedFlags(command.Flags(), a.arguments)
		},
	}
	root.SetIn(a.stdin)
	root.SetOut(a.stdout)
	root.SetErr(a.stderr)
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w (see %s --help)", err, command.CommandPath())
	})
	root.PersistentFlags().VarP(&a.output, "output", "o", "output format: text or json")
	a.target.register(root.PersistentFlags())

	addCommandGroup(root, "Setup",
		newCertCommand(a), newConfigCommand(a), newDemoCommand(a), newInitCommand(a),
		newLocalCommand(a), newStartCommand(a), newTokenCommand(a), newVersionCommand(a))
	addCommandGroup(root, "Data",
		newBackupCommand(a), newDeleteCommand(a), newExportCommand(a), newGetCommand(a), newImportCommand(a),
		newPutCommand(a), newRestoreCommand(a), newJobCommand(a), newScanCommand(a), newTxnCommand(a), newUndoCommand(a), newWatchCommand(a))
	addCommandGroup(root, "Operations",
		newAuditCommand(a), newCompactCommand(a), newNodeCommand(a), newPolicyCommand(a), newPromoteCommand(a), newReconcileCommand(a),
		newRejoinCommand(a), newSiteCommand(a), newSnapshotCommand(a), newTopCommand(a), newUsageCommand(a),
		newStandbyCommand(a), newStatusCommand(a), newSwitchoverCommand(a), newUpgradeCommand(a), newVerifyCommand(a), newWitnessCommand(a))
	addCommandGroup(root, "Testing", newBenchCommand(a), newDrillCommand(a), newFloorCommand(a))
	return root
}

// addCommandGroup adds commands to root, under the heading title in the help text.
func addCommandGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
	for _, command := range commands {
		command.GroupID = title
		addUsageToArgumentErrors(command)
		root.AddCommand(command)
	}
}

// addUsageToArgumentErrors changes command and its descendants. Cobra's own
// message has the number of arguments, but not their meaning.
func addUsageToArgumentErrors(command *cobra.Command) {
	for _, subcommand := range command.Commands() {
		addUsageToArgumentErrors(subcommand)
	}
	if validate := command.Args; validate != nil && !command.HasSubCommands() {
		command.Args = func(command *cobra.Command, arguments []string) error {
			if err := validate(command, arguments); err != nil {
				return fmt.Errorf("%w (usage: %s)", err, command.UseLine())
			}
			return nil
		}
	}
}

// newParentCommand returns a command that only holds subcommands. Without a
// RunE, cobra would accept a mistyped subcommand and exit with code 0.
func newParentCommand(use, short string, subcommands ...*cobra.Command) *cobra.Command {
	parent := &cobra.Command{
		Use:   use,
		Short: short,
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	parent.AddCommand(subcommands...)
	return parent
}

// findChangedFlag returns the name of a flag in flags that the command line set, if any.
func findChangedFlag(flags *pflag.FlagSet) (name string) {
	flags.VisitAll(func(flag *pflag.Flag) {
		if flag.Changed {
			name = flag.Name
		}
	})
	return name
}
