package cellmember

import (
	"math"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/cellwire"
)

// never is the deadline of a member without work.
const never time.Duration = math.MaxInt64

// pendingSpacing is the resolution of ShardStatus.Lag. It bounds the memory of a member that gets no values.
const pendingSpacing = 10 * time.Millisecond

// pendingSince says that an invalidation up to position has been pending since arrivedAt.
type pendingSince struct {
	position  kv.Position
	arrivedAt time.Duration
}

// reporter holds what a replica owes its leader, and what it waits for.
type reporter struct {
	// requester has sent a message since the last report, with echo as its time, or is 0.
	requester kv.ServerID
	echo      time.Duration
	// broadcastAt is the time at which a replica that waits for a leader reports to the whole home group.
	broadcastAt time.Duration
	pending     []pendingSince
}

func (r *reporter) requestReport(from kv.ServerID, sentAt time.Duration) {
	r.requester, r.echo = from, sentAt
}

func (r *reporter) recordPending(now time.Duration, position, asOf kv.Position) {
	count := len(r.pending)
	switch {
	case position.Compare(asOf) <= 0 || count > 0 && position.Compare(r.pending[count-1].position) <= 0:
	case count > 0 && now-r.pending[count-1].arrivedAt < pendingSpacing*time.Duration(count):
		r.pending[count-1].position = position
	default:
		r.pending = append(r.pending, pendingSince{position, now})
	}
}

func (r *reporter) expirePending(asOf kv.Position) {
	for len(r.pending) > 0 && r.pending[0].position.Compare(asOf) <= 0 {
		r.pending = r.pending[1:]
	}
}

// sendReport answers the leader. A replica that needs one and has heard none reports to the whole home group, which finds the
// leader, or wakes the group so that it elects one. It returns the time of the next such report.
func (r *replica) sendReport() (next time.Duration) {
	m := r.member
	report := cellwire.Held{Log: r.log, Range: r.held, Nonce: r.nonce, AsOf: r.asOf.Index, NeedsFence: !r.isFenced, Pressure: m.memory.pressure}
	report.IsFilling = r.fill != nil && m.hasFormat(kv.Format5)
	if r.requester != 0 {
		report.Echo = r.echo
		m.outbox.Add(r.requester, &report)
		r.requester, r.broadcastAt = 0, m.now+m.options.Tuning.ReportInterval
	}
	isWaiting := !r.isFenced || len(r.pending) > 0 || !r.isGroupActive() || r.fill != nil && r.asOf.Index < r.fill.End
	if !isWaiting && report.Pressure == cellwire.HasMemory {
		return never
	}
	if m.now >= r.broadcastAt {
		for _, server := range m.options.GetHomeGroup(r.log.Shard).Servers {
			m.outbox.Add(server, &report)
		}
		r.broadcastAt = m.now + m.options.Tuning.ReportInterval
	}
	return r.broadcastAt
}
