package cli

import (
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/test/harness"
)

func waitForReadiness(t *testing.T, process *harness.Process, expectedCode int) {
	t.Helper()
	harness.WaitUntil(t, "/readyz has the expected status", func() error {
		response, err := http.Get("http://" + process.HTTP + "/readyz")
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if response.StatusCode != expectedCode {
			return errors.New(response.Status)
		}
		return nil
	})
}

func waitForLogText(t *testing.T, process *harness.Process, text string) {
	t.Helper()
	harness.WaitUntil(t, "the log has "+text, func() error {
		content, err := os.ReadFile(process.Log)
		if err == nil && !strings.Contains(string(content), text) {
			err = fmt.Errorf("the log is %s", content)
		}
		return err
	})
}

func TestSIGHUPReloadsAndSIGTERMDrains(t *testing.T) {
	const drainDelay = 4 * time.Second
	cluster := harness.Start(t, harness.Options{Zones: []string{generateHostZone()}})
	for _, process := range []*harness.Process{cluster.Gateways[0], cluster.Nodes[0]} {
		process.EditConfig(func(settings *config.Config) { settings.Log.Level = slog.LevelWarn })
		process.Restart()
		waitForReadiness(t, process, http.StatusOK)
		process.EditConfig(func(settings *config.Config) {
			settings.DrainDelay.Duration, settings.Log.Level, settings.DNSWorkers = drainDelay, slog.LevelInfo, 7
		})
		process.Signal(syscall.SIGHUP)
		waitForLogText(t, process, "reloaded the configuration")
		waitForLogText(t, process, "keys=[dns_workers]")
		require.NoError(t, os.WriteFile(process.ConfigPath(), []byte("mistyped = 1\n"), 0o600))
		process.Signal(syscall.SIGHUP)
		waitForLogText(t, process, "keeping the previous configuration")

		signaledAt := time.Now()
		process.Signal(syscall.SIGTERM)
		waitForReadiness(t, process, http.StatusServiceUnavailable)
		process.SetRecords("example.", "www.example. 60 A 192.0.2.2")
		for index := 0; time.Since(signaledAt) < drainDelay-time.Second; index++ {
			require.NoError(t, checkHost(process, index))
		}
		require.Zero(t, process.WaitForExitCode())
		require.GreaterOrEqual(t, time.Since(signaledAt), drainDelay)
	}
}

func TestProcessSurvivesClosedLogPipe(t *testing.T) {
	cluster := harness.Start(t, harness.Options{Zones: []string{generateHostZone()}})
	for _, process := range []*harness.Process{cluster.Gateways[0], cluster.Nodes[0]} {
		logPath, pipePath := process.Log, filepath.Join(t.TempDir(), "log")
		require.NoError(t, syscall.Mkfifo(pipePath, 0o600))
		reader, err := os.OpenFile(pipePath, os.O_RDONLY|syscall.O_NONBLOCK, 0)
		require.NoError(t, err)
		process.Log = pipePath
		process.Restart()
		process.Log = logPath
		waitForReadiness(t, process, http.StatusOK)
		require.NoError(t, reader.Close())
		process.SetRecords("example.", "www.example. 60 A 192.0.2.2")
		// The process logs this signal before it exits.
		process.Signal(syscall.SIGTERM)
		require.Zero(t, process.WaitForExitCode())
	}
}
