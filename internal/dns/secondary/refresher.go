// Package secondary keeps zones equal to those of other name servers (RFC 1034, section 4.3.5).
//
// One [Refresher] runs beside the sequencer. It asks a zone's primary for the changes since the zone's serial
// after a NOTIFY, and whenever a timer of the SOA record says so. The deltas of one response become one
// transaction, which includes the SOA record. Lookups therefore see whole serials only, and a second
// refresher or a repeated attempt fails on that record. Changes that do not apply cause a full transfer,
// which replaces the zone as an import does.
package secondary

import (
	"cmp"
	"context"
	"log/slog"
	"net/netip"
	"reflect"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stripedns/stripedns/internal/base/metrics"
	"github.com/stripedns/stripedns/internal/base/singleton"
	"github.com/stripedns/stripedns/internal/base/timeutil"
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/tsigstore"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/xfrclient"
	"github.com/stripedns/stripedns/internal/dns/zoneio"
	"github.com/stripedns/stripedns/internal/kv"
)

const (
	tickInterval = 250 * time.Millisecond
	// minInterval applies to SOA timers of 0, and is the first delay after a failure. That doubles up to RETRY.
	minInterval = time.Second
	// maxRefreshes bounds the zones that are refreshed, or wait for their primary, at once.
	maxRefreshes = 4096
	// statusInterval bounds the writes of a zone that is refreshed often.
	statusInterval = 5 * time.Second
	storeTimeout   = 10 * time.Second
)

// Refresher refreshes the secondary zones. The zero value of its unexported fields is valid.
type Refresher struct {
	Zones       *zoneio.Cluster
	Coordinator *update.Coordinator
	TSIGSecrets *tsigstore.Store
	Logger      *slog.Logger
	// Dial, unless nil, connects to a primary.
	Dial xfrclient.DialFunc

	appliedCount, fullTransferCount, failureCount atomic.Uint64

	// mutex guards the fields below, and those of each followedZone and primaryState.
	mutex sync.Mutex
	// ctx is that of Run, or nil.
	ctx          context.Context
	refreshes    sync.WaitGroup
	runningCount int
	zones        map[catalog.Name]*followedZone
	primaries    map[netip.AddrPort]*primaryState
	// wideningTimes holds the start of the last attempt to widen each narrow zone.
	wideningTimes map[kv.ZoneID]time.Time
}

// followedZone is changed only by its running refresh, apart from isRunning and isNotified.
type followedZone struct {
	id kv.ZoneID
	// status is that of the last attempt, and stored the last that was written.
	status, stored Status
	dueAt          time.Time
	// expiresAt is on the local monotonic clock, and zero while it is unknown.
	expiresAt time.Time
	// isConfirmed says that the last attempt of this refresher succeeded. Nothing else ends an expiry.
	isConfirmed bool
	// retryDelay is 0 unless the last attempt failed.
	retryDelay time.Duration
	// repetitionDelay is 0 unless the last attempt succeeded with confirmation.needsRepetition.
	repetitionDelay time.Duration
	// isNotified says that a NOTIFY has arrived since the last attempt began.
	isRunning, isNotified bool
	// isAnsweringNotify says that a NOTIFY preceded the running attempt.
	isAnsweringNotify bool
}

// Run follows the zones until ctx is done. It refreshes each of them first, since a NOTIFY may have been missed.
func (f *Refresher) Run(ctx context.Context) {
	f.mutex.Lock()
	f.ctx, f.zones = ctx, map[catalog.Name]*followedZone{}
	// A silent primary makes the service move often, so the timeouts of an earlier run still count.
	if f.primaries == nil {
		f.primaries = map[netip.AddrPort]*primaryState{}
	}
	f.mutex.Unlock()
	var previous *catalog.State
	for timeutil.Sleep(ctx, tickInterval) == nil {
		state := f.Zones.Catalog.GetState()
		for _, served := range f.runTick(state, state != previous) {
			storeContext, cancel := context.WithTimeout(ctx, storeTimeout)
			err := f.Zones.Catalog.SetExpired(storeContext, served.ID, !served.IsExpired)
			cancel()
			f.Logger.Warn("the expiry of a secondary zone has changed", "zone", served.Name.String(), "is_expired", !served.IsExpired, "error", err)
		}
		previous = state
	}
	f.mutex.Lock()
	f.ctx, f.zones = nil, nil
	f.mutex.Unlock()
	f.refreshes.Wait()
}

