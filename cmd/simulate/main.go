// Command simulate runs the deterministic simulator on a range of seeds, on all cores.
package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"os/signal"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/stripedns/stripedns/internal/testing/sim"
)

// gcPercent trades memory for speed: a run keeps a few megabytes and allocates many more.
const gcPercent = 1000

// progressInterval is the number of seeds between two progress lines.
const progressInterval = 5000

type options struct {
	firstSeed, seedCount               uint64
	maxFailures                        int
	isTracing, needsCells, needsLeases bool
}

func main() {
	debug.SetGCPercent(gcPercent)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := newCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

func newCommand() *cobra.Command {
	var o options
	command := &cobra.Command{
		Use: "simulate", Short: "Run the protocol under simulated faults, and check its promises",
		Args: cobra.NoArgs, SilenceUsage: true,
		RunE: func(command *cobra.Command, _ []string) error {
			if o.isTracing {
				return traceSeed(command.OutOrStdout(), o.firstSeed)
			}
			return runSeeds(command.Context(), command.OutOrStdout(), o)
		},
	}
	flags := command.Flags()
	flags.Uint64Var(&o.firstSeed, "seed", 1, "first seed")
	flags.Uint64Var(&o.seedCount, "count", 1000, "number of seeds")
	flags.BoolVar(&o.needsCells, "cells", false, "skip the seeds without cells, and do not count them")
	flags.BoolVar(&o.needsLeases, "leases", false, "skip the seeds without leases, and do not count them")
	flags.IntVar(&o.maxFailures, "max-failures", 10, "stop after this many failed seeds")
	flags.BoolVar(&o.isTracing, "trace", false, "run one seed, and print every message, fault and operation")
	command.MarkFlagsMutuallyExclusive("trace", "count")
	return command
}

func traceSeed(output io.Writer, seed uint64) error {
	buffered := bufio.NewWriter(output)
	return errors.Join(sim.Run(seed, buffered).Err, buffered.Flush())
}

func runSeeds(ctx context.Context, output io.Writer, o options) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	startedAt, totals := time.Now(), map[string]uint64{}
	runCount, failureCount := 0, 0
	interval := uint64(1)
	if o.needsLeases {
		interval = sim.LeaseSeedInterval
	} else if o.needsCells {
		interval = sim.CellSeedInterval
	}
	sim.RunSeeds(ctx, o.firstSeed, o.seedCount, interval, runtime.GOMAXPROCS(0), func(seed uint64, result sim.Result) {
		if runCount++; runCount%progressInterval == 0 {
			_, _ = fmt.Fprintf(output, "%d of %d seeds done\n", runCount, o.seedCount)
		}
		for name, count := range result.Counts {
			totals[name] += count
		}
		if result.Err == nil {
			return
		}
		summary, _, _ := strings.Cut(result.Err.Error(), "\n")
		_, _ = fmt.Fprintf(output, "seed %d: %s\n  replay: go run ./cmd/simulate --seed %d --trace\n", seed, summary, seed)
		if failureCount++; failureCount >= o.maxFailures {
			cancel()
		}
	})
	for _, name := range slices.Sorted(maps.Keys(totals)) {
		_, _ = fmt.Fprintf(output, "%12d %s\n", totals[name], name)
	}
	_, _ = fmt.Fprintf(output, "%d seeds in %v, %d failed\n", runCount, time.Since(startedAt).Round(time.Millisecond), failureCount)
	if failureCount > 0 {
		return fmt.Errorf("%d of %d seeds failed", failureCount, runCount)
	}
	return ctx.Err()
}
