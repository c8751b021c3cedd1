package catalog

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

// No process compares a stored time with its own wall clock, since another machine's clock has produced it. A timeout
// runs from the first observation of the stored value. A time that must outlast the process comes from ReadAgreedTime.

// observationRetention is how long a value that is no longer observed stays in observations. It exceeds every timeout.
const observationRetention = 5 * ReservationTimeout

// observedValue identifies a barrier, a pending change, one renewal of a reservation, or, with version 0, a step of a rotation.
type observedValue struct {
	version  kv.CatalogVersion
	storedAt UnixMilli
}

type observation struct{ firstSeenAt, lastSeenAt time.Time }

// observations records when this process saw each value. It is safe for concurrent use.
type observations struct {
	mutex    sync.Mutex
	values   map[observedValue]observation
	prunedAt time.Time
}

// observeAge returns the time since the first call with these arguments. That is at most the age of the stored value, so a
// restart, or the move of a service to another server, can only delay a timeout.
func (l *commandLog) observeAge(version kv.CatalogVersion, storedAt UnixMilli) time.Duration {
	o, key := &l.observations, observedValue{version, storedAt}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	now := l.options.Now()
	seen, isKnown := o.values[key]
	if !isKnown {
		seen.firstSeenAt = now
	}
	seen.lastSeenAt = now
	o.values[key] = seen
	if now.Sub(o.prunedAt) > observationRetention {
		o.prunedAt = now
		maps.DeleteFunc(o.values, func(_ observedValue, other observation) bool { return now.Sub(other.lastSeenAt) > observationRetention })
	}
	return now.Sub(seen.firstSeenAt)
}

// AgreedClock reads the time on which a quorum of the metadata group agrees.
type AgreedClock interface {
	ReadAgreedTime(ctx context.Context) (now time.Time, isKnown bool)
	// EstimateAgreedTime is ReadAgreedTime for a lookup, which must not wait for a metadata group that is known to be unavailable.
	EstimateAgreedTime(ctx context.Context) (now time.Time, isKnown bool)
}

// SetAgreedClock sets the source of ReadAgreedTime.
func (l *commandLog) SetAgreedClock(clock AgreedClock) { l.agreedClock.Store(&clock) }

// ReadAgreedTime returns the time of the AgreedClock. It returns that of Options.Now if there is none, or if the members
// have never agreed.
func (l *commandLog) ReadAgreedTime(ctx context.Context) time.Time {
	return l.readClock(ctx, AgreedClock.ReadAgreedTime)
}

// EstimateAgreedTime is ReadAgreedTime by AgreedClock.EstimateAgreedTime.
func (l *commandLog) EstimateAgreedTime(ctx context.Context) time.Time {
	return l.readClock(ctx, AgreedClock.EstimateAgreedTime)
}

func (l *commandLog) readClock(ctx context.Context, read func(AgreedClock, context.Context) (time.Time, bool)) time.Time {
	if clock := l.agreedClock.Load(); clock != nil {
		if now, isKnown := read(*clock, ctx); isKnown {
			return now
		}
	}
	return l.options.Now()
}

// prefetchAgreedTime spares a later ReadAgreedTime the connections to the members.
func (l *commandLog) prefetchAgreedTime(ctx context.Context) {
	if l.agreedClock.Load() != nil {
		go l.ReadAgreedTime(context.WithoutCancel(ctx))
	}
}
