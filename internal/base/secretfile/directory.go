package secretfile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// CreateDirectory creates path and its missing parents with mode 0700, and syncs each new entry. A power loss could
// otherwise remove the directory together with the synced files in it.
func CreateDirectory(path string) error {
	path = filepath.Clean(path)
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return os.MkdirAll(path, 0o700) // It fails if path is no directory.
	}
	parent := filepath.Dir(path)
	if err := CreateDirectory(parent); err != nil {
		return err
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return SyncDirectory(parent)
}

// SyncDirectory makes the entries of the directory at path durable.
func SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
