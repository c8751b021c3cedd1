package keymanager

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/stripedns/stripedns/internal/base/overload"
	"github.com/stripedns/stripedns/internal/base/singleton"
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/zonekeys"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

const (
	pollInterval = time.Second
	// retryDelay follows a failed pass, unless the scans of the zone are more frequent.
	retryDelay = 5 * time.Second
	// concurrentZoneCount keeps one large zone from delaying the others.
	concurrentZoneCount = 8
)

// Maintainer renews signatures and rolls keys. Two at once are safe, because every write is conditional, but they
// delay each other.
type Maintainer struct {
	Manager
	Coordinator *update.Coordinator
	Logger      *slog.Logger
	// remote is set by Serve.
	remote *remoteServers

	// mutex guards the fields below.
	mutex sync.Mutex
	// notBefore holds for each zone with a running or failed pass when the next may start. It is zero after a successful one.
	notBefore map[kv.ZoneID]time.Time
	// partialScans holds the last scan of each zone whose passes fail because shards are unavailable.
	partialScans map[kv.ZoneID]partialScan
	pacer        *overload.Pacer
}

// Run returns when ctx is done.
func (m *Maintainer) Run(ctx context.Context) {
	m.notBefore, m.partialScans = map[kv.ZoneID]time.Time{}, map[kv.ZoneID]partialScan{}
	var passes errgroup.Group
	passes.SetLimit(concurrentZoneCount)
	for err := ctx.Err(); err == nil; err = m.Zones.Store.Sleep(ctx, pollInterval) {
		state := m.Zones.Catalog.GetState()
		m.forgetUnsignedZones(ctx, state)
		var clockErr error
		for served := range state.VisitZones {
			if served.HasForeignSignatures() && isExpiryScanDue(served, time.Now().Unix()) && m.reserve(served.ID) {
				passes.Go(func() error { m.runExpiryScan(ctx, served); return nil })
			}
			if served.Signing == nil || state.IsStaged(served.Name) {
				continue
			}
			now, err := m.Signers.GetTime(ctx)
			if err != nil {
				if ctx.Err() == nil {
					m.Logger.Warn("cannot maintain the signatures", "error", err)
				}
				clockErr = err
				break
			}
			if isDue := isPassDue(served, now); (isDue || !m.hasSucceeded(served.ID)) && m.reserve(served.ID) {
				passes.Go(func() error { m.release(ctx, served.ID, m.runPass(ctx, served.ID, isDue)); return nil })
			}
		}
		singleton.ReportProgress(ctx, "signing time", clockErr)
	}
	_ = passes.Wait() // No pass returns an error.
}

// hasSucceeded reports whether the last pass of a zone in this Run has ended without an error.
func (m *Maintainer) hasSucceeded(id kv.ZoneID) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	notBefore, hasStarted := m.notBefore[id]
	return hasStarted && notBefore.IsZero()
}

func (m *Maintainer) reserve(id kv.ZoneID) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if time.Now().Before(m.notBefore[id]) {
		return false
	}
	m.notBefore[id] = time.Now().AddDate(1, 0, 0)
	return true
}

func (m *Maintainer) release(ctx context.Context, id kv.ZoneID, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.notBefore[id] = time.Time{}
	if served := m.Zones.Catalog.GetState().FindZoneByID(id); served != nil && err != nil && !errors.Is(err, catalog.ErrConflict) && !errors.Is(err, context.Canceled) {
		delay := retryDelay
		if served.Signing != nil {
			delay = min(delay, getScanInterval(served.Signing))
		}
		m.notBefore[id] = time.Now().Add(delay)
		m.Logger.Warn("cannot maintain the signatures", "zone", served.Name.String(), "error", err)
		reportPass(ctx, id, fmt.Errorf("zone %s: %w", served.Name, err))
		return
	}
	delete(m.partialScans, id)
	reportPass(ctx, id, nil)
}

func reportPass(ctx context.Context, id kv.ZoneID, err error) {
	singleton.ReportProgress(ctx, fmt.Sprint("zone ID ", id), err)
}

// forgetUnsignedZones drops the failures of the zones that state has replaced, deleted or made unsigned.
func (m *Maintainer) forgetUnsignedZones(ctx context.Context, state *catalog.State) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for id := range m.notBefore {
		if served := state.FindZoneByID(id); served == nil || served.Layout.Chain == nil {
			delete(m.notBefore, id)
			reportPass(ctx, id, nil)
		}
	}
}

// findDueStep returns the rollover step that may be taken at now, or nil.
func findDueStep(apex []byte, signing *zonekeys.Signing, now int64) *dnssec.Step {
	if signing.CompletedAt == 0 {
		return nil
	}
	for _, step := range dnssec.ListSteps(signing) {
		if now > step.DueAt && (&dnssec.Keys{Apex: apex, Signing: step.Next, Now: now}).CheckOfflineSignatures() == nil {
			return step
		}
	}
	return nil
}

func getScanInterval(signing *zonekeys.Signing) time.Duration {
	return time.Duration(dnssec.GetScanIntervalSeconds(signing.Policy)) * time.Second
}

func isPassDue(served *catalog.Zone, now int64) bool {
	signing := served.Signing
	return signing.CompletedAt == 0 || time.Duration(now-signing.ScannedAt).Abs()*time.Second >= getScanInterval(signing) ||
		findDueStep(served.Layout.Apex, signing, now) != nil
}

