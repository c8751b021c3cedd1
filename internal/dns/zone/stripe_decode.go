package zone

import (
	"fmt"
	"slices"

	"github.com/stripedns/stripedns/internal/base/wire"
	"github.com/stripedns/stripedns/internal/dns/nsec"
	"github.com/stripedns/stripedns/internal/kv"
)

// ErrCorruptStripe means that a value is not a well-formed stripe or page.
var ErrCorruptStripe = nsec.ErrCorruptValue

// stripeView is an encoded stripe with the names that its suffix tokens refer to.
type stripeView struct {
	name, apex []byte
	// rrsets is empty if the stripe does not exist.
	rrsets   []byte
	storedAt int64
	// splitRecord is the encoded SplitRecord, or empty.
	splitRecord []byte
	isChildless bool
}

// parseHeader returns the stripe's name relative to the apex, and a view without names.
func parseHeader(value []byte) (labels []byte, view stripeView, isValid bool) {
	reader := wire.MakeReader(value)
	tag := kv.ValueTag(reader.ReadOctet())
	if labels = readLabels(&reader); len(labels) == 0 {
		view.storedAt = int64(reader.ReadNumber())
	}
	if view.rrsets = reader.GetRest(); hasSplitRecord(view.rrsets) {
		view.splitRecord, view.rrsets = view.rrsets[:splitRecordSize], view.rrsets[splitRecordSize:]
	}
	if view.isChildless = hasChildlessMark(view.rrsets); view.isChildless {
		view.rrsets = view.rrsets[len(childlessMark):]
	}
	return labels, view, tag == kv.TagStripe && !reader.IsInvalid()
}

// IsApexStripe reports whether value is the stripe of its zone's apex.
func IsApexStripe(value []byte) bool {
	labels, _, isValid := parseHeader(value)
	return isValid && len(labels) == 0
}

// GetValueName returns the name of the stripe that value holds, or nil if it holds none.
func GetValueName(value, apex []byte) []byte {
	if labels, _, isValid := parseHeader(value); isValid && len(labels)+len(apex) <= MaxNameLength {
		return slices.Concat(labels, apex)
	}
	return nil
}

// openStripe checks that value, unless it is empty, belongs to name.
func openStripe(value, name, apex []byte) (view stripeView, isValid bool) {
	if len(value) == 0 {
		return stripeView{name: name, apex: apex}, true
	}
	labels, view, isValid := parseHeader(value)
	view.name, view.apex = name, apex
	return view, isValid && string(labels) == string(name[:len(name)-len(apex)])
}

// rrset is an encoded RRset.
type rrset struct {
	// owner holds the labels before the stripe's name.
	owner      []byte
	body       []byte
	ttl        uint32
	recordType uint16
}

// rrsetReader iterates over the RRsets of a stripe.
type rrsetReader struct {
	wire.Reader
	rrset
}

func newRRsetReader(rrsets []byte) rrsetReader {
	return rrsetReader{Reader: wire.MakeReader(rrsets)}
}

func (r *rrsetReader) next() bool {
	data := r.GetRest()
	if len(data) == 0 {
		return false
	}
	head, offset := data[0], 1
	if head&headHasOwner != 0 {
		length := MeasureName(data[1:])
		if length == 0 {
			r.Invalidate()
			return false
		}
		r.owner, offset = data[1:length], 1+length
	}
	r.recordType, r.ttl = commonTypes[head&headTypeMask], commonTTLs[head>>headTTLShift&headTTLMask]
	// Scans spend their time here, so the usual short form is decoded without calls.
	if r.recordType != 0 && r.ttl != 0 && offset < len(data) {
		if end := offset + 1 + int(data[offset]); data[offset] < 0x80 && end <= len(data) {
			r.body = data[offset+1 : end]
			r.Skip(end)
			return true
		}
	}
	if r.Skip(offset); r.recordType == 0 {
		r.recordType = uint16(r.ReadNumber())
	}
	if r.ttl == 0 {
		r.ttl = uint32(r.ReadNumber())
	}
	r.body = r.ReadField()
	return !r.IsInvalid()
}

func (v *stripeView) findSOA() (SOA, bool) {
	for reader := newRRsetReader(v.rrsets); reader.next(); {
		if reader.recordType == typeSOA {
			data := new(wire.MakeReader(reader.body)).ReadField()
			_, _, isValid := getDataLayout(typeSOA).findNames(data)
			return SOA{TTL: reader.ttl, Data: data, StoredAt: v.storedAt}, isValid
		}
	}
	return SOA{}, false
}

// nameBuffer holds one name.
type nameBuffer [MaxNameLength]byte

// dataReader iterates over the records of an RRset.
type dataReader struct {
	wire.Reader
	recordType uint16
	// data is the current record's data. For a name type it lies in the buffer given to next.
	data []byte
}

