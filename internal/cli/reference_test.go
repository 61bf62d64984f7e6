package cli

import (
	"flag"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

const (
	referencePath = "../../docs/reference/cli.md"
	// generatedMarker separates the introduction from the generated part.
	generatedMarker = "<!-- scripts/generate.sh writes the rest of this page from the commands' help. -->\n"
)

var updateReference = flag.Bool("update-reference", false, "rewrite docs/reference/cli.md")

func TestReferenceMatchesHelp(t *testing.T) {
	current, err := os.ReadFile(referencePath)
	if err != nil {
		t.Fatal(err)
	}
	introduction, _, _ := strings.Cut(string(current), generatedMarker)
	var expected strings.Builder
	expected.WriteString(introduction + generatedMarker)
	writeReference(&expected, newRootCommand(&app{output: outputText}))

	if *updateReference {
		if err := os.WriteFile(referencePath, []byte(expected.String()), 0o644); err != nil {
			t.Fatal(err)
		}
	} else if string(current) != expected.String() {
		t.Error("docs/reference/cli.md differs from the help; run: go test ./internal/cli -run TestReferenceMatchesHelp -update-reference")
	}
}

func writeReference(w io.Writer, root *cobra.Command) {
	fmt.Fprintf(w, "\n## Global flags\n\n```\n%s```\n", root.PersistentFlags().FlagUsages())
	for _, group := range root.Groups() {
		var commands []*cobra.Command
		for _, command := range root.Commands() {
			if command.GroupID == group.ID {
				commands = append(commands, listLeafCommands(command)...)
			}
		}
		fmt.Fprintf(w, "\n## %s\n\n| Command | Purpose |\n|---|---|\n", group.ID)
		for _, command := range commands {
			name := formatCommandName(command)
			fmt.Fprintf(w, "| [`%s`](#%s) | %s |\n", name, strings.ReplaceAll(name, " ", "-"), command.Short)
		}
		for _, command := range commands {
			writeCommandReference(w, command)
		}
	}
}

func listLeafCommands(command *cobra.Command) []*cobra.Command {
	if command.Hidden {
		return nil
	}
	if !command.HasSubCommands() {
		return []*cobra.Command{command}
	}
	var leaves []*cobra.Command
	for _, subcommand := range command.Commands() {
		leaves = append(leaves, listLeafCommands(subcommand)...)
	}
	return leaves
}

func formatCommandName(command *cobra.Command) string {
	return strings.TrimPrefix(command.CommandPath(), command.Root().Name()+" ")
}

func writeCommandReference(w io.Writer, command *cobra.Command) {
	fmt.Fprintf(w, "\n### %s\n\n```\n%s %s\n", formatCommandName(command), command.Parent().CommandPath(), command.Use)
	for _, section := range []struct{ heading, text string }{
		{"", command.Long},
		{"Flags:\n", command.NonInheritedFlags().FlagUsages()},
		{"Examples:\n", command.Example},
	} {
		if section.text != "" {
			fmt.Fprintf(w, "\n%s%s\n", section.heading, strings.TrimRight(section.text, "\n"))
		}
	}
	fmt.Fprintln(w, "```")
}
