package zone

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/kv"
)

// A serial is stored in one of two ways, which StoredAt tells apart.
//
// Normally it is served as it is stored, and StoredAt is FixedSerial. After a write that has
// changed only the serial, StoredAt is lower than that by the stripe's content version: the version that
// the stripe had before the first of such writes in a row.
//
// In a zone of kv.Format1 that has had no new serial since, StoredAt is a Unix time, and the served serial is the stored
// one plus the seconds since.
const (
	FixedSerial = math.MaxInt64
	// maxClockTime separates the two ranges of StoredAt.
	maxClockTime = 1 << 40
	// clockMarginSeconds exceeds the skew between the front ends that serve a clock serial.
	clockMarginSeconds = 300
	// soaTimersSize covers SERIAL, REFRESH, RETRY, EXPIRE and MINIMUM, which end the data of an SOA record.
	soaTimersSize = 20
)

// SOA is a zone's stored SOA record. The catalog caches it for negative answers, with an old serial.
type SOA struct {
	TTL uint32
	// Data holds the stored serial.
	Data     []byte
	StoredAt int64
}

// ExtractSOA returns a copy of the SOA record in the value of an apex stripe.
func ExtractSOA(value, apex []byte) (SOA, error) {
	stripe, isValid := openStripe(value, apex, apex)
	if soa, isFound := stripe.findSOA(); isValid && isFound {
		soa.Data = slices.Clone(soa.Data)
		return soa, nil
	}
	return SOA{}, fmt.Errorf("apex stripe of %s has no valid SOA record: %w", FormatName(apex), ErrCorruptStripe)
}

// FollowsClock reports whether the serial is that of format 1.
func (s *SOA) FollowsClock() bool { return s.StoredAt < maxClockTime }

// GetSerial returns the serial to serve at the Unix time now.
func (s *SOA) GetSerial(now int64) uint32 {
	return readSerial(s.Data) + uint32(max(now-s.StoredAt, 0))
}

// GetNextSerial returns a serial above all that s has been served with until the Unix time now.
// It is never 0 (RFC 2136, section 7.11).
func (s *SOA) GetNextSerial(now int64) uint32 { return max(s.GetSerial(now+clockMarginSeconds)+1, 1) }

// ToRecord returns the record to serve at the Unix time now.
func (s *SOA) ToRecord(apex []byte, now int64) Record { return s.WithSerial(apex, s.GetSerial(now)) }

// WithSerial returns the record with another serial.
func (s *SOA) WithSerial(apex []byte, serial uint32) Record {
	return Record{Name: apex, Type: typeSOA, TTL: s.TTL, Data: CopyWithSerial(s.Data, serial)}
}

// GetTimers returns the intervals by which a secondary follows the zone.
func (s *SOA) GetTimers() (refresh, retry, expire time.Duration) {
	read := func(offset int) time.Duration {
		return time.Duration(binary.BigEndian.Uint32(s.Data[len(s.Data)-soaTimersSize+offset:])) * time.Second
	}
	return read(4), read(8), read(12)
}

// GetNegativeTTL implements RFC 2308, section 3.
func (s *SOA) GetNegativeTTL() uint32 {
	return min(s.TTL, binary.BigEndian.Uint32(s.Data[len(s.Data)-4:]))
}

// FindSOA returns the first SOA record, or nil.
func FindSOA(records []Record) *Record {
	if index := slices.IndexFunc(records, func(record Record) bool { return record.Type == typeSOA }); index >= 0 {
		return &records[index]
	}
	return nil
}

// IsSOASignature reports whether r is an RRSIG record that covers the type SOA.
func (r *Record) IsSOASignature() bool {
	return r.Type == dns.TypeRRSIG && len(r.Data) >= 2 && binary.BigEndian.Uint16(r.Data) == typeSOA
}

// GetSerial returns the serial of a valid SOA record.
func (r *Record) GetSerial() uint32 { return readSerial(r.Data) }

func readSerial(data []byte) uint32 { return binary.BigEndian.Uint32(data[len(data)-soaTimersSize:]) }

func writeSerial(data []byte, serial uint32) {
	binary.BigEndian.PutUint32(data[len(data)-soaTimersSize:], serial)
}

// CopyWithSerial returns the data of an SOA record with another serial.
func CopyWithSerial(data []byte, serial uint32) []byte {
	data = slices.Clone(data)
	writeSerial(data, serial)
	return data
}

// IsSerialNewer compares serials as RFC 1982 defines.
func IsSerialNewer(serial, reference uint32) bool { return int32(serial-reference) > 0 }

// ReplaceSerial returns the apex stripe of value and version with records, an SOA record and its
// signatures, in place of the present ones.
func ReplaceSerial(value []byte, version kv.Index, apex []byte, records []Record) ([]byte, error) {
	stripe, err := new(Decoder).Decode(value, apex)
	if err != nil {
		return nil, err
	}
	// In a signed zone only the signer can remove a type, because the chain lists it.
	if len(records) == 1 {
		stripe.RemoveZoneDigest(apex)
	}
	stripe.Records = append(slices.DeleteFunc(stripe.Records, func(record Record) bool {
		return record.Type == typeSOA || len(records) > 1 && record.IsSOASignature()
	}), records...)
	slices.SortFunc(stripe.Records, func(a, b Record) int { return CompareRecords(&a, &b) })
	if getContentVersion(stripe.StoredAt) == 0 {
		stripe.StoredAt = FixedSerial - int64(version)
	}
	return stripe.AppendValue(nil, apex)
}

// getContentVersion returns 0 unless the stripe's last write has changed only the serial.
func getContentVersion(storedAt int64) kv.Index {
	if storedAt < maxClockTime {
		return 0
	}
	return kv.Index(FixedSerial - storedAt)
}

// HasOnlyNewSerial reports whether ReplaceSerial has made the last change of an apex stripe.
func HasOnlyNewSerial(value []byte) bool {
	_, view, _ := parseHeader(value)
	return getContentVersion(view.storedAt) != 0
}

// CopyWithoutContentVersion returns an apex stripe for which HasOnlyNewSerial holds as one that matches no earlier version.
func CopyWithoutContentVersion(value, apex []byte) ([]byte, error) {
	stripe, err := new(Decoder).Decode(value, apex)
	if err != nil {
		return nil, err
	}
	stripe.StoredAt = FixedSerial
	return stripe.AppendValue(nil, apex)
}

// MatchesVersion reports whether the stripe of value and version is unchanged since it had the version
// expected. A new serial is no change, or else no condition on the apex would survive an update elsewhere.
func MatchesVersion(value []byte, version, expected kv.Index) bool {
	_, view, _ := parseHeader(value)
	return matchesVersion(view.storedAt, version, expected)
}

func matchesVersion(storedAt int64, version, expected kv.Index) bool {
	contentVersion := getContentVersion(storedAt)
	return expected == version || contentVersion != 0 && contentVersion <= expected && expected < version
}

// FindSOAPrerequisite returns the prerequisite that requires the data of the zone's SOA record, or nil.
func (u *Update) FindSOAPrerequisite() *Prerequisite {
	for index := range u.Prerequisites {
		if p := &u.Prerequisites[index]; p.Kind == RRsetEquals && p.Type == typeSOA && len(p.Name) == len(u.Zone) {
			return p
		}
	}
	return nil
}
