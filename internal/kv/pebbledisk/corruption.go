package pebbledisk

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"github.com/stripedns/stripedns/internal/base/secretfile"
	"github.com/stripedns/stripedns/internal/kv/shard"
)

// IsCorruption reports whether err says that stored bytes have changed.
func IsCorruption(err error) bool { return pebble.IsCorruptionError(err) }

// markLostFile marks as corruption the errors of pebble.Open for a missing or truncated file.
func markLostFile(err error) error {
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, pebble.ErrDBNotPristine) || strings.Contains(err.Error(), "object size mismatch") {
		return fmt.Errorf("%w: %w", pebble.ErrCorruption, err)
	}
	return err
}

// markShortRead marks as corruption the error of a read beyond the end of a file that was truncated while it was open.
func markShortRead(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("%w: a table file is truncated: %w", pebble.ErrCorruption, err)
	}
	return err
}

// WriteReplacement creates a second database in the data directory, for Quarantine to adopt. write must sync
// it with a provisional marker. If a write fails, options.OnFailure is called and the call may block forever.
func WriteReplacement(options Options, write func(shard.Disk) error) error {
	options.DataDirectory = filepath.Join(options.DataDirectory, replacementName)
	options.MarkerPath, options.OnPressureChange = filepath.Join(options.DataDirectory, "marker"), nil
	// The corrupt database keeps its space until the replacement is complete, so no write waits for space.
	stopping := make(chan struct{})
	close(stopping)
	options.Stopping = stopping
	if err := os.RemoveAll(options.DataDirectory); err != nil {
		return err
	}
	replacement, err := Open(options)
	if err != nil {
		return err
	}
	return errors.Join(write(replacement), replacement.Close(), RemoveRuntimeMarker(options.MarkerPath))
}

// Quarantine sets the database of a closed disk aside, in place of the last one that was, and returns its new location.
// The disk then opens with the result of WriteReplacement if hasReplacement, and otherwise empty.
func Quarantine(dataDirectory string, hasReplacement bool) (string, error) {
	database, target := filepath.Join(dataDirectory, databaseName), filepath.Join(dataDirectory, quarantineName)
	replacement := filepath.Join(dataDirectory, replacementName)
	if err := os.RemoveAll(target); err != nil {
		return "", err
	}
	if err := os.Rename(database, target); err != nil {
		return "", err
	}
	if hasReplacement {
		if err := os.Rename(filepath.Join(replacement, databaseName), database); err != nil {
			return "", err
		}
	}
	return target, errors.Join(secretfile.SyncDirectory(dataDirectory), os.RemoveAll(replacement))
}
