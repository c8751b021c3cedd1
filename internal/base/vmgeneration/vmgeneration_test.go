package vmgeneration

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWatchReportsOnlyANewGeneration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path, device := filepath.Join(t.TempDir(), "vmclock"), make([]byte, 4096)
		incrementByte := func(offset int) {
			device[offset]++
			require.NoError(t, os.WriteFile(path, device, 0o600))
			time.Sleep(time.Second)
		}
		read := func() (uint64, error) { return readDevice(path) }
		incrementByte(104)
		require.ErrorIs(t, Watch(t.Context(), read), errors.ErrUnsupported)
		incrementByte(25)
		result := make(chan error, 1)
		go func() { result <- Watch(t.Context(), read) }()
		synctest.Wait()
		incrementByte(16)
		require.Empty(t, result, "a live migration changes only disruption_marker")
		incrementByte(104)
		require.ErrorIs(t, <-result, ErrResumed)
	})
}

// The command of the unit runs with a dmesg that prints one line of the kernel's log.
func TestUnitReportsOnlyANewGenerationID(t *testing.T) {
	directory := t.TempDir()
	unit, err := os.ReadFile("../../../packaging/systemd/stripedns-vmgenid.service")
	require.NoError(t, err)
	command := string(regexp.MustCompile(`(?m)^ExecStart=/bin/sh -c '(.*)'$`).FindSubmatch(unit)[1])
	require.Contains(t, command, logPath)
	path := filepath.Join(directory, "resumes")
	logMessage := func(message string) uint64 {
		script := "dmesg() { echo '[ 12.5] " + message + "'; }; " + strings.ReplaceAll(command, logPath, path) + "; true"
		require.NoError(t, exec.Command("sh", "-c", script).Run())
		generation, err := measureLog(path)
		require.NoError(t, err)
		return generation
	}
	const resumeMessage = "random: crng reseeded due to virtual machine fork"
	require.Zero(t, logMessage("random: crng reseeded on system resumption"))
	first := logMessage(resumeMessage)
	require.NotZero(t, first)
	require.NotContains(t, []uint64{0, first}, logMessage(resumeMessage))
}