// runTick starts the refreshes that are due, and returns the zones whose IsExpired is wrong.
func (f *Refresher) runTick(state *catalog.State, isNewState bool) (outdated []*catalog.Zone) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if isNewState {
		for served := range state.VisitZones {
			if served.IsSecondary() && f.zones[served.Name] == nil {
				f.zones[served.Name] = &followedZone{}
			}
		}
	}
	now := time.Now()
	for name, followed := range f.zones {
		served := state.FindZone(name)
		if served == nil || !served.IsSecondary() {
			delete(f.zones, name)
			singleton.ReportProgress(f.ctx, name.String(), nil)
			continue
		}
		if followed.isNotified || !now.Before(followed.dueAt) || followed.id != served.ID {
			f.startLocked(name, followed)
		}
		if followed.id == served.ID && !followed.expiresAt.IsZero() && served.IsExpired != now.After(followed.expiresAt) &&
			(!served.IsExpired || followed.isConfirmed) && singleton.IsAssigned(f.ctx, name.String()) {
			outdated = append(outdated, served)
		}
	}
	return outdated
}

// HandleNotify refreshes a zone at once, or again after the running refresh. It does not block.
func (f *Refresher) HandleNotify(name catalog.Name) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if followed := f.zones[name]; followed != nil {
		followed.isNotified = true
		f.startLocked(name, followed)
	}
}

func (f *Refresher) startLocked(name catalog.Name, followed *followedZone) {
	if followed.isRunning || f.runningCount >= maxRefreshes || f.ctx == nil {
		return
	}
	ctx := f.ctx
	if !singleton.IsAssigned(ctx, name.String()) {
		// Another server changes the status. Without an ID, the zone is due as soon as it is assigned again.
		*followed = followedZone{isNotified: followed.isNotified}
		singleton.ReportProgress(ctx, name.String(), nil)
		return
	}
	followed.isRunning, followed.isAnsweringNotify, followed.isNotified = true, followed.isNotified, false
	f.runningCount++
	f.refreshes.Go(func() {
		err := f.refreshZone(ctx, name, followed)
		f.mutex.Lock()
		defer f.mutex.Unlock()
		followed.isRunning = false
		if f.zones[name] == followed {
			singleton.ReportProgress(ctx, name.String(), err)
		}
		if f.runningCount--; followed.isNotified && err == nil {
			f.startLocked(name, followed)
		}
	})
}

// refreshZone makes one attempt, and schedules the next.
func (f *Refresher) refreshZone(ctx context.Context, name catalog.Name, followed *followedZone) error {
	served, startedAt := f.Zones.Catalog.GetState().FindZone(name), f.Zones.Catalog.ReadAgreedTime(ctx)
	if served == nil || !served.IsSecondary() {
		return errNotSecondary
	}
	f.loadStatus(ctx, served, followed)
	var work zoneWork
	defer work.release()
	result, err := f.refreshFromAny(ctx, served, followed.isAnsweringNotify, &work)
	if ctx.Err() != nil || !singleton.IsAssigned(ctx, name.String()) {
		return err
	}
	// A full transfer gives the zone a new ID.
	current := f.findSuccessor(served)
	if current == nil || err != nil && current.ID != served.ID {
		return err // The result says nothing about the zone that a command has imported meanwhile, and runTick refreshes that.
	}
	served = current
	status := Status{RefreshedAt: startedAt.Add(-result.age)}
	// Only a transfer can bring the expiry forward (RFC 7314, section 4).
	if !result.hasNewSerial && !followed.status.IsFromImport && status.RefreshedAt.Before(followed.status.RefreshedAt) {
		status.RefreshedAt = followed.status.RefreshedAt
	}
	if err != nil {
		f.failureCount.Add(1)
		status = Status{RefreshedAt: followed.status.RefreshedAt, Failure: err.Error(), IsFromImport: followed.status.IsFromImport}
		if followed.status.Failure == "" {
			f.Logger.Warn("cannot refresh a secondary zone", "zone", name.String(), "error", err)
		}
	}
	retry := f.recordStatus(ctx, served, followed, status, err == nil)
	f.scheduleRepetition(followed, result.needsRepetition, retry)
	return err
}

