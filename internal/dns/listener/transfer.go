package listener

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/sys/unix"

	"github.com/stripedns/stripedns/internal/base/slots"
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/access"
	"github.com/stripedns/stripedns/internal/dns/changelog"
	"github.com/stripedns/stripedns/internal/dns/dnswire"
	"github.com/stripedns/stripedns/internal/dns/zone"
)

const (
	// transferMessageSize keeps every name within the reach of a compression pointer.
	transferMessageSize = 1<<14 - 1
	// overloadedTransferDelay follows each message while lookups are shed: about 1.6 MB/s remain.
	overloadedTransferDelay = 10 * time.Millisecond
	// maxAcceptedTransfers bounds the transfers that run or wait. Further ones get SERVFAIL.
	maxAcceptedTransfers = 4096
	// These transfers to slow clients run beside Config.MaxConcurrentTransfers of each kind. A full one holds
	// under 1 MiB of its own, whereas an incremental one holds all its changes, from a shared budget.
	maxSlowFullTransfers, maxSlowIncrementalTransfers = 256, 32
	// transferWriteTimeout is how long a secondary may take to accept maxOutputBytes.
	transferWriteTimeout = time.Minute
)

var (
	errZoneNotServed     = errors.New("zone is not served")
	errNoTransferServer  = errors.New("only the cluster's transfer servers send zones")
	errTransferForbidden = errors.New("the key was revoked or rotated, or the zone's address lists exclude the client")
)

// TransferSource produces the records of outgoing transfers, as zoneio.Cluster does.
type TransferSource interface {
	TransferCurrentZone(ctx context.Context, served *catalog.Zone, visit func([]zone.Record) error, flush func() error) error
	TransferChanges(ctx context.Context, served *catalog.Zone, serial uint32, visit func([]zone.Record) error) error
}

// handleTransfer answers AXFR (RFC 5936) and IXFR (RFC 1995).
func (w *worker) handleTransfer(e *exchange, message []byte, credential *access.Credential, mayRefresh bool) {
	s, apex := w.server, catalog.Name(dnswire.AppendLower(nil, e.request.Name()))
	served := s.backend.Cluster.Catalog.GetState().FindZone(apex)
	serial, hasSerial := zone.ParseAuthoritySerial(message)
	switch isIncremental := e.request.Type == dns.TypeIXFR; {
	case credential == nil && (served == nil || !served.GetSettings().Access.AllowsTransfer(e.client.Addr(), false)):
		copied := bytes.Clone(message)
		if !mayRefresh || !w.tryAfterRefresh(*e, func(e *exchange) { w.handleTransfer(e, copied, nil, false) }) {
			w.reject(e, newFailure(dns.RcodeRefused, dns.ExtendedErrorCodeProhibited, "a transfer needs a TSIG signature"), "unsigned")
		}
	case credential != nil && !credential.Scope.AllowsWholeZone(apex):
		w.reject(e, newFailure(dns.RcodeRefused, dns.ExtendedErrorCodeProhibited, "the key does not cover the whole zone"), "out of scope")
	case e.udp != nil && isIncremental:
		w.startSOALookup(e) // The SOA alone tells the client to use TCP.
	case e.udp != nil:
		w.fail(e, newFailure(dns.RcodeFormatError, dns.ExtendedErrorCodeNotSupported, "AXFR needs TCP"))
	case isIncremental && !hasSerial:
		w.fail(e, newFailure(dns.RcodeFormatError, dns.ExtendedErrorCodeOther, "IXFR needs an SOA record in the authority section"))
	default:
		stream := &transferStream{server: s, exchange: *e, apex: apex, credential: credential, serial: serial}
		if !s.tryStartTask(s.acceptedTransferSlots, stream.serve) {
			s.counters.transfers[dns.RcodeServerFailure].Add(1)
			w.reject(
				e,
				newFailure(dns.RcodeServerFailure, dns.ExtendedErrorCodeOther, "too many transfers are waiting"),
				"too many transfers",
			)
		}
	}
}

// transferStream sends the response to one transfer request as a sequence of messages.
type transferStream struct {
	server     *Server
	exchange   exchange
	apex       catalog.Name
	credential *access.Credential
	// serial is the client's, for IXFR.
	serial      uint32
	writer      zone.TransferWriter
	recordCount int
	isFull      bool
	slot        *slots.Slot
}

