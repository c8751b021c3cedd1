package listener

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// sampleInterval is the shortest period that a Snapshot covers.
	sampleInterval = time.Second
	// maxReadyShedShare is the share of shed queries above which the server is not ready.
	maxReadyShedShare = 0.25
	// A front end has a quorum if one of quorumProbeCount random shards answers. The result is
	// reused for quorumProbeInterval, because anyone may ask for it. The reads are concurrent, so that
	// each has three times the highest supported round trip, and a check still ends within a second.
	quorumProbeCount    = 3
	quorumProbeTimeout  = 750 * time.Millisecond
	quorumProbeInterval = 250 * time.Millisecond
)

// ErrDraining is returned by CheckReady after BeginDrain.
var ErrDraining = errors.New("shutting down")

var errNoZone = errors.New("no zone is loaded")

// Snapshot describes about the last second of traffic. Its durations are nanoseconds in JSON.
type Snapshot struct {
	LookupsPerSecond float64       `json:"lookups_per_second"`
	LookupP50        time.Duration `json:"lookup_p50_ns"`
	LookupP99        time.Duration `json:"lookup_p99_ns"`
	// LookupCounts lets GetLookupQuantile combine several front ends.
	LookupCounts LatencyCounts `json:"-" cbor:"lookup_counts,omitzero"`
	// QueriesPerSecond counts every query that reached the socket, answered or not.
	QueriesPerSecond float64 `json:"queries_per_second"`
	// OrdinaryQueriesPerSecond leaves out an attack. OrdinaryFailedShare of those got no response, SERVFAIL, or TC from a limit.
	OrdinaryQueriesPerSecond float64 `json:"ordinary_queries_per_second"`
	OrdinaryFailedShare      float64 `json:"ordinary_failed_share"`
	// BlockedShare is the share of all queries that a rule has dropped or truncated.
	BlockedShare float64 `json:"blocked_share"`
	// UnansweredShare is the share of all queries that got no response, or SERVFAIL.
	UnansweredShare float64 `json:"unanswered_share"`
	// TruncatedShare is the share of them that got an empty response with TC from a limit.
	TruncatedShare float64 `json:"truncated_share"`
	// FloodShare is the part of ShedShare that was identified as a flood, and dropped on purpose.
	FloodShare float64 `json:"flood_share"`
	// ShedShare is the share of queries lost in a queue or shed, from 0 to 1.
	ShedShare float64 `json:"shed_share"`
	// FailedShare is the share of the other lookups that got SERVFAIL.
	FailedShare float64 `json:"failed_share"`
	// RefusedShare is the share of all queries that got REFUSED, as those for a zone that is not served do.
	RefusedShare float64 `json:"refused_share"`
	// UpdatesPerSecond counts the acknowledged updates, and FailedUpdatesPerSecond those that got SERVFAIL or were shed.
	FailedUpdatesPerSecond float64       `json:"failed_updates_per_second"`
	UpdatesPerSecond       float64       `json:"updates_per_second"`
	UpdateP99              time.Duration `json:"update_p99_ns"`
}

// sampler computes snapshots when traffic or a caller asks, so an idle server has no timer.
type sampler struct {
	mutex     sync.Mutex
	sampledAt time.Time
	previous  totals
	snapshot  Snapshot
	// These are the sums over all snapshots.
	ordinaryCount, ordinaryFailedCount float64
}

// GetSnapshot returns the recent rates and latencies. It takes no lock that a lookup holds for long.
func (s *Server) GetSnapshot() Snapshot { return s.sampleIfDue(time.Now()) }

func (s *Server) sampleIfDue(now time.Time) Snapshot {
	state := &s.sampler
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if elapsed := now.Sub(state.sampledAt); elapsed >= sampleInterval {
		current := s.getTotals()
		state.snapshot = current.compareWith(&state.previous, elapsed)
		count, failedCount := s.queryStats.EndPeriod(current.describePeriod(&state.previous, elapsed, &state.snapshot), *s.rules.Load())
		if state.ordinaryCount, state.ordinaryFailedCount = state.ordinaryCount+count, state.ordinaryFailedCount+failedCount; count > 0 {
			state.snapshot.OrdinaryQueriesPerSecond, state.snapshot.OrdinaryFailedShare = count/elapsed.Seconds(), failedCount/count
		}
		state.sampledAt, state.previous = now, current
	}
	return state.snapshot
}

