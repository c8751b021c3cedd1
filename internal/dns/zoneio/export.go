package zoneio

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/changelog"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zonefile"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/transaction"
)

const (
	// recordsPerBatch bounds what one scan buffers between calls of the consumer.
	recordsPerBatch  = 256
	maxSnapshotCount = 3
)

// ExportText writes a snapshot of the zone as a master file: the SOA record, then the others in no
// particular order. The snapshot holds every update that was acknowledged before the call, and no part
// of an update without the rest. After an error, the output is incomplete and must be discarded.
// The snapshot can hold updates that its serial does not.
func (c *Cluster) ExportText(ctx context.Context, apex []byte, writer io.Writer) error {
	return c.writeMasterFile(ctx, apex, c.takeSnapshot, writer)
}

// ExportSerial is ExportText for exactly the content of one serial, so that a secondary can load the file and continue by IXFR.
// It waits until the acknowledged updates have their serial.
func (c *Cluster) ExportSerial(ctx context.Context, apex []byte, writer io.Writer) error {
	state, err := c.Catalog.Refresh(ctx)
	if err != nil {
		return fmt.Errorf("read the zone catalog: %w", err)
	}
	served := state.FindZone(catalog.Name(apex))
	if served == nil || state.CheckConverted() != nil {
		return c.ExportText(ctx, apex, writer) // A read-only cluster seals no serial.
	}
	if err := c.WaitForSerial(ctx, served); err != nil {
		return fmt.Errorf("export zone %s (`stripedns backup` needs no serial): %w", served.Name, err)
	}
	return c.writeMasterFile(ctx, apex, c.takeSerialSnapshot, writer)
}

func (c *Cluster) writeMasterFile(ctx context.Context, apex []byte, takeSnapshot snapshotFunc, writer io.Writer) error {
	var mutex sync.Mutex
	digest := contentDigest{apex: apex}
	buffers := sync.Pool{New: func() any { return new([]byte) }}
	entry, err := c.exportZone(ctx, apex, takeSnapshot, func(records []zone.Record) error {
		text := buffers.Get().(*[]byte)
		defer buffers.Put(text)
		*text = (*text)[:0]
		for index := range records {
			*text = zonefile.AppendRecord(*text, &records[index])
		}
		if records[0].Type == dns.TypeSOA {
			*text = append(*text, ExportStartComment+"\n"...)
		}
		if digest.add(records); c.exportCounters != nil {
			c.exportCounters.scannedRecords.Add(int64(len(records)))
		}
		mutex.Lock()
		defer mutex.Unlock()
		_, err := writer.Write(*text)
		return err
	})
	if err == nil && c.partial == nil {
		state, id := c.Catalog.GetState(), rand.Uint64() //nolint:gosec // The ID is no secret.
		_, err = fmt.Fprintf(writer, exportEndFormat+"\n", getZoneTag(state, entry), digest.getSum(entry.Signing != nil), id, getNameTag(state, entry))
	}
	return err
}

// ExportRecords passes the snapshot of ExportText to visit, one call at a time. The first call has only
// the SOA record. The records of one name are in one call, and are valid only during it.
func (c *Cluster) ExportRecords(ctx context.Context, apex []byte, visit func([]zone.Record) error) error {
	_, err := c.exportZone(ctx, apex, c.takeSnapshot, serializeCalls(visit))
	return err
}

var errTooLargeToHold = errors.New("the export exceeds what can be held back")

// ExportResumable is ExportRecords for a consumer that cannot start again. Only the scan of a serial survives the loss of
// its pins, so a zone that heldOutput cannot hold is read at the serial that covers the acknowledged updates, if it gets one.
func (c *Cluster) ExportResumable(ctx context.Context, apex []byte, visit func([]zone.Record) error) error {
	if c.Catalog.GetState().CheckConverted() != nil {
		return c.ExportRecords(ctx, apex, visit)
	}
	instant, err := c.takeSnapshot(ctx, apex)
	if err != nil {
		return err
	}
	output := &heldOutput{visit: visit}
	err = instant.export(ctx, apex, func(records []zone.Record) error {
		if output.hold(records) {
			return nil
		}
		return errTooLargeToHold
	})
	if err == nil {
		return output.release()
	}
	output.discard()
	if !errors.Is(err, errTooLargeToHold) && !errors.Is(err, kv.ErrNoQuorum) && !errors.Is(err, transaction.ErrIntentResolved) {
		return fmt.Errorf("export zone %s: %w", zone.FormatName(apex), err)
	}
	hasSerial := c.WaitForSerial(ctx, instant.entry) == nil
	takeSnapshot := func(ctx context.Context, apex []byte) (*snapshot, error) {
		if hasSerial {
			if serial, err := c.takeSerialSnapshot(ctx, apex); err == nil {
				return serial, nil
			}
		}
		return c.takeSnapshot(ctx, apex)
	}
	_, err = c.exportZone(ctx, apex, takeSnapshot, serializeCalls(visit))
	return err
}

