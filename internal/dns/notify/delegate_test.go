package notify

import (
	"context"
	"errors"
	"log/slog"
	"net/netip"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/query/querytest"
	"github.com/stripedns/stripedns/internal/kv"
)

func TestAnotherServerNotifiesAnUnreachableSecondary(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		process := querytest.NewCluster(t, "example. 300 SOA ns. hostmaster. 1 2 3 4 5\nexample. 300 NS ns.\n")
		state, address := process.Catalog.GetState(), netip.MustParseAddrPort("127.0.0.1:53")
		id, members := state.ListZones()[0].ID, state.Groups[kv.CatalogShard].Servers
		require.NoError(t, process.Catalog.SetNotifyList(t.Context(), id, catalog.NotifyList{Addresses: []netip.AddrPort{address}}))
		attempts := make(chan kv.ServerID, maxAttempts)
		notifier := &Notifier{
			Catalog: process.Catalog, Logger: slog.New(slog.DiscardHandler), server: members[0],
			// No socket can bind this address, so the local attempts fail before they send.
			GetSources: func() []netip.Addr { return []netip.Addr{netip.MustParseAddr("192.0.2.1")} },
			delegate: func(_ context.Context, server kv.ServerID, request sendRequest) error {
				if attempts <- server; server != members[3] || request != (sendRequest{id, address}) {
					return errors.New("network is unreachable")
				}
				return nil
			},
		}
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() { notifier.Run(ctx) })
		time.Sleep(5 * time.Second)
		notifier.NotifyZone(id)
		synctest.Wait()
		cancel()
		running.Wait()
		close(attempts)
		var actual []kv.ServerID
		for server := range attempts {
			actual = append(actual, server)
		}
		require.Equal(t, []kv.ServerID{members[1], members[2], members[3], members[3]}, actual)
		require.ErrorIs(t, notifier.sendMessage(t.Context(), destination{id, netip.MustParseAddrPort("127.0.0.1:54")}), errNotListed)
	})
}
