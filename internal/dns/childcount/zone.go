package childcount

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

// A counter's key ends like that of its split point, with one of these masks applied.
const (
	shardCounterMask = 1
	totalCounterMask = 2
)

// maxSequentialLevels is the number of levels whose counters are read only as they are needed, in up to three rounds each.
const maxSequentialLevels = 1

// Zone locates the counters of one zone ID.
type Zone struct {
	State  *catalog.State
	ID     kv.ZoneID
	Layout *zone.Layout
}

// IsCounted reports whether the stripe with this name is the child of a split point that has counters.
func (z Zone) IsCounted(stripe []byte) bool {
	return len(stripe) > len(z.Layout.Apex) && len(zone.TrimLabel(stripe)) > len(z.Layout.Apex) && z.Layout.CountsChildren()
}

// GetShardCounterKey returns the key of the counter that includes child. It is in the shard of child.
func (z Zone) GetShardCounterKey(child []byte) kv.Key {
	return z.makeShardCounterKey(z.State.MakeKey(z.ID, zone.TrimLabel(child)), z.State.MakeKey(z.ID, child).Shard(z.State.ShardCount))
}

func (z Zone) makeShardCounterKey(splitPointKey kv.Key, shard kv.ShardID) kv.Key {
	return kv.MakeShardKey(z.ID, shard, z.State.ShardCount, getSuffix(splitPointKey)^shardCounterMask)
}

// ListCounterKeys returns the keys of the shard counters and of the total counter of splitPoint.
func (z Zone) ListCounterKeys(splitPoint []byte) (shardKeys []kv.Key, totalKey kv.Key) {
	key := z.State.MakeKey(z.ID, splitPoint)
	for index := range z.State.ShardCount {
		shardKeys = append(shardKeys, z.makeShardCounterKey(key, kv.ShardID(index+1)))
	}
	return shardKeys, z.getTotalCounterKey(splitPoint)
}

func (z Zone) getTotalCounterKey(splitPoint []byte) kv.Key {
	key := z.State.MakeKey(z.ID, splitPoint)
	return key.WithSuffix(getSuffix(key) ^ totalCounterMask)
}

func getSuffix(key kv.Key) uint64 { return binary.BigEndian.Uint64(key[8:]) }

// Change is the change of one counter.
type Change struct {
	Key   kv.Key
	Delta int64
	// Old is the value that was read, and New is that value with Delta applied.
	Old, New []byte
	// IsReservable says that Old can grant a reservation of Delta. No other change then depends on the count.
	IsReservable bool
}

// ReadFunc returns the current value of each key; an empty one if it does not exist.
type ReadFunc func(keys []kv.Key) (values [][]byte, err error)

// Propagate completes changes of stripes. It returns them in their order, followed by those of further split points
// that gain their first child or lose their last, and the changes of the counters. It reads nothing unless a
// counted name is created or deleted. The result is valid if no Old value has changed, except that of a counter
// that grants its reservation.
func (z Zone) Propagate(changes []zone.ValueChange, read ReadFunc) (stripes []zone.ValueChange, counters []Change, err error) {
	p := propagation{Zone: z, read: read, stripes: slices.Clone(changes)}
	maxDepth := 0
	for _, change := range changes {
		maxDepth = max(maxDepth, countLabels(change.Name))
	}
	for depth := maxDepth; depth > countLabels(z.Layout.Apex)+1 && err == nil; depth-- {
		err = p.propagateLevel(depth)
	}
	return p.stripes, p.counters, err
}

func countLabels(name []byte) (count int) {
	for ; len(name) > 1; name = zone.TrimLabel(name) {
		count++
	}
	return count
}

// propagation is the state of one Propagate.
type propagation struct {
	Zone
	read     ReadFunc
	stripes  []zone.ValueChange
	counters []Change
	// levelCount is the number of levels at which a counter has changed so far.
	levelCount int
	// prefetched holds the values that prefetch has read.
	prefetched map[kv.Key][]byte
}

// counterDelta is the change of one counter of splitPoint, or of its stripe.
type counterDelta struct {
	splitPoint []byte
	delta      int64
}

type deltaMap map[kv.Key]counterDelta

func (m deltaMap) add(key kv.Key, splitPoint []byte, delta int64) {
	if m[key] = (counterDelta{splitPoint, m[key].delta + delta}); m[key].delta == 0 {
		delete(m, key)
	}
}

