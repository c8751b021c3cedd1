package main

import (
	"github.com/spf13/cobra"

	"github.com/stripedns/stripedns/internal/bench/demo"
)

func newDemoCommand() *cobra.Command {
	options := demo.NewOptions()
	command := &cobra.Command{
		Use:   "demo",
		Short: "Watch a local cluster keep answering while 2 of every 5 servers are killed",
		Long: `Start a core and 2 cells of 5 servers each on the loopback interface, import a generated zone, send
verified lookups and updates, kill 2 servers of each, restart them, and remove everything. It takes about half a minute.
The exit status is not 0 if any answer is wrong.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return demo.Run(command.Context(), options, command.OutOrStdout())
		},
	}
	command.Flags().IntVar(&options.BasePort, "base-port", 0, "first of the 60 ports to use; 0 finds free ones")
	command.Flags().DurationVar(&options.PhaseDuration, "phase", options.PhaseDuration, "duration of each of the 3 phases, in whole seconds")
	return command
}
