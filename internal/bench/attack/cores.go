package attack

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// minHarnessCoreCount is one core each for the load, the flood and the gateways.
	minHarnessCoreCount = 3
	// priorityBoost is how much lower this process's nice value is than that of its children.
	priorityBoost = 15
)

// corePlan gives each failure domain its own cores, as if it had its own machines: otherwise a
// flooded server would take CPU time from the others. The zero plan shares all cores.
type corePlan struct {
	domains               [kv.GroupSize][]int
	gateways, flood, load []int
	// sites, unless nil, replaces domains. It has the cores of the core and of each cell.
	sites [][]int
}

// planSiteCores gives three quarters of the available cores to the sites. It returns the zero plan if there are too few.
func planSiteCores(available []int, siteCount int) (plan corePlan) {
	perSite := len(available) * 3 / 4 / siteCount
	if perSite == 0 || len(available)-perSite*siteCount < minHarnessCoreCount-1 { // Cells exclude gateways.
		return plan
	}
	rest := available[perSite*siteCount:]
	plan.sites = slices.Collect(slices.Chunk(available[:perSite*siteCount], perSite))
	floodCount := max(len(rest)/3, 1)
	plan.flood, plan.load = rest[:floodCount], rest[floodCount:]
	return plan
}

// planCores divides the available cores. coresPerDomain 0 gives half of them to the servers, or
// returns the zero plan if there are too few. With a positive value and too few cores, only the first
// domain gets its own, and the others share as many.
func planCores(available []int, coresPerDomain int, hasGateways bool) (plan corePlan, err error) {
	perDomain := cmp.Or(coresPerDomain, max(1, len(available)/(2*kv.GroupSize)))
	isCompact := len(available) < perDomain*kv.GroupSize+minHarnessCoreCount
	if isCompact && coresPerDomain == 0 {
		return plan, nil
	}
	requiredCount := 2*perDomain + minHarnessCoreCount
	if !hasGateways {
		requiredCount--
	}
	if len(available) < requiredCount {
		return plan, fmt.Errorf("--cores-per-domain %d needs %d cores, but %d are available", coresPerDomain, requiredCount, len(available))
	}
	take := func(count int) (cores []int) {
		cores, available = available[:count], available[count:]
		return cores
	}
	for domain := range plan.domains {
		if isCompact && domain > 1 {
			plan.domains[domain] = plan.domains[1]
		} else {
			plan.domains[domain] = take(perDomain)
		}
	}
	if hasGateways {
		plan.gateways = take(len(available) / 3)
	}
	plan.flood = take(len(available) / 2)
	plan.load = available
	return plan, nil
}

func listAvailableCores() (cores []int, err error) {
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

// pinOwnProcess restricts this process to cores, unless that is empty.
func pinOwnProcess(cores []int) error {
	if len(cores) > 0 {
		runtime.GOMAXPROCS(max(2, len(cores)))
	}
	return pinProcess(os.Getpid(), cores)
}

// pinProcess restricts every thread of process pid to cores, unless that is empty.
func pinProcess(pid int, cores []int) error {
	if len(cores) == 0 {
		return nil
	}
	return runProgram("", "taskset", "--all-tasks", "--pid", "--cpu-list", joinNumbers(cores), strconv.Itoa(pid))
}

// raiseOwnPriority keeps busy servers on the same cores from delaying the load, which would count
// as their latency. Isolate made this process a process group of its own, so all threads change.
func raiseOwnPriority() error {
	if err := unix.Setpriority(unix.PRIO_PGRP, 0, -priorityBoost); err != nil {
		return fmt.Errorf("raise the load generator's priority: %w", err)
	}
	return nil
}

// pinCommand makes command run at normal priority, and on cores unless that is empty.
// nice and taskset keep the PID.
func pinCommand(command *exec.Cmd, cores []int) {
	prefix := []string{"-n", strconv.Itoa(priorityBoost)}
	if len(cores) > 0 {
		prefix = append(prefix, "taskset", "--cpu-list", joinNumbers(cores))
	}
	pinned := exec.Command("nice", append(prefix, command.Args...)...)
	command.Path, command.Args, command.Err = pinned.Path, pinned.Args, pinned.Err
}
