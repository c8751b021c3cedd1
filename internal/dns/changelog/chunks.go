package changelog

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/stripedns/stripedns/internal/dns/journal"
	"github.com/stripedns/stripedns/internal/kv"
)

// chunksPerMaxMemory leaves room in Options.MaxEventMemory for the copies of a chunk in batches, segments and writes.
const chunksPerMaxMemory = 4

// listOversizedZones returns, in order, the zones whose events exceed maxBytes.
func listOversizedZones(events []journal.Event, maxBytes int) []kv.ZoneID {
	sizes := map[kv.ZoneID]int{}
	for index := range events {
		sizes[events[index].Key.Zone()] += events[index].GetBacklogSize()
	}
	return slices.DeleteFunc(listZones(events), func(id kv.ZoneID) bool { return sizes[id] <= maxBytes })
}

// weighEvent returns what event counts toward ChunkSize, which does not depend on whether a leader has abridged it.
func (c *cursor) weighEvent(event *journal.Event) int {
	if slices.Contains(c.Delegated, event.Key.Zone()) {
		return event.GetAbridgedMemorySize()
	}
	return event.GetMemorySize()
}

// applyRoundInChunks is applyRound for the stored cursor, if that has a ChunkSize. It reads the events itself, and sets s.held.
func (s *Sequencer) applyRoundInChunks(ctx context.Context, round *cursor) error {
	changed, storeRound := map[kv.ZoneID][]journal.Event{}, func() error { return nil }
	for _, id := range round.Changed {
		changed[id] = []journal.Event{}
	}
	parts, err := s.divideRound(ctx, round, changed, round.IsBusy, storeRound)
	if err != nil {
		return err
	}
	var chunk []journal.Event
	journals, size := s.getJournals(round.Delegated), 0
	s.held, journals.MaxBytes = nil, math.MaxInt // The sequencer that stored the round has checked its size.
	err = journals.VisitEvents(ctx, &round.From, round.To.Ends, func(event *journal.Event) (err error) {
		if !round.To.Includes(event) {
			s.held = append(s.held, *event)
		} else if chunk, size = append(chunk, *event), size+round.weighEvent(event); size >= round.ChunkSize {
			err = s.appendChunk(ctx, parts, chunk)
			chunk, size = nil, 0
		}
		return err
	})
	if err != nil {
		return s.handleReadError(ctx, round, err)
	}
	if err := s.appendChunk(ctx, parts, chunk); err != nil {
		return err
	}
	return s.runParts(ctx, round, parts, storeRound)
}

// appendChunk passes each of parts its events, and returns an error that fails the round.
func (s *Sequencer) appendChunk(ctx context.Context, parts []*zoneRound, events []journal.Event) error {
	byZone := s.groupByZone(events)
	s.log.runAll(len(parts), func(index int) {
		if events := byZone[parts[index].zone.ID]; events != nil && !parts[index].isOversized {
			parts[index].appendChunk(ctx, events)
		}
	})
	for _, part := range parts {
		s.countUpdates(part, byZone[part.zone.ID])
		if part.err != nil && !isZoneError(part.err) {
			return fmt.Errorf("zone %s: %w", part.zone.Name, part.err)
		}
	}
	return nil
}
