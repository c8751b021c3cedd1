package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
)

type options struct {
	run, skip       *regexp.Regexp
	repeatCount     int
	isListing       bool
	outputDirectory string
	memoryDirectory string
	fuzzTime        string
}

func main() {
	o := options{run: regexp.MustCompile(""), skip: regexp.MustCompile("^$")}
	flag.TextVar(o.run, "run", o.run, "run only the jobs whose names match this `regexp`")
	flag.TextVar(o.skip, "skip", o.skip, "leave out the jobs whose names match this `regexp`")
	flag.IntVar(&o.repeatCount, "count", 1, "run each test job this many times; every run must pass")
	flag.BoolVar(&o.isListing, "list", false, "print the name, cores and expected seconds of each job, and run none")
	flag.StringVar(&o.outputDirectory, "output", "bin/test", "`directory` for the binaries, the logs and profile.tsv")
	flag.StringVar(&o.memoryDirectory, "tmpfs", "/dev/shm", "`directory` in memory for the data of the clusters")
	flag.StringVar(&o.fuzzTime, "fuzz-time", "2000x", "duration or number of inputs for each fuzz target")
	flag.Parse()
	if flag.NArg() > 0 || o.repeatCount < 1 {
		flag.Usage()
		os.Exit(2)
	}
	if err := runAll(o); err != nil {
		fmt.Fprintln(os.Stderr, "schedule:", err)
		os.Exit(1)
	}
}

func runAll(o options) (err error) {
	if o.outputDirectory, err = filepath.Abs(o.outputDirectory); err != nil {
		return err
	}
	logDirectory := filepath.Join(o.outputDirectory, "logs")
	if err := os.MkdirAll(logDirectory, 0o755); err != nil {
		return err
	}
	cores, err := listAllowedCores()
	if err != nil {
		return err
	}
	jobs, err := discoverJobs(o)
	if err != nil {
		return err
	}
	builds, tests := selectJobs(jobs, o)
	if len(builds)+len(tests) == 0 {
		return fmt.Errorf("no job matches -run %q without -skip %q; -list prints the names", o.run, o.skip)
	}
	if o.isListing {
		for _, j := range slices.Concat(builds, tests) {
			fmt.Printf("%s\t%d\t%.0f\n", j.name, j.coreCount, j.expectedDuration.Seconds())
		}
		return nil
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	defer stop()
	fmt.Printf("%d builds and %d test jobs on %d cores, with logs in %s\n", len(builds), len(tests), len(cores), logDirectory)
	r := newRunner(os.Stdout, logDirectory)
	r.runBuilds(ctx, builds, cores)
	dispatchJobs(tests, cores, func(j *job, assigned []int) { r.runJob(ctx, j, assigned) })
	profilePath := filepath.Join(o.outputDirectory, "profile.tsv")
	return errors.Join(r.writeProfile(profilePath), r.printSummary(len(cores), profilePath))
}

// selectJobs returns the selected test jobs in the order of their start, and the builds that are selected or that those need.
func selectJobs(jobs []*job, o options) (builds, tests []*job) {
	var addBuilds func(needed ...*job)
	addBuilds = func(needed ...*job) {
		for _, build := range needed {
			if !slices.Contains(builds, build) {
				builds = append(builds, build)
				addBuilds(build.builds...)
			}
		}
	}
	for _, j := range jobs {
		switch {
		case !o.run.MatchString(j.name) || o.skip.MatchString(j.name):
		case j.isBuild():
			addBuilds(j)
		default:
			addBuilds(j.builds...)
			tests = append(tests, slices.Repeat([]*job{j}, o.repeatCount)...)
		}
	}
	sortJobs(tests)
	return builds, tests
}
