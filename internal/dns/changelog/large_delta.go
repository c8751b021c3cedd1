package changelog

import (
	"context"
	"hash/maphash"
	"slices"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/dns/journal"
	"github.com/stripedns/stripedns/internal/dns/zone"
)

// minLargeDeltaSize is the size of the changes from which VisitRecords makes no Delta, which would take about ten times as much.
const minLargeDeltaSize = maxQueuedBytes

// largeDelta keeps the changes of a serial encoded, and a count for each record. It decodes them again for the removals and for the additions.
type largeDelta struct {
	history *History
	batches []*batch
	// soa has only the SOA records.
	soa    Delta
	seeds  [2]maphash.Seed
	counts map[fingerprint]int32
	buffer []byte
}

// fingerprint stands for the identity of a record. Its seeds are random, so nobody can choose two records that share one.
type fingerprint [2]uint64

// VisitRecords is Visit for the records of an incremental transfer: the removed and then the added ones of each delta.
func (h *History) VisitRecords(ctx context.Context, visit func([]zone.Record) error) error {
	return h.visitDeltas(ctx, func(batches []*batch, size int) (func() error, error) {
		if size < minLargeDeltaSize {
			delta, err := h.sumBatches(batches)
			return func() error { return visit(slices.Concat(delta.Removed, delta.Added)) }, err
		}
		delta := &largeDelta{history: h, batches: batches, seeds: [...]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}, counts: map[fingerprint]int32{}}
		return func() error {
			if err := delta.visitRecords(delta.soa.Removed, -1, visit); err != nil {
				return err
			}
			return delta.visitRecords(delta.soa.Added, 1, visit)
		}, delta.countRecords()
	})
}

func (d *largeDelta) makeFingerprint(record *zone.Record) fingerprint {
	d.buffer = record.AppendIdentity(d.buffer[:0])
	return fingerprint{maphash.Bytes(d.seeds[0], d.buffer), maphash.Bytes(d.seeds[1], d.buffer)}
}

func (d *largeDelta) countRecords() (err error) {
	d.soa, err = sumChanges(func(visitSOA recordVisitor) error {
		return visitChanges(d.batches, d.history.zone, func(event *journal.Event, record *zone.Record, increment int) {
			if record.Type == dns.TypeSOA {
				visitSOA(event, record, increment)
			} else {
				d.counts[d.makeFingerprint(record)] += int32(increment)
			}
		})
	})
	return d.history.checkDelta(&d.soa, err)
}

// visitRecords passes pending to visit, and then each record whose count has that sign.
func (d *largeDelta) visitRecords(pending []zone.Record, sign int32, visit func([]zone.Record) error) error {
	for index := range d.batches {
		err := visitChanges(d.batches[index:index+1], d.history.zone, func(_ *journal.Event, record *zone.Record, increment int) {
			if int32(increment) != sign {
				return
			}
			if key := d.makeFingerprint(record); d.counts[key]*sign > 0 {
				pending = append(pending, *record)
				delete(d.counts, key)
			}
		})
		if err == nil && len(pending) > 0 {
			pending, err = nil, visit(pending)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
