package sched

import (
	"runtime"
	"sync"
)

// Gate keeps the goroutines of many clients out of the run queue, where each would delay every other goroutine of the process.
// The zero value is valid.
type Gate struct{ mutex sync.Mutex }

// WaitForTurn lets one caller continue for each pass of the scheduler over its global run queue. It waits for no caller's work
// or I/O, so an idle process admits callers at once.
func (g *Gate) WaitForTurn() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	runtime.Gosched()
}
