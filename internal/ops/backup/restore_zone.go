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
	"time"

	"github.com/klauspost/compress/zip"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/zonekeys"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/secondary"
	"github.com/stripedns/stripedns/internal/dns/zone"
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
	// deleted is what the catalog kept at the zone's deletion, or nil. present is the served zone, or else deleted.
	deleted, present *catalog.Zone
	// isDamaged says that the served zone may have lost records.
	isDamaged bool
	// saved describes the content of file.
	saved savedApex
	// err is the reason why the zone is not restored.
	err error
}

func (z *zoneRestoration) addNote(format string, arguments ...any) {
	if note := fmt.Sprintf(format, arguments...); !slices.Contains(z.Notes, note) {
		z.Notes = append(z.Notes, note)
	}
}

func (z *zoneRestoration) readEntries(state *catalog.State) {
	z.deleted = z.findDeletedEntry(state)
	z.present = cmp.Or(state.FindZone(z.Name), z.deleted)
}

// findDeletedEntry ignores the settings and keys of a zone that was deleted before the saved one was created.
func (z *zoneRestoration) findDeletedEntry(state *catalog.State) *catalog.Zone {
	deleted := state.FindDeletedEntry(z.Name)
	if deleted == nil || deleted.Version == z.entry.EarlierDeletion {
		return nil
	}
	if deleted.Signing != nil && deleted.Signing.Version == z.entry.EarlierKeyDeletion {
		return &catalog.Zone{Name: deleted.Name, Version: deleted.Version, Labels: deleted.Labels, Settings: deleted.Settings}
	}
	return deleted
}

func (z *zoneRestoration) isServed() bool { return z.present != nil && z.present != z.deleted }

// isSecondary reports whether the restored zone follows a primary.
func (z *zoneRestoration) isSecondary() bool {
	return z.entry.getSettings().Primary != nil && (z.present == nil || z.present.IsSecondary())
}

// chooseSettings returns nil to keep those of the served zone. A restore reverts records. It must not also reopen access that
// was closed since the backup, or turn a promoted zone into a secondary.
func (z *zoneRestoration) chooseSettings() *catalog.ZoneSettings {
	var settings catalog.ZoneSettings
	switch {
	case z.present == nil:
		return z.entry.Settings
	case z.options.WithSettings:
		settings = z.entry.getSettings()
	case z.deleted != nil && z.deleted.Settings != nil && (!z.isServed() || z.present.Settings == nil):
		settings = *z.deleted.Settings // A served zone without settings is a placeholder.
	default:
		return nil
	}
	if settings.Primary = nil; z.isSecondary() {
		settings.Primary = z.present.Settings.Primary
	}
	return &settings
}

// chooseSigning returns the newest keys that the cluster or the archive has, because the parent's DS record follows rollovers.
func (z *zoneRestoration) chooseSigning(ctx context.Context, replaced *catalog.Zone) (*zoneio.Signing, error) {
	known, saved := replaced, z.entry.DNSSEC
	if replaced == nil || replaced.Signing == nil && (saved != nil || replaced.Layout.Chain == nil) {
		known = z.findDeletedEntry(z.cluster.Catalog.GetState())
	}
	switch {
	case known != nil && known.Signing != nil && (saved == nil && (known == replaced || !z.options.WithKeys) ||
		saved != nil && !z.options.WithKeys && !z.isArchiveNewer(known)):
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
		signing := &zoneio.Signing{Keys: &saved.Signing, Chain: new(saved.Chain)}
		if !z.entry.lacksKeys(z.Name) {
			signing.Origin.Backup = new(z.describeSavedKeys(z.options.WithKeys, func() time.Time { return z.cluster.Catalog.ReadAgreedTime(ctx) }))
		}
		return signing, nil
	default:
		return nil, nil
	}
}

// describeSavedKeys returns the record of the archive's keys. mayBeReverted says that an operator may have chosen the zone's keys over later ones.
// The cluster has no record of its backups before its conversion, so the result then has the present time, and none of them counts as newer.
func (z *zoneRestoration) describeSavedKeys(mayBeReverted bool, readTime func() time.Time) zonekeys.KeyBackup {
	record := z.contents.describeKeys(z.Name, z.entry.DNSSEC)
	if mayBeReverted && z.cluster.Catalog.GetState().MayBeOwnBackup(&record) {
		record.CreatedAt = max(record.CreatedAt, catalog.UnixMilli(readTime().UnixMilli()))
	}
	return record
}

