package dnssec

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/catalog/zonekeys"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

// The offsets of fields in RRSIG data (RFC 4034, section 3.1).
const (
	rrsigTTLOffset        = 4
	rrsigExpirationOffset = 8
	rrsigInceptionOffset  = 12
	rrsigKeyTagOffset     = 16
	rrsigSignerOffset     = 18
)

const (
	// inceptionOffsetSeconds lets a validator whose clock is behind accept a new signature.
	inceptionOffsetSeconds = 3600
	// jitterDivisor shortens each signature by up to this share of its validity, which spreads the renewals.
	jitterDivisor = 8
	// scansPerValidity makes a zone with signatures of 14 days be scanned once a day.
	scansPerValidity = 14
)

// ErrCannotSign means that a change was not applied because its signatures are unavailable.
var ErrCannotSign = errors.New("the change cannot be signed")

// Signer makes signatures with private keys that it keeps to itself.
type Signer interface {
	// Sign returns the signature field of an RRSIG record for each message. key is the data of a DNSKEY record.
	Sign(ctx context.Context, apex, key []byte, messages [][]byte) ([][]byte, error)
}

// TimedSigner is a Signer that also dates the signatures, so that no single wrong clock can invalidate them.
type TimedSigner interface {
	Signer
	// GetTime returns the value of Keys.Now.
	GetTime(ctx context.Context) (int64, error)
}

// Keys signs the records of one zone at one instant.
type Keys struct {
	Apex    []byte
	Signing *zonekeys.Signing
	Signer  Signer
	// Now is in Unix seconds.
	Now int64
}

// NewKeys returns the keys of a zone at the present time of signer.
func NewKeys(ctx context.Context, signer TimedSigner, apex []byte, signing *zonekeys.Signing) (*Keys, error) {
	now, err := signer.GetTime(ctx)
	return &Keys{Apex: apex, Signing: signing, Signer: signer, Now: now}, err
}

// GetKeyTag returns the tag of the DNSKEY record with this data (RFC 4034, appendix B).
func GetKeyTag(key []byte) uint16 {
	sum := 0
	for index, value := range key {
		sum += int(value) << (8 * (1 - index%2))
	}
	return uint16(sum + sum>>16)
}

// GetAlgorithm returns the algorithm of the DNSKEY record with this data.
func GetAlgorithm(key []byte) uint8 { return key[3] }

// GetExpiry returns the Unix time, nearest to now, at which the RRSIG record with this data expires.
func GetExpiry(signature []byte, now int64) int64 {
	return getTime(signature[rrsigExpirationOffset:], now)
}

// GetInception is GetExpiry for the time from which the record is valid.
func GetInception(signature []byte, now int64) int64 {
	return getTime(signature[rrsigInceptionOffset:], now)
}

func getTime(field []byte, now int64) int64 {
	return now + int64(int32(binary.BigEndian.Uint32(field)-uint32(now)))
}

func isMadeBy(signature, key []byte) bool {
	return binary.BigEndian.Uint16(signature[rrsigKeyTagOffset:]) == GetKeyTag(key) && signature[2] == GetAlgorithm(key)
}

// IsKeyType reports whether the KSKs sign the RRset of this type at the apex.
func IsKeyType(recordType uint16) bool {
	return recordType == dns.TypeDNSKEY || recordType == dns.TypeCDS || recordType == dns.TypeCDNSKEY
}

// appendHeader appends the data of an RRSIG record without its signature field.
func appendHeader(dst []byte, member *zone.Record, apex, key []byte, inception, expiry int64) []byte {
	labelCount := 0
	for name := member.Name; len(name) > 1; name = zone.TrimLabel(name) {
		labelCount++
	}
	if bytes.HasPrefix(member.Name, []byte("\x01*")) {
		labelCount--
	}
	dst = append(binary.BigEndian.AppendUint16(dst, member.Type), GetAlgorithm(key), byte(labelCount))
	for _, field := range [...]uint32{member.TTL, uint32(expiry), uint32(inception)} {
		dst = binary.BigEndian.AppendUint32(dst, field)
	}
	return append(binary.BigEndian.AppendUint16(dst, GetKeyTag(key)), apex...)
}

// appendCanonical appends an RRset in the form that a signature covers (RFC 4034, section 6).
func appendCanonical(dst []byte, rrset []zone.Record) []byte {
	sorted := make([][]byte, len(rrset))
	for index := range rrset {
		sorted[index] = rrset[index].GetCanonicalData()
	}
	slices.SortFunc(sorted, bytes.Compare)
	for _, data := range slices.CompactFunc(sorted, bytes.Equal) {
		dst = binary.BigEndian.AppendUint16(append(dst, rrset[0].Name...), rrset[0].Type)
		dst = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(dst, dns.ClassINET), rrset[0].TTL)
		dst = append(binary.BigEndian.AppendUint16(dst, uint16(len(data))), data...)
	}
	return dst
}

func getDigest(rrset []zone.Record) [sha256.Size]byte {
	return sha256.Sum256(appendCanonical(nil, rrset))
}

// listKeys returns the keys that must sign the RRset of member.
func (k *Keys) listKeys(member *zone.Record) (keys []*zonekeys.SigningKey) {
	needsKSK := len(member.Name) == len(k.Apex) && IsKeyType(member.Type)
	for index := range k.Signing.Keys {
		if key := &k.Signing.Keys[index]; key.IsKSK == needsKSK && key.IsSigning() {
			keys = append(keys, key)
		}
	}
	return keys
}

