package registry

import (
	"encoding/hex"

	"github.com/miekg/dns"
)

// MaxStampField is the highest Run or Sequence: each field fills three octets of an address.
const MaxStampField = 1<<24 - 1

// Stamp identifies one update of one name. The update writes it into the name's records together
// with a checksum, so that any generator, in any later run, can recognize the value.
// The zero Stamp stands for the records of the master file.
type Stamp struct {
	// Run identifies the benchmark run.
	Run uint32
	// Sequence counts the name's updates within the run, from 1.
	Sequence uint32
}

const (
	// stampFieldCount counts run, sequence and checksum. An updated host has one A record for each.
	stampFieldCount = 3
	stampFieldSize  = 3
	// originalAddressOctet is the first octet of the master file's addresses. The fields of a
	// stamp use the next stampFieldCount values.
	originalAddressOctet = 240
)

type encodedStamp [stampFieldCount * stampFieldSize]byte

// stampLabelLength is the length of the first label of an updated delegation's second name server.
const stampLabelLength = 2 * len(encodedStamp{})

func (z *Zone) encodeStamp(index uint32, stamp Stamp) (encoded encodedStamp) {
	checksum := mixBits(z.hashIndex(index, propertyChecksum) ^ uint64(stamp.Run)<<32 ^ uint64(stamp.Sequence))
	for field, value := range [stampFieldCount]uint32{stamp.Run, stamp.Sequence, uint32(checksum)} {
		octets := encoded[field*stampFieldSize:]
		octets[0], octets[1], octets[2] = byte(value>>16), byte(value>>8), byte(value)
	}
	return encoded
}

func (e encodedStamp) decodeField(field int) uint32 {
	octets := e[field*stampFieldSize:]
	return uint32(octets[0])<<16 | uint32(octets[1])<<8 | uint32(octets[2])
}

func appendStampAddress(dst []byte, encoded encodedStamp, field int) []byte {
	return append(append(dst, byte(originalAddressOctet+1+field)), encoded[field*stampFieldSize:][:stampFieldSize]...)
}

func appendStampServer(dst []byte, encoded encodedStamp) []byte {
	return append(hex.AppendEncode(append(dst, byte(stampLabelLength)), encoded[:]), outOfZoneSuffix...)
}

// ExtractStamp returns the stamp that rrset claims to carry. It does not verify the checksum:
// the caller compares rrset with the result of BuildAnswer for that stamp.
func ExtractStamp(rrset []Record) Stamp {
	var encoded encodedStamp
	for _, record := range rrset {
		switch data := record.Data; {
		case record.Type == dns.TypeA && len(data) == 1+stampFieldSize:
			if field := int(data[0]) - originalAddressOctet - 1; field >= 0 && field < stampFieldCount {
				copy(encoded[field*stampFieldSize:], data[1:])
			}
		case record.Type == dns.TypeNS && len(data) > stampLabelLength && int(data[0]) == stampLabelLength:
			if _, err := hex.Decode(encoded[:], data[1:1+stampLabelLength]); err != nil {
				return Stamp{}
			}
		}
	}
	return Stamp{Run: encoded.decodeField(0), Sequence: encoded.decodeField(1)}
}