// runPass makes the zone's records match its keys, and then takes the next rollover step if that is due.
// It pauses no update, so that neither a pass nor the crash of its server delays the zone's writers.
// isDue is isPassDue under the cached catalog.
func (m *Maintainer) runPass(ctx context.Context, id kv.ZoneID, isDue bool) error {
	if isDue {
		if unavailable := m.Zones.FindUnavailableShards(ctx); len(unavailable) > 0 {
			return m.runPartialPass(ctx, id, unavailable)
		}
	}
	state, err := m.Zones.Catalog.Refresh(ctx)
	if err != nil || state.FindZoneByID(id) == nil {
		return err
	}
	served := state.FindZoneByID(id)
	keys, err := dnssec.NewKeys(ctx, m.Signers, served.Layout.Apex, served.Signing)
	if err != nil {
		return err
	}
	if !isPassDue(served, keys.Now) {
		// Each import counts as a scan, so no pass may ever be due for a zone that is imported often.
		if next := served.Signing.Clone(); m.tryAddNextZSK(ctx, state, keys, next) {
			if err := m.Zones.Catalog.SetSigning(ctx, id, next); err != nil {
				return err
			}
		}
		// This removes a ZONEMD record that an earlier release has signed, and otherwise writes nothing that is not due.
		return m.renewNames(ctx, id, [][]byte{keys.Apex})
	}
	isNewPolicy := served.Signing.ScannedAt == 0
	if served.Signing.CompletedAt == 0 || isNewPolicy {
		// The publication makes the shards reject what was signed under earlier keys, or with an earlier validity.
		if err := m.Zones.Catalog.Publish(ctx, served.Signing.Version); err != nil {
			return err
		}
	}
	// A failure to renew some values fails the pass, but only after the other values are renewed.
	apexErr := m.renewNames(ctx, id, [][]byte{keys.Apex})
	if apexErr != nil {
		apexErr = fmt.Errorf("sign the apex: %w", apexErr)
	}
	if errors.Is(apexErr, dnssec.ErrCannotSign) {
		return apexErr
	}
	var tasks errgroup.Group
	if served.Signing.ScannedAt != 0 && served.Signing.EarliestExpiry <= keys.Now+dnssec.GetScanIntervalSeconds(served.Signing.Policy) {
		// A shard that returns after a long outage can hold expired proofs that most answers need.
		tasks.Go(func() error { return m.renewMirrored(ctx, served) })
	}
	var soa zone.SOA
	scan, err := m.renewZone(ctx, served, keys, nil)
	if err == nil {
		soa, err = m.Zones.ReadSOA(ctx, served)
	}
	if apexErr != nil || err != nil {
		return cmp.Or(apexErr, err, tasks.Wait())
	}
	next := served.Signing.Clone()
	dnssec.RecordSOATimers(next, &soa, keys.Now)
	step := findDueStep(keys.Apex, next, keys.Now)
	switch {
	case !scan.MatchesKeys():
		if next.CompletedAt != 0 {
			// A recovery has brought back old records, so the waits start again.
			dnssec.SetCompletionTime(next, 0)
		}
		step = nil
	case step != nil:
		// The catalog lowers the TTL only if the step retires a ZSK.
		next = step.Next
		next.MaxTTL = scan.MaxTTL
	case next.CompletedAt == 0:
		tasks.Go(func() error {
			completedAt, err := m.findCompletionTime(ctx, served, keys)
			if err == nil && completedAt != 0 {
				dnssec.SetCompletionTime(next, completedAt)
			}
			return err
		})
	}
	if err := tasks.Wait(); err != nil {
		return err
	}
	next.ScannedAt, next.EarliestExpiry = keys.Now, scan.EarliestExpiry
	if isNewPolicy {
		// A scan can miss a concurrent update, whose validity may be below the new scan interval. Another pass is therefore due at once.
		next.ScannedAt -= dnssec.GetScanIntervalSeconds(next.Policy)
	}
	m.tryAddNextZSK(ctx, state, keys, next)
	if err := m.Zones.Catalog.SetSigning(ctx, id, next); err != nil {
		return err
	}
	if step != nil {
		m.Logger.Info("key rollover", "zone", served.Name.String(), "step", step.Description)
	}
	// The publication makes the front ends discard the signatures that they have cached.
	return m.Zones.Catalog.Publish(ctx, m.Zones.Catalog.GetState().Version)
}

// tryAddNextZSK reports whether it has added a key to next. With too few signers for a new key, the pass still records its
// scan and its step, and a later one tries again.
func (m *Maintainer) tryAddNextZSK(ctx context.Context, state *catalog.State, keys *dnssec.Keys, next *zonekeys.Signing) bool {
	keyCount := len(next.Keys)
	next.KeysStoredAfter = state.Version
	if err := m.addNextZSK(ctx, keys.Apex, next, keys.Now); err != nil && ctx.Err() == nil {
		m.Logger.Warn("cannot create the next ZSK", "zone", zone.FormatName(keys.Apex), "error", err)
	}
	return len(next.Keys) > keyCount
}

// findCompletionTime returns the present time if a serial has every earlier change, and no signature of an inactive key.
// Otherwise it returns 0. Unlike the scan of renewZone, a serial can miss no record, and is what secondaries get.
func (m *Maintainer) findCompletionTime(ctx context.Context, served *catalog.Zone, keys *dnssec.Keys) (int64, error) {
	if err := m.Zones.WaitForSerial(ctx, served); err != nil {
		return 0, err
	}
	scan := keys.NewScan()
	err := m.Zones.TransferZone(ctx, served, func(records []zone.Record) error {
		scan.AddRecords(records)
		return nil
	})
	if err != nil || !scan.MatchesKeys() {
		return 0, err
	}
	return m.Signers.GetTime(ctx)
}
