package dnswire

import (
	"encoding/binary"
	"errors"

	"github.com/miekg/dns"
)

// Sizes of the cookies of RFC 7873, in bytes.
const (
	ClientCookieSize    = 8
	minServerCookieSize = 8
	maxServerCookieSize = 32
)

// ErrNotRequest marks a message that must get no response: a response, or less than a header.
var ErrNotRequest = errors.New("message is not a request")

// Errors of requests that get FORMERR.
var (
	ErrQuestionCount = errors.New("message must have exactly one question")
	ErrBadOPT        = errors.New("OPT record is repeated, malformed or outside the additional section")
	ErrBadCookie     = errors.New("cookie option must have 8 bytes or 16 to 40")
	ErrMisplacedTSIG = errors.New("TSIG record is not the last record of the additional section")
	ErrTrailingData  = errors.New("message has data after its last record")
)

// EDNS is the content of a request's OPT record.
type EDNS struct {
	Present  bool
	Version  uint8
	DNSSECOK bool
	// RequestsNSID, RequestsVersion and RequestsExpire say that the request has that option.
	RequestsNSID, RequestsVersion, RequestsExpire bool
	UDPSize                                       uint16
}

// Request holds what a response needs from a request. It does not refer to the message.
type Request struct {
	ID    uint16
	Flags Flags
	// Type and Class are those of the question, or of an update's zone section.
	Type, Class uint16
	// TSIGOffset is the offset of the TSIG record in the message; 0 if there is none.
	TSIGOffset uint16
	EDNS       EDNS

	cookieLength uint8
	nameLength   uint8
	name         [MaxNameLength]byte
	cookie       [ClientCookieSize + maxServerCookieSize]byte
}

// Name returns the wire-format name of the question in its original letter case.
// It is empty if the request has no valid question.
func (r *Request) Name() []byte { return r.name[:r.nameLength] }

// Cookie returns the client cookie, followed by the server cookie if any; empty without the option.
func (r *Request) Cookie() []byte { return r.cookie[:r.cookieLength] }

// Parse fills r from message, which has at most MaxMessageSize bytes. After an error other than
// ErrNotRequest, r holds the parts that were valid. A request may have no question only if it has
// a cookie (RFC 7873, section 5.4).
func (r *Request) Parse(message []byte) error {
	if len(message) < HeaderSize || GetFlags(message)&FlagResponse != 0 {
		return ErrNotRequest
	}
	r.ID, r.Flags = GetID(message), GetFlags(message)
	r.Type, r.Class, r.TSIGOffset, r.EDNS, r.cookieLength, r.nameLength = 0, 0, 0, EDNS{}, 0, 0
	offset, err := r.parseQuestion(message)
	if err != nil {
		return err
	}
	if err := r.parseRecords(message, offset); err != nil {
		return err
	}
	if r.nameLength == 0 && (r.cookieLength == 0 || r.Flags.Opcode() != dns.OpcodeQuery) {
		return ErrQuestionCount
	}
	return nil
}

func (r *Request) parseQuestion(message []byte) (next int, err error) {
	switch readUint16(message, questionCountOffset) {
	case 0:
		return HeaderSize, nil
	case 1:
	default:
		return 0, ErrQuestionCount
	}
	name, offset, err := AppendName(r.name[:0], message, HeaderSize)
	if err != nil {
		return 0, err
	}
	if offset+4 > len(message) {
		return 0, ErrShortMessage
	}
	r.nameLength = uint8(len(name))
	r.Type, r.Class = binary.BigEndian.Uint16(message[offset:]), binary.BigEndian.Uint16(message[offset+2:])
	return offset + 4, nil
}

func (r *Request) parseRecords(message []byte, offset int) error {
	firstAdditional := readUint16(message, answerCountOffset) + readUint16(message, authorityCountOffset)
	recordCount := firstAdditional + readUint16(message, additionalCountOffset)
	for index := range recordCount {
		record, next, err := ReadRecord(message, offset)
		if err != nil {
			return err
		}
		switch record.Type {
		case dns.TypeOPT:
			if index < firstAdditional || r.EDNS.Present || message[offset] != 0 {
				r.EDNS.Present = true // The FORMERR has an OPT record (RFC 6891, section 7).
				return ErrBadOPT
			}
			if err := r.parseOPT(record); err != nil {
				return err
			}
		case dns.TypeTSIG:
			if index < firstAdditional || index != recordCount-1 {
				return ErrMisplacedTSIG
			}
			r.TSIGOffset = uint16(offset)
		}
		offset = next
	}
	if offset != len(message) {
		return ErrTrailingData
	}
	return nil
}

func (r *Request) parseOPT(record Record) error {
	r.EDNS = EDNS{Present: true, UDPSize: record.Class, Version: uint8(record.TTL >> 16), DNSSECOK: record.TTL&dnssecOKBit != 0}
	if r.EDNS.Version != 0 {
		return nil // Options of an unknown version have an unknown format.
	}
	for options := record.Data; len(options) > 0; {
		code, data, rest, ok := cutOption(options)
		if !ok {
			return ErrBadOPT
		}
		options = rest
		switch {
		case code == dns.EDNS0NSID:
			r.EDNS.RequestsNSID = true
		case code == dns.EDNS0EXPIRE:
			r.EDNS.RequestsExpire = true
		case code == OptionVersion:
			r.EDNS.RequestsVersion = true
		case code == dns.EDNS0COOKIE && r.cookieLength == 0:
			serverSize := len(data) - ClientCookieSize
			if serverSize != 0 && (serverSize < minServerCookieSize || serverSize > maxServerCookieSize) {
				return ErrBadCookie
			}
			r.cookieLength = uint8(copy(r.cookie[:], data))
		}
	}
	return nil
}

// AppendResponseStart appends the header and the question of a response with no records.
func (r *Request) AppendResponseStart(dst []byte, rcode int) []byte {
	flags := FlagResponse | r.Flags&opcodeMask | Flags(rcode)&rcodeMask
	if r.Flags.Opcode() == dns.OpcodeQuery {
		flags |= r.Flags & (FlagRecursionDesired | FlagCheckingDisabled)
	}
	return AppendStart(dst, r.ID, flags, r.Name(), r.Type, r.Class)
}

// AppendStart appends a header and, unless name is empty, a question.
func AppendStart(dst []byte, id uint16, flags Flags, name []byte, recordType, class uint16) []byte {
	dst = append(dst, byte(id>>8), byte(id), byte(flags>>8), byte(flags), 0, byte(min(len(name), 1)), 0, 0, 0, 0, 0, 0)
	if len(name) == 0 {
		return dst
	}
	return append(append(dst, name...), byte(recordType>>8), byte(recordType), byte(class>>8), byte(class))
}
