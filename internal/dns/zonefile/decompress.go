package zonefile

import (
	"bufio"
	"bytes"
	"compress/bzip2"
	"compress/gzip"
	"encoding/binary"
	"hash/crc32"
	"io"
	"regexp"

	"github.com/klauspost/compress/zstd"
	"github.com/ulikunitz/xz"
)

// bzip2Header includes the first block's magic number, because "BZh" alone can start an owner name.
var bzip2Header = regexp.MustCompile(`^BZh[1-9]1AY&SY`)

// decompress returns the content of a gzip, Zstandard, bzip2 or xz stream, and any other input as it
// is. Reading a truncated or corrupt stream fails.
func decompress(input io.Reader) (io.Reader, error) {
	reader := bufio.NewReader(input)
	header, err := reader.Peek(10)
	switch {
	case err != nil && err != io.EOF:
		return nil, err
	case bytes.HasPrefix(header, []byte("\x1f\x8b")):
		// The faster github.com/klauspost/compress/gzip accepts an input that ends in the file name of a member.
		return gzip.NewReader(reader)
	case bytes.HasPrefix(header, []byte("\x28\xb5\x2f\xfd")) || isSkippableZstdFrame(header):
		// A decoder without concurrency starts no goroutine, so it needs no Close.
		return zstd.NewReader(reader, zstd.WithDecoderConcurrency(1))
	case bytes.HasPrefix(header, []byte("\xfd7zXZ\x00")):
		return xz.NewReader(&xzInput{reader: reader})
	case bzip2Header.Match(header):
		return bzip2.NewReader(reader), nil
	default:
		return reader, nil
	}
}

// isSkippableZstdFrame recognizes the frame with which pzstd starts (RFC 8878, section 3.1.2).
func isSkippableZstdFrame(header []byte) bool {
	return len(header) >= 4 && binary.LittleEndian.Uint32(header)&^0xf == 0x184d2a50
}

const xzFooterSize = 12

// xzInput fails unless its reader ends with a stream footer and optional padding. The library accepts an input that
// ends before or within the header of a block.
type xzInput struct {
	reader io.Reader
	// tail holds the last bytes up to the last one that is not zero, which zeroCount zeros follow.
	tail      [xzFooterSize]byte
	zeroCount int
}

func (x *xzInput) Read(buffer []byte) (int, error) {
	size, err := x.reader.Read(buffer)
	data := bytes.TrimRight(buffer[:size], "\x00")
	if len(data) > 0 {
		x.appendToTail(make([]byte, min(x.zeroCount, xzFooterSize)))
		x.appendToTail(data)
		x.zeroCount = 0
	}
	x.zeroCount += size - len(data)
	if err == io.EOF && (string(x.tail[10:]) != "YZ" || binary.LittleEndian.Uint32(x.tail[:]) != crc32.ChecksumIEEE(x.tail[4:10])) {
		err = io.ErrUnexpectedEOF
	}
	return size, err
}

func (x *xzInput) appendToTail(data []byte) {
	data = data[max(len(data)-xzFooterSize, 0):]
	keptSize := copy(x.tail[:], x.tail[len(data):])
	copy(x.tail[keptSize:], data)
}
