package signer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/stripedns/stripedns/internal/base/timeutil"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvclient"
	"github.com/stripedns/stripedns/internal/peer/pki"
	"github.com/stripedns/stripedns/internal/peer/transport"
)

// A signature from a wrong clock is invalid, and stays in the zone for days. No process therefore dates one by its
// own wall clock. It takes the time on which the members of the metadata group agree, and advances it monotonically.
// Another server of its failure domain replaces a member that does not respond, so each domain has one vote.

const (
	// maxClockDifference is the distance within which two clocks agree. It is far below the backdating of a signature.
	maxClockDifference = time.Minute
	clockReadInterval  = time.Minute
	// firstReadInterval separates the attempts of WaitForTime.
	firstReadInterval = time.Second
	// clockReadTimeout covers a TLS handshake. Only a read that lacks the agreement of a quorum waits for it.
	clockReadTimeout = 2 * time.Second
	// optionalReadInterval separates the failing attempts of ReadAgreedTime, whose callers have a fallback.
	optionalReadInterval = 10 * time.Second
	// optionalWaitTimeout is how long after the start of a read ReadAgreedTime continues from the last agreement. A lookup may wait for it.
	optionalWaitTimeout = 50 * time.Millisecond
)

// timeMethod returns the wall clock in Unix nanoseconds.
var timeMethod = transport.Method[struct{}, int64]{Name: "signer.time", Roles: pki.AllRoles}

// ServeTime makes peer report its clock. Every server must, since any can join the metadata group.
func ServeTime(peer *transport.Peer) {
	transport.Handle(peer, timeMethod, func(context.Context, struct{}) (int64, error) { return time.Now().UnixNano(), nil })
}

// agreedClock is the time of the metadata group.
type agreedClock struct {
	// readMember returns the wall clock of the member in slot.
	readMember func(ctx context.Context, slot int) (time.Time, error)

	// mutex guards the fields below. It is not held during a read.
	mutex sync.Mutex
	// agreed was the time at the local instant readAt. It is zero until a read succeeds.
	agreed, readAt time.Time
	// attemptedAt has no monotonic reading, so that the suspension of the machine causes a read too.
	attemptedAt time.Time
	// retryAt is when ReadAgreedTime may repeat a first read that failed.
	retryAt time.Time
	// hasFailed says that a read has ended without an agreement.
	hasFailed bool
	// running is nil between two reads.
	running *clockRead
}

// clockRead is one read of the members, which concurrent callers share and may abandon.
type clockRead struct {
	startedAt time.Time
	// done is closed once err and the agreedClock have the result.
	done chan struct{}
	err  error
}

