package daemon

import (
	"context"
	"maps"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stripedns/stripedns/internal/base/bootclock"
	"github.com/stripedns/stripedns/internal/base/timeutil"
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/leaseloop"
	"github.com/stripedns/stripedns/internal/peer/pki"
)

const (
	snapshotInterval = 50 * time.Millisecond
	// A server whose lease ends within currentReadValidity probes every currentProbeInterval whether it can read current values.
	// A success prevents stale answers for currentReadValidity.
	currentProbeInterval = 250 * time.Millisecond
	currentReadValidity  = 1250 * time.Millisecond
	// currentProbeShardCount is the number of shards that one such probe samples.
	currentProbeShardCount = 16
	// rejectionValidity is the time within which a quorum of the core's servers must have rejected the certificate.
	rejectionValidity = time.Minute
)

// staleMode is the state of catalog.Cell.MaxStaleAge in one server.
type staleMode struct {
	snapshotRecorder
	// active is what lookups read, because the server has no lease and cannot read every current value. Otherwise it is nil.
	active atomic.Pointer[staleSnapshot]
	// currentUntil, on the clock of bootclock, is the end of the validity of the last successful probe.
	currentUntil atomic.Int64
	// sampleSeed selects the shards of the next probe.
	sampleSeed atomic.Uint64

	// mutex guards rejectedAt, which holds the time of the last rejection by each server of the core.
	mutex      sync.Mutex
	rejectedAt map[kv.ServerID]time.Duration
}

// connect must precede the creation of the tables.
func (m *staleMode) connect(p *process, leases *leaseloop.Runner) {
	m.server, m.tables, m.now, m.getRemainingTime = p.getServerID(), p.tables, bootclock.Estimate, leases.GetRemainingTime
	m.isCurrent = func(state *catalog.State) bool {
		return p.session.Catalog.GetState().Version == state.Version && leases.GetAnnouncedVersion() <= state.Version
	}
	m.rejectedAt, p.tables.AllowsStaleRead = map[kv.ServerID]time.Duration{}, m.allowsRead
	p.session.Peer.OnRejection(m.recordRejection)
}

// getSnapshot is readclient.Options.GetSnapshot.
func (m *staleMode) getSnapshot() kv.SnapshotID {
	if active := m.active.Load(); active != nil {
		return active.id
	}
	return 0
}

// hasSnapshotKeys is query.Cluster.HasSnapshotKeys. The catalog does not show the keys of a zone that is signed elsewhere.
func (m *staleMode) hasSnapshotKeys(served *catalog.Zone) bool {
	active := m.active.Load()
	if active == nil || served.Signing == nil {
		return false
	}
	recorded := active.state.FindZoneByID(served.ID)
	return recorded != nil && recorded.Signing != nil && recorded.Signing.Version == served.Signing.Version
}

// run records the snapshots, and chooses what lookups read, until ctx is done.
func (m *staleMode) run(ctx context.Context, p *process) {
	var probes sync.WaitGroup
	defer probes.Wait()
	var probeAt time.Duration
	for m.maxAge > 0 && timeutil.Sleep(ctx, snapshotInterval) == nil {
		if m.record(p.session.Catalog.GetState()); m.isRejected() {
			m.clear()
		}
		now, remaining, chosen := m.now(), m.getRemainingLease(), m.chooseSnapshot()
		if chosen.id != 0 && remaining < currentReadValidity && now >= probeAt {
			probeAt = now + currentProbeInterval
			probes.Go(func() { m.probeCurrentRead(ctx, p, remaining > 0) })
		}
		if remaining > 0 || now < time.Duration(m.currentUntil.Load()) {
			chosen = staleSnapshot{}
		}
		if chosen.id == m.getSnapshot() {
			continue
		}
		if m.active.Store(nil); chosen.id != 0 {
			// The server may have read a split that is newer than the snapshot.
			p.session.Catalog.GetSplitRecordCache().Clear()
			m.active.Store(&chosen)
		}
		p.logger.Warn("stale answers have started or ended", "is_serving_stale", chosen.id != 0, "max_stale_age", m.maxAge)
	}
}

// probeCurrentRead reads a sample of all shards as current lookups would. While the lease lasts, the cell would answer those, so it
// reads keys that only the core has. Only a success replaces the sample, so one unavailable shard fails every later probe too.
func (m *staleMode) probeCurrentRead(ctx context.Context, p *process, hasLease bool) {
	zone, shardCount, seed := kv.ProbeZone, p.session.Routes.GetShardCount(), m.sampleSeed.Load()
	if hasLease {
		zone = zone.GetChangelogZone()
	}
	random, keys := rand.New(rand.NewPCG(uint64(m.server), seed)), make([]kv.Key, currentProbeShardCount)
	for index := range keys {
		keys[index] = kv.MakeShardKey(zone, kv.ShardID(1+random.IntN(shardCount)), shardCount, uint64(index))
	}
	ctx, cancel := context.WithTimeout(ctx, currentReadValidity)
	defer cancel()
	if _, err := p.session.Read(ctx, keys...); err == nil {
		m.currentUntil.Store(int64(m.now() + currentReadValidity))
		m.sampleSeed.CompareAndSwap(seed, seed+1)
	}
}

func (m *staleMode) recordRejection(peer pki.Identity) {
	if peer.Role == pki.RoleServer {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.rejectedAt[kv.ServerID(peer.ID)] = m.now()
	}
}

// isRejected reports whether the core has removed this server, which therefore gets no catalog that says so. Fewer than a quorum
// could have wrong clocks.
func (m *staleMode) isRejected() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	maps.DeleteFunc(m.rejectedAt, func(_ kv.ServerID, rejectedAt time.Duration) bool { return m.now()-rejectedAt > rejectionValidity })
	return len(m.rejectedAt) >= kv.Quorum
}
