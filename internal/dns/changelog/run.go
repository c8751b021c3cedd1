package changelog

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/stripedns/stripedns/internal/base/metrics"
	"github.com/stripedns/stripedns/internal/base/singleton"
	"github.com/stripedns/stripedns/internal/base/timeutil"
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// A round reads every shard's counter, so rounds are further apart in a larger cluster: the sequencer
	// makes at most 2,500 such reads a second.
	minRoundInterval      = 50 * time.Millisecond
	roundIntervalPerShard = 400 * time.Microsecond
	// roundBurst lets a change after a pause be read, confirmed, published and sealed without waiting.
	roundBurst = 3
	// roundTimeout lets one round publish the largest backlog on a busy cluster.
	roundTimeout = 10 * time.Minute
	// seriesLength keeps the leaders sending their records during a slow round. Otherwise the next one would be slower still.
	seriesLength = 150
)

// delayBounds are those of the buckets of sequencer_update_delay_seconds.
var delayBounds = [...]float64{0.25, 0.5, 0.75, 1, 1.25, 1.5, 1.75, 2, 2.5, 3, 5, 10, 30}

// Runner runs a Sequencer on a sequencerClock, and counts what it does.
type Runner struct {
	Log *Log
	// Options needs none of Now, OnDelay, OnHistoryLoss, OnPause, OnResumption, StartTask and SeriesLength.
	Options Options
	Logger  *slog.Logger

	sealCount, failureCount, pauseCount, failedPauseCount atomic.Uint64
	// lastSuccess is the Unix nanosecond of the last complete round; 0 while the Runner does not run.
	lastSuccess atomic.Int64
	// delayCounts holds the number of updates in each bucket of delayBounds, and then that of the others. delaySum is in microseconds.
	delayCounts [len(delayBounds) + 1]atomic.Uint64
	delaySum    atomic.Int64
}

// Run runs rounds until ctx is done.
func (r *Runner) Run(ctx context.Context) {
	options := r.Options
	clock := &sequencerClock{catalog: r.Log.Catalog}
	clock.readAgreedTime(ctx)
	options.Now = clock.getTime
	var tasks sync.WaitGroup
	defer tasks.Wait()
	options.StartTask = func(task func(context.Context)) { tasks.Go(func() { task(ctx) }) }
	options.StartTask(clock.followAgreedTime)
	options.OnSeal = func(id kv.ZoneID) {
		r.sealCount.Add(1)
		r.Options.OnSeal(id)
	}
	options.OnPause = func(hasSucceeded bool) {
		if r.pauseCount.Add(1); !hasSucceeded {
			r.failedPauseCount.Add(1)
		}
	}
	options.SeriesLength, options.OnDelay = seriesLength, func(delay time.Duration, updateCount int) {
		bucket, _ := slices.BinarySearch(delayBounds[:], delay.Seconds())
		r.delayCounts[bucket].Add(uint64(updateCount))
		r.delaySum.Add(delay.Microseconds() * int64(updateCount))
	}
	options.OnHistoryLoss = newLossLogger(r.Logger)
	warnings := rate.Sometimes{Interval: time.Minute}
	reportFailure := func(err error) {
		r.failureCount.Add(1)
		if isWaitingForSpace(err) {
			// Another server would be refused too, and would begin the shortage anew.
			singleton.ReportProgress(ctx, "serials", nil)
		} else {
			singleton.ReportProgress(ctx, "serials", err)
		}
		warnings.Do(func() { r.Logger.Warn("serials are delayed", "error", err) })
	}
	commits := &committer{
		commit: r.Options.Commit, startTask: options.StartTask, running: map[kv.ZoneID]*runningCommit{}, slowAt: map[kv.ZoneID]time.Time{},
		failures: map[kv.ZoneID]commitFailure{},
		onFailure: func(id kv.ZoneID, err error) {
			if served := r.Log.Catalog.GetState().FindZoneByID(id); served != nil && ctx.Err() == nil && !isRaiseRetried(err) {
				reportFailure(fmt.Errorf("%w: raise the serial of zone %s: %w", ErrZoneDelayed, served.Name, err))
			}
		},
	}
	options.Commit, options.OnResumption = commits.commitSerial, commits.recordResumption
	sequencer := NewSequencer(r.Log, options)
	interval := max(minRoundInterval, roundIntervalPerShard*time.Duration(r.Log.Catalog.GetState().ShardCount))
	limiter := rate.NewLimiter(rate.Every(interval), roundBurst)
	r.lastSuccess.Store(time.Now().UnixNano())
	defer r.lastSuccess.Store(0)
	for limiter.Wait(ctx) == nil {
		roundContext, cancel := context.WithTimeout(ctx, roundTimeout)
		isBusy, err := sequencer.RunRound(roundContext)
		cancel()
		if failure := commits.findFailure(); err == nil && failure != nil {
			// The round has not waited for that zone, so its success says nothing about it.
			singleton.ReportProgress(ctx, "serials", failure)
		} else if err == nil {
			r.lastSuccess.Store(time.Now().UnixNano())
			singleton.ReportProgress(ctx, "serials", nil)
		} else if ctx.Err() == nil && !errors.Is(err, errSuperseded) {
			reportFailure(err)
		}
		if isWaitingForSpace(err) {
			_ = timeutil.Sleep(ctx, spaceRetryDelay)
		} else if !isBusy {
			// The pause exceeds the limiter's interval, so that an idle sequencer regains its burst.
			_ = timeutil.Sleep(ctx, interval*5/4)
		}
	}
}

