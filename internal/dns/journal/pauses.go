package journal

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// minPauseTimeout is how long an entry waits for the arbiter, if the last pause was short.
	minPauseTimeout = 50 * time.Millisecond
	// Each pause costs a log entry in every shard, so pauseIntervalPerShard allows about 2,000 such entries a second.
	pauseIntervalPerShard = 500 * time.Microsecond
	minPauseInterval      = 200 * time.Millisecond
	maxPauseInterval      = 2 * time.Second
	// The loss of a leader fails a pause, so the interval doubles only with each failure in a row beyond toleratedFailureCount.
	// That bounds the share of the time in which writes wait for an arbiter that does not answer.
	toleratedFailureCount = 2
	maxIntervalDoublings  = 4
	// arbiterSlack is by how much the arbiter may answer later than a typical leader commits, before another server replaces it.
	arbiterSlack = 10 * time.Millisecond
	// idlePauseCount pauses follow the last reading that needed one, in case the zone is busy again.
	idlePauseCount = 4
	// maxResumeCalls bounds the concurrent calls of one resumption. The reply of one shard is useful before those of the others.
	maxResumeCalls = 256
)

// PauseOptions configures the pauses of an Orderer.
type PauseOptions struct {
	// Now spaces the pauses, and so affects only liveness.
	Now func() time.Time
	// OnPause, unless nil, is called after each pause.
	OnPause func(hasSucceeded bool)
	// OnResumption, unless nil, receives the time that the slowest shard took for the log entry that ends a pause.
	OnResumption func(duration time.Duration)
	// StartTask, unless nil, runs a task that may outlast the call of ReadEvents. The pauses then form a series. It ends soon after a
	// call that needs none, and otherwise SeriesLength pauses after the last call.
	StartTask    func(task func(context.Context))
	SeriesLength int
}

// pauser pauses the shards, and passes the replies of their leaders to tails.
type pauser struct {
	PauseOptions
	tails tails

	// The running series owns these fields. The last pause began at pausedAt, and the last leader answered after pauseDuration.
	pausedAt      time.Time
	pauseDuration time.Duration
	arbiter       kv.Arbiter
	// arbiterShard is led by the server of arbiter. That took arbiterDuration to end the last period.
	arbiterShard    kv.ShardID
	arbiterDuration time.Duration

	// mutex guards the fields below.
	mutex sync.Mutex
	// remainingCount is the number of pauses that the series has yet to begin, and runningCount that of the unfinished ones.
	remainingCount, runningCount int
	isSeriesRunning              bool
	// failureCount counts the failed pauses since the last success. Each makes the next pause try another arbiter.
	failureCount    int
	needsNewArbiter bool
	// fastShard, unless 0, is the next arbiterShard.
	fastShard kv.ShardID
	// timeoutMargin is added to the next timeout. It grows with each failed pause, and shrinks with each other.
	timeoutMargin time.Duration
	// writeDuration is that of the median resumption of the last successful pause.
	writeDuration time.Duration
	// abridgedZones is the Data of each resumption.
	abridgedZones []byte
}

// requestPauses starts or extends the series. Without StartTask, it makes one pause if that is due.
func (p *pauser) requestPauses(ctx context.Context, journals Journals) {
	if p.StartTask == nil && p.getPauseDelay(&journals) > 0 {
		return
	}
	p.mutex.Lock()
	wasRunning := p.isSeriesRunning
	p.remainingCount, p.isSeriesRunning, p.abridgedZones = max(p.SeriesLength, 1), true, encodeAbridgedZones(journals.AbridgedZones)
	p.mutex.Unlock()
	if !wasRunning {
		p.runTask(ctx, func(ctx context.Context) { p.runSeries(ctx, &journals) })
	}
}

func (p *pauser) runTask(ctx context.Context, task func(context.Context)) {
	if p.StartTask == nil {
		task(ctx)
	} else {
		p.StartTask(task)
	}
}

// reset ends the series, and discards the results of every pause that has begun.
func (p *pauser) reset() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.remainingCount = 0
	p.tails.reset()
}

// shortenSeries follows a reading that has needed no pause.
func (p *pauser) shortenSeries() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.remainingCount = min(p.remainingCount, idlePauseCount)
}

// isDelivering reports whether further tails are expected soon.
func (p *pauser) isDelivering() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.remainingCount+p.runningCount > 0 && p.failureCount <= toleratedFailureCount
}

func (p *pauser) runSeries(ctx context.Context, journals *Journals) {
	for {
		beganAt, isBegun := p.tryBeginPause(ctx)
		if !isBegun {
			return
		}
		if delay := p.getPauseDelay(journals); delay > 0 {
			_ = journals.Store.Sleep(ctx, delay) // The pause fails too if ctx has ended.
		}
		resumptions := p.pauseShards(ctx, journals)
		arbiterDuration := p.arbiterDuration
		resume := func(ctx context.Context) {
			p.finishPause(p.resumeShards(ctx, journals, resumptions, beganAt, arbiterDuration))
		}
		// A leader of kv.Format3 has one pause at a time.
		if journals.Format >= kv.Format4 && len(resumptions) == journals.ShardCount {
			p.runTask(ctx, resume)
		} else {
			resume(ctx)
		}
	}
}

// tryBeginPause ends the series if it returns false.
func (p *pauser) tryBeginPause(ctx context.Context) (beganAt moment, isBegun bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.remainingCount == 0 || ctx.Err() != nil {
		p.remainingCount, p.isSeriesRunning = 0, false
		return moment{}, false
	}
	p.remainingCount, p.runningCount = p.remainingCount-1, p.runningCount+1
	return p.tails.getMoment(), true
}

