package zone

import (
	"maps"

	"github.com/stripedns/stripedns/internal/kv"
)

// Layout says how a zone's names map to stripes. The one in the catalog is immutable, and knows no
// Marker. A route is therefore right only if the stripe that it leads to has no marker, or is its anchor.
type Layout struct {
	Apex []byte
	// Anchors holds the split points that have no marker, and optionally the apex. The value is the anchor's flag: its
	// stripe may hold a wildcard, a DNAME or a zone cut, so lookups below it must read that stripe too.
	// Invariant: the parent of each is an anchor in this map, or the apex.
	Anchors map[string]bool
	// Chain is nil unless the zone is signed.
	Chain *Chain `cbor:",omitempty"`
	// FlaggedMarkers holds the split points whose markers were unflagged, and that have needed the flag since.
	FlaggedMarkers map[string]bool `cbor:",omitempty"`
	// FlagsAllMarkers says that FlaggedMarkers was full, so that every marker counts as flagged.
	FlagsAllMarkers bool `cbor:",omitempty"`
	// MirroredMarkers holds the split points that updates have created, and that have mirrors (package mirror). It may also hold the apex.
	MirroredMarkers map[string]bool `cbor:",omitempty"`
	// HasCounters says that the import has written the counters of package childcount. Use CountsChildren.
	HasCounters bool `cbor:",omitempty"`
	// HasHints says that every stripe was stored with its hint.
	HasHints bool `cbor:",omitempty"`
	// HasOwningLeaves says that every leaf of the chain owns its entries. Otherwise some may. It needs kv.Format4.
	HasOwningLeaves bool `cbor:",omitempty"`
	// Markers is zero in the catalog.
	Markers Markers `cbor:"-"`
}

// Markers is what the user of a Layout knows of the zone's markers.
type Markers struct {
	// Cache, unless nil, is asked for the names that Known lacks.
	Cache *MarkerCache
	Zone  kv.ZoneID
	// Known, unless nil, also receives the answers of Cache, so that a name keeps its route while others add
	// to the cache. The Layout is then not safe for concurrent use.
	Known map[string]Marker
	// AllowsSplits makes an operation that changes an oversized stripe fail with ReasonOversized.
	AllowsSplits bool
}

// Find returns the marker of name, which does not exist if it is unknown.
func (m *Markers) Find(name []byte) Marker {
	marker, isKnown := m.Known[string(name)]
	if !isKnown && m.Cache != nil {
		if marker = m.Cache.Find(m.Zone, name); m.Known != nil {
			m.Known[string(name)] = marker
		}
	}
	return marker
}

// Add records the marker of name in Known.
func (m *Markers) Add(name []byte, marker Marker) {
	if m.Known == nil {
		m.Known = map[string]Marker{}
	}
	m.Known[string(name)] = marker
}

// Route names the stripes that decide the answer for one name. Its slices are suffixes of that name.
type Route struct {
	// Stripe holds the name's records.
	Stripe []byte
	// Anchor is the deepest anchor at or above the name.
	Anchor []byte
	// flaggedLengths is a bit set of the lengths of the flagged anchors above Stripe.
	flaggedLengths [4]uint64
	// markerCount is the number of markers above Stripe.
	markerCount uint8
}

// Route returns the route of name, which must be at or below the apex. It does not allocate.
func (l *Layout) Route(name []byte) Route { return l.RouteThrough(name, &l.Markers) }

// RouteThrough is Route with other markers than the layout's own.
func (l *Layout) RouteThrough(name []byte, markers *Markers) Route {
	route := Route{Anchor: name[len(name)-len(l.Apex):]}
	isFlagged, hasMarker := l.Anchors[string(route.Anchor)], false
	for {
		route.Stripe = GetStripeName(name, len(route.Anchor))
		length := len(route.Anchor)
		if len(route.Stripe) == length {
			return route
		}
		if isFlagged {
			route.flaggedLengths[length/64] |= 1 << (length % 64)
		}
		isListed := false
		if hasMarker {
			route.markerCount++
		} else {
			isFlagged, isListed = l.Anchors[string(route.Stripe)]
		}
		if !isListed {
			marker := markers.Find(route.Stripe)
			if !marker.Exists {
				return route
			}
			isFlagged, hasMarker = marker.IsFlagged || l.FlagsAllMarkers || l.FlaggedMarkers[string(route.Stripe)], true
		}
		route.Anchor = route.Stripe
	}
}

