package transport

import (
	"bytes"
	"encoding/binary"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/base/udp"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/peer/pki"
	"github.com/stripedns/stripedns/internal/testing/testutil"
)

// exchangeDatagram sends payload and returns the replies of the next read.
func exchangeDatagram(t testing.TB, socket *Socket, target Target, payload []byte) []Datagram {
	socket.SendRequests(target.Address, payload)
	socket.Flush()
	replies, err := socket.read()
	require.NoError(t, err)
	return replies
}

func requireEcho(t *testing.T, socket *Socket, target Target, payload []byte) {
	t.Helper()
	replies := exchangeDatagram(t, socket, target, payload)
	if len(replies) != 1 || replies[0].Server != target.ID || !bytes.Equal(replies[0].Responses, payload) {
		t.Fatalf("replies = %v, expected the %d-byte payload from server %d", replies, len(payload), target.ID)
	}
}

type echoFixture struct {
	server, client *Peer
	target         Target
	socket         *Socket
}

func newEchoFixture(t testing.TB) echoFixture {
	authority := newTestAuthority()
	f := echoFixture{server: newTestPeer(t, authority, pki.RoleServer, 3), client: newTestPeer(t, authority, pki.RoleGateway, 1)}
	_, f.target = startListener(t, f.server, anyLoopbackPort, makeEchoHandlers(t))
	f.socket = newTestSocket(t, f.client)
	return f
}

// sealForTest returns a datagram of the socket's current session.
func sealForTest(socket *Socket, kind datagramKind, payload []byte) []byte {
	socket.useSession(anyLoopbackPort)
	return bytes.Clone(socket.sealer.seal(kind, &ReturnPath{session: socket.current.Load()}, payload))
}

func TestEchoAtEverySizeWithoutAllocation(t *testing.T) {
	f := newEchoFixture(t)
	for _, size := range []int{0, 1, MinPayloadLimit, MaxPayloadLimit} {
		requireEcho(t, f.socket, f.target, bytes.Repeat([]byte{7}, size))
	}
	payload := []byte("request")
	if allocationCount := testing.AllocsPerRun(200, func() { exchangeDatagram(t, f.socket, f.target, payload) }); allocationCount != 0 {
		t.Errorf("allocation count = %v, expected 0", allocationCount)
	}
}

func TestKernelDiscardsDatagramsWithoutTheTag(t *testing.T) {
	f := newEchoFixture(t)
	unknownPeer := newTestSocket(t, newTestPeer(t, newTestAuthority(), pki.RoleServer, 1))
	writer := unknownPeer.conn.NewWriter()
	for _, junk := range [][]byte{nil, []byte("short"), make([]byte, 500), sealForTest(unknownPeer, kindRead, nil)} {
		writer.Add(junk, f.target.Address, netip.Addr{})
		writer.Flush()
	}
	requireEcho(t, f.socket, f.target, []byte("request"))
	testutil.WaitUntil(t, "the kernel has dropped 4 datagrams", func() bool { return f.server.countKernelDrops() == 4 })
	if count := f.server.counters[invalidDrops].Load(); count != 0 {
		t.Errorf("%d junk datagrams reached the process, expected 0", count)
	}
}

func TestReplyIsAuthenticatedAndBoundToItsSocket(t *testing.T) {
	f := newEchoFixture(t)
	reply := sealForTest(f.socket, kindReply, []byte("reply"))
	isAccepted := func(socket *Socket, datagram []byte) bool {
		return socket.openDatagram(&udp.Message{Data: bytes.Clone(datagram)}, time.Now())
	}
	for bit := range 8 * len(reply) {
		modified := bytes.Clone(reply)
		if modified[bit/8] ^= 1 << (bit % 8); isAccepted(f.socket, modified) {
			t.Errorf("accepted a reply with bit %d flipped", bit)
		}
	}
	other := newTestSocket(t, f.client)
	if other.useSession(anyLoopbackPort); isAccepted(other, reply) {
		t.Error("accepted the reply to another socket")
	}
	if isAccepted(f.socket, sealForTest(f.socket, kindRead, nil)) {
		t.Error("accepted a reflected request")
	}
	first := f.socket.current.Load()
	f.socket.sessionDatagramCount = maxSessionDatagrams
	if f.socket.useSession(anyLoopbackPort); f.socket.current.Load() == first || !isAccepted(f.socket, reply) {
		t.Error("expected a new session at the limit, and replies to the previous one to be accepted")
	}
}

