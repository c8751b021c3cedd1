package forward

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/base/metrics"
	"github.com/stripedns/stripedns/internal/base/timeutil"
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/dnswire"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvclient"
)

const (
	reconnectDelay = 250 * time.Millisecond
	// linkPollInterval separates the attempts of an update that finds no link.
	linkPollInterval = 10 * time.Millisecond
	// maxCopies outlasts the failure of two domains, and two servers that only stall.
	maxCopies = kv.GroupSize
)

type callFunc func(ctx context.Context, server kv.ServerID, update Update) (timedResponse, error)

// Client forwards the requests of one cell server or gateway. It is safe for concurrent use, and is a metrics.Source.
type Client struct {
	self     kv.ServerID
	getState func() *catalog.State
	routes   *kvclient.Routes
	call     callFunc
	// firstUse, unless nil, delays the links until it has a value.
	firstUse chan struct{}
	// links is indexed by failure domain. An element is nil while no server of the domain is known to answer.
	links [kv.GroupSize]atomic.Pointer[link]

	updateCount, copyCount, failureCount atomic.Uint64
}

// NewClient returns the Client of cell server self. The caller must call Run.
func NewClient(self kv.ServerID, routes *kvclient.Routes, getState func() *catalog.State) *Client {
	return &Client{self: self, getState: getState, routes: routes, call: func(ctx context.Context, server kv.ServerID, update Update) (timedResponse, error) {
		return kvclient.Call(ctx, routes, server, forwardMethod, update)
	}}
}

// NewGatewayClient returns a Client that offers only OpenSession. Few gateways ever need it, so it has no links before that call.
// The caller must call Run.
func NewGatewayClient(routes *kvclient.Routes, getState func() *catalog.State) *Client {
	ping := func(ctx context.Context, server kv.ServerID, _ Update) (timedResponse, error) {
		return kvclient.Call(ctx, routes, server, pingMethod, struct{}{})
	}
	return &Client{getState: getState, routes: routes, call: ping, firstUse: make(chan struct{}, 1)}
}

// Run maintains the links until ctx is done.
func (c *Client) Run(ctx context.Context) {
	if c.firstUse != nil {
		select {
		case <-ctx.Done():
		case <-c.firstUse:
		}
	}
	var domains sync.WaitGroup
	for domain := range kv.Slot(kv.GroupSize) {
		domains.Go(func() {
			// Consecutive cell servers start at different servers of the domain.
			for index := int(c.self); ctx.Err() == nil; index++ {
				c.maintainLink(ctx, domain, c.chooseServer(domain, index))
				_ = timeutil.Sleep(ctx, reconnectDelay)
			}
		})
	}
	domains.Wait()
}

func (c *Client) chooseServer(domain kv.Slot, index int) kv.ServerID {
	var servers []kv.ServerID
	for _, server := range c.getState().Servers {
		if server.Domain == domain {
			servers = append(servers, server.ID)
		}
	}
	return servers[index%len(servers)] // The catalog keeps a server in each domain.
}

// maintainLink offers server to the updates for as long as it answers.
func (c *Client) maintainLink(ctx context.Context, domain kv.Slot, server kv.ServerID) {
	l := newLink(server, c.call)
	defer l.fail()
	defer c.links[domain].Store(nil)
	// The first probe includes a handshake, or the rest of the server's pause, so a second one measures the round trip.
	if !l.probe(ctx) {
		return
	}
	for l.probe(ctx) {
		if c.links[domain].Store(l); !l.waitUntilProbeIsDue(ctx) {
			return
		}
	}
}

// outcome is the result of one copy of an update.
type outcome struct {
	// number counts the copies from 1.
	number   int
	response Response
	err      error
}

func (c *Client) sendCopy(ctx context.Context, l *link, number int, update Update, outcomes chan<- outcome) {
	startedAt := time.Now()
	update.ArrivedAt = l.convertTime(update.ArrivedAt)
	response, err := l.send(ctx, update)
	latency := time.Since(startedAt)
	if err == nil && !response.IsFinal {
		// A rejection needs no commit, so a server that rejects everything would otherwise be the fastest.
		latency = max(latency, latencyLifetime)
	}
	l.recordLatency(latency)
	outcomes <- outcome{number, response, err}
}

// mayHaveStarted reports whether the server may have executed a call that has ended with err.
func mayHaveStarted(err error) bool { return !errors.Is(err, kv.ErrOverloaded) }

