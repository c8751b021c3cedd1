package query

import (
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/readclient"
	"github.com/stripedns/stripedns/internal/kv/transaction"
)

// pendingLock is the result of a read that found a transaction's change. The status record of that
// transaction is one more stripeRead, which the lock's hint has usually started in the same round.
type pendingLock struct {
	*transaction.PendingChange
	// hasHeld says that the lock was there when the lookup began.
	hasHeld bool
	// sentRound is that of the read.
	sentRound uint16
}

// deliverIntent takes a result for which transaction.IsIntent is true. It may move read.
func (r *resolution) deliverIntent(read *stripeRead, result *readclient.Result, isRequired bool) {
	change, previous := transaction.ParsePendingChange(&result.ReadResult), read.undecidedLock
	read.undecidedLock = nil
	// transaction.Read finds out whether a status record that stays missing may have been lost.
	switch needsBlockingRead := change == nil || previous != nil && previous.HasSameOwner(change); {
	case needsBlockingRead && isRequired:
		read.hasIntent = true
	case needsBlockingRead:
		// Optional data is not worth a blocking step.
		r.omitValue(read)
	default:
		read.lock = &pendingLock{change, result.HeldSince(r.startSequence), read.sentRound}
		r.requestStatus(change.GetStatusKey(), read.sentRound)
	}
}

// requestStatus prefetches a status record, unless a read of it has started in firstRound or later.
func (r *resolution) requestStatus(key kv.Key, firstRound uint16) {
	r.hasLocks = true
	if status := r.getOrAddStripe(key); status.sentRound < firstRound {
		status.isRequested = !status.isInFlight
	}
}

// resolveLocks gives each locked stripe its value, if its status record has been read.
func (r *resolution) resolveLocks() {
	for index := range r.stripes {
		read := &r.stripes[index]
		if read.lock == nil {
			continue
		}
		switch status := r.findStripe(read.lock.GetStatusKey()); {
		case status.lastRound >= read.sentRound:
			r.resolveLock(read, status)
		case status.isOmitted && !status.isRead() && read.need != zone.Required:
			read.lock = nil
			r.omitValue(read)
		}
	}
}

func (r *resolution) resolveLock(read, status *stripeRead) {
	lock := read.lock
	read.lock = nil
	switch decision, err := lock.GetDecision(status.value); {
	case err != nil && read.need == zone.Required:
		r.err = err
	case err != nil:
		r.omitValue(read)
	case decision == transaction.Unknown:
		read.undecidedLock = lock
	default:
		r.setLockedValue(read, lock, decision, lock.hasHeld && (decision == transaction.Uncommitted || status.firstRound == 0))
	}
}

// setLockedValue takes the visible value of lock. hasHeld says that the stripe had that value when the lookup began.
func (r *resolution) setLockedValue(read *stripeRead, lock *pendingLock, decision transaction.Decision, hasHeld bool) {
	result := lock.GetVisible(decision)
	r.setValue(read, &result, false)
	read.lastRound, read.isFromIntent = lock.sentRound, false
	if hasHeld {
		read.firstRound, read.firstSequence = 0, r.startSequence
	}
}

// awaitStatuses makes the lookup wait for the status record of each locked stripe that it awaits.
func (r *resolution) awaitStatuses() {
	for index := range r.stripes {
		if read := &r.stripes[index]; read.lock != nil && read.isAwaited {
			status := r.findStripe(read.lock.GetStatusKey())
			read.isAwaited, status.need = false, min(status.need, read.need)
			status.awaitRead()
		}
	}
}
