package cellmember

import (
	"cmp"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

// State is the stage of a member of one shard.
type State uint8

// The values are part of the wire format.
const (
	// Waiting needs a leader: for its stream, its fence or the activation of its generation. Or it lacks the lease.
	Waiting State = iota
	// Filling lacks values from before its stream.
	Filling
	// Serving answers the reads of its generation.
	Serving
)

// String returns the lower-case name of the state.
func (s State) String() string { return [...]string{"waiting", "filling", "serving"}[min(s, Serving)] }

// ShardStatus describes the server's member of one shard.
type ShardStatus struct {
	Shard kv.ShardID
	State State
	// Generations lists those whose reads the member answers.
	Generations []kv.Generation
	// AsOf is the last log entry whose values the member has.
	AsOf                   kv.Index
	KeyCount, PendingCount int
	// Lag is the time for which the oldest pending invalidation has waited for its value.
	Lag time.Duration
}

// GetStatus describes each shard, in order.
func (m *Member) GetStatus() []ShardStatus {
	now := m.options.Now()
	statuses := make([]ShardStatus, len(m.replicas))
	for index, r := range m.replicas {
		status := ShardStatus{Shard: r.log.Shard, AsOf: r.asOf.Index, KeyCount: r.table.Len(), PendingCount: r.table.PendingCount()}
		if r.fill != nil {
			status.State = Filling
		} else if r.isExact() && r.isFenced {
			for _, group := range r.groups {
				if hasLease := m.options.Tables.HasLease; slices.Contains(r.active, group.Epoch) && (hasLease == nil || hasLease(group.Epoch)) {
					status.State, status.Generations = Serving, append(status.Generations, group.Epoch)
				}
			}
		}
		if len(r.pending) > 0 {
			status.Lag = now - r.pending[0].arrivedAt
		}
		statuses[index] = status
	}
	slices.SortFunc(statuses, func(a, b ShardStatus) int { return cmp.Compare(a.Shard, b.Shard) })
	return statuses
}

// isGroupActive reports whether every group of the member is active.
func (r *replica) isGroupActive() bool {
	return !slices.ContainsFunc(r.groups, func(group kv.Group) bool { return !slices.Contains(r.active, group.Epoch) })
}
