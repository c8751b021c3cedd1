package backup

import (
	"bytes"
	"cmp"
	"fmt"
	"hash/crc32"
	"io"
	"runtime"
	"slices"
	"sync"

	"github.com/klauspost/compress/flate"
	"github.com/klauspost/compress/zip"
)

// A master file is one DEFLATE stream, which any ZIP program reads. It consists of *blocks* that do not refer to each other, and
// the manifest lists their sizes, so that several cores can write and read it.

const (
	// blockTextSize is the uncompressed size of each block but the last.
	blockTextSize = 2 << 20
	// maxBlockCount bounds the blocks of one file that are in memory.
	maxBlockCount = 16
	// finalBlock ends a stream: it is stored, empty and marked as the last (RFC 1951, section 3.2.4).
	finalBlock = "\x01\x00\x00\xff\xff"
)

var compressors = sync.Pool{New: func() any {
	compressor, _ := flate.NewWriter(nil, flate.DefaultCompression) // It fails only for an invalid level.
	return compressor
}}

type blockResult struct {
	data []byte
	err  error
}

// blockQueue converts blocks concurrently, and returns the results in order.
type blockQueue []chan blockResult

func (q *blockQueue) isFull() bool { return len(*q) >= min(runtime.GOMAXPROCS(0), maxBlockCount) }

func (q *blockQueue) push(convert func() ([]byte, error)) {
	result := make(chan blockResult, 1)
	*q = append(*q, result)
	go func() {
		data, err := convert()
		result <- blockResult{data, err}
	}()
}

func (q *blockQueue) pop() ([]byte, error) {
	result := <-(*q)[0]
	*q = (*q)[1:]
	return result.data, result.err
}

// blockWriter compresses a file.
type blockWriter struct {
	output io.Writer
	text   []byte
	queue  blockQueue
	// sizes holds the compressed size of each block that has been written.
	sizes []int
}

// newBlockArchive returns an archive for one file, which compressor writes.
func newBlockArchive(output io.Writer) (archive *zip.Writer, compressor *blockWriter) {
	archive, compressor = zip.NewWriter(output), new(blockWriter)
	archive.RegisterCompressor(zip.Deflate, func(output io.Writer) (io.WriteCloser, error) {
		compressor.output = output
		return compressor, nil
	})
	return archive, compressor
}

func (w *blockWriter) Write(text []byte) (int, error) {
	for rest := text; len(rest) > 0; {
		size := min(len(rest), blockTextSize-len(w.text))
		if w.text, rest = append(w.text, rest[:size]...), rest[size:]; len(w.text) < blockTextSize {
			break
		}
		if w.queue.isFull() {
			if err := w.writeBlock(); err != nil {
				return 0, err
			}
		}
		w.startBlock()
		w.text = make([]byte, 0, blockTextSize)
	}
	return len(text), nil
}

func (w *blockWriter) startBlock() {
	text := w.text
	w.queue.push(func() ([]byte, error) {
		compressor, block := compressors.Get().(*flate.Writer), bytes.NewBuffer(make([]byte, 0, len(text)/2))
		defer compressors.Put(compressor)
		compressor.Reset(block)
		_, err := compressor.Write(text)
		err = cmp.Or(err, compressor.Flush())
		return block.Bytes(), err
	})
}

func (w *blockWriter) writeBlock() error {
	block, err := w.queue.pop()
	if w.sizes = append(w.sizes, len(block)); err == nil {
		_, err = w.output.Write(block)
	}
	return err
}

func (w *blockWriter) Close() (err error) {
	for w.startBlock(); len(w.queue) > 0 && err == nil; {
		err = w.writeBlock()
	}
	if err == nil {
		_, err = io.WriteString(w.output, finalBlock)
	}
	return err
}

// openBlocks is file.Open for a file whose blocks have these sizes. It ignores sizes that do not add up, since another program may
// have packed the archive again.
func openBlocks(file *zip.File, sizes []int) (io.ReadCloser, error) {
	total := uint64(len(finalBlock))
	for _, size := range sizes {
		total += uint64(size)
	}
	isInvalid := func(size int) bool { return size <= 0 || size > 2*blockTextSize }
	if len(sizes) == 0 || file.Method != zip.Deflate || total != file.CompressedSize64 || slices.ContainsFunc(sizes, isInvalid) {
		return file.Open()
	}
	input, err := file.OpenRaw()
	return io.NopCloser(&blockReader{input: input, sizes: sizes, expectedChecksum: file.CRC32}), err
}

// blockReader decompresses a file, and verifies its checksum at the end.
type blockReader struct {
	input io.Reader
	// sizes lists the blocks that are not in queue yet.
	sizes                      []int
	queue                      blockQueue
	text                       []byte
	checksum, expectedChecksum uint32
	err                        error
}

func (r *blockReader) Read(buffer []byte) (int, error) {
	for len(r.text) == 0 && r.err == nil {
		r.text, r.err = r.readBlock()
	}
	if r.err != nil {
		return 0, r.err
	}
	size := copy(buffer, r.text)
	r.text = r.text[size:]
	return size, nil
}

func (r *blockReader) readBlock() ([]byte, error) {
	for ; len(r.sizes) > 0 && !r.queue.isFull(); r.sizes = r.sizes[1:] {
		block := make([]byte, r.sizes[0], r.sizes[0]+len(finalBlock))
		if _, err := io.ReadFull(r.input, block); err != nil {
			return nil, fmt.Errorf("read a compressed block: %w", err)
		}
		r.queue.push(func() ([]byte, error) { return decompressBlock(append(block, finalBlock...)) })
	}
	switch {
	case len(r.queue) > 0:
		text, err := r.queue.pop()
		r.checksum = crc32.Update(r.checksum, crc32.IEEETable, text)
		return text, err
	case r.checksum != r.expectedChecksum:
		return nil, zip.ErrChecksum
	default:
		return nil, io.EOF
	}
}

func decompressBlock(stream []byte) ([]byte, error) {
	text := bytes.NewBuffer(make([]byte, 0, blockTextSize+bytes.MinRead))
	if _, err := text.ReadFrom(io.LimitReader(flate.NewReader(bytes.NewReader(stream)), blockTextSize+1)); err != nil {
		return nil, fmt.Errorf("decompress a block: %w", err)
	}
	if text.Len() > blockTextSize {
		return nil, fmt.Errorf("%w: a block holds more than %d bytes", zip.ErrFormat, blockTextSize)
	}
	return text.Bytes(), nil
}
