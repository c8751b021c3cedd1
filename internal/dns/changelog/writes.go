package changelog

import (
	"context"
	"fmt"
	"slices"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/journal"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

// WriteVisitor receives, for each RRset that one update has written in one stripe, one or more records with its name and type. An update
// also writes the RRsets that it leaves as they were. The type ANY stands for all RRsets of a name.
type WriteVisitor func(written []zone.Record) error

// VisitWrites visits the writes from start up to end, a result of ReadEnd. It returns ErrNoHistory if some are missing.
func (l *Log) VisitWrites(ctx context.Context, served *catalog.Zone, start, end Position, visit WriteVisitor) error {
	h, err := l.readHistory(ctx, served)
	if err != nil {
		return err
	}
	return h.visitWrites(ctx, start, end.Batch, visit)
}

// VisitLatestWrites visits the writes from *start on, and advances *start. It waits for no serial, and this or the next call may repeat some writes.
// It returns, by shard ID minus 1, the position in each journal from which events may not have been visited, or nil if there are no journals yet.
func (l *Log) VisitLatestWrites(ctx context.Context, served *catalog.Zone, start *Position, visit WriteVisitor) (journalEnds []uint64, _ error) {
	state, err := l.readZoneState(ctx, served.ID, l.newPoller(backlogTimeout))
	if err != nil {
		return nil, err
	}
	h, err := l.newHistory(ctx, served, state)
	if err == nil {
		err = h.visitWrites(ctx, *start, h.head.BatchCount, visit)
	}
	if err != nil {
		return nil, err
	}
	*start = h.exportPosition(position{h.head.NextSegment, h.head.BatchCount})
	hasAuthors, unpublished := l.Catalog.GetState().GetFormat() >= kv.Format4, &batch{}
	for index := range state.unpublished {
		// The journals may have the new stripe of a split before the event that shows it to be one.
		event := &state.unpublished[index]
		if isMove := hasAuthors && event.Author == 0 && len(event.Old) == 0; event.Kind == journal.Change && !isMove {
			unpublished.Changes = event.AppendChange(unpublished.Changes)
		}
	}
	return state.journalEnds, h.visitRoundWrites(ctx, []*batch{unpublished}, visit)
}

func (h *History) visitWrites(ctx context.Context, start Position, endBatch uint64, visit WriteVisitor) error {
	errGap := fmt.Errorf("some later changes of zone %s are missing: %w", h.zone.Name, ErrNoHistory)
	if h.setStart(start) != nil || h.head.IsInterrupted {
		return errGap
	}
	var round []*batch
	next := h.start
	for ; next.batch < endBatch && next.segment <= h.head.NextSegment; next.segment++ {
		segment, err := h.getSegment(ctx, next.segment, next.segment, next.segment+segmentsPerRead)
		if err != nil {
			return err
		}
		for index := range segment {
			switch current := &segment[index]; {
			case current.Number < next.batch || current.Number >= endBatch:
			case current.Number > next.batch || current.Seal != nil && current.Seal.IsPartial:
				return errGap
			default:
				if len(round) > 0 && round[0].Time != current.Time {
					if err := h.visitRoundWrites(ctx, round, visit); err != nil {
						return err
					}
					round = nil
				}
				round, next.batch = append(round, current), next.batch+1
			}
		}
	}
	if next.batch < endBatch {
		return errGap
	}
	return h.visitRoundWrites(ctx, round, visit)
}

// visitRoundWrites takes all batches of a round, so that it has each split whole.
func (h *History) visitRoundWrites(ctx context.Context, batches []*batch, visit WriteVisitor) error {
	batches, err := h.readParts(ctx, batches)
	if err != nil {
		return err
	}
	return (&Step{history: h, batches: batches}).VisitChanges(0, OrderByShard, func(change *Change) error {
		return visit(slices.Concat(change.Removed, change.Added, change.Unchanged))
	})
}
