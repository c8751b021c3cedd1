// Package xfrclient makes the requests that one name server sends to another: SOA queries, zone
// transfers and NOTIFY, each optionally with TSIG.
package xfrclient

import (
	"bufio"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"strings"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/base/tcp"
	"github.com/stripedns/stripedns/internal/dns/dnswire"
	"github.com/stripedns/stripedns/internal/dns/tsig"
	"github.com/stripedns/stripedns/internal/dns/zone"
)

const (
	dialTimeout = 5 * time.Second
	// messageTimeout applies to each message of a response.
	messageTimeout = 30 * time.Second
)

// Server is another name server.
type Server struct {
	// Address is host:port; the port defaults to 53.
	Address string
	// KeyName is empty for requests without TSIG. With a key, every response must be signed.
	KeyName string
	// Algorithm defaults to "hmac-sha256".
	Algorithm string
	Secret    []byte
	// TLSName, unless empty, selects TLS (RFC 9103) instead of TCP. The server's certificate must have this name.
	TLSName string
	// TLSAuthorities holds the trusted certificates as PEM. If it is empty, the system's are trusted.
	TLSAuthorities []byte
	// Sources holds the local address for each address family. For another family the system chooses it.
	Sources []netip.Addr
	// Dial, unless nil, replaces Sources for TCP. Address must then have an IP address.
	Dial DialFunc
}

// DialFunc opens a TCP connection.
type DialFunc func(context.Context, netip.AddrPort) (net.Conn, error)

// DialFrom connects to address, from the one of sources that has its address family.
func DialFrom(ctx context.Context, network, address string, sources []netip.Addr) (net.Conn, error) {
	dialer := tcp.NewDialer(dialTimeout)
	remote, _ := netip.ParseAddrPort(address) // A host name matches no source.
	for _, source := range sources {
		switch {
		case source.BitLen() != remote.Addr().BitLen():
		case network == "udp":
			dialer.LocalAddr = net.UDPAddrFromAddrPort(netip.AddrPortFrom(source, 0))
		default:
			dialer.LocalAddr = net.TCPAddrFromAddrPort(netip.AddrPortFrom(source, 0))
		}
	}
	return dialer.DialContext(ctx, network, address)
}

func (s *Server) dialPlain(ctx context.Context, network string) (net.Conn, error) {
	address := net.JoinHostPort(SplitAddress(s.Address))
	if s.Dial == nil || network != "tcp" {
		return DialFrom(ctx, network, address, s.Sources)
	}
	remote, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	return s.Dial(ctx, remote)
}

func (s *Server) dial(ctx context.Context, network string) (net.Conn, error) {
	if s.TLSName == "" {
		return s.dialPlain(ctx, network)
	}
	config := &tls.Config{ServerName: s.TLSName, MinVersion: tls.VersionTLS13, NextProtos: []string{dnswire.TLSProtocol}}
	if len(s.TLSAuthorities) > 0 {
		config.RootCAs = x509.NewCertPool()
		if !config.RootCAs.AppendCertsFromPEM(s.TLSAuthorities) {
			return nil, errors.New("the TLS authorities hold no PEM certificate")
		}
	}
	plain, err := s.dialPlain(ctx, network)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	connection := tls.Client(plain, config)
	if err := connection.HandshakeContext(ctx); err != nil {
		_ = plain.Close() // err is the one to report.
		return nil, err
	}
	return connection, nil
}

// RcodeError is a response with an RCODE other than NOERROR.
type RcodeError struct{ Rcode int }

func (e *RcodeError) Error() string {
	return fmt.Sprintf("the server answered %s; check that it serves the zone and allows this client and key", dns.RcodeToString[e.Rcode])
}

// SplitAddress returns the host and the port of an address whose port defaults to 53.
func SplitAddress(address string) (host, port string) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return strings.Trim(address, "[]"), "53"
	}
	return host, port
}

// exchange is one request with its responses.
type exchange struct {
	connection net.Conn
	// reader is nil over UDP.
	reader *bufio.Reader
	buffer []byte
	id     uint16
	// verifier is nil without TSIG.
	verifier *tsig.Verifier
}

