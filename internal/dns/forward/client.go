package forward

import (
	"context"
	"errors"
	"fmt"
	"math"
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
	// A link is probed after silenceInterval without a response while updates wait, and otherwise every idleProbeInterval.
	silenceInterval   = 100 * time.Millisecond
	idleProbeInterval = 10 * time.Second
	// connectTimeout covers a TLS handshake between distant sites. A later probe gets probeSlack and twice the shortest round trip.
	connectTimeout = 3 * time.Second
	probeSlack     = 400 * time.Millisecond
	reconnectDelay = 250 * time.Millisecond
	// linkPollInterval separates the attempts of an update that finds no link.
	linkPollInterval = 20 * time.Millisecond
	// maxReadingDuration bounds the error of a clockReading.
	maxReadingDuration = time.Second
	// A link's latency is a geometric mean over about latencySmoothing updates, on which the few that wait for a lock have little effect.
	// It expires after latencyLifetime without an update, so that a server that was slow is tried again.
	latencySmoothing = 16
	latencyLifetime  = 2 * time.Second
	// latencyExponent makes the shares of busy links fall with the fourth power of their latency, which is mostly the same commit.
	// A server that takes twice as long as the others gets a sixteenth of their updates.
	latencyExponent = 3
	// maxCopies outlasts the failure of two domains.
	maxCopies = kv.ParityFragments + 1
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

// link is the use of one server, from a successful probe to the first failure.
type link struct {
	server kv.ServerID
	// failed is closed by fail.
	failed chan struct{}
	fail   func()
	// called wakes the goroutine that probes.
	called       chan struct{}
	pendingCount atomic.Int64
	lastReading  atomic.Pointer[clockReading]
	latency      atomic.Pointer[latencyEstimate]
}

type latencyEstimate struct {
	// logSeconds is the mean logarithm.
	logSeconds float64
	measuredAt time.Time
}

// recordLatency may lose one of two concurrent samples.
func (l *link) recordLatency(duration time.Duration) {
	next := &latencyEstimate{math.Log(max(duration, time.Microsecond).Seconds()), time.Now()}
	if previous := l.latency.Load(); previous != nil && next.measuredAt.Sub(previous.measuredAt) < latencyLifetime {
		next.logSeconds = previous.logSeconds + (next.logSeconds-previous.logSeconds)/latencySmoothing
	}
	l.latency.Store(next)
}

// getCost is lowest for an idle link without a recent latency, and highest for one whose pending updates have not ended for that long.
func (l *link) getCost() float64 {
	pendingCount, latency := float64(l.pendingCount.Load()), l.latency.Load()
	if latency == nil || time.Since(latency.measuredAt) >= latencyLifetime {
		return pendingCount * math.Pow(latencyLifetime.Seconds(), latencyExponent)
	}
	return (pendingCount + 1) * math.Exp(latencyExponent*latency.logSeconds)
}

// clockReading says that the server's clock showed at least serverTime at the local instant receivedAt.
type clockReading struct {
	serverTime int64
	receivedAt time.Time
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
	l := &link{server: server, failed: make(chan struct{}), called: make(chan struct{}, 1)}
	l.fail = sync.OnceFunc(func() { close(l.failed) })
	defer l.fail()
	defer c.links[domain].Store(nil)
	roundTrip := connectTimeout
	probe := func() (hasAnswered bool) {
		startedAt := time.Now()
		ctx, cancel := context.WithTimeout(ctx, min(probeSlack+2*roundTrip, connectTimeout))
		defer cancel()
		response, err := c.call(ctx, server, Update{})
		if err == nil {
			l.lastReading.Store(&clockReading{response.SentAt, time.Now()})
			roundTrip = min(roundTrip, time.Since(startedAt))
		}
		return err == nil
	}
	// The first probe includes a handshake, or the rest of the server's pause, so a second one measures the round trip.
	if !probe() {
		return
	}
	for probe() {
		if c.links[domain].Store(l); !l.waitUntilProbeIsDue(ctx) {
			return
		}
	}
}

// waitUntilProbeIsDue returns false if the link fails or ctx ends first.
func (l *link) waitUntilProbeIsDue(ctx context.Context) bool {
	for {
		interval, called := idleProbeInterval, l.called
		if l.pendingCount.Load() > 0 {
			interval, called = silenceInterval, nil
		}
		select {
		case <-ctx.Done():
			return false
		case <-l.failed:
			return false
		case <-called:
		case <-time.After(interval):
			if silence := time.Since(l.lastReading.Load().receivedAt); silence >= idleProbeInterval || silence >= interval && l.pendingCount.Load() > 0 {
				return true
			}
		}
	}
}

// chooseLink returns the link with the lowest cost, or nil if there is none.
func (c *Client) chooseLink(firstIndex uint64) (chosen *link) {
	lowestCost := math.Inf(1)
	for offset := range uint64(kv.GroupSize) {
		l := c.links[(firstIndex+offset)%kv.GroupSize].Load()
		if l == nil || l.hasFailed() {
			continue
		}
		if cost := l.getCost(); cost < lowestCost {
			chosen, lowestCost = l, cost
		}
	}
	return chosen
}

func (l *link) hasFailed() bool {
	select {
	case <-l.failed:
		return true
	default:
		return false
	}
}

// outcome is the result of one copy of an update.
type outcome struct {
	// link is the one that carried the copy.
	link     *link
	response Response
	err      error
}

func (c *Client) sendCopy(ctx context.Context, l *link, update Update, outcomes chan<- outcome) {
	select {
	case l.called <- struct{}{}:
	default:
	}
	startedAt, reading := time.Now(), l.lastReading.Load()
	update.ArrivedAt += reading.serverTime + int64(startedAt.Sub(reading.receivedAt)) - startedAt.UnixNano()
	response, err := c.call(ctx, l.server, update)
	l.pendingCount.Add(-1)
	now := time.Now()
	if l.recordLatency(now.Sub(startedAt)); err == nil && now.Sub(startedAt) < maxReadingDuration {
		l.lastReading.Store(&clockReading{response.SentAt, now})
	}
	outcomes <- outcome{l, response.Response, err}
}

// Forward returns the response of the core. ctx must have a deadline. After an error the outcome is unknown.
func (c *Client) Forward(ctx context.Context, update Update) (Response, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sequence, outcomes := c.updateCount.Add(1), make(chan outcome, maxCopies)
	// newest carries the last copy. Once that is sent, an earlier one decides only if it was applied.
	var newest *link
	var unapplied *Response
	sentCount, pendingCount, unknownCount := 0, 0, 0
	for ctx.Err() == nil {
		var retry <-chan time.Time
		var failed <-chan struct{}
		switch {
		case unapplied != nil || sentCount == maxCopies:
		case newest != nil && !newest.hasFailed():
			failed = newest.failed
		default:
			l := c.chooseLink(sequence)
			if l == nil {
				retry = time.After(linkPollInterval)
				break
			}
			if update.HasEarlierCopy = pendingCount+unknownCount > 0; sentCount > 0 {
				c.copyCount.Add(1)
			}
			newest, failed, sentCount, pendingCount = l, l.failed, sentCount+1, pendingCount+1
			l.pendingCount.Add(1)
			go c.sendCopy(ctx, l, update, outcomes)
		}
		if pendingCount == 0 && retry == nil {
			break
		}
		select {
		case <-ctx.Done():
		case <-retry:
		case <-failed:
		case result := <-outcomes:
			if result.err != nil && ctx.Err() == nil {
				result.link.fail()
			}
			switch pendingCount--; {
			case result.err == nil && result.response.IsApplied:
				return result.response, nil
			case result.err == nil && result.link == newest:
				unapplied = &result.response
			case result.err != nil && !errors.Is(result.err, kv.ErrOverloaded):
				unknownCount++
			}
		}
	}
	if unapplied != nil {
		return *unapplied, nil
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
	out.WriteCounter("cell_forwarded_copies_total", "Further copies of those, sent after a server of the core had failed.", c.copyCount.Load())
	out.WriteCounter("cell_forward_failures_total", "Forwarded updates that got no response from the core.", c.failureCount.Load())
}
