package meta

import (
	"cmp"
	"hash/maphash"
	"maps"
	"slices"
)

const bucketCount = 128

var bucketSeed = maphash.MakeSeed()

// table is an immutable map. A modified copy shares all buckets but one with the original, so a
// change to a catalog of many zones copies under 1% of it. The zero value is empty.
type table[K cmp.Ordered, V any] struct {
	buckets *[bucketCount]map[K]V
}

func getBucketIndex[K comparable](key K) uint64 {
	return maphash.Comparable(bucketSeed, key) % bucketCount
}

func newTable[K cmp.Ordered, V any](values []V, getKey func(V) K) table[K, V] {
	if len(values) == 0 {
		return table[K, V]{}
	}
	buckets := new([bucketCount]map[K]V)
	for _, value := range values {
		key := getKey(value)
		bucket := &buckets[getBucketIndex(key)]
		if *bucket == nil {
			*bucket = map[K]V{}
		}
		(*bucket)[key] = value
	}
	return table[K, V]{buckets}
}

// get returns the value of key, or the zero value.
func (t table[K, V]) get(key K) (value V) {
	if t.buckets == nil {
		return value
	}
	return t.buckets[getBucketIndex(key)][key]
}

// put and remove replace *t by a modified copy; other copies of the table are unaffected.
func (t *table[K, V]) put(key K, value V) { t.cloneBucket(key)[key] = value }

func (t *table[K, V]) remove(key K) {
	if t.buckets != nil {
		delete(t.cloneBucket(key), key)
	}
}

func (t *table[K, V]) cloneBucket(key K) map[K]V {
	var buckets [bucketCount]map[K]V
	if t.buckets != nil {
		buckets = *t.buckets
	}
	index := getBucketIndex(key)
	bucket := make(map[K]V, len(buckets[index])+1)
	maps.Copy(bucket, buckets[index])
	buckets[index] = bucket
	t.buckets = &buckets
	return bucket
}

func (t table[K, V]) visitValues(yield func(V) bool) {
	if t.buckets == nil {
		return
	}
	for _, bucket := range t.buckets {
		for _, value := range bucket {
			if !yield(value) {
				return
			}
		}
	}
}

// listValues returns the values in key order.
func (t table[K, V]) listValues() []V {
	return t.listValuesWhere(func(V) bool { return true })
}

func (t table[K, V]) listValuesWhere(isSelected func(V) bool) []V {
	if t.buckets == nil {
		return nil
	}
	var keys []K
	for _, bucket := range t.buckets {
		for key, value := range bucket {
			if isSelected(value) {
				keys = append(keys, key)
			}
		}
	}
	slices.Sort(keys)
	values := make([]V, len(keys))
	for index, key := range keys {
		values[index] = t.get(key)
	}
	return values
}
