package daemon

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/config"
)

func TestOnlyUpdateLinesWaitInTheLogBuffer(t *testing.T) {
	for _, settings := range []config.Log{{}, {Format: config.LogJSON}} {
		synctest.Test(t, func(t *testing.T) {
			var output strings.Builder
			buffer := &logBuffer{output: &output}
			countLines := func() int {
				buffer.mutex.Lock()
				defer buffer.mutex.Unlock()
				return strings.Count(output.String(), "\n")
			}
			logger := settings.NewLogger(buffer, settings.Level)
			logger.Info("update", "name", "first")
			require.Equal(t, 0, countLines())
			logger.Warn("request rejected")
			require.Equal(t, 2, countLines())
			logger.Info("update", "name", "second")
			time.Sleep(2 * logFlushDelay)
			require.Equal(t, 3, countLines())
		})
	}
}