// propagateLevel counts the changes of the stripes whose names have depth labels.
func (p *propagation) propagateLevel(depth int) error {
	shardDeltas := deltaMap{}
	for _, change := range p.stripes {
		if countLabels(change.Name) != depth || !p.IsCounted(change.Name) {
			continue
		}
		_, isListed := p.Layout.SplitPoints[string(change.Name)]
		if delta := GetDelta(change.Old, change.New, isListed, p.Layout.Chain != nil); delta != 0 {
			shardDeltas.add(p.GetShardCounterKey(change.Name), zone.TrimLabel(change.Name), delta)
		}
	}
	if len(shardDeltas) == 0 {
		return nil
	}
	if p.levelCount++; p.levelCount == maxSequentialLevels+1 {
		p.prefetch(depth)
	}
	totalDeltas, err := p.changeCounters(shardDeltas, []byte(emptiedCounter), p.getTotalCounterKey)
	if err != nil {
		return err
	}
	stripeDeltas, err := p.changeCounters(totalDeltas, nil, func(splitPoint []byte) kv.Key { return p.State.MakeKey(p.ID, splitPoint) })
	if err != nil {
		return err
	}
	return p.markSplitPoints(stripeDeltas)
}

// prefetch reads in one round whatever the changed stripes of up to depth labels can need at any level above them. Most of
// that may be unneeded, so it ignores a failure.
func (p *propagation) prefetch(depth int) {
	var keys []kv.Key
	isVisited := map[string]bool{}
	for _, change := range p.stripes {
		if countLabels(change.Name) > depth || bytes.Equal(change.Old, change.New) {
			continue
		}
		for child := change.Name; p.IsCounted(child) && !isVisited[string(child)]; child = zone.TrimLabel(child) {
			isVisited[string(child)] = true
			splitPoint := zone.TrimLabel(child)
			keys = append(keys, p.GetShardCounterKey(child), p.getTotalCounterKey(splitPoint), p.State.MakeKey(p.ID, splitPoint))
		}
	}
	slices.SortFunc(keys, kv.Key.Compare)
	keys = slices.Compact(keys)
	if values, err := p.read(keys); err == nil {
		p.prefetched = make(map[kv.Key][]byte, len(keys))
		for index, key := range keys {
			p.prefetched[key] = values[index]
		}
	}
}

// GetDelta returns 1 if a change of a stripe creates its name, -1 if it deletes the name, and otherwise 0.
// isSplitPoint and isSigned are the arguments of zone.Exists.
func GetDelta(oldValue, newValue []byte, isSplitPoint, isSigned bool) int64 {
	return compareBools(zone.Exists(newValue, isSplitPoint, isSigned), zone.Exists(oldValue, isSplitPoint, isSigned))
}

func compareBools(a, b bool) int64 {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	default:
		return -1
	}
}

// readSorted reads the keys of deltas, in an order that is the same in every run of the simulator.
func (p *propagation) readSorted(deltas deltaMap) (keys []kv.Key, values [][]byte, err error) {
	keys = slices.SortedFunc(maps.Keys(deltas), kv.Key.Compare)
	for _, key := range keys {
		value, isPrefetched := p.prefetched[key]
		if !isPrefetched {
			values, err = p.read(keys)
			return keys, values, err
		}
		values = append(values, value)
	}
	return keys, values, nil
}

// changeCounters applies deltas, and returns those of the next level, whose keys getNextKey returns. A count of zero is stored as zeroValue.
func (p *propagation) changeCounters(deltas deltaMap, zeroValue []byte, getNextKey func(splitPoint []byte) kv.Key) (deltaMap, error) {
	keys, values, err := p.readSorted(deltas)
	if err != nil {
		return nil, err
	}
	next := deltaMap{}
	for index, key := range keys {
		current, counter := deltas[key], ParseCounter(values[index])
		changed := Counter{Count: counter.Count + current.delta}
		value := zeroValue
		if changed.Count > 0 {
			value = changed.Encode()
		}
		p.counters = append(p.counters, Change{
			Key: key, Delta: current.delta, Old: values[index], New: value, IsReservable: counter.Reserve(kv.Key{}, current.delta),
		})
		next.add(getNextKey(current.splitPoint), current.splitPoint, compareBools(changed.Count > 0, counter.Count > 0))
	}
	return next, nil
}

// markSplitPoints marks the split points with a negative delta as childless, and removes the mark from the others.
func (p *propagation) markSplitPoints(deltas deltaMap) error {
	keys, values, err := p.readSorted(deltas)
	if err != nil || len(keys) == 0 {
		return err
	}
	indexes := make(map[string]int, len(p.stripes))
	for index, change := range p.stripes {
		indexes[string(change.Name)] = index
	}
	for position, key := range keys {
		name := deltas[key].splitPoint
		index, isChanged := indexes[string(name)]
		if !isChanged {
			index, p.stripes = len(p.stripes), append(p.stripes, zone.ValueChange{Name: name, Old: values[position], New: values[position]})
		}
		if p.stripes[index].New, err = zone.CopyWithChildless(p.stripes[index].New, name, p.Layout.Apex, deltas[key].delta < 0); err != nil {
			return err
		}
	}
	return nil
}
