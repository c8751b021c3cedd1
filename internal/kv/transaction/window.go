package transaction

import (
	"container/list"
	"context"
	"sync"
	"time"

	"github.com/stripedns/stripedns/internal/base/ratelimit"
)

const (
	// MaxLargeCost bounds the keys and kibibytes of a process's running large transactions. It is a small part of what a
	// cluster completes within AbandonTimeout, so that they end before anyone aborts them.
	MaxLargeCost = 4096
	// An update is slow if its rounds of writes take on average over slowFactor times the base duration, within these bounds.
	// minSlowDuration bounds the sum of its rounds, so that the queues of a transaction are no longer than those of a single write.
	// Without congestion a round takes one round trip, or up to three with a remote leader that must fetch fragments.
	slowFactor      = 4
	minSlowDuration = 400 * time.Millisecond
	maxSlowDuration = 3 * time.Second
	// cellAllowance extends those bounds for each round in a cluster with cells. A write then waits for the slowest cell, whose delay
	// varies widely and does not depend on the window.
	cellAllowance = 300 * time.Millisecond
	// minGroupSize and initialGroupSize bound divideWindow.
	minGroupSize, initialGroupSize = 8, 32
	// A slow update takes windowDecrease from the size. Any other adds up to maxWindowIncrease, and less the nearer it is
	// to being slow. One fast update thus outweighs several that wait for an unavailable shard.
	maxWindowIncrease, windowDecrease = 2, 0.5
)

// The initial windows count sums of costs.
var (
	transactionLimits      = ratelimit.Window{MinSize: 8, Size: 64, MaxSize: 2048}
	singleWriteLimits      = ratelimit.Window{MinSize: 128, Size: 512, MaxSize: 4096}
	largeTransactionLimits = ratelimit.Window{MinSize: MaxLargeCost, Size: MaxLargeCost, MaxSize: MaxLargeCost}
)

// divideWindow returns the part of l for one of groupCount groups. One group may get all updates, so MaxSize stays.
func divideWindow(l ratelimit.Window, groupCount int) ratelimit.Window {
	l.MinSize, l.Size = max(l.MinSize/float64(groupCount), minGroupSize), max(l.Size/float64(groupCount), initialGroupSize)
	return l
}

// window is a congestion window. No constant suits every cluster: if more updates run than it
// completes within their deadline, all of them cost writes and time out.
type window struct {
	// group is nil unless this is groupAdmission.small.
	group *groupAdmission
	// allowance is cellAllowance or 0.
	allowance time.Duration
	// mutex guards the fields below.
	mutex sync.Mutex
	ratelimit.Window
	runningCost int
	// baseDuration is the duration of a round without congestion. It is the shortest one since an update was slow
	// although few others were running, which shows that the cause is distance or the disks.
	baseDuration time.Duration
	// waiters holds a *windowWaiter for each waiting update.
	waiters list.List
}

type windowWaiter struct {
	cost    int
	granted chan permit
}

func newWindow(limits ratelimit.Window) *window {
	return &window{Window: limits, baseDuration: maxSlowDuration / slowFactor}
}

// permit is the right of one update to run. The methods of the zero value do nothing.
type permit struct {
	window     *window
	cost       int
	admittedAt time.Time
	// isUncongested says that the running cost was at most MinSize at its admission.
	isUncongested bool
	// writeDuration is the sum over roundCount rounds of writes.
	writeDuration time.Duration
	roundCount    int
}

// acquire returns the zero permit if the update has waited too long. Otherwise the caller must call release.
func (w *window) acquire(ctx context.Context, cost int, meanRound time.Duration) permit {
	w.mutex.Lock()
	cost = min(cost, int(w.MinSize))
	if w.waiters.Len() == 0 && w.runningCost+cost <= int(w.Size) {
		defer w.mutex.Unlock()
		return w.issuePermit(cost)
	}
	waiter := &windowWaiter{cost: cost, granted: make(chan permit, 1)}
	element := w.waiters.PushBack(waiter)
	w.mutex.Unlock()
	ctx, cancel := newQueueContext(ctx, meanRound)
	defer cancel()
	select {
	case granted := <-waiter.granted:
		return granted
	case <-ctx.Done():
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(waiter.granted) > 0 {
		return <-waiter.granted
	}
	w.waiters.Remove(element)
	w.admitWaiters()
	return permit{}
}

func (w *window) issuePermit(cost int) permit {
	w.runningCost += cost
	return permit{window: w, cost: cost, admittedAt: time.Now(), isUncongested: w.runningCost <= int(w.MinSize)}
}

func (w *window) admitWaiters() {
	for w.waiters.Len() > 0 {
		waiter := w.waiters.Front().Value.(*windowWaiter) //nolint:forcetypeassert // The list holds nothing else.
		if w.runningCost+waiter.cost > int(w.Size) {
			return
		}
		w.waiters.Remove(w.waiters.Front())
		waiter.granted <- w.issuePermit(waiter.cost)
	}
}

// recordRound notes a round of writes that has just ended.
func (p *permit) recordRound(startedAt time.Time) {
	p.writeDuration += time.Since(startedAt)
	p.roundCount++
}

// recordResponse adapts the window. isDecided says that the update's outcome is known. Only then does its mean round
// count instead of its whole duration, which depends on how many rounds its kind of update needs.
func (p *permit) recordResponse(isDecided bool) {
	w := p.window
	if w == nil || isDecided && p.roundCount == 0 {
		return
	}
	duration, minDuration := time.Since(p.admittedAt), minSlowDuration
	if isDecided {
		duration, minDuration = p.writeDuration/time.Duration(p.roundCount), minSlowDuration/time.Duration(p.roundCount)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	slowDuration := min(max(slowFactor*w.baseDuration, minDuration), w.baseDuration+maxSlowDuration/slowFactor, maxSlowDuration) + w.allowance
	switch isSlow := duration > slowDuration; {
	case isSlow && isDecided && p.isUncongested:
		w.baseDuration = duration
	case isSlow:
		w.Resize(-windowDecrease)
	case isDecided:
		w.baseDuration = min(w.baseDuration, duration)
		if w.IsUsed(float64(w.runningCost)) {
			w.Resize(maxWindowIncrease * (1 - duration.Seconds()/slowDuration.Seconds()))
		}
	}
	w.admitWaiters()
}

// release returns the permit, and makes p the zero value.
func (p *permit) release() {
	if w := p.window; w != nil {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.runningCost -= p.cost
		w.admitWaiters()
		*p = permit{}
	}
}
