package shard

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/pagemerge"
)

// A scan makes one page of the replica's records equal to what the other voters held at an index.
// A rebuild is a scan of every page at Base, the scrub a scan at Striped, and a repair a scan of
// one key. Keys that were written after that index are left to the log.

// pageScanner runs the scans of one replica, one at a time.
type pageScanner struct {
	env   *environment
	store *replicaStore
	// page is nil unless a scan waits for its sources.
	page    *pageFetch
	sources pageSources
	rebuild rebuildProgress
	// resumeAt ends the pause that the sources of the last page asked for, in a scan or a catch-up.
	resumeAt time.Duration
	// lastPageDuration is the time from the last request of the previous page to its completion. It includes the wait
	// behind the pages of other shards, which a retry would lengthen.
	lastPageDuration time.Duration
}

func (p *pageScanner) isRunning() bool { return p.page != nil }

// isEvacuating reports whether the replica is a learner that replaces a failed member.
func (p *pageScanner) isEvacuating() bool {
	return p.rebuild.isEvacuation && p.store.Membership.Learner.ID == p.store.ID
}

// isOverdue reports whether the sources of the running scan should have answered.
func (p *pageScanner) isOverdue() bool {
	expectedDuration := max(pageRoundTrips*p.env.roundTrips.getQuorumRoundTrip(&p.store.Membership), min(2*p.lastPageDuration, p.env.tuning.getSlowTick()))
	return p.env.now-p.page.sentAt >= p.env.tuning.getRetryDelay()+expectedDuration
}

func (p *pageScanner) start(base kv.Index, first, last kv.Key, onDone func(kv.Key)) {
	request := pageRequest{Nonce: p.env.newNonce(), Base: base, First: first, Last: last}
	p.page = &pageFetch{request: request, sources: &p.sources, onDone: onDone}
	p.startAttempt(kv.Quorum)
}

func (p *pageScanner) startAttempt(sourceCount int) {
	p.page.attemptAt, p.env.pageLink.awaitedSince = p.env.now, cmp.Or(p.env.pageLink.awaitedSince, p.env.now)
	p.sendPageRequests(sourceCount)
}

// sendPageRequests sends the request to count more voters.
func (p *pageScanner) sendPageRequests(count int) {
	ownSlot := p.env.options.Slot
	if p.store.Membership.Voters[ownSlot].Server != p.env.options.Server {
		// The member that this learner replaces is a source too.
		ownSlot = kv.GroupSize
	}
	limit := maxPagesInFlight + 1
	if p.isEvacuating() {
		limit = maxEvacuationPages + 1
	}
	for _, slot := range p.page.selectSources(p.env.now, p.env.options.Random, ownSlot, count) {
		// A request that is not admitted counts as lost.
		if source := p.store.Membership.Voters[slot].Server; p.env.pageLink.admitRequest(p.env.now, source, limit) {
			p.env.send(source, message{Shard: p.store.shard, PageRequest: new(p.page.request)})
		}
	}
}

// retry asks every voter that has not answered, or gives the page up. It repeats no request whose answer may be queued on the link.
func (p *pageScanner) retry() {
	if p.mayBeQueued() {
		p.page.forgetRefusals()
		p.sendPageRequests(kv.GroupSize)
		return
	}
	if p.page.startRetry() {
		p.startAttempt(kv.GroupSize)
	} else {
		p.page, p.rebuild.isStalled = nil, p.store.Phase == Rebuilding
	}
}

// mayBeQueued reports whether an answer may still be on its way. Until the first copy of a page arrives, its size is unknown.
// That wait holds other shards up, so it ends for all shards together, and a stalled one does not repeat it.
func (p *pageScanner) mayBeQueued() bool {
	f, link := p.page, &p.env.pageLink
	isRecent := p.env.now-min(f.attemptAt, cmp.Or(link.awaitedSince, f.attemptAt)) < link.getMaxInterval()
	awaitsFirstCopy := f.attemptCount == 0 && f.pages.Count() == 0 && isRecent && !p.rebuild.isStalled
	return slices.Contains(f.isPending[:], true) && (awaitsFirstCopy || !link.isIdle(p.env.now, f.attemptAt))
}

// handlePageRequest answers without a page unless isRunning, which says that the member runs Raft.
//
// A removed member gets no page either. Striped does not wait for it, so this member may have dropped the
// tombstones of keys that still had a value at request.Base.
func (s *replicaStore) handlePageRequest(from kv.ServerID, request *pageRequest, isRunning bool) {
	reply := &pageReply{Nonce: request.Nonce, Slot: s.env.options.Slot, RecordCount: s.table.Len()}
	var pause time.Duration
	if isRunning && s.Applied >= request.Base && s.Membership.hasVoterOrLearner(from) {
		s.commitRecords()
		var page *pagemerge.Page
		var err error
		pause = s.env.runBackground(func() {
			page, err = readLimitedPage(s.server.disk, s.shard, request.First, request.Last, pagemerge.PageRecords, s.env.tuning.PageBytes)
		})
		if s.server.fail(err) {
			return
		}
		page.CatalogFloor = s.server.state.CatalogFloor
		reply.Page = page
		s.env.Counters.PageBytesSent.Add(uint64(len(page.Records)))
	}
	s.env.send(from, message{Shard: s.shard, Page: reply, DamagedAt: s.damagedAt, PagePause: pause})
}

