package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/klauspost/compress/zip"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/zonefile"
	"github.com/stripedns/stripedns/internal/dns/zoneio"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/ops/keymanager"
)

// ZoneResult describes a restored zone.
type ZoneResult struct {
	Name catalog.Name
	// DS lists the records from which the zone validates, if the cluster signs it.
	DS []string
	// Notes lists the ways in which the zone differs from the backup.
	Notes []string
}

// zoneRestoration is the state of restoring one zone.
type zoneRestoration struct {
	ZoneResult
	*restoration
	entry zoneEntry
	file  *zip.File
	// present is the served zone, or else what the catalog kept at its deletion, or nil.
	present *catalog.Zone
	// isDamaged says that the served zone may have lost records.
	isDamaged bool
	// err is the reason why the zone is not restored.
	err error
}

func (z *zoneRestoration) addNote(format string, arguments ...any) {
	z.Notes = append(z.Notes, fmt.Sprintf(format, arguments...))
}

// chooseSettings returns nil to keep those of the served zone. A restore reverts records. It must not also reopen access that
// was closed since the backup, or turn a promoted zone into a secondary.
func (z *zoneRestoration) chooseSettings() *catalog.ZoneSettings {
	switch {
	case z.present == nil:
		return z.entry.Settings
	case z.options.WithSettings:
		settings := z.entry.getSettings()
		settings.Primary = z.present.GetSettings().Primary
		return &settings
	case z.present.ID == 0:
		return z.present.Settings
	default:
		return nil
	}
}

// chooseSigning returns the newest keys that the cluster or the archive has, because the parent's DS record follows rollovers.
func (z *zoneRestoration) chooseSigning(ctx context.Context, replaced *catalog.Zone) (*zoneio.Signing, error) {
	known, saved := replaced, z.entry.DNSSEC
	if replaced == nil || replaced.Signing == nil && saved != nil {
		known = z.cluster.Catalog.GetState().FindDeletedEntry(z.Name)
	}
	switch {
	case known != nil && known.Signing != nil && (saved == nil || !z.options.WithKeys && !z.isArchiveNewer(known)):
		signing := &zoneio.Signing{Keys: known.Signing, Chain: new(*known.Layout.Chain)}
		if known == replaced {
			return signing, nil
		}
		// Signers may have left since the deletion.
		var err error
		if signing.Keys, err = z.options.Keys.CopyKeys(ctx, z.Name, known.Signing); err != nil {
			return nil, fmt.Errorf("use the keys that the zone had at its deletion: %w; --with-keys uses those of the backup", err)
		}
		return signing, nil
	case saved != nil:
		return &zoneio.Signing{Keys: &saved.Signing, Chain: new(saved.Chain)}, nil
	default:
		return nil, nil
	}
}

// isArchiveNewer reports whether known has only keys of an earlier backup, as in a standby cluster that is restored regularly.
func (z *zoneRestoration) isArchiveNewer(known *catalog.Zone) bool {
	return !known.LacksKeyBackup() && known.KeyBackup.CreatedAt < catalog.UnixMilli(z.contents.CreatedAt.UnixMilli())
}

// readZone is the zoneio.Source of the zone's master file.
func (z *zoneRestoration) readZone(ctx context.Context, options zonefile.Options) (*zonefile.Zone, error) {
	text, err := z.file.Open()
	if err != nil {
		return nil, err
	}
	defer text.Close()
	// Updates may add any DNSSEC record to an unsigned zone, so only the manifest can say that it is unsigned.
	if z.entry.IsUnsigned || z.entry.DNSSEC != nil {
		options.IgnoresSignatures = func() bool { return true }
	}
	return zoneio.FromBackup(text)(ctx, options)
}

// verifyChecksum returns an error if the zone's file is damaged.
func (z *zoneRestoration) verifyChecksum() error {
	text, err := z.file.Open()
	if err != nil {
		return err
	}
	defer text.Close()
	_, err = io.Copy(io.Discard, text) //nolint:gosec // The output is discarded.
	return err
}

