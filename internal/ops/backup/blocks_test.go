package backup

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"testing"

	"github.com/klauspost/compress/zip"
	"github.com/stretchr/testify/require"
)

// packBlocks returns an archive with one file.
func packBlocks(t testing.TB, text []byte) (archive []byte, sizes []int) {
	t.Helper()
	var output bytes.Buffer
	writer, compressor := newBlockArchive(&output)
	file, err := writer.Create("zone")
	require.NoError(t, err)
	for part := range slices.Chunk(text, 70_001) {
		_, err = file.Write(part)
		require.NoError(t, err)
	}
	require.NoError(t, writer.Close())
	return output.Bytes(), compressor.sizes
}

func unpackBlocks(archive []byte, sizes []int) ([]byte, error) {
	reader, err := zip.NewReader(bytes.NewReader(archive), int64(len(archive)))
	if err != nil || len(reader.File) == 0 {
		return nil, zip.ErrFormat
	}
	file, err := openBlocks(reader.File[0], sizes)
	if err != nil {
		return nil, err
	}
	return io.ReadAll(file)
}

func TestBlocksFormOneDeflateStream(t *testing.T) {
	var lines []byte
	for index := 0; len(lines) < 3*blockTextSize; index++ {
		lines = fmt.Appendf(lines, "host%d.example. 300 IN A 192.0.2.%d\n", index, index%256)
	}
	for _, size := range []int{0, 1, blockTextSize, 3*blockTextSize - 1} {
		archive, sizes := packBlocks(t, lines[:size])
		require.Len(t, sizes, size/blockTextSize+1)
		// The ZIP library reads it as one stream without sizes, and with those of another file.
		for _, listed := range [][]int{sizes, nil, append([]int{1}, sizes...)} {
			text, err := unpackBlocks(archive, listed)
			require.NoError(t, err)
			require.True(t, bytes.Equal(lines[:size], text), "size %d, blocks %v", size, listed)
		}
	}
	archive, sizes := packBlocks(t, lines)
	for offset := 1000; offset < len(archive)-1000; offset += len(archive) / 5 {
		damaged := bytes.Clone(archive)
		damaged[offset] ^= 0x10
		_, err := unpackBlocks(damaged, sizes)
		require.Error(t, err, "offset %d", offset)
	}
}

// Damage to the compressed data or to the sizes must yield an error or the original text.
func FuzzOpenBlocks(f *testing.F) {
	expected := bytes.Repeat([]byte("host.example. 300 IN A 192.0.2.1\n"), 100)
	archive, sizes := packBlocks(f, expected)
	f.Add(uint(0), byte(0), 0)
	f.Add(uint(7), byte(4), 9)
	f.Fuzz(func(t *testing.T, offset uint, mask byte, firstSize int) {
		const headerSize = 30 + len("zone")
		damaged, listed := bytes.Clone(archive), sizes
		if damaged[headerSize+int(offset%uint(sizes[0]))] ^= mask; firstSize != 0 {
			listed = []int{firstSize, sizes[0] - firstSize}
		}
		if text, err := unpackBlocks(damaged, listed); err == nil {
			require.Equal(t, expected, text)
		}
	})
}
