package signer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/stripedns/stripedns/internal/base/timeutil"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvclient"
	"github.com/stripedns/stripedns/internal/peer/transport"
)

// A signature from a wrong clock is invalid, and stays in the zone for days. No process therefore dates one by its
// own wall clock. It takes the time on which the members of the metadata group agree, and advances it monotonically.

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
)

// timeMethod returns the wall clock in Unix nanoseconds.
var timeMethod = transport.Method[struct{}, int64]{Name: "signer.time"}

// ServeTime makes peer report its clock. Every server must, since any can join the metadata group.
func ServeTime(peer *transport.Peer) {
	transport.Handle(peer, timeMethod, func(context.Context, struct{}) (int64, error) { return time.Now().UnixNano(), nil })
}

// agreedClock is the time of the metadata group.
type agreedClock struct {
	// readMember returns the wall clock of the member in slot.
	readMember func(ctx context.Context, slot int) (time.Time, error)

	mutex sync.Mutex
	// agreed was the time at the local instant readAt. It is zero until a read succeeds.
	agreed, readAt time.Time
	// attemptedAt has no monotonic reading, so that the suspension of the machine causes a read too.
	attemptedAt time.Time
	// retryAt is when ReadAgreedTime may repeat a first read that failed.
	retryAt time.Time
}

func (c *Client) readMemberClock(ctx context.Context, slot int) (time.Time, error) {
	group, _ := c.routes.GetGroup(kv.CatalogShard)
	nanoseconds, err := kvclient.Call(ctx, c.routes, group.Servers[slot], timeMethod, struct{}{})
	return time.Unix(0, nanoseconds), err
}

// GetTime implements dnssec.TimedSigner.
func (c *Client) GetTime(ctx context.Context) (int64, error) {
	now, err := c.clock.getTime(ctx)
	return now.Unix(), err
}

// ReadAgreedTime implements catalog.AgreedClock. It waits at most clockReadTimeout for the members.
func (c *Client) ReadAgreedTime(ctx context.Context) (now time.Time, isKnown bool) {
	ctx, cancel := context.WithTimeout(ctx, clockReadTimeout)
	defer cancel()
	clock := &c.clock
	clock.mutex.Lock()
	defer clock.mutex.Unlock()
	if ctx.Err() == nil && (!clock.agreed.IsZero() || !time.Now().Before(clock.retryAt)) && clock.refreshLocked(ctx) != nil {
		clock.retryAt = time.Now().Add(optionalReadInterval)
	}
	return clock.agreed.Add(time.Since(clock.readAt)), !clock.agreed.IsZero()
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

// getTime continues from the last agreement while there is no new one.
func (c *agreedClock) getTime(ctx context.Context) (time.Time, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := c.refreshLocked(ctx); err != nil {
		return time.Time{}, err
	}
	return c.agreed.Add(time.Since(c.readAt)), ctx.Err()
}

// refreshLocked reads the members if that is due. It fails only if they have never agreed.
func (c *agreedClock) refreshLocked(ctx context.Context) error {
	if now := time.Now().Round(0); (c.agreed.IsZero() || now.Sub(c.attemptedAt).Abs() >= clockReadInterval) && ctx.Err() == nil {
		c.attemptedAt = now
		if err := c.readMembersLocked(ctx); err != nil && c.agreed.IsZero() {
			return fmt.Errorf("read the time of the metadata group: %w", err)
		}
	}
	return nil
}

// readMembersLocked needs the agreement of a quorum, which two wrong clocks cannot reach.
func (c *agreedClock) readMembersLocked(ctx context.Context) (err error) {
	type reading struct {
		// atStart is the member's clock at start, less the delay of its response.
		atStart time.Time
		err     error
	}
	timeout := clockReadTimeout
	if c.agreed.IsZero() {
		timeout = chooseTimeout(ctx, timeout)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	start, readings := time.Now(), make(chan reading, kv.GroupSize)
	for slot := range kv.GroupSize {
		go func() {
			memberTime, err := c.readMember(ctx, slot)
			readings <- reading{memberTime.Add(-time.Since(start)), err}
		}()
	}
	var times []time.Time
	var median time.Time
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
		return errors.Join(fmt.Errorf("%d of %d clocks agree within %v, expected at least %d",
			agreedCount, len(times), maxClockDifference, kv.Quorum), err)
	}
	c.agreed, c.readAt = median, start
	return nil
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
