package shard

import (
	"fmt"

	"github.com/klauspost/compress/s2"
	"go.etcd.io/raft/v3/raftpb"
)

// compressedVersion is the first byte of a log entry that is an S2 block of a compact command. It needs kv.Format4.
const compressedVersion = 16

// The entries of a registry's updates shrink by a third (journal/write-costs.md). One below minCompressedSize fills no packet.
// maxCompressedSize covers those of imports, whose limit is the disk (journal/whole-zone.md).
const minCompressedSize, maxCompressedSize = 1 << 10, 256 << 10

func isCompressed(data []byte) bool { return len(data) > 0 && data[0] == compressedVersion }

// getDecompressedSize returns the size of the commands in entries, which determines the memory that their records take.
func getDecompressedSize(entries []*raftpb.Entry) (total int) {
	for _, entry := range entries {
		size := len(entry.GetData())
		if isCompressed(entry.GetData()) {
			size, _ = s2.DecodedLen(entry.GetData()[1:]) // decompressEntry reports a malformed entry.
		}
		total += size
	}
	return total
}

// compressEntry returns the compact command data, compressed if that saves an eighth. It uses buffer as scratch space.
func compressEntry(data []byte, buffer *[]byte) []byte {
	if len(data) < minCompressedSize || len(data) > maxCompressedSize {
		return data
	}
	*buffer = s2.Encode((*buffer)[:cap(*buffer)], data)
	if len(*buffer) > len(data)-len(data)/8 {
		return data
	}
	return append(append(make([]byte, 0, 1+len(*buffer)), compressedVersion), *buffer...)
}

// decompressEntry returns the compact command of a compressed entry, in new memory.
func decompressEntry(data []byte) ([]byte, error) {
	if size, err := s2.DecodedLen(data[1:]); err == nil && size <= maxCompressedSize {
		if compact, err := s2.Decode(nil, data[1:]); err == nil && isCompact(compact) {
			return compact, nil
		}
	}
	return nil, fmt.Errorf("%w: malformed compressed log entry of %d bytes", ErrFormat, len(data))
}
