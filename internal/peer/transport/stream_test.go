package transport

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stripedns/stripedns/internal/base/errorcode"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/peer/pki"
	"github.com/stripedns/stripedns/internal/testing/testutil"
)

var (
	echoMethod  = Method[string, string]{Name: "echo"}
	adminMethod = Method[struct{}, string]{Name: "admin", Roles: []pki.Role{pki.RoleAdmin}}
)

type rpcFixture struct {
	authority      *pki.Authority
	server, client *Peer
	target         Target
}

func newRPCFixture(t *testing.T) rpcFixture {
	f := rpcFixture{authority: newTestAuthority()}
	f.server, f.client = newTestPeer(t, f.authority, pki.RoleServer, 1), newTestPeer(t, f.authority, pki.RoleGateway, 1)
	Handle(f.server, echoMethod, func(_ context.Context, request string) (string, error) { return request, nil })
	_, f.target = startListener(t, f.server, anyLoopbackPort, Handlers{})
	return f
}

func (f *rpcFixture) requireEcho(t *testing.T, expected string) {
	t.Helper()
	if actual, err := Call(t.Context(), f.client, f.target, echoMethod, expected); err != nil || actual != expected {
		t.Errorf("echo of %d bytes = %d bytes, %v", len(expected), len(actual), err)
	}
}

func TestConcurrentCallsShareOneConnection(t *testing.T) {
	f := newRPCFixture(t)
	var calls sync.WaitGroup
	for i := range 40 {
		calls.Go(func() { f.requireEcho(t, strings.Repeat("\xff", i*30_000)) })
	}
	calls.Wait()
	if count := f.server.counters[handshakes].Load(); count != 1 {
		t.Errorf("handshake count = %d, expected 1", count)
	}
}

func TestCallErrors(t *testing.T) {
	f := newRPCFixture(t)
	if _, err := Call(t.Context(), f.client, f.target, adminMethod, struct{}{}); !errors.Is(err, ErrUnknownMethod) {
		t.Errorf("error = %v, expected ErrUnknownMethod", err)
	}
	Handle(f.server, adminMethod, func(context.Context, struct{}) (string, error) {
		return "", fmt.Errorf("shard 9: %w", kv.ErrNoQuorum)
	})
	if _, err := Call(t.Context(), f.client, f.target, adminMethod, struct{}{}); !errors.Is(err, ErrForbidden) {
		t.Errorf("error = %v, expected ErrForbidden", err)
	}
	_, err := Call(t.Context(), newTestPeer(t, f.authority, pki.RoleAdmin, 9), f.target, adminMethod, struct{}{})
	if reworded := errorcode.New("no quorum", "another text"); !errors.Is(err, reworded) || errors.Is(err, errors.New(kv.ErrNoQuorum.Error())) {
		t.Errorf("error = %v, expected it to match by code and not by text", err)
	}
	if !errors.Is(err, kv.ErrNoQuorum) || errors.Is(err, kv.ErrOverloaded) || !strings.Contains(err.Error(), "shard 9") {
		t.Errorf("error = %v, expected ErrNoQuorum for shard 9", err)
	}
	if _, err := Call(t.Context(), f.client, f.target, echoMethod, strings.Repeat("x", MaxMessageSize)); err == nil || !strings.Contains(err.Error(), "exceeds the limit") {
		t.Errorf("error = %v, expected the size limit", err)
	}
}

func TestCancellationReachesTheHandler(t *testing.T) {
	f := newRPCFixture(t)
	ctx, cancel := context.WithCancel(t.Context())
	finished := make(chan struct{})
	Handle(f.server, echoMethod, func(ctx context.Context, _ string) (string, error) {
		defer close(finished)
		cancel()
		<-ctx.Done()
		return "", ctx.Err()
	})
	if _, err := Call(ctx, f.client, f.target, echoMethod, ""); !errors.Is(err, context.Canceled) {
		t.Errorf("error = %v, expected context.Canceled", err)
	}
	receiveValue(t, finished)
}

func TestHandshakeRejectsWrongIdentities(t *testing.T) {
	f := newRPCFixture(t)
	foreignPeer := newTestPeer(t, newTestAuthority(), pki.RoleAdmin, 1)
	foreignPeerWithPreamble := newTestPeer(t, newTestAuthority(), pki.RoleAdmin, 1)
	foreignPeerWithPreamble.preamble = f.server.preamble
	_, gateway := startListener(t, newTestPeer(t, f.authority, pki.RoleGateway, 2), anyLoopbackPort, Handlers{})
	for _, test := range []struct {
		client   *Peer
		target   Target
		expected string
	}{
		{foreignPeer, f.target, "another cluster"},
		{foreignPeerWithPreamble, f.target, "unknown authority"},
		{f.client, Target{ID: 2, Address: f.target.Address}, "that of server-1"},
		{f.client, gateway, "that of gateway-2"},
	} {
		if _, err := Call(t.Context(), test.client, test.target, echoMethod, ""); !errors.Is(err, ErrUnreachable) || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("error = %v, expected ErrUnreachable with %q", err, test.expected)
		}
	}
}

func TestRevocationClosesOpenConnections(t *testing.T) {
	f := newRPCFixture(t)
	f.requireEcho(t, "before")
	revoked := f.client.credentials.Identity()
	f.server.SetAccess(Access{IsRevoked: func(identity pki.Identity) bool { return identity.Serial == revoked.Serial }})
	for range 3 {
		if _, err := Call(t.Context(), f.client, f.target, echoMethod, ""); !errors.Is(err, ErrUnreachable) {
			t.Errorf("error = %v, expected ErrUnreachable", err)
		}
	}
	f.client = newTestPeer(t, f.authority, revoked.Role, revoked.ID)
	f.requireEcho(t, "with a new certificate")
}

