package listener

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"

	"github.com/stripedns/stripedns/internal/base/tcp"
	"github.com/stripedns/stripedns/internal/dns/dnswire"
)

const clientIPv6Bits = 64

func isTimeout(err error) bool { return errors.Is(err, os.ErrDeadlineExceeded) }

func (s *Server) newConnectionTable() *tcp.Table[*tcpConnection] {
	return tcp.NewTable(tcp.Policy[*tcpConnection]{
		MaxCount: s.config.MaxTCPConnections, MaxCountPerClient: s.config.MaxTCPConnectionsPerClient, IsBusy: (*tcpConnection).deferEviction,
		Evict: func(connection *tcpConnection) {
			s.counters.closedConnections[closeEvicted].Add(1)
			connection.stopReading()
		},
	})
}

// streamListener accepts TCP connections, which carry TLS if tlsConfig is set.
type streamListener struct {
	*net.TCPListener
	tlsConfig *tls.Config
}

func listenTCP(address netip.AddrPort) (*net.TCPListener, error) {
	if address.Addr().Unmap().Is4() {
		return tcp.Listen("tcp4", address, tcp.BindFreely)
	}
	return tcp.Listen("tcp6", address, tcp.BindFreely)
}

// bindTLS uses the version and the protocol name that RFC 9103, section 7, requires.
func (s *Server) bindTLS() error {
	config := &tls.Config{GetCertificate: s.config.GetCertificate, MinVersion: tls.VersionTLS13, NextProtos: []string{dnswire.TLSProtocol}}
	for _, address := range s.config.TLSAddresses {
		listener, err := listenTCP(address)
		if err != nil {
			return fmt.Errorf("listen for DNS over TLS on %s: %w", address, err)
		}
		s.tcpListeners = append(s.tcpListeners, streamListener{listener, config})
	}
	return nil
}

// acceptConnections returns when the listener's deadline passes.
func (s *Server) acceptConnections(listener streamListener) {
	acceptedCount := 0
	tcp.AcceptConnections(listener.TCPListener, func(conn net.Conn) {
		acceptedCount++
		connection, err := newTCPConnection(s.workers[acceptedCount%len(s.workers)], conn.(*net.TCPConn), listener.tlsConfig)
		if err != nil || !s.connections.Add(connection, s.getLimitedPrefix(connection.client.Addr())) {
			s.counters.closedConnections[closeLimit].Add(1)
			_ = conn.Close() // Nothing was written.
		} else {
			go func() {
				defer s.connections.Remove(connection)
				connection.serve()
			}()
		}
		s.connectionYielder.YieldIfDue()
	}, func() { s.counters.closedConnections[closeAcceptError].Add(1) })
}

// getLimitedPrefix returns the addresses that share a connection limit with client, or zero if it has none.
func (s *Server) getLimitedPrefix(client netip.Addr) netip.Prefix {
	if containsAddress(s.limits.Load().RateLimit.Exempt, client) || containsAddress(s.config.Proxies, client) {
		return netip.Prefix{}
	}
	return netip.PrefixFrom(client, min(client.BitLen(), clientIPv6Bits)).Masked()
}
