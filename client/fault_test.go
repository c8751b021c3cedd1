package client

import (
	"bufio"
	"context"
	"encoding/hex"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/dnswire"
	"github.com/stripedns/stripedns/internal/dns/query/querytest"
)

var mockKey = Key{Name: "key.", Secret: "c2VjcmV0"}

// newMockClient returns a client whose sockets are pipes, for use in a synctest bubble. serve gets each socket's other end.
func newMockClient(t *testing.T, serverCount int, serve func(serverIndex int, network string, conn net.Conn)) *Client {
	config := Config{Key: mockKey}
	for index := range serverCount {
		config.Servers = append(config.Servers, fmt.Sprint("127.0.0.1:", index+1))
	}
	client, err := New(config)
	require.NoError(t, err)
	for index, target := range client.endpoints {
		for _, protocol := range []*transport{target.udp, target.tcp} {
			protocol.dial = func(context.Context, string, string) (net.Conn, error) {
				clientEnd, serverEnd := net.Pipe()
				go serve(index, protocol.network, serverEnd)
				return clientEnd, nil
			}
		}
	}
	t.Cleanup(func() {
		_ = client.Close()
		time.Sleep(time.Minute) // The mock servers finish their delays.
	})
	return client
}

// serveMessages answers each request on conn with the result of respond, unless that is nil.
func serveMessages(network string, conn net.Conn, respond func(request *dns.Msg) []byte) {
	for reader := bufio.NewReader(conn); ; {
		var err error
		message := make([]byte, udpSize)
		if network == "tcp" {
			message, err = dnswire.ReadFrame(reader, message)
		} else {
			_, err = conn.Read(message)
		}
		request := new(dns.Msg)
		if err != nil || request.Unpack(message) != nil {
			return
		}
		go func() {
			if response := respond(request); response != nil && network == "tcp" {
				_, _ = conn.Write(dnswire.AppendFrame(nil, response))
			} else if response != nil {
				_, _ = conn.Write(response)
			}
		}()
	}
}

// packReply returns an empty response that repeats the cookie of request, and is signed if request is.
func packReply(request *dns.Msg, isTruncated bool) (packed []byte) {
	response := new(dns.Msg).SetReply(request)
	if response.Truncated = isTruncated; request.IsEdns0() != nil {
		response.Extra = []dns.RR{request.IsEdns0()}
	}
	if signature := request.IsTsig(); signature != nil {
		response.SetTsig(signature.Hdr.Name, signature.Algorithm, signature.Fudge, time.Now().Unix())
		packed, _, _ = dns.TsigGenerate(response, mockKey.Secret, signature.MAC, false)
	} else {
		packed, _ = response.Pack()
	}
	return packed
}

func TestCachedAnswerIsIgnoredOnANewConnection(t *testing.T) {
	for _, isCookieRemoved := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			var cached atomic.Pointer[dns.Msg]
			client := newMockClient(t, 1, func(_ int, network string, conn net.Conn) {
				serveMessages(network, conn, func(request *dns.Msg) []byte {
					if network == "tcp" && !cached.CompareAndSwap(nil, request) {
						if request.Extra = cached.Load().Extra; isCookieRemoved {
							request.Extra = nil
						}
					}
					return packReply(request, network == "udp")
				})
			})
			expectAnswers(t, client, "www.example.", dns.TypeA, 0)
			time.Sleep(2 * tcpIdleTimeout)
			_, err := client.Lookup(t.Context(), "www.example.", dns.TypeA)
			require.ErrorIs(t, err, context.DeadlineExceeded)
		})
	}
}

func TestFirstAnswerWithAnotherCookieIsIgnored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := newMockClient(t, 1, func(_ int, network string, conn net.Conn) {
			serveMessages(network, conn, func(request *dns.Msg) []byte {
				request.Extra = []dns.RR{makeNonceOPT()}
				return packReply(request, false)
			})
		})
		_, err := client.Lookup(t.Context(), "www.example.", dns.TypeA)
		require.ErrorIs(t, err, context.DeadlineExceeded)
	})
}

