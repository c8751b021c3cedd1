package backup

import (
	"encoding/binary"
	"io"
	"math"

	"github.com/klauspost/compress/zip"
)

// The ZIP64 extra field, as zip.Writer writes it: two sizes and the offset of the file's header, in 8 bytes each.
const (
	zip64FieldID   = 1
	zip64FieldSize = 24
	// extraHeaderSize covers the ID and the size of an extra field.
	extraHeaderSize = 4
)

// copyFile appends a file of another archive. zip.Writer.Copy alone would keep its ZIP64 field, which has the offset in that archive.
func copyFile(archive *zip.Writer, file *zip.File) error {
	file.Extra = nil
	return archive.Copy(file)
}

// readZIP is zip.NewReader that also finds the files with two ZIP64 fields, which the release of storage format 2 wrote
// for a zone above 4 GiB. zip.Reader takes the offset from the first field, but only the last is correct.
func readZIP(content io.ReaderAt, size int64) (*zip.Reader, error) {
	archive, err := zip.NewReader(content, size)
	if err != nil {
		return nil, err
	}
	for index, file := range archive.File {
		offsets := listZIP64Offsets(file.Extra)
		if len(offsets) < 2 || offsets[len(offsets)-1] < math.MaxUint32 {
			continue // A lower offset is also in the 32-bit field, which zip.Reader prefers.
		}
		shifted := &shiftedReader{content: content}
		reopened, err := zip.NewReader(shifted, size)
		if err != nil {
			return nil, err
		}
		archive.File[index], shifted.shift = reopened.File[index], offsets[len(offsets)-1]-offsets[0]
	}
	return archive, nil
}

func listZIP64Offsets(extra []byte) (offsets []int64) {
	for len(extra) >= extraHeaderSize {
		id, end := binary.LittleEndian.Uint16(extra), extraHeaderSize+int(binary.LittleEndian.Uint16(extra[2:]))
		if end > len(extra) {
			break
		}
		if id == zip64FieldID && end == extraHeaderSize+zip64FieldSize {
			offsets = append(offsets, int64(binary.LittleEndian.Uint64(extra[end-8:])))
		}
		extra = extra[end:]
	}
	return offsets
}

// shiftedReader adds shift to the offset of each read.
type shiftedReader struct {
	content io.ReaderAt
	shift   int64
}

func (r *shiftedReader) ReadAt(buffer []byte, offset int64) (int, error) {
	return r.content.ReadAt(buffer, offset+r.shift)
}
