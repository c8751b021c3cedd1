package listener

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/catalog/access"
	"github.com/stripedns/stripedns/internal/dns/dnswire"
	"github.com/stripedns/stripedns/internal/dns/forward"
	"github.com/stripedns/stripedns/internal/dns/tsig"
	"github.com/stripedns/stripedns/internal/kv"
)

// maxSignerAddresses bounds worker.signerAddresses, which is cleared at that size.
const maxSignerAddresses = 4096

var (
	failureCoreSilent     = newFailure(dns.RcodeServerFailure, dns.ExtendedErrorCodeNoReachableAuthority, "no response from the core")
	failureTransferInCell = newFailure(dns.RcodeRefused, dns.ExtendedErrorCodeNotSupported, "a cell serves no transfers: use a server of the core or a gateway")
	failureEarlierCopy    = newFailure(dns.RcodeServerFailure, dns.ExtendedErrorCodeOther, "an earlier copy of the update may have been applied")
	errNotSignedUpdate    = errors.New("the forwarded message is not a signed update")
)

// Forwarder passes an update to the core, as forward.Client does.
type Forwarder interface {
	Forward(ctx context.Context, update forward.Update) (forward.Response, error)
}

// forwardedRequest is the part of an exchange that a cell has forwarded to this server.
type forwardedRequest struct {
	isDatagram, hasEarlierCopy bool
	nonce                      uint64
	// response receives exactly one value.
	response chan forward.Response
}

// deriveArrivalID returns a kv.IdempotencyKey.ArrivalID. It is a hash, so that a cell cannot choose the fingerprint of another message.
func deriveArrivalID(mac []byte, nonce uint64) uint64 {
	digest := sha256.Sum256(binary.BigEndian.AppendUint64(bytes.Clone(mac), nonce))
	return binary.BigEndian.Uint64(digest[:]) | 1
}

// hasReceipt reports whether an update ends with rcode only once a shard has stored it, so that it holds for every copy.
func hasReceipt(rcode int) bool {
	return slices.Contains([]int{dns.RcodeSuccess, dns.RcodeNameError, dns.RcodeYXDomain, dns.RcodeYXRrset, dns.RcodeNXRrset}, rcode)
}

func (e *exchange) isDatagram() bool {
	return e.udp != nil || e.forwarded != nil && e.forwarded.isDatagram
}

// handleSignedInCell handles a request whose signature only the core can verify.
func (w *worker) handleSignedInCell(e *exchange, message []byte, signer *tsig.Signer, credential *access.Credential) {
	const reason = "a cell has no TSIG secret: sign only updates, or use a server of the core"
	switch {
	case e.request.Flags.Opcode() == dns.OpcodeUpdate:
		w.handleUpdate(e, message, credential)
	case e.request.Type == dns.TypeAXFR || e.request.Type == dns.TypeIXFR:
		w.fail(e, failureTransferInCell)
	default:
		e.signer = signer
		w.reject(e, newFailure(dns.RcodeNotAuth, dns.ExtendedErrorCodeProhibited, reason), reason)
	}
}

// forwardUpdate passes a signed update to the core. e.signer is nil if only the core has the key. Anyone can send such a message,
// so it shares the few slots of the key refreshes, unless the core has accepted a signature from the same address.
func (w *worker) forwardUpdate(e exchange, message []byte) (isStarted bool) {
	s, slots, size := w.server, w.server.keyRefreshSlots, int64(len(message))
	isKnown := e.signer != nil || w.signerAddresses[e.client.Addr()]
	if isKnown {
		slots = s.updateSlots
	}
	if !s.updateQueue.acceptedBytes.TryAcquire(size) {
		return false
	}
	update := forward.Update{Message: bytes.Clone(message), Client: e.client, IsDatagram: e.isDatagram(), ArrivedAt: e.getArrival().UnixNano()}
	isStarted = s.tryStartTask(slots, func(ctx context.Context) {
		defer s.updateQueue.acceptedBytes.Release(size)
		ctx, cancel := context.WithDeadline(ctx, e.getArrival().Add(updateTimeout))
		defer cancel()
		response, err := s.backend.Forwarder.Forward(ctx, update)
		if err != nil {
			s.counters.updates[dns.RcodeServerFailure].Add(1)
			response.Message = s.buildFailure(nil, &e, failureCoreSilent, time.Now())
		}
		if response.IsAuthentic && e.signer == nil {
			w.driver.RunBatch(func() { w.recordSigner(&e) })
		}
		s.sendUpdateResponse(&e, response.Message, response.IsReplay || !response.IsAuthentic && e.signer == nil)
	})
	if !isStarted {
		s.updateQueue.acceptedBytes.Release(size)
	}
	return isStarted
}

func (w *worker) recordSigner(e *exchange) {
	if w.signerAddresses == nil || len(w.signerAddresses) >= maxSignerAddresses {
		w.signerAddresses = map[netip.Addr]bool{}
	}
	w.signerAddresses[e.client.Addr()] = true
	w.gate.RecordSigner(e.client.Addr())
}

// ServeForwarded is the forward.Handler of a server of the core. The cell applies the rate limits.
func (s *Server) ServeForwarded(ctx context.Context, update forward.Update) (forward.Response, error) {
	if s.isDraining.Load() {
		return forward.Response{}, fmt.Errorf("%w: %w", ErrDraining, kv.ErrOverloaded)
	}
	if len(update.Message) == 0 {
		return forward.Response{}, nil
	}
	request := &forwardedRequest{
		isDatagram: update.IsDatagram, hasEarlierCopy: update.HasEarlierCopy, nonce: update.Nonce, response: make(chan forward.Response, 1),
	}
	e := &exchange{forwarded: request, origin: origin{client: update.Client, isProven: true}, receivedAt: update.ArrivedAt}
	if e.request.Parse(update.Message) != nil || e.request.Flags.Opcode() != dns.OpcodeUpdate || e.request.TSIGOffset == 0 {
		return forward.Response{}, errNotSignedUpdate
	}
	w := s.workers[rand.IntN(len(s.workers))]
	w.driver.RunBatch(func() { w.handleSigned(e, update.Message, true) })
	select {
	case response := <-request.response:
		return response, nil
	case <-ctx.Done():
		return forward.Response{}, ctx.Err()
	}
}

// respondToCell ends a forwarded exchange.
func (e *exchange) respondToCell(message []byte, isReplay bool) {
	e.forwarded.response <- forward.Response{
		Message: bytes.Clone(message), IsFinal: hasReceipt(dnswire.GetFlags(message).Rcode()) && e.request.EDNS.Version == 0,
		IsAuthentic: e.signer != nil && e.signer.GetError() == 0, IsReplay: isReplay,
	}
}
