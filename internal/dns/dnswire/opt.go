package dnswire

import (
	"encoding/binary"

	"github.com/miekg/dns"
)

const (
	// OPTSize is the length of an OPT record without options.
	OPTSize = 1 + recordFieldsSize
	// OptionHeaderSize is the length of an option's code and length.
	OptionHeaderSize = 4

	dnssecOKBit = 1 << 15
)

// OPT describes an OPT record of EDNS version 0. Options with a zero value are omitted.
type OPT struct {
	UDPSize uint16
	// Rcode is the whole response code, of which the record holds the upper 8 bits.
	Rcode    int
	DNSSECOK bool
	// RequestsVersion adds an empty OptionVersion, as a query does.
	RequestsVersion bool
	Version         Version
	NSID            string
	Cookie          []byte
	Error           *ExtendedError
	// RequestsExpire adds an empty EXPIRE option (RFC 7314), as a query does.
	RequestsExpire bool
	ExpireSeconds  uint32
}

// ExtendedError is an Extended DNS Error (RFC 8914).
type ExtendedError struct {
	Code uint16
	Text string
}

// AppendOPT appends the record to a message that starts at message[0], and counts it in the header.
func AppendOPT(message []byte, opt *OPT) []byte {
	AddAdditionalCount(message, 1)
	var flags byte
	if opt.DNSSECOK {
		flags = dnssecOKBit >> 8
	}
	message = append(message, 0, 0, byte(dns.TypeOPT), byte(opt.UDPSize>>8), byte(opt.UDPSize), byte(opt.Rcode>>4), 0, flags, 0, 0, 0)
	start := len(message)
	if opt.RequestsVersion {
		message = appendOptionHeader(message, OptionVersion, 0)
	}
	if !opt.Version.IsZero() {
		message = AppendVersion(appendOptionHeader(message, OptionVersion, VersionSize), opt.Version)
	}
	if opt.RequestsExpire {
		message = appendOptionHeader(message, dns.EDNS0EXPIRE, 0)
	}
	if opt.ExpireSeconds != 0 {
		message = binary.BigEndian.AppendUint32(appendOptionHeader(message, dns.EDNS0EXPIRE, 4), opt.ExpireSeconds)
	}
	if opt.NSID != "" {
		message = append(appendOptionHeader(message, dns.EDNS0NSID, len(opt.NSID)), opt.NSID...)
	}
	if len(opt.Cookie) > 0 {
		message = append(appendOptionHeader(message, dns.EDNS0COOKIE, len(opt.Cookie)), opt.Cookie...)
	}
	if opt.Error != nil {
		message = appendOptionHeader(message, dns.EDNS0EDE, 2+len(opt.Error.Text))
		message = append(binary.BigEndian.AppendUint16(message, opt.Error.Code), opt.Error.Text...)
	}
	binary.BigEndian.PutUint16(message[start-2:], uint16(len(message)-start))
	return message
}

func appendOptionHeader(dst []byte, code uint16, length int) []byte {
	return append(dst, byte(code>>8), byte(code), byte(length>>8), byte(length))
}

// cutOption splits the data of an OPT record after its first option.
func cutOption(options []byte) (code uint16, data, rest []byte, ok bool) {
	if len(options) < OptionHeaderSize {
		return 0, nil, nil, false
	}
	end := OptionHeaderSize + readUint16(options, 2)
	if end > len(options) {
		return 0, nil, nil, false
	}
	return binary.BigEndian.Uint16(options), options[OptionHeaderSize:end], options[end:], true
}
