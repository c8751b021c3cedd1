package zoneio

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zonefile"
	"github.com/stripedns/stripedns/internal/kv"
)

// A replacement is a large reduction if it loses more than both of these parts of the served records.
const (
	largeReductionPercent = 25
	largeReductionCount   = 100
)

// The risks that Options.AcceptRisk decides on.
var (
	ErrIncompleteExport = errors.New("the input is an export without its last line, so it may be truncated")
	ErrOutdatedExport   = errors.New(
		"the zone was updated after the input was exported from it, and the replacement would discard those updates",
	)
	// ErrLowerSerial and ErrRepeatedSerial concern a signed zone or a secondary, whose serial an import cannot change.
	ErrLowerSerial    = errors.New("secondaries ignore a lower serial")
	ErrRepeatedSerial = errors.New("secondaries do not transfer it")
	ErrLargeReduction = errors.New("the input may be truncated")
)

// findRisk returns the reason why importing content, in place of the frozen zone if there is one, probably does harm, or nil.
func (j *importJob) findRisk(ctx context.Context, content *zonefile.Zone) error {
	if j.comments.hasStart && !j.comments.hasEnd {
		return ErrIncompleteExport
	}
	if j.replaced == nil {
		return nil
	}
	if j.replaced.Layout.Chain != nil && content.Layout.Chain == nil {
		return ErrRemovesSignatures
	}
	if now := j.Catalog.ReadAgreedTime(ctx).Unix(); j.replacedSOA != nil && zone.IsSerialNewer(j.replacedSOA.GetSerial(now), content.SOA.GetSerial(now)) {
		return fmt.Errorf(
			"the serial would go from %d to %d, and %w",
			j.replacedSOA.GetSerial(now),
			content.SOA.GetSerial(now),
			ErrLowerSerial,
		)
	}
	served := &contentDigest{apex: content.Layout.Apex}
	isComplete, err := j.digestServed(ctx, served)
	if err != nil {
		return hideOutcome("the input cannot be compared with the served zone", err)
	}
	isOwnExport := j.comments.isExportOf(j.Catalog.GetState(), j.replaced)
	if isOwnExport && !isComplete {
		return errors.New("the zone is damaged, so it may have been updated after the input was exported from it")
	} else if isOwnExport && j.comments.isOutdated(j.replaced, served) {
		return ErrOutdatedExport
	}
	// A damaged zone is repaired by an import of the serial that its secondaries have.
	if isComplete && !j.isCopyFromSamePrimary() {
		if err := j.checkRepeatedSerial(ctx, content, served); err != nil {
			return err
		}
	}
	servedCount := served.recordCount.Load()
	if lostCount := servedCount - content.RecordCount; lostCount > largeReductionCount &&
		100*lostCount > largeReductionPercent*servedCount {
		return fmt.Errorf("the zone would shrink from %d to %d records, so %w", servedCount, content.RecordCount, ErrLargeReduction)
	}
	return nil
}

// isCopyFromSamePrimary reports whether the input comes from the server that defines the content of the served serial.
func (j *importJob) isCopyFromSamePrimary() bool {
	served, next := j.replaced.GetSettings().Primary, j.options.Primary
	return served != nil && next != nil &&
		slices.ContainsFunc(next.Addresses, func(address netip.AddrPort) bool { return slices.Contains(served.Addresses, address) })
}

// checkRepeatedSerial fails if content has the serial of the frozen zone, and other records than served.
func (j *importJob) checkRepeatedSerial(ctx context.Context, content *zonefile.Zone, served *contentDigest) error {
	now := j.Catalog.ReadAgreedTime(ctx).Unix()
	if j.replacedSOA == nil || j.replacedSOA.GetSerial(now) != content.SOA.GetSerial(now) {
		return nil
	}
	input, err := digestContent(ctx, content)
	if err != nil || input.sum.Load() == served.sum.Load() {
		return err
	}
	return fmt.Errorf("the input has other records under the served serial %d, so %w", content.SOA.GetSerial(now), ErrRepeatedSerial)
}

// digestServed adds the records of the frozen zone to digest. isComplete is false if it has left out damaged shards.
func (j *importJob) digestServed(ctx context.Context, digest *contentDigest) (isComplete bool, _ error) {
	export := func(cluster *Cluster) error {
		*digest = contentDigest{apex: digest.apex}
		_, err := cluster.exportZone(ctx, j.replaced.Layout.Apex, cluster.takeSnapshot, func(records []zone.Record) error { digest.add(records); return nil })
		return err
	}
	if err := export(j.Cluster); !errors.Is(err, kv.ErrMayBeLost) {
		return true, err
	}
	damaged, err := j.FindDamagedShards(ctx, []*catalog.Zone{j.replaced}, nil)
	if err != nil {
		return false, err
	}
	skipping, release, err := j.SkipDamagedShards(ctx, damaged, nil)
	if err != nil {
		return false, err
	}
	defer release()
	return false, export(skipping)
}
