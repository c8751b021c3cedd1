package kvclient

import (
	"context"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/peer/pki"
	"github.com/stripedns/stripedns/internal/peer/transport"
)

const (
	// groupRefreshInterval separates the refreshes of a shard that is known to have a newer epoch.
	groupRefreshInterval = 10 * time.Millisecond
	// stateRefreshInterval separates the catalog refreshes for a stale secret or an unknown server.
	stateRefreshInterval = 50 * time.Millisecond
	// silenceRefreshInterval is the longest time between the refreshes, over all shards, for members that are silent or
	// not serving. That is nearly always an outage, and every process sees it at once.
	silenceRefreshInterval = time.Second
	refreshTimeout         = 2 * time.Second
)

// getGroupMethod returns the newest group of a shard that the server knows.
var getGroupMethod = transport.Method[kv.ShardID, kv.Group]{Name: "cluster.GetGroup", Roles: pki.AllRoles}

// Serve makes a server answer other processes' requests for groups and the catalog.
func (r *Routes) Serve() {
	transport.Handle(r.peer, getGroupMethod, func(_ context.Context, shard kv.ShardID) (kv.Group, error) {
		group, ok := r.GetGroup(shard)
		if !ok {
			return group, fmt.Errorf("shard %d exceeds the shard count %d", shard, r.GetShardCount())
		}
		return group, nil
	})
	transport.Handle(r.peer, introduceMethod, r.handleIntroduction)
	transport.Handle(r.peer, fetchStateMethod, r.handleFetchState)
}

// groupRefresh is the refresh state of one shard.
type groupRefresh struct {
	limit refreshLimit
	// refusingSlots is the bit set of the members that were not serving since the last refresh.
	refusingSlots atomic.Uint32
}

// ReportStaleRoute refreshes the group of shard in the background; it is cheap to call often.
// server replied with epoch; if epoch is 0 it is not serving the shard, and if server is 0 too the
// group is silent.
func (r *Routes) ReportStaleRoute(shard kv.ShardID, server kv.ServerID, epoch kv.Epoch) {
	group, ok := r.GetGroup(shard)
	switch {
	case !ok:
	case epoch == 0:
		r.handleUnavailable(shard, group, server)
	case epoch > group.Epoch && r.refreshes[shard].limit.tryAcquire():
		r.startRefresh(&r.refreshes[shard].limit, groupRefreshInterval, func(ctx context.Context) error {
			return r.refreshGroup(ctx, shard, append([]kv.ServerID{server}, group.Servers[:]...), epoch)
		})
	}
}

// handleUnavailable does nothing while a quorum may be serving, because any serving member shows a
// new epoch by itself. It never connects to silent members: they are down or overloaded.
func (r *Routes) handleUnavailable(shard kv.ShardID, group kv.Group, server kv.ServerID) {
	refusingSlots := &r.refreshes[shard].refusingSlots
	if slot, isMember := group.FindSlot(server); isMember {
		refusingSlots.Or(1 << slot)
	}
	if server != 0 && bits.OnesCount32(refusingSlots.Load()) <= kv.GroupSize-kv.Quorum || !r.silenceLimit.tryAcquire() {
		return
	}
	// The first refreshes must end within the timeout of the waiting lookups. Later ones slow down, as an outage needs.
	duration := r.silence.extend(time.Now())
	r.maybeSearchGroup(shard, group, duration)
	interval := min(max(duration, 2*stateRefreshInterval), silenceRefreshInterval)
	r.startRefresh(&r.silenceLimit, interval, func(ctx context.Context) error {
		// If every member is gone, or the datagram secret is stale, the catalog helps.
		r.maybeRefreshState(0, min(max(duration/4, commandHedgeDelay), backgroundHedgeDelay))
		var refusing []kv.ServerID
		for slots := refusingSlots.Swap(0); slots != 0; slots &= slots - 1 {
			refusing = append(refusing, group.Servers[bits.TrailingZeros32(slots)])
		}
		if len(refusing) == 0 {
			return nil
		}
		return r.refreshGroup(ctx, shard, []kv.ServerID{refusing[rand.IntN(len(refusing))]}, 0)
	})
}