func TestTruncatedLookupFailsOverToAnotherServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := newMockClient(t, 2, func(_ int, network string, conn net.Conn) {
			serveMessages(network, conn, func(request *dns.Msg) []byte { return packReply(request, network == "udp") })
		})
		client.endpoints[0].tcp.dial = func(context.Context, string, string) (net.Conn, error) { return nil, syscall.ECONNREFUSED }
		client.endpoints[1].addPenalty(1)
		require.Equal(t, client.endpoints[1].address, expectAnswers(t, client, "www.example.", dns.TypeA, 0).Server)
	})
}

// blockedConn is a connection whose peer does not read. A write ends at the latest deadline, as on a socket.
type blockedConn struct {
	net.Conn
	deadline atomic.Pointer[time.Time]
}

func (c *blockedConn) SetWriteDeadline(deadline time.Time) error {
	c.deadline.Store(&deadline)
	return nil
}

func (c *blockedConn) Write([]byte) (int, error) {
	for time.Now().Before(*c.deadline.Load()) {
		time.Sleep(time.Until(*c.deadline.Load()))
	}
	return 0, os.ErrDeadlineExceeded
}

func TestUpdatesEndInTimeWhileTheServerDoesNotRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := newMockClient(t, 1, nil)
		client.endpoints[0].tcp.dial = func(context.Context, string, string) (net.Conn, error) {
			clientEnd, _ := net.Pipe()
			return &blockedConn{Conn: clientEnd}, nil
		}
		var calls sync.WaitGroup
		for range 100 {
			calls.Go(func() {
				start := time.Now()
				if err := client.Update(t.Context(), NewUpdate("example.")); err == nil || time.Since(start) > DefaultUpdateTimeout {
					t.Errorf("Update = %v after %s", err, time.Since(start))
				}
			})
			time.Sleep(tcpWriteTimeout / 3)
		}
		calls.Wait()
	})
}

func TestTimeoutOfAnUpdateClosesASilentConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isClosed atomic.Bool
		client := newMockClient(t, 1, func(_ int, _ string, conn net.Conn) {
			_, _ = io.Copy(io.Discard, conn)
			isClosed.Store(true)
		})
		require.ErrorIs(t, client.Update(t.Context(), NewUpdate("example.")), ErrUnknownOutcome)
		synctest.Wait()
		require.True(t, isClosed.Load())
	})
}

func TestSlowUpdatesAvoidAFailedServer(t *testing.T) {
	const roundTrip, interval, phaseLength = 80 * time.Millisecond, 100 * time.Millisecond, 200
	synctest.Test(t, func(t *testing.T) {
		var isFirstPaused atomic.Bool
		client := newMockClient(t, 5, func(serverIndex int, network string, conn net.Conn) {
			serveMessages(network, conn, func(request *dns.Msg) []byte {
				if time.Sleep(roundTrip); request.Opcode == dns.OpcodeUpdate {
					time.Sleep(3 * roundTrip)
				}
				if serverIndex == 0 && isFirstPaused.Load() {
					return nil
				}
				return packReply(request, false)
			})
		})
		var calls sync.WaitGroup
		var failureCount atomic.Int32
		for index := range 3 * phaseLength {
			isFirstPaused.Store(index >= phaseLength)
			calls.Go(func() {
				if err := client.Update(t.Context(), NewUpdate("example.")); err != nil && index >= 2*phaseLength {
					failureCount.Add(1)
				}
			})
			time.Sleep(interval)
		}
		calls.Wait()
		require.Zero(t, failureCount.Load())
	})
}

