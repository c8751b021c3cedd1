package meta

import "github.com/stripedns/stripedns/internal/model"

const wildcardLabel = "\x01*"

// Route says where a name is stored. Its slices refer to the name that was routed.
type Route struct {
	// Zone is the longest matching served zone, or nil. The absence of a zone is current only
	// after a read of any data shard has shown no newer catalog version.
	Zone *Zone
	// Stripe is the suffix of the name that names its stripe: an anchor, or the child of one.
	Stripe []byte
	// Version is the last catalog version that changed which zone answers for the name.
	Version model.CatalogVersion
	// IsAnchor says whether Stripe is the apex or a split point.
	IsAnchor bool
	// IsPending says that an uncommitted change affects the name. The route is then valid only if
	// Catalog.Refresh, called after the stripes were read, returns a State with an equal route.
	IsPending bool
	// flaggedSizes holds the sizes of the suffixes of Stripe that are flagged anchors above it.
	flaggedSizes byteSet
}

// Route locates name, a lower-case wire-format name. It does not allocate.
func (s *State) Route(name []byte) Route {
	return s.routeFrom(name, viewName(name))
}

// RouteToParent is Route, ignoring a zone whose apex is name itself. It locates the DS record of a
// served zone. If the result has no Zone, the answer also depends on the result of Route.
func (s *State) RouteToParent(name []byte) Route {
	if len(name) == 0 {
		return Route{}
	}
	return s.routeFrom(name, viewName(name).getParent())
}

func (s *State) routeFrom(name []byte, suffix Name) (route Route) {
	for ; suffix != ""; suffix = suffix.getParent() {
		if !s.nameSizes.contains(len(suffix)) {
			continue
		}
		route.IsPending = route.IsPending || s.changes.get(suffix) != nil
		if zone := s.zones.get(suffix); zone != nil {
			route.Version = max(route.Version, zone.Version)
			route.locateStripe(zone, name)
			break
		}
		route.Version = max(route.Version, s.deletedZones.get(suffix).Version)
	}
	return route
}

// Route locates name within the zone, whether or not a nested zone is served. The result has no
// Zone if name is outside the zone.
func (z *Zone) Route(name []byte) (route Route) {
	if viewName(name).IsWithin(z.Name) {
		route.Version = z.Version
		route.locateStripe(z, name)
	}
	return route
}

func (r *Route) locateStripe(zone *Zone, name []byte) {
	r.Zone = zone
	var child Name
	for suffix := viewName(name); len(suffix) >= len(zone.Name); child, suffix = suffix, suffix.getParent() {
		flag, isAnchor := zone.GetAnchorFlag(suffix)
		if !isAnchor {
			continue
		}
		if r.Stripe == nil {
			if child == "" || child[:len(child)-len(suffix)] == wildcardLabel {
				r.Stripe, r.IsAnchor = name[len(name)-len(suffix):], true
				continue
			}
			r.Stripe = name[len(name)-len(child):]
		}
		if flag != 0 {
			r.flaggedSizes.add(len(suffix))
		}
	}
}

// HasFlaggedAnchors reports whether the answer may depend on stripes other than Stripe.
func (r *Route) HasFlaggedAnchors() bool { return r.flaggedSizes != byteSet{} }

// AppendFlaggedAnchors appends the names of the flagged anchors above Stripe, outermost first.
func (r *Route) AppendFlaggedAnchors(anchors [][]byte) [][]byte {
	if !r.HasFlaggedAnchors() {
		return anchors
	}
	for size := 1; size < len(r.Stripe); size++ {
		if r.flaggedSizes.contains(size) {
			anchors = append(anchors, r.Stripe[len(r.Stripe)-size:])
		}
	}
	return anchors
}

// MakeKey returns the key of the stripe with this lower-case wire-format name.
func (s *State) MakeKey(zone model.ZoneID, stripe []byte) model.Key {
	return s.HashSecret.MakeKey(zone, stripe)
}
