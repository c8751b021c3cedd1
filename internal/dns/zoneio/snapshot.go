package zoneio

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/stripedns/stripedns/internal/base/overload"
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/changelog"
	"github.com/stripedns/stripedns/internal/dns/childcount"
	"github.com/stripedns/stripedns/internal/dns/mirror"
	"github.com/stripedns/stripedns/internal/dns/nsec"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/transaction"
)

const sharedScanCount = 16

// maxPinCount bounds the times that the scan of one serial pins the shards.
const maxPinCount = 8

// valueScanDuration is the time in which a source reads one value. It gives a paced scan at least 100,000 values a second.
const valueScanDuration = 500 * time.Nanosecond

// sharedScans bounds the scans that the exports of this process run beside the one that each has to itself. A scan holds
// a page in memory, and its requests compete with lookups, so their total must not grow with the number of exports.
var sharedScans = semaphore.NewWeighted(sharedScanCount)

// While no shard of a zone has had more than maxSmallShardBytes, its export also takes smallScans. Their pages need little memory, so
// many can run, and the duration of a small export depends neither on the number of shards nor on the slow clients of large ones.
const smallScanCount, maxSmallShardBytes = 64, 4 << 10

var smallScans = semaphore.NewWeighted(smallScanCount)

// shardProgress says how much of a shard the visitors have received.
type shardProgress struct {
	isComplete bool
	// lastKey is valid if byteCount is not 0.
	lastKey   kv.Key
	byteCount int
}

func (p *shardProgress) includes(key kv.Key) bool {
	return p.isComplete || p.byteCount > 0 && key.Compare(p.lastKey) <= 0
}

// snapshot is a zone as its pinned shards hold it.
type snapshot struct {
	cluster *Cluster
	entry   *catalog.Zone
	pin     kv.PinID
	// isShared says that other exports use pin too.
	isShared bool
	// items, unless nil, holds the pinned values of every shard. The zone was still served after they were read.
	items []kv.Item
	// earlierSOA is the SOA record before the pins, or zero.
	earlierSOA zone.SOA
	// isUnaligned says that the pins show different instants, and that no view corrects this.
	isUnaligned bool
	// includesCopies makes a scan yield pages, mirrors and emptied counters as well as stripes. It requires ignoresLocks.
	includesCopies bool
	// view, unless nil, turns pins of different instants into the content of a serial.
	view *changelog.View
}

type snapshotFunc func(ctx context.Context, apex []byte) (*snapshot, error)

// stripeVisitor receives stripes and owning leaves, which are valid only during the call. Without a view, a key may be zero.
type stripeVisitor func(items []kv.Item) error

// takeSnapshot shows the zone at one instant, for which it pauses the updates.
func (c *Cluster) takeSnapshot(ctx context.Context, apex []byte) (s *snapshot, err error) {
	s = &snapshot{cluster: c}
	earlier := c.Catalog.GetState().FindZone(catalog.Name(apex))
	if shared := c.takeShared(earlier); shared != nil {
		return shared, nil
	}
	if c.partial != nil && earlier != nil {
		return &snapshot{cluster: c, entry: earlier, pin: c.partial.pin, isShared: true}, nil
	}
	if earlier != nil {
		s.earlierSOA, _ = c.ReadSOA(ctx, earlier) // Without it, findSOA searches the snapshot.
	}
	if s.entry, s.pin, err = c.Catalog.PinZone(ctx, catalog.Name(apex)); err == nil && earlier != nil && earlier.ID != s.entry.ID {
		s.earlierSOA = zone.SOA{}
	}
	return s, err
}

// takeSerialSnapshot shows the content of the zone's latest serial, and pauses nothing.
func (c *Cluster) takeSerialSnapshot(ctx context.Context, apex []byte) (s *snapshot, err error) {
	s = &snapshot{cluster: c, entry: c.Catalog.GetState().FindZone(catalog.Name(apex))}
	if s.entry == nil {
		return nil, fmt.Errorf("zone %s %w", catalog.Name(apex), catalog.ErrNotFound)
	}
	pin := func() (err error) {
		s.pin, err = c.Catalog.PinShards(ctx)
		return err
	}
	if c.early != nil {
		s.view, err = c.early.openView(ctx, c.GetLog(), s.entry, pin)
	} else {
		s.view, err = c.GetLog().OpenView(ctx, s.entry, pin)
	}
	if err != nil && s.pin != 0 {
		c.Scanner.ReleasePin(ctx, s.pin)
	}
	return s, c.explainMissingApex(ctx, s.entry.ID, err)
}

// takeUnalignedSnapshot pins each shard at its own instant, and pauses nothing.
func (c *Cluster) takeUnalignedSnapshot(ctx context.Context, apex []byte) (s *snapshot, err error) {
	s = &snapshot{cluster: c, entry: c.Catalog.GetState().FindZone(catalog.Name(apex)), isUnaligned: true}
	if s.entry == nil {
		return nil, fmt.Errorf("zone %s %w", catalog.Name(apex), catalog.ErrNotFound)
	}
	if s.pin, err = c.Catalog.PinShards(ctx); err != nil {
		c.Scanner.ReleasePin(ctx, s.pin)
	}
	return s, err
}

