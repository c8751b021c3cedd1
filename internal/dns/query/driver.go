package query

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stripedns/stripedns/internal/base/prefetch"
	"github.com/stripedns/stripedns/internal/base/udp"
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/mirror"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/quorumread"
	"github.com/stripedns/stripedns/internal/kv/readclient"
)

const (
	// lookupTimeout ends a lookup of several rounds. The loop bounds each single read.
	lookupTimeout = 2 * time.Second
	// optionalTimeout is how long a lookup waits for sibling glue after it has every required value, beyond the time of a round.
	optionalTimeout = 100 * time.Millisecond
	// maxBlockedLookups bounds the goroutines of one Driver. Further lookups fail as overloaded.
	maxBlockedLookups = 4096
	// maxStagedLookups keeps the prefetched pages within the first-level cache.
	maxStagedLookups = 16

	// A loop token is a generation (28 bits), a lookup (24 bits) and a stripe index (12 bits).
	tokenLookupShift     = 12
	tokenGenerationShift = 36
)

// ReadLoop runs quorum reads asynchronously, as readclient.ReadLoop does.
type ReadLoop interface {
	sync.Locker
	StartWithHint(key kv.Key, token uint64) bool
	GetSequence() quorumread.Sequence
	Watch(conn udp.Pollable, poll func() (isBacklogged bool)) (unwatch func(), err error)
	ScheduleFlush(delay time.Duration)
	Close()
}

// WindowedLoop is a ReadLoop with congestion windows, as readclient.ReadLoop is.
type WindowedLoop interface {
	GetWindowFill() float64
	GetKeyWindowFill(key kv.Key) float64
	GetStallAllowance() time.Duration
}

var _ WindowedLoop = (*readclient.ReadLoop)(nil)

// ReadLoopFactory creates a loop that reports to handler.
type ReadLoopFactory func(handler readclient.Handler) (ReadLoop, error)

// NewReadLoopFactory returns a factory of the loops of client.
func NewReadLoopFactory(client *readclient.Client) ReadLoopFactory {
	return func(handler readclient.Handler) (ReadLoop, error) { return client.NewReadLoop(handler) }
}

// Cluster is a front end's access to the stored data.
type Cluster struct {
	Store       kv.Store
	Catalog     *catalog.Catalog
	NewReadLoop ReadLoopFactory
	// OnIntent, if set, is told of each intent that a lookup has to resolve. It must not block.
	OnIntent func(kv.Key)
	// MinIntentAge, if set, leaves out the intents that no lookup has met that long before.
	MinIntentAge time.Duration
	// HasExpired, if set, reports whether a secondary zone has expired although the catalog does not say so. It must not block.
	HasExpired func(kv.ZoneID) bool
	// HasSnapshotKeys, if set, reports whether a zone is known to have the signing keys of the snapshot that lookups read. It must not block.
	HasSnapshotKeys func(*catalog.Zone) bool
	// DriverCount is the number of drivers that divide the memory of the page caches among them; 0 counts as 1.
	DriverCount int
	// Now and Go, if set, replace time.Now and the go statement.
	Now func() time.Time
	Go  func(task func())
}

// Sink receives the outcomes of a Driver's lookups. Its methods are called with the Driver locked.
type Sink[T any] interface {
	// Respond is called once for each accepted Start. An error calls for SERVFAIL. The sink may
	// append to answer.Message; both pointers are valid only during the call.
	Respond(request *T, answer *Answer, err error)
	// Flush ends a batch of calls of Respond.
	Flush()
}

// PrefetchingSink is a Sink whose Respond reads memory that depends on the request and on Answer.Source.
type PrefetchingSink[T any] interface {
	// PrefetchResponse is called before an answer is built, with its probable source and RCODE.
	PrefetchResponse(request *T, source []byte, rcode int)
}

// Counters holds the totals of a Driver.
type Counters struct {
	// ExtraReads counts the reads after the first round of a lookup.
	ExtraReads atomic.Uint64
	// MultiRoundLookups counts the answers that took more than one round of reads.
	MultiRoundLookups atomic.Uint64
	// BlockingSteps counts waits for a catalog or an intent.
	BlockingSteps atomic.Uint64
	// LateOptionalReads counts sibling glue that was left out.
	LateOptionalReads atomic.Uint64
	// UnprovenAnswers counts the answers that their zone's chain contradicts.
	UnprovenAnswers atomic.Uint64
}

