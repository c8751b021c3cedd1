package main

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
)

// listLeafCommands returns the commands without subcommands, and `bench`, which has its own page.
func listLeafCommands(command *cobra.Command) (leaves []*cobra.Command) {
	if !command.HasSubCommands() || command.Name() == "bench" {
		return []*cobra.Command{command}
	}
	for _, subcommand := range command.Commands() {
		leaves = append(leaves, listLeafCommands(subcommand)...)
	}
	return leaves
}

func TestReferenceListsEveryCommand(t *testing.T) {
	page, err := os.ReadFile("../../docs/reference.md")
	require.NoError(t, err)
	for _, command := range listLeafCommands(newRootCommand()) {
		if !strings.Contains(string(page), "`"+command.CommandPath()) {
			t.Errorf("docs/reference.md lacks `%s`", command.CommandPath())
		}
	}
}

func TestDocumentedFlagsExist(t *testing.T) {
	root := newRootCommand()
	var text string
	for _, path := range []string{"../../docs/reference.md", "../../docs/operations.md"} {
		page, err := os.ReadFile(path)
		require.NoError(t, err)
		text += string(page)
	}
	for _, command := range listLeafCommands(root) {
		text += "\n" + command.Example
	}
	for _, invocation := range regexp.MustCompile("stripedns ([a-z][^`|#&\n]*)").FindAllStringSubmatch(text, -1) {
		command, _, err := root.Find(strings.Fields(invocation[1]))
		for _, flag := range regexp.MustCompile(`--([a-z-]+)`).FindAllStringSubmatch(invocation[1], -1) {
			if err != nil || command.Flag(flag[1]) == nil {
				t.Errorf("%q: the command has no flag --%s", invocation[0], flag[1])
			}
		}
	}
}
