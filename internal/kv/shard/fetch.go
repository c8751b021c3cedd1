package shard

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/erasure"
	"github.com/stripedns/stripedns/internal/kv/pagemerge"
)

// fetchAttempts is the number of requests after which a fetch and its writes are dropped.
const fetchAttempts = 20

// fetch collects the fragments of exactly the version that the leader holds. A quorum read would
// not do: it may return an older version.
type fetch struct {
	versionedKey
	records [kv.GroupSize]kv.Record
	// value is nil until enough fragments have arrived.
	value        []byte
	waiting      []*write
	sentAt       time.Duration
	attemptCount int
}

// fetchClient holds the writes that wait for fetches.
type fetchClient interface {
	GetVersion(key kv.Key) (version kv.Index, size int)
	getHedgeDelay() time.Duration
	isAwaited(f *fetch) bool
	resumeWaiting(f *fetch)
	dropWaiting(f *fetch)
}

// fetcher runs a leader's fetches.
type fetcher struct {
	env      *environment
	store    *replicaStore
	progress *progressTracker
	cache    *valueCache
	client   fetchClient

	byKey map[kv.Key]*fetch
	// queue holds the same fetches, and replaced ones, in order of creation.
	queue []*fetch
	// unsent lists the keys and versions to ask for in this flush.
	unsent pagemerge.Packed
	// unhedged holds the fetches that were sent to only the fastest voters, oldest first.
	unhedged []*fetch
	// broadcastUntil is the time until which fetches go to all voters, because one needed a hedge.
	broadcastUntil time.Duration
}

// startFetch returns the fetch of the version of key that the table holds, which may exist already.
func (r *fetcher) startFetch(key kv.Key, version kv.Index) *fetch {
	f := r.byKey[key]
	if f == nil || f.version != version {
		f = &fetch{versionedKey: versionedKey{version, key}}
		own := r.store.table.Get(key)
		own.Data = bytes.Clone(own.Data)
		f.records[r.env.options.Slot] = own
		r.byKey[key], r.queue = f, append(r.queue, f)
		r.requestFetch(f)
		if r.env.now >= r.broadcastUntil {
			r.unhedged = append(r.unhedged, f)
		}
	}
	return f
}

func (r *fetcher) requestFetch(f *fetch) {
	f.sentAt = r.env.now
	if f.attemptCount++; f.attemptCount > 1 {
		r.broadcastUntil = r.env.now + r.env.tuning.getSlowTick()
	}
	r.unsent = r.unsent.Append(f.key, kv.Record{Version: f.version})
}

// hedgeFetches requests the fetches again that the fastest voters have not answered in time, and
// returns when the next one is due.
func (r *fetcher) hedgeFetches() (next time.Duration) {
	for ; len(r.unhedged) > 0; r.unhedged = r.unhedged[1:] {
		if f := r.unhedged[0]; f.value == nil && f.attemptCount == 1 {
			if due := f.sentAt + r.client.getHedgeDelay(); r.env.now < due {
				return due
			}
			r.requestFetch(f)
		}
	}
	r.unhedged = nil
	return math.MaxInt64
}

// listFetchSources returns the other voters with the shortest round trips, as many as complete the
// leader's own fragment. After a hedge it returns all, so that two slow ones delay no further write.
func (r *fetcher) listFetchSources() []Member {
	sources := slices.DeleteFunc(slices.Clone(r.store.Membership.Voters[:]), func(voter Member) bool { return voter.ID == r.store.ID })
	if r.env.now < r.broadcastUntil {
		return sources
	}
	getDelay := func(voter Member) time.Duration {
		peer := r.progress.getPeer(voter.ID)
		return peer.roundTrip + r.progress.heartbeatAt - peer.echoedAt
	}
	slices.SortStableFunc(sources, func(a, b Member) int { return cmp.Compare(getDelay(a), getDelay(b)) })
	return sources[:kv.DataFragments-1]
}