// Driver runs lookups on one read loop, and keeps a T for each. One mutex guards the loop, the Driver
// and its Sink. It is held during RunBatch and during every call of the Sink.
type Driver[T any] struct {
	Counters Counters

	loop    ReadLoop
	cluster Cluster
	sink    Sink[T]
	// prefetcher is sink, or nil.
	prefetcher PrefetchingSink[T]
	work       workspace
	// now is zero between batches.
	now     time.Time
	lookups []*lookup[T]
	free    []*lookup[T]
	// activeCount counts the lookups without a response.
	activeCount int
	// staged lists the lookups of the current batch that have started no read yet.
	staged []*lookup[T]
	// deferred lists the lookups that Flush advances, because their prefetched reads may end in the same batch.
	deferred []*lookup[T]
	// optionalWaits[firstWait:] lists the waits for optional reads by deadline. Most end before it.
	optionalWaits []optionalWait[T]
	firstWait     int
	blockedCount  int
	intents       intentTable
	// roundTime is a moving average of the duration of the lookups that took one round.
	roundTime time.Duration
	// offloader is loop, or nil.
	offloader     offloadingLoop
	offloadCount  uint64
	offloadBuffer []byte
}

type lookup[T any] struct {
	// token has a stripe index of 0. Its generation changes when the lookup's reads are abandoned.
	token uint64
	// inFlightCount counts the unfinished reads of this generation.
	inFlightCount int32
	// waitID changes whenever a wait for optional reads ends.
	waitID uint32
	phase  phase
	// isStale says that the lookup has had a stale result.
	isStale bool
	// isExecution says that the lookup is that of another server, and has execution in place of request.
	isExecution bool
	execution   readclient.Execution
	// offloadToken is 0 unless another server's answer may still end the lookup.
	offloadToken uint64
	startedAt    timestamp
	resolution   resolution
	// The initial arrays of the resolution's buffers, so that a typical lookup is one block of memory.
	// The second stripe is that of sibling glue or of a CNAME target.
	inlineStripes [2]stripeRead
	inlineStart   [96]byte
	inlineValue   [96]byte
	request       T
}

// phase says what continues a lookup.
type phase uint8

const (
	// phaseReading ends when no read is awaited.
	phaseReading phase = iota
	// phaseOptional is phaseReading with a deadline, because no awaited read is required.
	phaseOptional
	// phaseSuspended ends with a blocking step or with Flush.
	phaseSuspended
	// phaseOffloaded has started no read, and ends with CompleteOffload.
	phaseOffloaded
	// phaseAnswered lasts until the prefetched reads have ended, whose values are still cached.
	phaseAnswered
)

func newLookup[T any](index int) *lookup[T] {
	s := &lookup[T]{token: uint64(index) << tokenLookupShift}
	s.resolution.start, s.resolution.stripes, s.inlineStripes[0].buffer = s.inlineStart[:0], s.inlineStripes[:0], s.inlineValue[:0]
	return s
}

type optionalWait[T any] struct {
	lookup   *lookup[T]
	waitID   uint32
	deadline time.Time
}

// NewDriver creates a read loop and a driver for it.
func NewDriver[T any](cluster Cluster, sink Sink[T]) (*Driver[T], error) {
	if cluster.Now == nil {
		cluster.Now = time.Now
	}
	if cluster.Go == nil {
		cluster.Go = func(task func()) { go task() }
	}
	d := &Driver[T]{cluster: cluster, sink: sink}
	d.work.splitRecords, d.work.failovers = cluster.Catalog.GetSplitRecordCache(), map[kv.Key]failover{}
	d.work.comparisons, d.work.hasExpired, d.work.hasSnapshotKeys = map[kv.Key]comparison{}, cluster.HasExpired, cluster.HasSnapshotKeys
	d.work.pages.MaxSize = getPageCacheSize(cluster.DriverCount)
	d.prefetcher, _ = sink.(PrefetchingSink[T])
	var err error
	if d.loop, err = cluster.NewReadLoop(d); err == nil {
		d.offloader, _ = d.loop.(offloadingLoop)
	}
	return d, err
}

