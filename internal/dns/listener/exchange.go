package listener

import (
	"context"
	"errors"
	"net/netip"
	"strings"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/base/xdp"
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/admission"
	"github.com/stripedns/stripedns/internal/dns/dnswire"
	"github.com/stripedns/stripedns/internal/dns/query"
	"github.com/stripedns/stripedns/internal/dns/tsig"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

// origin describes the client of a request.
type origin struct {
	client netip.AddrPort
	// isProven says that client receives responses: it has a connection, to this server or its proxy, or a valid cookie.
	isProven bool
}

// exchange is one request, from its arrival to its response.
type exchange struct {
	// Exactly one of udp, tcp and forwarded is set.
	udp       *udpListener
	tcp       *tcpConnection
	forwarded *forwardedRequest
	origin
	// neighbor takes the response to a datagram that came through AF_XDP.
	neighbor *xdp.Neighbor
	// remote is the sender of a datagram. It differs from the client behind a load balancer.
	remote netip.AddrPort
	// local is the address that a UDP request was sent to, on a wildcard socket.
	local netip.Addr
	// receivedAt is in Unix nanoseconds.
	receivedAt int64
	// streamArrival is tcp.TimedConn.GetArrival for the request, in Unix nanoseconds. It is valid only if tcp is set.
	streamArrival int64
	// signer is nil unless the request is signed.
	signer *tsig.Signer
	ticket admission.Ticket
	// isNewcomer is admission.Gate.WasNewcomer for the lookup.
	isNewcomer bool
	// expireSeconds, unless 0, is the value of the response's EXPIRE option.
	expireSeconds uint32
	// isSampled says that the query and its response go to the dnstap log.
	isSampled bool
	// nsid is set only if the request asks for it. The size of the response depends on it, so SetNSID must not change it.
	nsid       string
	accounting accounting
	request    dnswire.Request
}

// failure is a response with no records.
type failure struct {
	rcode int
	// reason is sent as an Extended DNS Error if it has a text.
	reason dnswire.ExtendedError
}

func newFailure(rcode int, code uint16, text string) failure {
	return failure{rcode, dnswire.ExtendedError{Code: code, Text: text}}
}

var failureOverloaded = newFailure(dns.RcodeServerFailure, dns.ExtendedErrorCodeOther, "overloaded")

// describeError maps the error of a lookup or transfer to SERVFAIL. It reveals no internal detail.
func describeError(err error) failure {
	switch {
	case errors.Is(err, kv.ErrOverloaded):
		return failureOverloaded
	case errors.Is(err, kv.ErrNoQuorum), errors.Is(err, context.DeadlineExceeded):
		return newFailure(dns.RcodeServerFailure, dns.ExtendedErrorCodeNoReachableAuthority, "no quorum")
	case errors.Is(err, catalog.ErrZoneExpired):
		return newFailure(dns.RcodeServerFailure, dns.ExtendedErrorCodeInvalidData, "the secondary zone has expired")
	case errors.Is(err, query.ErrSignatureExpired):
		return newFailure(dns.RcodeServerFailure, dns.ExtendedErrorCodeSignatureExpired, "a signature has expired")
	case errors.Is(err, kv.ErrMayBeLost):
		return newFailure(dns.RcodeServerFailure, dns.ExtendedErrorCodeInvalidData, "the name's records may have been lost")
	case errors.Is(err, zone.ErrCorruptStripe):
		return newFailure(dns.RcodeServerFailure, dns.ExtendedErrorCodeInvalidData, "stored records are malformed")
	default:
		return newFailure(dns.RcodeServerFailure, dns.ExtendedErrorCodeOther, "no consistent read of the records")
	}
}

// getSizeLimit returns the largest response, without the space for its OPT and TSIG records.
func (s *Server) getSizeLimit(e *exchange) int {
	limit := dnswire.MaxMessageSize
	if e.isDatagram() {
		limit = max(min(int(e.request.EDNS.UDPSize), s.limits.Load().MaxUDPSize), dnswire.MinUDPSize)
	}
	return limit - s.getTrailerSize(e)
}

// getStartSize returns the size of the header and the question, whose type and class have 4 bytes.
func (e *exchange) getStartSize() int { return dnswire.HeaderSize + len(e.request.Name()) + 4 }

// getTrailerSize returns the space for the OPT and TSIG records of a response, without an extended error.
func (s *Server) getTrailerSize(e *exchange) (size int) {
	edns := &e.request.EDNS
	if e.signer != nil {
		size += e.signer.GetSize()
	}
	if !edns.Present {
		return size
	}
	size += dnswire.OPTSize
	if edns.RequestsVersion {
		size += dnswire.OptionHeaderSize + dnswire.VersionSize
	}
	if e.expireSeconds != 0 {
		size += expireOptionSize
	}
	if edns.RequestsNSID {
		size += dnswire.OptionHeaderSize + len(e.nsid)
	}
	if len(e.request.Cookie()) > 0 {
		size += dnswire.OptionHeaderSize + cookieSize
	}
	return size
}

// finishResponse appends the OPT and TSIG records. The caller sets the Rcode, Version and Error of opt.
func (s *Server) finishResponse(e *exchange, message []byte, opt dnswire.OPT, now time.Time) []byte {
	if edns := &e.request.EDNS; edns.Present {
		opt.UDPSize, opt.DNSSECOK = uint16(s.limits.Load().MaxUDPSize), edns.DNSSECOK
		if !edns.RequestsVersion {
			opt.Version = dnswire.Version{}
		}
		if opt.Rcode == dns.RcodeSuccess {
			opt.ExpireSeconds = e.expireSeconds
		}
		if edns.RequestsNSID {
			opt.NSID = e.nsid
		}
		if cookie := e.request.Cookie(); len(cookie) > 0 {
			renewed := s.cookieSecrets.list(uint32(now.Unix()))[0].makeCookie(cookie, e.client.Addr(), now.Unix())
			opt.Cookie = renewed[:]
		}
		message = dnswire.AppendOPT(message, &opt)
	}
	switch {
	case e.signer == nil:
	case e.isDatagram() && e.getStartSize() > s.getSizeLimit(e):
		// The names in a request's TSIG record may be compressed, so that the response's record can exceed the datagram by itself.
		dnswire.SetFlags(message, dnswire.GetFlags(message)|dnswire.FlagTruncated)
	default:
		// RFC 8945, section 5.3: a truncated answer has the RCODE 0.
		if flags := dnswire.GetFlags(message); flags&dnswire.FlagTruncated != 0 && flags.Rcode() == dns.RcodeNameError {
			dnswire.SetFlags(message, flags&^dns.RcodeNameError)
		}
		message = e.signer.Sign(message, now.Unix())
	}
	return message
}

// buildFailure returns a whole response in buffer. It shortens the reason to fit.
func (s *Server) buildFailure(buffer []byte, e *exchange, outcome failure, now time.Time) []byte {
	const errorCodeSize = 2
	message := e.request.AppendResponseStart(buffer[:0], outcome.rcode)
	opt := dnswire.OPT{Rcode: outcome.rcode}
	space := s.getSizeLimit(e) - len(message) - dnswire.OptionHeaderSize - errorCodeSize
	if text := outcome.reason.Text; text != "" && space >= 0 {
		outcome.reason.Text = strings.ToValidUTF8(text[:min(len(text), space)], "")
		opt.Error = &outcome.reason
	}
	return s.finishResponse(e, message, opt, now)
}

// sendFromTask sends the last response of an exchange from a goroutine that holds no worker.
func (s *Server) sendFromTask(e *exchange, message []byte) {
	if e.forwarded != nil {
		e.respondToCell(message, false)
		return
	}
	if e.udp != nil {
		e.udp.sendNow(message, e.remote, e.local, s.taskCount.Load() >= minBatchedTasks)
		return
	}
	e.tcp.enqueue(message, 1)
	e.tcp.flush()
}
