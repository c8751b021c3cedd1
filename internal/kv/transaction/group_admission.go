package transaction

import (
	"sync"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

// groupAdmission holds the windows for one group of servers. In a window for the whole cluster, the updates that wait for
// one slow group would take all permits, and the others would queue behind them.
type groupAdmission struct {
	// single admits the writes that need no transaction, and small the small transactions whose slowest group this is.
	single, small *window

	// mutex guards the fields below. They describe the rounds that write to no other group.
	mutex        sync.Mutex
	meanRound    time.Duration
	runningCount int
	// progressAt is when the last round ended, or when runningCount rose from 0.
	progressAt time.Time
}

func (c *Manager) getGroup(shard kv.ShardID) *groupAdmission {
	servers := c.topology.GetGroup(shard).Servers
	c.admission.mutex.Lock()
	defer c.admission.mutex.Unlock()
	group := c.admission.groups[servers]
	if group == nil {
		groupCount := c.topology.CountGroups()
		group = &groupAdmission{single: newWindow(divideWindow(singleWriteLimits, groupCount)), small: newWindow(divideWindow(transactionLimits, groupCount))}
		if group.small.group = group; c.topology.HasCells() {
			group.single.allowance, group.small.allowance = cellAllowance, cellAllowance
		}
		c.admission.groups[servers] = group
	}
	return group
}

func (a *admission) listWindows() []*window {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	windows := []*window{a.large}
	for _, group := range a.groups {
		windows = append(windows, group.single, group.small)
	}
	return windows
}

// findOnlyGroup returns nil if writes go to several groups.
func (c *Manager) findOnlyGroup(writes []kv.Write) (only *groupAdmission) {
	for index := range writes {
		group := c.getGroup(writes[index].GetShard(c.topology.GetShardCount()))
		if only != nil && group != only {
			return nil
		}
		only = group
	}
	return only
}

// findSlowestGroup returns the group with the longest delay among those of keys, or that of the first data shard if keys is empty.
func (c *Manager) findSlowestGroup(keys []kv.Key) *groupAdmission {
	slowest, longestDelay := c.getGroup(1), time.Duration(-1)
	for _, key := range keys {
		group := c.getGroup(key.Shard(c.topology.GetShardCount()))
		if delay := group.estimateDelay(); delay > longestDelay {
			slowest, longestDelay = group, delay
		}
	}
	return slowest
}

// releasePermitOfFasterGroup makes a signed update take its permit again from next, if it has found a page in a much slower group than that
// of its stripe. An execution that holds locks or has joined updates keeps its permit, because others wait for it.
func (e *Execution) releasePermitOfFasterGroup(next *window) {
	held := e.permit.window
	if held == nil || held.group == nil || held == next || e.previous != nil || len(e.joinedUpdates) > 0 {
		return
	}
	if next.group.estimateDelay() > 2*held.group.estimateDelay() {
		e.permit.release()
	}
}

// startRound returns the argument of endRound.
func (g *groupAdmission) startRound() (startedAt time.Time) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	startedAt = time.Now()
	if g.runningCount++; g.runningCount == 1 {
		g.progressAt = startedAt
	}
	return startedAt
}

func (g *groupAdmission) endRound(startedAt time.Time) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.runningCount--
	g.progressAt = time.Now()
	g.meanRound += (g.progressAt.Sub(startedAt) - g.meanRound) / roundSmoothing
}

// estimateDelay returns the expected duration of a round. It rises for a group that has stopped responding before any write times out.
func (g *groupAdmission) estimateDelay() time.Duration {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.runningCount == 0 {
		return g.meanRound
	}
	return max(g.meanRound, time.Since(g.progressAt))
}
