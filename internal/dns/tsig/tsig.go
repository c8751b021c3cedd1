// Package tsig signs and verifies wire-format DNS messages as RFC 8945 describes.
// It works on bytes, so a signed message is never unpacked or modified.
package tsig

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/binary"
	"errors"
	"hash"
	"strings"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/dns/dnswire"
)

const (
	// MaxFudgeSeconds is the largest clock difference that is accepted, whatever the message allows.
	// It bounds how long a server must remember a message to detect its replay.
	MaxFudgeSeconds = 300
	// MaxClockLead is the most by which the signing time of an accepted message is ahead of the server's clock.
	MaxClockLead = MaxFudgeSeconds * time.Second
	// minMACSize is the shortest truncated MAC that RFC 8945, section 5.2.2.1 allows.
	minMACSize = 10
	timeSize   = 6
	// fixedSize covers the record's type, class, TTL and length, and its data without names and MAC.
	fixedSize = 10 + timeSize + 10
)

// ErrMalformed means that a TSIG record is invalid, which a server answers with FORMERR.
var ErrMalformed = errors.New("TSIG record is malformed")

var hashesByAlgorithm = map[string]func() hash.Hash{
	"hmac-sha1": sha1.New, "hmac-sha224": sha256.New224, "hmac-sha256": sha256.New,
	"hmac-sha384": sha512.New384, "hmac-sha512": sha512.New,
}

// Key is a shared secret that is valid for one algorithm.
type Key struct {
	// Algorithm is a lower-case name such as "hmac-sha256", with or without the final dot.
	Algorithm string
	Secret    []byte
}

// IsSupported reports whether the key's algorithm is implemented.
func (k Key) IsSupported() bool {
	return hashesByAlgorithm[strings.TrimSuffix(k.Algorithm, ".")] != nil
}

// newMAC returns the HMAC of a supported key.
func (k Key) newMAC() hash.Hash {
	return hmac.New(hashesByAlgorithm[strings.TrimSuffix(k.Algorithm, ".")], k.Secret)
}

// hasAlgorithm reports whether wireAlgorithm names the key's algorithm, and that is supported.
func (k Key) hasAlgorithm(wireAlgorithm []byte) bool {
	name := strings.TrimSuffix(k.Algorithm, ".")
	return k.IsSupported() && len(wireAlgorithm) == len(name)+2 && string(wireAlgorithm[1:1+len(name)]) == name
}

// Record is a TSIG record. Its names are in lower-case wire format.
type Record struct {
	KeyName, Algorithm []byte
	// TimeSigned is in Unix seconds.
	TimeSigned int64
	Fudge      uint16
	MAC        []byte
	OriginalID uint16
	// Error is 0 or a TSIG error such as dns.RcodeBadSig.
	Error     uint16
	OtherData []byte
}

// Parse reads the TSIG record at offset. The result does not refer to message.
func Parse(message []byte, offset int) (Record, error) {
	fields, next, err := dnswire.ReadRecord(message, offset)
	if err != nil || fields.Type != dns.TypeTSIG || fields.Class != dns.ClassANY || fields.TTL != 0 {
		return Record{}, ErrMalformed
	}
	keyName, _, err := dnswire.AppendName(make([]byte, 0, next-offset-len(fields.Data)+16), message, offset)
	if err != nil {
		return Record{}, ErrMalformed
	}
	algorithm, offset, err := dnswire.AppendName(keyName[len(keyName):], message[:next], next-len(fields.Data))
	if err != nil || next-offset < timeSize+10 {
		return Record{}, ErrMalformed
	}
	data := bytes.Clone(message[offset:next])
	macEnd := timeSize + 4 + int(binary.BigEndian.Uint16(data[timeSize+2:]))
	if macEnd+6 > len(data) || macEnd+6+int(binary.BigEndian.Uint16(data[macEnd+4:])) != len(data) {
		return Record{}, ErrMalformed
	}
	return Record{
		KeyName: dnswire.AppendLower(keyName[:0], keyName), Algorithm: dnswire.AppendLower(algorithm[:0], algorithm),
		TimeSigned: int64(binary.BigEndian.Uint64(data) >> 16), Fudge: binary.BigEndian.Uint16(data[timeSize:]),
		MAC: data[timeSize+4 : macEnd], OriginalID: binary.BigEndian.Uint16(data[macEnd:]),
		Error: binary.BigEndian.Uint16(data[macEnd+2:]), OtherData: data[macEnd+6:],
	}, nil
}

// GetExpiry returns the last Unix second in which the signature is accepted.
func (r *Record) GetExpiry() int64 { return r.TimeSigned + int64(min(r.Fudge, MaxFudgeSeconds)) }

func (r *Record) isTimely(now int64) bool {
	return now >= 2*r.TimeSigned-r.GetExpiry() && now <= r.GetExpiry()
}

// writeUnsigned passes a message to mac as it was before the record was added.
func (r *Record) writeUnsigned(mac hash.Hash, unsigned []byte) {
	header := bytes.Clone(unsigned[:dnswire.HeaderSize])
	dnswire.SetID(header, r.OriginalID)
	dnswire.AddAdditionalCount(header, -1)
	mac.Write(header)
	mac.Write(unsigned[dnswire.HeaderSize:])
}

