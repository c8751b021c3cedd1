package cells_test

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"io/fs"
	"log/slog"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/access"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/erasure"
	"github.com/stripedns/stripedns/internal/kv/kvclient"
	"github.com/stripedns/stripedns/internal/kv/quorumread"
	"github.com/stripedns/stripedns/internal/kv/readwire"
	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/kv/storagerpc"
	"github.com/stripedns/stripedns/internal/peer/pki"
	"github.com/stripedns/stripedns/internal/peer/transport"
	"github.com/stripedns/stripedns/internal/testing/testutil"
	"github.com/stripedns/stripedns/test/harness"
)

// cellMethods lists every call that the certificate of a cell allows.
var cellMethods = []string{
	"site.pings", "cell.listExpiries",
	"audit.report", "cell.report", "cluster.FetchState", "cluster.GetGroup", "cluster.RefreshState", "dns.forwardUpdate", "frontend.traffic",
	"http.forward", "http.ping", "http.readPart", "keyfilter.page", "keyfilter.poll", "lookup.Serve", "node.repair", "node.status", "presence.list",
	"presence.services", "rule.ask", "rule.relay", "rule.sync", "secondary.refresh", "signer.time", "transaction.reportLock", "zonemonitor.report",
}

// expectIncrease runs action, and waits until the sample of server's metrics with this name and labels has changed.
func expectIncrease(t *testing.T, cluster *harness.Cluster, server *harness.Process, series string, action func()) {
	readSample := func() string {
		_, body := sendRequest(cluster, server, http.MethodGet, "/metrics", "")
		sample := regexp.MustCompile(`(?m)^` + regexp.QuoteMeta(series) + ` \S+$`).FindString(body)
		require.NotEmpty(t, sample, series)
		return sample
	}
	previous := readSample()
	action()
	testutil.WaitUntil(t, series+" has risen", func() bool { return readSample() != previous })
}

func newPeer(t *testing.T, process *harness.Process) *transport.Peer {
	peer := transport.NewPeer(testutil.RequireValue(pki.LoadCredentials(process.LoadConfig().Credentials)), slog.New(slog.DiscardHandler))
	t.Cleanup(peer.Close)
	return peer
}

func getTarget(server *harness.Process) transport.Target {
	return transport.Target{ID: server.ID, Address: netip.MustParseAddrPort(server.Peer)}
}

func readFiles(t *testing.T, directory string, isSelected func(path string) bool) (content []byte) {
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && isSelected(path) {
			content = append(content, testutil.RequireValue(os.ReadFile(path))...)
		}
		return err
	}))
	return content
}

// listMethodNames returns the name of each transport.Method in the product's source.
func listMethodNames(t *testing.T) (names []string) {
	source := readFiles(t, filepath.Join(harness.ModuleRoot(t), "internal"), func(path string) bool { return !strings.HasSuffix(path, "_test.go") })
	for _, match := range regexp.MustCompile(`transport\.Method\[.*\]\{\s*Name: "([^"]+)"`).FindAllSubmatch(source, -1) {
		names = append(names, string(match[1]))
	}
	return names
}

func fetchState(t *testing.T, peer *transport.Peer, server *harness.Process) (*catalog.State, error) {
	encoded, err := kvclient.FetchInitialState(t.Context(), peer, []transport.Target{getTarget(server)})
	if err != nil {
		return nil, err
	}
	return catalog.DecodeState(encoded)
}

// readOverTLS and readInDatagram return the response of server to request, or false if it sends none.
func readOverTLS(t *testing.T, peer *transport.Peer, server *harness.Process, payload []byte) (response quorumread.Response, isAnswered bool) {
	items := readwire.MakeDecoder(testutil.RequireValue(transport.Call(t.Context(), peer, getTarget(server), readwire.StreamMethod, payload)))
	return response, items.ReadResponse(&response)
}

func readInDatagram(t *testing.T, peer *transport.Peer, server *harness.Process, payload []byte) (response quorumread.Response, isAnswered bool) {
	const probeID = 1 << 20
	socket := testutil.RequireValue(peer.NewSocket())
	defer socket.Close()
	// The response to a probe shows that the server has handled the earlier request.
	probe := encodeRequest(quorumread.Request{ID: probeID, Operation: quorumread.OperationProbe})
	isProbed := false
	testutil.WaitUntil(t, "the server answers a probe", func() bool {
		socket.SendRequests(getTarget(server).Address, payload)
		socket.SendRequests(getTarget(server).Address, probe)
		socket.Flush()
		for _, datagram := range testutil.RequireValue(socket.TryRead()) {
			var received quorumread.Response
			for items := readwire.MakeDecoder(datagram.Responses); items.HasMore() && items.ReadResponse(&received); {
				if received.ID == probeID {
					isProbed = true
				} else {
					response, isAnswered = received, true
				}
			}
		}
		return isProbed
	})
	return response, isAnswered
}

