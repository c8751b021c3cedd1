package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestEachJobRunsOnceOnItsOwnCores(t *testing.T) {
	for seed := range uint64(50) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			cores := random.Perm(64)[:1+random.IntN(32)]
			var jobs, finished []*job
			for range 100 {
				jobs = append(jobs, &job{estimate: estimate{1 + random.IntN(8), time.Duration(random.IntN(100)) * time.Second}})
			}
			var mutex sync.Mutex
			owners := map[int]*job{}
			dispatchJobs(jobs, cores, func(j *job, assigned []int) {
				assert.Len(t, assigned, min(j.coreCount, len(cores)))
				assert.Subset(t, cores, assigned)
				mutex.Lock()
				for _, core := range assigned {
					assert.Nil(t, owners[core], "owner of core %d with seed %d", core, seed)
					owners[core] = j
				}
				mutex.Unlock()
				time.Sleep(j.expectedDuration)
				mutex.Lock()
				defer mutex.Unlock()
				for _, core := range assigned {
					delete(owners, core)
				}
				finished = append(finished, j)
			})
			require.Len(t, finished, len(jobs))
			require.False(t, slices.ContainsFunc(jobs, func(j *job) bool { return !slices.Contains(finished, j) }))
		})
	}
}

func TestLightJobsShareCoresOnlyWithEachOther(t *testing.T) {
	for coreCount, expectedConcurrency := range map[int]int{1: 1, 2: 1, 3: 3, 32: 11} {
		synctest.Test(t, func(t *testing.T) {
			jobs := slices.Repeat([]*job{{estimate: estimate{2, time.Second}}, {estimate: estimate{0, time.Second}}}, 50)
			var mutex sync.Mutex
			users, runCount, concurrency := map[int][]*job{}, 0, 0
			dispatchJobs(jobs, rand.Perm(coreCount), func(j *job, assigned []int) {
				mutex.Lock()
				runCount++
				for _, core := range assigned {
					assert.True(t, len(users[core]) == 0 || j.isLight() && users[core][0].isLight(), "users of core %d of %d", core, coreCount)
					users[core] = append(users[core], j)
					concurrency = max(concurrency, len(users[core]))
				}
				mutex.Unlock()
				time.Sleep(j.expectedDuration)
				mutex.Lock()
				defer mutex.Unlock()
				for _, core := range assigned {
					users[core] = users[core][1:]
				}
			})
			require.Equal(t, len(jobs), runCount)
			require.Equal(t, expectedConcurrency, concurrency, "%d cores", coreCount)
		})
	}
}

func TestLongestJobOverlapsTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		jobs := append(slices.Repeat([]*job{{estimate: estimate{2, time.Second}}}, 10), &job{estimate: estimate{2, 10 * time.Second}})
		start := time.Now()
		sortJobs(jobs)
		dispatchJobs(jobs, []int{0, 2, 5, 9}, func(j *job, _ []int) { time.Sleep(j.expectedDuration) })
		require.Equal(t, 10*time.Second, time.Since(start))
	})
}

func TestJobThatFitsPassesANarrowOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		jobs := []*job{{estimate: estimate{3, time.Second}}, {estimate: estimate{4, time.Second}}, {estimate: estimate{1, time.Second}}}
		start := time.Now()
		dispatchJobs(jobs, []int{0, 1, 2, 3}, func(j *job, _ []int) { time.Sleep(j.expectedDuration) })
		require.Equal(t, 2*time.Second, time.Since(start))
	})
}

func TestDiscoveryFindsTheFunctionsThatGoTestRuns(t *testing.T) {
	var tested testPackage
	for _, name := range []string{"Test", "TestA", "Test_b", "Test1", "TestÄ", "Testify", "FuzzC", "Example", "BenchmarkD", "TestMainly", "(f *fixture) TestE"} {
		tested.addSource(fmt.Sprintf("package p\n\nfunc %s(t *testing.T) {}\n", name))
	}
	require.False(t, tested.startsClusters)
	tested.addSource("func TestMain(m *testing.M) { harness.Main(m) }\n")
	require.True(t, tested.startsClusters)
	require.Equal(t, []string{"Test", "TestA", "Test_b", "Test1", "TestÄ", "FuzzC", "Example", "TestMainly"}, tested.functions)
}

