package deletionlimit

import (
	"maps"
	"slices"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/dns/zone"
)

// Deletions holds what an update does to each name that it deletes from.
//
// An RRset can vanish if the update deletes from it, and adds no record to it that it does not delete again. The deletion of one record of
// several counts too, because concurrent updates may delete the others.
type Deletions map[string]*nameEdit

type nameEdit struct {
	// deletedTypes has dns.TypeANY for the deletion of the name.
	deletedTypes map[uint16]bool
	// added holds, by type, the records that no later change deletes.
	added map[uint16][]zone.Record
}

// ListDeletions omits the names whose RRsets are only replaced.
func ListDeletions(changes []zone.Change) Deletions {
	deletions := Deletions{}
	for _, change := range changes {
		if change.Kind != zone.AddRecord && deletions[string(change.Name)] == nil {
			deletions[string(change.Name)] = &nameEdit{deletedTypes: map[uint16]bool{}, added: map[uint16][]zone.Record{}}
		}
	}
	for index := range changes {
		if edit := deletions[string(changes[index].Name)]; edit != nil {
			edit.addChange(&changes[index])
		}
	}
	maps.DeleteFunc(deletions, func(_ string, edit *nameEdit) bool {
		return !slices.ContainsFunc(slices.Collect(maps.Keys(edit.deletedTypes)), edit.mayRemove)
	})
	return deletions
}

func (e *nameEdit) addChange(change *zone.Change) {
	switch change.Kind {
	case zone.AddRecord:
		e.added[change.Type] = append(e.added[change.Type], change.Record)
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
	return (e.deletedTypes[recordType] || e.deletedTypes[dns.TypeANY]) && len(e.added[recordType]) == 0
}

// ListNames returns the names in order.
func (d Deletions) ListNames() (names [][]byte) {
	for _, name := range slices.Sorted(maps.Keys(d)) {
		names = append(names, []byte(name))
	}
	return names
}

// CountIn returns the number of names at which an RRset of the stored records can vanish. A name below a delegation
// in records counts as the closest such delegation.
func (d Deletions) CountIn(records []zone.Record, apex []byte) int {
	isDelegation, isCounted := map[string]bool{}, map[string]bool{}
	for _, record := range records {
		if record.Type == dns.TypeNS {
			isDelegation[string(record.Name)] = true
		}
	}
	for _, record := range records {
		if edit := d[string(record.Name)]; edit == nil || !edit.mayRemove(record.Type) {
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
