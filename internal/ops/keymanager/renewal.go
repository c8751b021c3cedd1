package keymanager

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/stripedns/stripedns/internal/base/overload"
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/mirror"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// maxDueCount bounds the memory of a pass. If more names or keys are due, another pass follows.
	maxDueCount = 1 << 20
	// A renewal of names is one round of writes, and a transaction for the values that were locked.
	namesPerRenewal        = 64
	concurrentRenewalCount = 16
	renewalTimeout         = 30 * time.Second
	// After maxFailureCount consecutive failures, a range of names waits for the next pass, so that the cause is reported.
	maxFailureCount = 3
	// A renewal of a value is one read and one write. valueTimeout applies while shards are unavailable, when a lock can last.
	concurrentValueCount = 32
	valueTimeout         = 5 * time.Second
	// signingDuration is the time for one signature. It gives a paced renewal at least 1,000 names a second.
	signingDuration = 50 * time.Microsecond
)

var errRepeatedFailure = errors.New("consecutive renewals failed")

// dueSignatures lists where a scan has found signatures to renew.
type dueSignatures struct {
	// names are renewed in their stripes, pages and mirrors at once, which needs all of those shards.
	names [][]byte
	// keys are renewed one value at a time.
	keys []kv.Key
}

func (d *dueSignatures) isTruncated() bool { return max(len(d.names), len(d.keys)) >= maxDueCount }

// scanZone lists the records of stripes and owning leaves by name if no shard is unavailable, and every other value by key.
func (m *Maintainer) scanZone(
	ctx context.Context, served *catalog.Zone, keys *dnssec.Keys, unavailable []kv.ShardID,
) (scan *dnssec.Scan, due *dueSignatures, err error) {
	scan, due = keys.NewScan(), new(dueSignatures)
	var decoder zone.Decoder
	err = m.Zones.ScanValues(ctx, served, unavailable, func(items []kv.Item) error {
		for _, item := range items {
			decoder.Reset()
			records, err := mirror.ListRecords(&decoder, item.Value, &served.Layout)
			if err != nil {
				return fmt.Errorf("key %s: %w", item.Key, err)
			}
			switch names := scan.AddRecords(records); {
			case len(names) == 0 || due.isTruncated():
			case len(unavailable) > 0 || !zone.HoldsRecords(item.Value):
				due.keys = append(due.keys, item.Key)
			default:
				for _, name := range names {
					if served.Layout.IsCopiedEntry(item.Value, name) {
						due.keys = append(due.keys, item.Key)
					} else {
						due.names = append(due.names, bytes.Clone(name))
					}
				}
			}
		}
		return nil
	})
	return scan, due, err
}

// renewDue renews the names first. That leaves nothing to do for the keys, unless their shard was unavailable earlier.
func (m *Maintainer) renewDue(ctx context.Context, served *catalog.Zone, due *dueSignatures, now int64) error {
	// Pacing delays a renewal by at most one scan interval.
	pacingEnd := time.Now().Add(time.Duration(served.Signing.ScannedAt-now)*time.Second + 2*getScanInterval(served.Signing))
	pacer := &overload.Pacer{GetLateness: func() time.Duration {
		if m.Zones.GetLateness == nil || time.Now().After(pacingEnd) {
			return 0
		}
		return m.Zones.GetLateness()
	}}
	var renewals errgroup.Group
	for _, part := range divideNames(due.names, served.Layout.Apex) {
		renewals.Go(func() error { return m.renewNames(ctx, served.ID, pacer, part) })
	}
	err := renewals.Wait()
	if errors.Is(err, errRepeatedFailure) {
		return err
	}
	return cmp.Or(err, m.renewValues(ctx, due.keys, renewalTimeout))
}

// runRenewal repeats renew, which reads its values first, while its writes time out. A failed pass would move the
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

// renewNames continues after a failed batch, and returns the last error.
func (m *Maintainer) renewNames(ctx context.Context, id kv.ZoneID, pacer *overload.Pacer, names [][]byte) (lastErr error) {
	failureCount := 0
	for batch := range slices.Chunk(names, namesPerRenewal) {
		if err := pacer.WaitForStep(ctx, time.Duration(len(batch))*signingDuration); err != nil {
			return err
		}
		err := m.runRenewal(ctx, renewalTimeout, func(ctx context.Context) error { return m.Coordinator.RenewSignatures(ctx, id, batch) })
		if err == nil {
			failureCount = 0
		} else if lastErr, failureCount = err, failureCount+1; failureCount == maxFailureCount {
			return fmt.Errorf("%w: %w", errRepeatedFailure, err)
		}
	}
	return lastErr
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
		_, due, err := m.scanZone(ctx, served, keys, unavailable)
		if err != nil {
			return err
		}
		if !due.isTruncated() {
			// A value that cannot be renewed now waits for the next scan, and stays valid for several more.
			m.mutex.Lock()
			m.partialScans[id] = partialScan{keys.Now, unavailable}
			m.mutex.Unlock()
		}
		if err := m.renewValues(ctx, due.keys, valueTimeout); err != nil {
			return err
		}
	}
	return fmt.Errorf("renewed the signatures only outside %d unavailable shards, among them shard %d: %w",
		len(unavailable), unavailable[0], kv.ErrNoQuorum)
}

// divideNames sorts names canonically, which for the owners of NSEC3 records is the order of the chain too, and
// returns one range for each concurrent renewal. Neighbours in that order share pages and stripes. In any other
// order each page is written several times.
func divideNames(names [][]byte, apex []byte) [][][]byte {
	var canonical zone.Chain
	var first, second []byte
	slices.SortFunc(names, func(a, b []byte) int {
		first, second = canonical.AppendKey(first[:0], a, apex), canonical.AppendKey(second[:0], b, apex)
		return bytes.Compare(first, second)
	})
	return slices.Collect(slices.Chunk(names, max(len(names)/concurrentRenewalCount+1, namesPerRenewal)))
}