// checkServed proves that no server has purged the zone's data so far.
func (s *snapshot) checkServed(ctx context.Context) error {
	if s.items != nil || s.cluster.partial.skips(kv.CatalogShard) {
		return nil
	}
	state, err := s.cluster.Catalog.Refresh(ctx)
	if err == nil && state.FindZoneByID(s.entry.ID) == nil {
		return errNotServed
	}
	return err
}

var errNotServed = fmt.Errorf("the zone was replaced or deleted meanwhile: %w", catalog.ErrConflict)

// explainMissingApex returns errNotServed in place of zone.ErrCorruptStripe if the zone id is dead, because servers then purge its stripes.
func (c *Cluster) explainMissingApex(ctx context.Context, id kv.ZoneID, err error) error {
	if errors.Is(err, zone.ErrCorruptStripe) && id != 0 {
		if state, refreshErr := c.Catalog.Refresh(ctx); refreshErr == nil && state.IsZoneDead(id) {
			return errNotServed
		}
	}
	return err
}

var errScanStopped = errors.New("scan stopped")

// findSOA searches the snapshot only if the record has changed while the shards were pinned.
func (s *snapshot) findSOA(ctx context.Context) (zone.Record, error) {
	if s.view != nil {
		return s.view.SOA, nil
	}
	apex := s.entry.Layout.Apex
	state := s.cluster.Catalog.GetState()
	if s.cluster.partial != nil {
		return s.readPartialSOA(ctx, state)
	}
	if s.items == nil {
		soa, err := s.cluster.ReadSOA(ctx, s.entry)
		if err == nil && (bytes.Equal(soa.Data, s.earlierSOA.Data) || s.ignoresLocks()) {
			return soa.ToRecord(apex, time.Now().Unix()), nil
		}
	}
	if err := s.checkServed(ctx); err != nil {
		return zone.Record{}, err
	}
	var soa zone.SOA
	err := s.scanStripes(ctx, func() stripeVisitor {
		return func(items []kv.Item) (err error) {
			for _, item := range items {
				if zone.IsApexStripe(item.Value) {
					soa, err = zone.ExtractSOA(item.Value, apex)
					return cmp.Or(err, errScanStopped)
				}
			}
			return nil
		}
	})
	if errors.Is(err, errScanStopped) {
		return soa.ToRecord(apex, time.Now().Unix()), nil
	}
	return zone.Record{}, cmp.Or(err, errors.New("the snapshot has no apex stripe"))
}

// readPartialSOA estimates the serial if the apex cannot be read.
func (s *snapshot) readPartialSOA(ctx context.Context, state *catalog.State) (zone.Record, error) {
	apex, partial := s.entry.Layout.Apex, s.cluster.partial
	if !partial.skips(state.MakeKey(s.entry.ID, apex).Shard(state.ShardCount)) {
		if soa, err := s.cluster.ReadSOA(ctx, s.entry); err == nil {
			return soa.ToRecord(apex, time.Now().Unix()), nil
		}
	}
	soa, err := s.cluster.GetLog().EstimateSOA(ctx, s.entry, partial.resolver != nil || s.entry.SOA == nil)
	if soa == nil {
		return zone.Record{}, cmp.Or(err, errors.New("no available shard has the SOA record"))
	}
	return soa.ToRecord(apex, time.Now().Unix()), nil
}

// ignoresLocks reports whether the value of a locked stripe is independent of the pinned status records.
func (s *snapshot) ignoresLocks() bool {
	return s.view != nil || s.isUnaligned || s.cluster.partial != nil
}

// scanStripes gives each stripe to one of several visitors, which run concurrently. Stripes that are
// intents come last, because their status records may be in any shard.
func (s *snapshot) scanStripes(ctx context.Context, newVisitor func() stripeVisitor) error {
	return s.continueScan(ctx, s.newProgress(), newVisitor)
}

// newProgress returns a slice that is indexed by kv.ShardID.
func (s *snapshot) newProgress() []shardProgress {
	return make([]shardProgress, s.cluster.Catalog.GetState().ShardCount+1)
}

