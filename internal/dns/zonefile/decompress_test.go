package zonefile

import (
	"bytes"
	"compress/gzip"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
	"github.com/ulikunitz/xz"
)

func readDecompressed(input io.Reader) (string, error) {
	reader, err := decompress(input)
	if err != nil {
		return "", err
	}
	content, err := io.ReadAll(reader)
	return string(content), err
}

// Each input has two members or streams, and only a prefix that ends with one of them is valid.
func TestEveryTruncationOfACompressedFileFails(t *testing.T) {
	const magicSize = 6
	text := strings.Repeat("www A 192.0.2.1\n", 8)
	for format, newWriter := range map[string]func(io.Writer) (io.WriteCloser, error){
		"gzip": func(w io.Writer) (io.WriteCloser, error) {
			writer, err := gzip.NewWriterLevel(w, gzip.BestSpeed)
			writer.Name, writer.Comment, writer.Extra = "example.zone", "comment", []byte("ab\x00\x00")
			return writer, err
		},
		"xz": func(w io.Writer) (io.WriteCloser, error) {
			return xz.WriterConfig{BlockSize: 32, DictCap: 4096}.NewWriter(w)
		},
		"zstd": func(w io.Writer) (io.WriteCloser, error) { return zstd.NewWriter(w) },
		"pzstd": func(w io.Writer) (io.WriteCloser, error) {
			_, _ = w.Write([]byte(skippableFrame))
			return zstd.NewWriter(w)
		},
	} {
		t.Run(format, func(t *testing.T) {
			var member bytes.Buffer
			writer, err := newWriter(&member)
			require.NoError(t, err)
			_, err = io.WriteString(writer, text)
			require.NoError(t, err)
			require.NoError(t, writer.Close())
			file := slices.Repeat(member.Bytes(), 2)
			for size := magicSize; size <= len(file); size++ {
				actual, err := readDecompressed(iotest.OneByteReader(bytes.NewReader(file[:size])))
				switch {
				case size%member.Len() == 0:
					require.NoError(t, err)
					require.Equal(t, strings.Repeat(text, size/member.Len()), actual)
				case format == "pzstd" && size%member.Len() == len(skippableFrame):
					// A skippable frame is complete in itself.
				default:
					require.Error(t, err, "%d of %d bytes", size, len(file))
				}
			}
			if format == "xz" {
				actual, err := readDecompressed(bytes.NewReader(append(file, make([]byte, 16)...)))
				require.NoError(t, err, "stream padding")
				require.Equal(t, text+text, actual)
			}
		})
	}
}

const skippableFrame = "\x50\x2a\x4d\x18\x04\x00\x00\x00size"