func encodeRequest(request quorumread.Request) []byte {
	var requests readwire.Encoder
	requests.AppendRequest(&request)
	return requests.GetPayload()
}

func TestCellCertificateAllowsOnlyReads(t *testing.T) {
	cluster := startCluster(t, 2, 5)
	core, cell, gateway := cluster.Nodes[0], newPeer(t, cluster.Cells[0][0]), newPeer(t, cluster.Gateways[0])

	t.Run("calls", func(t *testing.T) {
		names := listMethodNames(t)
		require.Subset(t, names, append([]string{"signer.sign", "tsig.fetch", "node.adopt"}, cellMethods...))
		for _, name := range names {
			server := core
			if strings.HasPrefix(name, "cell.") {
				server = cluster.Cells[0][1]
			}
			// No method takes a floating-point number, so an allowed call ends when its request is decoded.
			_, err := transport.Call(t.Context(), cell, getTarget(server), transport.Method[float64, any]{Name: name}, 0.5)
			if slices.Contains(cellMethods, name) {
				require.ErrorContains(t, err, "decode request", name)
			} else {
				require.ErrorIs(t, err, transport.ErrForbidden, name)
			}
		}
	})

	t.Run("another cell", func(t *testing.T) {
		_, err := fetchState(t, cell, cluster.Cells[0][1])
		require.NoError(t, err)
		other := cluster.Cells[1][0]
		_, err = fetchState(t, cell, other)
		require.ErrorIs(t, err, transport.ErrForbidden)
		_, err = transport.Call(t.Context(), cell, getTarget(other), storagerpc.Repair, storagerpc.RepairRequest{Shard: 1})
		require.ErrorIs(t, err, transport.ErrForbidden)
	})

	t.Run("messages", func(t *testing.T) {
		for _, server := range []*harness.Process{core, cluster.Cells[1][0]} {
			expectIncrease(t, cluster, server, `stripedns_peer_drops_total{reason="invalid"}`, func() {
				require.True(t, cell.SendMessage(getTarget(server), []byte("\x01 is no message of a cell")))
			})
		}
	})

	t.Run("writes", func(t *testing.T) {
		// Any member answers an invalid write at once.
		request := (&shard.Request{Shard: 1, Write: &kv.Write{}}).Encode()
		responders := make(chan *transport.Peer, 4)
		for _, peer := range []*transport.Peer{cell, gateway} {
			client := testutil.RequireValue(peer.NewWriteClient(func(kv.ServerID, []byte) { responders <- peer }))
			defer client.Close()
			send := func() {
				require.True(t, client.Send(getTarget(core), request) && client.SendOverTLS(getTarget(core), request))
			}
			if peer == cell {
				expectIncrease(t, cluster, core, "stripedns_peer_rejected_connections_total", send)
			} else {
				send()
			}
		}
		testutil.WaitUntil(t, "the gateway has both responses", func() bool { return len(responders) >= 2 })
		for len(responders) > 0 {
			require.Same(t, gateway, <-responders)
		}
	})

	state := testutil.RequireValue(fetchState(t, gateway, core))
	name := catalog.Name("\x03www\x07example\x00")
	key := state.MakeKey(state.FindZone(name[4:]).ID, []byte(name))
	read := quorumread.Request{Operation: quorumread.OperationRead, Shard: key.Shard(state.ShardCount), Key: key}
	for path, exchange := range map[string]func(*testing.T, *transport.Peer, *harness.Process, []byte) (quorumread.Response, bool){
		"over TLS": readOverTLS, "in datagrams": readInDatagram,
	} {
		t.Run("reads and write-backs "+path, func(t *testing.T) {
			catalogRead := encodeRequest(quorumread.Request{Operation: quorumread.OperationRead, Key: kv.FirstKey(kv.CatalogZone)})
			response, _ := exchange(t, gateway, core, catalogRead)
			require.NotEqual(t, quorumread.StatusUnavailable, response.Status)
			response, _ = exchange(t, cell, core, catalogRead)
			require.Equal(t, quorumread.StatusUnavailable, response.Status)

			expected, _ := exchange(t, cell, core, encodeRequest(read))
			require.NotZero(t, expected.Version)
			planted, version := read, expected.AsOf+1_000_000
			planted.Operation, planted.WriteBack.AsOf = quorumread.OperationWriteBack, version
			planted.WriteBack.Record = kv.Record{Kind: kv.Full, Version: version, Data: erasure.Seal(key, version, []byte("planted"))}
			response, isAnswered := exchange(t, cell, core, encodeRequest(planted))
			require.False(t, isAnswered && response.Status == quorumread.StatusOK)
			actual, _ := exchange(t, cell, core, encodeRequest(read))
			require.Equal(t, expected.Version, actual.Version)
		})
	}
	cluster.Cells[0][0].ExpectAnswer("www.example.", dns.TypeA, "192.0.2.1")
}

