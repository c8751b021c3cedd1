package mirror

import (
	"bytes"
	"slices"
	"sync"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/nsec"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

// maxCachedSets bounds a SetCache.
const maxCachedSets = 1024

// Set describes the mirrored values of one zone. It is immutable.
type Set struct {
	served      *catalog.Zone
	splitPoints [][]byte
	// isSplitPointKey holds the key of each of split points.
	isSplitPointKey map[kv.Key]bool
	// chainKeys holds the sorted chain keys of the split points and of their wildcards, whose proofs all names below them share.
	chainKeys [][]byte
}

// NewSet returns the set of a zone for which IsEnabled holds.
func NewSet(state *catalog.State, served *catalog.Zone) *Set {
	set := &Set{served: served, splitPoints: listSplitPoints(served), isSplitPointKey: map[kv.Key]bool{}}
	for _, key := range state.MakeKeys(served.ID, set.splitPoints) {
		set.isSplitPointKey[key] = true
	}
	set.chainKeys = listChainKeys(served.Layout.Chain, served.Layout.Apex, set.splitPoints)
	return set
}

// ContainsStripe reports whether key is that of a stripe for which IsMirroredStripe holds.
func (s *Set) ContainsStripe(key kv.Key) bool { return s.isSplitPointKey[key] }

// Contains reports whether the value at key is a mirrored stripe, an interior page, or a leaf with a proof about a split point or its wildcard.
func (s *Set) Contains(key kv.Key, value []byte) bool {
	return s.ContainsStripe(key) || nsec.IsInteriorPage(value) || nsec.IsPage(value) && s.served.Layout.Chain.HasProofOfAny(value, s.chainKeys, s.served.Layout.Apex)
}

// ListNames returns the mirrored stripes, and the mirrored pages at or below the roots that hold their proofs.
func (s *Set) ListNames(read zone.ReadFunc) (names [][]byte, err error) {
	var roots [][]byte
	for _, key := range s.chainKeys {
		roots = append(roots, s.served.Layout.Chain.AppendRootName(nil, key))
	}
	names = slices.Concat(s.splitPoints, slices.CompactFunc(roots, bytes.Equal))
	for start := len(s.splitPoints); start < len(names); {
		values, err := read(names[start:])
		if err != nil {
			return nil, err
		}
		start = len(names)
		for _, value := range values {
			names = append(names, nsec.ListChildPages(value, s.chainKeys)...)
		}
	}
	return names, nil
}

// SetCache keeps sets, since making one hashes every split point. The zero value is ready, and safe for concurrent use.
type SetCache struct {
	mutex sync.Mutex
	sets  map[kv.ZoneID]*Set
}

// GetSet is NewSet.
func (c *SetCache) GetSet(state *catalog.State, served *catalog.Zone) *Set {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.sets == nil || len(c.sets) > maxCachedSets {
		c.sets = map[kv.ZoneID]*Set{}
	}
	if set := c.sets[served.ID]; set == nil || set.served.FlagVersion != served.FlagVersion {
		c.sets[served.ID] = NewSet(state, served)
	}
	return c.sets[served.ID]
}
