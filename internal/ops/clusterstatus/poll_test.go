package clusterstatus

import (
	"context"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/kv"
)

// This process stops itself for about 2 s during a poll. The server replies just afterwards.
func TestStallOfThePollingProcessMakesNoServerUnreachable(t *testing.T) {
	resumer := exec.CommandContext(t.Context(), "sh", "-c", `while sleep 2 && kill -CONT "$PPID"; do :; done`)
	require.NoError(t, resumer.Start())
	t.Cleanup(func() { _ = resumer.Wait() }) // The end of the context kills it.
	reports := pollServers(t.Context(), func(context.Context, kv.ServerID) Report {
		time.Sleep(10 * time.Millisecond)
		err := syscall.Kill(os.Getpid(), syscall.SIGSTOP)
		time.Sleep(100 * time.Millisecond)
		return Report{err: err}
	}, []catalog.Server{{ID: 1}}, 1)
	require.NoError(t, reports[1].err)
}
