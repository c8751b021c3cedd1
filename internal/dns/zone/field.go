package zone

import "github.com/stripedns/stripedns/internal/base/wire"

// readName returns the root if no valid name follows.
func readName(r *wire.Reader) []byte {
	length := MeasureName(r.GetRest())
	if length == 0 {
		r.Invalidate()
		return rootName
	}
	return r.ReadSlice(uint64(length))
}

// readLabels reads what appendRelativeName wrote, without the terminator.
func readLabels(r *wire.Reader) []byte {
	name := readName(r)
	return name[:len(name)-1]
}

var rootName = []byte{0}