// continueScan is scanStripes for what progress does not include.
func (s *snapshot) continueScan(ctx context.Context, progress []shardProgress, newVisitor func() stripeVisitor) error {
	var intents intentCollector
	pacer := &overload.Pacer{GetLateness: s.cluster.GetLateness}
	group, groupContext := errgroup.WithContext(ctx)
	var lastShard atomic.Int64
	var hasSmallShard, hasLargeShard atomic.Bool
	shardCount := int64(len(progress) - 1)
	if s.items != nil {
		shardCount = 1
	}
	scanShards := func(mayScan func() bool) error {
		for mayScan() {
			shard := lastShard.Add(1)
			if shard > shardCount {
				break
			}
			if err := s.scanShard(groupContext, kv.ShardID(shard), &progress[shard], pacer, &intents, newVisitor()); err != nil {
				return err
			}
			if progress[shard].byteCount > maxSmallShardBytes {
				hasLargeShard.Store(true)
			} else {
				hasSmallShard.Store(true)
			}
		}
		return nil
	}
	startScans := func(permits *semaphore.Weighted, mayScan func() bool) {
		for count := shardCount - lastShard.Load() - 1; count > 0 && mayScan() && permits.TryAcquire(1); count-- {
			group.Go(func() error {
				defer permits.Release(1)
				return scanShards(mayScan)
			})
		}
	}
	group.Go(func() error {
		return scanShards(func() bool {
			startScans(sharedScans, func() bool { return true })
			startScans(smallScans, func() bool { return hasSmallShard.Load() && !hasLargeShard.Load() })
			return true
		})
	})
	if err := group.Wait(); err != nil || s.ignoresLocks() {
		return err
	}
	values, err := intents.transactions.ListStripes(ctx, s.cluster.Scanner, s.pin, s.cluster.Catalog.GetState().ShardCount)
	if err != nil {
		return err
	}
	items := make([]kv.Item, len(values))
	for index, value := range values {
		items[index].Value = value
	}
	return newVisitor()(items)
}

func (s *snapshot) scanShard(
	ctx context.Context, shard kv.ShardID, progress *shardProgress, pacer *overload.Pacer, intents *intentCollector, visit stripeVisitor,
) error {
	if err := ctx.Err(); err != nil || progress.isComplete || s.cluster.partial.skips(shard) {
		return err
	}
	var stripes []kv.Item
	visitItems := func(items []kv.Item) (err error) {
		if err := pacer.WaitForStep(ctx, time.Duration(len(items))*valueScanDuration); err != nil {
			return err
		}
		stripes = stripes[:0]
		advanced := *progress
		for _, item := range items {
			if s.items == nil && progress.includes(item.Key) {
				continue
			}
			advanced.lastKey, advanced.byteCount = item.Key, advanced.byteCount+len(item.Key)+len(item.Value)
			switch {
			case !transaction.IsIntent(item.Value):
			case s.view != nil:
				item.Value, err = transaction.ReadJournaledValue(ctx, s.cluster.Store, item.Key, item.Value)
			case s.cluster.partial != nil && s.cluster.partial.resolver != nil:
				item.Value, err = s.cluster.partial.resolver.ReadSurvivingValue(ctx, item.Key, item.Value)
			case s.ignoresLocks():
				item.Value, err = transaction.GetOldValue(item.Value)
			}
			if zone.HoldsRecords(item.Value) || s.includesCopies && (nsec.IsPage(item.Value) || mirror.IsMirror(item.Value) || childcount.IsEmptied(item.Value)) {
				stripes = append(stripes, item)
			} else if !s.ignoresLocks() && !nsec.IsPage(item.Value) && !mirror.IsMirror(item.Value) {
				err = intents.add(item)
			}
			if err != nil {
				return err
			}
		}
		if err = visit(stripes); err == nil {
			*progress = advanced
		}
		return err
	}
	if s.items != nil {
		return visitItems(s.items)
	}
	err := s.cluster.Scanner.ScanPinned(ctx, shard, s.pin, s.entry.ID, visitItems)
	progress.isComplete = err == nil
	return err
}

// scanSerial is scanStripes for a snapshot with a view. Members lose their pins when they restart, so after a
// scan has found no quorum it pins the shards again, and continues with the same serial.
func (s *snapshot) scanSerial(ctx context.Context, newVisitor func() stripeVisitor) error {
	progress := s.newProgress()
	isScanned := func(key kv.Key) bool { return progress[key.Shard(len(progress)-1)].includes(key) }
	for pinCount := 1; ; pinCount++ {
		err := s.continueScan(ctx, progress, newVisitor)
		if !errors.Is(err, kv.ErrNoQuorum) || ctx.Err() != nil || pinCount == maxPinCount {
			return err
		}
		s.cluster.Scanner.ReleasePin(ctx, s.pin)
		var pinErr error
		if s.pin, pinErr = s.cluster.Catalog.PinShards(ctx); pinErr == nil {
			pinErr = s.cluster.GetLog().ExtendView(ctx, s.entry, s.view, isScanned)
		}
		if pinErr != nil {
			return fmt.Errorf("%w; pin the shards again: %s", err, pinErr.Error())
		}
	}
}

// intentCollector gathers the intents and status records of concurrent scans.
type intentCollector struct {
	mutex        sync.Mutex
	transactions transaction.Snapshot
}

func (c *intentCollector) add(item kv.Item) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.transactions.Add(item)
}