func TestNoncesDoNotRepeat(t *testing.T) {
	f := newEchoFixture(t)
	seen := map[string]bool{}
	for range 100 {
		f.socket.sealer = newSealer(f.client, f.socket.conn)
		for range 100 {
			seen[string(sealForTest(f.socket, kindRead, nil)[nonceOffset:headerSize])] = true
		}
	}
	if len(seen) != 100*100 {
		t.Errorf("%d distinct nonces, expected %d", len(seen), 100*100)
	}
}

// A copy of a sealer has the state of a process whose memory snapshot is resumed a second time.
func TestResumedSnapshotDoesNotReuseANonce(t *testing.T) {
	socket := newEchoFixture(t).socket
	socket.useSession(anyLoopbackPort)
	snapshot, seen := *socket.sealer, map[string]bool{}
	for _, message := range []struct {
		kind         datagramKind
		payloadLimit int
		payload      string
	}{{kindRead, 1200, "first"}, {kindRead, 1200, "other"}, {kindWrite, 1200, "first"}, {kindRead, 1300, "first"}} {
		resumed := snapshot
		datagram := resumed.seal(message.kind, &ReturnPath{session: socket.current.Load(), payloadLimit: message.payloadLimit},
			[]byte(message.payload))
		nonce := string(datagram[nonceOffset:headerSize])
		require.False(t, seen[nonce], "the nonce of %+v has sealed another datagram", message)
		seen[nonce] = true
	}
}

func TestSecretRotation(t *testing.T) {
	f := newEchoFixture(t)
	secrets := []Secret{{Generation: 1, Value: pki.NewDatagramSecret()}}
	staleNotices := make(chan Target, 1)
	f.client.OnStaleSecret(func(server Target) { staleNotices <- server })

	f.server.SetAccess(Access{Secrets: secrets, SendGeneration: 1})
	requireEcho(t, f.socket, f.target, []byte("generation 0 is still accepted"))

	retired := Access{Secrets: secrets, SendGeneration: 1, MinGeneration: 1}
	f.server.SetAccess(retired)
	if replies := exchangeDatagram(t, f.socket, f.target, []byte("retired")); len(replies) != 0 {
		t.Fatalf("replies under a retired secret = %v, expected none", replies)
	}
	if actual := receiveValue(t, staleNotices); actual != f.target {
		t.Errorf("notice from %v, expected %v", actual, f.target)
	}

	f.client.SetAccess(retired)
	requireEcho(t, f.socket, f.target, []byte("generation 1"))
}

// A withdrawn server knows the retired secret, and the session IDs of the requests that it has received.
func TestResponsesUnderARetiredSecretAreRejected(t *testing.T) {
	f := newEchoFixture(t)
	reply := sealForTest(f.socket, kindReply, []byte("reply"))
	isAccepted := func() bool { return f.socket.openDatagram(&udp.Message{Data: bytes.Clone(reply)}, time.Now()) }
	access := Access{Secrets: []Secret{{Generation: 1, Value: pki.NewDatagramSecret()}}, SendGeneration: 1}
	f.client.SetAccess(access)
	f.socket.useSession(anyLoopbackPort)
	require.True(t, isAccepted(), "generation 0 is not retired yet")
	access.MinGeneration = 1
	f.client.SetAccess(access)
	require.False(t, isAccepted(), "generation 0 is retired")
}

// newPortSocket returns a socket of a peer port that shares the connection of socket.
func newPortSocket(socket *Socket, handleWrite WriteHandler) *Socket {
	return newSocket(socket.peer, socket.conn, &portState{socketCount: 1, sessions: map[sessionKey]*session{}, handleWrite: handleWrite})
}

