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
	// rejectionValidity is the time within which a quorum of the core's servers must have rejected the certificate.
	rejectionValidity = time.Minute
)

// staleMode is the state of catalog.Cell.MaxStaleAge in one server.
type staleMode struct {
	snapshotRecorder
	// active is what lookups read, because the server has no lease and can read no current value. Otherwise it is nil.
	active atomic.Pointer[staleSnapshot]
	// currentUntil, on the clock of bootclock, is the end of the validity of the last successful probe.
	currentUntil atomic.Int64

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

// probeCurrentRead reads a random shard of the server's groups as a current lookup would. While the lease lasts, the cell would answer
// that, so it reads a key that only the core has.
func (m *staleMode) probeCurrentRead(ctx context.Context, p *process, hasLease bool) {
	groups, zone := p.listOwnCellGroups(), kv.ProbeZone
	if len(groups) == 0 {
		return
	}
	if hasLease {
		zone = zone.GetChangelogZone()
	}
	group := groups[rand.IntN(len(groups))]
	key := kv.MakeShardKey(zone, group.First+kv.ShardID(rand.IntN(group.CountShards())), p.session.Routes.GetShardCount(), 0)
	ctx, cancel := context.WithTimeout(ctx, currentReadValidity)
	defer cancel()
	if _, err := p.session.Read(ctx, key); err == nil {
		m.currentUntil.Store(int64(m.now() + currentReadValidity))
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
