package changelog

import (
	"time"

	"github.com/stripedns/stripedns/internal/dns/journal"
	"github.com/stripedns/stripedns/internal/kv"
)

// delayResolution joins updates whose times are close, so that a zone without a serial takes little memory.
const delayResolution = 10 * time.Millisecond

// delayMeter measures the time from the acknowledgement of each update to its serial. Events have no time, so it counts from the last
// moment at which the journal is known to have lacked the event. The result is thus too high: by up to 25 ms if the leader has sent
// kv.JournalTail.Timestamps, and otherwise by up to the interval of the readings.
type delayMeter struct {
	// waiting holds, for each zone, the number of published updates without a serial by their Unix nanosecond.
	waiting map[kv.ZoneID]map[int64]int
	// own is the last round that this sequencer has made. isCounted says that waiting has got its updates.
	own       *cursor
	isCounted bool
	// isCounting says that the running round is own, for the first time.
	isCounting bool
	// adoptedAt is the time of the last round of another sequencer. No update counts from before it.
	adoptedAt time.Time
}

// startRound precedes the calls of countUpdates for round.
func (m *delayMeter) startRound(round *cursor, now time.Time) {
	if m.own == nil || round.Generation != m.own.Generation || round.Round != m.own.Round || round.Time != m.own.Time {
		*m = delayMeter{waiting: map[kv.ZoneID]map[int64]int{}, own: round, isCounted: true}
		if round.Time != 0 {
			m.adoptedAt = time.UnixMicro(min(round.Time, now.UnixMicro()))
		}
	}
	m.isCounting, m.isCounted = !m.isCounted, true
}

// countUpdates counts the updates among the events of part. Changes of the apex are left out, since most of them are serials.
func (s *Sequencer) countUpdates(part *zoneRound, events []journal.Event) {
	m, apexKey := &s.delays, s.log.makeApexKey(part.zone)
	for index := 0; index < len(events) && m.isCounting; index++ {
		event := &events[index]
		if event.Kind != journal.Commit && (event.Transaction != kv.RequestID{} || event.Key == apexKey) {
			continue
		}
		earliest := s.orderer.GetEarliestTime(event)
		if earliest.Before(m.adoptedAt) {
			earliest = m.adoptedAt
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
