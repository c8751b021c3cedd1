package listener

import (
	"context"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/dnswire"
)

// expireOptionSize includes the value of 4 bytes.
const expireOptionSize = dnswire.OptionHeaderSize + 4

// findExpiringZone returns the zone whose time to expiry the request asks for (RFC 7314), or nil.
func (s *Server) findExpiringZone(request *dnswire.Request) *catalog.Zone {
	if !request.EDNS.RequestsExpire || s.backend.ReadTimeToExpiry == nil {
		return nil
	}
	return s.backend.Cluster.Catalog.GetState().FindZone(catalog.Name(dnswire.AppendLower(nil, request.Name())))
}

// readExpireOption sets e.expireSeconds. After an error the response has no option, and the client uses the SOA record's timer.
func (s *Server) readExpireOption(ctx context.Context, e *exchange, served *catalog.Zone) {
	ctx, cancel := context.WithTimeout(ctx, keyRefreshTimeout)
	defer cancel()
	if remaining, err := s.backend.ReadTimeToExpiry(ctx, served); err == nil {
		e.expireSeconds = uint32(max(remaining/time.Second, 1))
	}
}

// startSOALookup reads the EXPIRE option first, if the query has one. That read precedes admission, so an overloaded server omits it.
func (w *worker) startSOALookup(e *exchange) {
	s := w.server
	if served := s.findExpiringZone(&e.request); served != nil && !s.policy.IsOverloaded() {
		copied := *e
		if s.tryStartTask(s.expiryReadSlots, func(ctx context.Context) {
			s.readExpireOption(ctx, &copied, served)
			w.driver.RunBatch(func() { w.startLookup(&copied, dns.TypeSOA) })
		}) {
			return
		}
	}
	w.startLookup(e, dns.TypeSOA)
}
