package zone

import (
	"encoding/binary"

	"github.com/miekg/dns"
)

// minReusableValidity is the time in seconds that the signatures of a reused record must stay valid.
const minReusableValidity = 3600

// HasOptOut reports whether value is a leaf whose first record has the opt-out flag.
func (c *Chain) HasOptOut(value []byte) bool {
	view, _ := openPage(value)
	link, _ := c.GetLink(ChainEntry{view.entries.readField(), view.entries.readField()})
	return link.IsOptOut
}

// IsReusableCover reports whether entry, which was read at the Unix time readAt and may have been replaced since, can still serve as
// the record that covers key. That is so if a resolver can deny nothing by it (RFC 8198, section 5.2). Opt-out leaves open
// whether the names in its interval exist, and the record of a delegation can deny only the type DS, which this one lists.
func (c *Chain) IsReusableCover(entry ChainEntry, key []byte, readAt, now int64) bool {
	reader := fieldReader{rest: entry.Body}
	ttl := int64(reader.readVarint())
	link, _ := c.ParseLink(reader.readField())
	if !link.IsOptOut || !link.HasType(typeNS) || !link.HasType(dns.TypeDS) || now-readAt >= ttl || !IsBetween(entry.Key, key, link.Next) {
		return false
	}
	for len(reader.rest) > 0 {
		reader.readVarint()
		signature := reader.readField()
		if len(signature) < expirationOffset+4 || int32(binary.BigEndian.Uint32(signature[expirationOffset:])-uint32(now)) < minReusableValidity {
			return false
		}
	}
	return true
}
