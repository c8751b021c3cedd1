package catalog

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"os"

	"github.com/stripedns/stripedns/internal/base/secretfile"
	"github.com/stripedns/stripedns/internal/catalog/schema"
)

// WriteStateFile atomically and durably replaces the file at path with state and a checksum, with mode 0600.
func WriteStateFile(path string, state *State) error { return writeFile(path, state.Encode()) }

// ReadStateFile reads a file that WriteStateFile wrote.
func ReadStateFile(path string) (*State, error) { return readFile(path, DecodeState) }

// WriteServerFile is WriteStateFile for the entry of one server.
func WriteServerFile(path string, server Server) error {
	return writeFile(path, schema.EncodeTagged(serverFormat, server))
}

// ReadServerFile reads a file that WriteServerFile wrote.
func ReadServerFile(path string) (*Server, error) {
	return readFile(path, func(encoded []byte) (*Server, error) {
		server := &Server{}
		return server, decodeTagged(serverFormat, encoded, server)
	})
}

func writeFile(path string, encoded []byte) error {
	encoded = binary.BigEndian.AppendUint32(encoded, crc32.ChecksumIEEE(encoded))
	if err := secretfile.Write(path, encoded); err != nil {
		return fmt.Errorf("write catalog file %s: %w", path, err)
	}
	return nil
}

func readFile[T any](path string, decode func([]byte) (*T, error)) (*T, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read catalog file: %w", err)
	}
	size := len(content) - crc32.Size
	if size < 0 || crc32.ChecksumIEEE(content[:size]) != binary.BigEndian.Uint32(content[size:]) {
		return nil, fmt.Errorf("read catalog file %s: checksum mismatch: %w", path, ErrCorrupt)
	}
	value, err := decode(content[:size])
	if err != nil {
		return nil, fmt.Errorf("read catalog file %s: %w", path, err)
	}
	return value, nil
}
