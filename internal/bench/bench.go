// Package bench runs verified load against DNS servers while it observes their processes.
package bench

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/stripedns/stripedns/internal/bench/load"
	"github.com/stripedns/stripedns/internal/bench/monitor"
	"github.com/stripedns/stripedns/internal/bench/report"
)

// Benchmark is one run.
type Benchmark struct {
	Load    load.Config
	Monitor *monitor.Monitor
	// SkipFinalCheck omits the lookup of every updated name after the load.
	SkipFinalCheck bool
	// During, if not nil, runs concurrently with the load, and must return by itself.
	// Its error ends the run.
	During func(ctx context.Context, generator *load.Generator) error
}

// Run returns the measurements. If ctx ends early, it returns ctx's error.
func (b *Benchmark) Run(ctx context.Context) (*report.Result, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	// The first sample opens connections and can take a moment, so it precedes the start.
	if len(b.Monitor.Processes) > 0 {
		SleepUntil(ctx, b.Load.Start.Add(-time.Second))
	}
	before := b.Monitor.TakeSample(ctx)
	generator, err := load.NewGenerator(b.Load)
	if err != nil {
		return nil, err
	}
	defer generator.Close()
	ownCPUSeconds := monitor.ReadOwnCPUSeconds()

	var group sync.WaitGroup
	if b.During != nil {
		group.Go(func() {
			if err := b.During(ctx, generator); err != nil {
				cancel(err)
			}
		})
	}
	generator.Run(ctx)
	group.Wait()
	usages := b.Monitor.TakeSample(ctx).Subtract(before)
	ownCPUSeconds = monitor.ReadOwnCPUSeconds() - ownCPUSeconds

	if !b.SkipFinalCheck {
		if err := generator.CheckUpdatedNames(ctx); err != nil {
			return nil, err
		}
	}
	if err := cmp.Or(generator.SaveHistory(), context.Cause(ctx)); err != nil {
		return nil, err
	}
	result := generator.BuildResult()
	result.Processes, result.Generator.CPUSeconds = usages, ownCPUSeconds
	return result, nil
}