func (t *transferStream) serve(ctx context.Context) {
	s, e, startedAt := t.server, &t.exchange, time.Now()
	if served := s.findExpiringZone(&e.request); served != nil {
		s.readExpireOption(ctx, e, served)
	}
	t.startMessage(nil)
	err := t.addResponse(ctx)
	outcome := failure{}
	switch {
	case err == nil:
	case errors.Is(err, errZoneNotServed):
		outcome = newFailure(dns.RcodeNotAuth, dns.ExtendedErrorCodeNotAuthoritative, err.Error())
	case errors.Is(err, changelog.ErrNotSealed):
		outcome = newFailure(dns.RcodeServerFailure, dns.ExtendedErrorCodeNotReady, err.Error())
	case errors.Is(err, errTransferForbidden), errors.Is(err, errNoTransferServer):
		outcome = newFailure(dns.RcodeRefused, dns.ExtendedErrorCodeProhibited, err.Error())
	default:
		outcome = describeError(err)
	}
	s.counters.transfers[outcome.rcode].Add(1)
	attributes := append(
		describeExchange(e),
		slog.String("type", dns.Type(e.request.Type).String()),
		slog.Bool("full", t.isFull),
		slog.String(
			"result",
			dns.RcodeToString[outcome.rcode],
		),
		slog.Int("records", t.recordCount),
		slog.Duration("duration", time.Since(startedAt)),
	)
	if err == nil {
		s.sendFromTask(e, t.finishMessage())
	} else {
		attributes = append(attributes, slog.String("reason", err.Error()))
		s.sendFromTask(e, s.buildFailure(t.writer.GetMessage(), e, outcome, time.Now()))
	}
	s.backend.Logger.LogAttrs(ctx, slog.LevelInfo, "transfer", attributes...)
}

// addResponse sends all messages but the last, which it leaves in t.writer.
func (t *transferStream) addResponse(ctx context.Context) error {
	s := t.server
	t.exchange.tcp.allowSlowReading()
	if t.exchange.request.Type == dns.TypeIXFR {
		err := t.runInSlot(ctx, s.incrementalTransferSlots, func(served *catalog.Zone) error {
			return s.backend.TransferSource.TransferChanges(ctx, served, t.serial, t.addRecords)
		})
		if t.recordCount > 0 || !errors.Is(err, changelog.ErrNoHistory) {
			return err
		}
	}
	return t.runInSlot(ctx, s.fullTransferSlots, func(served *catalog.Zone) error {
		return s.backend.TransferSource.TransferCurrentZone(ctx, served, func(records []zone.Record) error {
			if !t.isFull {
				t.isFull = true
				s.counters.fullTransferCount.Add(1)
			}
			return t.addRecords(records)
		}, t.sendMessage)
	})
}

// runInSlot waits for a slot of pool, and then calls transfer if the current catalog permits it.
func (t *transferStream) runInSlot(ctx context.Context, pool *slots.Pool, transfer func(*catalog.Zone) error) (err error) {
	waiting := &t.server.counters.waitingTransfers
	waiting.Add(1)
	t.slot, err = pool.Acquire(ctx, t.exchange.client.Addr().String(), t.disconnect)
	if waiting.Add(-1); err != nil {
		return err
	}
	defer t.slot.Release()
	state, err := t.server.backend.Cluster.Catalog.Refresh(ctx)
	if err != nil {
		return err
	}
	switch served := state.FindZone(t.apex); {
	case t.credential != nil && !state.IsCredentialCurrent(t.credential):
		return errTransferForbidden
	case served == nil:
		return errZoneNotServed
	case !served.GetSettings().Access.AllowsTransfer(t.exchange.client.Addr(), t.credential != nil):
		return errTransferForbidden
	case t.server.backend.SendsTransfers != nil && !t.server.backend.SendsTransfers(state):
		return errNoTransferServer
	case served.IsExpired:
		return catalog.ErrZoneExpired
	default:
		return transfer(served)
	}
}

func (t *transferStream) disconnect() {
	t.server.counters.closedConnections[closeSlowReader].Add(1)
	t.exchange.tcp.abort()
}