func TestIdleConnectionCloses(t *testing.T) {
	f := newRPCFixture(t)
	f.client.idleTimeout = 10 * time.Millisecond
	f.requireEcho(t, "first")
	testutil.WaitUntil(t, "both ends have closed", func() bool {
		inboundCount, _ := f.server.countConnections()
		_, outboundCount := f.client.countConnections()
		return inboundCount+outboundCount == 0
	})
	f.requireEcho(t, "second")
}

func TestSilentConnectionsDoNotExcludeAPeer(t *testing.T) {
	f := newRPCFixture(t)
	for range maxUnidentifiedCount + 20 {
		socket := mustSucceed((&net.Dialer{}).DialContext(t.Context(), "tcp", f.target.Address.String()))
		t.Cleanup(func() { _ = socket.Close() })
		mustSucceed(socket.Write([]byte{0}))
	}
	f.requireEcho(t, "request")
	testutil.WaitUntil(t, "the oldest connections are closed", func() bool { return f.server.counters[rejectedConnections].Load() >= 20 })
	if count := f.server.counters[handshakes].Load(); count != 1 {
		t.Errorf("handshake count = %d, expected 1", count)
	}
}

func TestMessagesAreOrderedAndResumeAfterRestart(t *testing.T) {
	authority := newTestAuthority()
	sender, server := newTestPeer(t, authority, pki.RoleServer, 4), newTestPeer(t, authority, pki.RoleServer, 5)
	received, disconnects := make(chan uint32, 100_000), make(chan kv.ServerID, 1)
	handlers := Handlers{
		Message:    func(from kv.ServerID, message []byte) { received <- uint32(from) + binary.BigEndian.Uint32(message) },
		Disconnect: func(from kv.ServerID) { disconnects <- from },
	}
	listener, target := startListener(t, server, anyLoopbackPort, handlers)
	for i := range uint32(1000) {
		sender.SendMessage(target, binary.BigEndian.AppendUint32(nil, i))
	}
	for i := range uint32(1000) {
		if actual := receiveValue(t, received); actual != 4+i {
			t.Fatalf("sender ID + sequence number = %d, expected %d", actual, 4+i)
		}
	}
	_ = listener.Close()
	startListener(t, server, target.Address, handlers)
	testutil.WaitUntil(t, "a message arrives after the restart", func() bool {
		sender.SendMessage(target, make([]byte, 4))
		return len(received) > 0
	})
	sender.Close()
	if actual := receiveValue(t, disconnects); actual != 4 {
		t.Errorf("disconnect of server %d, expected 4", actual)
	}
}

func TestOnlyServersSendMessages(t *testing.T) {
	authority := newTestAuthority()
	server := newTestPeer(t, authority, pki.RoleServer, 1)
	_, target := startListener(t, server, anyLoopbackPort, Handlers{Message: func(kv.ServerID, []byte) { t.Error("accepted a gateway's message") }})
	newTestPeer(t, authority, pki.RoleGateway, 2).SendMessage(target, []byte("message"))
	testutil.WaitUntil(t, "the connection is rejected", func() bool { return server.counters[rejectedConnections].Load() == 1 })
}

func TestStalledReceiverDoesNotBlockTheSender(t *testing.T) {
	authority := newTestAuthority()
	sender, stalls := newTestPeer(t, authority, pki.RoleServer, 1), make(chan struct{}, 1)
	_, target := startListener(t, newTestPeer(t, authority, pki.RoleServer, 2), anyLoopbackPort, Handlers{
		Message: func(kv.ServerID, []byte) { signal(stalls); <-t.Context().Done() },
	})
	sender.SendMessage(target, []byte("first"))
	receiveValue(t, stalls)
	// One message fills the queue. Many small ones could take longer than the timeout that closes a stalled connection.
	message := make([]byte, maxQueuedBytes)
	testutil.WaitUntil(t, "the queue is full", func() bool {
		return !sender.SendMessage(target, message) && sender.counters[queueDrops].Load() > 0
	})
}

func FuzzFrames(f *testing.F) {
	f.Add(appendFrame(nil, frame{kind: frameCall, callID: 1, body: []byte("\x04echo\x61x")}))
	f.Add(appendFrame(nil, frame{kind: frameCall, callID: 1, body: []byte("\xffecho")}))
	f.Add([]byte{0xff, 0xff, 0xff, 0xff, 0, 0, 0, 0, 1})
	peer := &Peer{}
	Handle(peer, echoMethod, func(_ context.Context, request string) (string, error) { return request, nil })
	f.Fuzz(func(t *testing.T, data []byte) {
		server := newRPCServer(newConnection(peer), pki.Identity{})
		defer server.goroutines.Wait()
		var encoded []byte
		for reader := io.Reader(bytes.NewReader(data)); ; {
			decoded, err := readFrame(reader)
			if err != nil {
				break
			}
			server.handleFrame(decoded)
			_, _ = decodeResult(decoded)
			encoded = appendFrame(encoded, decoded)
		}
		if !bytes.HasPrefix(data, encoded) {
			t.Errorf("frames of %x encode as %x", data, encoded)
		}
	})
}