// silencePeriod is a time in which some group has been unavailable without a break. Routes.silenceLimit guards it.
type silencePeriod struct{ start, end time.Time }

// extend continues the period until now, or starts a new one, and returns its duration.
func (p *silencePeriod) extend(now time.Time) time.Duration {
	if now.Sub(p.end) > refreshTimeout+2*silenceRefreshInterval {
		p.start = now
	}
	p.end = now
	return now.Sub(p.start)
}

// refreshGroup asks servers until one knows minEpoch.
func (r *Routes) refreshGroup(ctx context.Context, shard kv.ShardID, servers []kv.ServerID, minEpoch kv.Epoch) error {
	_, err := r.findGroup(ctx, shard, servers, minEpoch)
	return err
}

// findGroup is refreshGroup, and returns the server that knows minEpoch.
func (r *Routes) findGroup(ctx context.Context, shard kv.ShardID, servers []kv.ServerID, minEpoch kv.Epoch) (found kv.ServerID, err error) {
	call := hedgedCall[kv.ShardID, kv.Group]{
		peer: r.peer, method: getGroupMethod, request: shard, targets: r.appendTargets(nil, servers...), delay: backgroundHedgeDelay,
	}
	err = call.run(ctx, func(source transport.Target, group kv.Group) bool {
		found = source.ID
		r.UpdateGroup(shard, group)
		for _, member := range group.Servers {
			if member > r.topology.GetMaxServerID() {
				r.requestNewerState(source.ID)
			}
		}
		return group.Epoch >= minEpoch
	})
	return found, err
}

func (r *Routes) handleStaleSecret(server transport.Target) { r.requestNewerState(server.ID) }

// requestNewerState fetches a catalog that is known to exist. source, if not 0, probably has it.
func (r *Routes) requestNewerState(source kv.ServerID) {
	if source != 0 {
		r.PreferStateSource(source)
	}
	r.maybeRefreshState(r.topology.GetVersion()+1, backgroundHedgeDelay)
}

// maybeRefreshState fetches the catalog in the background, from the first server with minimumVersion.
func (r *Routes) maybeRefreshState(minimumVersion kv.CatalogVersion, hedgeDelay time.Duration) {
	if !r.stateLimit.tryAcquire() {
		return
	}
	r.startRefresh(&r.stateLimit, stateRefreshInterval, func(ctx context.Context) error {
		encoded, err := r.fetchState(ctx, r.topology.GetVersion(), minimumVersion, hedgeDelay)
		if err == nil {
			err = r.topology.InstallEncoded(encoded)
		}
		return err
	})
}

// refreshLimit admits one refresh at a time.
type refreshLimit struct{ isBusy atomic.Bool }

func (l *refreshLimit) tryAcquire() bool {
	return !l.isBusy.Load() && l.isBusy.CompareAndSwap(false, true)
}

// startRefresh runs refresh in the background, and releases limit an interval after it ends.
func (r *Routes) startRefresh(limit *refreshLimit, interval time.Duration, refresh func(context.Context) error) {
	r.runInBackground(refreshTimeout, func(ctx context.Context) error {
		defer func() { time.AfterFunc(interval, func() { limit.isBusy.Store(false) }) }()
		return refresh(ctx)
	})
}

// runInBackground runs refresh until timeout or Close.
func (r *Routes) runInBackground(timeout time.Duration, refresh func(context.Context) error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.ctx.Err() != nil {
		return
	}
	r.goroutines.Go(func() {
		ctx, cancel := context.WithTimeout(r.ctx, timeout)
		defer cancel()
		if err := refresh(ctx); err != nil {
			r.logger.Debug("cannot refresh routes", "error", err)
		}
	})
}
