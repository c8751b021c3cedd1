package main

import (
	"cmp"
	"fmt"
	"slices"

	"golang.org/x/sys/unix"
)

// maxNarrowCoreCount separates the jobs that start first, because later many cores would be idle until enough are free for one.
const maxNarrowCoreCount = 4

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

// dispatchJobs starts the jobs in order, each on cores that no other job has, and waits for all. A job that asks for more
// cores than exist gets all of them.
func dispatchJobs(jobs []*job, cores []int, run func(j *job, assigned []int)) {
	freeCores := make(chan int, len(cores))
	release := func(released []int) {
		for _, core := range released {
			freeCores <- core
		}
	}
	acquire := func(count int) (acquired []int) {
		for range min(count, len(cores)) {
			acquired = append(acquired, <-freeCores)
		}
		return acquired
	}
	release(cores)
	for _, j := range jobs {
		assigned := acquire(j.coreCount)
		go func() {
			defer release(assigned)
			run(j, assigned)
		}()
	}
	acquire(len(cores))
}