// checkZone finds the faults that would end the import, and changes nothing.
func (z *zoneRestoration) checkZone(ctx context.Context) error {
	if z.present != nil && z.present.IsSecondary() && z.entry.getSettings().Primary == nil {
		return errors.New("the served zone is a secondary, and the saved one is not: run `stripedns zone promote` first")
	}
	options := zonefile.Options{Origin: []byte(z.Name)}
	content, err := z.readZone(ctx, options)
	if errors.Is(err, zonefile.ErrInvalidChain) {
		// The archive is incomplete, or older than zoneEntry.IsUnsigned.
		z.addNote("it is restored unsigned, because %v; if it was signed, import it again from its signer", err)
		z.entry.IsUnsigned = true
		content, err = z.readZone(ctx, options)
	}
	if err != nil {
		return err
	}
	defer content.Close()
	if z.present != nil && z.present.Layout.Chain != nil && z.present.Signing == nil && z.entry.DNSSEC == nil && content.Layout.Chain == nil {
		return fmt.Errorf("%w: delete the zone first to restore it anyway", zoneio.ErrRemovesSignatures)
	}
	return nil
}

// importZone also restores the zone's labels, and requests an audit if it has records that are invalid as input.
func (z *zoneRestoration) importZone(ctx context.Context) error {
	var hasInvalidRecord atomic.Bool
	source := func(ctx context.Context, options zonefile.Options) (*zonefile.Zone, error) {
		options.OnInvalid = func() { hasInvalidRecord.Store(true) }
		return z.readZone(ctx, options)
	}
	options := zoneio.Options{
		Origin: []byte(z.Name), Replace: z.options.Replace || z.isDamaged, ExportedAt: z.contents.CreatedAt,
		Settings:      z.chooseSettings(),
		ChooseSigning: func(replaced *catalog.Zone) (*zoneio.Signing, error) { return z.chooseSigning(ctx, replaced) },
	}
	if z.present != nil && z.present.IsSecondary() {
		options.RefreshedID = z.present.ID // The import then fails if the zone is promoted meanwhile.
	}
	err := z.storeZone(ctx, source, options)
	state := z.cluster.Catalog.GetState()
	served := state.FindZone(z.Name)
	if err != nil || served == nil || state.GetFormat() < kv.Format2 {
		return err
	}
	z.describeZone(served)
	if hasInvalidRecord.Load() {
		err = z.cluster.Catalog.SetAuditNeeded(ctx, served.ID, true)
	}
	labels := z.entry.Labels
	if z.present != nil && !z.options.WithSettings {
		labels = z.present.Labels
	}
	if served.Labels != labels {
		err = cmp.Or(err, z.cluster.Catalog.SetZoneLabels(ctx, z.Name, labels))
	}
	return err
}

// keepsIntactShards reports whether only the names of the damaged shards are restored. A secondary zone, or one that is signed
// elsewhere, has no updates, and must not mix two serials.
func (z *zoneRestoration) keepsIntactShards() bool {
	return z.isDamaged && !z.present.IsSecondary() && !z.present.HasStaticSignatures()
}

func (z *zoneRestoration) keepsSigning() bool { return z.keepsIntactShards() && !z.options.WithKeys }

func (z *zoneRestoration) storeZone(ctx context.Context, source zoneio.Source, options zoneio.Options) error {
	if !z.keepsIntactShards() {
		_, err := z.cluster.Import(ctx, source, options)
		return err
	}
	if z.keepsSigning() {
		options.ChooseSigning = nil
	}
	z.addNote("it was damaged: only the names of the recovered shards come from the backup")
	return z.cluster.RepairFromBackup(ctx, source, options)
}

func (z *zoneRestoration) describeZone(served *catalog.Zone) {
	saved, actual := z.entry.getSettings(), *served.GetSettings()
	if saved.Primary != nil && actual.Primary == nil {
		z.addNote("it stays a primary, although the backup holds a secondary")
	}
	if actual.Primary != nil && len(z.contents.MissingShards) > 0 {
		z.addNote("it is an incomplete secondary: copy it again with `stripedns zone import --replace --from-primary`")
	}
	saved.Primary, actual.Primary = nil, nil
	if !saved.IsEqual(&actual) {
		z.addNote("it keeps its latest settings; --with-settings restores the different ones of the backup")
	}
	if served.Signing == nil {
		return
	}
	z.DS = keymanager.FormatDS(served.Signing, z.Name)
	if z.entry.DNSSEC == nil {
		return
	}
	if savedDS := keymanager.FormatDS(&z.entry.DNSSEC.Signing, z.Name); !slices.Equal(savedDS, z.DS) {
		z.addNote("it keeps its latest keys; --with-keys restores those of the backup, which need %s", strings.Join(savedDS, " or "))
	}
}