func (p *pauser) finishPause(hasSucceeded bool) {
	if p.OnPause != nil {
		p.OnPause(hasSucceeded)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.runningCount--; hasSucceeded {
		p.failureCount, p.timeoutMargin = 0, p.timeoutMargin-p.timeoutMargin/8
	} else {
		p.failureCount, p.needsNewArbiter = p.failureCount+1, true
		p.timeoutMargin = min(2*p.timeoutMargin+minPauseTimeout, kv.MaxPauseTimeout)
	}
}

func getPauseInterval(shardCount int) time.Duration {
	return max(pauseIntervalPerShard*time.Duration(shardCount), minPauseInterval)
}

// getReleaseTimeout returns twice the usual time from the acknowledgement of a commit until the tails have its releases.
func (p *pauser) getReleaseTimeout(shardCount int) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return 2 * (getPauseInterval(shardCount) + p.writeDuration)
}

// getPauseDelay returns the time until the next pause is due.
func (p *pauser) getPauseDelay(journals *Journals) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	interval := min(getPauseInterval(journals.ShardCount)<<min(max(p.failureCount-toleratedFailureCount, 0), maxIntervalDoublings), maxPauseInterval)
	return interval - p.Now().Sub(p.pausedAt).Abs()
}

// advanceArbiter reports whether it has ended the period of p.arbiter. Either way, p.arbiter then has the next period, or is zero.
func (p *pauser) advanceArbiter(ctx context.Context, journals *Journals) bool {
	startedAt := p.Now()
	p.arbiterShard = max(p.arbiterShard, 1)
	result := journals.Store.Write(ctx, kv.Write{Kind: kv.WriteAdvanceArbiter, Shard: p.arbiterShard, ExpectedVersion: p.arbiter.Token})[0]
	p.arbiter, p.arbiterDuration = kv.ParseArbiter(&result), p.Now().Sub(startedAt)
	return result.Outcome != kv.VersionMismatch && result.Err == nil
}

// pauseShards pauses every shard, ends the period of the arbiter, and returns a kv.WriteResume for each leader that has answered.
func (p *pauser) pauseShards(ctx context.Context, journals *Journals) (resumptions []kv.Write) {
	p.pausedAt = p.Now()
	p.mutex.Lock()
	if p.needsNewArbiter {
		p.arbiterShard = cmp.Or(p.fastShard, kv.ShardID(int(p.arbiterShard)%journals.ShardCount+1))
		p.arbiter, p.needsNewArbiter, p.fastShard = kv.Arbiter{}, false, 0
	}
	margin, abridgedZones := p.timeoutMargin, p.abridgedZones
	p.mutex.Unlock()
	if p.arbiter.Server == 0 {
		if p.advanceArbiter(ctx, journals); p.arbiter.Server == 0 {
			return nil
		}
		p.pauseDuration = min(max(p.Now().Sub(p.pausedAt), p.pauseDuration), kv.MaxPauseTimeout)
	}
	writes := make([]kv.Write, journals.ShardCount)
	for index := range writes {
		writes[index] = kv.NewArbitratedPause(kv.ShardID(index+1), minPauseTimeout+2*p.pauseDuration+margin, p.arbiter)
	}
	startedAt := p.Now()
	pauses := journals.Store.Write(ctx, writes...)
	p.pauseDuration = min(p.Now().Sub(startedAt).Abs(), kv.MaxPauseTimeout)
	// A resumption before the end of the period would mislead another reader that shares the pause. The leaders need none.
	if !p.advanceArbiter(ctx, journals) {
		return nil
	}
	for index, result := range pauses {
		if shard := writes[index].Shard; result.Err == nil {
			resumptions = append(resumptions, kv.Write{
				Kind: kv.WriteResume, Shard: shard, ExpectedVersion: result.Version, Key: journals.MakeKey(shard, counterSuffix), Data: abridgedZones,
			})
		}
	}
	return resumptions
}

// resumeShards reports whether every shard has named the index at which its log ended at the instant.
func (p *pauser) resumeShards(ctx context.Context, journals *Journals, resumptions []kv.Write, beganAt moment, arbiterDuration time.Duration) bool {
	if len(resumptions) == 0 {
		return false
	}
	startedAt := p.Now()
	sentAt, indexes, isResumed := p.tails.getMoment(), make([]kv.Index, journals.ShardCount), make([]bool, journals.ShardCount)
	sentAt.epoch = beganAt.epoch
	calls := slices.Collect(slices.Chunk(resumptions, 1+(len(resumptions)-1)/maxResumeCalls))
	durations := make([]time.Duration, len(calls))
	journals.RunAll(len(calls), func(call int) {
		results := journals.Store.Write(ctx, calls[call]...)
		durations[call] = p.Now().Sub(startedAt)
		for index, result := range results {
			if shard := calls[call][index].Shard; result.Err == nil {
				indexes[shard-1], isResumed[shard-1] = result.Version, result.Outcome == kv.Applied
				// A leader acknowledges in the order of its log, so the replies to all later events follow this one.
				p.tails.addTail(journals, shard, kv.ParseJournalTail(result.Output), sentAt, p.Now())
			}
		}
	})
	if p.OnResumption != nil {
		p.OnResumption(p.Now().Sub(startedAt).Abs())
	}
	if slices.Contains(isResumed, false) {
		return false
	}
	p.tails.addPause(indexes, sentAt)
	sorted := slices.Sorted(slices.Values(durations))
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// An arbiter that answers later than the followers do delays the writes of every shard.
	if p.writeDuration = sorted[len(sorted)/2]; arbiterDuration > p.writeDuration+arbiterSlack {
		p.needsNewArbiter, p.fastShard = true, calls[slices.Index(durations, sorted[0])][0].Shard
	}
	return true
}
