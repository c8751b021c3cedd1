package zoneio

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"runtime"
	"slices"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/changelog"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zonefile"
)

// Inspection compares an input with a served zone as a replacement does, but pauses and changes nothing.
type Inspection struct {
	Zone    *catalog.Zone
	Content *zonefile.Zone
	Summary Summary
	// StartSerial was served before the input was read, and has every update that was acknowledged before the call of Inspect.
	StartSerial uint32
	// Start follows those updates in the history, and precedes every change after StartSerial.
	Start changelog.Position
	// Serial is the one that Compare has read.
	Serial uint32

	job           *importJob
	compared      comparison
	stopReporting func()
}

// Inspect reads and validates the input for a zone that accepts updates. It uses Origin, Progress and ExpectedDeletions of options.
// checkZone is called before the input is read, if the origin is known, and otherwise at its first record. The caller closes the result.
func (c *Cluster) Inspect(ctx context.Context, source Source, options Options, checkZone func(*catalog.Zone) error) (*Inspection, error) {
	j := &importJob{Cluster: c, options: options}
	i := &Inspection{job: j, stopReporting: j.counters.startReporting(options.Progress)}
	readOptions := j.makeReadOptions()
	readOptions.IgnoresSignatures = func() bool { return i.Zone.Signing != nil }
	readOptions.FindReplaced = func(apex []byte) (_ *zone.SOA, err error) {
		if i.Zone == nil {
			err = i.findZone(ctx, catalog.Name(apex), checkZone)
		}
		return nil, err
	}
	var err error
	if options.Origin != nil {
		_, err = readOptions.FindReplaced(options.Origin)
	}
	if err == nil {
		i.Content, err = source(ctx, readOptions)
	}
	switch {
	case err != nil:
	case i.Zone.Signing != nil:
		err = checkInputKeys(ctx, i.Content, i.Zone.Signing)
	case i.Content.Layout.Chain != nil:
		err = fmt.Errorf("the input is signed and zone %s is not, so only a replacement can import it: %w", i.Zone.Name, catalog.ErrInvalid)
	}
	if err != nil {
		return nil, errors.Join(err, i.Close())
	}
	i.Summary = summarize(i.Content)
	return i, nil
}

func (i *Inspection) findZone(ctx context.Context, name catalog.Name, checkZone func(*catalog.Zone) error) error {
	state, err := i.job.Catalog.Refresh(ctx)
	if err != nil {
		return fmt.Errorf("read the zone catalog: %w", err)
	}
	switch i.Zone = state.FindZone(name); {
	case i.Zone == nil:
		return fmt.Errorf("zone %s %w, so it has no difference: import it as a whole", name, catalog.ErrNotFound)
	case i.Zone.IsSecondary():
		return newSecondaryError(name)
	case i.Zone.HasStaticSignatures():
		return fmt.Errorf("zone %s was signed elsewhere and accepts no update, so only a replacement can change it: %w", name, catalog.ErrInvalid)
	}
	i.job.replaced = i.Zone
	if err := cmp.Or(state.CheckConverted(), checkZone(i.Zone)); err != nil {
		return err
	}
	if err := i.job.WaitForSerial(ctx, i.Zone); err != nil {
		return err
	}
	if i.Start, err = i.job.GetLog().ReadEnd(ctx, i.Zone); err != nil {
		return err
	}
	i.StartSerial, err = i.job.ReadSealedSerial(ctx, i.Zone)
	return err
}

// Close ends the reports of progress, and releases the input.
func (i *Inspection) Close() error {
	if i.stopReporting(); i.Content == nil {
		return nil
	}
	return i.Content.Close()
}

// Compare passes the records of the input, and those of the zone's latest serial, to the visitors. Calls are concurrent, and the
// records are valid only during one. Those of one name of the input are adjacent.
func (i *Inspection) Compare(ctx context.Context, visitInput, visitServed func([]zone.Record) error) error {
	j := i.job
	i.compared = comparison{input: j.newInventory(i.Content), served: j.newInventory(i.Content), isComplete: true}
	err := i.Content.ShareRecords(ctx, runtime.GOMAXPROCS(0), func(batches iter.Seq[zonefile.Batch]) error {
		for batch := range batches {
			i.compared.input.add(batch.Records)
			if err := visitInput(batch.Records); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	j.counters.CheckedRecords.Store(0) // The progress now shows the scan.
	entry, err := j.exportZone(ctx, i.Zone.Layout.Apex, j.takeSerialSnapshot, func(records []zone.Record) error {
		if records[0].Type == dns.TypeSOA {
			i.Serial = records[0].GetSerial()
		}
		j.counters.scannedRecords.Add(int64(len(records)))
		i.compared.served.add(records)
		return visitServed(records)
	})
	if err == nil && entry.ID != i.Zone.ID {
		return errNotServed
	}
	return err
}

// FindExportSerial follows Compare. If the input is an export from whose content the history leads to the present one, it returns the serial
// of that export. It returns ErrOutdatedExport for another export that the zone has changed since.
func (i *Inspection) FindExportSerial(ctx context.Context) (*uint32, error) {
	if !i.job.comments.isExportOf(i.job.Catalog.GetState(), i.Zone) {
		return nil, nil
	}
	serial, isSigned := i.Content.SOA.GetSerial(0), i.Zone.Signing != nil
	removed, added := contentDigest{apex: i.Zone.Layout.Apex}, contentDigest{apex: i.Zone.Layout.Apex}
	history, err := i.job.OpenChanges(ctx, i.Zone, serial, &i.Serial)
	if err == nil && history != nil {
		err = history.Visit(ctx, func(delta *changelog.Delta) error {
			removed.add(delta.Removed)
			added.add(delta.Added)
			return nil
		})
	}
	if errors.Is(err, changelog.ErrNoHistory) || err == nil &&
		i.job.comments.digest-removed.getSum(isSigned)+added.getSum(isSigned) != i.compared.served.getSum(isSigned) {
		return nil, i.job.checkOutdatedExport(&i.compared)
	}
	return &serial, err
}

// ListRisks follows Compare. It returns the reasons why the input is probably a mistake, if it deletes deletedCount of servedCount records.
func (i *Inspection) ListRisks(ctx context.Context, deletedCount, servedCount int64) []error {
	return slices.DeleteFunc([]error{
		i.job.checkExportEnd(), errors.Join(i.compared.checkUnterminated(), i.job.checkReduction(deletedCount, servedCount)),
		i.job.checkInputDS(ctx, &i.compared),
	}, func(risk error) bool { return risk == nil })
}
