package kernelfilter

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/base/timeutil"
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

// updatePauseFactor keeps the updates of the anchors, which visit every zone, to 5% of one core.
const updatePauseFactor = 20

// unfilteredZone replaces the ID of an anchor at or below a flagged split point, whose names may exist without a stripe.
const unfilteredZone = anchorValue(kv.CatalogZone)

// anchorValue is the ID of an anchor's zone, with narrowZoneFlag if catalog.State.IsNarrowZone. Its upper half
// is kv.HashSecret.GetPositionOffset if the zone is colocated, and otherwise 0.
type anchorValue uint64

const narrowZoneFlag = 1 << 31

// Run keeps the program's copy of the zones up to date until ctx is done.
func (f *Filter) Run(ctx context.Context) {
	changes := make(chan *catalog.State, 1)
	f.options.Catalog.Subscribe(func(state *catalog.State) {
		select {
		case <-changes:
		default:
		}
		changes <- state
	})
	for wasComplete := true; ; {
		select {
		case state := <-changes:
			start := time.Now()
			err := f.updateAnchors(state)
			if err != nil && wasComplete {
				f.options.Logger.Warn("the kernel filter tests only source addresses", "error", err)
			}
			wasComplete = err == nil
			_ = timeutil.Sleep(ctx, updatePauseFactor*time.Since(start)) // The next select sees the end of ctx.
		case <-ctx.Done():
			return
		}
	}
}

func (f *Filter) updateAnchors(state *catalog.State) error {
	anchors, err := listAnchors(state)
	if err == nil {
		err = f.installAnchors(anchors)
	}
	if err != nil {
		f.shared.hasAnchors.Store(0)
	} else {
		f.shared.hasAnchors.Store(1)
	}
	return err
}

// listAnchors omits the split points that a nested zone hides. The longest anchor that is a suffix of
// a name then gives its zone and its stripe, as catalog.State.Route does.
func listAnchors(state *catalog.State) (map[anchorKey]anchorValue, error) {
	anchors := map[anchorKey]anchorValue{}
	for served := range state.VisitZones {
		value := anchorValue(served.ID)
		if state.IsNarrowZone(served.ID) {
			value |= narrowZoneFlag
		} else if state.IsColocatedZone(served.ID) {
			value |= anchorValue(state.HashSecret.GetPositionOffset(served.ID)) << 32
		}
		for _, name := range append(slices.Collect(maps.Keys(served.Layout.Anchors)), string(served.Layout.Apex)) {
			if len(name) > anchorKeySize {
				return nil, fmt.Errorf("zone or split point %s has %d bytes, the limit is %d",
					zone.FormatName([]byte(name)), len(name), anchorKeySize)
			}
			var key anchorKey
			if copy(key[:], name); state.Route([]byte(name)).Zone != served {
				continue
			}
			if anchors[key] = value; isWithinFlagged(&served.Layout, []byte(name)) {
				anchors[key] = unfilteredZone
			}
		}
	}
	if len(anchors) > maxAnchorCount {
		return nil, fmt.Errorf("there are %d zones and split points, the limit is %d", len(anchors), maxAnchorCount)
	}
	return anchors, nil
}

func isWithinFlagged(layout *zone.Layout, name []byte) bool {
	for ; len(name) > len(layout.Apex); name = zone.TrimLabel(name) {
		if layout.Anchors[string(name)] {
			return true
		}
	}
	return false
}

func (f *Filter) installAnchors(anchors map[anchorKey]anchorValue) error {
	for key := range f.installedAnchors {
		if _, isKept := anchors[key]; !isKept {
			if err := f.anchors.Delete(key); err != nil {
				return err
			}
			delete(f.installedAnchors, key)
		}
	}
	for key, value := range anchors {
		if installed, isInstalled := f.installedAnchors[key]; !isInstalled || installed != value {
			if err := f.anchors.Put(key, uint64(value)); err != nil {
				return err
			}
			f.installedAnchors[key] = value
			f.shared.anchorLengths[key.getLength()].Store(1)
		}
	}
	return nil
}

func (k anchorKey) getLength() (length int) {
	for k[length] != 0 {
		length += 1 + int(k[length])
	}
	return length + 1
}
