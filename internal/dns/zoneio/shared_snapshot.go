package zoneio

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

// maxSmallZoneSize is the size up to which the requests of a scan cost more than its data.
const maxSmallZoneSize = 64 << 10

// sharedSnapshot is one pin for the exports of several zones.
type sharedSnapshot struct {
	pin kv.PinID
	// mutex guards zones, which holds those that have not used the pin yet, and their fields.
	mutex sync.Mutex
	zones map[kv.ZoneID]*sharedZone
}

type sharedZone struct {
	earlierSOA zone.SOA
	// items holds the pinned values of all shards, unless size exceeds maxSmallZoneSize.
	items []kv.Item
	size  int
}

// ShareSnapshot returns a Cluster whose first export of each of zones shows the instant of this call. Taking
// a snapshot costs far more than scanning a small zone. If it fails, each export takes its own, and
// reports the cause. zones is sorted by ID. The caller calls release after the exports.
func (c *Cluster) ShareSnapshot(ctx context.Context, zones []*catalog.Zone) (sharing *Cluster, release func()) {
	if len(zones) < 2 || c.partial != nil {
		return c, func() {}
	}
	shared := &sharedSnapshot{zones: map[kv.ZoneID]*sharedZone{}}
	ids, keys := make([]kv.ZoneID, len(zones)), make([]kv.Key, len(zones))
	for index, served := range zones {
		ids[index], keys[index] = served.ID, c.Catalog.GetState().MakeKey(served.ID, served.Layout.Apex)
	}
	results, err := c.Store.Read(ctx, keys...)
	if err == nil {
		shared.pin, err = c.Catalog.PinZones(ctx, ids)
	}
	if err != nil {
		return c, func() {}
	}
	for index, served := range zones {
		// A locked stripe gives none, and findSOA then searches the snapshot.
		soa, _ := zone.ExtractSOA(results[index].Value, served.Layout.Apex)
		shared.zones[served.ID] = &sharedZone{earlierSOA: soa}
	}
	c.readSmallZones(ctx, shared, ids)
	sharing = new(*c)
	sharing.shared = shared
	return sharing, func() { c.Scanner.ReleasePin(ctx, shared.pin) }
}

// readSmallZones fills the items of shared.zones. A zone for which that fails is scanned by its export.
func (c *Cluster) readSmallZones(ctx context.Context, shared *sharedSnapshot, ids []kv.ZoneID) {
	var scans errgroup.Group
	scans.SetLimit(sharedScanCount)
	for index := range c.Catalog.GetState().ShardCount {
		scans.Go(func() error { return shared.scanShard(ctx, c.Scanner, kv.ShardID(index+1), ids) })
	}
	err := scans.Wait()
	// No server has purged a zone that is still served.
	state, refreshErr := c.Catalog.Refresh(ctx)
	for id, current := range shared.zones {
		if err != nil || refreshErr != nil || current.size > maxSmallZoneSize || state.FindZoneByID(id) == nil {
			current.items = nil
		}
	}
}

// scanShard reads many zones with each page, and skips the rest of a zone that turns out to be large.
func (s *sharedSnapshot) scanShard(ctx context.Context, scanner kv.Scanner, shard kv.ShardID, ids []kv.ZoneID) error {
	for len(ids) > 0 {
		count, _ := slices.BinarySearch(ids, ids[0]+kv.MaxScannedZones)
		last := ids[count-1]
		err := scanner.ScanPinnedZones(ctx, shard, s.pin, ids[0], last, func(items []kv.Item) error {
			if s.addItems(items) {
				return nil
			}
			last = items[len(items)-1].Key.Zone()
			return errScanStopped
		})
		if err != nil && !errors.Is(err, errScanStopped) {
			return err
		}
		count, _ = slices.BinarySearch(ids, last+1)
		ids = ids[count:]
	}
	return nil
}

// addItems returns false if the zone of the last item is large, or is not shared.
func (s *sharedSnapshot) addItems(items []kv.Item) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isSmall := true
	for _, item := range items {
		current := s.zones[item.Key.Zone()]
		if current != nil {
			current.size += kv.KeySize + len(item.Value)
		}
		if isSmall = current != nil && current.size <= maxSmallZoneSize; isSmall {
			current.items = append(current.items, kv.Item{Key: item.Key, Value: bytes.Clone(item.Value)})
		}
	}
	return isSmall
}

// takeShared returns nil unless served can still use the shared snapshot.
func (c *Cluster) takeShared(served *catalog.Zone) *snapshot {
	if c.shared == nil || served == nil {
		return nil
	}
	c.shared.mutex.Lock()
	defer c.shared.mutex.Unlock()
	current := c.shared.zones[served.ID]
	if delete(c.shared.zones, served.ID); current == nil {
		return nil
	}
	return &snapshot{cluster: c, entry: served, pin: c.shared.pin, earlierSOA: current.earlierSOA, items: current.items, isShared: true}
}
