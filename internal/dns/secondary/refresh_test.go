package secondary

import (
	"log/slog"
	"math"
	"net"
	"sync/atomic"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/catalogtest"
	"github.com/stripedns/stripedns/internal/catalog/placement"
	"github.com/stripedns/stripedns/internal/dns/xfrclient"
	"github.com/stripedns/stripedns/internal/kv"
)

// Each attempt would delay the next refresh by a full transfer.
func TestFailedWideningIsNotRepeatedAtEachRefresh(t *testing.T) {
	newGenesis := func(serverCount int) *catalog.State {
		state, err := catalog.NewGenesis(catalog.Genesis{
			Servers: catalogtest.NewGenesis(t, serverCount).Servers, Placement: placement.Options{ShardCount: 120},
		})
		require.NoError(t, err)
		state.FirstWideZone = math.MaxInt32 // As in a cluster that the release of format 3 has created with narrow zones.
		return state
	}
	f, grown := newFixtureWithGenesis(t, newGenesis(kv.GroupSize)), newGenesis(2*kv.GroupSize)
	state := *f.Catalog.GetState()
	state.Servers, state.Groups = grown.Servers, grown.Groups
	f.Catalog = catalog.NewCatalog(f.store, catalog.NewCache(&state), catalog.Options{})
	soa, err := dns.NewRR("test. 60 SOA ns. admin. 1 1 1 1 1")
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	var fullTransferCount atomic.Int32
	go func() {
		_ = dns.ActivateAndServe(listener, nil, dns.HandlerFunc(func(writer dns.ResponseWriter, request *dns.Msg) {
			response := new(dns.Msg).SetReply(request)
			if response.Authoritative, response.Answer = true, []dns.RR{soa}; request.Question[0].Qtype == dns.TypeAXFR {
				fullTransferCount.Add(1)
				response.Rcode, response.Answer = dns.RcodeRefused, nil
			}
			assert.NoError(t, writer.WriteMsg(response))
		}))
	}()
	refresher := &Refresher{Zones: f.Cluster, Logger: slog.New(slog.DiscardHandler)}
	for range 3 {
		_, err := refresher.refreshFrom(t.Context(), f.served, xfrclient.Server{Address: listener.Addr().String()})
		require.NoError(t, err)
	}
	require.EqualValues(t, 1, fullTransferCount.Load())
}
