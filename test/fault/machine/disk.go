package machine

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// The file system commits its journal only for a sync, and writes no data just because a file is renamed.
	mountOptions = "loop,commit=600,noauto_da_alloc,noinit_itable"
	// shutdownRequest is EXT4_IOC_SHUTDOWN. With noLogFlush, it writes neither the data nor the journal.
	shutdownRequest, noLogFlush = 0x8004587d, 2
	unmountTimeout              = 10 * time.Second
)

// Disk is an ext4 file system in a file. The caller needs root, and a mount namespace of its own.
type Disk struct{ imagePath, directory string }

func runProgram(name string, arguments ...string) error {
	if output, err := exec.Command(name, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %v: %w: %s", name, arguments, err, output)
	}
	return nil
}

// MountDisk creates a Disk at imagePath with the content of directory, and mounts it there.
func MountDisk(imagePath, directory string) (*Disk, error) {
	disk := &Disk{imagePath, directory}
	if err := runProgram("/usr/sbin/mkfs.ext4", "-q", "-E", "lazy_journal_init=1", "-d", directory, imagePath, "8G"); err != nil {
		return nil, err
	}
	return disk, disk.mount()
}

func (d *Disk) mount() error {
	return runProgram("mount", "-o", mountOptions, d.imagePath, d.directory)
}

// Remove unmounts the disk once its files are closed, and deletes it.
func (d *Disk) Remove() error {
	return errors.Join(unix.Unmount(d.directory, unix.MNT_DETACH), os.Remove(d.imagePath))
}

// CutPower discards every write that was not synced, and mounts the disk again. It returns the number of files that this has changed
// or removed. No process may use the disk.
func (d *Disk) CutPower() (changedCount int, err error) {
	before, err := d.readChecksums()
	if err != nil {
		return 0, err
	}
	root, err := os.Open(d.directory)
	if err != nil {
		return 0, err
	}
	if err := errors.Join(unix.IoctlSetPointerInt(int(root.Fd()), shutdownRequest, noLogFlush), root.Close()); err != nil {
		return 0, fmt.Errorf("shut down %s: %w", d.directory, err)
	}
	// A child that this process has just forked holds its open files until it runs its program.
	deadline := time.Now().Add(unmountTimeout)
	for err = unix.Unmount(d.directory, 0); errors.Is(err, unix.EBUSY) && time.Now().Before(deadline); err = unix.Unmount(d.directory, 0) {
		time.Sleep(time.Millisecond)
	}
	if err != nil {
		return 0, fmt.Errorf("unmount %s: %w", d.directory, err)
	}
	if err := d.mount(); err != nil {
		return 0, err
	}
	after, err := d.readChecksums()
	for path, checksum := range before {
		if actual, exists := after[path]; !exists || actual != checksum {
			changedCount++
		}
	}
	return changedCount, err
}

func (d *Disk) readChecksums() (map[string]uint32, error) {
	checksums := map[string]uint32{}
	return checksums, filepath.WalkDir(d.directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		content, err := os.ReadFile(path)
		checksums[path] = crc32.ChecksumIEEE(content)
		return err
	})
}
