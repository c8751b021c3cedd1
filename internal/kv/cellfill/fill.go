package cellfill

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/cellwire"
	"github.com/stripedns/stripedns/internal/kv/erasure"
)

const (
	// maxAttempts is the number of requests for one page after which its source is given up. A new source starts the scan again.
	maxAttempts = 3
	// maxTimeoutFactor bounds the growth of the timeout, which lets a fill end over a slow link.
	maxTimeoutFactor = 8
	// behindDivisor gives the share of the timeout after which a source that was behind is asked again.
	behindDivisor = 16
)

// Environment is what the fills of one member share.
type Environment struct {
	Slot   kv.Slot
	Outbox *cellwire.Outbox
	Random *rand.Rand
	// Timeout is the first wait for a reply.
	Timeout time.Duration
	// PageBytes is the size of the pages that this member serves.
	PageBytes int
	// IsLoaded, unless nil, reports whether the server serves lookups. Only then are its pages paced.
	IsLoaded func() bool
	// CoreScanCount is the number of fills for which IsCopyingCore is true. The member counts them again before each Advance.
	CoreScanCount int
	// LacksQuorum says that LacksQuorum is true of an unfinished fill. The member sets it together with CoreScanCount.
	LacksQuorum bool
	// roundTrips holds the shortest time in which each server has answered a search.
	roundTrips map[kv.ServerID]time.Duration
	// silent holds the servers that have not answered their last search in time.
	silent map[kv.ServerID]bool
	// awaitedSince holds when a search for deletions began to wait for each server that has not decided one since.
	awaitedSince map[kv.ServerID]time.Duration
	// delay is the mean time that the pages for this server have spent in queues.
	delay          time.Duration
	sent, received pacer
	// fragments holds the data of the last decoded page.
	fragments []byte
}

// source is one of the servers that a scan reads.
type source struct {
	server kv.ServerID
	slot   kv.Slot
	// nonce is that of the request that the source has yet to serve, or 0.
	nonce   uint64
	records []kv.KeyedRecord
}

// Fill reads the values of one shard that were written above Since and at or below a base.
type Fill struct {
	env  *Environment
	log  cellwire.Log
	base kv.Index
	// Since is 0 for an empty table. A partial fill adds to a table that was exact at that index.
	Since kv.Index
	// While needsDeletions is true, the fill has read the deletions up to deletedUpTo, and has not begun its scan.
	needsDeletions bool
	deletedUpTo    kv.Index
	// End is the highest index of any source or streamed record so far. The table is exact once the scan is done and the stream has reached End.
	End    kv.Index
	IsDone bool
	// Err, unless nil, says that the table may hold wrong records of a foreign cell, or deleted ones. The member must clear it, and start another fill.
	Err error
	// AvoidsForeignCells is for that fill, and for one that has stored a page.
	AvoidsForeignCells bool
	// LacksQuorum says that three members of the own group did not serve the shard at the last search. A partial fill stops no member.
	LacksQuorum bool
	// verification is nil unless the source is foreign.
	verification *verification

	// search is nil unless the fill looks for sources.
	search *search
	// sources has one server in the member's slot, or a quorum of other slots. The first is scanned, and the others are asked for
	// the keys of its page.
	sources []source
	// excluded lists the servers that have failed since the last time that no choice was left.
	excluded []kv.ServerID
	cursor   cellwire.Cursor
	// page is the first source's reply while the others are asked, and otherwise nil.
	page *cellwire.FillReply
	// DueAt is the time of the next Advance.
	DueAt time.Duration
	// requestedAt is the time of the last requests, and resumeAt the earliest for the next page.
	requestedAt, resumeAt time.Duration
	attemptCount          int
	timeoutFactor         time.Duration
	isWaiting, isFromCore bool
}

// NewFill returns a fill that has sent nothing.
func (e *Environment) NewFill(log cellwire.Log, since, base kv.Index) *Fill {
	if e.roundTrips == nil {
		e.roundTrips, e.silent, e.awaitedSince = map[kv.ServerID]time.Duration{}, map[kv.ServerID]bool{}, map[kv.ServerID]time.Duration{}
	}
	return &Fill{
		env: e, log: log, base: base, End: base, timeoutFactor: 1, Since: since, deletedUpTo: since, needsDeletions: since != 0,
		AvoidsForeignCells: since != 0,
	}
}

