package load

import (
	"net"
	"net/netip"
	"strings"
	"sync"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/bench/benchtest"
	"github.com/stripedns/stripedns/internal/bench/registry"
	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/test/harness"
)

var testKey = config.TSIG{Name: "test.", Algorithm: "hmac-sha256", Secret: "c2VjcmV0"}

// mockServer serves a generated zone on UDP and TCP and applies its updates.
type mockServer struct {
	zone    *registry.Zone
	address netip.AddrPort
	indexes map[string]uint32

	mutex   sync.Mutex // guards the fields below
	updated map[string][]dns.RR
	// discardsUpdates acknowledges updates without applying them.
	discardsUpdates bool
	// editResponse may change the response to a query, or return false to drop it.
	editResponse func(*dns.Msg) bool
}

func startMockServer(t *testing.T) *mockServer {
	t.Helper()
	spec := registry.NewSpec(100)
	spec.GluePercent = 30
	zone, err := registry.NewZone(spec)
	require.NoError(t, err)
	s := &mockServer{
		zone: zone, address: netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), uint16(harness.ReservePorts(t, 1))),
		indexes: map[string]uint32{}, updated: map[string][]dns.RR{}, editResponse: func(*dns.Msg) bool { return true },
	}
	for index := range uint32(spec.NameCount) {
		s.indexes[zone.FormatName(index)] = index
	}
	for _, network := range []string{"udp", "tcp"} {
		started := make(chan error, 1)
		server := &dns.Server{
			Addr: s.address.String(), Net: network, Handler: s, TsigSecret: map[string]string{testKey.Name: testKey.Secret},
			UDPSize: udpPayloadSize, MaxTCPQueries: -1, MsgAcceptFunc: func(dns.Header) dns.MsgAcceptAction { return dns.MsgAccept },
		}
		server.NotifyStartedFunc = func() {
			if conn, ok := server.PacketConn.(*net.UDPConn); ok {
				_ = conn.SetReadBuffer(socketBufferBytes)
			}
			started <- nil
		}
		go func() { started <- server.ListenAndServe() }()
		require.NoError(t, <-started)
		t.Cleanup(func() { _ = server.Shutdown() })
	}
	return s
}

func (s *mockServer) configure(edit func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	edit()
}

func (s *mockServer) ServeDNS(w dns.ResponseWriter, request *dns.Msg) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if request.Opcode != dns.OpcodeUpdate {
		if response := s.answerQuery(request); s.editResponse(response) {
			_ = w.WriteMsg(response)
		}
		return
	}
	if request.IsTsig() == nil || w.TsigStatus() != nil {
		_ = w.WriteMsg(new(dns.Msg).SetRcode(request, dns.RcodeNotAuth))
		return
	}
	for _, record := range request.Ns {
		if header := record.Header(); header.Class == dns.ClassANY {
			delete(s.updated, header.Name)
		} else if !s.discardsUpdates {
			s.updated[header.Name] = append(s.updated[header.Name], record)
		}
	}
	_ = w.WriteMsg(new(dns.Msg).SetReply(request).SetTsig(testKey.Name, dns.HmacSHA256, tsigFudgeSeconds, int64(request.IsTsig().TimeSigned)))
}

func (s *mockServer) answerQuery(query *dns.Msg) *dns.Msg {
	name := strings.ToLower(query.Question[0].Name)
	index, exists := s.indexes[name]
	if !exists {
		index = uint32(len(s.indexes))
	}
	response := benchtest.BuildResponse(s.zone, index, registry.Stamp{})
	response.Id, response.Question = query.Id, query.Question
	if rrset := s.updated[name]; rrset != nil && response.Authoritative {
		response.Answer = rrset
	} else if rrset != nil {
		response.Ns = rrset
	}
	return response
}
