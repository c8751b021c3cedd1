package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/changelog"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/secondary"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zonefile"
	"github.com/stripedns/stripedns/internal/dns/zoneio"
)

// ErrZoneConflict means that a saved zone must not replace the served one. Restore then changes no zone.
var ErrZoneConflict = errors.New("the saved zone cannot replace the served one")

// storeKeys gives the zone's private keys to the signers. They have no effect until a zone uses them.
func (z *zoneRestoration) storeKeys(ctx context.Context) error {
	saved := z.entry.DNSSEC
	if saved == nil {
		return nil
	}
	// A repair uses the served keys, which any one signer can supply.
	if err := z.options.Keys.RestoreKeys(ctx, saved, z.options.SigningSecret); err != nil && !z.keepsSigning() {
		return err
	}
	if z.entry.lacksKeys(z.Name) && !z.keepsSigning() {
		if _, err := z.options.Keys.CopyKeys(ctx, z.Name, &saved.Signing); err != nil {
			z.addNote("the backup lacks some of its private keys, and so do the signers (%v). Unless it keeps its latest keys, it accepts no update "+
				"and its signatures expire: restore a backup with the keys first, or run `stripedns zone sign --new-keys`", err)
			z.entry.DNSSEC = nil
		}
	}
	return nil
}

// savedApex is what the checks need of the content of a zone's file.
type savedApex struct {
	soa      zone.SOA
	isSigned bool
	// entryKeys is set if the zone was signed elsewhere.
	entryKeys [][]byte
}

// checkZone finds the faults that would end the import, and changes nothing.
func (z *zoneRestoration) checkZone(ctx context.Context) error {
	content, err := z.compileZone(ctx)
	if err != nil {
		return err
	}
	defer content.Close()
	if z.saved = (savedApex{soa: content.SOA, isSigned: content.Layout.Chain != nil}); z.saved.isSigned {
		splitPoints, err := dnssec.ReadSplitPoints(ctx, content)
		if err != nil {
			return err
		}
		z.saved.entryKeys = dnssec.ListEntryKeys(splitPoints.ApexRecords, content.Layout.Apex)
	}
	if z.options.WithKeys {
		// The check of the frozen zone adds the notes.
		defer func(noteCount int) { z.Notes = z.Notes[:noteCount] }(len(z.Notes))
	}
	_, err = z.checkPresentZone(ctx)
	return err
}

// errZoneChanged means that the options of an import were chosen from an outdated state of the catalog.
var errZoneChanged = fmt.Errorf("another command has changed the zone during this one: %w", catalog.ErrAborted)

// checkFrozenZone is zoneio.Options.CheckReplaced. The catalog refuses the import if the zone is replaced or deleted after it.
func (z *zoneRestoration) checkFrozenZone(ctx context.Context, replaced *catalog.Zone) (*zone.SOA, error) {
	deleted := z.findDeletedEntry(z.cluster.Catalog.GetState())
	if (deleted == nil) != (z.deleted == nil) || deleted != nil && deleted.Version != z.deleted.Version || (replaced != nil) != z.isServed() {
		return nil, errZoneChanged
	}
	if replaced != nil {
		if replaced.ID != z.present.ID || !replaced.GetSettings().IsEqual(z.present.GetSettings()) {
			return nil, errZoneChanged
		}
		z.present = replaced
	}
	return z.checkPresentZone(ctx)
}

// checkPresentZone compares the saved zone with the served one, and with those that were deleted since the backup.
// It returns the newest SOA record of the latter, or nil.
func (z *zoneRestoration) checkPresentZone(ctx context.Context) (deletedSOA *zone.SOA, _ error) {
	if z.isServed() && z.present.IsSecondary() && z.entry.getSettings().Primary == nil {
		return nil, fmt.Errorf("%w, which is a secondary: run `stripedns zone promote` first", ErrZoneConflict)
	}
	if z.isSecondary() {
		return nil, nil // Its primary decides its serial and its signatures.
	}
	deletions, err := z.readLaterDeletions(ctx)
	if err != nil {
		return nil, err
	}
	fixedSOA, estimatedSOA, err := z.estimateLostDeletions(ctx, deletions)
	if err != nil {
		return nil, err
	}
	var lastSigned changelog.LastState
	for _, deletion := range deletions {
		if deletedSOA = zoneio.SelectNewerSOA(deletedSOA, &deletion.SOA); deletion.IsSigned {
			lastSigned = deletion
		}
	}
	deletedSOA = zoneio.SelectNewerSOA(deletedSOA, fixedSOA)
	// An estimate raises the serial, but must not refuse a zone that is signed elsewhere.
	lastSOA := deletedSOA
	deletedSOA = zoneio.SelectNewerSOA(deletedSOA, estimatedSOA)
	isServedSigned := z.isServed() && z.present.Layout.Chain != nil
	isSignedHere := z.entry.DNSSEC != nil || z.present != nil && z.present.Signing != nil ||
		!isServedSigned && z.deleted != nil && z.deleted.Signing != nil
	switch {
	case isServedSigned && !isSignedHere && !z.saved.isSigned:
		return nil, fmt.Errorf("%w: %w: delete the zone first to restore it anyway", ErrZoneConflict, zoneio.ErrRemovesSignatures)
	case z.keepsIntactShards() || isServedSigned && z.present.Signing != nil || !isSignedHere && !z.saved.isSigned || isSignedHere && z.options.WithKeys:
		return deletedSOA, nil
	}
	if isServedSigned || z.isServed() && !isSignedHere {
		served, err := z.cluster.ReadLastState(ctx, z.present)
		if err != nil {
			return deletedSOA, z.refuseReversion(fmt.Errorf("its serial and its KSK cannot be compared: %w", err))
		}
		if lastSOA = zoneio.SelectNewerSOA(&served.SOA, lastSOA); isServedSigned {
			lastSigned, lastSOA = served, &served.SOA
		}
	}
	if isSignedHere {
		return deletedSOA, z.checkForeignKeys(ctx, &lastSigned) // The cluster signs it again, under a higher serial.
	}
	return deletedSOA, cmp.Or(z.checkFixedSerial(lastSOA), z.checkSavedKeys(&lastSigned))
}

