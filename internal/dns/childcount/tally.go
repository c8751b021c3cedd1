package childcount

import (
	"bytes"
	"maps"
	"slices"
	"sync"

	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

// Tally counts the children of the split points of a whole zone that is being imported.
type Tally struct {
	zone Zone
	// splitPoints holds the value of each split point until its children are known; nil if it has no stripe.
	splitPoints map[string]*[]byte

	mutex sync.Mutex
	// counts holds both kinds of counters.
	counts map[kv.Key]int64
}

// NewTally returns an empty Tally. The layout must know every split record.
func (z Zone) NewTally() *Tally {
	t := &Tally{zone: z, counts: map[kv.Key]int64{}, splitPoints: map[string]*[]byte{}}
	for name := range z.Layout.VisitSplitPoints {
		if z.Layout.CountsChildren() {
			t.splitPoints[name] = new([]byte)
			t.countChild([]byte(name))
		}
	}
	return t
}

// AddValue takes a stripe or a page, and reports whether Finish emits it. It is safe for concurrent use.
func (t *Tally) AddValue(name, value []byte) (isHeld bool) {
	if held := t.splitPoints[string(name)]; held != nil {
		*held = bytes.Clone(value)
		return true
	}
	if len(t.splitPoints) > 0 && zone.Exists(value, false, t.zone.Layout.Chain != nil) {
		t.countChild(name)
	}
	return false
}

func (t *Tally) countChild(name []byte) {
	if t.zone.IsCounted(name) {
		key := t.zone.GetShardCounterKey(name)
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if t.counts[key]++; t.counts[key] == 1 {
			t.counts[t.zone.getTotalCounterKey(zone.TrimLabel(name))]++
		}
	}
}

// Finish emits the stripes of the split points, and the counters.
func (t *Tally) Finish(emit func(key kv.Key, value []byte)) (err error) {
	for _, text := range slices.Sorted(maps.Keys(t.splitPoints)) {
		name, value := []byte(text), *t.splitPoints[text]
		// A split point without records gets a stripe too, because it would otherwise have no version.
		if isChildless := t.counts[t.zone.getTotalCounterKey(name)] == 0; isChildless || len(value) == 0 {
			if value, err = zone.CopyWithChildless(value, name, t.zone.Layout.Apex, isChildless); err != nil {
				return err
			}
		}
		if len(value) > 0 {
			emit(t.zone.State.MakeKey(t.zone.ID, name), value)
		}
	}
	for _, key := range slices.SortedFunc(maps.Keys(t.counts), kv.Key.Compare) {
		emit(key, (&Counter{Count: t.counts[key]}).Encode())
	}
	return nil
}