func TestCellHoldsNoSecretOfTheCore(t *testing.T) {
	cluster := startCluster(t, 1, 5)
	server := cluster.Cells[0][0]
	cluster.Run("key", "create", "client")
	cluster.Run("cert", "revoke", "--force", "1234")
	waitForMetric(t, server, "stripedns_peer_secret_generation", 1)
	cluster.Run("key", "rotate", "client")
	server.SetRecords(origin, "www.example. 300 A 192.0.2.7")
	server.ExpectAnswer("www.example.", dns.TypeA, "192.0.2.7")

	// Only datagrams under the rotated secret can answer for a drained cell.
	cluster.Run("cell", "drain", "cell1")
	server.ExpectAnswer("www.example.", dns.TypeA, "192.0.2.7")

	state := testutil.RequireValue(fetchState(t, newPeer(t, cluster.Gateways[0]), cluster.Nodes[0]))
	firstSecret := testutil.RequireValue(pki.ParseCredentials(cluster.File.Credentials)).DatagramSecret()
	secrets := map[string][]byte{
		"the admin key": state.FindCredential(access.TSIGKey, "admin").Secret, "the new key": state.FindCredential(access.TSIGKey, "client").Secret,
		"the first datagram secret": []byte(base64.StdEncoding.EncodeToString(firstSecret[:30])), "the next one": state.Datagram.Secrets[0].Secret[:],
	}
	peer := newPeer(t, server)
	known := slices.Concat(testutil.RequireValue(fetchState(t, peer, cluster.Nodes[0])).Encode(), testutil.RequireValue(fetchState(t, peer, server)).Encode())
	server.Stop()
	cluster.Gateways[0].Stop()
	isAny := func(string) bool { return true }
	known = append(known, readFiles(t, filepath.Dir(server.ConfigPath()), isAny)...)
	knownToGateway := append(state.Encode(), readFiles(t, filepath.Dir(cluster.Gateways[0].ConfigPath()), isAny)...)
	for name, secret := range secrets {
		require.True(t, bytes.Contains(knownToGateway, secret), "a gateway has %s", name)
		require.False(t, bytes.Contains(known, secret), "a cell has %s", name)
	}
}

func TestCellForwardsTheAPIToTheCore(t *testing.T) {
	const zonesPath = "/api/v1/servers/localhost/zones"
	cluster := startCluster(t, 1, 5)
	server := cluster.Cells[0][0]
	applyToAll(cluster.Domains(0, 1), (*harness.Process).Pause)
	harness.WaitUntil(t, "the core has leaders", func() error {
		if code, body := sendRequest(cluster, server, http.MethodPost, zonesPath, `{"name": "new.test.", "nameservers": ["ns.invalid."]}`); code != http.StatusCreated && code != http.StatusConflict {
			return fmt.Errorf("status %d: %s", code, body)
		}
		return nil
	})
	server.ExpectAnswer("new.test.", dns.TypeNS, "ns.invalid.")
	code, body := sendRequest(cluster, server, http.MethodDelete, zonesPath+"/new.test.", "")
	require.Equal(t, http.StatusNoContent, code, body)
	code, body = sendRequest(cluster, server, http.MethodGet, zonesPath+"/new.test.", "")
	require.Equal(t, http.StatusNotFound, code, body)
	code, body = sendRequest(cluster, server, http.MethodPost, zonesPath, strings.Repeat(" ", 8<<20+1))
	require.Equal(t, http.StatusRequestEntityTooLarge, code)
	require.Contains(t, body, "a cell forwards at most 8 MiB")

	applyToAll(cluster.Domains(0, 1), (*harness.Process).Resume)
	harness.KillAll(cluster.Nodes...)
	code, body = sendRequest(cluster, server, http.MethodDelete, zonesPath+"/example.", "")
	require.Equal(t, http.StatusServiceUnavailable, code)
	require.Contains(t, body, "nothing has changed")
}
