package changelog

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/dns/journal"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

// Change is what one log entry has done to the records of one stripe.
type Change struct {
	// Index is its position in the Step. The indexes ascend, with gaps.
	Index  int
	Author kv.AuthorID
	// Time is that of the sequencer's round.
	Time           time.Time
	Removed, Added []zone.Record
}

// Step is a Delta whose changes are not summed.
type Step struct {
	From, To uint32

	history *History
	batches []*batch
}

// VisitSteps passes the steps to visit, oldest first, until that fails. It returns ErrNoHistory if a trim overtakes it. It ignores Budget.
func (h *History) VisitSteps(ctx context.Context, visit func(*Step) error) error {
	for start := h.start; start.batch < h.end.batch; {
		batches, end, err := h.readBatches(ctx, start)
		if err != nil {
			return err
		}
		closing := batches[len(batches)-1].Seal
		if batches, err = h.readParts(ctx, batches); err != nil {
			return err
		}
		if err := visit(&Step{From: closing.From, To: closing.To, history: h, batches: batches}); err != nil {
			return err
		}
		start = end
	}
	return nil
}

// VisitChanges passes the changes from firstIndex on to visit, until that fails. Those of one stripe are in their order. It leaves
// out the records that a split has moved, and an SOA record of which only the serial has changed.
func (s *Step) VisitChanges(firstIndex int, visit func(*Change) error) error {
	// movedCounts counts, by identity, the records that splits have removed and not added yet.
	movedCounts := map[string]int{}
	err := s.visitEvents(func(_ int, event *journal.Event, _ *batch) error {
		if !isSplit(event) {
			return nil
		}
		return s.visitRecords(event, func(_ *journal.Event, record *zone.Record, increment int) {
			movedCounts[string(record.AppendIdentity(nil))] -= increment
		})
	})
	if err != nil {
		return err
	}
	return s.visitEvents(func(index int, event *journal.Event, current *batch) error {
		mayBeMove := len(movedCounts) > 0 && event.Author == 0
		if isSplit(event) || index < firstIndex && !mayBeMove {
			return nil
		}
		change := Change{Index: index, Author: event.Author, Time: time.UnixMicro(current.Time)}
		err := s.visitRecords(event, func(_ *journal.Event, record *zone.Record, increment int) {
			switch {
			case increment < 0:
				change.Removed = append(change.Removed, *record)
			case mayBeMove && movedCounts[string(record.AppendIdentity(nil))] > 0:
				movedCounts[string(record.AppendIdentity(nil))]--
			default:
				change.Added = append(change.Added, *record)
			}
		})
		if change.removeSerialChange(); err != nil || index < firstIndex || len(change.Removed)+len(change.Added) == 0 {
			return err
		}
		return visit(&change)
	})
}

func (s *Step) visitEvents(visit func(index int, event *journal.Event, current *batch) error) error {
	index := 0
	for _, current := range s.batches {
		events, err := journal.ParseEvents(current.Changes)
		if err != nil {
			return s.describeMalformed(err)
		}
		for position := range events {
			if err := visit(index, &events[position], current); err != nil {
				return err
			}
			index++
		}
	}
	return nil
}

func (s *Step) visitRecords(event *journal.Event, visit recordVisitor) error {
	if err := visitEvents([]journal.Event{*event}, s.history.zone, visit); err != nil {
		return s.describeMalformed(err)
	}
	return nil
}

func (s *Step) describeMalformed(cause error) error {
	return fmt.Errorf("serial %d of zone %s: %w: %w", s.To, s.history.zone.Name, ErrMalformedDelta, cause)
}

func (c *Change) removeSerialChange() {
	before, after := zone.FindSOA(c.Removed), zone.FindSOA(c.Added)
	if before != nil && after != nil && zone.SumHashes([]zone.Record{*before}) == zone.SumHashes([]zone.Record{*after}) {
		isSOA := func(record zone.Record) bool { return record.Type == dns.TypeSOA }
		c.Removed, c.Added = slices.DeleteFunc(c.Removed, isSOA), slices.DeleteFunc(c.Added, isSOA)
	}
}
