// Package tap sends a sample of the DNS queries and their responses to a dnstap collector.
//
// A worker only copies a sampled message into a bounded queue. One goroutine encodes and writes it,
// so a slow or absent collector costs samples and never delays a query.
package tap

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	dnstap "github.com/dnstap/golang-dnstap"
	framestream "github.com/farsightsec/golang-framestream"

	"github.com/stripedns/stripedns/internal/base/metrics"
	"github.com/stripedns/stripedns/internal/base/tcp"
	"github.com/stripedns/stripedns/internal/base/timeutil"
)

// DefaultSampleInterval costs under 1% of the lookup rate.
const DefaultSampleInterval = 1000

const (
	// queueLength bounds the messages that wait. At capacity a new one is dropped.
	queueLength = 4096
	// flushInterval lets the messages of that time share one wake-up and one write.
	flushInterval = 20 * time.Millisecond
	ioTimeout     = 2 * time.Second
	retryInterval = time.Second
)

// Options configures a Tap.
type Options struct {
	// Network is "unix" or "tcp". An empty Address turns the log off.
	Network, Address string
	// SampleInterval is the mean number of queries for each one that is logged.
	SampleInterval int
	Identity       string
	Logger         *slog.Logger
}

// Event is one query or response.
type Event struct {
	Message           []byte
	IsResponse, IsTCP bool
	Client, Server    netip.AddrPort
	// QueryTime is the arrival of the query, and ResponseTime is set only for a response.
	QueryTime, ResponseTime time.Time
}

// Tap is safe for concurrent use.
type Tap struct {
	options atomic.Pointer[Options]
	// changed tells Run of another collector.
	changed              chan struct{}
	queue                chan Event
	sentCount, lostCount atomic.Uint64
}

// New returns a tap. The caller must call Run.
func New(options Options) *Tap {
	t := &Tap{queue: make(chan Event, queueLength), changed: make(chan struct{}, 1)}
	t.options.Store(&options)
	return t
}

// SetOptions applies options while the tap runs.
func (t *Tap) SetOptions(options Options) {
	if t.options.Swap(&options).Address != options.Address {
		select {
		case t.changed <- struct{}{}:
		default:
		}
	}
}

// DrawSample reports whether to log the next query. A nil Tap logs none.
func (t *Tap) DrawSample() bool {
	if t == nil {
		return false
	}
	options := t.options.Load()
	return options.Address != "" && rand.IntN(options.SampleInterval) == 0
}

// Add queues a copy of event. It does not block.
func (t *Tap) Add(event Event) {
	event.Message = slices.Clone(event.Message)
	select {
	case t.queue <- event:
	default:
		t.lostCount.Add(1)
	}
}

// Run connects to the collector, and again after each failure, until ctx is done.
func (t *Tap) Run(ctx context.Context) {
	// Only the first of a series of failures is logged.
	for loggedAtCount := ^uint64(0); ctx.Err() == nil; {
		var retry <-chan time.Time
		if options := t.options.Load(); options.Address != "" {
			err := t.writeEvents(ctx, options)
			if t.options.Load().Address != options.Address {
				loggedAtCount = ^uint64(0)
				continue
			}
			if err != nil && ctx.Err() == nil && loggedAtCount != t.sentCount.Load() {
				loggedAtCount = t.sentCount.Load()
				options.Logger.Warn("the dnstap collector is unavailable", "address", options.Address, "error", err)
			}
			retry = time.After(retryInterval)
		}
		select {
		case <-retry:
		case <-t.changed:
		case <-ctx.Done():
		}
	}
}

// writeEvents uses the frame writer directly, because dnstap.NewSocketWriter neither reconnects nor stops.
func (t *Tap) writeEvents(ctx context.Context, options *Options) error {
	conn, err := tcp.NewDialer(ioTimeout).DialContext(ctx, options.Network, options.Address)
	if err != nil {
		return err
	}
	defer conn.Close()
	writer, err := framestream.NewWriter(conn, &framestream.WriterOptions{
		ContentTypes: [][]byte{dnstap.FSContentType}, Bidirectional: true, Timeout: ioTimeout,
	})
	if err != nil {
		return err
	}
	for encoder := dnstap.NewEncoder(writer); ; {
		var first Event
		select {
		case first = <-t.queue:
		case <-t.changed:
			if t.options.Load().Address != options.Address {
				return writer.Close()
			}
			continue
		case <-ctx.Done():
			return writer.Close()
		}
		_ = timeutil.Sleep(ctx, flushInterval) // The batch is still written at shutdown.
		count := 1 + len(t.queue)
		err := errors.Join(conn.SetWriteDeadline(time.Now().Add(ioTimeout)), encoder.Encode(t.convert(first)))
		for range count - 1 {
			err = cmp.Or(err, encoder.Encode(t.convert(<-t.queue)))
		}
		if err := cmp.Or(err, writer.Flush()); err != nil {
			t.lostCount.Add(uint64(count))
			return err
		}
		t.sentCount.Add(uint64(count))
	}
}

func (t *Tap) convert(event Event) *dnstap.Dnstap {
	message := &dnstap.Message{
		Type:         dnstap.Message_AUTH_QUERY.Enum(),
		SocketFamily: dnstap.SocketFamily_INET6.Enum(), SocketProtocol: dnstap.SocketProtocol_UDP.Enum(),
		QueryAddress: event.Client.Addr().AsSlice(), QueryPort: new(uint32(event.Client.Port())),
		QueryTimeSec: new(uint64(event.QueryTime.Unix())), QueryTimeNsec: new(uint32(event.QueryTime.Nanosecond())),
	}
	if event.Client.Addr().Is4() {
		message.SocketFamily = dnstap.SocketFamily_INET.Enum()
	}
	// One family describes both addresses, and a load balancer can change it.
	if event.Client.Addr().Is4() == event.Server.Addr().Is4() {
		message.ResponseAddress, message.ResponsePort = event.Server.Addr().AsSlice(), new(uint32(event.Server.Port()))
	}
	if event.IsTCP {
		message.SocketProtocol = dnstap.SocketProtocol_TCP.Enum()
	}
	if event.IsResponse {
		message.Type, message.ResponseMessage = dnstap.Message_AUTH_RESPONSE.Enum(), event.Message
		message.ResponseTimeSec = new(uint64(event.ResponseTime.Unix()))
		message.ResponseTimeNsec = new(uint32(event.ResponseTime.Nanosecond()))
	} else {
		message.QueryMessage = event.Message
	}
	return &dnstap.Dnstap{Type: dnstap.Dnstap_MESSAGE.Enum(), Identity: []byte(t.options.Load().Identity), Message: message}
}

// WriteMetrics implements metrics.Source.
func (t *Tap) WriteMetrics(out metrics.Writer) {
	out.WriteCounter("dnstap_sent_total", "Messages written to the dnstap collector.", t.sentCount.Load())
	out.WriteCounter("dnstap_lost_total", "Sampled messages that a slow or absent collector did not get.", t.lostCount.Load())
}
