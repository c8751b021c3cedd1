package event

import (
	"fmt"
	"iter"
	"runtime/debug"
	"slices"
	"time"
)

// Process is one run of a simulated program.
type Process struct {
	scheduler *Scheduler
	tasks     []*Task
	isKilled  bool
	isPaused  bool
	// deferred holds the callbacks that became due during a pause.
	deferred []func()
}

// NewProcess returns a running process without tasks.
func (s *Scheduler) NewProcess() *Process { return &Process{scheduler: s} }

// Run calls callback now, or after the pause, or never if the process was killed.
func (p *Process) Run(callback func()) {
	switch {
	case p.isKilled:
	case p.isPaused:
		p.deferred = append(p.deferred, callback)
	default:
		callback()
	}
}

// After passes callback to Run after delay.
func (p *Process) After(delay time.Duration, callback func()) {
	p.scheduler.schedule(p, delay, callback)
}

// IsKilled reports whether Kill was called.
func (p *Process) IsKilled() bool { return p.isKilled }

// IsPaused reports whether the process is between Pause and Resume.
func (p *Process) IsPaused() bool { return p.isPaused }

// Pause suspends the callbacks and tasks of the process, as SIGSTOP does.
func (p *Process) Pause() { p.isPaused = true }

// Resume ends a pause.
func (p *Process) Resume() {
	for _, callback := range p.deferred {
		p.After(0, callback)
	}
	p.isPaused, p.deferred = false, nil
}

// Kill drops the callbacks and unwinds the tasks. It must not be called by a task of the process.
func (p *Process) Kill() {
	p.isKilled, p.deferred = true, nil
	caller := p.scheduler.current
	for _, task := range slices.Clone(p.tasks) {
		p.scheduler.current = task
		task.stop()
	}
	p.scheduler.current, p.tasks = caller, nil
}

// Task is a coroutine of a Process. Exactly one task or callback runs at a time.
type Task struct {
	process *Process
	next    func() (struct{}, bool)
	stop    func()
	yield   func(struct{}) bool
	// waitCount identifies the current wait, so that the timers of earlier ones have no effect.
	waitCount uint64
}

// killSignal is the panic value that unwinds the task of a killed process.
type killSignal struct{}

// Go starts body as a task. A panic in body reaches the caller of Scheduler.Step with its stack.
func (p *Process) Go(body func()) {
	task := &Task{process: p}
	task.next, task.stop = iter.Pull(func(yield func(struct{}) bool) {
		defer func() {
			p.tasks = slices.DeleteFunc(p.tasks, func(other *Task) bool { return other == task })
			if cause := recover(); cause != nil && cause != (killSignal{}) {
				panic(fmt.Sprintf("%v\n%s", cause, debug.Stack()))
			}
		}()
		task.yield = yield
		body()
	})
	p.tasks = append(p.tasks, task)
	task.Wake()
}

// Wake ends the task's current Wait. It has no effect on a later one.
func (t *Task) Wake() { t.wakeAfter(0) }

func (t *Task) wakeAfter(delay time.Duration) {
	waitCount := t.waitCount
	t.process.After(delay, func() {
		if t.waitCount == waitCount {
			t.waitCount++
			t.process.scheduler.current = t
			t.next()
			t.process.scheduler.current = nil
		}
	})
}

// Wait suspends the calling task until Wake.
func (t *Task) Wait() {
	if !t.yield(struct{}{}) {
		panic(killSignal{})
	}
}

// Sleep suspends the calling task for duration, or until Wake.
func (t *Task) Sleep(duration time.Duration) {
	t.wakeAfter(duration)
	t.Wait()
}
