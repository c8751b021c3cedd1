package pebbledisk

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/stripedns/stripedns/internal/base/timeutil"
)

const (
	bufferCheckInterval = 2 * time.Second
	// idleBytes is the most that an idle server commits between two checks.
	idleBytes = 16 << 10
	// releaseFlushCount replaces the two buffers that Pebble keeps, and then the spare one.
	releaseFlushCount = 3
)

// bufferUsage finds the end of a burst of writes, such as an import.
type bufferUsage struct {
	committedBytes atomic.Int64
	// checkedBytes and releasedBytes are committedBytes at the last check and the last release.
	checkedBytes, releasedBytes int64
}

// startRelease reports whether writes have filled a buffer of bufferSize, and have stopped since the last call.
func (u *bufferUsage) startRelease(bufferSize int) bool {
	committed := u.committedBytes.Load()
	isDue := committed-u.checkedBytes <= idleBytes && committed-u.releasedBytes >= int64(bufferSize)
	if u.checkedBytes = committed; isDue {
		u.releasedBytes = committed
	}
	return isDue
}

func (d *Disk) releaseIdleBuffers(ctx context.Context) {
	for timeutil.Sleep(ctx, bufferCheckInterval) == nil {
		isDue := d.buffers.startRelease(d.options.MemoryBytes)
		if !isDue {
			continue
		}
		if err := d.releaseWriteBuffers(); err != nil {
			d.options.OnFailure(err)
		}
	}
}

// releaseWriteBuffers replaces Pebble's current and spare write buffers by untouched memory. A flush
// alone only swaps the two. It allocates a new buffer while an iterator still refers to the old ones.
func (d *Disk) releaseWriteBuffers() (err error) {
	var closers []func() error
	for ; len(closers) < releaseFlushCount && err == nil; err = errors.Join(err, d.database.Flush()) {
		iterator, iteratorErr := d.database.NewIter(nil)
		if err = iteratorErr; err == nil {
			closers = append(closers, iterator.Close)
		}
	}
	// Pebble keeps the buffer that is released last.
	for _, closeIterator := range closers {
		err = errors.Join(err, closeIterator())
	}
	return err
}