func TestEveryTestOfTheModuleHasAJob(t *testing.T) {
	t.Chdir("../..")
	jobs, err := discoverJobs(options{outputDirectory: t.TempDir()})
	require.NoError(t, err)
	moduleRoot, err := os.Getwd()
	require.NoError(t, err)
	packages, err := listTestPackages(moduleRoot)
	require.NoError(t, err)
	require.NotEmpty(t, packages)
	for _, tested := range packages {
		for _, function := range tested.functions {
			name := tested.directory + "/" + function
			candidates := []string{"unit/" + tested.directory, "sim/" + tested.directory, "cluster/" + name, "disk/" + name}
			assert.True(t, slices.ContainsFunc(jobs, func(j *job) bool { return slices.Contains(candidates, j.name) }), name)
		}
	}
}

func TestUnknownJobGetsTheFirstMatchingDefault(t *testing.T) {
	jobs := []*job{{name: "a/known"}, {name: "a/new"}, {name: "b/new"}}
	require.NoError(t, applyEstimates(jobs, "# Comment\na/*\t4\t90\n*\t2\t20\na/known\t1\t5\t0.3\ndeleted\t1\t1\n"))
	require.Equal(t, []estimate{{1, 5 * time.Second}, {4, 90 * time.Second}, {2, 20 * time.Second}}, []estimate{jobs[0].estimate, jobs[1].estimate, jobs[2].estimate})
	require.ErrorContains(t, applyEstimates(jobs, "*\t-1\t20\n"), "number of cores of at least 0")
	require.ErrorContains(t, applyEstimates(jobs, "a/*\t1\t20\n"), "no row for b/new")
}

func runScripts(ctx context.Context, t *testing.T, jobs ...*job) (output string, err error) {
	cores, err := listAllowedCores()
	require.NoError(t, err)
	var text strings.Builder
	r := newRunner(&text, t.TempDir())
	builds, tests := selectJobs(jobs, options{run: regexp.MustCompile("^test/"), skip: regexp.MustCompile("skipped"), repeatCount: 1})
	r.runBuilds(ctx, builds, cores)
	dispatchJobs(tests, cores, func(j *job, assigned []int) { r.runJob(ctx, j, assigned) })
	err = r.printSummary(len(cores), "")
	return text.String(), err
}

func makeScript(name, script string, builds ...*job) *job {
	return &job{name: name, command: []string{"sh", "-c", script}, builds: builds, estimate: estimate{coreCount: 1}}
}

func TestPassingJobsArePinned(t *testing.T) {
	output, err := runScripts(t.Context(), t, makeScript("test/pinned", `test "$(nproc)" = 1`, makeScript("build/needed", "true")),
		makeScript("test/skipped", "false"), makeScript("build/unneeded", "false"))
	require.NoError(t, err, output)
	require.Regexp(t, "\n2 passed, 0 failed, 0 skipped\n$", output)
}

func TestEveryKindOfFailureFailsTheRun(t *testing.T) {
	for expected, failing := range map[string]*job{
		"(?s)    the cause\n.*log: .*test-exit.1.log\n.*-run '\\^test/exit\\$'": makeScript("test/exit", "echo the cause; exit 1"),
		"\n\t--- FAIL: TestA\n\tError: Not equal\n\tlog: ":                      makeScript("test/cause", `printf -- '--- FAIL: TestA\n  noise\n    Error:  \tNot equal\n'; exit 1`),
		"test/signal: signal: killed":                                           makeScript("test/signal", "kill -9 $$"),
		"test/empty: no test ran":                                               makeScript("test/empty", "echo testing: warning: no tests to run"),
		"(?s)build/broken: exit status 1.*1 jobs did not run":                   makeScript("test/unbuilt", "true", makeScript("build/broken", "false")),
	} {
		output, err := runScripts(t.Context(), t, failing, makeScript("test/passing", "true"))
		require.Error(t, err, output)
		require.Regexp(t, expected, output)
		require.Contains(t, output, "\n1 passed, ")
	}
}

func TestInterruptedRunFails(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	output, err := runScripts(ctx, t, makeScript("test/passing", "true"))
	require.Error(t, err)
	require.Contains(t, output, "0 passed, 1 failed")
}
