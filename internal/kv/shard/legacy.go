package shard

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/stripedns/stripedns/internal/kv/cborarray"
)

// This file reads the log entries that kv.Format1 has stored. They disappear with the truncation of each log.

// decodeLegacyLogValue parses a protocol buffer, which cannot start with compactVersion.
func decodeLegacyLogValue(value []byte) ([]*raftpb.Entry, error) {
	entry := &raftpb.Entry{}
	if err := proto.Unmarshal(value, entry); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrFormat, err)
	}
	return []*raftpb.Entry{entry}, nil
}

// legacyCommand is a command as a CBOR array.
type legacyCommand command

// UnmarshalCBOR implements cbor.Unmarshaler.
func (c *legacyCommand) UnmarshalCBOR(data []byte) error {
	return cborarray.Unmarshal(data, (*command)(c), 6)
}

func (c *command) decodeLegacy(encoded []byte) error {
	decoded, err := decode[legacyCommand](encoded)
	if err == nil {
		*c = command(*decoded)
	}
	return err
}

// wasStoredAtOnce reports whether the records of the log entry data reached the disk together with the table.
func wasStoredAtOnce(data []byte, recordCount int) bool {
	return !isCompact(data) && !isCompressed(data) && recordCount <= 1
}
