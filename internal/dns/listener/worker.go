package listener

import (
	"encoding/binary"
	"errors"
	"net/netip"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/base/sched"
	"github.com/stripedns/stripedns/internal/base/xdp"
	"github.com/stripedns/stripedns/internal/catalog/access"
	"github.com/stripedns/stripedns/internal/dns/admission"
	"github.com/stripedns/stripedns/internal/dns/dnswire"
	"github.com/stripedns/stripedns/internal/dns/query"
	"github.com/stripedns/stripedns/internal/dns/querystats"
	"github.com/stripedns/stripedns/internal/kv"
)

// worker handles requests in batches. Every field but counters, yielder and streamTurn is guarded by the lock of driver.
type worker struct {
	server     *Server
	driver     *query.Driver[exchange]
	gate       *admission.Gate
	zoneCounts zoneCounts
	counters   workerCounters
	// dropSampler takes the samples of the kernel filter, which are far fewer than the queries of sampler.
	sampler, dropSampler *querystats.Sampler
	sample               querystats.Sample
	yielder              *sched.Yielder
	// streamTurn is held by the one TCP connection that competes with the UDP sockets for the worker.
	streamTurn chan struct{}
	sampledAt  time.Time
	// isSamplingScheduled says that a timer will call handleSamplingTimeout.
	isSamplingScheduled bool
	// admit is admitLookup, bound once because a method value allocates. It reads admitting and sets verdict.
	admit     func(query.Target) bool
	admitting *exchange
	verdict   admission.Verdict

	// signerAddresses holds the clients whose updates a cell has forwarded without verifying them, and the core has found authentic.
	signerAddresses map[netip.Addr]bool

	// current is the request being dispatched, and buffer holds a response being built.
	current   exchange
	buffer    []byte
	lowerName []byte
	// udpListeners, xdpSockets and unflushed have responses that the next Flush sends.
	udpListeners []*udpListener
	xdpSockets   []*xdp.Socket
	unflushed    []*tcpConnection
}

func newWorker(server *Server) (*worker, error) {
	w := &worker{
		server: server, gate: server.policy.NewGate(), streamTurn: make(chan struct{}, 1),
		sampler: server.queryStats.NewSampler(), dropSampler: server.queryStats.NewSampler(),
	}
	w.admit = w.admitLookup
	var err error
	if w.yielder, err = sched.New(); err != nil {
		return nil, err
	}
	cluster := server.backend.Cluster
	cluster.DriverCount = server.config.UDPWorkers
	if w.driver, err = query.NewDriver(cluster, w); err != nil {
		return nil, errors.Join(err, w.yielder.Close())
	}
	return w, nil
}

// handleMessage dispatches a message whose origin is in w.current. It returns false if the
// message is not a request, and so gets no response.
func (w *worker) handleMessage(message []byte) bool {
	e := &w.current
	e.signer, e.expireSeconds = nil, 0
	err := e.request.Parse(message)
	e.accounting = accounting{isQuery: e.request.Flags.Opcode() == dns.OpcodeQuery, hasName: err == nil}
	if e.request.EDNS.RequestsNSID {
		e.nsid = *w.server.nsid.Load()
	}
	e.isProven = e.isProven || err == nil && len(e.request.Cookie()) == cookieSize && w.server.isValidCookie(e, w.driver.GetTime())
	e.isSampled = err == nil && w.server.backend.Tap.DrawSample() && e.request.Flags.Opcode() == dns.OpcodeQuery
	if e.isSampled {
		w.tapMessage(e, message, false)
	}
	switch {
	case err != nil && errors.Is(err, dnswire.ErrNotRequest):
		w.counters.drops[dropNotRequest].Add(1)
		return false
	case err != nil && !isImplemented(e.request.Flags.Opcode()):
		w.fail(e, failure{rcode: dns.RcodeNotImplemented})
	case err != nil:
		w.fail(e, failure{rcode: dns.RcodeFormatError})
	case !w.screenQuery(e):
	case e.request.TSIGOffset != 0:
		w.handleSigned(e, message, true)
	default:
		w.dispatch(e, message, nil)
	}
	return true
}

func isImplemented(opcode int) bool {
	return opcode == dns.OpcodeQuery || opcode == dns.OpcodeUpdate || opcode == dns.OpcodeNotify
}

// dispatch handles a well-formed request. credential is the key that signed it, if any.
func (w *worker) dispatch(e *exchange, message []byte, credential *access.Credential) {
	switch request := &e.request; {
	case request.EDNS.Version != 0:
		w.fail(e, failure{rcode: dns.RcodeBadVers})
	case !isImplemented(request.Flags.Opcode()):
		w.fail(e, failure{rcode: dns.RcodeNotImplemented})
	case request.Flags.Opcode() == dns.OpcodeUpdate:
		w.handleUpdate(e, message, credential)
	case request.Flags.Opcode() == dns.OpcodeNotify:
		w.handleNotify(e, true)
	case len(request.Name()) == 0:
		w.answerCookieQuery(e)
	case isIdentityQuery(request):
		w.answerIdentityQuery(e)
	case request.Class != dns.ClassINET && request.Class != dns.ClassANY:
		w.fail(e, newFailure(dns.RcodeRefused, dns.ExtendedErrorCodeNotSupported, "only class IN is served"))
	case request.Type == dns.TypeOPT || request.Type == dns.TypeTSIG:
		w.fail(e, failure{rcode: dns.RcodeFormatError})
	case request.Type == dns.TypeTKEY || request.Type == dns.TypeMAILA || request.Type == dns.TypeMAILB:
		w.fail(e, failure{rcode: dns.RcodeNotImplemented})
	case (request.Type == dns.TypeAXFR || request.Type == dns.TypeIXFR) && w.server.backend.Forwarder != nil:
		w.fail(e, failureTransferInCell)
	case request.Type == dns.TypeAXFR || request.Type == dns.TypeIXFR:
		w.handleTransfer(e, message, credential, true)
	case request.Type == dns.TypeSOA:
		w.startSOALookup(e)
	default:
		w.startLookup(e, request.Type)
	}
}

