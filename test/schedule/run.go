package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/stripedns/stripedns/test/harness/binaries"
)

// result describes one run of a job.
type result struct {
	job       *job
	coreCount int
	logPath   string
	// start counts from the start of the runner.
	start, duration time.Duration
	// cpuTime is that of the job's process and of the descendants that were waited for.
	cpuTime time.Duration
	// saturation is the fraction of the duration for which the job's cores were saturated.
	saturation float64
	err        error
}

// runner runs jobs, and collects their results. It is safe for concurrent use.
type runner struct {
	output       io.Writer
	logDirectory string
	startTime    time.Time

	mutex     sync.Mutex
	results   []result
	runCounts map[*job]int
}

func newRunner(output io.Writer, logDirectory string) *runner {
	return &runner{output: output, logDirectory: logDirectory, startTime: time.Now(), runCounts: map[*job]int{}}
}

func formatFileName(name string) string { return strings.ReplaceAll(name, "/", "-") }

// runBuilds starts each build, on all cores, as soon as those that it needs have ended. At most one runs for each core,
// because a linker needs up to a gigabyte.
func (r *runner) runBuilds(ctx context.Context, builds []*job, cores []int) {
	ended := map[*job]chan struct{}{}
	for _, build := range builds {
		ended[build] = make(chan struct{})
	}
	var group sync.WaitGroup
	slots := make(chan struct{}, len(cores))
	for _, build := range builds {
		group.Go(func() {
			defer close(ended[build])
			for _, needed := range build.builds {
				<-ended[needed]
			}
			slots <- struct{}{}
			r.runJob(ctx, build, cores)
			<-slots
		})
	}
	group.Wait()
}

var errNotRun = errors.New("not run")

func (r *runner) runJob(ctx context.Context, j *job, cores []int) {
	current := result{job: j, coreCount: len(cores), start: time.Since(r.startTime)}
	r.mutex.Lock()
	r.runCounts[j]++
	current.logPath = filepath.Join(r.logDirectory, fmt.Sprintf("%s.%d.log", formatFileName(j.name), r.runCounts[j]))
	for _, earlier := range r.results {
		if earlier.err != nil && slices.Contains(j.builds, earlier.job) {
			current.err = fmt.Errorf("%w, because %s failed", errNotRun, earlier.job.name)
		}
	}
	r.mutex.Unlock()

	if ctx.Err() != nil {
		current.err = fmt.Errorf("%w: %w", errNotRun, context.Cause(ctx))
	}
	if current.err == nil && j.skipReason == "" {
		stopSampling := sampleSaturation(cores)
		current.cpuTime, current.err = runProcess(ctx, j, cores, current.logPath)
		current.duration, current.saturation = time.Since(r.startTime)-current.start, stopSampling()
	}

	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.results = append(r.results, current)
	if !errors.Is(current.err, errNotRun) {
		_, _ = fmt.Fprintln(r.output, current.formatLine())
	}
}

func runProcess(ctx context.Context, j *job, cores []int, logPath string) (cpuTime time.Duration, err error) {
	logFile, err := os.Create(logPath)
	if err != nil {
		return 0, err
	}
	defer logFile.Close()
	var coreList []string
	for _, core := range cores {
		coreList = append(coreList, strconv.Itoa(core))
	}
	command := exec.CommandContext(ctx, "taskset", append([]string{"--cpu-list", strings.Join(coreList, ",")}, j.command...)...)
	command.Dir, command.Stdout, command.Stderr = j.directory, logFile, logFile
	command.Env = slices.Concat(command.Environ(), j.environment, []string{binaries.OwnCoresVariable + "=1"})
	if j.coreCount < lightThreadCount && !j.isBuild() {
		// A job on one core keeps the concurrency of two, and a light job does not grow with the pool.
		command.Env = append(command.Env, "GOMAXPROCS="+strconv.Itoa(lightThreadCount))
	}
	// Linux divides CPU time among sessions first, and each server has its own. In one session, all jobs would have one server's share.
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	if err := command.Start(); err != nil {
		return 0, err
	}
	err = command.Wait()
	cpuTime = command.ProcessState.UserTime() + command.ProcessState.SystemTime()
	if err != nil {
		return cpuTime, err
	}
	// A test binary exits with 0 if its pattern matches nothing.
	log, err := os.ReadFile(logPath)
	if text := string(log); strings.Contains(text, "no tests to run") || strings.Contains(text, "no fuzz tests to fuzz") {
		err = errors.New("no test ran")
	}
	return cpuTime, err
}
