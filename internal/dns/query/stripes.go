package query

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/stripedns/stripedns/internal/dns/mirror"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/quorumread"
	"github.com/stripedns/stripedns/internal/kv/readclient"
	"github.com/stripedns/stripedns/internal/kv/transaction"
)

// stripeRead is what a lookup knows about one stripe.
type stripeRead struct {
	key kv.Key
	// value is in buffer, or in the memory of a ReadResult while isBorrowed is set.
	value, buffer []byte
	version       kv.Index
	// snapshot is that of the latest result.
	snapshot kv.SnapshotID
	// soughtName, unless nil, selects the targets of the stripe's hint. The last stripeLength bytes name the stripe.
	soughtName []byte
	// lock, unless nil, is the result of the latest read, which value does not reflect yet.
	lock *pendingLock
	// undecidedLock, unless nil, is an earlier result whose status record was missing.
	undecidedLock *pendingLock
	// shared, unless nil, receives the value.
	shared *sharedValue
	// The stripe is known to have held value from the end of firstRound to the start of lastRound.
	// lastRound is 0 if it has not been read. firstRound is 0 if it held value when the lookup began.
	firstRound, lastRound uint16
	// firstSequence is a position of the loop within firstRound, or 0. A result that has held since then keeps firstRound.
	firstSequence quorumread.Sequence
	// The latest read started in sentRound, and the latest value arrived in deliveredRound.
	sentRound, deliveredRound uint16
	stripeLength              uint8
	// location is where the value is read, after failures at failureCount others. isProbe marks a read that no answer uses.
	location     mirror.Location
	failureCount uint8
	isProbe      bool
	// need is zone.Required once an answer has required the value, and otherwise zone.Optional.
	need zone.Need
	// isRequested asks the Driver to start a read, which is then in flight.
	isRequested, isInFlight bool
	// isAwaited says that the lookup continues only after the read. Other reads are prefetched.
	isAwaited bool
	// isOmitted says that a read failed, was late or found an intent. It is repeated only if the value is required.
	isOmitted  bool
	isBorrowed bool
	isPage     bool
	// isUsed says that the latest answer depends on value.
	isUsed bool
	// isSplitPoint is set for a split point that was read as absent.
	isSplitPoint bool
	// hasIntent says that the last read returned an intent of format 1 or a lock without a status record, which has yet to be resolved.
	hasIntent bool
	// isFromIntent says that value came from the resolution of hasIntent, so version alone does not identify it.
	isFromIntent bool
}

func (r *stripeRead) isRead() bool { return r.lastRound != 0 }

// await reports whether the stripe has been read. Otherwise the lookup is to wait for it. need is zone.Required or zone.Optional.
func (r *stripeRead) await(need zone.Need) (isRead bool) {
	r.need = min(r.need, need)
	if !r.isRead() && (need == zone.Required || !r.isOmitted) {
		r.awaitRead()
	}
	return r.isRead()
}

func (r *stripeRead) awaitRead() { r.isAwaited, r.isRequested = true, !r.isInFlight && r.lock == nil }

func (r *resolution) addStripe(key kv.Key) *stripeRead {
	index := len(r.stripes)
	if r.appendStripe(key); len(r.work.failovers)+len(r.work.comparisons) > 0 {
		r.applyFailover()
	}
	return &r.stripes[index]
}

// getStoredKey returns the key to read.
func (r *stripeRead) getStoredKey() kv.Key { return r.location.GetKey(r.key) }

func (r *resolution) appendStripe(key kv.Key) *stripeRead {
	r.stripes = slices.Grow(r.stripes, 1)[:len(r.stripes)+1]
	read := &r.stripes[len(r.stripes)-1]
	*read = stripeRead{key: key, buffer: read.buffer, need: zone.Optional, isRequested: true}
	return read
}

// findStripe returns the read of key, or nil.
func (r *resolution) findStripe(key kv.Key) *stripeRead {
	for index := range r.stripes {
		if r.stripes[index].key == key {
			return &r.stripes[index]
		}
	}
	return nil
}

