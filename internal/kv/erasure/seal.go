// Package erasure seals values with a checksum and codes them into Reed-Solomon fragments.
// It performs no I/O.
//
// A sealed value is the plain value, 1 to DataFragments bytes of padding that each hold the
// padding's length, and a 4-byte checksum. Its length is a multiple of DataFragments, so the data
// fragments are its plain thirds. If the value has a hint (kv.TagHinted), every fragment ends in a copy of it.
package erasure

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/stripedns/stripedns/internal/kv"
)

const checksumSize = 4

// MaxSealedSize bounds the sealed length of a value of kv.MaxValueSize bytes.
const MaxSealedSize = kv.MaxValueSize + kv.DataFragments + checksumSize

var (
	// ErrCorrupt means that bytes do not match their checksum, or that fragments do not match each other.
	ErrCorrupt = errors.New("corrupt stripe")
	// ErrTooFewFragments means that there is neither a full copy nor kv.DataFragments fragments.
	ErrTooFewFragments = errors.New("too few fragments")
)

// Seal returns a new sealed copy of value, which opens only under the same key and version.
func Seal(key kv.Key, version kv.Index, value []byte) []byte {
	return AppendSealed(make([]byte, 0, len(value)+kv.DataFragments+checksumSize), key, version, value)
}

// AppendSealed appends the result of Seal to dst.
func AppendSealed(dst []byte, key kv.Key, version kv.Index, value []byte) []byte {
	start, paddingSize := len(dst), kv.DataFragments-(len(value)+checksumSize)%kv.DataFragments
	dst = append(dst, value...)
	for range paddingSize {
		dst = append(dst, byte(paddingSize))
	}
	return binary.LittleEndian.AppendUint32(dst, computeChecksum(key, version, dst[start:]))
}

// Open verifies sealed and returns the plain value, which aliases it. The error wraps ErrCorrupt.
func Open(key kv.Key, version kv.Index, sealed []byte) ([]byte, error) {
	if len(sealed) <= checksumSize || len(sealed)%kv.DataFragments != 0 {
		return nil, fmt.Errorf("open key %v version %d: invalid length %d: %w", key, version, len(sealed), ErrCorrupt)
	}
	padded := sealed[:len(sealed)-checksumSize]
	actual, expected := computeChecksum(key, version, padded), binary.LittleEndian.Uint32(sealed[len(padded):])
	if actual != expected {
		return nil, fmt.Errorf("open key %v version %d: checksum %#x, expected %#x: %w", key, version, actual, expected, ErrCorrupt)
	}
	paddingSize := int(padded[len(padded)-1])
	if paddingSize == 0 || paddingSize > min(kv.DataFragments, len(padded)) {
		return nil, fmt.Errorf("open key %v version %d: invalid padding length %d: %w", key, version, paddingSize, ErrCorrupt)
	}
	valueSize := len(padded) - paddingSize
	return padded[:valueSize:valueSize], nil
}

func computeChecksum(key kv.Key, version kv.Index, padded []byte) uint32 {
	var input [kv.KeySize + 16]byte
	copy(input[:], key[:])
	binary.LittleEndian.PutUint64(input[kv.KeySize:], uint64(version))
	binary.LittleEndian.PutUint64(input[kv.KeySize+8:], xxhash.Sum64(padded))
	return uint32(xxhash.Sum64(input[:]))
}
