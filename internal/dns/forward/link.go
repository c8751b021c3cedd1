package forward

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// While updates wait, a link is probed after a silence of twice its latency, within these bounds. Most updates then need no probe.
	minSilence, maxSilence = 100 * time.Millisecond, 300 * time.Millisecond
	idleProbeInterval      = 10 * time.Second
	// recoveryProbeInterval applies to a server without a quorum, which gets no updates that would show its recovery.
	recoveryProbeInterval = time.Second
	// A link is silent once its probe has taken silenceSlack more than twice its roundTrip, and fails at failureSlack more.
	silenceSlack, failureSlack = 100 * time.Millisecond, time.Second
	// connectTimeout covers a TLS handshake between distant sites.
	connectTimeout = 3 * time.Second
	// maxReadingDuration bounds the error of a clockReading.
	maxReadingDuration = time.Second
	// A link's latency is a geometric mean over about latencySmoothing updates, on which the few that wait for a lock have little effect.
	// It expires after latencyLifetime without an update, so that a server that was slow is tried again.
	latencySmoothing = 16
	latencyLifetime  = 2 * time.Second
	// latencyExponent makes the shares of busy links fall with the fourth power of their latency, which is mostly the same commit.
	// A server that takes twice as long as the others gets a sixteenth of their updates.
	latencyExponent = 3
)

// link is the use of one server, from a successful probe to the first failure.
type link struct {
	server kv.ServerID
	call   callFunc
	// called and probeRequests wake the goroutine that probes, which alone uses roundTrip and lastProbeDuration.
	called, probeRequests chan struct{}
	// roundTrip is the duration of the shorter of the last two probes, so it follows a change of route, but not a single pause.
	roundTrip, lastProbeDuration time.Duration
	pendingCount                 atomic.Int64
	// busySince is the last time at which pendingCount left 0.
	busySince   atomic.Pointer[time.Time]
	lastReading atomic.Pointer[clockReading]
	latency     atomic.Pointer[latencyEstimate]
	// isSlow and lacksQuorum are those of the last timedResponse.
	isSlow, lacksQuorum atomic.Bool

	// mutex orders the changes of period with the closing of failed, after which no period starts.
	mutex  sync.Mutex
	failed chan struct{}
	period atomic.Pointer[responsivePeriod]
}

// responsivePeriod lasts until its link falls silent or fails.
type responsivePeriod struct {
	ended chan struct{}
	// endedAt is valid once ended is closed.
	endedAt time.Time
}

func (p *responsivePeriod) hasEnded() bool { return isClosed(p.ended) }

// getEnd returns endedAt, or the zero time for a period that is nil or has not ended.
func (p *responsivePeriod) getEnd() time.Time {
	if p == nil || !p.hasEnded() {
		return time.Time{}
	}
	return p.endedAt
}

