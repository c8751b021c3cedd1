//go:build knownbugs

package cells_test

import (
	"crypto/rand"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/test/harness"
)

func TestKnownBugN642QueriesForLargeNamesExceedTheMemoryOfTheSizing(t *testing.T) {
	// The sizing gives 256 MiB. The resident size also has the binary and the 19 MB of the zone.
	const nameCount, recordSize, queriesPerSecond, seconds, maxMemoryMiB = 40, 60_000, 3000, 15, 256 + 64
	var zone strings.Builder
	zone.WriteString(harness.ExampleZone)
	var queries [][]byte
	for index := range nameCount {
		for offset := range 8 {
			data := make([]byte, recordSize)
			_, _ = rand.Read(data) // It never fails.
			fmt.Fprintf(&zone, "large%d TYPE%d \\# %d %x\n", index, 65280+offset, recordSize, data)
		}
		query, err := new(dns.Msg).SetQuestion(fmt.Sprintf("large%d.%s", index, origin), dns.TypeA).Pack()
		require.NoError(t, err)
		queries = append(queries, query)
	}
	cluster := harness.Start(t, harness.Options{CellCount: 1, Zones: []string{zone.String()}})
	cluster.WaitUntilHealthy()
	cell := cluster.Cells[0]
	readPeakMemoryMiB := func() (peak uint64) {
		for _, server := range cell {
			process, err := procfs.NewProc(server.PID)
			require.NoError(t, err)
			status, err := process.NewStatus()
			require.NoError(t, err)
			peak = max(peak, status.VmHWM>>20)
		}
		return peak
	}
	require.LessOrEqual(t, readPeakMemoryMiB(), uint64(maxMemoryMiB), "control: the peak memory in MiB before the queries")
	var connections []net.Conn
	for _, server := range cell {
		connection, err := net.Dial("udp", server.DNS)
		require.NoError(t, err)
		defer connection.Close()
		connections = append(connections, connection)
	}
	startedAt := time.Now()
	for index := range queriesPerSecond * seconds {
		time.Sleep(time.Until(startedAt.Add(time.Duration(index) * time.Second / queriesPerSecond)))
		_, err := connections[index%len(cell)].Write(queries[index/len(cell)%nameCount])
		require.NoError(t, err)
	}
	require.LessOrEqual(t, readPeakMemoryMiB(), uint64(maxMemoryMiB), "N642: the peak memory of a server of the cell, in MiB")
}
