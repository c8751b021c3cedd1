package keymanager

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// A renewal of names is one round of writes, and a transaction for the values that were locked.
	namesPerRenewal = 64
	renewalTimeout  = 30 * time.Second
	// After maxFailureCount consecutive failures, the rest of a shard waits for the next pass, so that the cause is reported.
	maxFailureCount = 3
	// A renewal of a value is one read and one write. valueTimeout applies while shards are unavailable, when a lock can last.
	concurrentValueCount = 32
	valueTimeout         = 5 * time.Second
)

func getRenewalTimeout(isPartial bool) time.Duration {
	if isPartial {
		return valueTimeout
	}
	return renewalTimeout
}

// runRenewal repeats renew, which must be idempotent, while its writes time out. A failed pass would move the
// Maintainer to another server, and so abort the renewals in progress.
func (m *Maintainer) runRenewal(ctx context.Context, timeout time.Duration, renew func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		if err := renew(ctx); !errors.Is(err, kv.ErrUnknownOutcome) || m.Zones.Store.Sleep(ctx, pollInterval/10) != nil {
			return err
		}
	}
}

// renewNames renews names in their stripes, pages and mirrors at once, which needs all of those shards.
func (m *Maintainer) renewNames(ctx context.Context, id kv.ZoneID, names [][]byte) error {
	for batch := range slices.Chunk(names, namesPerRenewal) {
		if err := m.runRenewal(ctx, renewalTimeout, func(ctx context.Context) error { return m.Coordinator.RenewSignatures(ctx, id, batch) }); err != nil {
			return err
		}
	}
	return nil
}

// renewValues continues after a failure, since a value can stay locked by a transaction whose status is unavailable.
func (m *Maintainer) renewValues(ctx context.Context, keys []kv.Key, timeout time.Duration) error {
	var renewals errgroup.Group
	renewals.SetLimit(concurrentValueCount)
	for index := 0; index < len(keys) && ctx.Err() == nil; index++ {
		renewals.Go(func() error {
			if err := m.runRenewal(ctx, timeout, func(ctx context.Context) error { return m.Coordinator.RenewValue(ctx, keys[index]) }); err != nil {
				return fmt.Errorf("renew the signatures at key %s: %w", keys[index], err)
			}
			return nil
		})
	}
	return cmp.Or(renewals.Wait(), ctx.Err())
}

func (m *Maintainer) renewMirrored(ctx context.Context, served *catalog.Zone) error {
	keys, err := m.Coordinator.ListMirroredKeys(ctx, served)
	if err != nil {
		return err
	}
	return m.renewValues(ctx, keys, renewalTimeout)
}

// partialScan is a finished scan of the shards other than unavailable.
type partialScan struct {
	// startedAt is in Unix seconds.
	startedAt   int64
	unavailable []kv.ShardID
}

// runPartialPass renews the signatures in the available shards, which needs no change of the catalog. It takes no
// rollover step and always fails, so that the zone stays due and the status names the cause.
func (m *Maintainer) runPartialPass(ctx context.Context, id kv.ZoneID, unavailable []kv.ShardID) error {
	served := m.Zones.Catalog.GetState().FindZoneByID(id)
	if served == nil {
		return nil
	}
	keys, err := dnssec.NewKeys(ctx, m.Signers, served.Layout.Apex, served.Signing)
	if err != nil {
		return err
	}
	m.mutex.Lock()
	last := m.partialScans[id]
	m.mutex.Unlock()
	hasReturned := slices.ContainsFunc(last.unavailable, func(shard kv.ShardID) bool { return !slices.Contains(unavailable, shard) })
	if hasReturned || time.Duration(keys.Now-last.startedAt).Abs()*time.Second >= getScanInterval(served.Signing) {
		scan, err := m.renewZone(ctx, served, keys, unavailable)
		if scan != nil {
			// A value that cannot be renewed now waits for the next scan, and stays valid for several more.
			m.mutex.Lock()
			m.partialScans[id] = partialScan{keys.Now, unavailable}
			m.mutex.Unlock()
		}
		if err != nil {
			return err
		}
	}
	return fmt.Errorf("renewed the signatures only outside %d unavailable shards, among them shard %d: %w",
		len(unavailable), unavailable[0], kv.ErrNoQuorum)
}