func isClosed(channel chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

func signal(channel chan struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

func newLink(server kv.ServerID, call callFunc) *link {
	l := &link{
		server: server, call: call, roundTrip: connectTimeout, lastProbeDuration: connectTimeout,
		called: make(chan struct{}, 1), probeRequests: make(chan struct{}, 1), failed: make(chan struct{}),
	}
	l.period.Store(&responsivePeriod{ended: make(chan struct{})})
	return l
}

func (l *link) setResponsive(isResponsive bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch period := l.period.Load(); {
	case !isResponsive && !period.hasEnded():
		period.endedAt = time.Now()
		close(period.ended)
	case isResponsive && period.hasEnded() && !isClosed(l.failed):
		l.period.Store(&responsivePeriod{ended: make(chan struct{})})
	}
}

func (l *link) fail() {
	l.mutex.Lock()
	if !isClosed(l.failed) {
		close(l.failed)
	}
	l.mutex.Unlock()
	l.setResponsive(false)
}

// probe reports whether the server answers. The link is silent for as long as that answer is overdue.
func (l *link) probe(ctx context.Context) (hasAnswered bool) {
	startedAt := time.Now()
	ctx, cancel := context.WithTimeout(ctx, min(failureSlack+2*l.roundTrip, connectTimeout))
	defer cancel()
	fellSilent := make(chan struct{})
	timer := time.AfterFunc(silenceSlack+2*l.roundTrip, func() {
		l.setResponsive(false)
		close(fellSilent)
	})
	response, err := l.call(ctx, l.server, Update{})
	if !timer.Stop() {
		<-fellSilent
	}
	if err != nil {
		return false
	}
	l.lastReading.Store(&clockReading{response.SentAt, time.Now()})
	l.recordHealth(response)
	duration := time.Since(startedAt)
	l.roundTrip, l.lastProbeDuration = min(l.lastProbeDuration, duration), duration
	l.setResponsive(true)
	// This probe serves the requests that were made meanwhile.
	select {
	case <-l.probeRequests:
	default:
	}
	return true
}

// recordHealth starts a new period when the server loses its quorum, which wakes the updates that wait for it.
func (l *link) recordHealth(response timedResponse) {
	l.isSlow.Store(response.IsSlow)
	if !l.lacksQuorum.Swap(response.LacksQuorum) && response.LacksQuorum {
		signal(l.called)
		l.setResponsive(false)
		l.setResponsive(true)
	}
}

// send makes a call that addPending has counted, and records what its result shows about the server.
func (l *link) send(ctx context.Context, update Update) (Response, error) {
	startedAt := time.Now()
	response, err := l.call(ctx, l.server, update)
	l.pendingCount.Add(-1)
	if err != nil {
		if ctx.Err() == nil {
			l.fail()
		}
		return Response{}, err
	}
	if now := time.Now(); now.Sub(startedAt) < maxReadingDuration {
		l.lastReading.Store(&clockReading{response.SentAt, now})
	}
	l.recordHealth(response)
	return response.Response, nil
}

// waitUntilProbeIsDue returns false if the link fails or ctx ends first.
func (l *link) waitUntilProbeIsDue(ctx context.Context) bool {
	for {
		interval, called := idleProbeInterval, l.called
		if l.pendingCount.Load() > 0 {
			interval, called = l.getSilenceLimit(), nil
		} else if l.lacksQuorum.Load() {
			interval = recoveryProbeInterval
		}
		// The silence counts from the last response, or from the first update after an idle time.
		dueAt := l.lastReading.Load().receivedAt
		if busySince := l.busySince.Load(); called == nil && busySince.After(dueAt) {
			dueAt = *busySince
		}
		delay := time.Until(dueAt.Add(interval))
		if delay <= 0 {
			return !isClosed(l.failed)
		}
		select {
		case <-ctx.Done():
			return false
		case <-l.failed:
			return false
		case <-l.probeRequests:
			return true
		case <-called:
		case <-time.After(delay):
		}
	}
}

func (l *link) getSilenceLimit() time.Duration {
	latency := l.latency.Load()
	if latency == nil {
		return minSilence
	}
	return min(max(time.Duration(2*math.Exp(latency.logSeconds)*float64(time.Second)), minSilence), maxSilence)
}

// addPending counts an update that is about to be sent.
func (l *link) addPending() {
	if l.pendingCount.Load() == 0 {
		now := time.Now()
		l.busySince.Store(&now)
	}
	if l.pendingCount.Add(1) == 1 {
		signal(l.called)
	}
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

// getCost is lowest for an idle link without a recent latency, and highest for one whose pending updates have not ended for that long,
// or whose server reports itself as slow.
func (l *link) getCost() float64 {
	pendingCount, latency := float64(l.pendingCount.Load()), l.latency.Load()
	switch stalledCost := math.Pow(latencyLifetime.Seconds(), latencyExponent); {
	case l.isSlow.Load():
		return (pendingCount + 1) * stalledCost
	case latency == nil || time.Since(latency.measuredAt) >= latencyLifetime:
		return pendingCount * stalledCost
	default:
		return (pendingCount + 1) * math.Exp(latencyExponent*latency.logSeconds)
	}
}

// clockReading says that the server's clock showed at least serverTime at the local instant receivedAt.
type clockReading struct {
	serverTime int64
	receivedAt time.Time
}

// estimateServerTime returns the earliest possible time on the server's clock at the local instant.
func (r *clockReading) estimateServerTime(instant time.Time) int64 {
	return r.serverTime + int64(instant.Sub(r.receivedAt))
}

// convertTime returns the earliest possible time on the server's clock for a time on this process's clock, both in Unix nanoseconds.
func (l *link) convertTime(localTime int64) int64 {
	now := time.Now()
	return localTime + l.lastReading.Load().estimateServerTime(now) - now.UnixNano()
}
