package forward

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stripedns/stripedns/internal/base/metrics"
	"github.com/stripedns/stripedns/internal/base/timeutil"
	"github.com/stripedns/stripedns/internal/catalog"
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

// Client forwards the updates of one cell server. It is safe for concurrent use, and is a metrics.Source.
type Client struct {
	self     kv.ServerID
	getState func() *catalog.State
	call     callFunc
	// links is indexed by failure domain. An element is nil while no server of the domain is known to answer.
	links [kv.GroupSize]atomic.Pointer[link]

	updateCount, copyCount, failureCount atomic.Uint64
}

// NewClient returns the Client of cell server self. The caller must call Run.
func NewClient(self kv.ServerID, routes *kvclient.Routes, getState func() *catalog.State) *Client {
	return &Client{self: self, getState: getState, call: func(ctx context.Context, server kv.ServerID, update Update) (timedResponse, error) {
		return kvclient.Call(ctx, routes, server, forwardMethod, update)
	}}
}

// Run maintains the links until ctx is done.
func (c *Client) Run(ctx context.Context) {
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

// chooseLink returns the link with the lowest cost, or nil. It leaves out the silent ones, and those that have not answered since answeredSince.
func (c *Client) chooseLink(firstIndex uint64, answeredSince time.Time) (chosen *link) {
	lowestCost := math.Inf(1)
	for offset := range uint64(kv.GroupSize) {
		l := c.links[(firstIndex+offset)%kv.GroupSize].Load()
		if l == nil || l.period.Load().hasEnded() {
			continue
		}
		if l.lastReading.Load().receivedAt.Before(answeredSince) {
			signal(l.probeRequests)
		} else if cost := l.getCost(); cost < lowestCost {
			chosen, lowestCost = l, cost
		}
	}
	return chosen
}

// outcome is the result of one copy of an update.
type outcome struct {
	// number counts the copies from 1.
	number   int
	response Response
	err      error
}

func (c *Client) sendCopy(ctx context.Context, l *link, number int, update Update, outcomes chan<- outcome) {
	startedAt, reading := time.Now(), l.lastReading.Load()
	update.ArrivedAt += reading.serverTime + int64(startedAt.Sub(reading.receivedAt)) - startedAt.UnixNano()
	response, err := c.call(ctx, l.server, update)
	l.pendingCount.Add(-1)
	now := time.Now()
	if l.recordLatency(now.Sub(startedAt)); err == nil && now.Sub(startedAt) < maxReadingDuration {
		l.lastReading.Store(&clockReading{response.SentAt, now})
	}
	if err == nil {
		l.isSlow.Store(response.IsSlow)
	} else if ctx.Err() == nil {
		l.fail()
	}
	outcomes <- outcome{number, response.Response, err}
}

// Forward returns the response of the core. ctx must have a deadline. After an error the outcome is unknown.
func (c *Client) Forward(ctx context.Context, update Update) (Response, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sequence, outcomes := c.updateCount.Add(1), make(chan outcome, maxCopies)
	// newest carries the last copy. Once that is sent, an earlier one decides only with a final response.
	var newest *link
	var provisional *Response
	sentCount, pendingCount, unknownCount := 0, 0, 0
	for update.Nonce = rand.Uint64(); ctx.Err() == nil; {
		var retry <-chan time.Time
		var silent <-chan struct{}
		var period *responsivePeriod
		if newest != nil {
			// A server that has answered again keeps the update. So does every server after a stall of this process.
			period = newest.period.Load()
		}
		switch {
		case provisional != nil || sentCount == maxCopies:
		case period != nil && !period.hasEnded():
			silent = period.ended
		default:
			l := c.chooseLink(sequence, period.getEnd())
			if l == nil {
				retry = time.After(linkPollInterval)
				break
			}
			if update.HasEarlierCopy = pendingCount+unknownCount > 0; sentCount > 0 {
				c.copyCount.Add(1)
			}
			newest, sentCount, pendingCount = l, sentCount+1, pendingCount+1
			l.addPending()
			go c.sendCopy(ctx, l, sentCount, update, outcomes)
			continue
		}
		if pendingCount == 0 && retry == nil {
			break
		}
		select {
		case <-ctx.Done():
		case <-retry:
		case <-silent:
		case result := <-outcomes:
			switch pendingCount--; {
			case result.err == nil && result.response.IsFinal:
				return result.response, nil
			case result.err == nil && result.number == sentCount:
				provisional = &result.response
			case result.err != nil && !errors.Is(result.err, kv.ErrOverloaded):
				unknownCount++
			}
		}
	}
	if provisional != nil {
		return *provisional, nil
	}
	c.failureCount.Add(1)
	return Response{}, fmt.Errorf("no response from the core to %d copies of the update: %w", sentCount, kv.ErrUnknownOutcome)
}

// WriteMetrics implements metrics.Source.
func (c *Client) WriteMetrics(out metrics.Writer) {
	linkCount := 0
	for domain := range c.links {
		if c.links[domain].Load() != nil {
			linkCount++
		}
	}
	out.WriteGauge("cell_core_links", "Failure domains of the core in which a server accepts this cell server's updates.", float64(linkCount))
	out.WriteCounter("cell_forwarded_updates_total", "DNS updates that this cell server has passed on to the core.", c.updateCount.Load())
	out.WriteCounter("cell_forwarded_copies_total", "Further copies of those, sent after a server of the core had fallen silent.", c.copyCount.Load())
	out.WriteCounter("cell_forward_failures_total", "Forwarded updates that got no response from the core.", c.failureCount.Load())
}