// newLossLogger returns an Options.OnHistoryLoss that logs once a minute for each zone, and separately for trims, which must not hide a gap.
func newLossLogger(logger *slog.Logger) func(*catalog.Zone, error) {
	type loss struct {
		zone   kv.ZoneID
		isTrim bool
	}
	logged, clearedAt := map[loss]bool{}, time.Now()
	return func(served *catalog.Zone, cause error) {
		if time.Since(clearedAt) >= time.Minute {
			logged, clearedAt = map[loss]bool{}, time.Now()
		}
		if key := (loss{served.ID, errors.Is(cause, errTrimmedEarly)}); !logged[key] {
			logged[key] = true
			logger.Warn("the history of a zone has lost changes", "zone", served.Name, "error", cause)
		}
	}
}

// WriteMetrics implements metrics.Source.
func (r *Runner) WriteMetrics(out metrics.Writer) {
	var delay time.Duration
	if last := r.lastSuccess.Load(); last != 0 {
		delay = time.Since(time.Unix(0, last))
	}
	out.WriteGauge(
		"sequencer_delay_seconds",
		"Time since the sequencer's last complete round; 0 on a server that does not run it.",
		delay.Seconds(),
	)
	buckets, updateCount := map[float64]uint64{}, uint64(0)
	for index := range r.delayCounts {
		if updateCount += r.delayCounts[index].Load(); index < len(delayBounds) {
			buckets[delayBounds[index]] = updateCount
		}
	}
	out.WriteHistogram("sequencer_update_delay_seconds", "Time from the acknowledgement of an update until a transfer can have it.",
		updateCount, float64(r.delaySum.Load())/1e6, buckets)
	out.WriteCounter("sequencer_serials_total", "New serials that became available for transfers.", r.sealCount.Load())
	out.WriteCounter("sequencer_pauses_total", "Pauses of all shards, by which the sequencer orders a busy zone.", r.pauseCount.Load())
	out.WriteCounter("sequencer_failed_pauses_total", "Pauses that a slow or failed leader made useless.", r.failedPauseCount.Load())
	out.WriteCounter("sequencer_failed_rounds_total", "Rounds of the sequencer that ended with an error.", r.failureCount.Load())
}
