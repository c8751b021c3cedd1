package shard

import (
	"fmt"

	"github.com/stripedns/stripedns/internal/kv"
)

// A build must fail to open a disk, and to parse an envelope, that may hold something of a format above its own.

// formatKey holds one byte, the highest format of the disk's content. The builds that precede kv.MinFormat take every
// key with its prefix for a serverState, and fail on that byte.
var formatKey = []byte{prefixServer, 'f'}

func (s *serverStore) loadFormat() error {
	return scanEntries(s.disk, formatKey, append(formatKey[:2:2], 0), func(_, value []byte) (bool, error) {
		if len(value) != 1 || kv.Format(value[0]) > kv.LatestFormat {
			return false, fmt.Errorf("%w: the data directory has format %v, but this build supports at most %d", ErrFormat, value, kv.LatestFormat)
		}
		s.diskFormat = kv.Format(value[0])
		return false, nil
	})
}

// raiseDiskFormat must precede the commit of anything that needs format.
func (s *serverStore) raiseDiskFormat(format kv.Format) {
	if format = max(format, kv.MinFormat); format > s.diskFormat {
		s.diskFormat = format
		s.saveFormat(s.disk)
	}
}

func (s *serverStore) saveFormat(disk Disk) {
	if s.diskFormat != 0 {
		disk.Set(formatKey, []byte{byte(s.diskFormat)})
	}
}