// RunBatch calls startLookups with the Driver locked. It then sends the reads of the new lookups, and calls Sink.Flush.
func (d *Driver[T]) RunBatch(startLookups func()) {
	d.loop.Lock()
	defer d.loop.Unlock()
	startLookups()
	d.startStaged()
}

// Watch makes the read loop call poll, as a batch, whenever conn may have datagrams.
// poll must not block, and reports whether more may be queued. Call Watch and unwatch with the Driver unlocked.
func (d *Driver[T]) Watch(conn udp.Pollable, poll func() (isBacklogged bool)) (unwatch func(), err error) {
	return d.loop.Watch(conn, func() bool {
		d.now = time.Time{}
		isBacklogged := poll()
		d.startStaged()
		return isBacklogged
	})
}

// Close abandons the unfinished lookups. The Driver must be unlocked.
func (d *Driver[T]) Close() {
	d.loop.Close()
	d.RunBatch(d.work.pages.Free)
}

// GetTime returns the time of the current batch. The Driver must be locked.
func (d *Driver[T]) GetTime() time.Time {
	if d.now.IsZero() {
		d.now = d.cluster.Now()
		d.work.now = timestamp(d.now.UnixNano())
	}
	return d.now
}

// GetLookupCount returns the number of unfinished lookups. The Driver must be locked.
func (d *Driver[T]) GetLookupCount() int { return d.activeCount }

// GetWindows returns the congestion windows of the read loop, or nil if it has none. The Driver must be locked while they are used.
func (d *Driver[T]) GetWindows() WindowedLoop {
	windows, _ := d.loop.(WindowedLoop)
	return windows
}

// Start begins a lookup with a copy of request, unless admit returns false for the key of the
// name's stripe. The Driver must be locked. Sink.Respond may be called before Start returns.
func (d *Driver[T]) Start(question Question, request *T, admit func(Target) bool) (isAdmitted bool) {
	s := d.prepareLookup(question)
	if d.offloader != nil {
		d.offloader.CountQuery()
	}
	if !admit(s.resolution.getTarget()) {
		return false
	}
	d.activateLookup(s)
	switch s.request = *request; {
	case d.offloader != nil && d.offloader.MayOffload(s.resolution.stripes[0].key):
		d.offload(s, question)
	case !s.resolution.locateRootPage():
		d.startFirstReads(s)
	default:
		if d.staged = append(d.staged, s); len(d.staged) == maxStagedLookups {
			d.startStaged()
		}
	}
	return true
}

// prepareLookup routes question in a lookup that stays free until activateLookup.
func (d *Driver[T]) prepareLookup(question Question) *lookup[T] {
	if len(d.free) == 0 {
		d.free = append(d.free, newLookup[T](len(d.lookups)))
		d.lookups = append(d.lookups, d.free[0])
	}
	s := d.free[len(d.free)-1]
	prefetch.Value(d.free[max(len(d.free)-2, 0)])
	s.resolution.begin(d.cluster.Catalog.GetState(), question, &d.work)
	return s
}

func (d *Driver[T]) activateLookup(s *lookup[T]) {
	d.free = d.free[:len(d.free)-1]
	d.activeCount++
	d.GetTime()
	s.startedAt, s.phase, s.isStale, s.isExecution = d.work.now, phaseReading, false, false
	s.resolution.startSequence = d.loop.GetSequence()
}

// startStaged continues the lookups that search the page cache, whose cache misses then overlap.
func (d *Driver[T]) startStaged() {
	for _, s := range d.staged {
		d.work.pages.PrefetchRecord(s.resolution.rootKey)
	}
	for _, s := range d.staged {
		d.startFirstReads(s)
	}
	d.staged = d.staged[:0]
}

func (d *Driver[T]) startFirstReads(s *lookup[T]) {
	s.resolution.prefetch()
	d.startReads(s)
	if s.resolution.err != nil {
		d.finish(s)
	}
}

// startReads starts the requested reads, and returns their number.
func (d *Driver[T]) startReads(s *lookup[T]) (readCount uint64) {
	d.abandonDiscardedReads(s)
	for index := range s.resolution.stripes {
		read := &s.resolution.stripes[index]
		if !read.isRequested {
			continue
		}
		read.isRequested, read.sentRound = false, s.resolution.round
		read.isInFlight = d.loop.StartWithHint(read.getStoredKey(), s.token|uint64(index))
		if read.isInFlight {
			s.inFlightCount++
			readCount++
		} else {
			s.resolution.deliver(read, &readclient.Result{Err: kv.ErrOverloaded}, 0)
		}
	}
	return readCount
}