// scheduleRepetition brings the next attempt forward while a primary may be ahead. The delay doubles up to retry.
func (f *Refresher) scheduleRepetition(followed *followedZone, needsRepetition bool, retry time.Duration) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	switch {
	case !needsRepetition:
		followed.repetitionDelay = 0
		return
	case followed.isAnsweringNotify:
		followed.repetitionDelay = minInterval
	default:
		followed.repetitionDelay = max(min(cmp.Or(2*followed.repetitionDelay, silentInterval), retry), minInterval)
	}
	if dueAt := time.Now().Add(followed.repetitionDelay); dueAt.Before(followed.dueAt) {
		followed.dueAt = dueAt
	}
}

// findSuccessor returns the served zone that has the name and the primary of earlier, or nil.
func (f *Refresher) findSuccessor(earlier *catalog.Zone) *catalog.Zone {
	current := f.Zones.Catalog.GetState().FindZone(earlier.Name)
	if current == nil || !reflect.DeepEqual(current.GetSettings().Primary, earlier.GetSettings().Primary) {
		return nil
	}
	return current
}

// loadStatus sets the time of expiry before the first attempt, which a silent primary can make long.
func (f *Refresher) loadStatus(ctx context.Context, served *catalog.Zone, followed *followedZone) {
	if followed.id == served.ID && !followed.status.RefreshedAt.IsZero() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	status, err := ReadStatus(ctx, f.Zones, served)
	if followed.stored = status; err == nil && status.RefreshedAt.IsZero() {
		status.RefreshedAt, status.IsFromImport = f.Zones.Catalog.ReadAgreedTime(ctx), true
	}
	f.recordStatus(ctx, served, followed, status, false)
}

// recordStatus derives the timers from status, and stores that if it has changed enough. It returns the SOA record's RETRY.
func (f *Refresher) recordStatus(ctx context.Context, served *catalog.Zone, followed *followedZone, status Status, isConfirmed bool) time.Duration {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	soa, err := f.Zones.ReadSOA(ctx, served)
	refresh, retry, expire := minInterval, minInterval, time.Duration(0)
	if err == nil {
		refresh, retry, expire = soa.GetTimers()
	}
	isStale := status.RefreshedAt.Sub(followed.stored.RefreshedAt).Abs() > getMaxStatusLag(expire) || followed.id != served.ID
	if !status.RefreshedAt.IsZero() && (isStale || status.Failure != followed.stored.Failure || status.IsFromImport != followed.stored.IsFromImport) &&
		writeStatus(ctx, f.Zones, served.ID, status) == nil {
		followed.stored = status
	}
	agreedNow, localNow := f.Zones.Catalog.ReadAgreedTime(ctx), time.Now()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	followed.id, followed.status, followed.isConfirmed = served.ID, status, isConfirmed
	if followed.retryDelay = timeutil.DoubleDelay(followed.retryDelay, minInterval, max(retry, minInterval)); status.Failure == "" {
		followed.retryDelay = 0
	} else if followed.isAnsweringNotify {
		followed.retryDelay = minInterval // The delay of earlier failures says nothing about a primary that has just sent NOTIFY.
	}
	followed.dueAt = time.Now().Add(cmp.Or(followed.retryDelay, max(refresh, minInterval)))
	if err == nil && !status.RefreshedAt.IsZero() {
		followed.expiresAt = localNow.Add(status.GetExpiry(&soa).Sub(agreedNow))
	}
	// A primary that reports little time must not let the zone expire before the next attempt.
	if remaining := time.Until(followed.expiresAt); remaining > 0 && followed.expiresAt.Sub(followed.dueAt) < minInterval {
		followed.dueAt = time.Now().Add(max(remaining/2, minInterval))
	}
	return retry
}

// WriteMetrics implements metrics.Source.
func (f *Refresher) WriteMetrics(out metrics.Writer) {
	counts := map[string]int{"current": 0, "failing": 0, "expired": 0}
	f.mutex.Lock()
	for _, followed := range f.zones {
		switch {
		case !followed.expiresAt.IsZero() && time.Now().After(followed.expiresAt):
			counts["expired"]++
		case followed.status.Failure != "":
			counts["failing"]++
		default:
			counts["current"]++
		}
	}
	f.mutex.Unlock()
	out.WriteGauges("secondary_zones", "Secondary zones that this server follows.", "state", counts)
	out.WriteCounter(
		"secondary_applied_changes_total",
		"Records removed or added by incremental transfers from primaries.",
		f.appliedCount.Load(),
	)
	out.WriteCounter("secondary_full_transfers_total", "Zones replaced by a full transfer from their primary.", f.fullTransferCount.Load())
	out.WriteCounter("secondary_failed_refreshes_total", "Attempts to refresh a secondary zone that failed.", f.failureCount.Load())
}