// ScanRecords is ExportRecords without the pause of the zone's updates. It reads each shard at another instant, so it
// can show part of an update, and can miss or repeat the records that a concurrent split moves.
func (c *Cluster) ScanRecords(ctx context.Context, apex []byte, visit func([]zone.Record) error) error {
	_, err := c.exportZone(ctx, apex, c.takeUnalignedSnapshot, serializeCalls(visit))
	return err
}

// serializeCalls returns a function that calls visit one call at a time, and not after an error.
func serializeCalls[T any](visit func([]T) error) func([]T) error {
	var mutex sync.Mutex
	var err error
	return func(batch []T) error {
		mutex.Lock()
		defer mutex.Unlock()
		if err == nil {
			err = visit(batch)
		}
		return err
	}
}

// exportZone calls visit with the SOA record, and then from several goroutines. Members lose their
// pins when they restart, so it takes a new snapshot if a scan finds no quorum before the first call.
func (c *Cluster) exportZone(ctx context.Context, apex []byte, takeSnapshot snapshotFunc, visit func([]zone.Record) error) (*catalog.Zone, error) {
	for attempt := 1; ; attempt++ {
		snapshot, err := takeSnapshot(ctx, apex)
		if (errors.Is(err, changelog.ErrConcurrentChange) || errors.Is(err, transaction.ErrIntentResolved)) && attempt < maxSnapshotCount {
			continue
		}
		if err != nil {
			return nil, err
		}
		output := &heldOutput{visit: visit}
		if err = snapshot.export(ctx, apex, output.add); err == nil {
			err = output.release()
		}
		output.discard()
		switch {
		case err == nil || errors.Is(err, context.Canceled):
			return snapshot.entry, err
		case !errors.Is(err, kv.ErrNoQuorum) && !errors.Is(err, transaction.ErrIntentResolved) || output.isReleased || attempt == maxSnapshotCount:
			return nil, fmt.Errorf("export zone %s: %w", zone.FormatName(apex), err)
		}
	}
}

// export is one attempt of exportZone. It releases the snapshot's pins.
func (s *snapshot) export(ctx context.Context, apex []byte, visit func([]zone.Record) error) error {
	if !s.isShared {
		defer func() { s.cluster.Scanner.ReleasePin(ctx, s.pin) }()
	}
	soa, err := s.findSOA(ctx)
	if err == nil {
		err = visit([]zone.Record{soa})
	}
	scan := s.scanStripes
	if s.view != nil {
		scan = s.scanSerial
	}
	if err == nil {
		err = scan(ctx, func() stripeVisitor { return (&recordBatcher{apex: apex, view: s.view, visit: visit}).addStripes })
	}
	if err == nil && s.view != nil {
		if records := s.view.ListUnvisited(); len(records) > 0 {
			err = visit(records)
		}
	}
	if err == nil {
		err = s.checkServed(ctx)
	}
	return err
}

// recordBatcher decodes the stripes of one goroutine.
type recordBatcher struct {
	apex    []byte
	view    *changelog.View
	visit   func([]zone.Record) error
	decoder zone.Decoder
	records []zone.Record
}

func (b *recordBatcher) addStripes(items []kv.Item) error {
	for index, item := range items {
		stripe, err := b.decoder.Decode(item.Value, b.apex)
		if err != nil {
			return err
		}
		if b.view != nil {
			stripe.Records = b.view.Undo(item.Key, stripe.Records)
		}
		if len(stripe.Name) == len(b.apex) {
			stripe.Records = slices.DeleteFunc(stripe.Records, func(record zone.Record) bool { return record.Type == dns.TypeSOA })
		}
		b.records = append(b.records, stripe.Records...)
		if len(b.records) >= recordsPerBatch || index == len(items)-1 && len(b.records) > 0 {
			if err := b.visit(b.records); err != nil {
				return err
			}
			b.records = b.records[:0]
			b.decoder.Reset()
		}
	}
	return nil
}