// answerCookieQuery answers a query without a question (RFC 7873, section 5.4).
func (w *worker) answerCookieQuery(e *exchange) {
	rcode, cookie := dns.RcodeSuccess, e.request.Cookie()
	if len(cookie) > dnswire.ClientCookieSize && !w.server.isValidCookie(e, w.driver.GetTime()) {
		rcode = dns.RcodeBadCookie
	}
	w.fail(e, failure{rcode: rcode})
}

func (w *worker) startLookup(e *exchange, recordType uint16) {
	w.buffer = e.request.AppendResponseStart(w.buffer[:0], dns.RcodeSuccess)
	setQuestionType(w.buffer, &e.request, recordType)
	question := query.Question{Start: w.buffer, SizeLimit: w.server.getAnswerSizeLimit(e), IsDNSSECOK: e.request.EDNS.DNSSECOK}
	if w.admitting = e; !w.driver.Start(question, e, w.admit) {
		w.refuseLookup(e)
	}
}

func setQuestionType(message []byte, request *dnswire.Request, recordType uint16) {
	binary.BigEndian.PutUint16(message[dnswire.HeaderSize+len(request.Name()):], recordType)
}

// Respond implements query.Sink.
func (w *worker) Respond(e *exchange, answer *query.Answer, err error) {
	now := w.driver.GetTime()
	latency := time.Duration(now.UnixNano() - e.receivedAt)
	if err != nil && errors.Is(err, kv.ErrOverloaded) {
		w.counters.shedCount.Add(1)
	} else {
		w.counters.latency.record(latency)
	}
	if err != nil {
		w.sampler.CountOutcome(e.client.Addr(), e.isNewcomer, querystats.Failed, 1)
		w.sendFailure(e, describeError(err))
		return
	}
	w.gate.RecordAnswer(answer.Key, e.ticket, answer.Exists, answer.ReadBytes+len(answer.Message))
	rcode := dnswire.GetFlags(answer.Message).Rcode()
	if rcode == dns.RcodeNameError {
		w.getZoneTraffic(answer.Key.Zone()).nameErrorCount++
	}
	if rcode == dns.RcodeRefused {
		w.countAnswer(e, rcode, true)
		code := dns.ExtendedErrorCodeNotAuthoritative
		if staleness := w.describeStaleness(answer, rcode); staleness != nil {
			code = staleness.Code
		}
		w.sendFailure(e, newFailure(rcode, code, "not authoritative"))
		return
	}
	isAdmitted := w.checkRateLimit(e, answer.Source, rcode, len(answer.Message))
	if w.countAnswer(e, rcode, isAdmitted); !isAdmitted {
		return
	}
	setQuestionType(answer.Message, &e.request, e.request.Type) // IXFR over UDP was looked up as SOA.
	answer.Message = w.server.finishResponse(e, answer.Message, dnswire.OPT{Version: answer.Version, Error: w.describeStaleness(answer, rcode)}, now)
	w.send(e, answer.Message, rcode)
}

// fail ends a request that has caused no lookup.
func (w *worker) fail(e *exchange, outcome failure) {
	if e.forwarded != nil || w.admitInvalid(e) {
		w.sendFailure(e, outcome)
	}
}

func (w *worker) sendFailure(e *exchange, outcome failure) {
	if w.checkRateLimit(e, nil, outcome.rcode, e.getStartSize()+len(outcome.reason.Text)) {
		w.buffer = w.server.buildFailure(w.buffer, e, outcome, w.driver.GetTime())
		w.send(e, w.buffer, outcome.rcode)
	}
}

// send queues the only response of an exchange for the next Flush.
func (w *worker) send(e *exchange, message []byte, rcode int) {
	w.counters.responses[rcode].Add(1)
	e.accounting.hasExtendedRcode = rcode >= dns.RcodeBadVers
	w.enqueue(e, message)
}

// enqueue ends an exchange with message, or without a response if that is nil.
func (w *worker) enqueue(e *exchange, message []byte) {
	w.countOutcome(e, message)
	if e.isSampled && message != nil {
		w.tapMessage(e, message, true)
	}
	switch {
	case e.forwarded != nil:
		e.respondToCell(message, false)
	case e.tcp != nil:
		e.tcp.enqueue(message, 1)
		if !e.tcp.isUnflushed {
			e.tcp.isUnflushed = true
			w.unflushed = append(w.unflushed, e.tcp)
		}
	case message == nil:
	case e.neighbor != nil && e.neighbor.Send(message, netip.AddrPortFrom(e.local, e.udp.conn.LocalAddress().Port()), e.remote):
	case e.udp.admitResponse(e.remote.Addr()):
		e.udp.queue.add(message, e.remote, e.local)
	}
}

// Flush implements query.Sink.
func (w *worker) Flush() {
	for _, listener := range w.udpListeners {
		listener.queue.flush()
	}
	for _, socket := range w.xdpSockets {
		socket.Flush()
	}
	for _, connection := range w.unflushed {
		connection.isUnflushed = false
		connection.flush()
	}
	clear(w.unflushed)
	w.unflushed = w.unflushed[:0]
}