// keepsUnorderedKeys reports whether the zone keeps keys that have no record from the archive's cluster, so that their age is unknown.
func (z *zoneRestoration) keepsUnorderedKeys() bool {
	return !z.options.WithKeys && z.present != nil && z.present.Signing != nil &&
		(z.present.KeyBackup == nil || z.present.KeyBackup.ClusterID != z.contents.ClusterID)
}

// isArchiveNewer reports whether known still has the keys of an earlier backup of the archive's cluster, as a standby cluster does, and
// the archive has later ones. Both clusters continue the rollovers of the earlier backup by themselves, and either may be ahead.
func (z *zoneRestoration) isArchiveNewer(known *catalog.Zone) bool {
	earlier, saved := known.KeyBackup, &z.entry.DNSSEC.Signing
	createdAt := catalog.UnixMilli(z.contents.CreatedAt.UnixMilli())
	if earlier == nil || earlier.ClusterID != z.contents.ClusterID || earlier.CreatedAt >= createdAt || !earlier.Matches(known.Signing) {
		return false
	}
	oldKeys := slices.Concat(earlier.Keys, known.Signing.ListKeyDigests())
	hasPublishedKey := slices.ContainsFunc(saved.ListKeyDigests(), func(digest zonekeys.KeyDigest) bool { return !slices.Contains(oldKeys, digest) })
	hasRemovedKey := slices.ContainsFunc(known.Signing.Keys, func(key zonekeys.SigningKey) bool { return key.IsPublished() && !saved.HasKey(key.Data) })
	return !earlier.Matches(saved) || hasPublishedKey || hasRemovedKey
}

// readZone is the zoneio.Source of the zone's master file.
func (z *zoneRestoration) readZone(ctx context.Context, options zonefile.Options) (*zonefile.Zone, error) {
	text, err := openBlocks(z.file, z.entry.BlockSizes)
	if err != nil {
		return nil, err
	}
	defer text.Close()
	// Updates may add any DNSSEC record to an unsigned zone, so only the manifest can say that it is unsigned.
	if z.entry.IsUnsigned != nil && *z.entry.IsUnsigned || z.entry.DNSSEC != nil {
		options.IgnoresSignatures = func() bool { return true }
	}
	return zoneio.FromBackup(text)(ctx, options)
}

// verifyChecksum returns an error if the zone's file is damaged.
func (z *zoneRestoration) verifyChecksum() error {
	text, err := openBlocks(z.file, z.entry.BlockSizes)
	if err != nil {
		return err
	}
	defer text.Close()
	_, err = io.Copy(io.Discard, text) //nolint:gosec // The output is discarded.
	return err
}

// maxImportAttempts bounds the imports of a zone that other commands change meanwhile.
const maxImportAttempts = 3

// importZone starts again from the present catalog if another command has changed the zone before its freeze.
func (z *zoneRestoration) importZone(ctx context.Context) error {
	for attempt, noteCount := 1, len(z.Notes); ; attempt++ {
		err := z.attemptImport(ctx)
		if !errors.Is(err, errZoneChanged) || attempt == maxImportAttempts {
			return err
		}
		previous := z.present
		z.readEntries(z.cluster.Catalog.GetState())
		z.Notes = z.Notes[:noteCount]
		if !z.isDamaged || z.isServed() && z.present.ID == previous.ID {
			continue
		}
		if z.isServed() || z.options.Repair {
			return errNotDamaged
		}
		z.isDamaged = false
	}
}

