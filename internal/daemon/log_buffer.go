package daemon

import (
	"bytes"
	"io"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// logFlushDelay is the longest that a line waits, and so what a killed process can lose of its log.
	logFlushDelay = 100 * time.Millisecond
	// maxLogBufferSize makes the writer of a line wait for the output.
	maxLogBufferSize = 64 << 10
	// logWriteTimeout ends that wait, because the writer may hold a lock or a reservation that a service needs.
	logWriteTimeout = 250 * time.Millisecond
	// maxLogBacklogSize bounds the lines that are kept while the output is blocked. Further lines are dropped.
	maxLogBacklogSize = 16 << 20
)

// logBuffer collects the lines of updates, because a system call for each would wake two threads.
// Any other line is written at once, after those before it.
type logBuffer struct {
	output io.Writer
	// droppedCount counts the lines that exceeded maxLogBacklogSize, or whose write failed.
	droppedCount atomic.Uint64

	mutex  sync.Mutex
	buffer []byte
	// isBlocked says that a write has exceeded logWriteTimeout, and has not returned.
	isBlocked bool
}

// Write takes one line in the text or the JSON format.
func (b *logBuffer) Write(line []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.buffer) >= maxLogBacklogSize {
		b.droppedCount.Add(1)
		return len(line), nil
	}
	wasEmpty := len(b.buffer) == 0
	b.buffer = append(b.buffer, line...)
	if isUpdate := bytes.Contains(line, []byte(" msg=update ")) || bytes.Contains(line, []byte(`"msg":"update"`)); !isUpdate ||
		len(b.buffer) >= maxLogBufferSize {
		b.flushLocked()
	} else if wasEmpty {
		time.AfterFunc(logFlushDelay, b.flush)
	}
	return len(line), nil
}

func (b *logBuffer) flush() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.flushLocked()
}

func (b *logBuffer) flushLocked() {
	if len(b.buffer) == 0 || b.isBlocked {
		return
	}
	lines, done := b.buffer, make(chan struct{})
	b.buffer = nil
	go func() {
		defer close(done)
		if size, err := b.output.Write(lines); err != nil {
			b.droppedCount.Add(uint64(bytes.Count(lines[size:], []byte("\n"))))
		}
	}()
	select {
	case <-done:
		if len(lines) <= 2*maxLogBufferSize {
			b.buffer = lines[:0]
		}
	case <-time.After(logWriteTimeout):
		b.isBlocked = true
		go b.resumeAfter(done)
	}
}

// resumeAfter writes the backlog once the blocked write has returned.
func (b *logBuffer) resumeAfter(done <-chan struct{}) {
	<-done
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isBlocked = false
	b.flushLocked()
}