func (r *fetcher) sendFetches() {
	r.env.hedgeAt = min(r.env.hedgeAt, r.hedgeFetches())
	if len(r.unsent) == 0 {
		return
	}
	for _, voter := range r.listFetchSources() {
		r.env.send(voter.Server, message{Shard: r.store.shard, Fetch: r.unsent})
	}
	r.unsent = nil
}

// retryFetches resends the overdue fetches, and forgets the finished ones.
func (r *fetcher) retryFetches() {
	r.queue = slices.DeleteFunc(r.queue, func(f *fetch) bool {
		if r.env.now-f.sentAt < max(r.env.tuning.getRetryDelay(), r.client.getHedgeDelay()) {
			return false
		}
		latest, _ := r.client.GetVersion(f.key)
		switch {
		case f.value != nil:
			// A write that waits for its other fetches still needs the value.
			if r.client.isAwaited(f) {
				return false
			}
		case latest != f.version:
			r.client.resumeWaiting(f)
		case f.attemptCount < fetchAttempts:
			r.requestFetch(f)
			return false
		default:
			r.client.dropWaiting(f)
		}
		if r.byKey[f.key] == f {
			delete(r.byKey, f.key)
		}
		return true
	})
}

// handleFetch needs no current disk: a version of a key has the same content wherever it is found.
func (s *replicaStore) handleFetch(from kv.ServerID, requested pagemerge.Packed) error {
	keys, err := requested.Unpack()
	if err != nil {
		return err
	}
	reply := &fetched{Slot: s.env.options.Slot}
	flush := func() {
		s.env.send(from, message{Shard: s.shard, Fetched: reply})
		reply = &fetched{Slot: reply.Slot}
	}
	for _, key := range keys {
		if record := s.table.Get(key.Key); record.Version == key.Version && record.HasValue() {
			if reply.Records = reply.Records.Append(key.Key, record); len(reply.Records) >= maxEnvelopeSize {
				flush()
			}
		}
	}
	if len(reply.Records) > 0 {
		flush()
	}
	return nil
}

func (r *fetcher) handleFetched(reply *fetched) error {
	received, err := reply.Records.Unpack()
	if err != nil || reply.Slot >= kv.GroupSize {
		return err
	}
	for _, record := range received {
		f := r.byKey[record.Key]
		if f == nil || f.version != record.Version || f.value != nil {
			continue
		}
		f.records[reply.Slot] = record.Record
		if f.value = f.decode(); f.value != nil {
			r.client.resumeWaiting(f)
			r.cache.add(f.key, f.version, f.value)
			r.store.repairFullCopy(f)
			f.records = [kv.GroupSize]kv.Record{}
		}
	}
	return nil
}

// repairFullCopy replaces a corrupt full copy by the result of f. The scrub cannot do that while a
// member that needs the copy for its catch-up holds Striped below it.
func (s *replicaStore) repairFullCopy(f *fetch) {
	if own := s.table.Get(f.key); own.Version == f.version && isCorruptFullCopy(f.key, own) {
		s.logger.Warn("repaired a corrupt full copy", "key", f.key)
		s.env.Counters.RepairedRecords.Add(1)
		own.Data = erasure.Seal(f.key, f.version, f.value)
		s.changeTable(func() { s.putLocked(f.key, own) })
	}
}

// decode returns nil until the records give a value that passes its checksum.
func (f *fetch) decode() []byte {
	weight := 0
	for _, record := range f.records {
		switch record.Kind {
		case kv.Full:
			weight += kv.DataFragments
		case kv.Fragment:
			weight++
		default:
		}
	}
	if weight < kv.DataFragments {
		return nil
	}
	sealed, err := erasure.RecoverValue(f.key, f.version, &f.records)
	if err != nil {
		return nil
	}
	value, err := erasure.Open(f.key, f.version, sealed)
	requireNoError(err)
	return value
}
