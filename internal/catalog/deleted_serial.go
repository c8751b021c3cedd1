package catalog

import (
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

// maxDeletedSerials bounds State.DeletedSerials.
const maxDeletedSerials = 1024

// recordDeletedSerial keeps the fields from which the serial of deleted can be estimated. The exact serial is stored in a data
// shard, whose recovery loses it, and not at all if the apex is already lost.
func (s *State) recordDeletedSerial(deleted *Zone) {
	if s.GetFormat() < kv.Format5 {
		return
	}
	entry := &Zone{
		Name: deleted.Name, ID: deleted.ID, Layout: zone.Layout{Apex: deleted.Layout.Apex},
		SOA: deleted.SOA, FormerSOA: deleted.FormerSOA, RaisedSerial: deleted.RaisedSerial,
	}
	if deleted.HasStaticSignatures() {
		entry.Layout.Chain = deleted.Layout.Chain
	}
	s.DeletedSerials = appendBounded(s.DeletedSerials, entry, maxDeletedSerials)
}
