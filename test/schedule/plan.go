package main

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/stripedns/stripedns/test/harness/binaries"
)

// testTimeout ends a test process that hangs.
const testTimeout = "20m"

// job is one process. A build shares all cores with the other builds, and ends before the first test job starts.
type job struct {
	name        string
	command     []string
	directory   string
	environment []string
	// builds must succeed before this job starts.
	builds []*job
	// skipReason, if set, says what this machine lacks.
	skipReason string
	estimate
}

func (j *job) isBuild() bool { return strings.HasPrefix(j.name, "build/") }

// variant is a condition under which the tests of clusters run.
type variant struct {
	name string
	// include and exclude match "directory/function". A nil exclude matches nothing.
	include, exclude *regexp.Regexp
	syncDelay        time.Duration
	isRaceEnabled    bool
	// isOnDisk leaves the data in TMPDIR. On tmpfs, the syncs of one test do not delay those of another.
	isOnDisk    bool
	environment []string
}

var (
	// diskTests have the disk as their subject.
	diskTests = regexp.MustCompile(`^test/(storage|writes)/`)
	// manyThreads gives each server the threads that it would get on 32 cores. On the cores of a job it gets two, and so one UDP worker.
	manyThreads = []string{"GOMAXPROCS=32"}

	variants = []variant{
		{name: "cluster", include: regexp.MustCompile(``), exclude: diskTests, syncDelay: time.Millisecond},
		{name: "disk", include: diskTests, isOnDisk: true},
		{name: "race", include: regexp.MustCompile(`^test/clients/`), isRaceEnabled: true, isOnDisk: true, environment: manyThreads},
		{
			name: "threads", syncDelay: time.Millisecond, environment: manyThreads,
			include: regexp.MustCompile(`^test/(conformance/TestOwnCases|fault/TestSignedZoneDuringFaults|flood/.*)$`),
		},
		{
			name: "cells", syncDelay: time.Millisecond, environment: []string{"STRIPEDNS_FAULT_CELLS=1"},
			// No earlier release has cells, a cluster with narrow zones refuses them, some tests have their own, and TestStatusNames... injects no fault.
			include: regexp.MustCompile(`^test/fault/`),
			exclude: regexp.MustCompile(`Upgrade|Narrow|CutOffSite|DistantSites|CellGroupWithout|StarvedServerOfACell|CellMembersChange|TestStatusNamesAServiceThatStallsEverywhere`),
		},
		// These tests need the most syncs in a row.
		{
			name: "sync-80ms", syncDelay: 80 * time.Millisecond,
			include: regexp.MustCompile(`^test/(dnssec|fault)/.*(SignedZoneStaysValid|RebuildKeepsConcurrentUpdates|OverdueSignatures|SignaturesAreRenewed|ContendedUpdates)`),
		},
		// Updates are then as slow as on an overloaded machine.
		{name: "sync-300ms", syncDelay: 300 * time.Millisecond, include: regexp.MustCompile(`^test/fault/Test(SignedZone|Upgrade)DuringFaults$`)},
	}
)

// planner turns the packages into jobs.
type planner struct {
	options
	moduleRoot string
	jobs       []*job
	// compile, compileRace and releases are the builds that fill the caches for all others.
	compile, compileRace *job
	releases             []*job
	err                  error
}

func discoverJobs(o options) ([]*job, error) {
	moduleRoot, err := os.Getwd()
	if err != nil {
		return nil, err
	}
	bugIDs, err := listKnownBugs()
	if err != nil {
		return nil, fmt.Errorf("run this command in the directory of go.mod: %w", err)
	}
	packages, err := listTestPackages(moduleRoot)
	if err != nil {
		return nil, err
	}
	p := &planner{options: o, moduleRoot: moduleRoot}
	p.compile = p.addJob(job{name: "build/packages", command: []string{"go", "build", "./..."}})
	p.compileRace = p.addJob(job{name: "build/race", command: []string{"go", "build", "-race", "./..."}})
	for _, commit := range slices.Sorted(maps.Values(binaries.ReleaseCommits)) {
		_, command, err := binaries.PrepareRelease(commit)
		p.releases, p.err = append(p.releases, p.addJob(job{name: "build/release/" + commit, command: command})), errors.Join(p.err, err)
	}
	p.addLinters()
	p.addUnitTests(packages)
	for _, v := range variants {
		p.addClusterTests(packages, v)
	}
	p.addFuzzTargets(packages)
	p.addKnownBugs(bugIDs)
	return p.jobs, errors.Join(p.err, applyEstimates(p.jobs, estimateTable))
}

// addJob returns the job that has the name of j, which is j unless one exists.
func (p *planner) addJob(j job) *job {
	if index := slices.IndexFunc(p.jobs, func(other *job) bool { return other.name == j.name }); index >= 0 {
		return p.jobs[index]
	}
	p.jobs = append(p.jobs, &j)
	return &j
}

// skipOutsideCI returns reason if something is missing. With CI=true nothing is skipped, so the job fails instead.
func skipOutsideCI(isMissing bool, reason string) string {
	if isMissing && os.Getenv("CI") != "true" {
		return reason
	}
	return ""
}

