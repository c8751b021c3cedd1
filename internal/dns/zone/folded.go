package zone

import "github.com/stripedns/stripedns/internal/dns/dnswire"

// AppendFoldedIdentity is AppendIdentity without an SOA serial, and without the letter case of the names that CompareRecords ignores.
func (r *Record) AppendFoldedIdentity(dst []byte) []byte {
	dst = r.AppendIdentity(dst)
	data := dst[len(dst)-len(r.Data):]
	if start, end, isValid := getDataLayout(r.Type).findNames(data); isValid {
		dnswire.AppendLower(data[start:start], r.Data[start:end])
	}
	if r.Type == typeSOA {
		writeSerial(data, 0)
	}
	return dst
}
