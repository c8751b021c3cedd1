package secondary

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"time"

	"golang.org/x/sync/semaphore"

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
	// silentUntil is the end of the silentInterval after the last timeout of a serial query.
	silentUntil time.Time
}

func (f *Follower) getPrimaryLocked(address netip.AddrPort) *primaryState {
	if f.primaries[address] == nil {
		f.primaries[address] = &primaryState{slots: semaphore.NewWeighted(maxRefreshesPerPrimary)}
	}
	return f.primaries[address]
}

// refreshFromAny refreshes from the first primary that succeeds, and then from each later one that has a newer
// serial. A NOTIFY may have come from any of them (RFC 1996, section 3.11), and the first may have stopped changing.
func (f *Follower) refreshFromAny(ctx context.Context, served *catalog.Zone) (_ confirmation, err error) {
	addresses := served.GetSettings().Primary.Addresses
	for index, address := range addresses {
		result, attemptErr := f.refreshInSlot(ctx, served, address)
		if attemptErr != nil {
			err = errors.Join(err, fmt.Errorf("primary %s: %w", address, attemptErr))
			continue
		}
		for _, fallback := range addresses[index+1:] {
			// A full transfer gives the zone a new ID.
			if served = f.Zones.Catalog.GetState().FindZone(served.Name); served == nil || !served.IsSecondary() {
				break
			}
			if !f.hasNewerSerial(ctx, served, fallback) {
				continue
			}
			newer, err := f.refreshInSlot(ctx, served, fallback)
			if err == nil {
				result = newer
			} else if ctx.Err() == nil {
				f.Logger.Warn("cannot transfer a newer serial", "zone", served.Name.String(), "primary", fallback, "error", err)
			}
		}
		return result, nil
	}
	return confirmation{}, err
}

func (f *Follower) refreshInSlot(ctx context.Context, served *catalog.Zone, address netip.AddrPort) (confirmation, error) {
	f.mutex.Lock()
	slots := f.getPrimaryLocked(address).slots
	f.mutex.Unlock()
	if err := slots.Acquire(ctx, 1); err != nil {
		return confirmation{}, err
	}
	defer slots.Release(1)
	return f.refreshFrom(ctx, served, NewServer(served.GetSettings().Primary, address, f.GetSources()...))
}

// hasNewerSerial returns false if either serial is unavailable.
func (f *Follower) hasNewerSerial(ctx context.Context, served *catalog.Zone, address netip.AddrPort) bool {
	f.mutex.Lock()
	primary := f.getPrimaryLocked(address)
	isSilent := time.Now().Before(primary.silentUntil)
	f.mutex.Unlock()
	if isSilent {
		return false
	}
	queryContext, cancel := context.WithTimeout(ctx, serialQueryTimeout)
	defer cancel()
	server := NewServer(served.GetSettings().Primary, address, f.GetSources()...)
	serial, err := server.QuerySerial(queryContext, served.Layout.Apex)
	if errors.Is(err, context.DeadlineExceeded) {
		f.mutex.Lock()
		primary.silentUntil = time.Now().Add(silentInterval)
		f.mutex.Unlock()
	}
	if err != nil {
		return false
	}
	soa, err := f.Zones.ReadSOA(ctx, served)
	return err == nil && zone.IsSerialNewer(serial, soa.GetSerial(0))
}