func (p *planner) addLinters() {
	compiled := []*job{p.compile}
	p.addJob(job{name: "lint/gofmt", command: []string{"sh", "-c", `files=$(gofmt -l .) && test -z "$files" || { echo "gofmt would change: $files"; exit 1; }`}})
	p.addJob(job{name: "lint/vet", command: []string{"go", "vet", "-tags", "knownbugs", "./..."}, builds: compiled})
	_, err := exec.LookPath("golangci-lint")
	p.addJob(job{
		name: "lint/golangci-lint", command: []string{"golangci-lint", "run", "./..."}, builds: compiled,
		// The cache holds absolute paths. Shared with another checkout, the linter would look for nolint directives in that one's files.
		environment: []string{"GOLANGCI_LINT_CACHE=" + filepath.Join(p.moduleRoot, "bin", "lint-cache")},
		skipReason:  skipOutsideCI(err != nil, "golangci-lint is not installed"),
	})
}

func makeGoTest(directory string, flags ...string) []string {
	return slices.Concat([]string{"go", "test", "-vet=off", "-count=1", "-timeout=" + testTimeout}, flags, []string{"./" + directory})
}

func (p *planner) addUnitTests(packages []testPackage) {
	for _, tested := range packages {
		switch {
		case tested.startsClusters:
		case strings.HasPrefix(tested.directory+"/", "internal/testing/sim/"):
			p.addJob(job{name: "sim/" + tested.directory, command: makeGoTest(tested.directory), builds: []*job{p.compile}})
		default:
			p.addJob(job{name: "unit/" + tested.directory, command: makeGoTest(tested.directory), builds: []*job{p.compile}})
			p.addJob(job{name: "race/" + tested.directory, command: makeGoTest(tested.directory, "-race"), builds: []*job{p.compileRace}})
		}
	}
}

// addServerBuild returns the build and the path of the stripedns binary of v.
func (p *planner) addServerBuild(v variant) (build *job, path string) {
	name, compile, flags := "stripedns-sync-"+v.syncDelay.String(), p.compile, []string(nil)
	if v.isRaceEnabled {
		name, compile, flags = name+"-race", p.compileRace, []string{"-race"}
	}
	path = filepath.Join(p.outputDirectory, name)
	command, err := binaries.PrepareBuild(p.moduleRoot, path, v.syncDelay, flags...)
	p.err = errors.Join(p.err, err)
	return p.addJob(job{name: "build/" + name, command: command, builds: []*job{compile}}), path
}

// addClusterTests adds one job for each test function that v selects.
func (p *planner) addClusterTests(packages []testPackage, v variant) {
	serverBuild, serverPath := p.addServerBuild(v)
	environment := append([]string{binaries.PathVariable + "=" + serverPath}, v.environment...)
	if !v.isOnDisk {
		environment = append(environment, "TMPDIR="+p.memoryDirectory)
	}
	isUsed := false
	for _, tested := range packages {
		for _, function := range tested.functions {
			name := tested.directory + "/" + function
			if !tested.startsClusters || !v.include.MatchString(name) || v.exclude != nil && v.exclude.MatchString(name) {
				continue
			}
			isUsed = true
			testPath := filepath.Join(p.outputDirectory, formatFileName(tested.directory)+".test")
			testBuild := p.addJob(job{name: "build/" + tested.directory, command: makeGoTest(tested.directory, "-c", "-o", testPath), builds: []*job{p.compile}})
			p.addJob(job{
				name: v.name + "/" + name, directory: tested.directory, environment: environment,
				builds: append([]*job{serverBuild, testBuild}, p.releases...),
				command: []string{
					testPath, "-test.run=^" + function + "$", "-test.timeout=" + testTimeout, "-test.paniconexit0",
					"-test.artifacts", "-test.outputdir=" + filepath.Join(p.outputDirectory, "logs"),
				},
			})
		}
	}
	if !isUsed {
		p.err = errors.Join(p.err, fmt.Errorf("no test matches %q of the variant %s", v.include, v.name))
	}
}

func (p *planner) addFuzzTargets(packages []testPackage) {
	// Fuzzing compiles every dependency again, with coverage counters. The package with the most dependencies fills that cache.
	var compile *job
	for _, tested := range slices.SortedStableFunc(slices.Values(packages), func(a, b testPackage) int { return b.dependencyCount - a.dependencyCount }) {
		for _, function := range tested.functions {
			if !strings.HasPrefix(function, "Fuzz") {
				continue
			}
			selection := "-fuzz=^" + function + "$"
			if compile == nil {
				compile = p.addJob(job{name: "build/fuzz", command: makeGoTest(tested.directory, selection, "-c", "-o", os.DevNull)})
			}
			p.addJob(job{
				name: "fuzz/" + tested.directory + "/" + function, builds: []*job{compile},
				command: makeGoTest(tested.directory, selection, "-run=^$", "-parallel=2", "-fuzztime="+p.fuzzTime),
			})
		}
	}
}

func (p *planner) addKnownBugs(ids []string) {
	const program = "test/knownbugs/run"
	build, path := p.addServerBuild(variant{})
	_, err := os.Stat("/usr/lib/python3/dist-packages/dns")
	skipReason := skipOutsideCI(os.Geteuid() != 0 || err != nil, "the known-bug cases need root and Debian's python3-dnspython")
	p.addJob(job{name: "lint/known-bugs", command: []string{program, "--check-ids", path}, skipReason: skipReason})
	for _, id := range ids {
		p.addJob(job{name: "known-bug/" + id, command: []string{program, path, id}, builds: append([]*job{build}, p.releases...), skipReason: skipReason})
	}
}
