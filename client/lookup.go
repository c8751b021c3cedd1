package client

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/dns/dnswire"
)

// maxAttempts bounds the queries of one lookup, and so the extra load during an outage.
const maxAttempts = 8

// Result is the answer to a lookup.
type Result struct {
	// Message is the response. Its Rcode is dns.RcodeSuccess or dns.RcodeNameError. A referral has
	// its NS records in Message.Ns. A record whose data package dns would alter is a *dns.RFC3597.
	Message *dns.Msg
	// Version is the version of the name. It is zero for NXDOMAIN.
	Version Version
	// Server is the front end that answered.
	Server netip.AddrPort
}

// StaleError is the response of a cell that is cut off, and so may lack acknowledged updates.
type StaleError struct {
	// Result is that response. Its Rcode can also be dns.RcodeRefused.
	Result Result
}

// Error implements error.
func (e *StaleError) Error() string { return "the answer is stale" }

// Lookup returns the records of one type, such as dns.TypeA, at name. The result is at least as
// new as every update acknowledged before the call. A response other than NOERROR and NXDOMAIN
// gives an error that wraps a *RcodeError. If no server is current, the error can wrap a *StaleError.
func (c *Client) Lookup(ctx context.Context, name string, recordType uint16) (Result, error) {
	if err := checkASCII(name); err != nil {
		return Result{}, err
	}
	var buffer [dnswire.MaxNameLength + 1]byte
	length, err := dns.PackDomainName(dns.Fqdn(name), buffer[:], 0, nil, false)
	if err != nil || length > dnswire.MaxNameLength || name == "" {
		return Result{}, fmt.Errorf("look up %q: not a valid domain name", name)
	}
	query := dnswire.AppendStart(make([]byte, 0, length+48), 0, 0, buffer[:length], recordType, dns.ClassINET)
	lookup := hedgedLookup{client: c, question: query[dnswire.HeaderSize:], replies: make(chan reply, maxAttempts)}
	// Go seeds this generator from the kernel, and its output cannot be predicted.
	cookie := binary.LittleEndian.AppendUint64(make([]byte, 0, dnswire.ClientCookieSize), rand.Uint64())
	lookup.query = dnswire.AppendOPT(query, &dnswire.OPT{UDPSize: udpSize, RequestsVersion: true, Cookie: cookie})
	lookup.cookie = lookup.query[len(lookup.query)-len(cookie):]
	c.lookupCount.Add(1)
	result, err := lookup.run(ctx)
	if err != nil {
		return Result{}, fmt.Errorf("look up %s %s: %w", name, dns.Type(recordType), err)
	}
	return result, nil
}

// hedgedLookup is the state of one call of Lookup.
type hedgedLookup struct {
	client *Client
	// question and cookie are parts of query.
	query, question, cookie []byte
	replies                 chan reply
	deadline                time.Time
	// used lists the front end of each attempt over the present protocol, in order.
	used         []*endpoint
	attemptCount int
	// exchanges lists the UDP attempts, which must be cancelled.
	exchanges []*exchange
	// pendingCount is the number of attempts without a reply.
	pendingCount int
	// streamCtx is set once a response was truncated. Later attempts use TCP and end with it.
	streamCtx    context.Context
	cancelStream context.CancelFunc
	lastErr      error
}

func (l *hedgedLookup) run(ctx context.Context) (Result, error) {
	now := time.Now()
	l.deadline = now.Add(l.client.config.LookupTimeout)
	timer := time.NewTimer(l.client.config.LookupTimeout)
	defer l.release(timer)
	l.client.maybeProbe(l.query, now, l.client.getHedgeDelay())
	l.startAttempt(ctx, l.client.selectEndpoint(nil), now)
	for {
		timer.Reset(l.getWaitTime(now))
		select {
		case <-ctx.Done():
			return Result{}, ctx.Err()
		case received := <-l.replies:
			now = time.Now()
			if result, isFinal, err := l.handleReply(ctx, received, now); isFinal {
				return result, err
			}
		case <-timer.C:
			if now = time.Now(); !now.Before(l.deadline) {
				return Result{}, errors.Join(context.DeadlineExceeded, l.lastErr)
			}
			if len(l.replies) == 0 {
				l.used[len(l.used)-1].addPenalty(1)
				l.maybeHedge(ctx, now)
			}
		}
	}
}

func (l *hedgedLookup) release(timer *time.Timer) {
	timer.Stop()
	for _, request := range l.exchanges {
		request.cancel()
	}
	if l.cancelStream != nil {
		l.cancelStream()
	}
}

// getWaitTime returns the hedge delay for three attempts, since two front ends of five may be
// attacked at once, and then quadruples it for each further one.
func (l *hedgedLookup) getWaitTime(now time.Time) time.Duration {
	if l.attemptCount >= maxAttempts {
		return l.deadline.Sub(now)
	}
	return min(l.client.getHedgeDelay()<<(2*max(l.attemptCount-3, 0)), l.deadline.Sub(now))
}

func (l *hedgedLookup) maybeHedge(ctx context.Context, now time.Time) {
	if l.attemptCount < maxAttempts {
		l.client.hedgeCount.Add(1)
		l.startAttempt(ctx, l.client.selectEndpoint(l.used), now)
	}
}