// attemptImport also restores the zone's labels, and requests an audit if it has records that are invalid as input.
func (z *zoneRestoration) attemptImport(ctx context.Context) error {
	var hasInvalidRecord atomic.Bool
	source := func(ctx context.Context, options zonefile.Options) (*zonefile.Zone, error) {
		options.OnInvalid = func() { hasInvalidRecord.Store(true) }
		content, err := z.readZone(ctx, options)
		if err != nil {
			return nil, err
		}
		if err := z.checkServedSecondary(ctx, &content.SOA); err != nil {
			return nil, errors.Join(err, content.Close())
		}
		return content, nil
	}
	options := zoneio.Options{
		Origin: []byte(z.Name), Replace: z.options.Replace || z.isDamaged, ExportedAt: z.contents.CreatedAt,
		Settings:      z.chooseSettings(),
		InitialLabels: z.chooseLabels(),
		CheckReplaced: func(replaced *catalog.Zone) (*zone.SOA, error) { return z.checkFrozenZone(ctx, replaced) },
		ChooseSigning: func(replaced *catalog.Zone) (*zoneio.Signing, error) { return z.chooseSigning(ctx, replaced) },
		PrepareSecondary: func(ctx context.Context, id kv.ZoneID, soa *zone.SOA) (bool, error) {
			// The time of the backup is the latest at which a zone without RefreshedAt can have been refreshed.
			return secondary.KeepRefreshTime(z.cluster, cmp.Or(z.entry.RefreshedAt, z.contents.CreatedAt))(ctx, id, soa)
		},
	}
	if z.options.Progress != nil {
		options.Progress = func(progress zoneio.Progress) { z.options.Progress(z.Name, progress) }
	}
	if z.isServed() && z.present.IsSecondary() {
		options.RefreshedID = z.present.ID // The import then fails if the zone is promoted meanwhile.
	}
	if z.keepsIntactShards() {
		z.addNote("it was damaged: only the names of the recovered shards come from the backup")
	}
	if z.keepsSigning() {
		options.ChooseSigning = nil
	}
	err := z.storeZone(ctx, source, options)
	if errors.Is(err, zone.ErrTooLarge) {
		err = z.storeWithOneAlgorithm(ctx, source, options, err)
	}
	state := z.cluster.Catalog.GetState()
	served := state.FindZone(z.Name)
	if err != nil || served == nil {
		return err
	}
	z.describeZone(served)
	if hasInvalidRecord.Load() {
		err = z.cluster.Catalog.SetAuditNeeded(ctx, served.ID, true)
	}
	// A replacement keeps the labels, including a change during the import.
	if labels := z.chooseLabels(); served.Labels != labels && (!z.isServed() || z.options.WithSettings) {
		err = cmp.Or(err, z.cluster.Catalog.SetZoneLabels(ctx, z.Name, labels))
	}
	return err
}

func (z *zoneRestoration) chooseLabels() catalog.ZoneLabels {
	if z.present != nil && !z.options.WithSettings {
		return z.present.Labels
	}
	return z.entry.Labels
}

// storeWithOneAlgorithm repeats an import whose signatures have exceeded the size of a stripe with cause. Such a stripe keeps an
// algorithm rollover in its first stage, in which no resolver knows the new keys.
func (z *zoneRestoration) storeWithOneAlgorithm(ctx context.Context, source zoneio.Source, options zoneio.Options, cause error) error {
	options.ChooseSigning = func(replaced *catalog.Zone) (*zoneio.Signing, error) {
		signing, err := z.chooseSigning(ctx, replaced)
		if err != nil || signing == nil || dnssec.FindKey(signing.Keys, false, zonekeys.KeyIntroduced) < 0 {
			return nil, cmp.Or(err, cause)
		}
		signing.Keys = signing.Keys.Clone()
		signing.Keys.Keys = slices.DeleteFunc(signing.Keys.Keys, func(key zonekeys.SigningKey) bool {
			return key.State == zonekeys.KeyIntroduced || key.State == zonekeys.KeyPending
		})
		return signing, nil
	}
	z.addNote("its algorithm rollover is canceled, because %v", cause)
	return z.storeZone(ctx, source, options)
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
		if z.isDamaged && z.cluster.IsRefreshedMeanwhile(z.present, err) {
			z.addNote("it was transferred from its primary meanwhile")
			return nil
		}
		return err
	}
	return z.cluster.RepairFromBackup(ctx, source, options)
}

func (z *zoneRestoration) describeZone(served *catalog.Zone) {
	saved, actual := z.entry.getSettings(), *served.GetSettings()
	if saved.Primary != nil && actual.Primary == nil {
		z.addNote("it stays a primary, although the backup holds a secondary")
	}
	if actual.Primary != nil && len(z.contents.MissingShards) > 0 {
		z.addNote("it is an incomplete secondary: copy it again with `stripedns zone import --replace --follow --from-primary`")
	}
	if served.IsExpired {
		z.addNote("it has expired since its last refresh, and gets SERVFAIL until its primary answers")
	}
	saved.Primary, actual.Primary = nil, nil
	if !saved.IsEqual(&actual) {
		z.addNote("it keeps its latest settings; --with-settings restores the different ones of the backup")
	}
	if served.Signing == nil {
		return
	}
	z.DS = keymanager.FormatDS(served.Signing, z.Name)
	keys := dnssec.Keys{Apex: []byte(z.Name), Signing: served.Signing, Now: time.Now().Unix()}
	if err := keys.CheckOfflineSignatures(); err != nil {
		z.addNote("the signatures of its key records have expired or expire soon, and without them it does not validate: %v", err)
	}
	if z.entry.DNSSEC == nil {
		return
	}
	if savedDS := keymanager.FormatDS(&z.entry.DNSSEC.Signing, z.Name); !slices.Equal(savedDS, z.DS) {
		z.addNote("it keeps its latest keys; --with-keys restores those of the backup, which need %s", strings.Join(savedDS, " or "))
	}
}