func (d *Driver[T]) abandonDiscardedReads(s *lookup[T]) {
	if s.resolution.hasRestarted {
		s.token += 1 << tokenGenerationShift
		s.inFlightCount, s.resolution.hasRestarted = 0, false
	}
}

func (d *Driver[T]) getLookup(token uint64) *lookup[T] {
	return d.lookups[token&(1<<tokenGenerationShift-1)>>tokenLookupShift]
}

// findRead returns the lookup and the stripe index of token, or nil if its read was abandoned.
func (d *Driver[T]) findRead(token uint64) (s *lookup[T], index int) {
	const indexMask = 1<<tokenLookupShift - 1
	s = d.getLookup(token)
	if s.token != token&^indexMask {
		return nil, 0
	}
	return s, int(token & indexMask)
}

// Prefetch implements readclient.Handler.
func (d *Driver[T]) Prefetch(token uint64) { prefetch.Value(d.getLookup(token)) }

// HandleHint implements readclient.HintHandler.
func (d *Driver[T]) HandleHint(token uint64, hint []byte) {
	if s, index := d.findRead(token); s != nil && s.phase != phaseAnswered {
		s.resolution.followHint(index, hint)
		d.startReads(s)
	}
}

// Complete implements readclient.Handler.
func (d *Driver[T]) Complete(token uint64, result *readclient.Result) {
	s, index := d.findRead(token)
	if s == nil {
		return
	}
	d.GetTime()
	s.inFlightCount--
	s.isStale = s.isStale || result.Snapshot != 0
	if read := &s.resolution.stripes[index]; result.Err != nil || read.location != mirror.Primary || read.isProbe {
		if result = s.resolution.failOver(read, result); result == nil && d.loop.StartWithHint(read.getStoredKey(), token) {
			s.inFlightCount++
			return
		}
		result = cmp.Or(result, unavailableResult)
	}
	s.resolution.deliver(&s.resolution.stripes[index], result, d.loop.GetSequence())
	if read := &s.resolution.stripes[index]; read.lock != nil && d.cluster.OnIntent != nil &&
		d.intents.isOlder(read.getStoredKey(), result.Version, d.work.now, d.cluster.MinIntentAge) {
		d.cluster.OnIntent(read.getStoredKey())
	}
	switch isWaiting, isRequired := s.resolution.findAwaited(); {
	case s.phase == phaseAnswered:
		d.releaseIfIdle(s)
		return
	case s.phase == phaseSuspended:
	case s.resolution.err != nil || s.inFlightCount == 0:
		d.advance(s)
		return
	case !isWaiting:
		s.waitID++
		s.phase, d.deferred = phaseSuspended, append(d.deferred, s)
	case !isRequired:
		d.limitOptionalWait(s)
	}
	s.resolution.copyBorrowedValues()
}

// Flush implements readclient.Handler.
func (d *Driver[T]) Flush() {
	for _, s := range d.deferred {
		d.advance(s)
	}
	d.deferred = d.deferred[:0]
	if len(d.optionalWaits) > 0 {
		d.abandonLateReads()
	}
	d.sink.Flush()
	d.now = time.Time{}
}

// advance runs a lookup that waits for nothing, until it does so again or ends.
func (d *Driver[T]) advance(s *lookup[T]) {
	d.GetTime()
	s.waitID++
	s.phase = phaseReading
	if r := &s.resolution; d.prefetcher != nil && !s.isExecution && r.route.Zone != nil {
		source, rcode := r.predictSource()
		d.prefetcher.PrefetchResponse(&s.request, source, rcode)
	}
	for r := &s.resolution; ; {
		next := r.advance(d.cluster.Catalog.GetState())
		if next == stepDone {
			d.finish(s)
			return
		}
		r.copyBorrowedValues()
		switch {
		case time.Duration(d.work.now-s.startedAt) > lookupTimeout:
			r.err = context.DeadlineExceeded
		case next == stepRead:
			d.Counters.ExtraReads.Add(d.startReads(s))
			if isWaiting, isRequired := r.findAwaited(); isWaiting && r.err == nil {
				if !isRequired {
					d.limitOptionalWait(s)
				}
				return
			}
		case d.blockedCount == maxBlockedLookups:
			r.err = kv.ErrOverloaded
		default:
			d.startBlockingStep(s)
			return
		}
	}
}

