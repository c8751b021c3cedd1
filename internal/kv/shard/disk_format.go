package shard

import (
	"fmt"

	"github.com/stripedns/stripedns/internal/kv"
)

// A build of kv.Format2 can parse the log and the records of kv.Format3, but reduces a value with a hint to a wrong fragment.
// It must therefore fail to open a disk that may hold such a value, and to parse an envelope that may carry one.

// formatKey holds one byte, the highest format of the disk's content, from kv.Format3 on. The earlier builds take
// every key with its prefix for a serverState, and fail on that byte.
var formatKey = []byte{prefixServer, 'f'}

// getEnvelopeFormat returns the sender's format, which is the first byte of an envelope from kv.Format3 on. It tells the
// format to a receiver whose catalog lags. The result is 0 for any other first byte.
func getEnvelopeFormat(payload []byte) kv.Format {
	if len(payload) == 0 || kv.Format(payload[0]) < kv.Format3 || kv.Format(payload[0]) > kv.LatestFormat {
		return 0
	}
	return kv.Format(payload[0])
}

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
	if format >= kv.Format3 && format > s.diskFormat {
		s.diskFormat = format
		s.saveFormat(s.disk)
	}
}

func (s *serverStore) saveFormat(disk Disk) {
	if s.diskFormat != 0 {
		disk.Set(formatKey, []byte{byte(s.diskFormat)})
	}
}
