// Package zonefile reads and writes RFC 1035 master files, and compiles a zone into stripes.
//
// Reading has two parallel passes, whose memory does not depend on the order of the records. The first
// parses chunks of the text and hashes each record into the bucket of its stripe. The second sorts each
// bucket, checks and encodes its stripes, and chooses split points. Buckets spill to temporary files.
package zonefile

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/dns/dnswire"
	"github.com/stripedns/stripedns/internal/dns/zone"
)

// Options configures the reading of a zone. The zero value is valid.
type Options struct {
	// Origin is the zone's name. If it is nil, the name is the owner of a leading SOA record, or else
	// the $ORIGIN in force at the first record.
	Origin []byte
	// ClockTime is the present Unix time if the serial is to count up with it, as at format 1; otherwise 0.
	ClockTime int64
	// ReadTime, if set, replaces time.Now for the serial of a replaced zone that counts up with the clock.
	ReadTime func() time.Time
	// SerialIncrement is added to the serial of an unsigned zone.
	SerialIncrement uint32
	// TemporaryDirectory defaults to os.TempDir.
	TemporaryDirectory string
	// SplitSize, unless 0, is the stripe size in bytes above which a subtree becomes a split point.
	SplitSize int
	// FindReplaced, if set, is called once the zone's name is known. It returns the SOA record of the
	// zone that this one replaces, or nil; the served serial continues above it. An error ends the reading.
	FindReplaced func(apex []byte) (*zone.SOA, error)
	// ReadsDuringFindReplaced makes ReadRecords call FindReplaced in another goroutine, for a source that must be read
	// without a pause. It returns only after that call, whose error precedes any other.
	ReadsDuringFindReplaced bool
	// IgnoresSignatures, if set, is called after FindReplaced. If it returns true, the zone is compiled as an
	// unsigned one, because the caller replaces its DNSSEC records.
	IgnoresSignatures func() bool
	// HasOwningLeaves stores the records of an NSEC3 chain only in its pages. The zone must have no other NSEC3 records.
	HasOwningLeaves bool
	// OnComment, if set, receives each line that starts with a semicolon, one call at a time.
	OnComment func(line []byte)
	// OnUnterminated, if set, receives the last record of each file that ends within the record's data, one call at a time.
	OnUnterminated func(UnterminatedRecord)
	// IsRestore skips the rules for new input, so that whatever a cluster has stored can be stored again.
	IsRestore bool
	// OnInvalid, if set, is called for each record that only IsRestore lets pass. Calls may be concurrent.
	OnInvalid func()
	// OnOutOfZone, if set, receives the owner of each record outside the zone, which is then skipped as BIND
	// and Knot skip it. Otherwise such a record is an error. Calls may be concurrent.
	OnOutOfZone func(name []byte)
	// MaxGeneratedSize, unless 0, limits the bytes of text that all $GENERATE directives together stand for.
	MaxGeneratedSize int
	// MaxTextSize, unless 0, limits the bytes of the text after its decompression.
	MaxTextSize int
	// Progress, if set, receives running counts.
	Progress *Counters

	// limits is set by tests.
	limits *limits
}

// limits holds the sizes, in bytes, that bound the memory.
type limits struct {
	chunkSize, blockSize int
	// bucketSize is the largest bucket that is sorted in memory, except for one stripe whose encoding may be within stripeSize.
	bucketSize, stripeSize int
	// listedSize bounds the names of split points in the catalog.
	listedSize int
}

var defaultLimits = limits{
	chunkSize: 512 << 10, blockSize: 32 << 10, bucketSize: 16 << 20, stripeSize: zone.MaxStripeSize, listedSize: maxListedSize,
}

// ReadFile compiles the master file at path. The paths of $INCLUDE are relative to its directory.
// A fault in the content is an *Error.
func ReadFile(ctx context.Context, path string, options Options) (*Zone, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	directory, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	return buildZone(ctx, options, func(b *builder) error { return b.readText(ctx, file, path, directory) })
}

// Read is ReadFile for a stream, in which $INCLUDE is an error.
func Read(ctx context.Context, reader io.Reader, options Options) (*Zone, error) {
	return buildZone(ctx, options, func(b *builder) error { return b.readText(ctx, reader, "", "") })
}

