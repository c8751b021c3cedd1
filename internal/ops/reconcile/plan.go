// Package reconcile makes a served zone equal to a master file by ordinary updates, so that the zone keeps its history and
// accepts other updates meanwhile.
//
// The input and a snapshot of the zone are sorted together by name, in temporary files. A served name takes only a digest there
// (plan.go). The names that differ are sorted again, into groups that one update changes atomically.
//
// The file shows the zone as it should be at one serial, and no later update may be lost to it, even one that has changed nothing. The
// history names what was written from that serial up to the start of the snapshot. Each round of updates then reads its names again, and
// after them the latest writes (writes.go). Each update is conditional on the versions that were read, and on the absence of a further
// write in the journal (apply.go). A group that was written in any of these intervals is kept, and reported.
package reconcile

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/changelog"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zonefile"
	"github.com/stripedns/stripedns/internal/dns/zoneio"
)

// namesPerRead bounds the names, or groups, whose stripes are in memory at once.
const namesPerRead = 512

// ErrZoneTooLarge means that the served zone exceeds Options.MaxServedCount.
var ErrZoneTooLarge = errors.New("the served zone is too large for this interface: use `stripedns zone import --diff`")

// Options configures MakePlan.
type Options struct {
	// Options supplies Origin, Progress, ExpectedDeletions and AcceptRisk. If that is nil, every risk is accepted.
	zoneio.Options
	// Since, unless nil, is a serial from before the input was made. The default is that of an export, or else the present one.
	Since *uint32
	// MaxServedCount, unless 0, bounds the served records, and thereby the temporary files.
	MaxServedCount int64
}

// Plan holds the names at which an input differs from a served zone, in temporary files.
type Plan struct {
	// Input describes the input.
	Input zoneio.Summary
	// Since is the serial after which the zone's changes are kept.
	Since uint32

	zones  *zoneio.Cluster
	served *catalog.Zone
	hasher hasher
	// inputLayout is the one that an import would have.
	inputLayout zone.Layout
	// sinceStart follows Since in the history. snapshotStart precedes every write that the snapshot lacks.
	sinceStart    *changelog.Position
	snapshotStart changelog.Position
	// writes is the writeTracker.later of every run. It starts with the writes between sinceStart and snapshotStart.
	writes map[uint64]writeFlags
	// groups has the nameDifferences of each group under one key.
	groups *zonefile.Sorter
	// differenceCount counts those names. deletedCount is the number of records by which their RRsets shrink, and servedCount that of all.
	differenceCount, deletedCount, servedCount int64
}

// MakePlan compares the input with the zone, and changes nothing. The caller closes the result.
func MakePlan(ctx context.Context, zones *zoneio.Cluster, source zoneio.Source, options Options) (*Plan, error) {
	p := &Plan{zones: zones, writes: map[uint64]writeFlags{}}
	inspection, err := zones.Inspect(ctx, source, options.Options, func(served *catalog.Zone) error {
		if p.served, p.hasher = served, newHasher(served); options.Since == nil {
			return nil
		}
		start, err := zones.FindUniquePosition(ctx, served, *options.Since, nil)
		p.Since, p.sinceStart = *options.Since, &start
		return p.describeHistoryError(err)
	})
	if err != nil {
		return nil, err
	}
	defer inspection.Close()
	p.Input, p.groups, p.inputLayout = inspection.Summary, inspection.Content.NewSorter(false), inspection.Content.Layout
	if err := zones.RunOnZone(ctx, p.served, func() error { return p.compare(ctx, inspection, &options) }); err != nil {
		return nil, errors.Join(err, p.Close())
	}
	return p, nil
}

// Close releases the temporary files.
func (p *Plan) Close() error { return p.groups.Close() }

