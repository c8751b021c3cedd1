package zone

import (
	"encoding/binary"
	"errors"

	"github.com/miekg/dns"
)

// ParseUpdate parses an RFC 2136 message, and ignores its additional section. The result does not
// refer to message. The error is an *UpdateError.
func ParseUpdate(message []byte) (*Update, error) {
	if len(message) < headerSize || getCount(message, sectionQuestion) != 1 {
		return nil, newUpdateError(dns.RcodeFormatError, "the zone section must hold exactly one entry")
	}
	reader := messageReader{message: message, offset: headerSize}
	apex, zoneType, class, err := reader.readQuestion()
	switch {
	case err != nil:
		return nil, newUpdateError(dns.RcodeFormatError, "zone section: %w", err)
	case zoneType != typeSOA:
		return nil, newUpdateError(dns.RcodeFormatError, "the zone section has type %s, expected SOA", dns.Type(zoneType))
	case class != dns.ClassINET:
		return nil, newUpdateError(dns.RcodeNotAuth, "the zone section has class %s, expected IN", dns.Class(class))
	}
	update := &Update{Zone: apex}
	prerequisiteCount := getCount(message, sectionAnswer)
	for index := range prerequisiteCount + getCount(message, sectionAuthority) {
		record, class, err := reader.readRecord()
		if err == nil && index < prerequisiteCount {
			err = update.addPrerequisite(record, class)
		} else if err == nil {
			err = update.addChange(record, class)
		}
		if err != nil {
			return nil, newUpdateError(dns.RcodeFormatError, "record %d of the update: %w", index+1, err)
		}
	}
	return update, nil
}

var errUpdateForm = errors.New("RFC 2136 does not allow this combination of class, type, TTL and data")

// addPrerequisite implements RFC 2136, section 3.2.
func (u *Update) addPrerequisite(record Record, class uint16) error {
	var kind PrerequisiteKind
	switch {
	case record.TTL != 0:
		return errUpdateForm
	case class == dns.ClassINET:
		kind = RRsetEquals
	case len(record.Data) > 0:
		return errUpdateForm
	case class == dns.ClassANY && record.Type == dns.TypeANY:
		kind = NameInUse
	case class == dns.ClassANY:
		kind = RRsetExists
	case class == dns.ClassNONE && record.Type == dns.TypeANY:
		kind = NameNotInUse
	case class == dns.ClassNONE:
		kind = RRsetAbsent
	default:
		return errUpdateForm
	}
	u.Prerequisites = append(u.Prerequisites, Prerequisite{Kind: kind, Record: record})
	return nil
}

// addChange implements RFC 2136, section 3.4.1.
func (u *Update) addChange(record Record, class uint16) error {
	var kind ChangeKind
	switch {
	case class == dns.ClassINET:
		kind = AddRecord
	case record.TTL != 0:
		return errUpdateForm
	case class == dns.ClassNONE:
		kind = DeleteRecord
	case class != dns.ClassANY || len(record.Data) > 0:
		return errUpdateForm
	case record.Type == dns.TypeANY:
		kind = DeleteName
	case isMetaType(record.Type):
		return errUpdateForm
	default:
		kind = DeleteRRset
	}
	u.Changes = append(u.Changes, Change{Kind: kind, Record: record})
	return nil
}

func getCount(message []byte, of section) int { return int(binary.BigEndian.Uint16(message[of:])) }

// messageReader reads the entries of a message and decompresses their names.
type messageReader struct {
	message []byte
	offset  int
}

var (
	errTruncatedMessage = errors.New("the message ends inside an entry")
	errInvalidName      = errors.New("invalid name or compression pointer")
)

// appendName appends the name at the reader's offset, and advances past it.
func (r *messageReader) appendName(dst []byte) ([]byte, error) {
	// A pointer must lead before the labels that it ends, so that every name terminates.
	start, offset, pointerLimit, hasJumped := len(dst), r.offset, r.offset, false
	for pointerCount := 0; offset < len(r.message) && len(dst)-start < MaxNameLength && pointerCount < MaxNameLength; {
		length := int(r.message[offset])
		switch {
		case length == 0:
			if !hasJumped {
				r.offset = offset + 1
			}
			return append(dst, 0), nil
		case length <= MaxLabelLength && offset+1+length <= len(r.message):
			dst, offset = append(dst, r.message[offset:offset+1+length]...), offset+1+length
		case length >= pointerMark>>8 && offset+2 <= len(r.message):
			if !hasJumped {
				r.offset, hasJumped = offset+2, true
			}
			if offset = int(binary.BigEndian.Uint16(r.message[offset:]) &^ pointerMark); offset >= pointerLimit {
				return nil, errInvalidName
			}
			pointerLimit, pointerCount = offset, pointerCount+1
		default:
			return nil, errInvalidName
		}
	}
	return nil, errInvalidName
}

func (r *messageReader) readQuestion() (name []byte, recordType, class uint16, err error) {
	if name, err = r.appendName(make([]byte, 0, 64)); err != nil {
		return nil, 0, 0, err
	}
	fields := r.message[r.offset:]
	if len(fields) < 4 {
		return nil, 0, 0, errTruncatedMessage
	}
	r.offset += 4
	return AppendLowerName(name[:0], name), binary.BigEndian.Uint16(fields), binary.BigEndian.Uint16(fields[2:]), nil
}

func (r *messageReader) readRecord() (record Record, class uint16, err error) {
	if record.Name, record.Type, class, err = r.readQuestion(); err != nil {
		return Record{}, 0, err
	}
	fields := r.message[r.offset:]
	if len(fields) < 6 || len(fields)-6 < int(binary.BigEndian.Uint16(fields[4:])) {
		return Record{}, 0, errTruncatedMessage
	}
	start := r.offset + 6
	r.offset = start + int(binary.BigEndian.Uint16(fields[4:]))
	record.TTL = binary.BigEndian.Uint32(fields)
	record.Data, err = decompressData(r.message[:r.offset], start, record.Type)
	return record, class, err
}

// decompressData copies the record data that runs from start to the end of message.
func decompressData(message []byte, start int, recordType uint16) ([]byte, error) {
	if start == len(message) {
		return nil, nil
	}
	layout := getDataLayout(recordType)
	reader := messageReader{message: message, offset: start + layout.findNameStart(message[start:])}
	if reader.offset > len(message) {
		return nil, errDataFormat
	}
	data := append(make([]byte, 0, len(message)-start), message[start:reader.offset]...)
	for range layout.nameCount {
		var err error
		if data, err = reader.appendName(data); err != nil {
			return nil, err
		}
	}
	return append(data, message[reader.offset:]...), nil
}