// Signer signs the responses to one request, in order.
type Signer struct {
	request Record
	// mac is nil if the responses are unsigned, which they are after BADKEY and BADSIG.
	mac       hash.Hash
	errorCode uint16
	// previousMAC is the request's MAC, then that of the last response.
	previousMAC  []byte
	hasResponded bool
}

// Verify checks the signature of a request. unsigned is the message up to its TSIG record, and key
// is the zero Key if the name is unknown. The Signer is valid whenever the error is nil, and its
// GetError says whether the request is authentic. Checks run in the order of RFC 8945, section 5.2.
func Verify(unsigned []byte, record Record, key Key, now int64) (*Signer, error) {
	signer := &Signer{request: record, previousMAC: record.MAC, errorCode: dns.RcodeBadKey}
	if !key.hasAlgorithm(record.Algorithm) {
		return signer, nil
	}
	mac := key.newMAC()
	if size := len(record.MAC); size > mac.Size() || size < max(minMACSize, mac.Size()/2) {
		return nil, ErrMalformed
	}
	record.writeUnsigned(mac, unsigned)
	variables := record.appendVariables(make([]byte, 0, 2*sha512.Size))
	mac.Write(variables)
	if !hmac.Equal(mac.Sum(variables[:0])[:len(record.MAC)], record.MAC) {
		signer.errorCode = dns.RcodeBadSig
		return signer, nil
	}
	signer.mac, signer.errorCode = mac, 0
	if !record.isTimely(now) {
		signer.errorCode = dns.RcodeBadTime
	} else if len(record.MAC) < mac.Size() {
		signer.errorCode = dns.RcodeBadTrunc
	}
	return signer, nil
}

// GetError returns 0 if the request is authentic, or else its TSIG error.
func (s *Signer) GetError() int { return int(s.errorCode) }

// GetRequest returns the TSIG record of the request.
func (s *Signer) GetRequest() *Record { return &s.request }

// GetSize returns the number of bytes that Sign appends.
func (s *Signer) GetSize() int {
	size := len(s.request.KeyName) + len(s.request.Algorithm) + fixedSize
	if s.mac != nil {
		size += s.mac.Size()
	}
	if s.errorCode == dns.RcodeBadTime {
		size += timeSize
	}
	return size
}

// Sign appends a TSIG record to a response that starts at message[0].
func (s *Signer) Sign(message []byte, now int64) []byte {
	record := Record{
		KeyName: s.request.KeyName, Algorithm: s.request.Algorithm, TimeSigned: now, Fudge: MaxFudgeSeconds,
		OriginalID: s.request.OriginalID, Error: s.errorCode,
	}
	if s.errorCode == dns.RcodeBadTime {
		// The client verifies this response against its own clock, and learns ours from OtherData.
		record.TimeSigned, record.Fudge, record.OtherData = s.request.TimeSigned, s.request.Fudge, appendTime(nil, now)
	}
	if s.mac != nil {
		record.MAC = s.computeMAC(message, &record)
		s.previousMAC, s.hasResponded = record.MAC, true
	}
	dnswire.AddAdditionalCount(message, 1)
	return record.appendTo(message)
}

func (s *Signer) computeMAC(message []byte, record *Record) []byte {
	scratch := appendSized(make([]byte, 0, 2*sha512.Size), s.previousMAC)
	s.mac.Reset()
	s.mac.Write(binary.BigEndian.AppendUint16(scratch, record.OriginalID))
	s.mac.Write(message[2:])
	if s.hasResponded {
		s.mac.Write(record.appendTimers(scratch[:0]))
	} else {
		s.mac.Write(record.appendVariables(scratch[:0]))
	}
	return s.mac.Sum(scratch[:0])
}

// appendVariables appends the digest input of RFC 8945, section 4.3.3.
func (r *Record) appendVariables(dst []byte) []byte {
	dst = append(append(dst, r.KeyName...), 0, dns.ClassANY, 0, 0, 0, 0)
	dst = r.appendTimers(append(dst, r.Algorithm...))
	return appendSized(binary.BigEndian.AppendUint16(dst, r.Error), r.OtherData)
}

func (r *Record) appendTimers(dst []byte) []byte {
	return binary.BigEndian.AppendUint16(appendTime(dst, r.TimeSigned), r.Fudge)
}

func (r *Record) appendTo(dst []byte) []byte {
	dst = append(append(dst, r.KeyName...), 0, byte(dns.TypeTSIG), 0, dns.ClassANY, 0, 0, 0, 0, 0, 0)
	start := len(dst)
	dst = appendSized(r.appendTimers(append(dst, r.Algorithm...)), r.MAC)
	dst = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(dst, r.OriginalID), r.Error)
	dst = appendSized(dst, r.OtherData)
	binary.BigEndian.PutUint16(dst[start-2:], uint16(len(dst)-start))
	return dst
}

func appendTime(dst []byte, seconds int64) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(dst, uint16(seconds>>32)), uint32(seconds))
}

func appendSized(dst, data []byte) []byte {
	return append(binary.BigEndian.AppendUint16(dst, uint16(len(data))), data...)
}
