package listener

import (
	"bytes"
	"encoding/binary"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/dns/dnswire"
)

// SetNSID replaces Config.NSID, under the same limit.
func (s *Server) SetNSID(nsid string) { s.nsid.Store(new(nsid[:min(len(nsid), maxNSIDLength)])) }

// isIdentityQuery reports whether request asks which server answers (RFC 4892).
func isIdentityQuery(request *dnswire.Request) bool {
	return request.Class == dns.ClassCHAOS && (request.Type == dns.TypeTXT || request.Type == dns.TypeANY) &&
		(bytes.EqualFold(request.Name(), []byte("\x02id\x06server\x00")) ||
			bytes.EqualFold(request.Name(), []byte("\x08hostname\x04bind\x00")))
}

// answerIdentityQuery responds with the NSID in a TXT record.
func (w *worker) answerIdentityQuery(e *exchange) {
	const questionPointer = 0xc000 | dnswire.HeaderSize
	if !w.admitInvalid(e) {
		return
	}
	identity := *w.server.nsid.Load()
	message := e.request.AppendResponseStart(w.buffer[:0], dns.RcodeSuccess)
	dnswire.SetFlags(message, dnswire.GetFlags(message)|dnswire.FlagAuthoritative)
	dnswire.SetAnswerCount(message, 1)
	// The two zeros are the TTL.
	for _, field := range []uint16{questionPointer, dns.TypeTXT, dns.ClassCHAOS, 0, 0, uint16(1 + len(identity))} {
		message = binary.BigEndian.AppendUint16(message, field)
	}
	message = append(append(message, byte(len(identity))), identity...)
	if !w.checkRateLimit(e, nil, dns.RcodeSuccess, len(message)) {
		return
	}
	w.buffer = w.server.finishResponse(e, message, dnswire.OPT{}, w.driver.GetTime())
	w.send(e, w.buffer, dns.RcodeSuccess)
}