// ReadRecords is ReadFile for a sequence of records. It retains none of them.
func ReadRecords(ctx context.Context, records iter.Seq2[zone.Record, error], options Options) (*Zone, error) {
	return buildZone(ctx, options, func(b *builder) error {
		if !options.ReadsDuringFindReplaced {
			return b.readRecords(ctx, records, b.findReplaced)
		}
		group, ctx := errgroup.WithContext(ctx)
		err := b.readRecords(ctx, records, func() error {
			group.Go(b.findReplaced)
			return nil
		})
		return cmp.Or(group.Wait(), err)
	})
}

// ReadBatches is ReadRecords for the records that produce passes to emit, which is safe for concurrent use. It requires Options.Origin.
func ReadBatches(ctx context.Context, produce func(emit func([]zone.Record) error) error, options Options) (*Zone, error) {
	return buildZone(ctx, options, func(b *builder) error {
		start := sync.OnceValue(func() error { return b.setApex(nil) })
		var mutex sync.Mutex
		var idleWriters []*partitionWriter
		var last position
		var firstErr error
		err := produce(func(records []zone.Record) error {
			err := start()
			mutex.Lock()
			if firstErr = cmp.Or(firstErr, err); firstErr != nil {
				defer mutex.Unlock()
				return firstErr
			}
			if len(idleWriters) == 0 {
				idleWriters = append(idleWriters, b.records.newWriter())
			}
			writer, at := idleWriters[len(idleWriters)-1], last+1
			idleWriters, last = idleWriters[:len(idleWriters)-1], last+position(len(records))
			mutex.Unlock()
			for index := 0; index < len(records) && err == nil; index++ {
				err = b.addRecord(ctx, writer, &records[index], at+position(index))
			}
			mutex.Lock()
			defer mutex.Unlock()
			idleWriters, firstErr = append(idleWriters, writer), cmp.Or(firstErr, err)
			return err
		})
		for _, writer := range idleWriters {
			err = cmp.Or(err, writer.flush(ctx))
		}
		return cmp.Or(firstErr, err)
	})
}

// readRecords calls onApex once the zone's name is known.
func (b *builder) readRecords(ctx context.Context, records iter.Seq2[zone.Record, error], onApex func() error) error {
	var writer *partitionWriter
	at := position(0)
	for record, err := range records {
		if at++; err == nil && at == 1 {
			err = b.startPartition(dnswire.AppendLower(nil, record.Name), onApex)
			writer = b.records.newWriter()
		}
		if err == nil {
			err = b.addRecord(ctx, writer, &record, at)
		}
		if err != nil {
			return err
		}
	}
	if writer == nil {
		return nil
	}
	return writer.flush(ctx)
}

// setApex takes the name that the content implies, which may be nil.
func (b *builder) setApex(apex []byte) error { return b.startPartition(apex, b.findReplaced) }

// startPartition is setApex with onApex in place of findReplaced.
func (b *builder) startPartition(apex []byte, onApex func() error) error {
	if b.options.Origin != nil {
		apex = b.options.Origin
	}
	if apex == nil {
		return &Error{Err: errors.New("the zone's name is unknown: start with the SOA record or $ORIGIN, or give the origin")}
	}
	b.result.Layout.Apex = apex
	b.records = b.newPartition(zone.Layout{Apex: apex})
	return onApex()
}

func (b *builder) findReplaced() (err error) {
	if b.options.FindReplaced != nil {
		b.replacedSOA, err = b.options.FindReplaced(b.result.Layout.Apex)
	}
	return err
}

