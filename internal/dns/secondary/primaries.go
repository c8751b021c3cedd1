package secondary

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/stripedns/stripedns/internal/base/singleton"
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/zone"
)

const (
	// maxRefreshesPerPrimary bounds the transfers from one primary, so that a silent one delays no other.
	maxRefreshesPerPrimary = 8
	// serialQueryTimeout bounds the delay that a silent fallback adds to a refresh, at most once per silentInterval.
	serialQueryTimeout = time.Second
	silentInterval     = 30 * time.Second
)

// primaryState is shared by the zones that have a primary at one address.
type primaryState struct {
	slots *semaphore.Weighted
	// silentUntil is the end of the silentInterval after the last timeout. It is zero if a later request had none.
	silentUntil time.Time
	// responsive is done while silentUntil is not zero.
	responsive       context.Context
	cancelResponsive context.CancelFunc
	// probes lists the zones for which probePrimary is waiting, and probedSerials holds the newer serials that it has found.
	probes        map[catalog.Name]bool
	probedSerials map[catalog.Name]uint32
}

func (p *primaryState) resetTimeout() {
	p.silentUntil = time.Time{}
	p.responsive, p.cancelResponsive = context.WithCancel(context.Background())
}

func (f *Refresher) getPrimaryLocked(address netip.AddrPort) *primaryState {
	if f.primaries[address] == nil {
		f.primaries[address] = &primaryState{
			slots: semaphore.NewWeighted(maxRefreshesPerPrimary), probes: map[catalog.Name]bool{}, probedSerials: map[catalog.Name]uint32{},
		}
		f.primaries[address].resetTimeout()
	}
	return f.primaries[address]
}

// recordResponse records whether err, the result of a request to a primary, is a timeout.
func (f *Refresher) recordResponse(address netip.AddrPort, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	switch primary := f.getPrimaryLocked(address); {
	case errors.Is(err, os.ErrDeadlineExceeded) || errors.Is(err, context.DeadlineExceeded):
		primary.silentUntil = time.Now().Add(silentInterval)
		primary.cancelResponsive()
	case !primary.silentUntil.IsZero() && !errors.Is(err, context.Canceled):
		primary.resetTimeout()
	}
}

func (f *Refresher) isSilent(address netip.AddrPort) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return time.Now().Before(f.getPrimaryLocked(address).silentUntil)
}

// sortByTimeout puts the primary first whose last timeout is the oldest.
func (f *Refresher) sortByTimeout(addresses []netip.AddrPort) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	slices.SortStableFunc(addresses, func(a, b netip.AddrPort) int {
		return f.getPrimaryLocked(a).silentUntil.Compare(f.getPrimaryLocked(b).silentUntil)
	})
}

// errPostponed means that a primary has timed out for another zone, so that the zone asks its other primaries first.
var errPostponed = errors.New("the primary has not answered an earlier request")

var errUnassigned = errors.New("another server follows the zone")

// refreshFromAny refreshes from the first primary that succeeds, and then from each later one that has a newer
// serial. A NOTIFY may have come from any of them (RFC 1996, section 3.11), and the first may have stopped changing.
// While the zone's time to expiry is reduced, it also asks those with an equal serial, which may report more.
func (f *Refresher) refreshFromAny(ctx context.Context, served *catalog.Zone, isNotified bool, work *zoneWork) (_ confirmation, err error) {
	addresses, needsRepetition := slices.Clone(served.GetSettings().Primary.Addresses), false
	startedAt := time.Now()
	for index, listedCount := 0, len(addresses); index < len(addresses); index++ {
		if index == listedCount {
			f.sortByTimeout(addresses[index:])
		}
		address := addresses[index]
		result, attemptErr := f.refreshInSlot(ctx, served, address, listedCount > 1 && index < listedCount, work)
		if errors.Is(attemptErr, errPostponed) {
			addresses = append(addresses, address)
			continue
		}
		if attemptErr != nil {
			err = errors.Join(err, fmt.Errorf("primary %s: %w", address, attemptErr))
			needsRepetition = needsRepetition || !errors.Is(attemptErr, errLowerSerial)
			continue
		}
		// Without a new serial, the next server would repeat all of this after a move.
		repeatedTime := time.Since(startedAt)
		for _, fallback := range addresses[index+1:] {
			// A full transfer gives the zone a new ID.
			if served = f.findSuccessor(served); served == nil {
				break
			}
			// A NOTIFY that no other primary explains shows that a silent one may be back.
			if f.isSilent(fallback) && (!isNotified || result.hasNewSerial) {
				needsRepetition = true
				continue
			}
			if result.hasNewSerial {
				repeatedTime = 0
			}
			if isNewer, err := f.hasNewerSerial(ctx, served, fallback, result.age > 0, repeatedTime); !isNewer {
				needsRepetition = needsRepetition || err != nil
				continue
			}
			switch newer, err := f.refreshInSlot(ctx, served, fallback, false, work); {
			case err == nil && newer.hasNewSerial:
				result = newer
			case err == nil:
				result.age = min(result.age, newer.age)
			case ctx.Err() == nil:
				needsRepetition = true
				f.Logger.Warn("cannot transfer a newer serial", "zone", served.Name.String(), "primary", fallback, "error", err)
			}
		}
		result.needsRepetition = needsRepetition
		return result, nil
	}
	return confirmation{}, err
}