func TestSourceIsVerifiedForEachRequest(t *testing.T) {
	socket := newEchoFixture(t).socket
	port, request := newPortSocket(socket, nil), sealForTest(socket, kindRead, []byte("request"))
	for index, source := range []string{"192.0.2.1:53", "127.0.0.1:7053", "[2001:db8::1]:53", "[::ffff:127.0.0.1]:7053"} {
		require.True(t, port.openDatagram(&udp.Message{Data: bytes.Clone(request), Remote: netip.MustParseAddrPort(source)}, time.Now()))
		require.Equal(t, index%2 == 1, port.datagrams[index].ReturnPath.IsVerified(), source)
	}
}

func TestSessionCacheIsBounded(t *testing.T) {
	socket := newEchoFixture(t).socket
	port := newPortSocket(socket, nil)
	for range maxSessionCount + 10 {
		socket.current.Store(nil)
		require.True(t, port.openDatagram(&udp.Message{Data: sealForTest(socket, kindRead, nil)}, time.Now()))
	}
	require.Len(t, port.port.sessions, maxSessionCount)
}

func TestExchangeCarriesRequestsOnlyUnderAnAcceptedSecret(t *testing.T) {
	authority := newTestAuthority()
	var peers [2]*Peer
	var sockets [2]*Socket
	var addresses [2]netip.AddrPort
	for i := range peers {
		peers[i] = newTestPeer(t, authority, pki.RoleServer, uint32(i+1))
		listener := mustSucceed(peers[i].Listen(anyLoopbackPort, 1, Handlers{ServeSocket: func(socket *Socket) error {
			sockets[i] = socket
			return nil
		}}))
		t.Cleanup(func() { _ = listener.Close() })
		addresses[i] = listener.Address()
	}
	deliver := func(from, to int) (datagrams []Datagram) {
		sockets[from].Flush()
		testutil.WaitUntil(t, "a datagram has arrived", func() bool {
			datagrams = mustSucceed(sockets[to].TryRead())
			return len(datagrams) > 0
		})
		return datagrams
	}
	sockets[0].SendRequests(addresses[1], []byte("request 1"))
	path := deliver(0, 1)[0].ReturnPath
	require.False(t, sockets[1].TrySendExchange(&path, nil, addresses[1], nil), "the requester has another address")
	require.False(t, sockets[1].TrySendExchange(&path, nil, addresses[0], make([]byte, MaxPayloadLimit)), "the payloads do not fit")
	require.True(t, sockets[1].TrySendExchange(&path, []byte("response 1"), addresses[0], []byte("request 2")))
	exchange := deliver(1, 0)[0]
	require.Equal(t, "response 1, request 2", string(exchange.Responses)+", "+string(exchange.Requests))
	sockets[0].SendResponses(&exchange.ReturnPath, []byte("response 2"))
	require.Equal(t, "response 2", string(deliver(0, 1)[0].Responses))

	peers[0].SetAccess(Access{Secrets: []Secret{{Generation: 1, Value: pki.NewDatagramSecret()}}, SendGeneration: 1, MinGeneration: 1})
	require.True(t, sockets[1].TrySendExchange(&path, []byte("response 1"), addresses[0], []byte("request 3")))
	sockets[1].Flush()
	testutil.WaitUntil(t, "the exchange is dropped", func() bool {
		require.Empty(t, mustSucceed(sockets[0].TryRead()))
		return peers[0].counters[invalidDrops].Load() == 1
	})
}