// isServerFailure reports whether the response is SERVFAIL, the only one that leaves the outcome open.
func (r *Response) isServerFailure() bool {
	return len(r.Message) >= dnswire.HeaderSize && dnswire.GetFlags(r.Message).Rcode() == dns.RcodeServerFailure
}

// copyLedger decides the outcome of an update from those of its copies.
type copyLedger struct {
	// unknownCount counts the copies that have ended, and may have been applied.
	sentCount, pendingCount, unknownCount int
	// final holds for every copy. last is the response to the last copy, and failure any SERVFAIL.
	final, last, failure *Response
}

// mayBeApplied reports whether any copy may have been applied, or may yet be.
func (l *copyLedger) mayBeApplied() bool { return l.pendingCount+l.unknownCount > 0 }

func (l *copyLedger) recordOutcome(result outcome) {
	switch l.pendingCount--; {
	case result.err != nil:
		if mayHaveStarted(result.err) {
			l.unknownCount++
		}
		return
	case result.response.IsFinal:
		l.final = &result.response
	case result.response.isServerFailure():
		l.failure, l.unknownCount = &result.response, l.unknownCount+1
	}
	if result.number == l.sentCount {
		l.last = &result.response
	}
}

// getResponse returns nil if no response is true of all copies. A rejection says that nothing has changed, but knows only its own copy.
func (l *copyLedger) getResponse() *Response {
	if l.mayBeApplied() {
		return cmp.Or(l.final, l.failure)
	}
	return cmp.Or(l.final, l.last)
}

// Forward returns the response of the core. ctx must have a deadline. After an error the outcome is unknown.
func (c *Client) Forward(ctx context.Context, update Update) (Response, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sequence, outcomes := c.updateCount.Add(1), make(chan outcome, maxCopies)
	// newest carries the last copy.
	var newest *link
	var copies copyLedger
	for update.Nonce = rand.Uint64(); ctx.Err() == nil && copies.final == nil; {
		var retry <-chan time.Time
		var silent <-chan struct{}
		var period *responsivePeriod
		if newest != nil {
			// A server that has answered again keeps the update. So does every server after a stall of this process.
			period = newest.period.Load()
		}
		switch {
		case copies.last != nil || copies.sentCount == maxCopies:
		case period != nil && !period.hasEnded() && !c.isOutranked(newest):
			silent = period.ended
		default:
			l := c.chooseLink(sequence, period.getEnd())
			if l == nil {
				retry = time.After(linkPollInterval)
				break
			}
			if update.HasEarlierCopy = copies.mayBeApplied(); copies.sentCount > 0 {
				c.copyCount.Add(1)
			}
			newest, copies.sentCount, copies.pendingCount = l, copies.sentCount+1, copies.pendingCount+1
			l.addPending()
			go c.sendCopy(ctx, l, copies.sentCount, update, outcomes)
			continue
		}
		if copies.pendingCount == 0 && retry == nil {
			break
		}
		select {
		case <-ctx.Done():
		case <-retry:
		case <-silent:
		case result := <-outcomes:
			copies.recordOutcome(result)
		}
	}
	if response := copies.getResponse(); response != nil {
		return *response, nil
	}
	c.failureCount.Add(1)
	return Response{}, fmt.Errorf("no conclusive response from the core to %d copies of the update: %w", copies.sentCount, kv.ErrUnknownOutcome)
}

// WriteMetrics implements metrics.Source.
func (c *Client) WriteMetrics(out metrics.Writer) {
	linkCount := 0
	for domain := range c.links {
		if c.links[domain].Load() != nil {
			linkCount++
		}
	}
	rankCounts := map[linkRank]int{}
	for _, candidate := range c.listCandidates(nil, 0) {
		rankCounts[candidate.rank]++
	}
	out.WriteGauges("cell_core_links_avoided", "Linked servers of the core that get requests only if no other answers.", "reason",
		map[string]int{"clock": rankCounts[rankWrongClock], "quorum": rankCounts[rankNoQuorum]})
	out.WriteGauge("cell_core_links", "Failure domains of the core in which a server accepts this cell server's updates.", float64(linkCount))
	out.WriteCounter("cell_forwarded_updates_total", "DNS updates that this cell server has passed on to the core.", c.updateCount.Load())
	out.WriteCounter("cell_forwarded_copies_total", "Further copies of those, sent after a server of the core had fallen silent or lost its quorum.", c.copyCount.Load())
	out.WriteCounter("cell_forward_failures_total", "Forwarded updates that got no conclusive response from the core.", c.failureCount.Load())
}
