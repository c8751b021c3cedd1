package reconcile

import (
	"bytes"
	"hash/maphash"
	"slices"

	"github.com/stripedns/stripedns/internal/dns/zone"
)

// writeFlags says where updates have written, relative to a name.
type writeFlags uint8

const (
	writtenAt writeFlags = 1 << iota
	writtenBelow
)

// writeTracker passes the writes that follow Plan.Since to the groups that they concern. It drops those of the groups
// that have their outcome, and so its size does not grow with the run's own updates.
type writeTracker struct {
	hasher *hasher
	// open holds, by root, the groups that are in progress or postponed.
	open map[string]*group
	// lastKey is the highest makeSortKey of a root that was opened. later holds the writes at and below the names after it, by their hash.
	lastKey []byte
	later   map[uint64]writeFlags
}

func (p *Plan) newWriteTracker() writeTracker {
	return writeTracker{hasher: &p.hasher, open: map[string]*group{}, later: p.writes}
}

func (t *writeTracker) hashName(name []byte) uint64 { return maphash.Bytes(t.hasher.seed, name) }

// openGroups takes groups in their order.
func (t *writeTracker) openGroups(groups []*group) {
	for _, current := range groups {
		root := current.getRoot()
		t.open[string(root)], t.lastKey, current.writes = current, makeSortKey(root), t.later[t.hashName(root)]
		for index := range current.names {
			name := &current.names[index]
			name.isChanged = name.isChanged || t.later[t.hashName(name.name)]&writtenAt != 0
		}
	}
}

func (t *writeTracker) closeGroup(current *group) { delete(t.open, string(current.getRoot())) }

// addWrites is a changelog.WriteVisitor.
func (t *writeTracker) addWrites(written []zone.Record) error {
	var previous []byte
	for index := range written {
		if record := &written[index]; !t.hasher.isMaintained(record) && !bytes.Equal(record.Name, previous) {
			previous = record.Name
			t.addWrite(record.Name)
		}
	}
	return nil
}

func (t *writeTracker) addWrite(name []byte) {
	for ancestor, flag := name, writtenAt; ; ancestor, flag = zone.TrimLabel(ancestor), writtenBelow {
		if current := t.open[string(ancestor)]; current != nil {
			current.writes |= flag
			if index := slices.IndexFunc(current.names, func(other nameDifference) bool { return bytes.Equal(other.name, name) }); index >= 0 {
				current.names[index].isChanged = true
			}
		} else if bytes.Compare(makeSortKey(ancestor), t.lastKey) > 0 {
			t.later[t.hashName(ancestor)] |= flag
		}
		if len(ancestor) <= len(t.hasher.served.Layout.Apex) {
			return
		}
	}
}
