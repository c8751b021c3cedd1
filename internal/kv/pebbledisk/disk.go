package pebbledisk

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/stripedns/stripedns/internal/base/sched"
	"github.com/stripedns/stripedns/internal/base/secretfile"
	"github.com/stripedns/stripedns/internal/kv/shard"
)

// The subdirectories of the data directory.
const (
	databaseName    = "pebble"
	quarantineName  = "corrupt"
	replacementName = "replacement"
)

// Options locates a disk.
type Options struct {
	DataDirectory string
	// MarkerPath must lie outside DataDirectory.
	MarkerPath string
	// MemoryBytes is the size of one write buffer. Lookups never read the disk.
	MemoryBytes int
	Logger      *slog.Logger
	// OnFailure is called, from any goroutine, when a write fails or corruption is found. After a
	// failed write, calls on the Disk may block forever.
	OnFailure func(error)
	// OnPressureChange, if set, is called from any goroutine when GetPressure has a new result. It must not block.
	OnPressureChange func()
	// Stopping, once closed, makes the writes fail that wait for free space.
	Stopping <-chan struct{}

	// getDiskUsage, if set, replaces the measurement of the file system.
	getDiskUsage func(path string) (vfs.DiskUsage, error)
}

// Disk is a server's stored state. One goroutine may use it; Sync and its snapshots are concurrent.
type Disk struct {
	reader
	*markerFile
	space     spaceManager
	logSpace  logSpace
	buffers   bufferUsage
	queue     commitQueue
	options   Options
	scheduler deferringScheduler
	thread    *sched.SyncThread
	database  *pebble.DB
	batch     *pebble.Batch
	// sequence is the number of the last committed batch.
	sequence uint64
	// isOpen is false while the database opens or closes. Pebble returns the errors of its log then.
	isOpen atomic.Bool
}

// Open opens the disk, and creates it if it is missing.
func Open(options Options) (*Disk, error) {
	thread, err := sched.NewSyncThread()
	if err != nil {
		return nil, err
	}
	if options.getDiskUsage == nil {
		options.getDiskUsage = vfs.Default.GetDiskUsage
	}
	d := &Disk{options: options, thread: thread, queue: commitQueue{wakeups: make(chan struct{}, 1)}}
	d.logSpace.getPressure = d.GetPressure
	if err := d.openDatabase(); err != nil {
		return nil, errors.Join(err, thread.Close())
	}
	if d.markerFile, err = openMarker(options.MarkerPath, options.Logger); err != nil {
		return nil, errors.Join(err, d.closeDatabase(), thread.Close())
	}
	d.startSpaceManager()
	return d, nil
}

func (d *Disk) openDatabase() error {
	path := filepath.Join(d.options.DataDirectory, databaseName)
	if err := secretfile.CreateDirectory(path); err != nil {
		return err
	}
	// Pebble's files are readable by everyone, and those of the catalog shard hold keys.
	if err := os.Chmod(path, 0o700); err != nil { //nolint:gosec // A directory needs its search permission.
		return err
	}
	options := getPebbleOptions(d.options, yieldingFS{vfs.Default, d.thread, d.checkRotation, &d.logSpace, &spaceWaiter{disk: d}})
	d.scheduler.CompactionScheduler, options.Experimental.CompactionScheduler = options.Experimental.CompactionScheduler, &d.scheduler
	database, err := pebble.Open(path, options)
	if err != nil {
		return fmt.Errorf("open data directory %s: %w", d.options.DataDirectory, markLostFile(err))
	}
	d.isOpen.Store(true)
	d.reader, d.database, d.batch = reader{database, d.options.OnFailure}, database, database.NewBatch()
	if d.sequence, err = d.readSequence(); err != nil {
		return errors.Join(err, d.closeDatabase())
	}
	return nil
}

// checkRotation implements yieldingFS.checkRotation.
func (d *Disk) checkRotation(err error) error {
	if err != nil && d.isOpen.Load() {
		logger(d.options).Fatalf("%w", err)
	}
	return err
}

func (d *Disk) closeDatabase() error {
	d.isOpen.Store(false)
	return errors.Join(d.batch.Close(), d.database.Close())
}