func (e *Environment) recordRoundTrip(server kv.ServerID, roundTrip time.Duration) {
	delete(e.silent, server)
	if shortest, isKnown := e.roundTrips[server]; !isKnown || roundTrip < shortest {
		e.roundTrips[server] = roundTrip
	}
}

// IsRunning reports whether a search, a scan or its verification is under way.
func (f *Fill) IsRunning() bool {
	return f.search != nil || len(f.sources) > 0 || f.verification != nil
}

// IsCopyingCore reports whether the fill scans the home member in its slot.
func (f *Fill) IsCopyingCore() bool { return f.isFromCore && len(f.sources) > 0 }

// GetDistance returns the shortest round trip that was measured to the source of the scan or to its verifier, or 0 without one.
func (f *Fill) GetDistance() time.Duration {
	if v := f.verification; v != nil && v.isScanned {
		return f.env.roundTrips[v.verifier]
	}
	if len(f.sources) == 0 {
		return 0
	}
	return f.env.roundTrips[f.sources[0].server]
}

// Advance sends the requests that are due at DueAt.
func (f *Fill) Advance(now time.Duration, groups Groups) {
	if f.isWaiting && f.attemptCount >= maxAttempts {
		f.abandonSilentSources()
	}
	switch v := f.verification; {
	case f.Err != nil:
		return
	case v == nil:
	case now >= v.deadline && v.isScanned:
		f.Err = errVerifierFailed
		return
	case now >= v.deadline:
		f.Err = errSourceFailed
		return
	case v.isScanned:
		f.requestDigests(now)
		return
	}
	if f.search != nil {
		f.handleSearchTimeout(now)
	} else if len(f.sources) == 0 {
		f.startSearch(now, groups)
	}
	if len(f.sources) == 0 {
		return
	}
	request := f.makeRequest()
	request.Cursor, request.Delay = f.cursor, f.env.delay
	if f.verification != nil {
		request.Digest.MinApplied = f.verification.sizeIndex
	}
	asked := f.sources[:1]
	if f.page != nil {
		asked, request.Cursor = f.sources[1:], cellwire.Cursor{}
		request.Keys = make([]kv.Key, 0, len(f.sources[0].records))
		for _, record := range f.sources[0].records {
			request.Keys = append(request.Keys, record.Key)
		}
	}
	for index := range asked {
		if s := &asked[index]; f.attemptCount == 0 || s.nonce != 0 {
			if s.nonce == 0 {
				s.nonce = f.env.Random.Uint64() | 1
			}
			request.Nonce = s.nonce
			f.env.Outbox.Add(s.server, &request)
		}
	}
	f.attemptCount++
	f.isWaiting, f.requestedAt, f.DueAt = true, now, now+f.getTimeout()
}

func (f *Fill) makeRequest() cellwire.FillRequest {
	if f.needsDeletions {
		return cellwire.FillRequest{Log: f.log, Base: f.base, Since: f.deletedUpTo, ListsDeletions: true}
	}
	return cellwire.FillRequest{Log: f.log, Base: f.base, Since: f.Since}
}

func (f *Fill) getTimeout() time.Duration { return f.timeoutFactor * f.env.Timeout }

func (f *Fill) raiseTimeout() { f.timeoutFactor = min(2*f.timeoutFactor, maxTimeoutFactor) }

// abandonSilentSources ends the scan, because some source has served none of its last requests.
func (f *Fill) abandonSilentSources() {
	var silent []kv.ServerID
	for _, s := range f.sources {
		if s.nonce != 0 {
			silent = append(silent, s.server)
		}
	}
	f.abandonScan(silent...)
	f.raiseTimeout()
}

func (f *Fill) abandonScan(failed ...kv.ServerID) {
	if f.verification != nil {
		f.Err = errSourceFailed
	}
	f.excluded = append(f.excluded, failed...)
	f.sources, f.cursor, f.page, f.attemptCount, f.isWaiting, f.DueAt = nil, cellwire.Cursor{}, nil, 0, false, 0
}

