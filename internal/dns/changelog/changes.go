package changelog

import (
	"cmp"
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
	// Unchanged is the result of zone.ListUnchanged. It excludes Removed and Added.
	Unchanged []zone.Record
}

// Order determines the indexes of the changes of a Step.
type Order uint8

const (
	// OrderByShard is the stored order. It keeps that of each stripe, but a split moves names to other stripes.
	OrderByShard Order = iota
	// OrderByName keeps the order of each name: in each round, the stripes that it splits come first, each before its descendants.
	OrderByName
)

// Step is a Delta whose changes are not summed.
type Step struct {
	From, To uint32
	// Start precedes the step, and End follows it.
	Start, End Position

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
		step := &Step{From: closing.From, To: closing.To, Start: h.exportPosition(start), End: h.exportPosition(end), history: h, batches: batches}
		if err := visit(step); err != nil {
			return err
		}
		start = end
	}
	return nil
}

// VisitChanges passes the changes from firstIndex on to visit, until that fails. It leaves
// out the records that a split has moved, and an SOA record of which only the serial has changed.
func (s *Step) VisitChanges(firstIndex int, order Order, visit func(*Change) error) error {
	// movedCounts counts, by identity, the records that splits have removed and not added yet.
	movedCounts := map[string]int{}
	splitSizes := map[roundKey]int{}
	err := s.visitEvents(s.batches, func(event *journal.Event, current *batch) error {
		if !isSplit(event) {
			return nil
		}
		if order == OrderByName {
			splitSizes[roundKey{current.Time, event.Key}] = len(zone.GetValueName(event.New, s.history.zone.Layout.Apex))
		}
		return s.visitRecords(event, func(_ *journal.Event, record *zone.Record, increment int) {
			movedCounts[string(record.AppendIdentity(nil))] -= increment
		})
	})
	if err != nil {
		return err
	}
	index := -1
	return s.visitSplitsFirst(splitSizes, func(event *journal.Event, current *batch) error {
		mayBeMove := len(movedCounts) > 0 && event.Author == 0
		if index++; isSplit(event) || index < firstIndex && !mayBeMove {
			return nil
		}
		change := Change{Index: index, Author: event.Author, Time: time.UnixMicro(current.Time)}
		change.Unchanged = zone.ListUnchanged(event.Old, event.New, s.history.zone.Layout.Apex)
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
		if change.removeSerialChange(); err != nil || index < firstIndex || len(change.Removed)+len(change.Added)+len(change.Unchanged) == 0 {
			return err
		}
		return visit(&change)
	})
}

// roundKey is a key together with the time of a round.
type roundKey struct {
	time int64
	key  kv.Key
}

type eventVisitor func(event *journal.Event, current *batch) error

// visitSplitsFirst visits the events of each round, starting with the keys of splitSizes, which holds the sizes of their names.
func (s *Step) visitSplitsFirst(splitSizes map[roundKey]int, visit eventVisitor) error {
	if len(splitSizes) == 0 {
		return s.visitEvents(s.batches, visit)
	}
	for remaining := s.batches; len(remaining) > 0; {
		count := 1
		for count < len(remaining) && remaining[count].Time == remaining[0].Time {
			count++
		}
		round := remaining[:count]
		remaining = remaining[count:]
		getSize := func(event *journal.Event) int { return splitSizes[roundKey{round[0].Time, event.Key}] }
		var first []journal.Event
		err := s.visitEvents(round, func(event *journal.Event, _ *batch) error {
			if getSize(event) > 0 {
				first = append(first, *event)
			}
			return nil
		})
		slices.SortStableFunc(first, func(a, b journal.Event) int { return cmp.Compare(getSize(&a), getSize(&b)) })
		for index := 0; index < len(first) && err == nil; index++ {
			err = visit(&first[index], round[0])
		}
		if err != nil {
			return err
		}
		err = s.visitEvents(round, func(event *journal.Event, current *batch) error {
			if getSize(event) > 0 {
				return nil
			}
			return visit(event, current)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *Step) visitEvents(batches []*batch, visit eventVisitor) error {
	for _, current := range batches {
		events, err := journal.ParseEvents(current.Changes)
		if err != nil {
			return s.describeMalformed(err)
		}
		for position := range events {
			if err := visit(&events[position], current); err != nil {
				return err
			}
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
