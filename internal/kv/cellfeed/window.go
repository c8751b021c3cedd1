package cellfeed

import (
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

// The values in flight from one server have two windows. The first is for the quorum of each generation, which are the three members that
// answer lookups with the newest values. The other members are spare. Their window follows from what the quorums use and leave over, so
// the backlog of members that return takes nothing from those that serve. See journal/recovery-of-cells.md.

// nearRoundTrip is the longest round trip, beyond the queue of the server's own link, at which bytes in flight count fully toward
// a window. Most of those to a farther or slower member have left that link, and must not keep the others waiting.
const nearRoundTrip = 10 * time.Millisecond

// maxDistanceFactor bounds the burst that distant members get before their reports can show a queue.
const maxDistanceFactor = 6

// idleWindowDivisor gives the share of Tuning.SharedWindowBytes that spare members get on a link without a queue.
const idleWindowDivisor = 3

// window bounds the values in flight to some members of all feeds.
type window struct {
	// feeds is in the order of the next turns.
	feeds []*Feed
	// freeBytes is what the running flush has left.
	freeBytes int
}

// serveFeeds calls flush for each feed. Only those that have found the window open lose their turn. Otherwise chance would pick
// the next, and some would wait many turns.
func (w *window) serveFeeds(flush func(*Feed)) {
	servedCount := 0
	for _, feed := range w.feeds {
		if w.freeBytes > 0 {
			servedCount++
		}
		if feed.isFlushing {
			flush(feed)
		}
	}
	w.feeds = append(w.feeds[servedCount:], w.feeds[:servedCount]...)
}

func (w *window) removeFeed(feed *Feed) {
	w.feeds = slices.DeleteFunc(w.feeds, func(other *Feed) bool { return other == feed })
}

// flushFeeds serves the quorums, and then the spare members.
func (s *Sender) flushFeeds(now time.Duration) {
	s.queueDelay = never
	for _, feed := range s.quorums.feeds {
		feed.isFlushing = now >= feed.dueAt || feed.needsWindow
		feed.markSpareMembers(now)
		feed.visitInFlight(now, func(m *member, _ int) {
			s.queueDelay = min(s.queueDelay, m.peer.roundTrip-m.peer.shortestRoundTrip, s.tuning.MaxRetryDelay)
		})
	}
	if s.queueDelay == never {
		s.queueDelay = 0
	}
	s.quorums.freeBytes, s.spares.freeBytes = s.tuning.SharedWindowBytes, 0
	for _, feed := range s.quorums.feeds {
		feed.visitInFlight(now, s.chargeWindow)
	}
	s.quorums.serveFeeds(func(feed *Feed) { feed.flushQuorums(now) })
	s.spares.freeBytes += s.getSpareWindow()
	s.spares.serveFeeds(func(feed *Feed) { feed.flushSpares(now) })
}

// getSpareWindow returns three quarters of what the quorums have in flight. Two members need two thirds of that to keep up with three, as
// in an import. A backlog gets more only while the quorums leave it over, and the less the longer the link's queue is.
func (s *Sender) getSpareWindow() int {
	unusedBytes := max(s.quorums.freeBytes, 0)
	idleBytes := s.tuning.SharedWindowBytes / idleWindowDivisor * int(nearRoundTrip) / int(nearRoundTrip+s.queueDelay)
	return (s.tuning.SharedWindowBytes-unusedBytes)*3/4 + min(unusedBytes, idleBytes+1)
}

func (s *Sender) getWindow(m *member) *window {
	if m.isSpare {
		return &s.spares
	}
	return &s.quorums
}

// chargeWindow gives a spare member no discount for slowness, because many that return together are all slow.
func (s *Sender) chargeWindow(m *member, byteCount int) {
	near := nearRoundTrip + s.queueDelay
	discount := max(min(m.peer.shortestRoundTrip/near, maxDistanceFactor), 1)
	if !m.isSpare {
		discount = max(discount, (m.peer.roundTrip-m.peer.shortestRoundTrip)/near)
	}
	s.getWindow(m).freeBytes -= byteCount / int(discount)
}

// markSpareMembers sets isSpare of each member that, in each of its generations, three others could replace with newer values.
func (f *Feed) markSpareMembers(now time.Duration) {
	for _, m := range f.members {
		m.isSpare = true
	}
	for _, g := range f.gates {
		served := getQuorumIndex(&g.members, func(m *member) kv.Index {
			if m.isFilling || m.peer.isSilent(now, f.sender.tuning) {
				return 0
			}
			return m.asOf
		})
		for _, m := range g.members {
			m.isSpare = m.isSpare && m.asOf < served
		}
	}
}
