package registry

import (
	"encoding/binary"
	"strconv"

	"github.com/miekg/dns"
)

// Record is a resource record of class IN with the zone's TTL. Names in it are uncompressed and
// in lower case.
type Record struct {
	Owner []byte
	Type  uint16
	Data  []byte
}

// outOfZoneSuffix is the parent of all name servers outside the zone.
const outOfZoneSuffix = "\x07example\x03net\x00"

// hostingCompanyCount is the number of distinct pairs of out-of-zone name servers.
const hostingCompanyCount = 1000

// Builder computes records without allocating. A result is valid until the next call.
// It is not safe for concurrent use.
type Builder struct {
	zone    *Zone
	buffer  []byte
	records []Record
}

// NewBuilder returns a Builder for the zone.
func (z *Zone) NewBuilder() *Builder { return &Builder{zone: z} }

// BuildAnswer returns what a query of type A yields for the name at index after the update with
// stamp: the A RRset of a host or the NS RRset of a delegation, and the glue that belongs to it.
// An update replaces exactly that RRset.
func (b *Builder) BuildAnswer(index uint32, stamp Stamp) (rrset, glue []Record) {
	b.buffer, b.records = b.buffer[:0], b.records[:0]
	kind := b.zone.GetKind(index)
	if kind == Nonexistent {
		return nil, nil
	}
	owner := b.retain(b.zone.AppendName(b.buffer, index))
	if kind == Host {
		b.addHostAddresses(owner, index, stamp)
		return b.records, nil
	}

	glueIndex, hostNumber := index, uint32(1)
	if kind == SiblingDelegation {
		glueIndex, hostNumber = b.zone.chooseProvider(index)
	}
	if kind == Delegation {
		b.add(owner, dns.TypeNS, b.appendOutOfZoneServer(index, '1'))
	} else {
		b.add(owner, dns.TypeNS, b.zone.AppendName(appendNumberedLabel(b.buffer, "ns", uint64(hostNumber)), glueIndex))
	}
	if stamp == (Stamp{}) {
		b.add(owner, dns.TypeNS, b.appendOutOfZoneServer(index, '2'))
	} else {
		b.add(owner, dns.TypeNS, appendStampServer(b.buffer, b.zone.encodeStamp(index, stamp)))
	}
	if kind != Delegation {
		b.addGlue(b.records[0].Data, glueIndex, hostNumber)
	}
	return b.records[:2], b.records[2:]
}

// BuildSubtree returns all original records at and below the name at index.
func (b *Builder) BuildSubtree(index uint32) []Record {
	rrset, _ := b.BuildAnswer(index, Stamp{})
	zone, owner := b.zone, rrset[0].Owner
	switch zone.GetKind(index) {
	case Host:
		b.addAAAA(owner, index)
		if zone.drawPercent(index, propertyLarge) < zone.spec.LargePercent {
			b.addSubdomains(owner, index)
		}
		return b.records
	case SiblingDelegation:
		b.records = rrset // The glue is in the provider's subtree.
	}
	if zone.HasDS(index, Stamp{}) {
		b.addDS(owner, index)
	}
	if zone.isPopularProvider(index) {
		for number := uint32(2); int(number) <= zone.spec.ProviderHostCount; number++ {
			b.addGlue(b.retain(append(appendNumberedLabel(b.buffer, "ns", uint64(number)), owner...)), index, number)
		}
	}
	return b.records
}

// BuildUpdate returns the records that the update with stamp writes. A creation also writes the glue below its name.
func (b *Builder) BuildUpdate(index uint32, stamp Stamp) []Record {
	rrset, _ := b.BuildAnswer(index, stamp)
	isCreated := b.zone.IsCreated(index)
	if !isCreated || b.zone.GetKind(index) != GlueDelegation {
		b.records = rrset
	}
	if (isCreated || b.zone.ChangesDS(index)) && b.zone.HasDS(index, stamp) {
		b.addDS(rrset[0].Owner, index)
	}
	return b.records
}

func (b *Builder) addGlue(host []byte, index, hostNumber uint32) {
	b.addA(host, index+hostNumber-1)
	b.addAAAA(host, index+hostNumber-1)
}

// retain adopts extended, which is b.buffer with bytes appended, and returns those bytes.
func (b *Builder) retain(extended []byte) []byte {
	start := len(b.buffer)
	b.buffer = extended
	return extended[start:]
}

// add appends a record whose data is the bytes that extended appends to b.buffer.
func (b *Builder) add(owner []byte, recordType uint16, extended []byte) {
	b.records = append(b.records, Record{Owner: owner, Type: recordType, Data: b.retain(extended)})
}

func (b *Builder) addHostAddresses(owner []byte, index uint32, stamp Stamp) {
	if stamp == (Stamp{}) {
		b.addA(owner, index)
		return
	}
	encoded := b.zone.encodeStamp(index, stamp)
	for field := range stampFieldCount {
		b.add(owner, dns.TypeA, appendStampAddress(b.buffer, encoded, field))
	}
}

// addA adds an address in the reserved block 240.0.0.0/8.
func (b *Builder) addA(owner []byte, index uint32) {
	random := b.zone.hashIndex(index, propertyAddress)
	b.add(owner, dns.TypeA, append(b.buffer, originalAddressOctet, byte(random), byte(random>>8), byte(random>>16)))
}

// addAAAA adds an address in the documentation block 2001:db8::/32.
func (b *Builder) addAAAA(owner []byte, index uint32) {
	random := b.zone.hashIndex(index, propertyAddress)
	prefix := binary.BigEndian.AppendUint64(b.buffer, 0x20010db8<<32|random>>32)
	b.add(owner, dns.TypeAAAA, binary.BigEndian.AppendUint64(prefix, random))
}

func (b *Builder) addDS(owner []byte, index uint32) {
	random := b.zone.hashIndex(index, propertyDS)
	data := append(binary.BigEndian.AppendUint16(b.buffer, uint16(random>>8)), dns.ECDSAP256SHA256, dns.SHA256)
	for range 4 {
		random = mixBits(random)
		data = binary.BigEndian.AppendUint64(data, random)
	}
	b.add(owner, dns.TypeDS, data)
}

func (b *Builder) addSubdomains(owner []byte, index uint32) {
	for number := range b.zone.spec.LargeRecordCount {
		name := b.retain(append(appendNumberedLabel(b.buffer, "h", uint64(number)), owner...))
		b.addA(name, index+uint32(number)+1)
	}
}

func (b *Builder) appendOutOfZoneServer(index uint32, digit byte) []byte {
	company := b.zone.hashIndex(index, propertyProvider) % hostingCompanyCount
	return append(appendNumberedLabel(append(b.buffer, 3, 'n', 's', digit), "host", company), outOfZoneSuffix...)
}

func appendNumberedLabel(dst []byte, prefix string, number uint64) []byte {
	start := len(dst)
	dst = strconv.AppendUint(append(append(dst, 0), prefix...), number, 10)
	dst[start] = byte(len(dst) - start - 1)
	return dst
}
