package keyfilter

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stripedns/stripedns/internal/base/metrics"
	"github.com/stripedns/stripedns/internal/base/timeutil"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/ramtable"
	"github.com/stripedns/stripedns/internal/peer/transport"
)

const (
	// A poller polls one server at a time, so its cost does not grow with the fleet. The members of
	// one failure domain cover all shards: a round is 1 poll with 5 servers, and 120 with 600.
	// A poll costs up to 1 ms of CPU time, mostly for wake-ups, so minPollInterval bounds that to 5% of a core.
	minPollInterval = 20 * time.Millisecond
	// incompletePollInterval replaces PollerOptions.IdlePollInterval while a shard has no filter.
	incompletePollInterval = 250 * time.Millisecond
	// demandTime is how long a call of RequestRefresh lasts.
	demandTime = 2 * time.Second

	pollTimeout  = 2 * time.Second
	fetchTimeout = time.Minute
	// After a fetch, the shard is not fetched again for fetchPauseFactor times as long, and at least
	// minFetchPause. An import would otherwise keep a member building filters.
	fetchPauseFactor, minFetchPause = 4, time.Second
)

var errSnapshotChanged = errors.New("the member replaced the filter during its transfer")

// Router locates shards and servers, as kvclient.Routes does.
type Router interface {
	GetGroup(shard kv.ShardID) (kv.Group, bool)
	GetTarget(server kv.ServerID) (transport.Target, bool)
}

// PollerOptions configures a Poller.
type PollerOptions struct {
	Router Router
	Peer   *transport.Peer
	// Server is the ID of this server, and Slot its failure domain. Server is 0 on a gateway.
	Server kv.ServerID
	Slot   kv.Slot
	// Publisher serves this server's own shards without the network. It is nil on a gateway.
	Publisher *Publisher
	// IdlePollInterval, unless 0, keeps the set complete and current without demand, so that it precedes a flood.
	IdlePollInterval time.Duration
	// ReturnTimeout, unless 0, is the least time for which a failed or lagging member may return before its filter is replaced.
	ReturnTimeout time.Duration
	// Allocator is optional.
	Allocator Allocator
}

// Poller keeps a Set up to date while there is demand for it. An idle poller has no timer, unless it has an IdlePollInterval.
type Poller struct {
	*Set
	options PollerOptions
	// connect returns the access to a server's publisher.
	connect func(kv.ServerID) publisherClient
	shards  []shardState

	// neededUntil is in Unix nanoseconds, and pollInterval a time.Duration.
	neededUntil, pollInterval atomic.Int64
	// demand signals a change that may make the next poll due earlier.
	demand                   chan struct{}
	fetchCount, failureCount atomic.Uint64
}

type shardState struct {
	// isBusy gives one goroutine the fields from slot to replaceAt.
	isBusy atomic.Bool
	slot   kv.Slot
	header snapshotHeader
	// cursors is indexed by slot, and sourceSlot has supplied the filter.
	cursors     [kv.GroupSize]ramtable.KeyCursor
	sourceSlot  kv.Slot
	nextFetchAt time.Time
	// replaceAt is zero unless the source has failed; see substitute.go.
	retryAt, replaceAt time.Time
	// probed is the oldest result of a probe that the polled member has not been seen to reach. Any goroutine may use it.
	probed atomic.Pointer[probeResult]
}

type publisherClient interface {
	listAdditions(ctx context.Context, request pollRequest) (pollResponse, error)
	readPage(ctx context.Context, request pageRequest) (page, error)
}

type remotePublisher struct {
	peer   *transport.Peer
	target transport.Target
}

func (r remotePublisher) listAdditions(ctx context.Context, request pollRequest) (pollResponse, error) {
	return transport.Call(ctx, r.peer, r.target, pollMethod, request)
}

func (r remotePublisher) readPage(ctx context.Context, request pageRequest) (page, error) {
	return transport.Call(ctx, r.peer, r.target, pageMethod, request)
}