func (b *builder) addRecord(ctx context.Context, writer *partitionWriter, record *zone.Record, at position) error {
	if apex := b.result.Layout.Apex; !zone.IsSubdomain(record.Name, apex) {
		// A foreign SOA record means that the file is that of another zone.
		if b.options.OnOutOfZone != nil && record.Type != dns.TypeSOA {
			b.options.OnOutOfZone(record.Name)
			return nil
		}
		return &fault{at: at, err: fmt.Errorf("name %s is outside the zone %s", zone.FormatName(record.Name), zone.FormatName(apex))}
	}
	err := record.ValidateInput(b.result.Layout.Apex)
	if err != nil && b.options.IsRestore {
		if err = record.Validate(); b.options.OnInvalid != nil {
			b.options.OnInvalid()
		}
	}
	if err != nil {
		return &fault{at: at, err: err}
	}
	if record.Type == dns.TypeNS && len(record.Name) == len(b.result.Layout.Apex) {
		b.hasApexNS.Store(true)
	}
	return writer.addRecord(ctx, record, at)
}

func (b *builder) readText(ctx context.Context, reader io.Reader, fileName, includeDirectory string) error {
	workerCount := runtime.GOMAXPROCS(0)
	// Each worker slot has one entry here, which is nil until the slot is first used.
	idleWorkers := make(chan *chunkWorker, workerCount)
	for range workerCount {
		idleWorkers <- nil
	}
	b.needsApexNS = !b.options.IsRestore
	group, ctx := errgroup.WithContext(ctx)
	c := chunker{chunkSize: b.limits.chunkSize, includeDirectory: includeDirectory, setApex: b.setApex}
	c.onComment, c.onUnterminated = b.options.OnComment, b.options.OnUnterminated
	c.parser.origin, c.parser.countGenerated = b.options.Origin, b.countGenerated
	c.current = chunk{start: 1, state: c.parser.parserState}
	textSize := 0
	c.dispatch = func(next chunk) ([]byte, error) {
		if textSize += len(next.text); b.options.MaxTextSize > 0 && textSize > b.options.MaxTextSize {
			return nil, &Error{Err: fmt.Errorf("%w: the text has more than %d bytes", zone.ErrTooLarge, b.options.MaxTextSize)}
		}
		worker := <-idleWorkers
		if worker == nil {
			worker = &chunkWorker{builder: b, writer: b.records.newWriter()}
		}
		freeBuffer := worker.chunk.text
		worker.chunk = next
		group.Go(func() error {
			defer func() { idleWorkers <- worker }()
			return b.faults.merge(worker.parseChunk(ctx))
		})
		return freeBuffer, cmp.Or(context.Cause(ctx), b.faults.getError())
	}
	// The text before a fault is still parsed, because it may hold an earlier one.
	err := b.faults.merge(c.readFile(reader, fileName))
	if err == nil {
		err = b.faults.merge(c.flush())
	}
	b.lines = c.lines
	workerErr := group.Wait()
	return cmp.Or(err, workerErr, b.faults.getError())
}

func (b *builder) countGenerated(size int) error {
	if b.generatedSize += size; b.options.MaxGeneratedSize > 0 && b.generatedSize > b.options.MaxGeneratedSize {
		return fmt.Errorf("%w: $GENERATE directives stand for more than %d bytes of text", zone.ErrTooLarge, b.options.MaxGeneratedSize)
	}
	return nil
}

// chunkWorker parses one chunk at a time.
type chunkWorker struct {
	builder *builder
	writer  *partitionWriter
	chunk   chunk
}

func (w *chunkWorker) parseChunk(ctx context.Context) error {
	at := w.chunk.start
	var emitErr error
	p := parser{parserState: w.chunk.state, emit: func(record *zone.Record) error {
		if record.ClearExcessiveTTL() {
			w.builder.result.ClearedTTLCount.Add(1)
		}
		// With $GENERATE, one chunk can take minutes.
		if emitErr = ctx.Err(); emitErr == nil {
			emitErr = w.builder.addRecord(ctx, w.writer, record, at)
		}
		return emitErr
	}}
	for text := w.chunk.text; len(text) > 0; {
		rest, lineCount, err := p.lexer.readEntry(text)
		if err != nil {
			return &fault{at: at + position(lineCount-1), err: err}
		}
		if err := p.parseEntry(text); err != nil {
			return cmp.Or[error](emitErr, &fault{at: at, err: err})
		}
		text, at = rest, at+position(lineCount)
	}
	w.builder.options.Progress.ParsedBytes.Add(int64(len(w.chunk.text)))
	return w.writer.flush(ctx)
}
