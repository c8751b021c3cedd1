package zonefile

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/klauspost/compress/zstd"
)

const (
	// bucketCount gives buckets of 4 MiB for 40 million names.
	bucketCount = 1024
	// fileCount lets several cores write at once, which a file system does not allow for one file.
	fileCount = 8
	// compressionVariable names the environment variable that makes the temporary files 2.3 times smaller if it is not empty. That is off by default,
	// because it about doubles the command's CPU time. Use it if $TMPDIR is too small (journal/limits.md).
	compressionVariable = "STRIPEDNS_COMPRESS_TEMPORARY_FILES"
)

// The options are valid, so neither call can fail.
var (
	getBlockEncoder = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(64<<10))
		return encoder
	})
	getBlockDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0))
		return decoder
	})
)

// spool holds bucketCount sequences of bytes, each in memory up to blockSize and beyond that in one of
// the temporary files. Data appended in one call stays in one block.
type spool struct {
	directory    string
	blockSize    int
	isCompressed bool
	files        [fileCount]spoolFile
	buckets      [bucketCount]bucket
}

type spoolFile struct {
	// open creates the file when the first block is written.
	open func() (*os.File, error)
	size atomic.Int64
}

type bucket struct {
	mutex  sync.Mutex
	blocks []block
	// tail is the last block, which is not in the file.
	tail []byte
	size int
}

type block struct {
	offset int64
	length int
}

func newSpool(directory string, blockSize int) *spool {
	s := &spool{directory: directory, blockSize: blockSize, isCompressed: os.Getenv(compressionVariable) != ""}
	for index := range s.files {
		s.files[index].open = sync.OnceValues(func() (*os.File, error) {
			file, err := os.CreateTemp(directory, "stripedns-import-")
			if err != nil {
				return nil, err
			}
			// An unlinked file disappears even if the process is killed.
			return file, os.Remove(file.Name())
		})
	}
	return s
}

// newSibling returns an empty spool with the settings of s.
func (s *spool) newSibling() *spool { return newSpool(s.directory, s.blockSize) }

// append is safe for concurrent use.
func (s *spool) append(bucketIndex int, data []byte) error {
	b := &s.buckets[bucketIndex]
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.size += len(data)
	if len(b.tail) > 0 && len(b.tail)+len(data) > s.blockSize {
		if err := s.writeBlock(bucketIndex, b.tail); err != nil {
			return err
		}
		b.tail = b.tail[:0]
	}
	if len(data) >= s.blockSize {
		return s.writeBlock(bucketIndex, data)
	}
	b.tail = append(b.tail, data...)
	return nil
}

func (s *spool) writeBlock(bucketIndex int, data []byte) error {
	if s.isCompressed {
		data = getBlockEncoder().EncodeAll(data, make([]byte, 0, len(data)/2))
	}
	b, target := &s.buckets[bucketIndex], &s.files[bucketIndex%fileCount]
	file, err := target.open()
	if err == nil {
		offset := target.size.Add(int64(len(data))) - int64(len(data))
		b.blocks = append(b.blocks, block{offset, len(data)})
		_, err = file.WriteAt(data, offset)
	}
	if err != nil {
		return fmt.Errorf("write a temporary file (TMPDIR selects its directory): %w", err)
	}
	return nil
}

// countBlocks includes the tail.
func (s *spool) countBlocks(bucketIndex int) int { return len(s.buckets[bucketIndex].blocks) + 1 }

// readBlock appends one block to dst. No append may be in progress.
func (s *spool) readBlock(dst []byte, bucketIndex, blockIndex int) ([]byte, error) {
	b := &s.buckets[bucketIndex]
	if blockIndex == len(b.blocks) {
		return append(dst, b.tail...), nil
	}
	file, err := s.files[bucketIndex%fileCount].open()
	if err != nil {
		return nil, err
	}
	start, location := len(dst), b.blocks[blockIndex]
	dst = slices.Grow(dst, location.length)[:start+location.length]
	if _, err = file.ReadAt(dst[start:], location.offset); err == nil && s.isCompressed {
		dst, err = getBlockDecoder().DecodeAll(slices.Clone(dst[start:]), dst[:start])
	}
	if err != nil {
		return nil, fmt.Errorf("read a temporary file: %w", err)
	}
	return dst, nil
}

// readBucket appends all blocks of a bucket to dst.
func (s *spool) readBucket(dst []byte, bucketIndex int) (_ []byte, err error) {
	dst = slices.Grow(dst, s.buckets[bucketIndex].size)
	for blockIndex := 0; blockIndex < s.countBlocks(bucketIndex) && err == nil; blockIndex++ {
		dst, err = s.readBlock(dst, bucketIndex, blockIndex)
	}
	return dst, err
}

// close may be repeated.
func (s *spool) close() (err error) {
	for index := range s.files {
		if s.files[index].size.Swap(0) > 0 {
			file, openErr := s.files[index].open()
			err = errors.Join(err, openErr, file.Close())
		}
	}
	return err
}

// writerBufferSize makes the average append to a bucket 512 bytes, which amortizes its lock.
const writerBufferSize = 512 * bucketCount

// spoolWriter buffers what one goroutine appends to a spool.
type spoolWriter struct {
	spool        *spool
	buffers      [bucketCount][]byte
	bufferedSize int
}

func (w *spoolWriter) add(ctx context.Context, bucketIndex int, data []byte) error {
	w.buffers[bucketIndex] = append(w.buffers[bucketIndex], data...)
	if w.bufferedSize += len(data); w.bufferedSize >= writerBufferSize {
		return w.flush(ctx)
	}
	return nil
}

func (w *spoolWriter) flush(ctx context.Context) error {
	for index, buffer := range &w.buffers {
		if len(buffer) > 0 {
			if err := w.spool.append(index, buffer); err != nil {
				return err
			}
			// A bucket that was once hot must not keep its memory.
			if w.buffers[index] = buffer[:0]; cap(buffer) > 8*writerBufferSize/bucketCount {
				w.buffers[index] = nil
			}
		}
	}
	w.bufferedSize = 0
	return context.Cause(ctx)
}
