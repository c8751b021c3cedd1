package catalog

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/s2"

	"github.com/stripedns/stripedns/internal/catalog/schema"
	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// zoneBucketCount is part of the snapshot format. A bucket's index fits a byte.
	zoneBucketCount = 256
	// maxZoneBucketSize bounds what a decoder allocates. It admits about 100 million zones.
	maxZoneBucketSize = 64 << 20
)

// zoneTable is the immutable set of served zones. A modified copy shares all buckets but one with the
// original, and a bucket remembers its encoded form. Saving, sending or replacing the snapshot of a
// large catalog therefore encodes and decodes only the buckets that have changed. The zero value is empty.
type zoneTable struct {
	// buckets has 0, 1 or zoneBucketCount elements. A small table saves one hash on the lookup path.
	buckets []*zoneBucket
	// bucketIndexes gives the bucket of each ID. It is empty while there is only one.
	bucketIndexes table[kv.ZoneID, uint8]
	// unindexed, unless nil, lists by bucket the IDs that bucketIndexes may lack. A command searches them for the
	// few IDs that it needs, which is faster than indexing them all.
	unindexed []*encodedZoneBucket
	count     int
}

// zoneBucket has one of its two forms from the start, and computes the other at its first use.
type zoneBucket struct {
	getZones   func() (zoneIndex, error)
	getEncoded func() *encodedZoneBucket
}

type zoneIndex struct {
	byName map[Name]*Zone
	byID   map[kv.ZoneID]*Zone
}

type encodedZoneBucket struct {
	IDs []kv.ZoneID
	// Zones is a compressed list, sorted by name.
	Zones []byte
}

func indexZones(zones []*Zone) zoneIndex {
	index := zoneIndex{make(map[Name]*Zone, len(zones)), make(map[kv.ZoneID]*Zone, len(zones))}
	for _, served := range zones {
		index.byName[served.Name], index.byID[served.ID] = served, served
	}
	return index
}

func compareZoneNames(a, b *Zone) int { return cmp.Compare(a.Name, b.Name) }

func newZoneBucket(index zoneIndex) *zoneBucket {
	return &zoneBucket{
		getZones: func() (zoneIndex, error) { return index, nil },
		getEncoded: sync.OnceValue(func() *encodedZoneBucket {
			zones := slices.SortedFunc(maps.Values(index.byName), compareZoneNames)
			return &encodedZoneBucket{
				IDs:   slices.Sorted(maps.Keys(index.byID)),
				Zones: s2.Encode(nil, schema.EncodeTagged(zoneBucketFormat, zones)),
			}
		}),
	}
}

func (e *encodedZoneBucket) decode() (zoneIndex, error) {
	size, err := s2.DecodedLen(e.Zones)
	if err != nil || size > maxZoneBucketSize {
		return zoneIndex{}, fmt.Errorf("bucket of zones with an invalid size: %w", ErrCorrupt)
	}
	plain, _ := s2.Decode(nil, e.Zones) // After an error it is empty, which decodeTagged reports.
	var zones []*Zone
	if err := cmp.Or(decodeTagged(zoneBucketFormat, plain, &zones), validateZones(zones)); err != nil {
		return zoneIndex{}, err
	}
	return indexZones(zones), nil
}

func validateZones(zones []*Zone) error {
	for _, served := range zones {
		if served == nil {
			return fmt.Errorf("snapshot has a null zone: %w", ErrCorrupt)
		}
		if err := served.validate(); err != nil {
			return fmt.Errorf("%w: %w", ErrCorrupt, err)
		}
	}
	return nil
}

// load panics for a malformed bucket, which only DecodeStateLazily lets pass.
func (b *zoneBucket) load() zoneIndex {
	index, err := b.getZones()
	if err != nil {
		panic(err)
	}
	return index
}

func getZoneBucketIndex(name Name) uint8 { return uint8(xxhash.Sum64String(string(name))) }

func newZoneTable(zones []*Zone) zoneTable {
	t := zoneTable{count: len(zones)}
	if len(zones) <= bucketCount {
		t.buckets = []*zoneBucket{newZoneBucket(indexZones(zones))}
		return t
	}
	lists, indexes := make([][]*Zone, zoneBucketCount), make(map[kv.ZoneID]uint8, len(zones))
	for _, served := range zones {
		index := getZoneBucketIndex(served.Name)
		lists[index], indexes[served.ID] = append(lists[index], served), index
	}
	for _, list := range lists {
		t.buckets = append(t.buckets, newZoneBucket(indexZones(list)))
	}
	t.bucketIndexes = makeTable(indexes)
	return t
}

