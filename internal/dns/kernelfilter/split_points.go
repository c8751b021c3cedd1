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

// updatePauseFactor keeps the updates of the split points, which visit every zone, to 5% of one core.
const updatePauseFactor = 20

// unfilteredZone replaces the ID of a split point at or below a flagged split point, whose names may exist without a stripe.
const unfilteredZone = splitPointValue(kv.CatalogZone)

// splitPointValue is the ID of a split point's zone, with narrowZoneFlag if catalog.State.IsNarrowZone. Its upper half
// is kv.HashSecret.GetPositionOffset if the zone is colocated, and otherwise 0.
type splitPointValue uint64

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
			err := f.updateSplitPoints(state)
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

func (f *Filter) updateSplitPoints(state *catalog.State) error {
	splitPoints, err := listSplitPoints(state)
	if err == nil {
		err = f.installSplitPoints(splitPoints)
	}
	if err != nil {
		f.shared.hasSplitPoints.Store(0)
	} else {
		f.shared.hasSplitPoints.Store(1)
	}
	return err
}

// listSplitPoints omits the split points that a nested zone hides. The longest split point that is a suffix of
// a name then gives its zone and its stripe, as catalog.State.Route does.
func listSplitPoints(state *catalog.State) (map[splitPointKey]splitPointValue, error) {
	splitPoints := map[splitPointKey]splitPointValue{}
	for served := range state.VisitZones {
		value := splitPointValue(served.ID)
		if state.IsNarrowZone(served.ID) {
			value |= narrowZoneFlag
		} else if state.IsColocatedZone(served.ID) {
			value |= splitPointValue(state.HashSecret.GetPositionOffset(served.ID)) << 32
		}
		for _, name := range append(slices.Collect(maps.Keys(served.Layout.SplitPoints)), string(served.Layout.Apex)) {
			if len(name) > splitPointKeySize {
				return nil, fmt.Errorf("zone or split point %s has %d bytes, the limit is %d",
					zone.FormatName([]byte(name)), len(name), splitPointKeySize)
			}
			var key splitPointKey
			if copy(key[:], name); state.Route([]byte(name)).Zone != served {
				continue
			}
			if splitPoints[key] = value; isWithinFlagged(&served.Layout, []byte(name)) {
				splitPoints[key] = unfilteredZone
			}
		}
	}
	if len(splitPoints) > maxSplitPointCount {
		return nil, fmt.Errorf("there are %d zones and split points, the limit is %d", len(splitPoints), maxSplitPointCount)
	}
	return splitPoints, nil
}

func isWithinFlagged(layout *zone.Layout, name []byte) bool {
	for ; len(name) > len(layout.Apex); name = zone.TrimLabel(name) {
		if layout.SplitPoints[string(name)] {
			return true
		}
	}
	return false
}

func (f *Filter) installSplitPoints(splitPoints map[splitPointKey]splitPointValue) error {
	for key := range f.installedSplitPoints {
		if _, isKept := splitPoints[key]; !isKept {
			if err := f.splitPoints.Delete(key); err != nil {
				return err
			}
			delete(f.installedSplitPoints, key)
		}
	}
	for key, value := range splitPoints {
		if installed, isInstalled := f.installedSplitPoints[key]; !isInstalled || installed != value {
			if err := f.splitPoints.Put(key, uint64(value)); err != nil {
				return err
			}
			f.installedSplitPoints[key] = value
			f.shared.splitPointLengths[key.getLength()].Store(1)
		}
	}
	return nil
}

func (k splitPointKey) getLength() (length int) {
	for k[length] != 0 {
		length += 1 + int(k[length])
	}
	return length + 1
}
