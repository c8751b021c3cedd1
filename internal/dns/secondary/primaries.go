package secondary

import (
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
}

func (f *Follower) getPrimaryLocked(address netip.AddrPort) *primaryState {
	if f.primaries[address] == nil {
		f.primaries[address] = &primaryState{slots: semaphore.NewWeighted(maxRefreshesPerPrimary)}
	}
	return f.primaries[address]
}

// recordResponse records whether err, the result of a request to a primary, is a timeout.
func (f *Follower) recordResponse(address netip.AddrPort, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	primary := f.getPrimaryLocked(address)
	if primary.silentUntil = (time.Time{}); errors.Is(err, os.ErrDeadlineExceeded) || errors.Is(err, context.DeadlineExceeded) {
		primary.silentUntil = time.Now().Add(silentInterval)
	}
}

func (f *Follower) hasTimedOut(address netip.AddrPort) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return !f.getPrimaryLocked(address).silentUntil.IsZero()
}

func (f *Follower) isSilent(address netip.AddrPort) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return time.Now().Before(f.getPrimaryLocked(address).silentUntil)
}

// errPostponed means that a primary has timed out for another zone, so that the zone asks its other primaries first.
var errPostponed = errors.New("the primary has not answered an earlier request")

var errUnassigned = errors.New("another server follows the zone")

// refreshFromAny refreshes from the first primary that succeeds, and then from each later one that has a newer
// serial. A NOTIFY may have come from any of them (RFC 1996, section 3.11), and the first may have stopped changing.
// While the zone's time to expiry is reduced, it also asks those with an equal serial, which may report more.
func (f *Follower) refreshFromAny(ctx context.Context, served *catalog.Zone, isNotified bool) (_ confirmation, err error) {
	addresses, needsRepetition := slices.Clone(served.GetSettings().Primary.Addresses), false
	for index, listedCount := 0, len(addresses); index < len(addresses); index++ {
		address := addresses[index]
		result, attemptErr := f.refreshInSlot(ctx, served, address, listedCount > 1 && index < listedCount)
		if errors.Is(attemptErr, errPostponed) {
			addresses = append(addresses, address)
			continue
		}
		if attemptErr != nil {
			err = errors.Join(err, fmt.Errorf("primary %s: %w", address, attemptErr))
			needsRepetition = needsRepetition || !errors.Is(attemptErr, errLowerSerial)
			continue
		}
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
			if isNewer, err := f.hasNewerSerial(ctx, served, fallback, result.age > 0); !isNewer {
				needsRepetition = needsRepetition || err != nil
				continue
			}
			switch newer, err := f.refreshInSlot(ctx, served, fallback, false); {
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

func (f *Follower) refreshInSlot(ctx context.Context, served *catalog.Zone, address netip.AddrPort, mayPostpone bool) (confirmation, error) {
	if mayPostpone && f.hasTimedOut(address) {
		return confirmation{}, errPostponed
	}
	f.mutex.Lock()
	slots := f.getPrimaryLocked(address).slots
	f.mutex.Unlock()
	if err := slots.Acquire(ctx, 1); err != nil {
		return confirmation{}, err
	}
	defer slots.Release(1)
	if mayPostpone && f.hasTimedOut(address) {
		return confirmation{}, errPostponed
	}
	// A refresh that still waits for its slot has no progress to lose.
	endWork := singleton.BeginWork(ctx, served.Name.String())
	if endWork == nil {
		return confirmation{}, errUnassigned
	}
	defer endWork()
	result, err := f.refreshFrom(ctx, served, NewServer(served.GetSettings().Primary, address, f.GetSources()...))
	f.recordResponse(address, err)
	return result, err
}

// hasNewerSerial returns false with the error if either serial is unavailable. With acceptsEqual, an equal serial counts too.
func (f *Follower) hasNewerSerial(ctx context.Context, served *catalog.Zone, address netip.AddrPort, acceptsEqual bool) (bool, error) {
	queryContext, cancel := context.WithTimeout(ctx, serialQueryTimeout)
	defer cancel()
	server := NewServer(served.GetSettings().Primary, address, f.GetSources()...)
	serial, err := server.QuerySerial(queryContext, served.Layout.Apex)
	if f.recordResponse(address, err); err != nil {
		return false, err
	}
	soa, err := f.Zones.ReadSOA(ctx, served)
	return err == nil && (zone.IsSerialNewer(serial, soa.GetSerial(0)) || acceptsEqual && serial == soa.GetSerial(0)), err
}