func (p *pageScanner) handlePage(reply *pageReply) {
	s := p.page
	if s == nil || reply.Nonce != s.request.Nonce || reply.Slot >= kv.GroupSize {
		if reply.Page != nil {
			p.env.pageLink.recordDelivery(p.env.now, 0)
		}
		return
	}
	if s.isPending[reply.Slot] = false; reply.Page == nil {
		p.sendPageRequests(1)
		return
	}
	p.env.pageLink.recordDelivery(p.env.now, s.pendingSince[reply.Slot])
	p.rebuild.expectedCount = reply.RecordCount
	p.store.server.memory.uncheckedBytes += len(reply.Page.Records)
	if !s.addPage(reply.Slot, reply.Page) {
		return
	}
	stripes, last, err := pagemerge.Merge(&s.pages, s.request.Base)
	if err != nil {
		if !errors.Is(err, pagemerge.ErrUndecided) || !p.store.server.mayBePurged(stripes[len(stripes)-1].Key.Zone(), &s.pages) {
			p.store.logger.Warn("the members' records disagree; asking another member", "error", err)
		}
		p.sendPageRequests(1)
		return
	}
	for _, page := range s.pages {
		if page != nil {
			p.store.server.raiseCatalogFloor(page.CatalogFloor)
		}
	}
	p.page, p.rebuild.isStalled, p.lastPageDuration = nil, false, p.env.now-s.sentAt
	// After a failed read, the state in memory must stay fit for Host.Rewrite.
	if stored := p.store.reloadRange(s.request.First, last); p.store.server.err == nil {
		p.storeStripes(s.request.Base, stored, stripes)
		s.onDone(last)
	}
}

// mayBePurged reports whether a source of pages may have purged zone, which members do at
// different times: the zone is dead, or a source knows of deletions that this server does not.
func (s *serverStore) mayBePurged(zone kv.ZoneID, pages *pagemerge.Pages) bool {
	return s.purger.IsZoneDead(zone) || slices.ContainsFunc(pages[:],
		func(page *pagemerge.Page) bool {
			return page != nil && page.CatalogFloor > s.purger.GetCatalogVersion()
		})
}

// isEarlyPurge reports whether updates only delete records while other members know of deleted
// zones that this server does not. That is no sign of corruption.
func (s *serverStore) isEarlyPurge(updates []kv.KeyedRecord) bool {
	return s.state.CatalogFloor > s.purger.GetCatalogVersion() &&
		!slices.ContainsFunc(updates, func(update kv.KeyedRecord) bool { return update.Kind != kv.Absent })
}

// storeStripes makes the stored records of a page match its stripes, unless they are newer than base.
func (p *pageScanner) storeStripes(base kv.Index, stored []kv.KeyedRecord, stripes []pagemerge.Stripe) {
	var updates []kv.KeyedRecord
	match := func(key kv.Key, own kv.Record, expected pagemerge.Stripe) {
		if expected.Superseded || own.Version > base {
			return
		}
		if expected.Kind == kv.Full && (expected.Reduced || (p.store.Phase == Following && own.Kind == kv.Fragment)) &&
			!areEqual(own, expected.Record) {
			expected.Record = p.store.getFragment(key, expected.Record)
			expected.Data = bytes.Clone(expected.Data)
		}
		// At or below Striped, a tombstone and its absence are the same.
		isSameDeletion := p.store.Phase == Following && !own.HasValue() && !expected.HasValue()
		if !isSameDeletion && !areEqual(own, expected.Record) {
			updates = append(updates, kv.KeyedRecord{Key: key, Record: expected.Record})
		}
	}
	p.rebuild.storedCount += len(stripes)
	for len(stored) > 0 || len(stripes) > 0 {
		switch {
		case len(stripes) == 0 || (len(stored) > 0 && stored[0].Key.Compare(stripes[0].Key) < 0):
			match(stored[0].Key, stored[0].Record, pagemerge.Stripe{})
			stored = stored[1:]
		case len(stored) == 0 || stored[0].Key != stripes[0].Key:
			match(stripes[0].Key, kv.Record{}, stripes[0])
			stripes = stripes[1:]
		default:
			match(stripes[0].Key, stored[0].Record, stripes[0])
			stored, stripes = stored[1:], stripes[1:]
		}
	}
	updates = p.store.keepLive(updates)
	if p.store.Phase == Following && len(updates) > 0 && !p.store.server.isEarlyPurge(updates) {
		p.store.logger.Warn("repaired corrupt records", "record_count", len(updates), "first_key", updates[0].Key)
		p.env.Counters.RepairedRecords.Add(uint64(len(updates)))
	}
	p.store.changeTable(func() {
		for _, update := range updates {
			p.store.putLocked(update.Key, update.Record)
		}
	})
}

// reloadRange returns the records on disk from first to last, and restores any that differ in RAM.
// The disk has checksums of its own.
func (s *replicaStore) reloadRange(first, last kv.Key) (stored []kv.KeyedRecord) {
	s.commitRecords()
	s.server.fail(scanRecords(s.server.disk, s.shard, first, last, func(key kv.Key, record kv.Record) bool {
		record.Data = bytes.Clone(record.Data)
		stored = append(stored, kv.KeyedRecord{Key: key, Record: record})
		return true
	}))
	if s.server.err != nil {
		// The disk lacks the batch, so it may be behind the table.
		return nil
	}
	for _, record := range stored {
		if !areEqual(record.Record, s.table.Get(record.Key)) {
			s.logger.Warn("restored a record that was corrupt in RAM", "key", record.Key)
			s.env.Counters.RepairedRecords.Add(1)
			s.changeTable(func() { s.table.Put(record.Key, record.Record) })
		}
	}
	return stored
}

func areEqual(a, b kv.Record) bool {
	return a.Kind == b.Kind && a.Version == b.Version && bytes.Equal(a.Data, b.Data)
}
