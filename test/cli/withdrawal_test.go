package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/catalog/clustersession"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/peer/pki"
	"github.com/stripedns/stripedns/internal/peer/transport"
	"github.com/stripedns/stripedns/internal/testing/testutil"
	"github.com/stripedns/stripedns/test/harness"
)

func waitForNewSecret(t *testing.T, server *harness.Process) {
	t.Helper()
	harness.WaitUntil(t, "the server sends with the new secret", func() error {
		if generation := server.ReadMetric("stripedns_peer_secret_generation"); generation != 1 {
			return fmt.Errorf("generation is %v", generation)
		}
		return nil
	})
}

func TestRevokedGatewayLosesAccess(t *testing.T) {
	cluster := harness.Start(t, harness.Options{Zones: []string{harness.ExampleZone}})
	gateway := cluster.Gateways[0]
	cluster.Run("cert", "revoke", "--force", testutil.RequireValue(pki.LoadCredentials(gateway.LoadConfig().Credentials)).Identity().Serial)
	harness.WaitUntil(t, "the gateway fails its lookups", func() error {
		response, err := harness.Exchange("udp", gateway.DNS, new(dns.Msg).SetQuestion("example.", dns.TypeSOA), nil)
		if err != nil || response.Rcode != dns.RcodeServerFailure {
			return fmt.Errorf("response is %v and error %w", response, err)
		}
		return nil
	})
	harness.WaitUntil(t, "the gateway logs the cause", func() error {
		if !strings.Contains(string(testutil.RequireValue(os.ReadFile(gateway.Log))), "rejects this process's certificate") {
			return errors.New("the log has no such line")
		}
		return nil
	})
	cluster.Nodes[0].SetRecords("example.", "www.example. 60 A 192.0.2.2")
	for _, node := range cluster.Nodes {
		waitForNewSecret(t, node)
		node.ExpectAnswer("www.example.", dns.TypeA, "192.0.2.2")
	}
	expectEqual(t, "secret generation of the gateway", gateway.ReadMetric("stripedns_peer_secret_generation"), 0)
}

// A peer that keeps reading the catalog gets it from servers that have not yet seen its revocation.
func TestRevokedPeerThatPollsGetsNoNewSecret(t *testing.T) {
	running := harness.Start(t, harness.Options{})
	credentials := testutil.RequireValue(pki.LoadCredentials(running.Gateways[0].LoadConfig().Credentials))
	seeds := []netip.AddrPort{netip.MustParseAddrPort(running.File.Nodes[0].Peer)}
	session := testutil.RequireValue(clustersession.Connect(t.Context(), clustersession.CoreTimeout, credentials, seeds, slog.New(slog.DiscardHandler)))
	defer func() { _ = session.Close() }()
	ctx, stopPolling := context.WithCancel(t.Context())
	var poller sync.WaitGroup
	defer poller.Wait()
	defer stopPolling()
	poller.Go(func() {
		for ctx.Err() == nil {
			_, _ = session.Catalog.Refresh(ctx) // It fails after the revocation.
		}
	})
	running.Run("cert", "revoke", "--force", credentials.Identity().Serial)
	waitForNewSecret(t, running.Nodes[0])
	expectEqual(t, "newest generation of the revoked peer", session.Catalog.GetState().Datagram.GetNewestGeneration(), 0)
}

func TestCatalogWriteInADatagramIsDropped(t *testing.T) {
	cluster := startExample(t)
	peer := transport.NewPeer(testutil.RequireValue(pki.ParseCredentials(cluster.File.Credentials)), slog.New(slog.DiscardHandler))
	defer peer.Close()
	answeredShards := make(chan kv.ShardID, 2)
	client := testutil.RequireValue(peer.NewWriteClient(func(_ kv.ServerID, response []byte) {
		answeredShards <- testutil.RequireValue(shard.DecodeResponse(response)).Shard
	}))
	defer func() { _ = client.Close() }()
	// Any member answers an invalid write at once, and in order.
	for _, id := range []kv.ShardID{kv.CatalogShard, 1} {
		client.Send(transport.Target{Address: netip.MustParseAddrPort(cluster.File.Nodes[0].Peer)}, (&shard.Request{Shard: id, Write: &kv.Write{}}).Encode())
	}
	select {
	case id := <-answeredShards:
		expectEqual(t, "shard of the first response", id, 1)
	case <-time.After(20 * time.Second):
		t.Error("no response within 20 s")
	}
}

func TestServerWithoutPeersReportsItsStatus(t *testing.T) {
	cluster := startExample(t)
	harness.KillAll(cluster.Nodes...)
	cluster.Nodes[0].Restart()
	harness.WaitUntil(t, "the server reports that it is catching up", func() error {
		if result := cluster.Execute("status"); !strings.Contains(result.Stdout, "catching_up") {
			return fmt.Errorf("result is %+v", result)
		}
		return nil
	})
}