func TestLookedUpRecordsNameTheStoredOnes(t *testing.T) {
	client, _ := startCluster(t, 1, Config{LookupTimeout: time.Minute, UpdateTimeout: time.Minute})
	for recordType, data := range map[uint16]string{
		dns.TypeCAA:      "\x00\x05issuecorp\\dns",
		dns.TypeURI:      "\x00\x01\x00\x01a\\b",
		dns.TypeISDN:     "\x03123",
		dns.TypeAMTRELAY: "\x0a\x81\xc0\x00\x02\x01",
		dns.TypeHTTPS:    "\x00\x01\x00\x00\x06\x00\x10" + strings.Repeat("\x00", 10) + "\xff\xff\xc0\x00\x02\x01",
	} {
		stored := &dns.RFC3597{Hdr: dns.RR_Header{Name: "new.example.", Rrtype: recordType, Ttl: 60}, Rdata: hex.EncodeToString([]byte(data))}
		require.NoError(t, client.Update(t.Context(), NewUpdate("example.").Add(stored)), dns.Type(recordType))
		answer := expectAnswers(t, client, "new.example.", recordType, 1).Message.Answer
		require.NoError(t, client.Update(t.Context(), NewUpdate("example.").RequireRecords(answer...).Delete(answer...)), dns.Type(recordType))
		expectAnswers(t, client, "new.example.", recordType, 0)
	}
	ordinary := querytest.ParseRecord(t, `new.example. 60 CAA 0 issue "ca.example"`)
	require.NoError(t, client.Update(t.Context(), NewUpdate("example.").Add(ordinary)))
	require.IsType(t, ordinary, expectAnswers(t, client, "new.example.", dns.TypeCAA, 1).Message.Answer[0])
}

func TestUpdatesThatWouldBeIgnoredAreRefused(t *testing.T) {
	client, servers := startCluster(t, 1, Config{UpdateTimeout: time.Minute})
	record := querytest.ParseRecord(t, "Example. 60 NS new.test.")
	require.ErrorContains(t, client.Update(t.Context(), NewUpdate("example").Replace(record)), "apex NS")
	require.ErrorContains(t, client.Update(t.Context(), NewUpdate("example").DeleteRRset("example", dns.TypeNS)), "apex NS")
	require.ErrorContains(t, client.Update(t.Context(), NewUpdate("example").RequireRecords().Add(record)), "no record")
	require.Zero(t, servers[0].writeCount.Load())
}

func TestStaleAnswerIsNoResult(t *testing.T) {
	for rcode, code := range map[int]uint16{
		dns.RcodeSuccess: dns.ExtendedErrorCodeStaleAnswer, dns.RcodeRefused: dns.ExtendedErrorCodeStaleAnswer,
		dns.RcodeNameError: dns.ExtendedErrorCodeStaleNXDOMAINAnswer,
	} {
		synctest.Test(t, func(t *testing.T) {
			var hasCurrentServer atomic.Bool
			client := newMockClient(t, 3, func(serverIndex int, network string, conn net.Conn) {
				serveMessages(network, conn, func(request *dns.Msg) []byte {
					if serverIndex == 0 && hasCurrentServer.Load() {
						time.Sleep(time.Millisecond)
						return packReply(request, false)
					}
					response, opt := new(dns.Msg).SetRcode(request, rcode), request.IsEdns0()
					opt.Option, response.Extra = append(opt.Option, &dns.EDNS0_EDE{InfoCode: code}), []dns.RR{opt}
					packed, _ := response.Pack()
					return packed
				})
			})
			_, err := client.Lookup(t.Context(), "www.example.", dns.TypeA)
			require.ErrorAs(t, err, new(*StaleError))

			hasCurrentServer.Store(true)
			for range 100 {
				result, err := client.Lookup(t.Context(), "www.example.", dns.TypeA)
				require.NoError(t, err)
				require.Equal(t, client.endpoints[0].address, result.Server)
				time.Sleep(probeInterval)
			}
			require.EqualValues(t, maxPenalty, client.endpoints[1].penalty.Load(), "a stale answer to a probe is a failure")
		})
	}
}