// runExchange sends request, and lets read take the responses.
func (s *Server) runExchange(ctx context.Context, network string, request []byte, read func(*exchange) error) (err error) {
	_, _ = rand.Read(request[:2]) // crypto/rand.Read never returns an error.
	e := &exchange{id: binary.BigEndian.Uint16(request)}
	if request, e.verifier, err = s.signRequest(request); err != nil {
		return err
	}
	if e.connection, err = s.dial(ctx, network); err != nil {
		return err
	}
	defer e.connection.Close()
	defer context.AfterFunc(ctx, func() { _ = e.connection.Close() })()
	if network == "tcp" {
		request, e.reader = dnswire.AppendFrame(nil, request), bufio.NewReader(e.connection)
	}
	if _, err = e.connection.Write(request); err == nil {
		err = read(e)
	}
	if err != nil {
		return cmp.Or(ctx.Err(), err)
	}
	return nil
}

func (s *Server) signRequest(request []byte) ([]byte, *tsig.Verifier, error) {
	if s.KeyName == "" {
		return request, nil, nil
	}
	name, err := zone.ParseName(s.KeyName)
	if err != nil || len(s.Secret) == 0 {
		return nil, nil, cmp.Or(err, fmt.Errorf("TSIG key %q has no secret", s.KeyName))
	}
	key := tsig.Key{Algorithm: strings.ToLower(cmp.Or(s.Algorithm, dns.HmacSHA256)), Secret: s.Secret}
	return tsig.SignRequest(request, name, key, time.Now().Unix())
}

// readAnswers returns the answer section of the next message. The caller then calls verify.
func (e *exchange) readAnswers() (records []zone.Record, err error) {
	if err := e.connection.SetReadDeadline(time.Now().Add(messageTimeout)); err != nil {
		return nil, err
	}
	if e.reader != nil {
		if e.buffer, err = dnswire.ReadFrame(e.reader, e.buffer); err != nil {
			return nil, fmt.Errorf("the response is incomplete: %w", err)
		}
	} else {
		e.buffer = make([]byte, dns.DefaultMsgSize)
		size, err := e.connection.Read(e.buffer)
		if e.buffer = e.buffer[:size]; err != nil {
			return nil, err
		}
	}
	switch {
	case len(e.buffer) < dnswire.HeaderSize || dnswire.GetID(e.buffer) != e.id || dnswire.GetFlags(e.buffer)&dnswire.FlagResponse == 0:
		return nil, fmt.Errorf("a message is not a response with ID %d", e.id)
	case dnswire.GetFlags(e.buffer).Rcode() != dns.RcodeSuccess:
		return nil, &RcodeError{dnswire.GetFlags(e.buffer).Rcode()}
	default:
		return zone.ParseAnswers(e.buffer)
	}
}

func (e *exchange) verify(isLast bool) error {
	if e.verifier == nil {
		return nil
	}
	return e.verifier.AddResponse(e.buffer, isLast, time.Now().Unix())
}

// QuerySerial returns the serial that the server has for the zone.
func (s *Server) QuerySerial(ctx context.Context, apex []byte) (serial uint32, err error) {
	err = s.runExchange(ctx, "tcp", dnswire.AppendStart(nil, 0, 0, apex, dns.TypeSOA, dns.ClassINET), func(e *exchange) error {
		records, err := e.readAnswers()
		if err != nil {
			return err
		}
		soa := zone.FindSOA(records)
		if soa == nil || !isZoneSOA(soa, apex) || dnswire.GetFlags(e.buffer)&dnswire.FlagAuthoritative == 0 {
			return errors.New("the server is not authoritative for the zone")
		}
		serial = soa.GetSerial()
		return e.verify(true)
	})
	return serial, err
}

func isZoneSOA(record *zone.Record, apex []byte) bool {
	return record.Type == dns.TypeSOA && string(record.Name) == string(apex) && record.Validate() == nil
}

// Notify sends one NOTIFY (RFC 1996), and waits for its response until ctx is done.
func (s *Server) Notify(ctx context.Context, apex []byte) error {
	const flags = dnswire.Flags(dns.OpcodeNotify<<11) | dnswire.FlagAuthoritative
	return s.runExchange(ctx, "udp", dnswire.AppendStart(nil, 0, flags, apex, dns.TypeSOA, dns.ClassINET), func(e *exchange) error {
		if _, err := e.readAnswers(); err != nil {
			return err
		}
		return e.verify(true)
	})
}
