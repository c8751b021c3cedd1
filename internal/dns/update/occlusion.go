package update

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/sync/errgroup"

	"github.com/stripedns/stripedns/internal/dns/childcount"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/transaction"
)

// When a split point of a signed zone gains or loses a zone cut or a DNAME record, every stripe below it loses or gains
// its signatures and chain records in the same transaction. Keys are hashes, so the front end finds those stripes by
// scanning the shards whose counters show children. A scan only proposes names. The counters prove that the list is
// complete, and the transaction locks them exclusively, so that no child is created or deleted before it commits.

const (
	maxParallelScans = 16
	// maxScannedCounters bounds a childNameCache.
	maxScannedCounters = 4096
	// scanTimeout exceeds the deadline of an update, so that a scan of a large shard serves the client's next attempt.
	scanTimeout = 30 * time.Second
)

// childNameCache holds, by the key of a shard counter, the children that the last scan found.
type childNameCache struct {
	mutex sync.Mutex
	names map[kv.Key][][]byte
}

func (c *childNameCache) getNames(counterKey kv.Key) [][]byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.names[counterKey]
}

func (c *childNameCache) setNames(counterKey kv.Key, names [][]byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.names == nil || len(c.names) >= maxScannedCounters {
		c.names = map[kv.Key][][]byte{}
	}
	c.names[counterKey] = names
}

// subtreeEdit extends the changes of an update by the stripes whose occlusion they change.
type subtreeEdit struct {
	*execution
	routed   *plan
	changes  []zone.ValueChange
	counters []Mutation
	// isVisited holds the split points whose children are in changes.
	isVisited map[string]bool
}

// addOccludedSubtrees returns changes and counters, extended by everything below the split points whose occlusion changes.
func (e *execution) addOccludedSubtrees(
	ctx context.Context, routed *plan, changes []zone.ValueChange, counters []Mutation,
) ([]zone.ValueChange, []Mutation, error) {
	edit := subtreeEdit{execution: e, routed: routed, changes: changes, counters: counters, isVisited: map[string]bool{}}
	for _, change := range changes {
		route, apex := routed.layout.Route(change.Name), routed.layout.Apex
		if !route.IsSplitPoint() || len(change.Name) == len(apex) || !dnssec.ChangesOcclusion(change, apex) {
			continue
		}
		if e.scanner == nil || !routed.layout.CountsChildren() {
			return nil, nil, &zone.UpdateError{RCode: dns.RcodeRefused, Err: dnssec.ErrOccludingChange}
		}
		if err := edit.addChildren(ctx, change.Name); err != nil {
			return nil, nil, err
		}
	}
	return edit.changes, edit.counters, nil
}

// addChildren adds the stripes and counters below splitPoint.
func (s *subtreeEdit) addChildren(ctx context.Context, splitPoint []byte) error {
	if s.isVisited[string(splitPoint)] {
		return nil
	}
	s.isVisited[string(splitPoint)] = true
	shardKeys, totalKey := s.routed.getCounted().ListCounterKeys(splitPoint)
	values, err := ReadValues(ctx, s.store, append(shardKeys, totalKey))
	if err != nil {
		return err
	}
	var usedKeys []kv.Key
	counts, childCount := map[kv.Key]int64{}, 0
	for index, key := range shardKeys {
		if count := childcount.ParseCounter(values[index]).Count; count > 0 {
			usedKeys, counts[key], childCount = append(usedKeys, key), count, childCount+int(count)
		}
	}
	if len(s.changes)+childCount > MaxStripes {
		return fmt.Errorf("%w: the signatures of %d names below %s would change, the limit is %d",
			ErrTooManyStripes, childCount, zone.FormatName(splitPoint), MaxStripes)
	}
	// The total proves that the other shard counters are still zero.
	counts[totalKey] = int64(len(usedKeys))
	for _, key := range append(slices.Clip(usedKeys), totalKey) {
		if err := s.lockCounter(key, counts[key]); err != nil {
			return err
		}
	}
	children, err := s.readChildren(ctx, splitPoint, usedKeys, counts)
	for index := 0; index < len(children) && err == nil; index++ {
		err = s.addChild(ctx, children[index])
	}
	return err
}

func (s *subtreeEdit) addChild(ctx context.Context, child zone.ValueChange) error {
	index := slices.IndexFunc(s.changes, func(change zone.ValueChange) bool { return bytes.Equal(change.Name, child.Name) })
	if index < 0 {
		s.changes = append(s.changes, child)
	} else if !bytes.Equal(s.changes[index].Old, child.Old) {
		return dnssec.ErrInconsistentRead
	}
	if splitRecord := zone.GetSplitRecord(child.Old); splitRecord.Exists {
		s.routed.layout.SplitRecords.Add(child.Name, splitRecord)
	}
	if route := s.routed.layout.Route(child.Name); route.IsSplitPoint() {
		return s.addChildren(ctx, child.Name)
	}
	return nil
}