// NewPoller returns a poller with an empty set. The caller must call Run.
func NewPoller(shardCount int, options PollerOptions) *Poller {
	options.Allocator = cmp.Or[Allocator](options.Allocator, privateAllocator{})
	if options.Server == 0 {
		options.Slot = kv.Slot(rand.IntN(kv.GroupSize))
	}
	f := &Poller{Set: NewSet(shardCount), options: options, shards: make([]shardState, shardCount+1), demand: make(chan struct{}, 1)}
	for shard := range f.shards {
		f.shards[shard].slot = options.Slot
	}
	f.connect = func(server kv.ServerID) publisherClient {
		if server == options.Server && options.Publisher != nil {
			return options.Publisher
		}
		target, _ := options.Router.GetTarget(server) // A call to the zero target fails.
		return remotePublisher{options.Peer, target}
	}
	return f
}

// RequestRefresh makes the poller poll a server once per interval, or as often as it may, for the
// next 2 seconds. It does not block.
func (f *Poller) RequestRefresh(interval time.Duration) {
	now, interval := time.Now(), max(interval, minPollInterval)
	wasIdle := f.neededUntil.Swap(now.Add(demandTime).UnixNano()) <= now.UnixNano()
	if previous := time.Duration(f.pollInterval.Swap(int64(interval))); wasIdle || interval < previous/2 {
		select {
		case f.demand <- struct{}{}:
		default:
		}
	}
}

// Run returns when ctx is done.
func (f *Poller) Run(ctx context.Context) {
	var polls sync.WaitGroup
	defer polls.Wait()
	var pending [][]kv.ShardID
	for pollCount, polledAt := 1, (time.Time{}); f.waitUntilDue(ctx, polledAt); pollCount, polledAt = pollCount+1, time.Now() {
		if pollCount%pollsPerProbe == 0 {
			polls.Go(func() { f.probeServer(ctx, pollCount/pollsPerProbe) })
		}
		if len(pending) == 0 {
			pending = slices.Collect(maps.Values(f.assignShards()))
		}
		if len(pending) > 0 {
			shards := pending[0]
			pending = pending[1:]
			polls.Go(func() { f.refreshShards(ctx, f.connect(f.getMember(shards[0])), shards) })
		}
	}
}

// waitUntilDue returns false if ctx ends first.
func (f *Poller) waitUntilDue(ctx context.Context, polledAt time.Time) bool {
	for ctx.Err() == nil {
		var due <-chan time.Time
		if interval := f.getPollInterval(); interval > 0 {
			delay := time.Until(polledAt.Add(interval))
			if delay <= 0 {
				return true
			}
			due = time.After(delay)
		}
		select {
		case <-due:
		case <-f.demand:
		case <-ctx.Done():
		}
	}
	return false
}

// getPollInterval returns 0 if no poll is needed.
func (f *Poller) getPollInterval() time.Duration {
	interval := f.options.IdlePollInterval
	if interval > 0 && f.CountMissingShards() > 0 {
		interval = min(interval, incompletePollInterval)
	}
	if time.Now().UnixNano() < f.neededUntil.Load() {
		requested := time.Duration(f.pollInterval.Load())
		return min(requested, cmp.Or(interval, requested))
	}
	return interval
}

func (f *Poller) getMember(shard kv.ShardID) kv.ServerID {
	group, _ := f.options.Router.GetGroup(shard) // Every data shard has a group.
	return group.Servers[f.shards[shard].slot]
}

// assignShards marks the shards that are not busy as busy, and returns them by member.
func (f *Poller) assignShards() map[kv.ServerID][]kv.ShardID {
	assigned := map[kv.ServerID][]kv.ShardID{}
	for shard := kv.ShardID(1); int(shard) < len(f.shards); shard++ {
		if f.shards[shard].isBusy.CompareAndSwap(false, true) {
			server := f.getMember(shard)
			assigned[server] = append(assigned[server], shard)
		}
	}
	return assigned
}

// pollMember returns no shard after an error.
func pollMember(ctx context.Context, member publisherClient, request pollRequest) pollResponse {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	response, _ := member.listAdditions(ctx, request)
	return response
}

// refreshShards moves a shard to its next member after any failure, and if the member lags behind another.
func (f *Poller) refreshShards(ctx context.Context, member publisherClient, shards []kv.ShardID) {
	request := pollRequest{}
	for _, shard := range shards {
		request[shard] = f.shards[shard].cursors[f.shards[shard].slot]
	}
	polledAt := time.Now()
	response := pollMember(ctx, member, request)
	// A fetch takes long, so the shards that need none are released first.
	isMemberUsable := true
	for _, shard := range slices.DeleteFunc(shards, func(shard kv.ShardID) bool {
		added, isServed := response[shard]
		isCurrent := isServed && !f.shards[shard].checkLag(added.AsOf, polledAt)
		if isCurrent && f.applyAdditions(shard, added) {
			return false
		}
		f.releaseShard(shard, isCurrent)
		return true
	}) {
		isMemberUsable = isMemberUsable && f.fetchFilter(ctx, member, shard) == nil
		f.releaseShard(shard, isMemberUsable)
	}
}

