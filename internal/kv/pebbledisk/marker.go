package pebbledisk

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"sync"

	"github.com/stripedns/stripedns/internal/base/sched"
	"github.com/stripedns/stripedns/internal/base/secretfile"
	"github.com/stripedns/stripedns/internal/kv/shard"
)

// A marker is its magic with the format version, the incarnation, the counter and a CRC-32. It is
// overwritten in place, within one sector, which costs less than half of an append. In the marker file, a second one
// follows for shard.Marker.Displaced. The earlier releases ignore it.
const (
	markerMagic = "sdm1"
	markerSize  = len(markerMagic) + 8 + 8 + 4
)

type markerFile struct {
	file *os.File
	*runtimeMarkerFile
	// mutex orders the writes, and guards the fields below.
	mutex sync.Mutex
	// isUnwritten says that file lacks last, the newest marker.
	last        shard.Marker
	isUnwritten bool
}

func openMarker(path string, logger *slog.Logger) (*markerFile, error) {
	if err := secretfile.CreateDirectory(filepath.Dir(path)); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := secretfile.SyncDirectory(filepath.Dir(path)); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &markerFile{file: file, runtimeMarkerFile: openRuntimeMarker(path, logger)}, nil
}

func (m *markerFile) closeMarker() error {
	return errors.Join(m.flushMarker(), m.file.Close(), m.close())
}

func encodeMarker(marker shard.Marker) []byte {
	encoded := binary.BigEndian.AppendUint64(append(make([]byte, 0, markerSize), markerMagic...), uint64(marker.Incarnation))
	encoded = binary.BigEndian.AppendUint64(encoded, marker.Counter)
	return binary.BigEndian.AppendUint32(encoded, crc32.ChecksumIEEE(encoded))
}

// ReadMarker implements shard.Disk.
func (m *markerFile) ReadMarker() (shard.Marker, error) {
	if err := m.flushMarker(); err != nil {
		return shard.Marker{}, err
	}
	marker, err := readMarker(m.file, 0)
	if err != nil || marker == (shard.Marker{}) {
		return marker, err
	}
	displaced, err := readMarker(m.file, int64(markerSize))
	marker.Displaced = shard.DisplacedDisk{Incarnation: displaced.Incarnation, Counter: displaced.Counter}
	return marker, err
}

func readMarker(file *os.File, offset int64) (shard.Marker, error) {
	encoded := make([]byte, markerSize)
	if _, err := file.ReadAt(encoded, offset); err != nil && !errors.Is(err, io.EOF) {
		return shard.Marker{}, err
	}
	if content := encoded[:markerSize-crc32.Size]; crc32.ChecksumIEEE(content) != binary.BigEndian.Uint32(encoded[len(content):]) {
		return shard.Marker{}, nil
	}
	magic, fields := encoded[:len(markerMagic)], encoded[len(markerMagic):]
	if string(magic) != markerMagic {
		return shard.Marker{}, fmt.Errorf("marker %s has format %q, expected %q", file.Name(), magic, markerMagic)
	}
	return shard.Marker{Incarnation: shard.Incarnation(binary.BigEndian.Uint64(fields)), Counter: binary.BigEndian.Uint64(fields[8:])}, nil
}

// writeMarker syncs only the first marker of an incarnation. A later counter can be lost only with
// the machine, and after a reboot the restore check does not rely on it. Without a reboot the runtime
// marker has it, so while that works the marker file is left to flushMarker.
func (m *markerFile) writeMarker(marker shard.Marker) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if marker.IsProvisional || marker.Counter < m.last.Counter {
		return nil
	}
	isNewIncarnation := marker.Incarnation != m.last.Incarnation
	if m.last, m.isUnwritten = marker, true; isNewIncarnation {
		if err := m.flushMarkerLocked(); err != nil {
			return err
		}
		if err := sched.SyncData(m.file.Fd()); err != nil {
			return fmt.Errorf("sync %s: %w", m.file.Name(), err)
		}
	}
	if err := m.writeAt(encodeMarker(marker), 0); err != nil || m.isOpen() {
		return err
	}
	return m.flushMarkerLocked()
}

// flushMarker brings the marker file up to date.
func (m *markerFile) flushMarker() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.flushMarkerLocked()
}

func (m *markerFile) flushMarkerLocked() (err error) {
	if m.isUnwritten {
		displaced := shard.Marker{Incarnation: m.last.Displaced.Incarnation, Counter: m.last.Displaced.Counter}
		_, err = m.file.WriteAt(append(encodeMarker(m.last), encodeMarker(displaced)...), 0)
		m.isUnwritten = err != nil
	}
	return err
}
