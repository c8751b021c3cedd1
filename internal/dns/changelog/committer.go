package changelog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// commitTimeout lets the commit of a serial take the locks of a contended apex on a slow cluster, which needs up to 8 writes in series.
	commitTimeout = 30 * time.Second
	// A round waits for a commit for minCommitWait plus commitWaitFactor times committer.baseDuration, and at most for maxCommitWait.
	// During a series of pauses it also waits until minCommitWait after runningCommit.overtakenAt.
	minCommitWait    = 200 * time.Millisecond
	commitWaitFactor = 2
	maxCommitWait    = 3 * time.Second
	// commitPollInterval is the interval at which a round checks whether a late commit is overtaken.
	commitPollInterval = 50 * time.Millisecond
	// baseSmoothing is the number of commits over which committer.baseDuration rises.
	baseSmoothing = 8
	// slowCommitMemory is the time after a slow commit in which no round waits for the next one of its zone.
	slowCommitMemory = 10 * time.Second
	// maxRunningCommits bounds the commits that run at once. Those of one round fill at most half of it.
	maxRunningCommits = 2 * parallelTaskCount
)

// errCommitRunning means that a commit of the zone's serial continues in the background. A later round finds it in the journal.
var errCommitRunning = errors.New("the zone's next serial is being committed")

// committer runs the commits of serials. One that is slower than the others, usually because updates lock its apex, neither delays
// the round of the other zones nor is canceled. It is safe for concurrent use.
type committer struct {
	commit    func(context.Context, update.Transaction) ([]kv.Index, error)
	startTask func(task func(context.Context))
	// onFailure receives the error of each commit for which no round has waited.
	onFailure func(kv.ZoneID, error)

	// mutex guards the fields below.
	mutex   sync.Mutex
	running map[kv.ZoneID]*runningCommit
	// slowAt holds the end of the last commit of each zone, if that was slow.
	slowAt map[kv.ZoneID]time.Time
	// failures holds the zones whose last commit has failed.
	failures map[kv.ZoneID]commitFailure
	// baseDuration follows the shortest recent commits. It is 0 before the first.
	baseDuration time.Duration
	// resumedAt is the end of the last resumption.
	resumedAt time.Time
}

type runningCommit struct {
	startedAt time.Time
	// overtakenAt, unless zero, is the end of the first resumption that began after startedAt. Until then the commit may be late because
	// a shard is. That delays every zone, so a round that continued without the commit would gain nothing, and lose its serial.
	overtakenAt time.Time
}

// recordResumption is journal.PauseOptions.OnResumption.
func (c *committer) recordResumption(duration time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.resumedAt = time.Now()
	for _, running := range c.running {
		if running.overtakenAt.IsZero() && c.resumedAt.Sub(running.startedAt) >= duration {
			running.overtakenAt = c.resumedAt
		}
	}
}

type commitFailure struct {
	at  time.Time
	err error
}

// findFailure returns the error of a zone whose last commit has failed, and which is still being retried; otherwise nil.
func (c *committer) findFailure() (err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for id, failure := range c.failures {
		if c.running[id] != nil || time.Since(failure.at) < raiseRetryDelay {
			err = fmt.Errorf("%w: raise the serial of zone ID %d: %w", ErrZoneDelayed, id, failure.err)
		} else {
			delete(c.failures, id)
		}
	}
	return err
}

// commitSerial is Options.Commit, and may return errCommitRunning.
func (c *committer) commitSerial(ctx context.Context, transaction update.Transaction) ([]kv.Index, error) {
	running, wasSlow := c.tryStartCommit(transaction.Zone)
	if running == nil {
		return nil, errCommitRunning
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var versions []kv.Index
	result := make(chan error)
	c.startTask(func(taskContext context.Context) {
		commitContext, cancel := context.WithTimeout(taskContext, commitTimeout)
		defer cancel()
		var err error
		versions, err = c.commit(commitContext, transaction)
		c.finishCommit(transaction.Zone, err)
		select {
		case result <- err:
		case <-ctx.Done():
			if err != nil {
				c.onFailure(transaction.Zone, err)
			}
		}
	})
	for !wasSlow {
		c.mutex.Lock()
		remaining := c.getRemainingWaitLocked(running)
		c.mutex.Unlock()
		if remaining <= 0 {
			break
		}
		select {
		case err := <-result:
			return versions, err
		case <-ctx.Done():
			return nil, errCommitRunning
		case <-time.After(remaining):
		}
	}
	return nil, errCommitRunning
}

// tryStartCommit returns nil if the commit must not start.
func (c *committer) tryStartCommit(id kv.ZoneID) (_ *runningCommit, wasSlow bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.running[id] != nil || len(c.running) >= maxRunningCommits {
		return nil, false
	}
	c.running[id] = &runningCommit{startedAt: time.Now()}
	slowAt, wasSlow := c.slowAt[id]
	return c.running[id], wasSlow && time.Since(slowAt) < slowCommitMemory
}

// getRemainingWaitLocked returns a negative duration if running is slow. A positive one may be followed by another.
func (c *committer) getRemainingWaitLocked(running *runningCommit) time.Duration {
	elapsed := time.Since(running.startedAt)
	remaining := minCommitWait + commitWaitFactor*cmp.Or(c.baseDuration, maxCommitWait) - elapsed
	if !running.overtakenAt.IsZero() {
		remaining = max(remaining, minCommitWait-time.Since(running.overtakenAt))
	} else if time.Since(c.resumedAt) < maxCommitWait {
		remaining = max(remaining, commitPollInterval)
	}
	return min(remaining, maxCommitWait-elapsed)
}

func (c *committer) finishCommit(id kv.ZoneID, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	running := c.running[id]
	duration := time.Since(running.startedAt)
	delete(c.running, id)
	if delete(c.failures, id); err != nil && !isRaiseRetried(err) {
		c.failures[id] = commitFailure{time.Now(), err}
	}
	if delete(c.slowAt, id); c.getRemainingWaitLocked(running) < 0 {
		maps.DeleteFunc(c.slowAt, func(_ kv.ZoneID, slowAt time.Time) bool { return time.Since(slowAt) >= slowCommitMemory })
		c.slowAt[id] = time.Now()
	}
	if err == nil {
		base := cmp.Or(c.baseDuration, duration)
		c.baseDuration = max(min(duration, base+(duration-base)/baseSmoothing), time.Nanosecond)
	}
}
