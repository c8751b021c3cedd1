package zoneio

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zonefile"
)

// The risks that Options.AcceptRisk decides on.
var (
	ErrIncompleteExport = errors.New("the input is an export without its last line, so it may be truncated")
	ErrOutdatedExport   = errors.New(
		"the zone was updated after the input was exported from it, and the replacement would discard those updates",
	)
	// ErrLowerSerial and ErrRepeatedSerial concern a signed zone or a secondary, whose serial an import cannot change.
	ErrLowerSerial     = errors.New("secondaries ignore a lower serial")
	ErrRepeatedSerial  = errors.New("secondaries do not transfer it")
	ErrLargeReduction  = errors.New("the input may be truncated")
	ErrTruncatedRecord = errors.New("the input may end inside a record")
)

// acceptRisks passes each reason why importing content, in place of the frozen zone if there is one, probably does harm to
// Options.AcceptRisk. The acceptance of one reason does not cover the others. deletedCount is Summary.DeletedCount.
func (j *importJob) acceptRisks(ctx context.Context, content *zonefile.Zone) (deletedCount int64, _ error) {
	accept := func(risks ...error) (err error) {
		for _, risk := range risks {
			if risk != nil && err == nil {
				err = j.options.AcceptRisk(risk)
			}
		}
		return err
	}
	if err := accept(j.checkExportEnd(), j.checkSignatureRemoval(content), j.checkLowerSerial(ctx, content), j.checkInputKSKs(ctx, content)); err != nil ||
		j.replaced == nil {
		return 0, err
	}
	compared, err := j.compareWithServed(ctx, content)
	if err != nil {
		return 0, accept(hideOutcome("the input cannot be compared with the served zone", err), j.checkKeyContinuity(ctx, content))
	}
	deletedCount, servedCount := compared.countDeleted()
	return deletedCount, accept(j.checkOutdatedExport(compared), j.checkRepeatedSerial(ctx, content, compared),
		errors.Join(compared.checkUnterminated(), j.checkReduction(deletedCount, servedCount)), j.checkInputDS(ctx, compared),
		j.checkKeyContinuity(ctx, content))
}

func (j *importJob) checkExportEnd() error {
	if j.comments.hasStart && !j.comments.hasEnd {
		return ErrIncompleteExport
	}
	return nil
}

func (j *importJob) checkSignatureRemoval(content *zonefile.Zone) error {
	if j.replaced != nil && j.replaced.Layout.Chain != nil && content.Layout.Chain == nil {
		return ErrRemovesSignatures
	}
	return nil
}

func (j *importJob) checkLowerSerial(ctx context.Context, content *zonefile.Zone) error {
	if j.replaced == nil || j.replacedSOA == nil {
		return nil
	}
	now := j.Catalog.ReadAgreedTime(ctx).Unix()
	if served, next := j.replacedSOA.GetSerial(now), content.SOA.GetSerial(now); zone.IsSerialNewer(served, next) {
		return fmt.Errorf("the serial would go from %d to %d, and %w", served, next, ErrLowerSerial)
	}
	return nil
}

func (j *importJob) checkOutdatedExport(compared *comparison) error {
	switch {
	case !j.comments.isExportOf(j.Catalog.GetState(), j.replaced):
		return nil
	case !compared.isComplete:
		return errors.New("the zone is damaged, so it may have been updated after the input was exported from it")
	case j.comments.isOutdated(j.replaced, &compared.served.contentDigest):
		return ErrOutdatedExport
	default:
		return nil
	}
}

// isCopyFromSamePrimary reports whether the input comes from the server that defines the content of the served serial.
func (j *importJob) isCopyFromSamePrimary() bool {
	served, next := j.replaced.GetSettings().Primary, j.options.Primary
	return served != nil && next != nil &&
		slices.ContainsFunc(next.Addresses, func(address netip.AddrPort) bool { return slices.Contains(served.Addresses, address) })
}

// checkRepeatedSerial fails if content has the serial of the frozen zone, and other records.
func (j *importJob) checkRepeatedSerial(ctx context.Context, content *zonefile.Zone, compared *comparison) error {
	// A damaged zone is repaired by an import of the serial that its secondaries have.
	if !compared.isComplete || j.isCopyFromSamePrimary() || j.replacedSOA == nil || compared.input.sum.Load() == compared.served.sum.Load() {
		return nil
	}
	if now := j.Catalog.ReadAgreedTime(ctx).Unix(); j.replacedSOA.GetSerial(now) == content.SOA.GetSerial(now) {
		return fmt.Errorf("the input has other records under the served serial %d, so %w", content.SOA.GetSerial(now), ErrRepeatedSerial)
	}
	return nil
}
