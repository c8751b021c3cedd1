package changelog

import (
	"time"

	"github.com/stripedns/stripedns/internal/dns/journal"
	"github.com/stripedns/stripedns/internal/kv"
)

// delayResolution joins updates whose times are close, so that a zone without a serial takes little memory.
const delayResolution = 10 * time.Millisecond

// delayMeter measures the time from the acknowledgement of each update to its serial. Events have no time, so it counts from the last
// moment at which the journal is known to have lacked the event. The result is thus an upper bound.
type delayMeter struct {
	// waiting holds, for each zone, the number of published updates without a serial by their Unix nanosecond.
	waiting map[kv.ZoneID]map[int64]int
	// generation and round are those of the last cursor. isRepeated says that its updates were counted before.
	generation, round uint64
	isRepeated        bool
	// startedAt is the time of the first cursor, and stands in for that of an event which precedes the first pass.
	startedAt time.Time
}

// startRound precedes the calls of addEvents for round.
func (m *delayMeter) startRound(round *cursor) {
	m.isRepeated = m.waiting == nil || round.Generation == m.generation && round.Round == m.round
	if m.waiting == nil {
		m.waiting = map[kv.ZoneID]map[int64]int{}
	}
	if m.generation, m.round = round.Generation, round.Round; m.startedAt.IsZero() && round.Time != 0 {
		m.startedAt = time.UnixMicro(round.Time)
	}
}

// countUpdates counts the updates among the events of part. Changes of the apex are left out, since most of them are serials.
func (s *Sequencer) countUpdates(part *zoneRound, events []journal.Event) {
	m, apexKey := &s.delays, s.log.makeApexKey(part.zone)
	for index := 0; index < len(events) && !m.isRepeated; index++ {
		event := &events[index]
		if event.Kind != journal.Commit && (event.Transaction != kv.RequestID{} || event.Key == apexKey) {
			continue
		}
		earliest := s.orderer.GetEarliestTime(event)
		if earliest.IsZero() {
			earliest = m.startedAt
		}
		if earliest.IsZero() {
			continue
		}
		if m.waiting[part.zone.ID] == nil {
			m.waiting[part.zone.ID] = map[int64]int{}
		}
		m.waiting[part.zone.ID][earliest.Truncate(delayResolution).UnixNano()]++
	}
}

// reportDelays follows the seal of the zone id.
func (s *Sequencer) reportDelays(id kv.ZoneID) {
	if s.options.OnDelay != nil {
		now := s.options.Now()
		for earliest, count := range s.delays.waiting[id] {
			s.options.OnDelay(max(now.Sub(time.Unix(0, earliest)), 0), count)
		}
	}
	delete(s.delays.waiting, id)
}