// getOrAddStripe returns the read of key, which is prefetched if it is new. The result is valid until the next call.
func (r *resolution) getOrAddStripe(key kv.Key) *stripeRead {
	if read := r.findStripe(key); read != nil {
		return read
	}
	return r.addStripe(key)
}

// deliver records the outcome of a read. It borrows result.Value: an unfinished lookup needs a call of
// copyBorrowedValues before that memory changes. It may move read. sequence is the present position of the loop.
func (r *resolution) deliver(read *stripeRead, result *readclient.Result, sequence quorumread.Sequence) {
	isRequired := read.isAwaited && read.need == zone.Required
	read.isInFlight, read.isAwaited = false, false
	if result.Err != nil {
		if isRequired {
			r.err = result.Err
		}
		r.omitValue(read)
		return
	}
	r.seenCatalog, read.snapshot = max(r.seenCatalog, result.CatalogVersion), result.Snapshot
	result.Value = read.key.RemoveHint(result.Value)
	transaction.RemoveIdleLock(&result.ReadResult)
	switch {
	case r.route.Zone == nil:
		read.lastRound, read.deliveredRound = read.sentRound, r.round
	case !transaction.IsIntent(result.Value):
		r.setValue(read, &result.ReadResult, result.HeldSince(read.firstSequence))
		read.isFromIntent = false
		if result.HeldSince(r.startSequence) {
			read.firstRound, read.firstSequence = 0, r.startSequence
		} else if read.firstRound == r.round {
			read.firstSequence = sequence
		}
	default:
		r.deliverIntent(read, result, isRequired)
	}
	if r.hasLocks {
		r.resolveLocks()
	}
}

// omitValue makes the answer do without the stripe, unless it is required.
func (r *resolution) omitValue(read *stripeRead) {
	read.value, read.lastRound, read.isAwaited, read.isOmitted = nil, 0, false, true
	if read.shared != nil {
		read.shared.failedAt = r.work.now
	}
}

// isUnversioned reports whether the stripe was read as absent, and may have existed at any other instant. That excludes
// a split point, whose stripe is never deleted.
func (r *stripeRead) isUnversioned() bool { return len(r.value) == 0 && !r.isSplitPoint }

// setValue takes the result of a read. hasHeld says that it is known to have held since read.firstSequence.
func (r *resolution) setValue(read *stripeRead, result *kv.ReadResult, hasHeld bool) {
	value := result.Value
	if read.location != mirror.Primary {
		var isUsable bool
		if value, isUsable = mirror.Open(value); !isUsable {
			r.err = kv.ErrNoQuorum // Only a locked mirror gets here, since failOver rejects the others.
			return
		}
	}
	mayHaveExisted := read.isRead() && read.isUnversioned() && !hasHeld
	r.hasUnstableAbsence = r.hasUnstableAbsence || mayHaveExisted
	if !read.isRead() || mayHaveExisted || result.Version != read.version || !bytes.Equal(value, read.value) {
		read.value, read.isBorrowed, read.version = value, true, result.Version
		read.firstRound, read.firstSequence = r.round, 0
	}
	read.lastRound, read.deliveredRound = read.sentRound, r.round
	if read.shared != nil {
		read.shared.store(read, r)
	}
	if read.isPage {
		r.cachePage(read)
	}
}

// copyBorrowedValues makes the lookup independent of the results that were delivered. Most lookups
// end with their first result, and so never copy it.
func (r *resolution) copyBorrowedValues() {
	for index := range r.stripes {
		if read := &r.stripes[index]; read.isBorrowed {
			read.buffer = r.work.buffers.Append(read.buffer[:0], read.value)
			read.value, read.isBorrowed = read.buffer, false
		}
	}
}

// findIntent returns the index of a stripe whose intent has to be resolved, or -1.
func (r *resolution) findIntent() int {
	for index := range r.stripes {
		if r.stripes[index].hasIntent {
			return index
		}
	}
	return -1
}

// findAwaited reports whether the lookup waits for a read, and whether for a required one.
func (r *resolution) findAwaited() (isWaiting, isRequired bool) {
	for index := range r.stripes {
		if read := &r.stripes[index]; read.isAwaited {
			isWaiting, isRequired = true, isRequired || read.need == zone.Required
		}
	}
	return isWaiting, isRequired
}

