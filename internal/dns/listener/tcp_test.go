package listener

import (
	"bytes"
	"io"
	"net"
	"testing"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/dns/dnswire"
	"github.com/stripedns/stripedns/internal/testing/testutil"
)

func (f *fixture) expectClosed(conn *dns.Conn) {
	f.t.Helper()
	if _, err := io.Copy(io.Discard, conn.Conn); isTimeout(err) {
		f.t.Fatal("the connection is still open")
	}
}

func (f *fixture) writeStream(conn *dns.Conn, data []byte) {
	f.t.Helper()
	if _, err := conn.Conn.Write(data); err != nil {
		f.t.Fatal(err)
	}
}

func TestPipelinedResponsesOvertake(t *testing.T) {
	f := startServer(t, Config{})
	_, release := f.blockReads("slow.example.")
	conn := f.dial("tcp")
	const fastCount = 3 * maxPipelinedRequests
	stream := append(dnswire.AppendFrame(nil, f.pack(newQuery("slow.example.", dns.TypeA))),
		bytes.Repeat(dnswire.AppendFrame(nil, f.pack(newQuery("www.example.", dns.TypeA))), fastCount)...)
	go func() {
		_, _ = conn.Conn.Write(stream) // A failure shows as a missing response.
		_ = conn.Conn.(*net.TCPConn).CloseWrite()
	}()
	for index := range fastCount {
		if response, _ := f.read(conn); response.Answer[0].Header().Name != "www.example." {
			t.Fatalf("response %d = %v", index, response)
		}
	}
	release()
	if response, _ := f.read(conn); response.Answer[0].Header().Name != "slow.example." {
		t.Errorf("last response = %v", response)
	}
	f.expectClosed(conn)
}

func TestSlowReaderGetsEveryResponse(t *testing.T) {
	f := startServer(t, Config{})
	conn := f.dial("tcp")
	const queryCount = 400
	f.writeStream(conn, bytes.Repeat(dnswire.AppendFrame(nil, f.pack(newQuery("huge.example.", dns.TypeTXT))), queryCount))
	testutil.WaitUntil(t, "the socket is full", func() bool { return f.counters.blockedBytes.Load() > 0 })
	for index := range queryCount {
		if response, _ := f.read(conn); len(response.Answer) != 1 {
			t.Fatalf("response %d has %d answers, expected 1", index, len(response.Answer))
		}
	}
	testutil.WaitUntil(t, "no bytes are blocked", func() bool { return f.counters.blockedBytes.Load() == 0 })
}

func TestStalledClientsAreClosed(t *testing.T) {
	f := startServer(t, Config{TCPIdleTimeout: 100 * time.Millisecond})
	query := dnswire.AppendFrame(nil, f.pack(newQuery("huge.example.", dns.TypeTXT)))
	for _, stream := range [][]byte{nil, query[:1], query[:9], {0, 0}} {
		conn := f.dial("tcp")
		f.writeStream(conn, stream)
		f.expectClosed(conn)
	}
	f.writeStream(f.dial("tcp"), bytes.Repeat(query, 400))
	testutil.WaitUntil(t, "the client that does not read is closed", func() bool {
		return f.counters.closedConnections[closeSlowReader].Load() == 1 && f.connections.Len() == 0 && f.counters.blockedBytes.Load() == 0
	})
}

func TestConnectionLimits(t *testing.T) {
	for name, config := range map[string]Config{"total": {MaxTCPConnections: 2}, "per client": {MaxTCPConnectionsPerClient: 2}} {
		t.Run(name, func(t *testing.T) {
			config.TCPIdleTimeout = time.Hour
			f := startServer(t, config)
			arrived, release := f.blockReads("slow.example.")
			dialBusy := func() *dns.Conn {
				conn := f.dial("tcp")
				f.write(conn, f.pack(newQuery("slow.example.", dns.TypeA)))
				<-arrived
				return conn
			}
			first, idle := dialBusy(), f.dial("tcp")
			second := dialBusy()
			f.expectClosed(idle)
			f.expectClosed(f.dial("tcp"))
			release()
			f.read(first)
			f.read(second)
			// The table has found both busy, and they send no further request.
			testutil.WaitUntil(t, "an idle connection is evicted for a new one", func() bool {
				conn := f.dial("tcp")
				defer conn.Close()
				if conn.WriteMsg(newQuery("www.example.", dns.TypeA)) != nil {
					return false
				}
				_, err := conn.ReadMsg()
				return err == nil
			})
		})
	}
}
