//go:build knownbugs

package client

import (
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"
)

// The first server answers lookups but no update, as a server of a cell does that has lost only the core.
func TestKnownBugN671UpdatesKeepGoingToAServerWithoutTheCore(t *testing.T) {
	const lookupInterval, lookupsPerUpdate, phaseLength = 20 * time.Millisecond, 5, 1500
	synctest.Test(t, func(t *testing.T) {
		client := newMockClient(t, 5, func(serverIndex int, network string, conn net.Conn) {
			serveMessages(network, conn, func(request *dns.Msg) []byte {
				if time.Sleep(time.Millisecond); serverIndex == 0 && request.Opcode == dns.OpcodeUpdate {
					return nil
				}
				return packReply(request, false)
			})
		})
		var calls sync.WaitGroup
		var failureCount atomic.Int32
		for index := range 2 * phaseLength {
			if index%lookupsPerUpdate == 0 {
				calls.Go(func() {
					if err := client.Update(t.Context(), NewUpdate("example.")); err != nil && index >= phaseLength {
						failureCount.Add(1)
					}
				})
			}
			_, err := client.Lookup(t.Context(), "www.example.", dns.TypeA)
			require.NoError(t, err)
			time.Sleep(lookupInterval)
		}
		calls.Wait()
		// A client may probe the server with an occasional update.
		const updateCount = phaseLength / lookupsPerUpdate
		require.LessOrEqual(t, int(failureCount.Load()), updateCount/50, "N671: failures among %d updates, from 30 s after the fault", updateCount)
	})
}