// zoneWork keeps a zone on this server during one attempt, from its first slot on, except while it waits for another.
type zoneWork struct{ end func() }

func (w *zoneWork) release() {
	if w.end != nil {
		w.end()
		w.end = nil
	}
}

func (f *Refresher) refreshInSlot(
	ctx context.Context, served *catalog.Zone, address netip.AddrPort, mayPostpone bool, work *zoneWork,
) (confirmation, error) {
	f.mutex.Lock()
	primary := *f.getPrimaryLocked(address)
	f.mutex.Unlock()
	isPostponed := func() bool { return mayPostpone && primary.responsive.Err() != nil }
	if isPostponed() {
		return confirmation{}, errPostponed
	}
	if !primary.slots.TryAcquire(1) {
		// A refresh that waits for its slot has no progress to lose, and the refreshes before it may each take a timeout.
		work.release()
		waitContext, cancel := context.WithCancel(ctx)
		defer cancel()
		if mayPostpone {
			defer context.AfterFunc(primary.responsive, cancel)()
		}
		if err := primary.slots.Acquire(waitContext, 1); err != nil {
			return confirmation{}, cmp.Or(ctx.Err(), errPostponed)
		}
	}
	defer primary.slots.Release(1)
	if isPostponed() {
		return confirmation{}, errPostponed
	}
	if work.end == nil {
		if work.end = singleton.BeginWork(ctx, served.Name.String()); work.end == nil {
			return confirmation{}, errUnassigned
		}
	}
	server, err := f.newServer(ctx, served, address)
	if err != nil {
		return confirmation{}, err
	}
	result, err := f.refreshFrom(ctx, served, server)
	f.recordResponse(address, err)
	return result, err
}

// hasNewerSerial returns false with the error if either serial is unavailable. With acceptsEqual, an equal serial counts too.
// A move of the service cancels the probes. After one, a query that times out is therefore repeated at once, with timeoutAfterMove.
func (f *Refresher) hasNewerSerial(
	ctx context.Context, served *catalog.Zone, address netip.AddrPort, acceptsEqual bool, timeoutAfterMove time.Duration,
) (bool, error) {
	f.mutex.Lock()
	primary := f.getPrimaryLocked(address)
	serial, isProbed := primary.probedSerials[served.Name]
	delete(primary.probedSerials, served.Name)
	f.mutex.Unlock()
	soa, err := f.Zones.ReadSOA(ctx, served)
	if err != nil {
		return false, err
	}
	// A probed serial that the zone has reached since says nothing about the primary's present one.
	if !isProbed || !zone.IsSerialNewer(serial, soa.GetSerial(0)) {
		queryContext, cancel := context.WithTimeout(ctx, serialQueryTimeout)
		defer cancel()
		serial, err = f.querySerial(queryContext, served, address)
		if errors.Is(err, context.DeadlineExceeded) && timeoutAfterMove > serialQueryTimeout && singleton.HasMoved(ctx) {
			repetitionContext, cancel := context.WithTimeout(ctx, timeoutAfterMove)
			defer cancel()
			serial, err = f.querySerial(repetitionContext, served, address)
		}
		if errors.Is(err, context.DeadlineExceeded) {
			defer f.probePrimary(ctx, served, address)
		}
		if f.recordResponse(address, err); err != nil {
			return false, err
		}
	}
	return zone.IsSerialNewer(serial, soa.GetSerial(0)) || acceptsEqual && serial == soa.GetSerial(0), nil
}

func (f *Refresher) querySerial(ctx context.Context, served *catalog.Zone, address netip.AddrPort) (uint32, error) {
	server, err := f.newServer(ctx, served, address)
	if err != nil {
		return 0, err
	}
	return server.QuerySerial(ctx, served.Layout.Apex)
}

// probePrimary repeats a serial query in the background with the timeouts of a transfer, because the primary may only be slow.
// A newer serial has the effect of a NOTIFY. No refresh waits for it, so it delays no change of another primary.
func (f *Refresher) probePrimary(ctx context.Context, served *catalog.Zone, address netip.AddrPort) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	primary := f.getPrimaryLocked(address)
	if primary.probes[served.Name] || len(primary.probes) >= maxRefreshesPerPrimary {
		return
	}
	primary.probes[served.Name] = true
	f.refreshes.Go(func() {
		serial, err := f.querySerial(ctx, served, address)
		isNewer := false
		if err == nil {
			f.recordResponse(address, nil)
			soa, err := f.Zones.ReadSOA(ctx, served)
			isNewer = err == nil && zone.IsSerialNewer(serial, soa.GetSerial(0))
		}
		f.mutex.Lock()
		if delete(primary.probes, served.Name); isNewer {
			primary.probedSerials[served.Name] = serial
		}
		f.mutex.Unlock()
		if isNewer {
			f.HandleNotify(served.Name)
		}
	})
}