// isLarge reports whether a snapshot holds the table as buckets.
func (t *zoneTable) isLarge() bool { return len(t.buckets) > 1 }

func (t *zoneTable) encodeBuckets() (encoded []*encodedZoneBucket) {
	for _, bucket := range t.buckets {
		encoded = append(encoded, bucket.getEncoded())
	}
	return encoded
}

// decodeZoneTable is the inverse of encodeBuckets. It takes the equal buckets from previous. Unless isLazy
// is set, it decodes and validates the others.
func decodeZoneTable(encoded []*encodedZoneBucket, previous *zoneTable, isLazy bool) (t zoneTable, err error) {
	if len(encoded) != zoneBucketCount || slices.Contains(encoded, nil) {
		return t, fmt.Errorf("snapshot has %d buckets of zones, expected %d: %w", len(encoded), zoneBucketCount, ErrCorrupt)
	}
	for index, part := range encoded {
		bucket := &zoneBucket{getZones: sync.OnceValues(part.decode), getEncoded: func() *encodedZoneBucket { return part }}
		if len(previous.buckets) > 1 && bytes.Equal(previous.buckets[index].getEncoded().Zones, part.Zones) {
			bucket = previous.buckets[index]
		} else if !isLazy {
			if _, err := bucket.getZones(); err != nil {
				return t, err
			}
		}
		t.buckets, t.count = append(t.buckets, bucket), t.count+len(part.IDs)
	}
	if isLazy {
		t.unindexed = encoded
		return t, nil
	}
	indexes := make(map[kv.ZoneID]uint8, t.count)
	for index, part := range encoded {
		for _, id := range part.IDs {
			indexes[id] = uint8(index)
		}
	}
	t.bucketIndexes = makeTable(indexes)
	return t, nil
}

func (t *zoneTable) get(name Name) *Zone {
	switch len(t.buckets) {
	case 0:
		return nil
	case 1:
		return t.buckets[0].load().byName[name]
	default:
		return t.buckets[getZoneBucketIndex(name)].load().byName[name]
	}
}

func (t *zoneTable) getByID(id kv.ZoneID) *Zone {
	if len(t.buckets) == 0 {
		return nil
	}
	for index, part := range t.unindexed {
		if _, isFound := slices.BinarySearch(part.IDs, id); isFound {
			return t.buckets[index].load().byID[id]
		}
	}
	// An unknown ID leads to bucket 0, which does not have it.
	return t.buckets[t.bucketIndexes.get(id)].load().byID[id]
}

// replace makes *t a copy in which name has the entry served, or none if that is nil.
func (t *zoneTable) replace(name Name, served *Zone) {
	if len(t.buckets) <= 1 {
		zones := slices.DeleteFunc(slices.Collect(t.visitValues), func(other *Zone) bool { return other.Name == name })
		if served != nil {
			zones = append(zones, served)
		}
		*t = newZoneTable(zones)
		return
	}
	position := getZoneBucketIndex(name)
	current := t.buckets[position].load()
	index := zoneIndex{maps.Clone(current.byName), maps.Clone(current.byID)}
	previous := index.byName[name]
	if previous != nil && (served == nil || served.ID != previous.ID) {
		delete(index.byName, name)
		delete(index.byID, previous.ID)
		t.bucketIndexes.remove(previous.ID)
	}
	if served != nil {
		if index.byID[served.ID] == nil {
			t.bucketIndexes.put(served.ID, position)
		}
		index.byName[name], index.byID[served.ID] = served, served
	}
	t.buckets, t.count = slices.Clone(t.buckets), t.count+len(index.byName)-len(current.byName)
	t.buckets[position] = newZoneBucket(index)
}

func (t *zoneTable) visitValues(yield func(*Zone) bool) {
	for _, bucket := range t.buckets {
		for _, served := range bucket.load().byName {
			if !yield(served) {
				return
			}
		}
	}
}

// listValues returns the zones sorted by name.
func (t *zoneTable) listValues() []*Zone {
	return t.listValuesWhere(func(*Zone) bool { return true })
}

func (t *zoneTable) listValuesWhere(isSelected func(*Zone) bool) []*Zone {
	zones := []*Zone{}
	for served := range t.visitValues {
		if isSelected(served) {
			zones = append(zones, served)
		}
	}
	slices.SortFunc(zones, compareZoneNames)
	return zones
}
