package cli

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/test/harness"
)

// The configuration is a FIFO, so the signal arrives while the process reads it.
func TestSIGHUPDuringTheStartDoesNotKill(t *testing.T) {
	path := filepath.Join(t.TempDir(), "config.toml")
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	command := exec.CommandContext(t.Context(), harness.Binary(t), "server", "--config", path)
	require.NoError(t, command.Start())
	var fifo *os.File
	harness.WaitUntil(t, "the process has opened its configuration", func() (err error) {
		fifo, err = os.OpenFile(path, os.O_WRONLY|syscall.O_NONBLOCK, 0)
		return err
	})
	require.NoError(t, command.Process.Signal(syscall.SIGHUP))
	_, _ = fifo.WriteString("mistyped = 1\n") // It fails if the signal has ended the process.
	require.NoError(t, fifo.Close())
	require.EqualError(t, command.Wait(), "exit status 1")
}