func (s *rrset) readData() dataReader {
	return dataReader{Reader: wire.MakeReader(s.body), recordType: s.recordType}
}

// next advances to the next record. The buffer must be unchanged since the previous call.
func (r *dataReader) next(stripe *stripeView, buffer *nameBuffer) bool {
	if !r.HasMore() {
		return false
	}
	switch size := getFixedSize(r.recordType); {
	case size > 0:
		r.data = r.ReadSlice(uint64(size))
	case IsNameType(r.recordType):
		r.readTarget(stripe, buffer)
	default:
		r.data = r.ReadField()
	}
	return !r.IsInvalid()
}

func (r *dataReader) readTarget(stripe *stripeView, buffer *nameBuffer) {
	length := 0
	for rest := r.GetRest(); length < len(rest) && rest[length]-1 < MaxLabelLength; {
		length += 1 + int(rest[length])
	}
	labels := r.ReadSlice(uint64(length))
	var suffix []byte
	switch token := r.ReadOctet(); {
	case token == suffixRoot:
		suffix = rootName
	case token == suffixApex:
		suffix = stripe.apex
	case token == suffixStripe:
		suffix = stripe.name
	case token >= suffixPrevious:
		for suffix = r.data; token > suffixPrevious && len(suffix) > 0; token-- {
			suffix = TrimLabel(suffix)
		}
	}
	if r.IsInvalid() || len(suffix) == 0 || length+len(suffix) > MaxNameLength {
		r.Invalidate()
		return
	}
	// The suffix moves first, because it may lie in the buffer.
	copy(buffer[length:], suffix)
	copy(buffer[:], labels)
	r.data = buffer[:length+len(suffix)]
}

// Decoder decodes stripes and reuses its memory. The zero value is ready to use.
type Decoder struct {
	records []Record
	// names holds the owners and targets. When it grows, earlier slices keep the old array.
	names  []byte
	target nameBuffer
}

// Reset invalidates the stripes decoded so far, and reuses their memory.
func (d *Decoder) Reset() { d.records, d.names = d.records[:0], d.names[:0] }

// Decode returns the content of value, which stays valid until Reset or a change to value.
// The SOA record has its stored serial. An owning leaf yields a Stripe without a name, with the records that it owns.
func (d *Decoder) Decode(value, apex []byte) (Stripe, error) {
	if nsec.IsOwningLeaf(value) {
		return d.decodeLeaf(value, apex)
	}
	start := len(d.records)
	labels, view, isValid := parseHeader(value)
	view.name, view.apex = d.joinName(labels, apex), apex
	reader := newRRsetReader(view.rrsets)
	for isValid && reader.next() {
		isValid = d.decodeRRset(&view, &reader.rrset)
	}
	if !isValid || reader.IsInvalid() || len(view.name) > MaxNameLength {
		return Stripe{}, fmt.Errorf("decode a value of %d bytes in zone %s: %w", len(value), FormatName(apex), ErrCorruptStripe)
	}
	return Stripe{
		Name: view.name, Records: d.records[start:], StoredAt: view.storedAt, SplitRecord: parseSplitRecord(view.splitRecord), IsChildless: view.isChildless,
	}, nil
}

// DecodeStripe is Decoder.Decode for the stripe of name, whose value may be empty.
func DecodeStripe(value, name, apex []byte) (Stripe, error) {
	if len(value) == 0 {
		return Stripe{Name: name}, nil
	}
	return new(Decoder).Decode(value, apex)
}

func (d *Decoder) decodeRRset(view *stripeView, set *rrset) (isValid bool) {
	record := Record{Name: view.name, Type: set.recordType, TTL: set.ttl}
	if len(set.owner) > 0 {
		record.Name = d.joinName(set.owner, view.name)
	}
	reader := set.readData()
	for reader.next(view, &d.target) {
		if record.Data = reader.data; IsNameType(record.Type) {
			record.Data = d.joinName(nil, reader.data)
		} else if record.Type == typeSOA && !matchesLayout(record.Type, record.Data) {
			return false
		}
		d.records = append(d.records, record)
	}
	return !reader.IsInvalid() && len(record.Name) <= MaxNameLength
}

func (d *Decoder) joinName(labels, suffix []byte) []byte {
	start := len(d.names)
	d.names = append(append(d.names, labels...), suffix...)
	return d.names[start:len(d.names):len(d.names)]
}

// ListRecords returns the records of a stripe or an owning leaf, sorted by CompareRecords; none for an empty value.
// They may refer to value. The SOA record has its stored serial: see ExtractSOA.
func ListRecords(value, apex []byte) ([]Record, error) {
	if len(value) == 0 {
		return nil, nil
	}
	stripe, err := new(Decoder).Decode(value, apex)
	return stripe.Records, err
}

// IsStripe reports whether a stored value is a stripe.
func IsStripe(value []byte) bool { return len(value) > 0 && kv.ValueTag(value[0]) == kv.TagStripe }