// findOfflineSignature returns the loaded signature of key over rrset that has begun and expires last, or nil.
func (k *Keys) findOfflineSignature(rrset []zone.Record, key []byte) (best []byte) {
	digest := getDigest(rrset)
	for _, loaded := range k.Signing.OfflineSignatures {
		if loaded.Digest == digest && isMadeBy(loaded.Data, key) && GetInception(loaded.Data, k.Now) <= k.Now &&
			(best == nil || GetExpiry(loaded.Data, k.Now) > GetExpiry(best, k.Now)) {
			best = loaded.Data
		}
	}
	return best
}

// GetScanIntervalSeconds returns the time from one scan for due signatures to the next.
func GetScanIntervalSeconds(policy zonekeys.SigningPolicy) int64 {
	return (policy.ValiditySeconds + scansPerValidity - 1) / scansPerValidity
}

// isDue reports whether a signature would have at most half of the validity left at the next scan, or a wrong
// clock has dated it into the future.
func (k *Keys) isDue(signature []byte) bool {
	nextScanAt := k.Now + GetScanIntervalSeconds(k.Signing.Policy)
	return GetExpiry(signature, k.Now)-nextScanAt <= k.Signing.Policy.ValiditySeconds/2 ||
		GetInception(signature, k.Now) > k.Now
}

// GetEarliestNewExpiry returns a lower bound of the expiry of the signatures that are made from now on.
func (k *Keys) GetEarliestNewExpiry() int64 {
	return k.Now + k.Signing.Policy.ValiditySeconds - k.Signing.Policy.ValiditySeconds/jitterDivisor
}

// findMaxTTL returns the value of zonekeys.Signing.MaxTTL that the new signatures among records need. An expired
// signature is useless whichever keys the zone has, so a TTL counts only up to the validity.
func (k *Keys) findMaxTTL(records []zone.Record) (ttl uint32) {
	for index := range records {
		if records[index].Type == dns.TypeRRSIG {
			ttl = max(ttl, records[index].TTL)
		}
	}
	return uint32(min(int64(ttl), k.Signing.Policy.ValiditySeconds))
}

// batch collects the signatures that several RRsets need, so that each key takes one call of the Signer.
type batch struct {
	*Keys
	requests []request
	err      error
}

type request struct {
	key *zonekeys.SigningKey
	// signature lacks its signature field. It is appended to output when it is complete.
	signature zone.Record
	message   []byte
	output    *[]zone.Record
}

// addRRset appends the signatures of rrset to output, now or in finish. Of existing, the RRSIG records of
// the unchanged RRset, it keeps those that are still good.
func (b *batch) addRRset(output *[]zone.Record, rrset, existing []zone.Record) {
	member := &rrset[0]
	for _, key := range b.listKeys(member) {
		signature := zone.Record{Name: member.Name, Type: dns.TypeRRSIG, TTL: member.TTL}
		keptIndex := slices.IndexFunc(existing, func(old zone.Record) bool {
			return old.GetCoveredType() == member.Type && isMadeBy(old.Data, key.Data) && !b.isDue(old.Data)
		})
		switch {
		case key.IsOffline:
			if signature.Data = b.findOfflineSignature(rrset, key.Data); signature.Data == nil {
				b.err = fmt.Errorf("%w: no signature of the offline key %d over the %s records is loaded", ErrCannotSign, GetKeyTag(key.Data),
					dns.Type(member.Type))
				return
			}
			*output = append(*output, signature)
		case keptIndex >= 0:
			*output = append(*output, existing[keptIndex])
		default:
			validity := b.Signing.Policy.ValiditySeconds
			expiry := b.Now + validity - int64(crc32.ChecksumIEEE(member.Name))%(validity/jitterDivisor+1)
			header := appendHeader(make([]byte, 0, 256), member, b.Apex, key.Data, b.Now-inceptionOffsetSeconds, expiry)
			signature.Data = header[:len(header):len(header)]
			b.requests = append(b.requests, request{key, signature, appendCanonical(header, rrset), output})
		}
	}
}

// finish obtains the requested signatures. An error other than a timeout, an overload or a change of the keys wraps ErrCannotSign.
func (b *batch) finish(ctx context.Context) error {
	for index := 0; index < len(b.Signing.Keys) && b.err == nil; index++ {
		key := &b.Signing.Keys[index]
		var messages [][]byte
		for _, pending := range b.requests {
			if pending.key == key {
				messages = append(messages, pending.message)
			}
		}
		if len(messages) == 0 {
			continue
		}
		fields, err := b.Signer.Sign(ctx, b.Apex, key.Data, messages)
		if err == nil && len(fields) != len(messages) {
			err = fmt.Errorf("got %d signatures, expected %d", len(fields), len(messages))
		}
		switch {
		case errors.Is(err, context.DeadlineExceeded) || errors.Is(err, kv.ErrOverloaded) || err != nil && ctx.Err() != nil:
			return fmt.Errorf("wait for the signers: %w", err)
		case errors.Is(err, ErrNotAuthorized):
			return fmt.Errorf("%w: %w", ErrInconsistentRead, err)
		case err != nil:
			return fmt.Errorf("%w: %s", ErrCannotSign, err.Error())
		}
		for _, pending := range b.requests {
			if pending.key == key {
				pending.signature.Data, fields = append(pending.signature.Data, fields[0]...), fields[1:]
				*pending.output = append(*pending.output, pending.signature)
			}
		}
	}
	b.requests = b.requests[:0]
	return b.err
}

// SignRRset returns the RRSIG records of one authoritative RRset.
func (k *Keys) SignRRset(ctx context.Context, rrset []zone.Record) (signatures []zone.Record, err error) {
	pending := batch{Keys: k}
	pending.addRRset(&signatures, rrset, nil)
	err = pending.finish(ctx)
	return signatures, err
}