func TestWritesAreAnsweredAtEverySize(t *testing.T) {
	authority := newTestAuthority()
	_, target := startListener(t, newTestPeer(t, authority, pki.RoleServer, 2), anyLoopbackPort, Handlers{
		Write: func(request []byte, reply func([]byte)) {
			go reply(binary.BigEndian.AppendUint32(nil, uint32(len(request))))
		},
	})
	sizes := make(chan int, 1)
	client := mustSucceed(newTestPeer(t, authority, pki.RoleAdmin, 1).NewWriteClient(func(server kv.ServerID, response []byte) {
		if server != target.ID {
			t.Errorf("reply from server %d, expected %d", server, target.ID)
		}
		sizes <- int(binary.BigEndian.Uint32(response))
	}))
	defer func() { _ = client.Close() }()
	for _, expected := range []int{0, maxDatagramWriteSize, maxDatagramWriteSize + 1, 3 << 20} {
		client.Send(target, make([]byte, expected))
		if actual := receiveValue(t, sizes); actual != expected {
			t.Errorf("request size = %d, expected %d", actual, expected)
		}
		require.Equal(t, expected > maxDatagramWriteSize, client.peer.counters[handshakes].Load() > 0, "use of TLS for %d bytes", expected)
	}
}

func TestOutboxPacksMessagesAndIsBounded(t *testing.T) {
	datagrams := make(chan []byte, maxOutboxBytes/1000)
	o := newOutbox(&Peer{}, datagramSender[int]{
		getPayloadLimit: func(int) int { return 1050 },
		send:            func(_ int, payload []byte) { datagrams <- payload },
		flush:           func() {},
	})
	for o.add(1, make([]byte, 100-lengthPrefixSize)) {
	}
	if o.queuedBytes > maxOutboxBytes+100 || o.peer.counters[queueDrops].Load() != 1 {
		t.Errorf("queued bytes = %d, expected a counted drop at %d", o.queuedBytes, maxOutboxBytes)
	}
	if datagram := receiveValue(t, datagrams); len(datagram) != 100 {
		t.Errorf("the first datagram has %d bytes, expected one message that its sender sent at once", len(datagram))
	}
	go o.run()
	defer close(o.done)
	if datagram := receiveValue(t, datagrams); len(datagram) != 1000 {
		t.Errorf("datagram has %d bytes, expected 10 messages in 1000", len(datagram))
	}
}

// FuzzDatagram passes data to both ends as it is, behind a valid header, and as a sealed payload.
func FuzzDatagram(f *testing.F) {
	socket := newEchoFixture(f).socket
	f.Add([]byte{0, 1, 9, 0, 5, 1})
	f.Add(make([]byte, 100))
	f.Fuzz(func(t *testing.T, data []byte) {
		port := newPortSocket(socket, func([]byte, func([]byte)) {})
		for _, kind := range []datagramKind{kindRead, kindReply, kindExchange} {
			for _, forged := range [][]byte{data, append(sealForTest(socket, kind, nil)[:headerSize], data...)} {
				for _, receiver := range []*Socket{port, socket} {
					if receiver.openDatagram(&udp.Message{Data: bytes.Clone(forged)}, time.Now()) || len(port.port.sessions) != 0 {
						t.Error("accepted a forged datagram")
					}
				}
			}
		}
		if port.openDatagram(&udp.Message{Data: sealForTest(port, kindExchange, data)}, time.Now()) {
			require.Equal(t, len(data), exchangeOverhead+len(port.datagrams[0].Responses)+len(port.datagrams[0].Requests))
		}
		var repacked []byte
		port.port.handleWrite = func(request []byte, _ func([]byte)) {
			repacked = append(binary.BigEndian.AppendUint16(repacked, uint16(len(request))), request...)
		}
		isValid := port.openDatagram(&udp.Message{Data: sealForTest(socket, kindWrite, data)}, time.Now())
		if isValid != bytes.Equal(repacked, data) {
			t.Errorf("valid = %v, but payload %x was unpacked as %x", isValid, data, repacked)
		}
	})
}

func BenchmarkEcho(b *testing.B) {
	f, payload := newEchoFixture(b), make([]byte, 100)
	for b.Loop() {
		exchangeDatagram(b, f.socket, f.target, payload)
	}
}

func BenchmarkDeriveSession(b *testing.B) {
	g := newGeneration(Secret{Value: pki.NewDatagramSecret()})
	for b.Loop() {
		newSession(&g, sessionID{})
	}
}
