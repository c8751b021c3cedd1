package query

import (
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/kv"
)

// makeFirstKey returns the key that a lookup of name reads first. A name outside every zone only probes a shard.
func makeFirstKey(state *catalog.State, route *catalog.Route, name []byte) kv.Key {
	if route.Zone == nil {
		return state.MakeKey(kv.ProbeZone, name)
	}
	return state.MakeKey(route.Zone.ID, route.Stripe)
}

// Target describes the name of a lookup before its first read.
type Target struct {
	// Key is that of the name's stripe.
	Key kv.Key
	// IsSplitPoint says that the name is an apex or a split point, which exists even if it has no stripe.
	IsSplitPoint bool
	// IsNarrow is catalog.State.IsNarrowZone for the zone of Key.
	IsNarrow bool
	// Prefix has the labels of the name that precede those of its stripe, in lower case.
	Prefix []byte
	// SplitPointPrefix has the labels that precede the highest flagged split point above the stripe; none if there is no such point.
	SplitPointPrefix []byte
}

func (r *resolution) getTarget() Target {
	if r.route.Zone == nil {
		return Target{Key: r.stripes[0].key}
	}
	target := Target{Key: r.stripes[0].key, IsSplitPoint: r.route.IsSplitPoint(), Prefix: r.name[:len(r.name)-len(r.route.Stripe)]}
	target.IsNarrow = r.state.IsNarrowZone(r.route.Zone.ID)
	r.work.splitPoints = r.route.AppendFlagged(r.work.splitPoints[:0])
	for _, splitPoint := range r.work.splitPoints {
		if len(splitPoint) > len(r.route.Zone.Layout.Apex) {
			target.SplitPointPrefix = r.name[:len(r.name)-len(splitPoint)]
			break
		}
	}
	return target
}

func (r *resolution) countReadBytes() (byteCount int) {
	for index := range r.stripes {
		byteCount += len(r.stripes[index].value)
	}
	return byteCount
}
