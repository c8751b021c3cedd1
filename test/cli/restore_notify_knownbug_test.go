//go:build knownbugs

package cli

import (
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/test/harness"
)

// The source stops before the restore, so that only the target can send the NOTIFY.
func TestKnownBugN641RestoreIntoAnotherClusterNotifiesTheSecondaries(t *testing.T) {
	secondary, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	defer secondary.Close()
	receiveNotify := func(timeout time.Duration) bool {
		require.NoError(t, secondary.SetReadDeadline(time.Now().Add(timeout)))
		buffer, message := make([]byte, dns.MaxMsgSize), new(dns.Msg)
		size, _, err := secondary.ReadFrom(buffer)
		if err != nil {
			require.ErrorIs(t, err, os.ErrDeadlineExceeded)
			return false
		}
		require.NoError(t, message.Unpack(buffer[:size]))
		require.Equal(t, dns.OpcodeNotify, message.Opcode)
		return true
	}
	source, path := harness.Start(t, harness.Options{Zones: []string{harness.ExampleZone}}), filepath.Join(t.TempDir(), "backup.zip")
	source.Run("zone", "notify", "example.", secondary.LocalAddr().String())
	source.Run("backup", "--unencrypted", path)
	source.Stop()
	target := harness.Start(t, harness.Options{})
	for receiveNotify(time.Second) {
		t.Log("discarded a NOTIFY of the source")
	}
	target.Run("restore", path)
	require.False(t, receiveNotify(30*time.Second), "N641: the restored cluster has notified a secondary of the source")
}
