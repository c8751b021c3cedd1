package erasure

import "github.com/stripedns/stripedns/internal/kv"

// Each fragment of a value with a hint ends in a trailer: the hint, its size (1 byte) and trailerMagic.
const (
	trailerMagic    = 0xf5
	trailerOverhead = 2
)

func appendTrailer(dst, hint []byte) []byte {
	if len(hint) == 0 {
		return dst
	}
	return append(append(dst, hint...), byte(len(hint)), trailerMagic)
}

func getTrailerHint(fragment []byte) []byte {
	hintEnd := len(fragment) - trailerOverhead
	if hintEnd <= 0 || fragment[hintEnd+1] != trailerMagic || int(fragment[hintEnd]) >= hintEnd {
		return nil
	}
	return fragment[hintEnd-int(fragment[hintEnd]) : hintEnd]
}

// GetHint returns the kv.GetHint of the value of which record is a full copy or a fragment. It aliases record.Data.
// The result is unverified: about 1 in 1,000 fragments without a trailer ends in bytes that look like one.
func GetHint(record *kv.Record) []byte {
	if record.Kind == kv.Fragment {
		return getTrailerHint(record.Data)
	}
	return kv.GetHint(record.Data)
}