// noteAbsent records that the answer depends on the absence of the stripe of name.
func (r *resolution) noteAbsent(read *stripeRead, name []byte) {
	_, read.isSplitPoint = r.route.Zone.Layout.SplitPoints[string(name)]
	if !read.isSplitPoint && !r.hasAbsence {
		r.hasAbsence, r.firstAbsentKey = true, read.key
	}
}

// isSecondAbsent reports whether the route's stripe was read as absent, although the answer already depends on another absence.
// Only the stable index shows that two stripes were absent at one instant. Once that has failed, the chain therefore ends
// early, and the resolver continues from its last target.
func (r *resolution) isSecondAbsent(route *zone.Route) bool {
	read := r.findStripe(r.state.MakeKey(r.route.Zone.ID, route.Stripe))
	return read != nil && read.isRead() && len(read.value) == 0 && !route.IsSplitPoint() && read.key != r.firstAbsentKey
}

// requestUnvalidated requests stripes again until those that the answer uses are known to have held
// their values at one instant. Intervals of rounds share an instant if each one starts before every other ends.
// Usually all values are older than the lookup, so that every interval includes its start. Otherwise two stripes
// take the sequence A, B, A; or B, A, B, which also ends while A keeps changing. Two absent stripes
// are compared last. If that is hopeless, the result is true, and the answer must be built again without the second.
func (r *resolution) requestUnvalidated() (isShortened bool) {
	hasRecentValue := false
	for index := range r.stripes {
		read := &r.stripes[index]
		if !read.isUsed || read.firstRound == 0 {
			continue
		}
		hasRecentValue = true
		if read.isFromIntent || read.location != mirror.Primary || read.isUnversioned() {
			continue
		}
		position := r.work.history.record(read)
		if position <= r.historyPosition {
			read.firstRound, read.firstSequence = 0, r.startSequence
		}
	}
	if !hasRecentValue || r.requestDisjoint(false) {
		return false
	}
	if !r.hasUnstableAbsence || r.omitsSecondAbsence {
		r.requestDisjoint(true)
		return false
	}
	r.omitsSecondAbsence = true
	return true
}

// requestDisjoint requests each used stripe whose interval ends before that of another starts, and reports whether there is one.
func (r *resolution) requestDisjoint(comparesAbsences bool) (isRequested bool) {
	for index := range r.stripes {
		read := &r.stripes[index]
		for otherIndex := range r.stripes {
			other := &r.stripes[otherIndex]
			isCompared := other != read && read.isUsed && other.isUsed
			if isCompared && other.firstRound >= read.lastRound && (comparesAbsences || !read.isUnversioned() || !other.isUnversioned()) {
				read.awaitRead()
				isRequested = true
			}
		}
	}
	return isRequested
}

// release drops the references that an idle lookup should not keep alive.
func (r *resolution) release() {
	r.state, r.route.Zone = nil, nil
	for index := range r.stripes {
		read := &r.stripes[index]
		read.value, read.shared, read.lock, read.undecidedLock = nil, nil, nil, nil
		r.work.buffers.Release(read.buffer)
		read.buffer = nil
	}
}

// versionHistory remembers since when popular stripes have had their content, where the stable index does not show that: for a
// change of the last moments, and for an apex, whose version rises with each serial. A read of an earlier
// lookup then serves as the first read of B, A, B. It holds no records: each lookup still reads both.
type versionHistory struct {
	// position counts the entries recorded so far.
	position uint64
	entries  [4096]struct {
		key      kv.Key
		version  kv.Index
		position uint64
	}
}

// record returns a position by which a read had returned the stripe's present content.
func (h *versionHistory) record(read *stripeRead) (position uint64) {
	entry := &h.entries[binary.BigEndian.Uint64(read.key[8:])%uint64(len(h.entries))]
	if entry.key != read.key || !zone.MatchesVersion(read.value, read.version, entry.version) {
		h.position++
		entry.key, entry.version, entry.position = read.key, read.version, h.position
	}
	return entry.position
}
