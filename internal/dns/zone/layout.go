package zone

import (
	"maps"

	"github.com/stripedns/stripedns/internal/dns/nsec"
	"github.com/stripedns/stripedns/internal/kv"
)

// Layout says how a zone's names map to stripes. The one in the catalog is immutable, and knows no
// SplitRecord. A route is therefore right only if the stripe that it leads to has no split record, or is Route.SplitPoint.
// The apex counts as a split point.
type Layout struct {
	Apex []byte
	// SplitPoints holds the split points that have no split record, and optionally the apex. The value is the split point's flag: its
	// stripe may hold a wildcard, a DNAME or a zone cut, so lookups below it must read that stripe too.
	// Invariant: the parent of each is in this map, or the apex.
	SplitPoints map[string]bool `cbor:"Anchors"`
	// Chain is nil unless the zone is signed.
	Chain *nsec.Chain `cbor:",omitempty"`
	// FlaggedSplitRecords holds the split points whose split records were unflagged, and that have needed the flag since.
	FlaggedSplitRecords map[string]bool `cbor:"FlaggedMarkers,omitempty"`
	// FlagsAllSplitRecords says that FlaggedSplitRecords was full, so that every split record counts as flagged.
	FlagsAllSplitRecords bool `cbor:"FlagsAllMarkers,omitempty"`
	// MirroredSplitRecords holds the split points that updates have created, and that have mirrors (package mirror). It may also hold the apex.
	MirroredSplitRecords map[string]bool `cbor:"MirroredMarkers,omitempty"`
	// HasCounters says that the import has written the counters of package childcount. Use CountsChildren.
	HasCounters bool `cbor:",omitempty"`
	// HasHints says that every stripe was stored with its hint.
	HasHints bool `cbor:",omitempty"`
	// HasOwningLeaves says that every leaf of the chain owns its entries. Otherwise some may. It needs kv.Format4.
	HasOwningLeaves bool `cbor:",omitempty"`
	// SplitRecords is zero in the catalog.
	SplitRecords SplitRecords `cbor:"-"`
}

// SplitRecords is what the user of a Layout knows of the zone's split records.
type SplitRecords struct {
	// Cache, unless nil, is asked for the names that Known lacks.
	Cache *SplitRecordCache
	Zone  kv.ZoneID
	// Known, unless nil, also receives the answers of Cache, so that a name keeps its route while others add
	// to the cache. The Layout is then not safe for concurrent use.
	Known map[string]SplitRecord
	// AllowsSplits makes an operation that changes an oversized stripe fail with ReasonOversized.
	AllowsSplits bool
}

// Find returns the split record of name, which does not exist if it is unknown.
func (m *SplitRecords) Find(name []byte) SplitRecord {
	splitRecord, isKnown := m.Known[string(name)]
	if !isKnown && m.Cache != nil {
		if splitRecord = m.Cache.Find(m.Zone, name); m.Known != nil {
			m.Known[string(name)] = splitRecord
		}
	}
	return splitRecord
}

// Add records the split record of name in Known.
func (m *SplitRecords) Add(name []byte, splitRecord SplitRecord) {
	if m.Known == nil {
		m.Known = map[string]SplitRecord{}
	}
	m.Known[string(name)] = splitRecord
}

// Route names the stripes that decide the answer for one name. Its slices are suffixes of that name.
type Route struct {
	// Stripe holds the name's records.
	Stripe []byte
	// SplitPoint is the deepest split point at or above the name.
	SplitPoint []byte
	// flaggedLengths is a bit set of the lengths of the flagged split points above Stripe.
	flaggedLengths [4]uint64
	// splitRecordCount is the number of split records above Stripe.
	splitRecordCount uint8
}

// Route returns the route of name, which must be at or below the apex. It does not allocate.
func (l *Layout) Route(name []byte) Route { return l.RouteThrough(name, &l.SplitRecords) }

// RouteThrough is Route with other split records than the layout's own.
func (l *Layout) RouteThrough(name []byte, splitRecords *SplitRecords) Route {
	route := Route{SplitPoint: name[len(name)-len(l.Apex):]}
	isFlagged, hasSplitRecord := l.SplitPoints[string(route.SplitPoint)], false
	for {
		route.Stripe = GetStripeName(name, len(route.SplitPoint))
		length := len(route.SplitPoint)
		if len(route.Stripe) == length {
			return route
		}
		if isFlagged {
			route.flaggedLengths[length/64] |= 1 << (length % 64)
		}
		isListed := false
		if hasSplitRecord {
			route.splitRecordCount++
		} else {
			isFlagged, isListed = l.SplitPoints[string(route.Stripe)]
		}
		if !isListed {
			splitRecord := splitRecords.Find(route.Stripe)
			if !splitRecord.Exists {
				return route
			}
			isFlagged, hasSplitRecord = splitRecord.IsFlagged || l.FlagsAllSplitRecords || l.FlaggedSplitRecords[string(route.Stripe)], true
		}
		route.SplitPoint = route.Stripe
	}
}

