// Package cli implements the plimsoll command line.
//
// Each file adds its top-level commands with registerCommand. A command writes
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

// commandGroup is a heading in the help text.
type commandGroup string

const (
	groupSetup   commandGroup = "Setup"
	groupData    commandGroup = "Data"
	groupOperate commandGroup = "Operations"
	groupTest    commandGroup = "Testing"
)

type registration struct {
	group commandGroup
	build func(*app) *cobra.Command
}

var registrations []registration

// registerCommand adds a top-level command. It is called from init functions.
func registerCommand(group commandGroup, build func(*app) *cobra.Command) {
	registrations = append(registrations, registration{group, build})
}

// app holds the streams and global flags of one invocation.
type app struct {
	stdin          io.Reader
	stdout, stderr io.Writer
	output         outputFormat
	target         targetFlags
}

// Run executes one command line and returns the process's exit code.
func Run(ctx context.Context, arguments []string, stdin io.Reader, stdout, stderr io.Writer) int {
	a := &app{stdin: stdin, stdout: stdout, stderr: stderr, output: outputText}
	root := newRootCommand(a)
	root.SetArgs(append([]string{}, arguments...)) // With nil, cobra reads os.Args.
	if err := root.ExecuteContext(ctx); err != nil {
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
	}
	root.SetIn(a.stdin)
	root.SetOut(a.stdout)
	root.SetErr(a.stderr)
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w (see %s --help)", err, command.CommandPath())
	})
	root.PersistentFlags().VarP(&a.output, "output", "o", "output format: text or json")
	a.target.register(root.PersistentFlags())

	for _, group := range []commandGroup{groupSetup, groupData, groupOperate, groupTest} {
		root.AddGroup(&cobra.Group{ID: string(group), Title: string(group) + ":"})
	}
	for _, entry := range registrations {
		command := entry.build(a)
		command.GroupID = string(entry.group)
		addUsageToArgumentErrors(command)
		root.AddCommand(command)
	}
	return root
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
