package secondary

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/stripedns/stripedns/internal/base/bootclock"
	"github.com/stripedns/stripedns/internal/base/timeutil"
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zoneio"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/peer/pki"
	"github.com/stripedns/stripedns/internal/peer/transport"
)

const (
	// A zone's status is read again after 1/pollDivisor of its remaining time, which bounds how early it expires without the core.
	pollDivisor     = 16
	maxPollInterval = time.Hour
	pollTimeout     = 2 * time.Second
	maxPolls        = 64
)

// listExpiriesMethod returns the remaining time of each secondary zone.
var listExpiriesMethod = transport.Method[struct{}, map[kv.ZoneID]time.Duration]{Name: "cell.listExpiries", Roles: []pki.Role{pki.RoleCell}}

// ExpiryWatcher ends the secondary zones of one front end. The Refresher does that through the catalog, but a front end can outlast both.
// The zero value of its unexported fields is valid.
type ExpiryWatcher struct {
	Zones *zoneio.Cluster

	// deadlines maps a kv.ZoneID to a time.Duration on the clock of bootclock.
	deadlines sync.Map
	// fetchExpiries, unless nil, returns the result of listExpiries at another front end, or nil.
	fetchExpiries func(context.Context) map[kv.ZoneID]time.Duration
}

// watchedZone belongs to ExpiryWatcher.Run.
type watchedZone struct {
	dueAt time.Duration
	// expiry is the Status.GetExpiry behind the deadline, or zero.
	expiry time.Time
}

// HasExpired is query.Cluster.HasExpired.
func (w *ExpiryWatcher) HasExpired(id kv.ZoneID) bool {
	remaining, isKnown := w.getRemainingTime(id)
	return isKnown && remaining <= 0
}

func (w *ExpiryWatcher) getRemainingTime(id kv.ZoneID) (remaining time.Duration, isKnown bool) {
	deadline, isKnown := w.deadlines.Load(id)
	if !isKnown {
		return 0, false
	}
	return deadline.(time.Duration) - bootclock.Estimate(), true
}

// limitDeadline lets a zone expire within remaining.
func (w *ExpiryWatcher) limitDeadline(id kv.ZoneID, remaining time.Duration) {
	if known, isKnown := w.getRemainingTime(id); !isKnown || remaining < known {
		w.deadlines.Store(id, bootclock.Read()+remaining)
	}
}

// ShareInCell must precede Run. A server that starts without the core then gets the deadlines from the first of listPeers that has any.
func (w *ExpiryWatcher) ShareInCell(peer *transport.Peer, listPeers func() []transport.Target) {
	transport.Handle(peer, listExpiriesMethod, func(context.Context, struct{}) (map[kv.ZoneID]time.Duration, error) { return w.listExpiries(), nil })
	w.fetchExpiries = func(ctx context.Context) map[kv.ZoneID]time.Duration {
		for _, target := range listPeers() {
			callContext, cancel := context.WithTimeout(ctx, pollTimeout)
			expiries, _ := transport.Call(callContext, peer, target, listExpiriesMethod, struct{}{}) // The next server may reply.
			if cancel(); len(expiries) > 0 {
				return expiries
			}
		}
		return nil
	}
}

func (w *ExpiryWatcher) listExpiries() map[kv.ZoneID]time.Duration {
	expiries, now := map[kv.ZoneID]time.Duration{}, bootclock.Read()
	for id, deadline := range w.deadlines.Range {
		expiries[id.(kv.ZoneID)] = deadline.(time.Duration) - now
	}
	return expiries
}

// Run keeps the deadlines until ctx is done.
func (w *ExpiryWatcher) Run(ctx context.Context) {
	zones, fetchExpiries := map[kv.ZoneID]*watchedZone{}, w.fetchExpiries
	var state *catalog.State
	for isRunning := true; isRunning; isRunning = timeutil.Sleep(ctx, tickInterval) == nil {
		if latest := w.Zones.Catalog.GetState(); latest != state {
			state = latest
			w.followCatalog(zones, state)
		}
		if len(zones) > 0 && fetchExpiries != nil {
			for id, remaining := range fetchExpiries(ctx) {
				// The catalog of the start may lack the newest zones.
				if zones[id] != nil || kv.CatalogVersion(id) > state.Version {
					w.limitDeadline(id, remaining)
				}
			}
			fetchExpiries = nil
		}
		var polls errgroup.Group
		polls.SetLimit(maxPolls)
		now := bootclock.Read()
		for id, watched := range zones {
			if watched.dueAt <= now && ctx.Err() == nil {
				polls.Go(func() error { w.pollZone(ctx, state.FindZoneByID(id), watched); return nil })
			}
		}
		_ = polls.Wait() // No poll returns an error.
	}
}

// followCatalog makes zones list the secondary zones that state does not mark as expired.
func (w *ExpiryWatcher) followCatalog(zones map[kv.ZoneID]*watchedZone, state *catalog.State) {
	isWatched := func(served *catalog.Zone) bool { return served != nil && served.IsSecondary() && !served.IsExpired }
	for id := range zones {
		if !isWatched(state.FindZoneByID(id)) {
			delete(zones, id)
			w.deadlines.Delete(id)
		}
	}
	for served := range state.VisitZones {
		if isWatched(served) && zones[served.ID] == nil {
			zones[served.ID] = &watchedZone{}
		}
	}
}

// pollZone sets the deadline of served from its stored status. Without one, the zone was refreshed at the latest when it was first seen.
func (w *ExpiryWatcher) pollZone(ctx context.Context, served *catalog.Zone, watched *watchedZone) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	if soa, isKnown := w.findSOA(ctx, served); isKnown {
		// The stored status lags, and the Refresher's own decision should come first.
		_, _, expire := soa.GetTimers()
		margin := getMaxStatusLag(expire) + 2*minInterval
		w.limitDeadline(served.ID, getLifetime(&soa)+margin)
		if status, err := ReadStatus(ctx, w.Zones, served); err == nil && !status.RefreshedAt.IsZero() && !status.GetExpiry(&soa).Equal(watched.expiry) {
			watched.expiry = status.GetExpiry(&soa)
			remaining := watched.expiry.Sub(w.Zones.Catalog.EstimateAgreedTime(ctx)) + margin
			w.deadlines.Store(served.ID, bootclock.Read()+remaining)
		}
	}
	remaining, _ := w.getRemainingTime(served.ID)
	interval := max(min(remaining/pollDivisor, maxPollInterval), minInterval)
	watched.dueAt = bootclock.Read() + interval - rand.N(interval/4)
}

// findSOA falls back on the catalog while the apex cannot be read.
func (w *ExpiryWatcher) findSOA(ctx context.Context, served *catalog.Zone) (soa zone.SOA, isKnown bool) {
	if served.SOA != nil {
		return *served.SOA, true
	}
	soa, err := w.Zones.ReadSOA(ctx, served)
	if err != nil && served.FormerSOA != nil {
		return *served.FormerSOA, true
	}
	return soa, err == nil
}
