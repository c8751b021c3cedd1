// Package readserver is the member's side of quorum reads: it answers requests from a server's tables.
//
// It owns no socket. Each read loop of a server (package readclient) passes the requests that it receives to
// a Worker, which decides whether to serve them (admission.go) and returns the responses. A request whose
// data does not fit a datagram arrives by RPC instead.
package readserver

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/stripedns/stripedns/internal/base/metrics"
	"github.com/stripedns/stripedns/internal/base/overload"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/quorumread"
	"github.com/stripedns/stripedns/internal/kv/ramtable"
	"github.com/stripedns/stripedns/internal/kv/readwire"
	"github.com/stripedns/stripedns/internal/peer/pki"
	"github.com/stripedns/stripedns/internal/peer/transport"
)

const (
	// maxAmplification bounds the data in the responses to a datagram, beyond one full payload, as a
	// multiple of its size. That is about 1 KiB per read, so that the responses to a full window fit
	// the requester's socket buffer. The rest is fetched over the stream, which has flow control.
	maxAmplification = 48
	// MaxSmallDataSize is the data, in bytes, that the response to any one request may carry within that bound.
	MaxSmallDataSize = maxAmplification * kv.KeySize
)

// Responder holds what the workers of one server share. It is a metrics.Source.
type Responder struct {
	tables *ramtable.Tables
	// Overload, if set before NewWorker, gets the standing queueing delay of the peer port.
	Overload       *overload.Meter
	requestCounts  [quorumread.OperationCount]atomic.Uint64
	shedCount      atomic.Uint64
	malformedCount atomic.Uint64
	// queueDelay is the latest mean queue delay of a worker, measured at queueDelayAt (Unix nanoseconds).
	queueDelay, queueDelayAt atomic.Int64
	allowsCatalogDatagram    func(version kv.Index) bool
	// The fields below are set by AcceptCellWriteBacks.
	peer        *transport.Peer
	listMembers func(kv.ShardID) []transport.Target
	copySlots   chan struct{}
}

// NewResponder returns a responder for tables.
func NewResponder(tables *ramtable.Tables) *Responder { return &Responder{tables: tables} }

// Register makes peer answer the requests that are too large for a datagram.
func (r *Responder) Register(peer *transport.Peer) {
	transport.Handle(peer, readwire.StreamMethod, r.serveStream)
}

func (r *Responder) serveStream(ctx context.Context, payload []byte) ([]byte, error) {
	var request quorumread.Request
	if items := readwire.MakeDecoder(payload); !items.ReadRequest(&request) {
		r.malformedCount.Add(1)
		return nil, readwire.ErrMalformed
	}
	r.requestCounts[request.Operation].Add(1)
	var response quorumread.Response
	switch role := transport.GetCaller(ctx).Role; {
	case role == pki.RoleCell && isRestrictedForCells(&request):
		r.serveCellStream(ctx, &request, &response)
	case role != pki.RoleServer && role != pki.RoleAdmin && isCatalogWriteBack(&request):
		r.serveGatewayWriteBack(ctx, &request, &response)
	default:
		quorumread.Serve(r.tables, &request, &response)
	}
	items := readwire.Encoder{Version: readwire.GetVersion(payload)}
	items.AppendResponse(&response)
	return items.GetPayload(), nil
}

// GetQueueDelay returns the mean time that requests recently waited in the peer port; 0 when idle.
func (r *Responder) GetQueueDelay() time.Duration {
	if time.Now().UnixNano()-r.queueDelayAt.Load() > int64(4*admissionInterval) {
		return 0
	}
	return time.Duration(r.queueDelay.Load())
}

