// Package secretfile replaces files atomically and durably, with mode 0600.
package secretfile

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/google/renameio/v2"
)

// Write replaces the file at path atomically, with mode 0600.
func Write(path string, content []byte) error {
	return Stream(path, func(file io.Writer) error {
		_, err := file.Write(content)
		return err
	})
}

// Lock excludes the other processes that call it for a file in the directory of path, until the result is closed. The lock is on
// the directory, because Write replaces the file.
func Lock(path string) (io.Closer, error) {
	path, err := ResolveLink(path)
	if err != nil {
		return nil, err
	}
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(directory.Fd()), syscall.LOCK_EX); err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s: %w", directory.Name(), err), directory.Close())
	}
	return directory, nil
}

// Stream is Write with the content that write produces. If write fails, the
// file at path stays as it was.
func Stream(path string, write func(io.Writer) error) error {
	path, err := ResolveLink(path)
	if err != nil {
		return err
	}
	return writeFile(path, write, (*renameio.PendingFile).CloseAtomicallyReplace)
}

// ResolveLink returns the target of path if that is a symbolic link, and otherwise path. A rename would replace the link
// itself, and leave its target outdated. The error for a dangling link wraps fs.ErrNotExist.
func ResolveLink(path string) (string, error) {
	if info, err := os.Lstat(path); err != nil || info.Mode()&fs.ModeSymlink == 0 {
		return path, nil //nolint:nilerr // The use of path reports the error.
	}
	// Unlike EvalSymlinks, the kernel refuses the link of another user in a directory such as /tmp (fs.protected_symlinks).
	followed, err := os.Stat(path)
	if err != nil {
		return "", fmt.Errorf("follow the symbolic link: %w", err)
	}
	if !followed.Mode().IsRegular() {
		return "", fmt.Errorf("%s is not a regular file", path)
	}
	target, err := filepath.EvalSymlinks(path)
	if err != nil {
		return "", err
	}
	if info, err := os.Lstat(target); err != nil || !os.SameFile(info, followed) {
		return "", fmt.Errorf("the symbolic link %s has changed while it was followed", path)
	}
	return target, nil
}

// Create is Stream for a file whose content decides its name: write returns expectedPath, or another path in the same directory.
// Unless mayReplace is set, the error wraps fs.ErrExist if expectedPath exists before write, or its result exists afterwards.
// Both paths must be results of ResolveLink, or else a link is replaced.
func Create(expectedPath string, mayReplace bool, write func(io.Writer) (path string, err error)) error {
	if _, err := os.Lstat(expectedPath); err == nil && !mayReplace {
		return fmt.Errorf("%s: %w", expectedPath, fs.ErrExist)
	}
	var path string
	return writeFile(expectedPath, func(file io.Writer) (err error) {
		path, err = write(file)
		return err
	}, func(file *renameio.PendingFile) error {
		if err := file.Sync(); err != nil {
			return err
		}
		if mayReplace {
			return os.Rename(file.Name(), path)
		}
		return os.Link(file.Name(), path)
	})
}

func writeFile(path string, write func(io.Writer) error, commit func(*renameio.PendingFile) error) error {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s is not a regular file", path)
	}
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithStaticPermissions(0o600))
	if err != nil {
		return fmt.Errorf("create %s: %w", path, err)
	}
	defer func() { _ = file.Cleanup() }()
	if err := write(file); err != nil {
		return err
	}
	if err := commit(file); err != nil {
		return err
	}
	// The library does not sync the rename, so a power loss could undo a backup that was reported as saved.
	return SyncDirectory(filepath.Dir(path))
}