// readLaterDeletions omits the zones that were deleted before the saved one was imported. A repair needs none.
func (z *zoneRestoration) readLaterDeletions(ctx context.Context) ([]changelog.LastState, error) {
	if z.isDamaged {
		return nil, nil
	}
	deletions, err := z.cluster.GetLog().ReadDeletions(ctx, z.Name)
	isEarlier := func(deletion changelog.LastState) bool {
		precedesBackup := (deletion.ID == 0 || deletion.HasEstimatedID) && z.contents.followsConversion()
		return z.isOwnBackup() && (precedesBackup || deletion.ID != 0 && deletion.ID < z.entry.ID)
	}
	return slices.DeleteFunc(deletions, isEarlier), err
}

// estimateLostDeletions returns the newest SOA records of the zones that were deleted since the backup and are not in recorded:
// the exact one among those that were signed elsewhere, and an upper bound for the others. Each may be nil.
func (z *zoneRestoration) estimateLostDeletions(ctx context.Context, recorded []changelog.LastState) (fixed, estimated *zone.SOA, _ error) {
	for _, deleted := range z.cluster.Catalog.GetState().DeletedSerials {
		isRecorded := func(deletion changelog.LastState) bool { return deletion.ID == deleted.ID }
		if z.isDamaged || deleted.Name != z.Name || z.isOwnBackup() && deleted.ID < z.entry.ID || slices.ContainsFunc(recorded, isRecorded) {
			continue
		}
		entry := *deleted
		entry.ImportedAt = catalog.UnixMilli(z.contents.CreatedAt.UnixMilli()) // The archive has every earlier increment.
		soa, err := z.cluster.GetLog().EstimateSOA(ctx, &entry, false)
		switch {
		case err != nil:
			return nil, nil, err
		case entry.HasStaticSignatures():
			fixed = zoneio.SelectNewerSOA(fixed, soa)
		default:
			estimated = zoneio.SelectNewerSOA(estimated, soa)
		}
	}
	return fixed, estimated, nil
}

// refuseReversion turns cause, which concerns a zone that is signed elsewhere, into a note if RestoreOptions.WithKeys is set.
func (z *zoneRestoration) refuseReversion(cause error) error {
	switch {
	case z.options.WithKeys:
		z.addNote("%v", cause)
		return nil
	case z.isDamaged:
		// ErrZoneConflict would prevent the repair of the other zones.
		return fmt.Errorf("it stays damaged, because it is signed elsewhere and %w: import it from its signer, "+
			"or use --repair --zone %s --with-keys to revert its keys and its serial", cause, z.Name)
	default:
		return fmt.Errorf("%w: it is signed elsewhere, and %w: import it from its signer, or use --with-keys to revert its keys and its serial", ErrZoneConflict, cause)
	}
}

// checkForeignKeys concerns a zone that the cluster will sign.
func (z *zoneRestoration) checkForeignKeys(ctx context.Context, last *changelog.LastState) error {
	if !last.IsSignedElsewhere {
		return nil
	}
	var replaced *catalog.Zone
	if z.isServed() {
		replaced = z.present
	}
	signing, err := z.chooseSigning(ctx, replaced)
	if err != nil || signing == nil {
		return err
	}
	var kept [][]byte
	for _, key := range signing.Keys.Keys {
		if key.IsKSK && key.IsSigning() {
			kept = append(kept, key.Data)
		}
	}
	return z.checkEntryKeys(last, kept)
}

// checkSavedKeys concerns a zone that keeps its saved signatures. If the last KSKs are unknown, an equal serial implies equal keys.
func (z *zoneRestoration) checkSavedKeys(last *changelog.LastState) error {
	if now := time.Now().Unix(); !last.IsSignedElsewhere || len(last.EntryKeys) == 0 && last.SOA.GetSerial(now) == z.saved.soa.GetSerial(now) {
		return nil
	}
	return z.checkEntryKeys(last, z.saved.entryKeys)
}

