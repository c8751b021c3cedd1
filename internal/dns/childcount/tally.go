package childcount

import (
	"bytes"
	"maps"
	"slices"

	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

// Tally passes on the values of a whole zone that is being imported, and adds its counters.
type Tally struct {
	zone Zone
	emit func(key kv.Key, value []byte)
	// counts holds both kinds of counters.
	counts map[kv.Key]int64
	// splitPoints holds the value of each split point until its children are known; nil if it has no stripe.
	splitPoints map[string][]byte
}

// NewTally returns a Tally that passes each value to emit, which must not retain it. The layout must know every marker.
func (z Zone) NewTally(emit func(key kv.Key, value []byte)) *Tally {
	t := &Tally{zone: z, emit: emit, counts: map[kv.Key]int64{}, splitPoints: map[string][]byte{}}
	for name := range z.Layout.VisitSplitPoints {
		if z.Layout.CountsChildren() {
			t.splitPoints[name] = nil
			t.countChild([]byte(name))
		}
	}
	return t
}

// AddValue takes a stripe or a page.
func (t *Tally) AddValue(name, value []byte) {
	if _, isSplitPoint := t.splitPoints[string(name)]; isSplitPoint {
		t.splitPoints[string(name)] = bytes.Clone(value)
		return
	}
	if len(t.splitPoints) > 0 && zone.Exists(value, false, t.zone.Layout.Chain != nil) {
		t.countChild(name)
	}
	t.emit(t.zone.State.MakeKey(t.zone.ID, name), value)
}

func (t *Tally) countChild(name []byte) {
	if t.zone.IsCounted(name) {
		key := t.zone.GetShardCounterKey(name)
		if t.counts[key]++; t.counts[key] == 1 {
			t.counts[t.zone.getTotalCounterKey(zone.TrimLabel(name))]++
		}
	}
}

// Finish emits the stripes of the split points, and the counters.
func (t *Tally) Finish() (err error) {
	for _, text := range slices.Sorted(maps.Keys(t.splitPoints)) {
		name, value := []byte(text), t.splitPoints[text]
		// A split point without records gets a stripe too, because it would otherwise have no version.
		if isChildless := t.counts[t.zone.getTotalCounterKey(name)] == 0; isChildless || len(value) == 0 {
			if value, err = zone.CopyWithChildless(value, name, t.zone.Layout.Apex, isChildless); err != nil {
				return err
			}
		}
		if len(value) > 0 {
			t.emit(t.zone.State.MakeKey(t.zone.ID, name), value)
		}
	}
	for _, key := range slices.SortedFunc(maps.Keys(t.counts), kv.Key.Compare) {
		t.emit(key, (&Counter{Count: t.counts[key]}).Encode())
	}
	return nil
}