func (p *Plan) compare(ctx context.Context, inspection *zoneio.Inspection, options *Options) (err error) {
	names := newNameSorter(inspection.Content, &p.hasher)
	defer names.Close()
	var scannedCount atomic.Int64
	if p.snapshotStart, err = p.zones.GetLog().ReadEnd(ctx, p.served); err != nil {
		return err
	}
	err = inspection.Compare(ctx, func(records []zone.Record) error { return names.add(ctx, sideInput, records) }, func(records []zone.Record) error {
		if options.MaxServedCount > 0 && scannedCount.Add(int64(len(records))) > options.MaxServedCount {
			return fmt.Errorf("it has over %d records, so %w", options.MaxServedCount, ErrZoneTooLarge)
		}
		return names.add(ctx, sideServed, records)
	})
	if err != nil {
		return err
	}
	var risks []error
	if options.Since == nil {
		if err = p.chooseSince(ctx, inspection); errors.Is(err, zoneio.ErrOutdatedExport) {
			risks = append(risks, fmt.Errorf("the input does not have the serial of its export, or the history lacks it; %w", err))
		} else if err != nil {
			return err
		}
	}
	tracker := p.newWriteTracker()
	err = p.zones.GetLog().VisitWrites(ctx, p.served, *p.sinceStart, p.snapshotStart, func(written []zone.Record) error {
		return errors.Join(tracker.addWrites(written), names.add(ctx, sideChanged, written))
	})
	if err != nil {
		return p.describeHistoryError(err)
	}
	if err := p.sortDifferences(ctx, names); err != nil || p.differenceCount == 0 || options.AcceptRisk == nil {
		return err
	}
	for _, risk := range append(risks, inspection.ListRisks(ctx, p.deletedCount, p.servedCount)...) {
		if err := options.AcceptRisk(risk); err != nil {
			return err
		}
	}
	return nil
}

// chooseSince takes the serial of an export, whose content shows which occurrence it is, or else the start of inspection.
func (p *Plan) chooseSince(ctx context.Context, inspection *zoneio.Inspection) error {
	p.Since, p.sinceStart = inspection.StartSerial, &inspection.Start
	serial, err := inspection.FindExportSerial(ctx)
	if err != nil || serial == nil {
		return err
	}
	start, err := p.zones.FindPosition(ctx, p.served, *serial, nil)
	p.Since, p.sinceStart = *serial, &start
	return p.describeHistoryError(err)
}

func (p *Plan) describeHistoryError(err error) error {
	if err != nil {
		return fmt.Errorf("read the changes of zone %s since serial %d: %w", p.served.Name, p.Since, err)
	}
	return nil
}

// sortDifferences fills p.groups.
func (p *Plan) sortDifferences(ctx context.Context, names *nameSorter) error {
	writer := p.groups.NewWriter()
	var pending []nameDifference
	addPending := func() error {
		err := p.addToGroups(ctx, writer, pending)
		pending = pending[:0]
		return err
	}
	err := names.visitNames(ctx, func(name *nameDifference) error {
		if p.servedCount += name.served.recordCount; name.input == name.served {
			return nil
		}
		if p.differenceCount++; !name.isChanged {
			p.deletedCount += name.countDeleted()
		}
		// The slices would keep a whole bucket of the sorter in memory.
		name.name, name.encodedRecords = bytes.Clone(name.name), bytes.Clone(name.encodedRecords)
		if pending = append(pending, *name); len(pending) < namesPerRead {
			return nil
		}
		return addPending()
	})
	if err == nil {
		err = addPending()
	}
	return cmp.Or(err, writer.Flush(ctx))
}

// addToGroups takes the deeper of a name's stripes in the input and in the served zone for its group, which therefore fits one stripe.
func (p *Plan) addToGroups(ctx context.Context, writer *zonefile.SortWriter, names []nameDifference) error {
	// The input does not show whether a subtree that it deletes is split, and this process may not know.
	var deleted [][]byte
	layout := p.zones.Catalog.GetLayout(p.served)
	for _, name := range names {
		if name.input.recordCount == 0 && len(layout.Route(name.name).Stripe) < len(name.name) {
			deleted = append(deleted, name.name)
		}
	}
	routed, err := update.ReadRouted(ctx, p.zones.Store, p.zones.Catalog, p.served, deleted...)
	for index := 0; index < len(names) && err == nil; index++ {
		name := names[index].name
		names[index].rootSize = max(len(routed.Layout.Route(name).Stripe), len(p.inputLayout.Route(name).Stripe))
		err = writer.Add(ctx, makeSortKey(name[len(name)-names[index].rootSize:]), names[index].encode())
	}
	return err
}

// makeSortKey returns the labels of name from the right.
func makeSortKey(name []byte) (key []byte) {
	for ; len(name) > 1; name = zone.TrimLabel(name) {
		key = slices.Concat(name[1:1+name[0]], []byte{0}, key)
	}
	return key
}