// IsSplitPoint reports whether the stripe is that of the apex or a split point.
func (r *Route) IsSplitPoint() bool { return len(r.Stripe) == len(r.SplitPoint) }

// splitRecordCountShift leaves 56 bits to a Raft index.
const splitRecordCountShift = 56

// MakeVersionIndex returns the index that clients see for the stripe's write at index. A split moves a
// name to a shard whose indexes may be lower, so the top bits count the split records above the stripe.
func (r *Route) MakeVersionIndex(index kv.Index) uint64 {
	return uint64(r.splitRecordCount)<<splitRecordCountShift | uint64(index)
}

// GetWriteIndex is the inverse of Route.MakeVersionIndex.
func GetWriteIndex(versionIndex uint64) kv.Index {
	return kv.Index(versionIndex & (1<<splitRecordCountShift - 1))
}

// IsFlaggedInCatalog reports whether the flag of split point comes from the catalog.
func (l *Layout) IsFlaggedInCatalog(splitPoint []byte) bool {
	return l.HasListedFlag(splitPoint) || l.FlagsAllSplitRecords && l.NeedsSplitRecord(splitPoint)
}

// HasListedFlag is IsFlaggedInCatalog without FlagsAllSplitRecords.
func (l *Layout) HasListedFlag(splitPoint []byte) bool {
	return l.SplitPoints[string(splitPoint)] || l.FlaggedSplitRecords[string(splitPoint)]
}

// NeedsSplitRecord reports whether name is a split point only if its stripe has a split record.
func (l *Layout) NeedsSplitRecord(name []byte) bool {
	_, isListed := l.SplitPoints[string(name)]
	return !isListed && len(name) > len(l.Apex)
}

// WithFlag returns a copy of the layout in which split points are flagged. It copies each map at most once.
func (l *Layout) WithFlag(splitPoints ...[]byte) Layout {
	flagged, isCopied := *l, map[*map[string]bool]bool{}
	for _, splitPoint := range splitPoints {
		flags := &flagged.SplitPoints
		if l.NeedsSplitRecord(splitPoint) {
			flags = &flagged.FlaggedSplitRecords
		}
		if !isCopied[flags] {
			copied := make(map[string]bool, len(*flags)+len(splitPoints))
			maps.Copy(copied, *flags)
			*flags, isCopied[flags] = copied, true
		}
		(*flags)[string(splitPoint)] = true
	}
	return flagged
}

// HasFlagged reports whether a flagged split point lies above the stripe.
func (r *Route) HasFlagged() bool { return r.flaggedLengths != [4]uint64{} }

// AppendFlagged appends the flagged split points strictly above the stripe, from the apex downward.
func (r *Route) AppendFlagged(dst [][]byte) [][]byte {
	if !r.HasFlagged() {
		return dst
	}
	for length := 1; length <= len(r.SplitPoint); length++ {
		if r.flaggedLengths[length/64]&(1<<(length%64)) != 0 {
			dst = append(dst, r.SplitPoint[len(r.SplitPoint)-length:])
		}
	}
	return dst
}

// NeedsFlag reports whether a record in the stripe of split point affects names in other stripes.
func NeedsFlag(record *Record, splitPoint, apex []byte) bool {
	isWildcard := len(record.Name) > len(splitPoint)
	return isWildcard || record.Type == typeDNAME || record.Type == typeNS && len(splitPoint) > len(apex)
}

// VisitSplitPoints yields the split points other than the apex, given a layout that knows every split record.
func (l *Layout) VisitSplitPoints(yield func(name string) bool) {
	for name := range l.SplitPoints {
		if len(name) > len(l.Apex) && !yield(name) {
			return
		}
	}
	maps.Keys(l.SplitRecords.Known)(yield)
}

// CountSplitPoints returns the number of names that VisitSplitPoints yields.
func (l *Layout) CountSplitPoints() int { return l.countListed() + len(l.SplitRecords.Known) }

func (l *Layout) countListed() int {
	if _, hasApex := l.SplitPoints[string(l.Apex)]; hasApex {
		return len(l.SplitPoints) - 1
	}
	return len(l.SplitPoints)
}

// CountsChildren reports whether every split point has counters. It is false only for a zone that was imported with
// split points in kv.Format1. Those count as having children, and the zone gets no others, until it is rebuilt.
func (l *Layout) CountsChildren() bool { return l.HasCounters || l.countListed() == 0 }
