package erasure

import (
	"fmt"
	"math/bits"
	"slices"

	"github.com/klauspost/reedsolomon"

	"github.com/stripedns/stripedns/internal/kv"
)

// fragmentSet is a bit mask of fragment indexes.
type fragmentSet uint

const (
	dataFragmentSet  fragmentSet = 1<<kv.DataFragments - 1
	fragmentSetCount fragmentSet = 1 << kv.GroupSize
)

func (s fragmentSet) contains(fragmentIndex int) bool { return s>>fragmentIndex&1 != 0 }
func (s fragmentSet) count() int                      { return bits.OnesCount(uint(s)) }

// sourceFragments are the fragments of one fragmentSet, in index order.
type sourceFragments [kv.DataFragments][]byte

// coefficients[set][i] are the factors that combine the fragments of set into fragment i.
// Applying them directly avoids the allocations of the library's ReconstructData, which dominate
// at the usual fragment size of about 20 bytes.
var coefficients = deriveCoefficients()

// deriveCoefficients lets the library reconstruct unit vectors from each set of DataFragments.
func deriveCoefficients() (result [fragmentSetCount][kv.GroupSize][kv.DataFragments]byte) {
	encoder, err := reedsolomon.New(kv.DataFragments, kv.ParityFragments)
	if err != nil {
		panic(fmt.Sprintf("stripe: create encoder: %v", err))
	}
	for set := range fragmentSetCount {
		if set.count() != kv.DataFragments {
			continue
		}
		fragments := make([][]byte, kv.GroupSize)
		sourceIndex := 0
		for i := range fragments {
			if set.contains(i) {
				fragments[i] = make([]byte, kv.DataFragments)
				fragments[i][sourceIndex] = 1
				sourceIndex++
			}
		}
		if err := encoder.Reconstruct(fragments); err != nil {
			panic(fmt.Sprintf("stripe: invert fragment set %#b: %v", set, err))
		}
		for i, fragment := range fragments {
			copy(result[set][i][:], fragment)
		}
	}
	return result
}

var galois reedsolomon.LowLevel

// minVectorSize is the fragment size from which the library's three vector passes are faster than one pass over products.
const minVectorSize = 64

// products[a][b] is the product of a and b.
var products = func() (table [256][256]byte) {
	for b := range table[1] {
		table[1][b] = byte(b)
	}
	for a := range table {
		galois.GalMulSlice(byte(a), table[1][:], table[a][:])
	}
	return table
}()

// appendCombination appends fragment fragmentIndex, computed from the sources of set.
func appendCombination(dst []byte, sources *sourceFragments, set fragmentSet, fragmentIndex int) []byte {
	start, size := len(dst), len(sources[0])
	dst = slices.Grow(dst, size)[:start+size]
	factors := &coefficients[set][fragmentIndex]
	if size < minVectorSize {
		first, second, third := &products[factors[0]], &products[factors[1]], &products[factors[2]]
		a, b, c := sources[0][:size], sources[1][:size], sources[2][:size]
		for i := range size {
			dst[start+i] = first[a[i]] ^ second[b[i]] ^ third[c[i]]
		}
		return dst
	}
	clear(dst[start:])
	for i, factor := range factors {
		galois.GalMulSliceXor(factor, sources[i], dst[start:])
	}
	return dst
}

// AppendFragment appends the fragment of sealed with index fragmentIndex to dst.
func AppendFragment(dst, sealed []byte, fragmentIndex int) []byte {
	return appendTrailer(AppendRawFragment(dst, sealed, fragmentIndex), kv.GetHint(sealed))
}

// AppendRawFragment is AppendFragment for data that is not a sealed value. It adds no trailer, so the code is linear.
func AppendRawFragment(dst, data []byte, fragmentIndex int) []byte {
	size := len(data) / kv.DataFragments
	var sources sourceFragments
	for i := range sources {
		sources[i] = data[i*size : (i+1)*size]
	}
	if fragmentIndex < kv.DataFragments {
		return append(dst, sources[fragmentIndex]...)
	}
	return appendCombination(dst, &sources, dataFragmentSet, fragmentIndex)
}

// Decode appends to dst the sealed value that the first kv.DataFragments non-empty fragments
// encode. fragments is indexed by fragment index. The result is unverified: pass it to Open.
func Decode(dst []byte, fragments *[kv.GroupSize][]byte) ([]byte, error) {
	return decodeFragments(dst, fragments, true)
}

// DecodeRaw is Decode for the results of AppendRawFragment.
func DecodeRaw(dst []byte, fragments *[kv.GroupSize][]byte) ([]byte, error) {
	return decodeFragments(dst, fragments, false)
}

func decodeFragments(dst []byte, fragments *[kv.GroupSize][]byte, mayHaveTrailer bool) ([]byte, error) {
	var sources sourceFragments
	var set fragmentSet
	sourceCount := 0
	for i := 0; i < kv.GroupSize && sourceCount < kv.DataFragments; i++ {
		if len(fragments[i]) == 0 {
			continue
		}
		sources[sourceCount] = fragments[i]
		if len(fragments[i]) != len(sources[0]) {
			return nil, fmt.Errorf("decode: fragment %d has length %d, expected %d: %w", i, len(fragments[i]), len(sources[0]), ErrCorrupt)
		}
		set |= 1 << i
		sourceCount++
	}
	if sourceCount < kv.DataFragments {
		return nil, fmt.Errorf("decode: %d fragments, expected %d: %w", sourceCount, kv.DataFragments, ErrTooFewFragments)
	}
	if hint := getTrailerHint(sources[0]); mayHaveTrailer && len(hint) > 0 {
		// Only the start of the value shows whether these bytes are a trailer.
		decoded := appendDecoded(dst, sources, set, len(sources[0])-len(hint)-trailerOverhead)
		if len(kv.GetHint(decoded[len(dst):])) == len(hint) {
			return decoded, nil
		}
	}
	return appendDecoded(dst, sources, set, len(sources[0])), nil
}

// appendDecoded appends the first size bytes of each data fragment, computed from the sources of set.
func appendDecoded(dst []byte, sources sourceFragments, set fragmentSet, size int) []byte {
	for i := range sources {
		sources[i] = sources[i][:size]
	}
	dst = slices.Grow(dst, kv.DataFragments*size)
	sourceIndex := 0
	for i := range kv.DataFragments {
		if set.contains(i) {
			dst = append(dst, sources[sourceIndex]...)
			sourceIndex++
		} else {
			dst = appendCombination(dst, &sources, set, i)
		}
	}
	return dst
}