func (d *Driver[T]) startBlockingStep(s *lookup[T]) {
	d.abandonDiscardedReads(s)
	d.Counters.BlockingSteps.Add(1)
	d.blockedCount++
	s.phase = phaseSuspended
	runStep := s.resolution.makeBlockingStep(&d.cluster)
	d.cluster.Go(func() {
		ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout/2)
		defer cancel()
		apply, err := runStep(ctx)
		d.RunBatch(func() {
			d.blockedCount--
			d.GetTime()
			// A read that completed during runStep may have set resolution.err, which must be kept.
			if s.resolution.err = cmp.Or(s.resolution.err, err); s.resolution.err == nil {
				apply()
			}
			d.advance(s)
		})
	})
}

func (d *Driver[T]) finish(s *lookup[T]) {
	r, answer := &s.resolution, &d.work.answer
	d.abandonDiscardedReads(s)
	if r.err == nil && s.isStale {
		r.err = r.finishStaleAnswer(answer)
	}
	if r.err == nil && len(r.stripes) > 1 {
		d.startReads(s) // The answer may have found an interior page that is due for a refresh.
	}
	if r.err == nil && answer.IsUnproven {
		d.Counters.UnprovenAnswers.Add(1)
	}
	answer.ReadBytes, answer.IsStale = r.countReadBytes(), s.isStale
	if r.err == nil && r.round > 1 {
		d.Counters.MultiRoundLookups.Add(1)
	} else if r.err == nil {
		d.roundTime += (d.getElapsedTime(s) - d.roundTime) / 64
	}
	d.respond(s, answer, r.err)
}

func (d *Driver[T]) respond(s *lookup[T], answer *Answer, err error) {
	if s.isExecution {
		d.finishExecution(s, answer, err)
	} else {
		d.sink.Respond(&s.request, answer, err)
	}
	d.activeCount--
	s.phase, s.offloadToken = phaseAnswered, 0
	d.releaseIfIdle(s)
}

func (d *Driver[T]) releaseIfIdle(s *lookup[T]) {
	if s.inFlightCount == 0 {
		s.resolution.release()
		s.resolution.stripes[0].buffer = s.inlineValue[:0]
		d.free = append(d.free, s)
	}
}

func (d *Driver[T]) limitOptionalWait(s *lookup[T]) {
	if s.phase != phaseOptional {
		s.phase = phaseOptional
		// roundTime is too short after a start or a rise in latency, and stays so while every lookup takes two rounds. The
		// bound covers the longest supported round trip, and keeps one slow lookup from delaying the later entries of optionalWaits much.
		now, roundTime := d.GetTime(), max(d.roundTime, min(d.getElapsedTime(s), optionalTimeout))
		d.optionalWaits = append(d.optionalWaits, optionalWait[T]{s, s.waitID, now.Add(roundTime + optionalTimeout)})
	}
}

// getElapsedTime returns the age of s, up to a quarter of lookupTimeout.
func (d *Driver[T]) getElapsedTime(s *lookup[T]) time.Duration {
	return min(max(time.Duration(d.work.now-s.startedAt), 0), lookupTimeout/4)
}

// abandonLateReads continues the lookups whose optional reads are late.
func (d *Driver[T]) abandonLateReads() {
	for now := d.GetTime(); d.firstWait < len(d.optionalWaits); d.firstWait++ {
		wait := d.optionalWaits[d.firstWait]
		if wait.lookup.waitID != wait.waitID {
			continue
		}
		if wait.deadline.After(now) {
			d.loop.ScheduleFlush(wait.deadline.Sub(now))
			break
		}
		r := &wait.lookup.resolution
		for index := range r.stripes {
			if read := &r.stripes[index]; read.isAwaited {
				d.Counters.LateOptionalReads.Add(1)
				r.omitValue(read)
			}
		}
		d.advance(wait.lookup)
	}
	if 2*d.firstWait >= len(d.optionalWaits) {
		d.optionalWaits, d.firstWait = append(d.optionalWaits[:0], d.optionalWaits[d.firstWait:]...), 0
	}
}