func (t *transferStream) addRecords(records []zone.Record) error {
	for index := range records {
		record := &records[index]
		if t.recordCount++; t.writer.Add(record, transferMessageSize) {
			continue
		}
		if !t.writer.IsEmpty() {
			if err := t.sendMessage(); err != nil {
				return err
			}
		}
		if !t.writer.Add(record, t.server.getSizeLimit(&t.exchange)) {
			return fmt.Errorf("%s record of %s has %d bytes and does not fit a signed message",
				dns.Type(record.Type), zone.FormatName(record.Name), len(record.Data))
		}
	}
	return nil
}

func (t *transferStream) startMessage(buffer []byte) {
	t.writer.Start(t.exchange.request.AppendResponseStart(buffer[:0], dns.RcodeSuccess), []byte(t.apex))
}

// finishMessage completes and signs the current message.
func (t *transferStream) finishMessage() []byte {
	message := t.writer.GetMessage()
	// Unlike other responses, these do not copy CD (RFC 5936, section 2.2.1).
	dnswire.SetFlags(message, dnswire.GetFlags(message)&^dnswire.FlagCheckingDisabled|dnswire.FlagAuthoritative)
	return t.server.finishResponse(&t.exchange, message, dnswire.OPT{}, time.Now())
}

// sendMessage waits until the client has room for another message, and yields to lookups.
func (t *transferStream) sendMessage() (err error) {
	connection, message := t.exchange.tcp, t.finishMessage()
	connection.enqueue(message, 0)
	connection.flush()
	t.startMessage(message)
	if t.server.backend.Overload.GetLevel(time.Now()) >= 1 && t.server.policy.IsOverloaded() {
		time.Sleep(overloadedTransferDelay)
	}
	t.server.connectionYielder.YieldIfDue()
	t.slot.WaitForClient(func() { err = connection.waitForOutputSpace() })
	return err
}

// allowSlowReading keeps the connection open while the client makes any steady progress. By default the
// kernel wakes a writer only when a third of its buffer, over a megabyte, has been sent.
func (c *tcpConnection) allowSlowReading() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.minWriteTimeout = transferWriteTimeout
	// This fails only if the connection is closed.
	_ = c.raw.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, 2*maxOutputBytes)
	})
}

// handleNotify passes on a NOTIFY (RFC 1996) that comes from the zone's primary or is signed with its key.
func (w *worker) handleNotify(e *exchange, mayRefresh bool) {
	served := w.server.findSecondary(&e.request)
	if served == nil || !isFromPrimary(e, served.Settings.Primary) {
		if !mayRefresh || !w.tryAfterRefresh(*e, func(e *exchange) { w.handleNotify(e, false) }) {
			w.reject(
				e,
				newFailure(dns.RcodeRefused, dns.ExtendedErrorCodeProhibited, "not a secondary of this zone and sender"),
				"unknown primary",
			)
		}
		return
	}
	w.server.backend.OnNotify(served.Name)
	w.buffer = e.request.AppendResponseStart(w.buffer[:0], dns.RcodeSuccess)
	dnswire.SetFlags(w.buffer, dnswire.GetFlags(w.buffer)|dnswire.FlagAuthoritative)
	if w.checkRateLimit(e, nil, dns.RcodeSuccess, e.getStartSize()) {
		w.buffer = w.server.finishResponse(e, w.buffer, dnswire.OPT{}, w.driver.GetTime())
		w.send(e, w.buffer, dns.RcodeSuccess)
	}
}

func isFromPrimary(e *exchange, primary *catalog.Primary) bool {
	return e.signer != nil && zone.FormatName(e.signer.GetRequest().KeyName) == primary.KeyName ||
		slices.ContainsFunc(primary.Addresses, func(address netip.AddrPort) bool { return address.Addr() == e.client.Addr().Unmap() })
}

// findSecondary returns the secondary zone that a NOTIFY names, or nil.
func (s *Server) findSecondary(request *dnswire.Request) *catalog.Zone {
	if request.Flags.Opcode() != dns.OpcodeNotify {
		return nil
	}
	served := s.backend.Cluster.Catalog.GetState().FindZone(catalog.Name(dnswire.AppendLower(nil, request.Name())))
	if served == nil || !served.IsSecondary() {
		return nil
	}
	return served
}
