package listener

import (
	"context"
	"encoding/base64"
	"log/slog"
	"net/netip"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog/access"
	"github.com/stripedns/stripedns/internal/dns/query/querytest"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/testing/testutil"
)

var testZone = `$ORIGIN example.
$TTL 300
@    SOA ns hostmaster 1 7200 3600 1209600 60
@    NS  ns
ns   A   192.0.2.53
www  A   192.0.2.1
slow A   192.0.2.2
big  TXT ` + strings.Repeat(`"`+strings.Repeat("x", 200)+`" `, 4) + `
huge TXT ` + strings.Repeat(`"`+strings.Repeat("x", 200)+`" `, 250) + "\n"

// fixture is a Server on an in-memory cluster.
type fixture struct {
	*Server
	t testing.TB
	// process backs the server, and admin is another process of the cluster.
	process, admin *querytest.Process
	address        string
	log            testutil.LogBuffer
	// stop ends Run and waits for it.
	stop func()

	// mutex guards the hook, which tests replace while the server runs.
	mutex    sync.Mutex
	readHook func(kv.Key) error
}

func startServer(t testing.TB, config Config, editBackend ...func(*Backend)) *fixture {
	t.Helper()
	f := &fixture{t: t, admin: querytest.NewCluster(t, testZone)}
	f.process = f.admin.NewProcess()
	f.process.Store.ReadHook = func(key kv.Key) error {
		f.mutex.Lock()
		hook := f.readHook
		f.mutex.Unlock()
		if hook == nil {
			return nil
		}
		return hook(key)
	}
	if config.Addresses == nil {
		config.Addresses = []netip.AddrPort{netip.MustParseAddrPort("127.0.0.1:0")}
	}
	backend := Backend{
		Cluster: f.process.GetCluster(), Updater: f.process.Coordinator, TransferSource: f.process.Transfer, Logger: slog.New(slog.NewTextHandler(&f.log, nil)),
	}
	for _, edit := range editBackend {
		edit(&backend)
	}
	var err error
	if f.Server, err = Listen(config, backend); err != nil {
		t.Fatal(err)
	}
	f.address = f.GetAddresses()[0].String()
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- f.Run(ctx) }()
	f.stop = sync.OnceFunc(func() {
		cancel()
		if err := <-result; err != nil {
			t.Errorf("Run = %v", err)
		}
	})
	t.Cleanup(f.stop)
	return f
}

func (f *fixture) setReadHook(hook func(kv.Key) error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.readHook = hook
}

// blockReads holds the reads of a stripe. Each sends on arrived and waits for release.
func (f *fixture) blockReads(stripeName string) (arrived chan struct{}, release func()) {
	blockedKey, released := f.process.GetKey(stripeName), make(chan struct{})
	arrived, release = make(chan struct{}, 100), sync.OnceFunc(func() { close(released) })
	f.setReadHook(func(key kv.Key) error {
		if key == blockedKey {
			arrived <- struct{}{}
			<-released
		}
		return nil
	})
	f.t.Cleanup(release)
	return arrived, release
}

func (f *fixture) dial(network string) *dns.Conn {
	f.t.Helper()
	conn, err := dns.Dial(network, f.address)
	if err == nil {
		err = conn.SetDeadline(time.Now().Add(testutil.Timeout))
	}
	require.NoError(f.t, err)
	conn.UDPSize = dns.MaxMsgSize
	f.t.Cleanup(func() { _ = conn.Close() })
	return conn
}

func (f *fixture) write(conn *dns.Conn, message []byte) {
	f.t.Helper()
	if _, err := conn.Write(message); err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) read(conn *dns.Conn) (response *dns.Msg, message []byte) {
	f.t.Helper()
	message, err := conn.ReadMsgHeader(nil)
	if response = new(dns.Msg); err == nil {
		err = response.Unpack(message)
	}
	require.NoError(f.t, err)
	return response, message
}

func (f *fixture) pack(request *dns.Msg) []byte {
	f.t.Helper()
	message, err := request.Pack()
	require.NoError(f.t, err)
	return message
}

func (f *fixture) sign(request *dns.Msg, key access.Credential, signedAt time.Time) (message []byte, mac string) {
	f.t.Helper()
	message, mac, err := dns.TsigGenerate(request.SetTsig(key.Name, key.Algorithm, 300, signedAt.Unix()), encodeSecret(key), "", false)
	require.NoError(f.t, err)
	return message, mac
}

func encodeSecret(key access.Credential) string {
	return base64.StdEncoding.EncodeToString(key.Secret)
}

// expectRcode sends message on a new socket and returns the response.
func (f *fixture) expectRcode(network string, message []byte, expected int) (*dns.Msg, []byte) {
	f.t.Helper()
	conn := f.dial(network)
	defer conn.Close()
	f.write(conn, message)
	response, raw := f.read(conn)
	if response.Rcode != expected {
		f.t.Fatalf("RCODE = %d, expected %d:\n%v", response.Rcode, expected, response)
	}
	return response, raw
}

func newQuery(name string, recordType uint16, options ...dns.EDNS0) *dns.Msg {
	query := new(dns.Msg).SetQuestion(name, recordType).SetEdns0(4096, false)
	query.IsEdns0().Option = options
	return query
}

func findOption[T dns.EDNS0](response *dns.Msg) (found T) {
	for _, option := range response.IsEdns0().Option {
		if typed, ok := option.(T); ok {
			return typed
		}
	}
	return found
}
