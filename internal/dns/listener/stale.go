package listener

import (
	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/dns/dnswire"
	"github.com/stripedns/stripedns/internal/dns/query"
)

// staleErrorSize is the size of an extended error without a text.
const staleErrorSize = dnswire.OptionHeaderSize + 2

var (
	staleAnswer    = dnswire.ExtendedError{Code: dns.ExtendedErrorCodeStaleAnswer}
	staleNameError = dnswire.ExtendedError{Code: dns.ExtendedErrorCodeStaleNXDOMAINAnswer}
)

// getAnswerSizeLimit is getSizeLimit for a lookup, which may become stale after its start.
func (s *Server) getAnswerSizeLimit(e *exchange) int {
	if s.backend.ReadAsLookup != nil && e.request.EDNS.Present {
		return s.getSizeLimit(e) - staleErrorSize
	}
	return s.getSizeLimit(e)
}

// describeStaleness counts a stale answer and returns its extended error. It returns nil for any other.
func (w *worker) describeStaleness(answer *query.Answer, rcode int) *dnswire.ExtendedError {
	if !answer.IsStale {
		return nil
	}
	w.server.staleAnswerCount.Add(1)
	if rcode == dns.RcodeNameError {
		return &staleNameError
	}
	return &staleAnswer
}
