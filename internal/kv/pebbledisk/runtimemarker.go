package pebbledisk

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/stripedns/stripedns/internal/base/vmgeneration"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/shard"
)

// A runtime marker is a copy of the marker, then the number of proven IDs, the shard and Raft ID of
// each, and a CRC-32 of that list. The marker's magic versions the whole file.
const (
	provenIDSize = 4 + 8
	bootIDPath   = "/proc/sys/kernel/random/boot_id"
)

// runtimeMarkerFile keeps the runtime marker on tmpfs, where a reboot erases it and a restore of
// the machine's disks cannot bring it back. Losing it only makes the next start ask its peers.
type runtimeMarkerFile struct {
	logger *slog.Logger
	// mutex guards file, which is nil if the runtime marker cannot be kept.
	mutex sync.Mutex
	file  *os.File
}

// getRuntimeMarkerPath returns the runtime marker's file for the marker at markerPath during this
// boot. It lies in the directory that systemd's RuntimeDirectory= provides, or else in /dev/shm.
func getRuntimeMarkerPath(markerPath string) (string, error) {
	bootID, err := os.ReadFile(bootIDPath)
	if err != nil {
		return "", err
	}
	if markerPath, err = filepath.Abs(markerPath); err != nil {
		return "", err
	}
	// A resume from a memory snapshot brings tmpfs back, so it counts as a new boot.
	for _, read := range vmgeneration.Sources {
		if generation, _ := read(); generation != 0 {
			bootID = binary.BigEndian.AppendUint64(bootID, generation)
		}
	}
	digest := sha256.Sum256(append(bootID, markerPath...))
	return filepath.Join(cmp.Or(os.Getenv("RUNTIME_DIRECTORY"), "/dev/shm"), fmt.Sprintf("stripedns-%x", digest[:16])), nil
}

// RemoveRuntimeMarker deletes the runtime marker that belongs to markerPath, if there is one. Its
// server must not be running.
func RemoveRuntimeMarker(markerPath string) error {
	path, err := getRuntimeMarkerPath(markerPath)
	if err != nil {
		return err
	}
	return os.RemoveAll(path)
}

func openRuntimeMarker(markerPath string, logger *slog.Logger) *runtimeMarkerFile {
	m := &runtimeMarkerFile{logger: logger}
	path, err := getRuntimeMarkerPath(markerPath)
	if err == nil {
		m.file, err = openPrivateTmpfsFile(path)
	}
	if err != nil {
		m.warnOfLoss(err)
	}
	return m
}

func (m *runtimeMarkerFile) warnOfLoss(err error) {
	m.logger.Warn("cannot keep the runtime marker; each restart waits for its peers as after a reboot", "error", err)
}

// openPrivateTmpfsFile refuses a file that another user could have written, since /dev/shm is shared.
func openPrivateTmpfsFile(path string) (*os.File, error) {
	var filesystem unix.Statfs_t
	if err := unix.Statfs(filepath.Dir(path), &filesystem); err != nil {
		return nil, fmt.Errorf("%s: %w", filepath.Dir(path), err)
	}
	if filesystem.Type != unix.TMPFS_MAGIC {
		return nil, fmt.Errorf("%s has file system type %#x, expected tmpfs", filepath.Dir(path), filesystem.Type)
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	var stat unix.Stat_t
	if err = unix.Fstat(int(file.Fd()), &stat); err == nil && (int(stat.Uid) != os.Geteuid() || stat.Mode != unix.S_IFREG|0o600) {
		err = fmt.Errorf("%s has owner %d and mode %o, expected a regular file of user %d with mode 600", path, stat.Uid, stat.Mode, os.Geteuid())
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// ReadRuntimeMarker implements shard.Disk.
func (m *runtimeMarkerFile) ReadRuntimeMarker() (marker shard.Marker, provenIDs []shard.ReplicaID, err error) {
	if m.file == nil {
		return marker, nil, nil
	}
	if marker, err = readMarker(m.file, 0); err != nil {
		return marker, nil, err
	}
	list, err := io.ReadAll(io.NewSectionReader(m.file, int64(markerSize), math.MaxInt32))
	if err != nil || len(list) < 4 {
		return marker, nil, err
	}
	end := 4 + int(binary.BigEndian.Uint32(list))*provenIDSize
	if len(list) < end+crc32.Size || crc32.ChecksumIEEE(list[:end]) != binary.BigEndian.Uint32(list[end:]) {
		return marker, nil, nil
	}
	for entries := list[4:end]; len(entries) > 0; entries = entries[provenIDSize:] {
		provenIDs = append(provenIDs, shard.ReplicaID{
			Shard: kv.ShardID(binary.BigEndian.Uint32(entries)), ID: shard.RaftID(binary.BigEndian.Uint64(entries[4:])),
		})
	}
	return marker, provenIDs, nil
}

// WriteProvenIDs implements shard.Disk.
func (m *runtimeMarkerFile) WriteProvenIDs(ids []shard.ReplicaID) error {
	list := binary.BigEndian.AppendUint32(nil, uint32(len(ids)))
	for _, id := range ids {
		list = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(list, uint32(id.Shard)), uint64(id.ID))
	}
	return m.writeAt(binary.BigEndian.AppendUint32(list, crc32.ChecksumIEEE(list)), int64(markerSize))
}

// writeAt deletes the file if the write fails, because outdated content would be a false proof.
func (m *runtimeMarkerFile) writeAt(content []byte, offset int64) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	file := m.file
	if file == nil {
		return nil
	}
	if err := writeToMemoryFile(file, content, offset); err != nil {
		m.warnOfLoss(err)
		m.file = nil
		return errors.Join(os.Remove(file.Name()), file.Close())
	}
	return nil
}

// writeToMemoryFile is WriteAt for a file on tmpfs. That cannot block, so it need not wake the
// runtime's monitor thread as an ordinary system call does.
func writeToMemoryFile(file *os.File, content []byte, offset int64) error {
	address := unsafe.Pointer(unsafe.SliceData(content))
	count, _, errno := unix.RawSyscall6(unix.SYS_PWRITE64, file.Fd(), uintptr(address), uintptr(len(content)), uintptr(offset), 0, 0)
	if errno != 0 {
		return &os.PathError{Op: "write", Path: file.Name(), Err: errno}
	}
	if int(count) < len(content) {
		return io.ErrShortWrite
	}
	return nil
}

func (m *runtimeMarkerFile) isOpen() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.file != nil
}

func (m *runtimeMarkerFile) close() error {
	if m.file == nil {
		return nil
	}
	return m.file.Close()
}