// HandleReply returns the member's own fragments or the tombstones of a page that reply has completed, which are valid until the next call.
// It may retain reply.
func (f *Fill) HandleReply(now time.Duration, from kv.ServerID, reply *cellwire.FillReply) (fragments []kv.KeyedRecord, err error) {
	if f.search != nil {
		f.handleSearchReply(now, from, reply)
		return nil, nil
	}
	v := f.verification
	if v != nil && v.isScanned {
		return f.handleDigest(now, from, reply)
	}
	index := slices.IndexFunc(f.sources, func(s source) bool { return s.server == from && s.nonce == reply.Nonce && s.nonce != 0 })
	if index < 0 {
		return nil, nil
	}
	s := &f.sources[index]
	switch {
	case reply.Status == cellwire.FillBehind && f.attemptCount < behindDivisor:
		f.isWaiting, f.DueAt = false, now+f.env.Timeout/behindDivisor
		return nil, nil
	case reply.Status != cellwire.FillServed:
		f.abandonScan(from)
		return nil, nil
	}
	if s.records, err = reply.Records.AppendUnpacked(s.records[:0]); err != nil {
		return nil, err
	}
	if s.nonce = 0; v == nil {
		f.End = max(f.End, reply.Applied)
	} else if s.records, f.Err = v.takePage(reply, s.records); f.Err != nil {
		return nil, nil
	}
	if index == 0 {
		f.page = reply
	}
	receivableAt := f.env.recordPage(f.requestedAt, now-f.requestedAt-f.env.roundTrips[from], len(reply.Records))
	if f.resumeAt = max(f.resumeAt, receivableAt); !f.isFromCore || !f.env.isUrgent() {
		f.resumeAt = max(f.resumeAt, f.requestedAt+min(reply.Pause, f.env.Timeout))
	}
	if slices.ContainsFunc(f.sources, func(other source) bool { return other.nonce != 0 }) {
		return nil, nil
	}
	f.attemptCount, f.isWaiting, f.DueAt = 0, false, now
	if index == 0 && len(f.sources) > 1 && len(s.records) > 0 {
		return nil, nil
	}
	return f.finishPage(now), nil
}

func (f *Fill) finishPage(now time.Duration) []kv.KeyedRecord {
	if f.needsDeletions {
		return f.finishDeletionPage(now)
	}
	fragments := f.sources[0].records
	if len(f.sources) > 1 {
		var isIntact bool
		if fragments, isIntact = f.decodePage(); !isIntact {
			f.abandonScan(f.sources[f.env.Random.IntN(len(f.sources))].server)
			return nil
		}
	}
	// The sums of a later verification would lack these records.
	f.AvoidsForeignCells = true
	f.cursor, f.IsDone, f.DueAt, f.page = f.page.Next, f.page.IsLast, max(now, f.resumeAt), nil
	if f.IsDone {
		f.sources = nil
		if f.IsDone = f.verification == nil; !f.IsDone {
			f.startDigests(now)
		}
	}
	return fragments
}

// decodePage leaves out the keys that a source lacks. That source has written them above the base, so the stream delivers them.
func (f *Fill) decodePage() (fragments []kv.KeyedRecord, isIntact bool) {
	var remaining [kv.Quorum][]kv.KeyedRecord
	for index := range remaining {
		remaining[index] = f.sources[index].records
	}
	// Each result replaces a record that has been used.
	data, fragments := f.env.fragments[:0], f.sources[0].records[:0]
	defer func() { f.env.fragments = data }()
	for _, listed := range f.sources[0].records {
		var records [kv.GroupSize]kv.Record
		foundCount := 0
		for index, rest := range remaining {
			// Each source answers in the order of the page.
			if len(rest) > 0 && rest[0].Key == listed.Key {
				records[f.sources[index].slot], remaining[index] = rest[0].Record, rest[1:]
				foundCount++
			}
		}
		if foundCount < kv.Quorum {
			continue
		}
		if slices.ContainsFunc(records[:], kv.Record.IsPlaceholder) {
			listed.Data = nil
			fragments = append(fragments, listed)
			continue
		}
		sealed, err := erasure.RecoverValue(listed.Key, listed.Version, &records)
		if err != nil {
			return nil, false
		}
		start := len(data)
		data = erasure.AppendFragment(data, sealed, listed.Key.FragmentIndex(f.env.Slot))
		listed.Data = data[start:]
		fragments = append(fragments, listed)
	}
	return fragments, true
}
