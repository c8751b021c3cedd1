package secondary

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/tsigstore"
	"github.com/stripedns/stripedns/internal/dns/xfrclient"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zonefile"
	"github.com/stripedns/stripedns/internal/dns/zoneio"
	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// Deltas that arrive while a transaction runs are merged into the next, up to mergedRecordCount.
	mergedRecordCount = 32 << 10
	maxQueuedDeltas   = 4096
	// maxDeltaRecordCount bounds the memory and the locks of one transaction. A larger delta causes a full transfer.
	maxDeltaRecordCount = 256 << 10
	applyTimeout        = 2 * time.Minute
	// wideningRetryInterval is long, because a zone follows no change during a full transfer.
	wideningRetryInterval = 6 * time.Hour
)

// NewServer returns one address of a primary as the target of requests.
func NewServer(ctx context.Context, secrets *tsigstore.Store, primary *catalog.Primary, address netip.AddrPort) (xfrclient.Server, error) {
	secret, err := secrets.FetchSecret(ctx, primary.GetKey())
	return xfrclient.Server{
		Address: address.String(), KeyName: primary.KeyName, Algorithm: primary.Algorithm, Secret: secret,
		TLSName: primary.TLSName, TLSAuthorities: primary.TLSAuthorities,
	}, err
}

func (f *Refresher) newServer(ctx context.Context, served *catalog.Zone, address netip.AddrPort) (xfrclient.Server, error) {
	server, err := NewServer(ctx, f.TSIGSecrets, served.GetSettings().Primary, address)
	server.Dial = f.Dial
	return server, err
}

// errLowerSerial fails a refresh until the zone has expired. Then the primary's copy replaces the zone, as in BIND and Knot.
var errLowerSerial = errors.New("the primary has a lower serial")

// bogusSerialError means that the changes up to serial do not validate.
type bogusSerialError struct {
	error
	serial uint32
}

func (e *bogusSerialError) Unwrap() error { return e.error }

// confirmation is the result of a successful refresh.
type confirmation struct {
	// age is the part of the EXPIRE time that the primary has used, if it is a secondary itself (RFC 7314).
	age          time.Duration
	hasNewSerial bool
	// needsRepetition says that another primary may have a newer serial, because it has failed or was not asked.
	needsRepetition bool
}

// refreshFrom brings the zone to the serial of one primary.
func (f *Refresher) refreshFrom(ctx context.Context, served *catalog.Zone, server xfrclient.Server) (confirmation, error) {
	result := confirmation{hasNewSerial: true}
	var state xfrclient.ZoneState
	soa, err := f.Zones.ReadSOA(ctx, served)
	if err == nil {
		state, err = f.transferChanges(ctx, served.ID, soa.ToRecord(served.Layout.Apex, 0), server)
		result.hasNewSerial = state.Serial != soa.GetSerial(0)
	}
	// A later serial may have corrected the signatures, and every incremental transfer would start with the bogus one.
	bogus, isBogus := errors.AsType[*bogusSerialError](err)
	if errors.Is(err, xfrclient.ErrNotIncremental) || errors.Is(err, zone.ErrDeltaMismatch) || errors.Is(err, kv.ErrMayBeLost) ||
		errors.Is(err, zone.ErrCorruptStripe) || errors.Is(err, errLowerSerial) && served.IsExpired ||
		isBogus && bogus.serial != state.Serial {
		err = f.transferZone(ctx, served, server, err)
	} else if err == nil && f.tryStartWidening(served.ID) {
		// The zone is current, so a failure must not let it expire.
		if transferErr := f.transferZone(ctx, served, server, zoneio.ErrNarrowZone); transferErr != nil {
			f.Logger.Warn("cannot spread a secondary zone over all shards", "zone", served.Name.String(), "error", transferErr)
		}
	}
	if current := f.findSuccessor(served); err == nil && current != nil && state.TimeToExpiry != nil {
		// The option refers to the EXPIRE field of the transferred serial.
		if soa, err = f.Zones.ReadSOA(ctx, current); err == nil {
			_, _, expire := soa.GetTimers()
			result.age = max(expire-*state.TimeToExpiry, 0)
		}
	}
	return result, err
}