// lockCounter makes the transaction lock the counter at key exclusively, and require that it holds count.
func (s *subtreeEdit) lockCounter(key kv.Key, count int64) error {
	encode := func(count int64) []byte { return (&childcount.Counter{Count: count}).Encode() }
	swap := Mutation{Key: key, Kind: MutationSwap, Expected: encode(count), Value: encode(count)}
	switch index := slices.IndexFunc(s.counters, func(mutation Mutation) bool { return mutation.Key == key }); {
	case index < 0:
		s.counters = append(s.counters, swap)
	case s.counters[index].Kind == mutationReserve:
		swap.Value = encode(count + s.counters[index].delta)
		s.counters[index] = swap
	case !bytes.Equal(s.counters[index].Expected, swap.Expected):
		return dnssec.ErrInconsistentRead
	}
	return nil
}

// readChildren returns the existing children of splitPoint, unchanged. If the cached names of a shard do not
// account for its counter, it scans that shard and returns dnssec.ErrInconsistentRead, which repeats the attempt.
func (s *subtreeEdit) readChildren(
	ctx context.Context, splitPoint []byte, counterKeys []kv.Key, counts map[kv.Key]int64,
) (children []zone.ValueChange, err error) {
	var names [][]byte
	for _, key := range counterKeys {
		names = append(names, s.childNames.getNames(key)...)
	}
	// A split point that the catalog lists may have no stripe, and no scan then finds it.
	for listed := range s.routed.layout.SplitPoints {
		if len(listed) > len(splitPoint) && bytes.Equal(zone.TrimLabel([]byte(listed)), splitPoint) {
			names = append(names, []byte(listed))
		}
	}
	slices.SortFunc(names, bytes.Compare)
	names = slices.CompactFunc(names, bytes.Equal)
	results, err := s.readZoneValues(ctx, s.routed.state, s.routed.zone, s.routed.state.MakeKeys(s.routed.zone.ID, names))
	if err != nil {
		return nil, err
	}
	foundCounts := map[kv.Key]int64{}
	for index, name := range names {
		value := results[index].Value
		if _, isListed := s.routed.layout.SplitPoints[string(name)]; zone.Exists(value, isListed, true) {
			children = append(children, zone.ValueChange{Name: name, Old: value, New: value})
			foundCounts[s.routed.getCounted().GetShardCounterKey(name)]++
		}
	}
	id := s.store.NewID()
	pin := kv.PinID(binary.BigEndian.Uint64(id[:]) | 1)
	var scans errgroup.Group
	scans.SetLimit(maxParallelScans)
	for _, key := range counterKeys {
		if foundCounts[key] != counts[key] {
			err = dnssec.ErrInconsistentRead
			scans.Go(func() error { return s.scanChildren(ctx, splitPoint, key, pin) })
		}
	}
	scanErr := scans.Wait()
	if err != nil {
		// The release goes to every server, and an unreachable one must not delay the update.
		s.StartBackgroundTask(func() { s.scanner.ReleasePin(ctx, pin) })
	}
	if scanErr != nil {
		return nil, fmt.Errorf("list the names below %s: %w", zone.FormatName(splitPoint), scanErr)
	}
	return children, err
}

// scanChildren caches the children of splitPoint in the shard of counterKey.
func (s *subtreeEdit) scanChildren(ctx context.Context, splitPoint []byte, counterKey kv.Key, pin kv.PinID) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), scanTimeout)
	defer cancel()
	shard := counterKey.Shard(s.routed.state.ShardCount)
	if err := s.store.Write(ctx, kv.Write{Kind: kv.WritePin, Shard: shard, Pin: pin})[0].Err; err != nil {
		return err
	}
	var names [][]byte
	err := s.scanner.ScanPinned(ctx, shard, pin, s.routed.zone.ID, func(items []kv.Item) error {
		for _, item := range items {
			value, err := transaction.GetOldValue(item.Value)
			if err != nil {
				return fmt.Errorf("key %s: %w", item.Key, err)
			}
			if name := zone.GetValueName(value, s.routed.layout.Apex); len(name) > len(splitPoint) && bytes.Equal(zone.TrimLabel(name), splitPoint) {
				names = append(names, bytes.Clone(name))
			}
		}
		return nil
	})
	if err == nil {
		s.childNames.setNames(counterKey, names)
	}
	return err
}