func getPebbleOptions(options Options, fileSystem vfs.FS) *pebble.Options {
	result := &pebble.Options{
		FormatMajorVersion: pebble.FormatTableFormatV6,
		FS:                 fileSystem,
		Logger:             logger(options),
		MemTableSize:       uint64(options.MemoryBytes),
		CacheSize:          1 << 20,
		// The only reads are rare scans, so more levels of L0 cost little and save rewriting.
		L0CompactionThreshold: 32, L0StopWritesThreshold: 1000, MemTableStopWritesThreshold: 4,
		DisableTableStats: true,
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) {
				if !errors.Is(err, pebble.ErrCancelledCompaction) && !errors.Is(err, errCompactionLacksSpace) {
					options.OnFailure(markShortRead(err))
				}
			},
			DataCorruption: func(info pebble.DataCorruptionInfo) { options.OnFailure(info.Details) },
		},
	}
	// Pebble would split each flush into ever more files, with a sync for each, for concurrent compactions that this database lacks.
	result.FlushSplitBytes = 1 << 50
	result.TargetFileSizes[0], result.TargetFileSizes[1] = 16<<20, 4<<20
	result.Experimental.FileCacheShards = 1
	// The default scheduler wakes ten times a second, which was most of an idle server's CPU time.
	// It does so only to follow changes of the compaction concurrency, which is fixed here.
	result.Experimental.CompactionScheduler = pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()
	// Hashed keys and fragments hardly compress.
	result.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	for level := range result.Levels {
		result.Levels[level].BlockSize = 32 << 10
	}
	return result
}

// Set implements shard.Disk. Changes to a batch without an index cannot fail.
func (d *Disk) Set(key, value []byte) { _ = d.batch.Set(key, value, nil) }

// GetBatchSize implements shard.Disk.
func (d *Disk) GetBatchSize() int { return d.batch.Len() }

// Commit implements shard.Disk.
func (d *Disk) Commit() error {
	if d.batch.Empty() {
		return nil
	}
	d.advanceSequence()
	size := d.batch.Len()
	err := d.enqueueBatch(d.batch)
	d.batch = d.database.NewBatch()
	d.space.recordCommit(size)
	d.buffers.committedBytes.Add(int64(size))
	return err
}

// Sync implements shard.Disk.
func (d *Disk) Sync(marker shard.Marker) error {
	if err := d.applyQueue(); err != nil {
		return err
	}
	defer d.recoverFromLogFailure()
	if err := d.database.LogData(nil, pebble.Sync); err != nil {
		return err
	}
	return d.writeMarker(marker)
}

// recoverFromLogFailure handles the panic of each write that follows a failed write of the log as
// Pebble handles that first one.
func (d *Disk) recoverFromLogFailure() {
	value := recover()
	if err, isError := value.(error); isError && errors.As(err, new(*fs.PathError)) {
		logger(d.options).Fatalf("%w", err)
	} else if value != nil {
		panic(value)
	}
}

// Close discards the uncommitted batch. All snapshots must be closed.
func (d *Disk) Close() error {
	d.space.close()
	return errors.Join(d.applyQueue(), d.closeDatabase(), d.closeMarker(), d.thread.Close())
}

type reader struct {
	pebble.Reader
	onFailure func(error)
}

// Scan implements shard.Reader.
func (r reader) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	err := markShortRead(r.iterate(lower, upper, visit))
	if IsCorruption(err) {
		r.onFailure(err)
	}
	return err
}

func (r reader) iterate(lower, upper []byte, visit func(key, value []byte) bool) error {
	iterator, err := r.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return err
	}
	for valid := iterator.First(); valid; valid = iterator.Next() {
		if value, err := iterator.ValueAndErr(); err != nil || !visit(iterator.Key(), value) {
			return errors.Join(err, iterator.Close())
		}
	}
	return iterator.Close()
}

// logger implements pebble.Logger.
type logger Options

func (l logger) Infof(format string, arguments ...any) {
	l.Logger.Debug("pebble", "message", fmt.Sprintf(format, arguments...))
}

func (l logger) Errorf(format string, arguments ...any) {
	l.Logger.Error("pebble", "message", fmt.Sprintf(format, arguments...))
}

// Fatalf must not return, because Pebble would then report a failed write as done.
func (l logger) Fatalf(format string, arguments ...any) {
	l.OnFailure(fmt.Errorf(format, arguments...))
	select {}
}
