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
	// A round waits for a commit for minCommitWait plus commitWaitFactor times committer.baseDuration, or plus
	// committer.slowestWrite if that is longer, and at most for maxCommitWait.
	minCommitWait    = 200 * time.Millisecond
	commitWaitFactor = 2
	maxCommitWait    = 3 * time.Second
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
	running map[kv.ZoneID]bool
	// slowAt holds the end of the last commit of each zone, if that was slow.
	slowAt map[kv.ZoneID]time.Time
	// failures holds the zones whose last commit has failed.
	failures map[kv.ZoneID]commitFailure
	// baseDuration follows the shortest recent commits. It is 0 before the first.
	baseDuration time.Duration
	// slowestWrite is the duration of the last write to every shard, which ended at slowestWriteAt. A commit that takes no longer has met no lock.
	slowestWrite   time.Duration
	slowestWriteAt time.Time
}

// recordSlowestWrite is journal.PauseOptions.OnResumption.
func (c *committer) recordSlowestWrite(duration time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.slowestWrite, c.slowestWriteAt = duration, time.Now()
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
		if c.running[id] || time.Since(failure.at) < raiseRetryDelay {
			err = fmt.Errorf("%w: raise the serial of zone ID %d: %w", ErrZoneDelayed, id, failure.err)
		} else {
			delete(c.failures, id)
		}
	}
	return err
}

// commitSerial is Options.Commit, and may return errCommitRunning.
func (c *committer) commitSerial(ctx context.Context, transaction update.Transaction) ([]kv.Index, error) {
	waitTimeout, isStarted := c.tryStartCommit(transaction.Zone)
	if !isStarted {
		return nil, errCommitRunning
	}
	ctx, cancel := context.WithTimeout(ctx, waitTimeout)
	defer cancel()
	var versions []kv.Index
	result := make(chan error)
	c.startTask(func(taskContext context.Context) {
		commitContext, cancel := context.WithTimeout(taskContext, commitTimeout)
		defer cancel()
		var err error
		startedAt := time.Now()
		versions, err = c.commit(commitContext, transaction)
		c.finishCommit(transaction.Zone, time.Since(startedAt), err)
		select {
		case result <- err:
		case <-ctx.Done():
			if err != nil {
				c.onFailure(transaction.Zone, err)
			}
		}
	})
	select {
	case err := <-result:
		return versions, err
	case <-ctx.Done():
		return nil, errCommitRunning
	}
}

func (c *committer) tryStartCommit(id kv.ZoneID) (waitTimeout time.Duration, isStarted bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.running[id] || len(c.running) >= maxRunningCommits {
		return 0, false
	}
	c.running[id] = true
	if slowAt, wasSlow := c.slowAt[id]; wasSlow && time.Since(slowAt) < slowCommitMemory {
		return 0, true
	}
	return c.getWaitTimeoutLocked(), true
}

func (c *committer) getWaitTimeoutLocked() time.Duration {
	expected := commitWaitFactor * cmp.Or(c.baseDuration, maxCommitWait)
	if time.Since(c.slowestWriteAt) < slowCommitMemory {
		expected = max(expected, c.slowestWrite)
	}
	return min(minCommitWait+expected, maxCommitWait)
}

func (c *committer) finishCommit(id kv.ZoneID, duration time.Duration, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.running, id)
	if delete(c.failures, id); err != nil && !isRaiseRetried(err) {
		c.failures[id] = commitFailure{time.Now(), err}
	}
	if delete(c.slowAt, id); duration > c.getWaitTimeoutLocked() {
		maps.DeleteFunc(c.slowAt, func(_ kv.ZoneID, slowAt time.Time) bool { return time.Since(slowAt) >= slowCommitMemory })
		c.slowAt[id] = time.Now()
	}
	if err == nil {
		base := cmp.Or(c.baseDuration, duration)
		c.baseDuration = max(min(duration, base+(duration-base)/baseSmoothing), time.Nanosecond)
	}
}
