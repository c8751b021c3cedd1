package zone

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/base/wire"
	"github.com/stripedns/stripedns/internal/dns/nsec"
)

// A *renewal* replaces the signatures and the TTL of RRsets in a stripe or a page. Each replacement depends only on its own
// RRset, so no concurrent change of the value can make a renewal fail. Integers are unsigned varints.
//
//	renewal     = apex chain_flags iterations salt_length salt replacement...
//	replacement = owner type old_digest ttl signature_count (signature_length signature)...
const (
	renewalIsHashed = 1 << iota
	renewalHasDeltas
)

type rrsetID struct {
	owner      string
	recordType uint16
}

// signedRRset is an RRset with the RRSIG records that cover it.
type signedRRset struct{ members, signatures []Record }

func getCoveredID(record *Record) rrsetID {
	return rrsetID{string(record.Name), record.GetCoveredType()}
}

func groupSignedRRsets(records []Record) map[rrsetID]signedRRset {
	rrsets := map[rrsetID]signedRRset{}
	for _, record := range records {
		id := getCoveredID(&record)
		rrset := rrsets[id]
		if record.Type == dns.TypeRRSIG {
			rrset.signatures = append(rrset.signatures, record)
		} else {
			rrset.members = append(rrset.members, record)
		}
		rrsets[id] = rrset
	}
	return rrsets
}

func (s signedRRset) getDigest() []byte {
	var identities []byte
	for _, record := range slices.Concat(s.members, s.signatures) {
		identities = wire.AppendField(identities, record.AppendIdentity(nil))
	}
	digest := sha256.Sum256(identities)
	return digest[:]
}

// ListValueRecords returns the records in a stripe or a page; none for any other value. Those of one name are adjacent, and
// sorted by CompareRecords.
func (l *Layout) ListValueRecords(decoder *Decoder, value []byte) ([]Record, error) {
	switch {
	case nsec.IsPage(value):
		return l.listPageRecords(value)
	case IsStripe(value):
		stripe, err := decoder.Decode(value, l.Apex)
		return stripe.Records, err
	default:
		return nil, nil
	}
}

// ReplaceValueRecords returns value with records, which are the result of ListValueRecords with other signatures.
func (l *Layout) ReplaceValueRecords(value []byte, records []Record) ([]byte, error) {
	if nsec.IsPage(value) {
		return l.replacePageRecords(value, records)
	}
	stripe, err := new(Decoder).Decode(value, l.Apex)
	if err != nil {
		return nil, err
	}
	stripe.Records = records
	return stripe.AppendValue(nil, l.Apex)
}

// EncodeRenewal returns the renewal from oldValue towards newValue. It leaves out each RRset that is unsigned in one of them, or
// whose data differ.
func (l *Layout) EncodeRenewal(oldValue, newValue []byte) ([]byte, error) {
	oldRecords, err := l.ListValueRecords(new(Decoder), oldValue)
	if err != nil {
		return nil, err
	}
	newRecords, err := l.ListValueRecords(new(Decoder), newValue)
	if err != nil {
		return nil, err
	}
	return l.EncodeRecordRenewal(oldRecords, newRecords), nil
}

// EncodeRecordRenewal is EncodeRenewal for results of ListValueRecords.
func (l *Layout) EncodeRecordRenewal(oldRecords, newRecords []Record) []byte {
	var flags byte
	if l.Chain.IsHashed {
		flags |= renewalIsHashed
	}
	if l.Chain.HasDeltas {
		flags |= renewalHasDeltas
	}
	renewal := wire.AppendField(binary.AppendUvarint(append(bytes.Clone(l.Apex), flags), uint64(l.Chain.Iterations)), l.Chain.Salt)
	oldRRsets, newRRsets := groupSignedRRsets(oldRecords), groupSignedRRsets(newRecords)
	for index := range newRecords {
		id := getCoveredID(&newRecords[index])
		before, after := oldRRsets[id], newRRsets[id]
		delete(newRRsets, id)
		if len(before.signatures) == 0 || len(after.signatures) == 0 || bytes.Equal(before.getDigest(), after.getDigest()) ||
			!slices.EqualFunc(before.members, after.members, func(a, b Record) bool { return bytes.Equal(a.Data, b.Data) }) {
			continue
		}
		renewal = append(binary.AppendUvarint(append(renewal, id.owner...), uint64(id.recordType)), before.getDigest()...)
		renewal = binary.AppendUvarint(binary.AppendUvarint(renewal, uint64(after.signatures[0].TTL)), uint64(len(after.signatures)))
		for _, signature := range after.signatures {
			renewal = wire.AppendField(renewal, signature.Data)
		}
	}
	return renewal
}

// EvaluateRenewal returns value after the replacements of renewal whose RRset and signatures are unchanged. It reports false if
// an argument is malformed, or the result exceeds MaxStripeSize.
func EvaluateRenewal(value, renewal []byte) (renewed []byte, isValid bool) {
	reader := wire.MakeReader(renewal)
	apex, flags := readName(&reader), reader.ReadOctet()
	layout := Layout{Apex: apex, Chain: &nsec.Chain{
		IsHashed: flags&renewalIsHashed != 0, HasDeltas: flags&renewalHasDeltas != 0, Iterations: uint16(reader.ReadNumber()), Salt: reader.ReadField(),
	}}
	if reader.IsInvalid() {
		return nil, false
	}
	records, err := layout.ListValueRecords(new(Decoder), value)
	if err != nil {
		return nil, false
	}
	rrsets, isChanged := groupSignedRRsets(records), false
	for reader.HasMore() {
		id, oldDigest, signatures := readReplacement(&reader)
		if reader.IsInvalid() {
			return nil, false
		}
		if rrset := rrsets[id]; len(rrset.members) > 0 && bytes.Equal(rrset.getDigest(), oldDigest) {
			for index := range rrset.members {
				rrset.members[index].TTL = signatures[0].TTL
			}
			rrsets[id], isChanged = signedRRset{rrset.members, signatures}, true
		}
	}
	if !isChanged {
		return value, true
	}
	records = records[:0]
	for _, rrset := range rrsets {
		records = append(append(records, rrset.members...), rrset.signatures...)
	}
	slices.SortFunc(records, func(a, b Record) int { return CompareRecords(&a, &b) })
	renewed, err = layout.ReplaceValueRecords(value, records)
	return renewed, err == nil
}

// readReplacement fails reader unless it has at least one signature, and each is a valid record that covers the RRset.
func readReplacement(reader *wire.Reader) (id rrsetID, oldDigest []byte, signatures []Record) {
	owner := readName(reader)
	id, oldDigest = rrsetID{string(owner), uint16(reader.ReadNumber())}, reader.ReadSlice(sha256.Size)
	ttl := uint32(reader.ReadNumber())
	for count := reader.ReadNumber(); count > 0 && !reader.IsInvalid(); count-- {
		signature := Record{Name: owner, Type: dns.TypeRRSIG, TTL: ttl, Data: reader.ReadField()}
		if signature.Validate() != nil || signature.GetCoveredType() != id.recordType {
			reader.Invalidate()
		}
		signatures = append(signatures, signature)
	}
	if len(signatures) == 0 {
		reader.Invalidate()
	}
	return id, oldDigest, signatures
}
