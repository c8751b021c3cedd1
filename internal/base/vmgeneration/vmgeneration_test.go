package vmgeneration

import (
	"errors"
	"os"
	"path/filepath"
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
		incrementByte(104)
		require.ErrorIs(t, Watch(t.Context(), path), errors.ErrUnsupported)
		incrementByte(25)
		result := make(chan error, 1)
		go func() { result <- Watch(t.Context(), path) }()
		synctest.Wait()
		incrementByte(16)
		require.Empty(t, result, "a live migration changes only disruption_marker")
		incrementByte(104)
		require.ErrorIs(t, <-result, ErrResumed)
	})
}
