// Command stripedns runs and administers an erasure-coded authoritative DNS cluster.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/stripedns/stripedns/internal/base/buildinfo"
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/ops/reconcile"
)

// The exit codes besides 0.
const (
	exitFailure = 1
	exitUsage   = 2
	// exitUnknownOutcome means that a change is applied wholly, possibly later, or not at all.
	exitUnknownOutcome = 3
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	// The first signal asks the command to stop; a second one ends the process.
	context.AfterFunc(ctx, stop)
	command, err := newRootCommand().ExecuteContextC(ctx)
	if err != nil {
		os.Exit(reportError(ctx, command, err))
	}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "stripedns",
		Short: "An authoritative DNS cluster that keeps answering while 2 of 5 servers are attacked",
		Example: `  stripedns demo
  stripedns dev --zone example.zone
  stripedns status --cluster stripedns-dev/cluster.json`,
		Version:       buildinfo.GetVersion(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	addGroup(root, "Try it:", newDemoCommand(), newDevCommand(), newBenchCommand())
	addGroup(root, "Run a process:", newServerCommand(), newGatewayCommand(), newConfigCommand())
	addGroup(root, "Manage data:", newZoneCommand(), newRecordCommand(), newLocateCommand(), newKeyCommand(), newTokenCommand(), newBackupCommand(), newRestoreCommand())
	addGroup(root, "Manage a cluster:", newInitCommand(), newStatusCommand(), newNodeCommand(), newCellCommand(), newDomainCommand(), newShardCommand(), newClusterCommand(), newCertCommand())
	addGroup(root, "Stop an attack:", newTopCommand(), newRuleCommand())
	root.AddCommand(newVersionCommand())
	markRunErrors(root)
	makeFlagsDecimal(root)
	return root
}

func addGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, command := range commands {
		command.GroupID = title
	}
	root.AddCommand(commands...)
}

// newParentCommand returns a command that only holds subcommands, and rejects an unknown one.
func newParentCommand(name, description string, subcommands ...*cobra.Command) *cobra.Command {
	parent := &cobra.Command{
		Use: name, Short: description, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	parent.AddCommand(subcommands...)
	return parent
}

// runError is the failure of a command that was invoked correctly. Any other error is a usage error.
type runError struct{ error }

func (e runError) Unwrap() error { return e.error }

func markRunErrors(command *cobra.Command) {
	if run := command.RunE; run != nil {
		command.RunE = func(command *cobra.Command, arguments []string) error {
			if err := run(command, arguments); err != nil {
				return runError{err}
			}
			return nil
		}
	}
	for _, subcommand := range command.Commands() {
		markRunErrors(subcommand)
	}
}

func hasUnknownOutcome(err error) bool {
	return errors.Is(err, kv.ErrUnknownOutcome) || errors.Is(err, catalog.ErrUnpublished) || errors.Is(err, reconcile.ErrIncomplete)
}

// reportError prints err and returns the exit code.
func reportError(ctx context.Context, command *cobra.Command, err error) int {
	message, exitCode := err.Error(), exitFailure
	switch {
	case !errors.As(err, &runError{}):
		message, exitCode = fmt.Sprintf("%s (see `%s --help`)", message, command.CommandPath()), exitUsage
	case hasUnknownOutcome(err):
		exitCode = exitUnknownOutcome
	case ctx.Err() != nil && errors.Is(err, context.Canceled):
		message = "interrupted"
	}
	fmt.Fprintln(os.Stderr, "stripedns:", message)
	return exitCode
}