func (t *totals) compareWith(earlier *totals, elapsed time.Duration) Snapshot {
	countDrops := func(reason int) float64 { return float64(t.drops[reason] - earlier.drops[reason]) }
	lookupCount, refusedCount := float64(t.latency.count-earlier.latency.count), float64(t.shedCount-earlier.shedCount)
	// The counters are read one after another, so their difference can be negative.
	failedCount := max(float64(t.responses[dns.RcodeServerFailure]-earlier.responses[dns.RcodeServerFailure])-refusedCount, 0)
	shedCount := refusedCount + countDrops(dropExpired) + countDrops(dropFlood) + countDrops(dropReceiveBuffer)
	floodTruncatedCount := float64(t.floodTruncatedCount - earlier.floodTruncatedCount)
	ruleTruncatedCount := float64(t.ruleTruncatedCount - earlier.ruleTruncatedCount)
	arrivalCount := lookupCount + shedCount + floodTruncatedCount + ruleTruncatedCount + countDrops(dropRule)
	// The rate limit drops only responses that would have had TC.
	truncatedCount := float64(t.truncatedCount-earlier.truncatedCount) + floodTruncatedCount + ruleTruncatedCount - countDrops(dropRateLimit)
	withheldCount := countDrops(dropSendBuffer) + countDrops(dropRateLimit) + countDrops(dropUnresolvedNeighbor) + countDrops(dropRule)
	queryCount := max(arrivalCount, 1)
	return Snapshot{
		QueriesPerSecond:       arrivalCount / elapsed.Seconds(),
		UnansweredShare:        min((shedCount+failedCount+withheldCount)/queryCount, 1),
		TruncatedShare:         min(max(truncatedCount, 0)/queryCount, 1),
		BlockedShare:           (ruleTruncatedCount + countDrops(dropRule)) / queryCount,
		FloodShare:             countDrops(dropFlood) / queryCount,
		LookupsPerSecond:       lookupCount / elapsed.Seconds(),
		LookupCounts:           t.latency.getCountsSince(&earlier.latency),
		LookupP50:              t.latency.getQuantileSince(&earlier.latency, 0.5),
		LookupP99:              t.latency.getQuantileSince(&earlier.latency, 0.99),
		ShedShare:              shedCount / queryCount,
		FailedShare:            min(failedCount/max(lookupCount, 1), 1),
		RefusedShare:           min(float64(t.responses[dns.RcodeRefused]-earlier.responses[dns.RcodeRefused])/queryCount, 1),
		UpdatesPerSecond:       float64(t.acknowledgedUpdateCount-earlier.acknowledgedUpdateCount) / elapsed.Seconds(),
		FailedUpdatesPerSecond: float64(t.failedUpdateCount-earlier.failedUpdateCount) / elapsed.Seconds(),
		UpdateP99:              t.updateLatency.getQuantileSince(&earlier.updateLatency, 0.99),
	}
}

type quorumProbe struct {
	mutex     sync.Mutex
	checkedAt time.Time
	err       error
	xdp       xdpProgress
	// shownVersion is the catalog version in the last reply to a probe.
	shownVersion atomic.Uint64
}

// CheckReady returns nil if the server should receive traffic, or else the reason: it is draining,
// has no zone, loses over a quarter of its queries, or reaches no quorum. A flood that is dropped
// on purpose does not count, because a withdrawal would only move it. It blocks for 750 ms at most.
func (s *Server) CheckReady() error {
	if s.isDraining.Load() {
		return ErrDraining
	}
	snapshot := s.GetSnapshot()
	if share := snapshot.ShedShare - snapshot.FloodShare; share > maxReadyShedShare {
		return fmt.Errorf("overloaded: %.0f%% of queries are shed", 100*share)
	}
	s.quorum.mutex.Lock()
	defer s.quorum.mutex.Unlock()
	if time.Since(s.quorum.checkedAt) >= quorumProbeInterval {
		// The probe also brings the catalog up to date.
		earlierVersion := kv.CatalogVersion(s.quorum.shownVersion.Load())
		s.quorum.err = s.probeQuorum()
		s.quorum.err = cmp.Or(s.quorum.err, s.checkCatalog(earlierVersion))
		s.quorum.checkedAt, s.quorum.err = time.Now(), cmp.Or(s.checkXDPLocked(), s.quorum.err)
	}
	return s.quorum.err
}

// checkCatalog takes a version that an earlier probe has shown. Every lookup fails while that is missing.
func (s *Server) checkCatalog(shownVersion kv.CatalogVersion) error {
	switch state := s.backend.Cluster.Catalog.GetState(); {
	case state.CountZones() == 0:
		return errNoZone
	case state.Version < shownVersion:
		return fmt.Errorf("the shards require catalog version %d, but only version %d is available", shownVersion, state.Version)
	default:
		return nil
	}
}

// probeQuorum reads on its own, because a withdrawn server has no lookups that would show a recovery.
func (s *Server) probeQuorum() (err error) {
	cluster, read := s.backend.Cluster, s.backend.ReadAsLookup
	if read == nil {
		read = cluster.Store.Read
	}
	ctx, cancel := context.WithTimeout(s.taskCtx, quorumProbeTimeout)
	defer cancel()
	probeErrors := make(chan error, quorumProbeCount)
	for range quorumProbeCount {
		go func() {
			name := cluster.Store.NewID()
			results, err := read(ctx, cluster.Catalog.GetState().MakeKey(kv.ProbeZone, name[:]))
			if err == nil {
				s.quorum.shownVersion.Store(uint64(results[0].CatalogVersion))
				// The shard has a quorum even if the catalog arrives only for a later probe.
				_, _ = cluster.Catalog.WaitForVersion(ctx, results[0].CatalogVersion)
			}
			probeErrors <- err
		}()
	}
	for range quorumProbeCount {
		if err = <-probeErrors; err == nil {
			return nil
		}
	}
	return fmt.Errorf("no quorum in %d random shards: %w", quorumProbeCount, err)
}