// waitForResult returns the error of the read, or that of ctx.
func (r *clockRead) waitForResult(ctx context.Context) error {
	select {
	case <-r.done:
		return r.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (c *Client) readMemberClock(ctx context.Context, slot int) (time.Time, error) {
	nanoseconds, err := kvclient.CallInDomain(ctx, c.routes, kv.Slot(slot), timeMethod, struct{}{})
	return time.Unix(0, nanoseconds), err
}

// GetTime implements dnssec.TimedSigner.
func (c *Client) GetTime(ctx context.Context) (int64, error) {
	now, err := c.clock.getTime(ctx)
	return now.Unix(), err
}

// ReadAgreedTime implements catalog.AgreedClock. It waits at most clockReadTimeout for the members, and at most
// optionalWaitTimeout if it can continue from the last agreement.
func (c *Client) ReadAgreedTime(ctx context.Context) (now time.Time, isKnown bool) {
	clock, timeout := &c.clock, clockReadTimeout
	var read *clockRead
	clock.mutex.Lock()
	if !clock.agreed.IsZero() || !time.Now().Before(clock.retryAt) {
		read, _ = clock.joinReadLocked(ctx, clockReadTimeout)
	}
	if read != nil && !clock.agreed.IsZero() && !hasWallClockJumped(clock.readAt) {
		timeout = optionalWaitTimeout - time.Since(read.startedAt)
	}
	clock.mutex.Unlock()
	waitContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if read != nil && read.waitForResult(waitContext) != nil && ctx.Err() == nil {
		clock.mutex.Lock()
		clock.retryAt = time.Now().Add(optionalReadInterval)
		clock.mutex.Unlock()
	}
	return clock.extrapolateTime()
}

// EstimateAgreedTime implements catalog.AgreedClock. It leaves the repetition of a first read that failed to WaitForTime.
func (c *Client) EstimateAgreedTime(ctx context.Context) (now time.Time, isKnown bool) {
	c.clock.mutex.Lock()
	isUnavailable := c.clock.agreed.IsZero() && c.clock.hasFailed
	c.clock.mutex.Unlock()
	if isUnavailable {
		return time.Time{}, false
	}
	return c.ReadAgreedTime(ctx)
}

// hasWallClockJumped reports whether the wall clock has been set since start, or the machine suspended, which stops the monotonic clock.
func hasWallClockJumped(start time.Time) bool {
	now := time.Now()
	return (now.Round(0).Sub(start) - now.Sub(start)).Abs() > maxClockDifference
}

// WaitForTime returns once the time is known, or ctx is done. A process that calls it at its start can sign in a later outage of the
// metadata group.
func (c *Client) WaitForTime(ctx context.Context) {
	for {
		readContext, cancel := context.WithTimeout(ctx, clockReadTimeout)
		_, err := c.clock.getTime(readContext)
		if cancel(); err == nil || timeutil.Sleep(ctx, firstReadInterval) != nil {
			return
		}
	}
}

// getTime continues from the last agreement while there is no new one. It fails only if the members have never agreed, or ctx is done.
func (c *agreedClock) getTime(ctx context.Context) (time.Time, error) {
	for {
		c.mutex.Lock()
		timeout := clockReadTimeout
		if c.agreed.IsZero() {
			timeout = chooseTimeout(ctx, timeout)
		}
		read, isNew := c.joinReadLocked(ctx, timeout)
		c.mutex.Unlock()
		err := ctx.Err()
		if read != nil {
			err = read.waitForResult(ctx)
		}
		if now, isKnown := c.extrapolateTime(); isKnown {
			return now, ctx.Err()
		}
		// The read of another caller may have had a shorter timeout.
		if isNew || ctx.Err() != nil {
			return time.Time{}, fmt.Errorf("read the time of the metadata group: %w", cmp.Or(err, ctx.Err()))
		}
	}
}

// extrapolateTime continues from the last agreement, without I/O.
func (c *agreedClock) extrapolateTime() (now time.Time, isKnown bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.agreed.Add(time.Since(c.readAt)), !c.agreed.IsZero()
}

// joinReadLocked returns the running read, or starts one with timeout if that is due. Otherwise it returns nil.
func (c *agreedClock) joinReadLocked(ctx context.Context, timeout time.Duration) (read *clockRead, isNew bool) {
	now := time.Now()
	if c.running != nil || ctx.Err() != nil || !c.agreed.IsZero() && now.Sub(c.attemptedAt).Abs() < clockReadInterval {
		return c.running, false
	}
	read = &clockRead{startedAt: now, done: make(chan struct{})}
	c.running, c.attemptedAt = read, now.Round(0)
	go func() {
		defer close(read.done)
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout)
		defer cancel()
		agreed, err := c.readMembers(ctx, now)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.running, read.err = nil, err; err == nil {
			c.agreed, c.readAt = agreed, now
		} else {
			c.hasFailed = true
		}
	}()
	return read, true
}

// readMembers returns the time at the local instant start. It needs the agreement of a quorum, which two wrong clocks cannot reach.
func (c *agreedClock) readMembers(ctx context.Context, start time.Time) (median time.Time, err error) {
	type reading struct {
		// atStart is the member's clock at start, less the delay of its response.
		atStart time.Time
		err     error
	}
	readings := make(chan reading, kv.GroupSize)
	for slot := range kv.GroupSize {
		go func() {
			memberTime, err := c.readMember(ctx, slot)
			readings <- reading{memberTime.Add(-time.Since(start)), err}
		}()
	}
	var times []time.Time
	agreedCount := 0
	for count := 0; count < kv.GroupSize && agreedCount < kv.Quorum; count++ {
		if next := <-readings; next.err != nil {
			err = next.err
		} else {
			times = append(times, next.atStart)
			median, agreedCount = findMedian(times)
		}
	}
	if agreedCount < kv.Quorum {
		return time.Time{}, errors.Join(fmt.Errorf("%d of %d clocks agree within %v, expected at least %d",
			agreedCount, len(times), maxClockDifference, kv.Quorum), err)
	}
	return median, nil
}

// findMedian sorts times, and also returns how many of them agree with the median.
func findMedian(times []time.Time) (median time.Time, agreedCount int) {
	slices.SortFunc(times, time.Time.Compare)
	median = times[len(times)/2]
	for _, other := range times {
		if other.Sub(median).Abs() <= maxClockDifference {
			agreedCount++
		}
	}
	return median, agreedCount
}
