package daemon

import (
	"io"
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

func TestBlockedLogDelaysItsWritersOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lineSize, excessCount = 1 << 10, 10
		reader, writer := io.Pipe()
		buffer, line, start := &logBuffer{output: writer}, []byte(strings.Repeat("x", lineSize-1)+"\n"), time.Now()
		for range 1 + maxLogBacklogSize/lineSize + excessCount {
			_, err := buffer.Write(line)
			require.NoError(t, err)
		}
		require.Equal(t, logWriteTimeout, time.Since(start))
		require.EqualValues(t, excessCount, buffer.droppedCount.Load())

		_, err := io.CopyN(io.Discard, reader, lineSize+maxLogBacklogSize)
		require.NoError(t, err, "the backlog follows the blocked line")
		synctest.Wait()
		require.NoError(t, reader.Close())
		_, err = buffer.Write(line)
		require.NoError(t, err)
		require.EqualValues(t, excessCount+1, buffer.droppedCount.Load())
	})
}