func (f *Poller) releaseShard(shard kv.ShardID, isMemberUsable bool) {
	state := &f.shards[shard]
	if !isMemberUsable {
		f.failureCount.Add(1)
		if f.options.ReturnTimeout > 0 && state.slot == state.sourceSlot && f.filters[shard].Load() != nil {
			state.recordSourceFailure(f.options.ReturnTimeout)
		}
		state.slot = (state.slot + 1) % kv.GroupSize
	}
	state.isBusy.Store(false)
}

func (f *Poller) applyAdditions(shard kv.ShardID, added additions) (needsFetch bool) {
	state, filter := &f.shards[shard], f.filters[shard].Load()
	if state.isAtSubstitute() {
		return state.applySubstitute(filter, added)
	}
	state.replaceAt = time.Time{}
	isCurrent := filter != nil && added.IsComplete && state.slot == state.sourceSlot
	if isCurrent {
		added.addTo(filter)
		state.cursors[state.slot] = added.End
	}
	return (!isCurrent || state.header.isOutdated(added.End, added.KeyCount)) && time.Now().After(state.nextFetchAt)
}

// cancelIfSilent ends a fetch once its member stops answering polls. The build of a filter may take much longer than a poll.
func cancelIfSilent(ctx context.Context, cancel context.CancelFunc, member publisherClient, shard kv.ShardID) {
	defer cancel()
	for timeutil.Sleep(ctx, pollTimeout/4) == nil {
		if _, isServed := pollMember(ctx, member, pollRequest{shard: {}})[shard]; !isServed {
			return
		}
	}
}

func (f *Poller) fetchFilter(ctx context.Context, member publisherClient, shard kv.ShardID) error {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	go cancelIfSilent(ctx, cancel, member, shard)
	state, start := &f.shards[shard], time.Now()
	first, err := member.readPage(ctx, pageRequest{Shard: shard})
	if err != nil {
		return err
	}
	filter, err := newFilter(f.options.Allocator, first.Header.BlockCount)
	if err != nil {
		return err
	}
	for offset := copy(filter.memory, first.Data); offset < len(filter.memory); {
		next, err := member.readPage(ctx, pageRequest{Shard: shard, Offset: offset})
		if err != nil || next.Header != first.Header || len(next.Data) == 0 {
			return cmp.Or(err, errSnapshotChanged)
		}
		offset += copy(filter.memory[offset:], next.Data)
	}
	// The member may have built the snapshot seconds ago, and the filter that it replaces has the keys since then.
	cursor := first.Header.Cursor
	if added := pollMember(ctx, member, pollRequest{shard: cursor})[shard]; added.IsComplete {
		added.addTo(filter)
		cursor = added.End
	}
	if err := f.options.Allocator.Install(shard, filter.owner); err != nil {
		return err
	}
	f.filters[shard].Store(filter)
	f.fetchCount.Add(1)
	state.header, state.cursors[state.slot], state.sourceSlot, state.replaceAt = first.Header, cursor, state.slot, time.Time{}
	state.nextFetchAt = time.Now().Add(max(fetchPauseFactor*time.Since(start), minFetchPause))
	return nil
}

// WriteMetrics implements metrics.Source.
func (f *Poller) WriteMetrics(out metrics.Writer) {
	size := 0
	for shard := range f.filters {
		if filter := f.filters[shard].Load(); filter != nil {
			size += len(filter.memory)
		}
	}
	out.WriteGauge("name_filter_bytes", "Size of the approximate set of existing names.", float64(size))
	out.WriteGauge("name_filter_missing_shards", "Shards whose names are not in that set yet.", float64(f.CountMissingShards()))
	out.WriteCounter("name_filter_fetches_total", "Transfers of a shard's whole filter.", f.fetchCount.Load())
	out.WriteCounter("name_filter_failures_total", "Refreshes of a shard that moved to another member, after a failure or because the member lagged.", f.failureCount.Load())
}
