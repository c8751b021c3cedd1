package registry

import (
	"bufio"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"

	"github.com/miekg/dns"
)

// writeSize is the number of bytes buffered for one write.
const writeSize = 1 << 20

// WriteMasterFile writes the zone in RFC 1035 format. The first line is a comment with the Spec.
func (z *Zone) WriteMasterFile(w io.Writer) error {
	header, err := json.Marshal(z.spec)
	if err != nil {
		return err
	}
	text := fmt.Appendf(nil, `%s%s
$ORIGIN %s
$TTL %d
@ SOA a.example.net. hostmaster.example.net. 1 7200 3600 1209600 %[4]d
@ NS a.example.net.
@ NS b.example.net.
`, headerPrefix, header, z.spec.Origin, TTL)
	builder := z.NewBuilder()
	for index := range z.spec.NameCount {
		for _, record := range builder.BuildSubtree(uint32(index)) {
			text = z.appendRecordText(text, record)
		}
		if len(text) >= writeSize || index == z.spec.NameCount-1 {
			if _, err := w.Write(text); err != nil {
				return fmt.Errorf("write master file: %w", err)
			}
			text = text[:0]
		}
	}
	return nil
}

// SaveMasterFile creates or replaces the master file at path.
func (z *Zone) SaveMasterFile(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(z.WriteMasterFile(file), file.Close())
}

// LoadZone returns the zone of a generated master file. It reads only the first line.
func LoadZone(path string) (*Zone, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	scanner := bufio.NewScanner(file)
	scanner.Scan()
	spec, err := ParseHeader(scanner.Text())
	if err = errors.Join(scanner.Err(), err); err != nil {
		return nil, fmt.Errorf("zone file %s: %w", path, err)
	}
	return NewZone(spec)
}

func (z *Zone) appendRecordText(dst []byte, record Record) []byte {
	dst = appendNameText(dst, record.Owner)
	// The owner is relative to the origin.
	dst = dst[:len(dst)-len(z.wireOrigin)]
	dst = append(append(append(dst, ' '), dns.TypeToString[record.Type]...), ' ')
	return append(record.AppendDataText(dst), '\n')
}

// AppendDataText appends the data of a generated record in presentation format.
func (r Record) AppendDataText(dst []byte) []byte {
	switch r.Type {
	case dns.TypeNS:
		return appendNameText(dst, r.Data)
	case dns.TypeDS:
		return hex.AppendEncode(fmt.Appendf(dst, "%d %d %d ", binary.BigEndian.Uint16(r.Data), r.Data[2], r.Data[3]), r.Data[4:])
	default:
		address, _ := netip.AddrFromSlice(r.Data)
		return address.AppendTo(dst)
	}
}
