package deletionlimit

import (
	"bytes"
	"maps"
	"slices"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/dns/dnswire"
	"github.com/stripedns/stripedns/internal/dns/zone"
)

// Deletions holds what an update does to each name that it deletes from or delegates.
//
// An RRset can vanish if the update deletes from it, and adds no record to it that it does not delete again. The deletion of one record of
// several counts too, because concurrent updates may delete the others. A new delegation deletes the names below it from every answer.
type Deletions map[string]*nameEdit

type nameEdit struct {
	// deletedTypes has dns.TypeANY for the deletion of the name.
	deletedTypes map[uint16]bool
	// added holds, by type, the records that no later change deletes.
	added map[uint16][]zone.Record
	// addedTypes includes the additions that a later change deletes. mayIgnoreAddition says that two of them conflict.
	addedTypes        map[uint16]bool
	mayIgnoreAddition bool
}

// ListDeletions omits the names whose RRsets are only replaced, unless they get NS records.
func ListDeletions(changes []zone.Change, apex []byte) Deletions {
	deletions := Deletions{}
	for _, change := range changes {
		mayDelete := change.Kind != zone.AddRecord || change.Type == dns.TypeNS && len(change.Name) > len(apex)
		if mayDelete && deletions[string(change.Name)] == nil {
			deletions[string(change.Name)] = &nameEdit{deletedTypes: map[uint16]bool{}, added: map[uint16][]zone.Record{}, addedTypes: map[uint16]bool{}}
		}
	}
	for index := range changes {
		if edit := deletions[string(changes[index].Name)]; edit != nil {
			edit.addChange(&changes[index])
		}
	}
	maps.DeleteFunc(deletions, func(name string, edit *nameEdit) bool {
		edit.mayIgnoreAddition = zone.HasConflictingTypes(edit.addedTypes)
		return !edit.addsDelegation(name, apex) && !slices.ContainsFunc(slices.Collect(maps.Keys(edit.deletedTypes)), edit.mayRemove)
	})
	return deletions
}

func (e *nameEdit) addChange(change *zone.Change) {
	switch change.Kind {
	case zone.AddRecord:
		e.added[change.Type] = append(e.added[change.Type], change.Record)
		e.addedTypes[change.Type] = true
	case zone.DeleteRecord:
		e.deletedTypes[change.Type] = true
		e.added[change.Type] = slices.DeleteFunc(e.added[change.Type], func(record zone.Record) bool { return zone.CompareRecords(&record, &change.Record) == 0 })
	case zone.DeleteRRset:
		e.deletedTypes[change.Type], e.added[change.Type] = true, nil
	case zone.DeleteName:
		e.deletedTypes[dns.TypeANY] = true
		clear(e.added)
	}
}

func (e *nameEdit) mayRemove(recordType uint16) bool {
	return (e.deletedTypes[recordType] || e.deletedTypes[dns.TypeANY]) && (len(e.added[recordType]) == 0 || e.mayIgnoreAddition)
}

func (e *nameEdit) addsDelegation(name string, apex []byte) bool {
	return len(e.added[dns.TypeNS]) > 0 && len(name) > len(apex)
}

// IsNewDelegation reports whether the update gives name its first NS records. stored is the stripe of name.
func (d Deletions) IsNewDelegation(name []byte, stored []zone.Record, apex []byte) bool {
	return d[string(name)].addsDelegation(string(name), apex) &&
		!slices.ContainsFunc(stored, func(record zone.Record) bool { return record.Type == dns.TypeNS && bytes.Equal(record.Name, name) })
}

// isHidden reports whether name lies below a new delegation, and below no stored one, and is not one of its name servers.
func (d Deletions) isHidden(name, apex []byte, isDelegation map[string]bool) (isHidden bool) {
	for ancestor := zone.TrimLabel(name); len(ancestor) > len(apex); ancestor = zone.TrimLabel(ancestor) {
		if isDelegation[string(ancestor)] {
			return false
		}
		if edit := d[string(ancestor)]; edit != nil && edit.addsDelegation(string(ancestor), apex) {
			isHidden = isHidden || isDelegation[string(name)] ||
				!slices.ContainsFunc(edit.added[dns.TypeNS], func(record zone.Record) bool { return bytes.Equal(dnswire.AppendLower(nil, record.Data), name) })
		}
	}
	return isHidden
}

// ListNames returns the names in order.
func (d Deletions) ListNames() (names [][]byte) {
	for _, name := range slices.Sorted(maps.Keys(d)) {
		names = append(names, []byte(name))
	}
	return names
}

// CountIn returns the number of names at which an RRset of the stored records can vanish or be hidden. A name below a delegation
// in records counts as the closest such delegation.
func (d Deletions) CountIn(records []zone.Record, apex []byte) int {
	isDelegation, isCounted := map[string]bool{}, map[string]bool{}
	for _, record := range records {
		if record.Type == dns.TypeNS {
			isDelegation[string(record.Name)] = true
		}
	}
	for _, record := range records {
		if edit := d[string(record.Name)]; (edit == nil || !edit.mayRemove(record.Type)) &&
			(len(record.Name) == len(apex) || !d.isHidden(record.Name, apex, isDelegation)) {
			continue
		}
		countedName := record.Name
		for ancestor := record.Name; len(ancestor) > len(apex); ancestor = zone.TrimLabel(ancestor) {
			if isDelegation[string(ancestor)] {
				countedName = ancestor
				break
			}
		}
		isCounted[string(countedName)] = true
	}
	return len(isCounted)
}