func (l *hedgedLookup) startAttempt(ctx context.Context, target *endpoint, now time.Time) {
	l.used = append(l.used, target)
	l.attemptCount++
	l.pendingCount++
	request := &exchange{endpoint: target, question: l.question, cookie: l.cookie, replies: l.replies, sentAt: now}
	if l.streamCtx != nil {
		go request.runUntilDone(l.streamCtx, target.tcp, append([]byte(nil), l.query...))
	} else if request.start(ctx, target.udp, l.query) {
		l.exchanges = append(l.exchanges, request)
	}
}

func (l *hedgedLookup) handleReply(ctx context.Context, received reply, now time.Time) (result Result, isFinal bool, err error) {
	l.pendingCount--
	source := received.exchange.endpoint
	if received.err == nil && dnswire.GetFlags(received.message)&dnswire.FlagTruncated != 0 {
		received.err = errors.New("response is truncated")
		if l.streamCtx == nil && l.attemptCount < maxAttempts {
			l.streamCtx, l.cancelStream = context.WithCancel(ctx)
			l.client.tcpRetryCount.Add(1)
			l.used = l.used[:0]
			l.startAttempt(ctx, source, now)
		}
		if l.pendingCount > 0 {
			return Result{}, false, nil
		}
	}
	if result, err = parseResult(received); err == nil {
		l.recordSuccess(received.exchange, now)
		return result, true, nil
	}
	// A stale answer is worth more to the caller than a later failure.
	if _, hasStaleAnswer := errors.AsType[*StaleError](l.lastErr); !hasStaleAnswer || isDefinite(err) {
		l.lastErr = fmt.Errorf("server %s: %w", source.address, err)
	}
	if isDefinite(err) || l.client.isClosed.Load() {
		return Result{}, true, l.lastErr
	}
	source.addPenalty(1)
	// A failure is hedged at once, but only to front ends that this lookup has not asked over this protocol.
	if len(l.used) < len(l.client.endpoints) {
		l.maybeHedge(ctx, now)
	}
	return Result{}, l.pendingCount == 0, l.lastErr
}

func (l *hedgedLookup) recordSuccess(request *exchange, now time.Time) {
	if l.streamCtx != nil {
		return
	}
	request.endpoint.addPenalty(-1)
	l.client.roundTrip.addSample(now.Sub(request.sentAt), maxHedgeDelay)
}

func parseResult(received reply) (Result, error) {
	if received.err != nil {
		return Result{}, received.err
	}
	message, err := unpackResponse(received.message)
	if err != nil {
		return Result{}, fmt.Errorf("malformed response: %w", err)
	}
	result := Result{Message: message, Server: received.exchange.endpoint.address}
	if option, ok := findOption(result.Message, dnswire.OptionVersion).(*dns.EDNS0_LOCAL); ok {
		result.Version, _ = dnswire.ParseVersion(option.Data)
	}
	switch {
	case isStale(message):
		return Result{}, &StaleError{Result: result}
	case !isAnswer(message.Rcode):
		return Result{}, newRcodeError(message)
	}
	return result, nil
}

func isStale(message *dns.Msg) bool {
	option, ok := findOption(message, dns.EDNS0EDE).(*dns.EDNS0_EDE)
	return ok && (option.InfoCode == dns.ExtendedErrorCodeStaleAnswer || option.InfoCode == dns.ExtendedErrorCodeStaleNXDOMAINAnswer)
}

// isDefinite reports whether err is a refusal that another front end would repeat.
func isDefinite(err error) bool {
	failure, ok := errors.AsType[*RcodeError](err)
	return ok && failure.Rcode != dns.RcodeServerFailure
}

func isAnswer(rcode int) bool { return rcode == dns.RcodeSuccess || rcode == dns.RcodeNameError }

// start sends query, or delivers the failure as the reply. If it returns true, the caller must cancel.
func (e *exchange) start(ctx context.Context, transport *transport, query []byte) bool {
	connected, err := transport.getSocket(ctx, e.sentAt)
	if err == nil {
		err = connected.register(e)
	}
	if err != nil {
		e.replies <- reply{exchange: e, err: err}
		return false
	}
	if err := e.send(ctx, query); err != nil {
		e.cancel()
		return false // Only a stream waits, and its ctx ends with the lookup.
	}
	return true
}

func (e *exchange) runUntilDone(ctx context.Context, transport *transport, query []byte) {
	if e.start(ctx, transport, query) {
		context.AfterFunc(ctx, e.cancel)
	}
}

// maybeProbe sends a copy of query to an avoided front end, and lowers its penalty if it answers
// within timeout. No lookup waits for a probe.
func (c *Client) maybeProbe(query []byte, now time.Time, timeout time.Duration) {
	target := c.endpoints[rand.IntN(len(c.endpoints))]
	if len(c.endpoints) == 1 || !target.claimProbe(now) {
		return
	}
	c.probeCount.Add(1)
	query = append([]byte(nil), query...)
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), timeout)
		defer cancel()
		replies := make(chan reply, 1)
		request := &exchange{endpoint: target, replies: replies, sentAt: now}
		request.runUntilDone(ctx, target.udp, query)
		delta := int32(1)
		select {
		case received := <-replies:
			if _, err := parseResult(received); err == nil || isDefinite(err) {
				delta = -1
			}
		case <-ctx.Done():
		}
		target.addPenalty(delta)
	}()
}
