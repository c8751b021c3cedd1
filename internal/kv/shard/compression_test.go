package shard

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/klauspost/compress/s2"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
)

// makeEntry returns a compact command whose value is repeatCount copies of size random bytes.
func makeEntry(size, repeatCount int) []byte {
	part := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(part)
	c := command{ID: kv.RequestID{1}}
	c.Values = c.Values.Append(kv.Key{2}, kv.Record{Kind: kv.Full, Data: bytes.Repeat(part, repeatCount)})
	return c.encode()
}

func TestEntryWithARepeatedValueIsCompressed(t *testing.T) {
	var buffer []byte
	compact := makeEntry(1500, 2)
	compressed := compressEntry(compact, &buffer)
	require.Less(t, len(compressed), 1700)
	clear(buffer)
	var expected, actual decodedEntry
	require.NoError(t, expected.decode(7, compact))
	require.NoError(t, actual.decode(7, compressed))
	require.Equal(t, expected, actual)
	for _, unchanged := range [][]byte{makeEntry(3000, 1), makeEntry(100, 2), makeEntry(maxCompressedSize, 2)} {
		require.Equal(t, unchanged, compressEntry(unchanged, &buffer))
	}
}

func TestMalformedCompressedEntryIsRefused(t *testing.T) {
	valid := compressEntry(makeEntry(1500, 2), new([]byte))
	for _, block := range [][]byte{nil, valid[1 : len(valid)-1], s2.Encode(nil, makeEntry(maxCompressedSize, 2)), s2.Encode(nil, valid)} {
		require.ErrorIs(t, new(command).decode(append([]byte{compressedVersion}, block...)), ErrFormat)
	}
}

func FuzzDecompressEntry(f *testing.F) {
	f.Add(compressEntry(makeEntry(600, 2), new([]byte))[1:])
	f.Fuzz(func(t *testing.T, block []byte) {
		if compact, err := decompressEntry(append([]byte{compressedVersion}, block...)); err == nil {
			require.LessOrEqual(t, len(compact), maxCompressedSize)
			require.True(t, isCompact(compact))
		}
	})
}
