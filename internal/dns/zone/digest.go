package zone

import (
	"slices"

	"github.com/miekg/dns"
)

// IsZoneDigest reports whether r is a ZONEMD record at apex, which holds a digest of one serial of the whole zone (RFC 8976).
func (r *Record) IsZoneDigest(apex []byte) bool {
	return r.Type == dns.TypeZONEMD && len(r.Name) == len(apex)
}

// RemoveZoneDigest removes the ZONEMD records at apex. The cluster computes no digest, so every write that gives
// a zone a serial of the cluster's own must call it. It does not modify the array behind s.Records.
func (s *Stripe) RemoveZoneDigest(apex []byte) {
	s.Records = slices.DeleteFunc(slices.Clone(s.Records), func(record Record) bool { return record.IsZoneDigest(apex) })
}