// checkEntryKeys requires each KSK of last in kept, because the parent may refer to any of them.
func (z *zoneRestoration) checkEntryKeys(last *changelog.LastState, kept [][]byte) error {
	if len(last.EntryKeys) == 0 {
		return z.refuseReversion(errors.New("its last KSK is unknown"))
	}
	for _, key := range last.EntryKeys {
		if !slices.ContainsFunc(kept, func(other []byte) bool { return bytes.Equal(other, key) }) {
			return z.refuseReversion(fmt.Errorf("the restored zone lacks the KSK %d, to which its DS record may refer", dnssec.GetKeyTag(key)))
		}
	}
	return nil
}

// compileZone reads the zone's file, and decides whether its DNSSEC records are ordinary data if the manifest does not say.
func (z *zoneRestoration) compileZone(ctx context.Context) (*zonefile.Zone, error) {
	isUnmarked := z.entry.IsUnsigned == nil && z.entry.getSettings().Primary == nil
	if isUnmarked && z.contents.FinishedAt.IsZero() {
		z.entry.IsUnsigned = new(true) // The first release served no zone as signed.
	}
	options := zonefile.Options{Origin: []byte(z.Name)}
	content, err := z.readZone(ctx, options)
	if err == nil && isUnmarked && content.Layout.Chain != nil {
		if err = checkSOASignature(ctx, content); err != nil {
			_ = content.Close()
		}
	}
	if errors.Is(err, zonefile.ErrInvalidChain) || errors.Is(err, errOutdatedSOASignature) {
		z.addNote("it is restored unsigned, because %v; if it was signed, import it again from its signer", err)
		z.entry.IsUnsigned = new(true)
		return z.readZone(ctx, options)
	}
	return content, err
}

var errOutdatedSOASignature = errors.New("no signature matches its SOA record")

// checkSOASignature recognizes a zone that was served as unsigned: the cluster has raised its serial since its signer saw it.
func checkSOASignature(ctx context.Context, content *zonefile.Zone) error {
	splitPoints, err := dnssec.ReadSplitPoints(ctx, content)
	if err != nil {
		return err
	}
	apex := content.Layout.Apex
	soa, signatures := []zone.Record{*zone.FindSOA(splitPoints.ApexRecords)}, dnssec.ListSignatures(splitPoints.ApexRecords, apex, dns.TypeSOA)
	for _, key := range splitPoints.ApexRecords {
		if key.Type != dns.TypeDNSKEY || len(key.Name) != len(apex) || !dnssec.HasSignatureOf(signatures, key.Data) {
			continue
		}
		isValid := func(signature zone.Record) bool { return dnssec.Verify(signature, apex, key.Data, soa) == nil }
		if dnssec.CheckVerifiable(key.Data) != nil || slices.ContainsFunc(signatures, isValid) {
			return nil
		}
	}
	return errOutdatedSOASignature
}

// checkFixedSerial concerns a zone whose serial only its signer can raise. last may be nil.
func (z *zoneRestoration) checkFixedSerial(last *zone.SOA) error {
	now := time.Now().Unix()
	if last == nil || !zone.IsSerialNewer(last.GetSerial(now), z.saved.soa.GetSerial(now)) {
		return nil
	}
	return z.refuseReversion(fmt.Errorf("the serial goes from %d to %d, and %w", last.GetSerial(now), z.saved.soa.GetSerial(now), zoneio.ErrLowerSerial))
}

// keptError ends the import of a zone that stays as it is.
type keptError string

func (e keptError) Error() string { return string(e) }

const (
	errNewerSecondary keptError = "it is a secondary that already has the saved serial or a later one, and stays as it is"
	errNotDamaged     keptError = "it is not damaged, and stays as it is"
)

// checkServedSecondary runs once the import has frozen the served zone, so that no refresh can follow it.
func (z *zoneRestoration) checkServedSecondary(ctx context.Context, saved *zone.SOA) error {
	served := z.cluster.Catalog.GetState().FindZone(z.Name)
	if served == nil || !served.IsSecondary() || z.isDamaged {
		return nil
	}
	soa, err := z.cluster.ReadSOA(ctx, served)
	if err != nil {
		return err
	}
	switch {
	case zone.IsSerialNewer(saved.GetSerial(0), soa.GetSerial(0)):
		return nil
	case saved.GetSerial(0) != soa.GetSerial(0) || len(z.contents.MissingShards) > 0:
		return errNewerSecondary
	}
	// The served zone may lack names of that serial. Its last refresh also holds for the saved records.
	status, err := secondary.ReadStatus(ctx, z.cluster, served)
	z.entry.RefreshedAt = cmp.Or(status.RefreshedAt, z.cluster.Catalog.ReadAgreedTime(ctx))
	return err
}
