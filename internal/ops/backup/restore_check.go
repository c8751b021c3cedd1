package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/miekg/dns"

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

// checkZone finds the faults that would end the import, and changes nothing.
func (z *zoneRestoration) checkZone(ctx context.Context) error {
	if z.isServed() && z.present.IsSecondary() && z.entry.getSettings().Primary == nil {
		return fmt.Errorf("%w, which is a secondary: run `stripedns zone promote` first", ErrZoneConflict)
	}
	content, err := z.compileZone(ctx)
	if err != nil {
		return err
	}
	defer content.Close()
	switch {
	case z.isSecondary():
		return nil // Its primary decides its serial and its signatures.
	case z.entry.DNSSEC != nil && z.isServed() && z.present.Layout.Chain != nil && z.present.Signing == nil && !z.options.WithKeys:
		return z.checkForeignKeys(ctx)
	case z.entry.DNSSEC != nil || z.present != nil && z.present.Signing != nil:
		return nil // The cluster signs it again, under a higher serial.
	case content.Layout.Chain == nil && z.isServed() && z.present.Layout.Chain != nil:
		return fmt.Errorf("%w: %w: delete the zone first to restore it anyway", ErrZoneConflict, zoneio.ErrRemovesSignatures)
	case content.Layout.Chain != nil:
		return z.checkFixedSerial(ctx, &content.SOA)
	default:
		return nil
	}
}

// checkForeignKeys concerns a zone that the cluster has signed, and that is now served with the signatures of its input.
func (z *zoneRestoration) checkForeignKeys(ctx context.Context) error {
	signing, err := z.chooseSigning(ctx, z.present)
	if err != nil {
		return err
	}
	if err := z.options.Keys.CheckEntryKeys(ctx, z.present, signing.Keys); err != nil {
		return fmt.Errorf("%w: it is signed elsewhere: %w: import it from its signer, or use --with-keys and change the DS record", ErrZoneConflict, err)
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
	anchors, err := dnssec.ReadAnchors(ctx, content)
	if err != nil {
		return err
	}
	apex := content.Layout.Apex
	soa, signatures := []zone.Record{*zone.FindSOA(anchors.ApexRecords)}, dnssec.ListSignatures(anchors.ApexRecords, apex, dns.TypeSOA)
	for _, key := range anchors.ApexRecords {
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

// checkFixedSerial concerns a zone whose serial only its signer can raise.
func (z *zoneRestoration) checkFixedSerial(ctx context.Context, saved *zone.SOA) error {
	if !z.isServed() || z.isDamaged {
		return nil
	}
	served, err := z.cluster.ReadSOA(ctx, z.present)
	if err != nil {
		return err
	}
	now := time.Now().Unix()
	if !zone.IsSerialNewer(served.GetSerial(now), saved.GetSerial(now)) {
		return nil
	}
	err = fmt.Errorf("the serial goes from %d to %d, and %w", served.GetSerial(now), saved.GetSerial(now), zoneio.ErrLowerSerial)
	if !z.options.WithKeys {
		return fmt.Errorf("%w: it is signed elsewhere, so %w: import it from its signer, or use --with-keys to revert its keys and its serial",
			ErrZoneConflict, err)
	}
	z.addNote("%v", err)
	return nil
}

// errNewerSecondary ends the import of a zone that stays as it is.
var errNewerSecondary = errors.New("it is a secondary that already has the saved serial or a later one, and stays as it is")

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
	z.entry.RefreshedAt = cmp.Or(status.RefreshedAt, time.Now())
	return err
}
