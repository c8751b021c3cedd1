package main

import (
	"cmp"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

const (
	// maxNarrowCoreCount separates the jobs that start first, because later many cores would be idle until enough are free for one.
	maxNarrowCoreCount = 4
	// A light job mostly waits for timers, and uses at most lightPercent of a core on average. The light jobs share poolCoreCount cores.
	// Each has lightThreadCount threads, and so few run at once that the others leave it as many cores.
	lightPercent     = 40
	poolCoreCount    = 6
	lightThreadCount = 2
)

func listAllowedCores() (cores []int, err error) {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(0, &set); err != nil {
		return nil, fmt.Errorf("read the CPU affinity: %w", err)
	}
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, nil
}

// sortJobs puts the wide jobs first, and then the longest.
func sortJobs(jobs []*job) {
	slices.SortStableFunc(jobs, func(a, b *job) int {
		return cmp.Or(
			cmp.Compare(max(b.coreCount, maxNarrowCoreCount), max(a.coreCount, maxNarrowCoreCount)),
			cmp.Compare(b.expectedDuration, a.expectedDuration),
		)
	})
}

// dispatchJobs runs the jobs, and waits for all. The light jobs come first, and share cores only with each other. The others start
// in order, except that a job which fits passes the narrow ones that do not. A job that asks for more cores than exist gets all of them.
func dispatchJobs(jobs []*job, cores []int, run func(j *job, assigned []int)) {
	freeCores, released := slices.Clone(cores), make(chan []int)
	start := func(coreCount int, work func(assigned []int)) {
		assigned := slices.Clone(freeCores[:min(coreCount, len(cores))])
		freeCores = freeCores[len(assigned):]
		go func() {
			work(assigned)
			released <- assigned
		}()
	}
	if lightJobs := slices.DeleteFunc(slices.Clone(jobs), func(j *job) bool { return !j.isLight() }); len(lightJobs) > 0 {
		start(min(poolCoreCount, lightThreadCount*len(lightJobs)), func(pool []int) { runLightJobs(lightJobs, pool, run) })
	}
	for waiting := slices.DeleteFunc(slices.Clone(jobs), (*job).isLight); len(waiting) > 0 || len(freeCores) < len(cores); {
		index := slices.IndexFunc(waiting, func(j *job) bool { return min(j.coreCount, len(cores)) <= len(freeCores) })
		if index < 0 || index > 0 && waiting[0].coreCount > maxNarrowCoreCount {
			freeCores = append(freeCores, <-released...)
			continue
		}
		next := waiting[index]
		waiting = slices.Delete(waiting, index, index+1)
		start(next.coreCount, func(assigned []int) { run(next, assigned) })
	}
}

func runLightJobs(jobs []*job, pool []int, run func(j *job, assigned []int)) {
	var group errgroup.Group
	group.SetLimit(1 + max(len(pool)-lightThreadCount, 0)*100/lightPercent)
	for _, j := range jobs {
		group.Go(func() error {
			run(j, pool)
			return nil
		})
	}
	_ = group.Wait() // No function returns an error.
}