// tryStartWidening reports whether the zone is due for a full transfer into all shards, and if so postpones the next one.
func (f *Refresher) tryStartWidening(id kv.ZoneID) bool {
	if !f.Zones.Catalog.GetState().NeedsWidening(id) {
		return false
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if time.Since(f.wideningTimes[id]) < wideningRetryInterval {
		return false
	}
	if f.wideningTimes == nil {
		f.wideningTimes = map[kv.ZoneID]time.Time{}
	}
	f.wideningTimes[id] = time.Now()
	return true
}

func (f *Refresher) transferZone(ctx context.Context, served *catalog.Zone, server xfrclient.Server, reason error) error {
	f.Logger.Info("transferring the whole zone", "zone", served.Name.String(), "primary", server.Address, "reason", reason)
	source := func(ctx context.Context, options zonefile.Options) (*zonefile.Zone, error) {
		options.OnOutOfZone = func([]byte) {}
		content, err := zoneio.FromPrimary(server)(ctx, options)
		if err != nil || served.IsExpired {
			return content, err
		}
		if err := f.checkSerial(ctx, served, content.SOA.GetSerial(0)); err != nil {
			return nil, errors.Join(err, content.Close())
		}
		return content, nil
	}
	_, err := f.Zones.Import(ctx, source, zoneio.Options{Origin: served.Layout.Apex, Replace: true, RefreshedID: served.ID})
	if err == nil {
		f.fullTransferCount.Add(1)
	}
	return err
}

// checkSerial fails if a full transfer with serial would take the frozen zone back. The connection of that transfer may
// have reached another server than the one that announced a newer serial.
func (f *Refresher) checkSerial(ctx context.Context, served *catalog.Zone, serial uint32) error {
	soa, err := f.Zones.ReadSOA(ctx, served)
	switch {
	case errors.Is(err, kv.ErrMayBeLost) || errors.Is(err, zone.ErrCorruptStripe):
		return nil // The transfer repairs the zone.
	case err != nil:
		return err
	default:
		return checkNotLower(serial, soa.GetSerial(0))
	}
}

func checkNotLower(serial, servedSerial uint32) error {
	if serial != servedSerial && !zone.IsSerialNewer(serial, servedSerial) {
		return fmt.Errorf("%w: %d is lower than %d", errLowerSerial, serial, servedSerial)
	}
	return nil
}

// transferChanges receives deltas while it applies the earlier ones.
func (f *Refresher) transferChanges(ctx context.Context, id kv.ZoneID, soa zone.Record, server xfrclient.Server) (xfrclient.ZoneState, error) {
	var state xfrclient.ZoneState
	group, receiveContext := errgroup.WithContext(ctx)
	deltas, queued := make(chan *xfrclient.Delta, maxQueuedDeltas), semaphore.NewWeighted(2*maxDeltaRecordCount)
	group.Go(func() (err error) {
		defer close(deltas)
		state, err = server.TransferChanges(receiveContext, &soa, maxDeltaRecordCount, func(delta *xfrclient.Delta) error {
			if err := queued.Acquire(receiveContext, int64(delta.Len())); err != nil {
				return err
			}
			select {
			case deltas <- delta:
				return nil
			case <-receiveContext.Done():
				return receiveContext.Err()
			}
		})
		if err != nil {
			return err
		}
		return checkNotLower(state.Serial, soa.GetSerial())
	})
	group.Go(func() error {
		store := parallelStore{f.Zones.Store, f.Zones.Catalog.GetState().ShardCount}
		writer := &applier{Store: store, Catalog: f.Zones.Catalog, Commit: f.Coordinator.Commit, Verify: f.Zones.VerifyChanges}
		for first := range deltas {
			merged, recordCount := []*xfrclient.Delta{first}, first.Len()
			for len(deltas) > 0 && recordCount < mergedRecordCount {
				merged = append(merged, <-deltas)
				recordCount += merged[len(merged)-1].Len()
			}
			applyContext, cancel := context.WithTimeout(ctx, applyTimeout)
			err := writer.applyDeltas(applyContext, id, merged)
			if cancel(); errors.Is(err, dnssec.ErrBogus) {
				return &bogusSerialError{err, merged[len(merged)-1].Added[0].GetSerial()}
			} else if err != nil {
				return err
			}
			queued.Release(int64(recordCount))
			f.appliedCount.Add(uint64(recordCount - 2*len(merged)))
		}
		return nil
	})
	err := group.Wait()
	return state, err
}