// IsAnchor reports whether the stripe is that of the apex or a split point.
func (r *Route) IsAnchor() bool { return len(r.Stripe) == len(r.Anchor) }

// markerCountShift leaves 56 bits to a Raft index.
const markerCountShift = 56

// MakeVersionIndex returns the index that clients see for the stripe's write at index. A split moves a
// name to a shard whose indexes may be lower, so the top bits count the markers above the stripe.
func (r *Route) MakeVersionIndex(index kv.Index) uint64 {
	return uint64(r.markerCount)<<markerCountShift | uint64(index)
}

// GetWriteIndex is the inverse of Route.MakeVersionIndex.
func GetWriteIndex(versionIndex uint64) kv.Index {
	return kv.Index(versionIndex & (1<<markerCountShift - 1))
}

// IsFlaggedInCatalog reports whether the flag of anchor comes from the catalog.
func (l *Layout) IsFlaggedInCatalog(anchor []byte) bool {
	return l.HasListedFlag(anchor) || l.FlagsAllMarkers && l.NeedsMarker(anchor)
}

// HasListedFlag is IsFlaggedInCatalog without FlagsAllMarkers.
func (l *Layout) HasListedFlag(anchor []byte) bool {
	return l.Anchors[string(anchor)] || l.FlaggedMarkers[string(anchor)]
}

// NeedsMarker reports whether name is an anchor only if its stripe has a marker.
func (l *Layout) NeedsMarker(name []byte) bool {
	_, isListed := l.Anchors[string(name)]
	return !isListed && len(name) > len(l.Apex)
}

// WithFlag returns a copy of the layout in which anchors are flagged. It copies each map at most once.
func (l *Layout) WithFlag(anchors ...[]byte) Layout {
	flagged, isCopied := *l, map[*map[string]bool]bool{}
	for _, anchor := range anchors {
		flags := &flagged.Anchors
		if l.NeedsMarker(anchor) {
			flags = &flagged.FlaggedMarkers
		}
		if !isCopied[flags] {
			copied := make(map[string]bool, len(*flags)+len(anchors))
			maps.Copy(copied, *flags)
			*flags, isCopied[flags] = copied, true
		}
		(*flags)[string(anchor)] = true
	}
	return flagged
}

// HasFlagged reports whether a flagged anchor lies above the stripe.
func (r *Route) HasFlagged() bool { return r.flaggedLengths != [4]uint64{} }

// AppendFlagged appends the flagged anchors strictly above the stripe, from the apex downward.
func (r *Route) AppendFlagged(dst [][]byte) [][]byte {
	if !r.HasFlagged() {
		return dst
	}
	for length := 1; length <= len(r.Anchor); length++ {
		if r.flaggedLengths[length/64]&(1<<(length%64)) != 0 {
			dst = append(dst, r.Anchor[len(r.Anchor)-length:])
		}
	}
	return dst
}

// NeedsFlag reports whether a record in the stripe of anchor affects names in other stripes.
func NeedsFlag(record *Record, anchor, apex []byte) bool {
	isWildcard := len(record.Name) > len(anchor)
	return isWildcard || record.Type == typeDNAME || record.Type == typeNS && len(anchor) > len(apex)
}

// VisitSplitPoints yields the anchors other than the apex, given a layout that knows every marker.
func (l *Layout) VisitSplitPoints(yield func(name string) bool) {
	for name := range l.Anchors {
		if len(name) > len(l.Apex) && !yield(name) {
			return
		}
	}
	maps.Keys(l.Markers.Known)(yield)
}

// CountSplitPoints returns the number of names that VisitSplitPoints yields.
func (l *Layout) CountSplitPoints() int { return l.countListed() + len(l.Markers.Known) }

func (l *Layout) countListed() int {
	if _, hasApex := l.Anchors[string(l.Apex)]; hasApex {
		return len(l.Anchors) - 1
	}
	return len(l.Anchors)
}

// CountsChildren reports whether every split point has counters. It is false only for a zone that was imported with
// split points in kv.Format1. Those count as having children, and the zone gets no others, until it is rebuilt.
func (l *Layout) CountsChildren() bool { return l.HasCounters || l.countListed() == 0 }
