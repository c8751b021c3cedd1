package pebbledisk

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/stripedns/stripedns/internal/base/sched"
)

// maxLogBufferSize bounds what a logFile keeps until its next sync, and the size of its writes. The
// page cache allocates folios as large as a write, and each later sync then goes through a whole one.
const maxLogBufferSize = 16 << 10

const logSuffix = ".log"

// yieldingFS keeps the syncs of the files that Pebble writes from delaying lookups. It also keeps the errors of a log rotation from
// Pebble, whose panic cannot be recovered during a flush.
type yieldingFS struct {
	vfs.FS
	thread *sched.SyncThread
	// checkRotation returns its argument, unless that is an error of a possible rotation. It does not return then.
	checkRotation func(error) error
	logSpace      *logSpace
	waiter        *spaceWaiter
}

func (f yieldingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	var file vfs.File
	f.waiter.delayCompaction(category)
	err := f.waiter.runWrite(category, func() (err error) {
		file, err = f.FS.Create(name, category)
		return err
	})
	return f.wrapFile(name, category, file, err)
}

func (f yieldingFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if f.logSpace.isScarce() {
		if err := f.logSpace.truncateLogs(oldName); err != nil {
			return f.wrapFile(newName, category, nil, err)
		}
	}
	var file vfs.File
	err := f.waiter.runWrite(category, func() (err error) {
		f.logSpace.mutex.Lock()
		defer f.logSpace.mutex.Unlock()
		file, err = f.FS.ReuseForWrite(oldName, newName, category)
		return err
	})
	return f.wrapFile(newName, category, file, err)
}

func (f yieldingFS) OpenDir(name string) (vfs.File, error) {
	file, err := f.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return directoryFile{file, f.checkRotation}, nil
}

func (f yieldingFS) Unwrap() vfs.FS { return f.FS }

func (f yieldingFS) wrapFile(name string, category vfs.DiskWriteCategory, file vfs.File, err error) (vfs.File, error) {
	switch isLog := strings.HasSuffix(name, logSuffix); {
	case err != nil && isLog:
		return nil, f.checkRotation(err)
	case err != nil:
		return nil, err
	case isLog:
		return &logFile{File: file, name: name, thread: f.thread, checkRotation: f.checkRotation, space: f.logSpace, waiter: f.waiter}, nil
	default:
		return yieldingFile{file, category, f.waiter}, nil
	}
}

type directoryFile struct {
	vfs.File
	checkRotation func(error) error
}

func (f directoryFile) Sync() error { return f.checkRotation(f.File.Sync()) }

type yieldingFile struct {
	vfs.File
	category vfs.DiskWriteCategory
	waiter   *spaceWaiter
}

func (f yieldingFile) Write(data []byte) (int, error) {
	return f.waiter.writeAll(f.category, f.File, data)
}

func (f yieldingFile) SyncData() error { return sched.SyncData(f.Fd()) }

// logFile is a write-ahead log, which Pebble only appends to, syncs and closes, from one goroutine at
// a time. Its small writes wait for the sync, so that both are one request to the thread.
type logFile struct {
	vfs.File
	name   string
	thread *sched.SyncThread
	space  *logSpace
	waiter *spaceWaiter
	buffer []byte
	// err is the first error of a write or a sync. After it, only a rotation calls SyncData or Close.
	err           error
	checkRotation func(error) error
}

func (f *logFile) Preallocate(offset, length int64) error {
	if f.space.isScarce() {
		return nil
	}
	return f.File.Preallocate(offset, length)
}

func (f *logFile) Write(data []byte) (int, error) {
	if f.buffer = append(f.buffer, data...); len(f.buffer) >= maxLogBufferSize {
		return len(data), f.writeBuffer()
	}
	return len(data), nil
}

func (f *logFile) writeBuffer() (err error) {
	for part := range slices.Chunk(f.buffer, maxLogBufferSize) {
		if _, err = f.waiter.writeAll(vfs.WriteCategoryUnspecified, f.File, part); err != nil {
			break
		}
	}
	f.buffer, f.err = f.buffer[:0], cmp.Or(f.err, err)
	return err
}

func (f *logFile) SyncData() error {
	if f.err != nil {
		return f.checkRotation(f.err)
	}
	var syncErr error
	err := f.waiter.runWrite(vfs.WriteCategoryUnspecified, func() error {
		err := f.thread.AppendAndSync(f.Fd(), f.buffer)
		if writeErr, isWriteError := errors.AsType[*sched.WriteError](err); isWriteError {
			f.buffer = slices.Delete(f.buffer, 0, writeErr.WrittenSize)
			return err
		}
		syncErr = err
		return nil
	})
	if f.buffer, err = f.buffer[:0], cmp.Or(err, syncErr); err != nil {
		f.err = &fs.PathError{Op: "write and sync", Path: f.name, Err: err}
	}
	return f.err
}

func (f *logFile) Sync() error { return errors.Join(f.writeBuffer(), f.File.Sync()) }

func (f *logFile) SyncTo(int64) (fullSync bool, err error) { return true, f.SyncData() }

func (f *logFile) Close() error {
	_ = f.writeBuffer() // It sets f.err.
	return f.checkRotation(errors.Join(f.err, f.File.Close()))
}