// WriteMetrics implements metrics.Source.
func (r *Responder) WriteMetrics(out metrics.Writer) {
	out.WriteCounters("member_requests_total", "Requests served for other processes.", "operation", map[string]uint64{
		"read":       r.requestCounts[quorumread.OperationRead].Load(),
		"write_back": r.requestCounts[quorumread.OperationWriteBack].Load(),
		"lookup":     r.requestCounts[quorumread.OperationRelay].Load(),
		"combine":    r.requestCounts[quorumread.OperationCombine].Load(),
		"probe":      r.requestCounts[quorumread.OperationProbe].Load(),
	})
	out.WriteCounter("member_shed_datagrams_total", "Request datagrams shed for their age or their sender's share.", r.shedCount.Load())
	out.WriteCounter("member_malformed_requests_total", "Authenticated request payloads that could not be decoded.",
		r.malformedCount.Load())
	out.WriteGauge("member_queue_delay_seconds", "Recent mean wait of requests in the peer port.", r.GetQueueDelay().Seconds())
}

// Requester is the sender of a datagram.
type Requester interface {
	// Respond queues response, which it may modify.
	Respond(response *quorumread.Response)
	// StartRelay starts the quorum read that request asks for, and responds later. It returns false if it cannot.
	StartRelay(request *quorumread.Request) bool
}

// Worker serves the datagrams of one socket. It is not safe for concurrent use.
type Worker struct {
	// ServesCell says that the next payload is from a cell, and that this server is in the core.
	ServesCell bool

	responder *Responder
	admission admission
	requests  [quorumread.PrefetchBatchSize]quorumread.Request
	response  quorumread.Response
	// dataBudget is the data that responses to the current datagram may still carry.
	dataBudget int
	counts     [quorumread.OperationCount]uint64
}

// NewWorker returns a worker for one socket.
func (r *Responder) NewWorker() *Worker { return &Worker{responder: r} }

// Admit reports whether to serve a datagram of size bytes, which has waited for age because the server is busy.
func (w *Worker) Admit(now time.Time, requester uint64, size int, age time.Duration) bool {
	isNewInterval := w.admission.advance(now)
	if isNewInterval {
		w.responder.Overload.Record(w.admission.standingAge, now)
		w.responder.queueDelay.Store(int64(w.admission.meanAge))
		w.responder.queueDelayAt.Store(now.UnixNano())
	}
	isAdmitted := w.admission.admit(requester, size, age)
	if !isAdmitted {
		w.responder.shedCount.Add(1)
	}
	return isAdmitted
}

// Serve passes one response or relayed read per request of payload to requester, and returns their number.
func (w *Worker) Serve(payload []byte, payloadLimit int, requester Requester) (requestCount int) {
	requests := readwire.MakeDecoder(payload)
	w.dataBudget = payloadLimit + maxAmplification*len(payload)
	for requests.HasMore() {
		batch := readwire.ReadBatch(w.requests[:], requests.ReadRequest)
		quorumread.Prefetch(w.responder.tables, batch)
		for i := range batch {
			w.serveRequest(&batch[i], readwire.GetMaxDataSize(payloadLimit), requester)
		}
		requestCount += len(batch)
	}
	if requests.Err() != nil {
		w.responder.malformedCount.Add(1)
	}
	return requestCount
}

func (w *Worker) serveRequest(request *quorumread.Request, maxDataSize int, requester Requester) {
	w.counts[request.Operation]++
	switch {
	case w.ServesCell && isRestrictedForCells(request):
		if !w.responder.serveCell(request, &w.response) {
			return
		}
	case isCatalogRequest(request):
		w.responder.serveCatalogDatagram(request, &w.response)
	case request.Operation.IsRelayed() && requester.StartRelay(request):
		return
	default:
		quorumread.Serve(w.responder.tables, request, &w.response)
	}
	// Small responses always pass, so that large ones do not displace them to the stream.
	quorumread.FitResponse(request, &w.response, min(max(w.dataBudget, MaxSmallDataSize), maxDataSize))
	requester.Respond(&w.response)
	w.dataBudget -= len(w.response.Data)
}

// PublishCounts adds the requests since the last call to the Responder's counters.
func (w *Worker) PublishCounts() {
	for operation, count := range w.counts {
		if count != 0 {
			w.responder.requestCounts[operation].Add(count)
		}
	}
	clear(w.counts[:])
}
