// Package backup writes the zones and credentials of a cluster to one archive, and restores them.
//
// An archive is a ZIP file with one RFC 1035 master file per zone and a JSON manifest, by default encrypted with age.
// Each zone is a consistent snapshot; different zones are read at different times.
package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/zip"
	"golang.org/x/sync/errgroup"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/zonekeys"
	"github.com/stripedns/stripedns/internal/dns/secondary"
	"github.com/stripedns/stripedns/internal/dns/signer"
	"github.com/stripedns/stripedns/internal/dns/tsigstore"
	"github.com/stripedns/stripedns/internal/dns/zoneio"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/ops/admin"
	"github.com/stripedns/stripedns/internal/ops/keymanager"
)

const (
	formatVersion = 1
	manifestName  = "manifest.json"
	// concurrency limits the exports or imports in progress. A small zone waits mostly for catalog
	// changes, which concurrent commands share; a large one has its own buffers.
	concurrency = 16
	// zonesPerSnapshot is the number of zones whose updates pause together while the shards are pinned.
	zonesPerSnapshot = 256
	// maxExportAttempts limits the exports of a zone that imports keep replacing, or whose pins restarts keep dropping.
	maxExportAttempts = 5
)

type manifest struct {
	Format      int               `json:"format"`
	CreatedAt   time.Time         `json:"created_at"`
	Zones       []zoneEntry       `json:"zones"`
	Credentials []credentialEntry `json:"credentials"`
	// ClusterID is empty in the backups of earlier releases.
	ClusterID string `json:"cluster_id,omitempty"`
	// FinishedAt is zero in a backup of the first release.
	FinishedAt time.Time `json:"finished_at,omitzero"`
	// ReceiptExpiry is at least the Unix second at which the signature of each update in the zones expires. It is 0 in the backups of earlier releases.
	ReceiptExpiry int64 `json:"receipt_expiry,omitempty"`
	// StorageFormat is the cluster's format at the start of the backup, or 0 in the backups of earlier releases.
	StorageFormat kv.Format `json:"storage_format,omitempty"`
	// MissingShards and Omissions are empty unless the archive is incomplete.
	MissingShards []kv.ShardID `json:"missing_shards,omitempty"`
	// Omissions describes each zone, private key and credential that could not be saved.
	Omissions []string `json:"omissions,omitempty"`
}

type zoneEntry struct {
	// Name is in presentation format.
	Name string `json:"name"`
	// File is the name of the master file in the archive.
	File string `json:"file"`
	// BlockSizes lists the compressed blocks of File, if it has several.
	BlockSizes []int                 `json:"block_sizes,omitempty"`
	Labels     catalog.ZoneLabels    `json:"labels,omitzero"`
	Settings   *catalog.ZoneSettings `json:"settings,omitempty"`
	// DNSSEC is nil unless the cluster signs the zone.
	DNSSEC *keymanager.SavedKeys `json:"dnssec,omitempty"`
	// IsUnsigned says that the zone's DNSSEC records, if any, are ordinary data. It is nil in the backups of earlier releases.
	IsUnsigned *bool `json:"unsigned,omitempty"`
	// RefreshedAt is when a secondary zone last had its primary's serial, or zero if that is unknown.
	RefreshedAt time.Time `json:"refreshed_at,omitzero"`
	// ID is that of the saved zone in the cluster that made the backup, or 0. Later imports have higher ones.
	ID kv.ZoneID `json:"id,omitempty"`
	// EarlierDeletion and EarlierKeyDeletion are the versions in catalog.State.FindDeletedEntry of an earlier zone of this name, or 0.
	EarlierDeletion    kv.CatalogVersion `json:"earlier_deletion,omitempty"`
	EarlierKeyDeletion kv.CatalogVersion `json:"earlier_key_deletion,omitempty"`
}

func (e *zoneEntry) lacksKeys(name catalog.Name) bool {
	return e.DNSSEC != nil && len(e.DNSSEC.Sealed) < len(signer.ListKeyNames([]byte(name), &e.DNSSEC.Signing))
}

func (e *zoneEntry) getSettings() catalog.ZoneSettings {
	return *cmp.Or(e.Settings, new(catalog.ZoneSettings))
}

func (m *manifest) describeKeys(name catalog.Name, saved *keymanager.SavedKeys) zonekeys.KeyBackup {
	return zonekeys.NewKeyBackup(name, &saved.Signing, m.ClusterID, catalog.UnixMilli(m.CreatedAt.UnixMilli()))
}

// Summary describes what was saved or restored.
type Summary struct {
	ZoneCount, CredentialCount int
	// KeyBackups is for catalog.Catalog.RecordKeyBackups, once the archive is on disk.
	KeyBackups []zonekeys.KeyBackup
	// Zones is set by Restore.
	Zones []ZoneResult
	// Omissions is set by Write. Unless it is empty, the archive is incomplete.
	Omissions []string

	// sealedKeys has one private key of each zone.
	sealedKeys   []signer.SealedKey
	fingerprints []zoneFingerprint
}

func (s Summary) String() string {
	return admin.FormatCount(s.ZoneCount, "zone") + " and " + admin.FormatCount(s.CredentialCount, "credential")
}

// FormatOmissions returns the first few of Summary.Omissions as one line.
func FormatOmissions(omissions []string) string {
	const maxListedCount = 10
	if len(omissions) > maxListedCount {
		omissions = append(omissions[:maxListedCount:maxListedCount], fmt.Sprintf("and %d more", len(omissions)-maxListedCount))
	}
	return strings.Join(omissions, "; ")
}

// Gaps lists what a backup has to leave out.
type Gaps struct {
	// Unavailable lists the shards that answer no read.
	Unavailable []kv.ShardID
	// Damaged lists the other shards in which some zone is damaged. Only those zones lack them.
	Damaged []kv.ShardID
}

// FindGaps probes every shard.
func FindGaps(ctx context.Context, cluster *zoneio.Cluster) (gaps Gaps, err error) {
	if gaps.Unavailable = cluster.FindUnavailableShards(ctx); !slices.Contains(gaps.Unavailable, kv.CatalogShard) {
		if _, err := cluster.Catalog.Refresh(ctx); err != nil {
			return gaps, err
		}
	}
	gaps.Damaged, err = cluster.FindDamagedShards(ctx, cluster.Catalog.GetState().ListZones(), gaps.Unavailable)
	return gaps, err
}

// ListShards returns the shards of both kinds in order.
func (g Gaps) ListShards() []kv.ShardID {
	return slices.Sorted(slices.Values(slices.Concat(g.Unavailable, g.Damaged)))
}

// Write saves every zone and credential to output. A zone that is deleted meanwhile is left out. With
// gaps, or if a zone, key or credential cannot be read, the archive has the rest and is marked as incomplete.
func Write(
	ctx context.Context, cluster *zoneio.Cluster, keys *keymanager.Manager, secrets *tsigstore.Store, gaps Gaps, output io.Writer,
) (Summary, error) {
	if _, err := cluster.Catalog.Refresh(ctx); err != nil && !slices.Contains(gaps.Unavailable, kv.CatalogShard) {
		return Summary{}, err
	}
	state, readTime := cluster.Catalog.GetState(), cluster.Catalog.ReadAgreedTime
	if slices.Contains(gaps.Unavailable, kv.CatalogShard) {
		assumed, err := state.AssumeImportsCommitted()
		if err != nil {
			return Summary{}, err
		}
		state, cluster = assumed, new(*cluster)
		cluster.Catalog = catalog.NewCatalog(cluster.Store, catalog.NewCache(assumed), catalog.Options{})
	}
	if len(gaps.Unavailable) > 0 {
		skipping, release, err := cluster.SkipShards(ctx, gaps.Unavailable)
		if err != nil {
			return Summary{}, err
		}
		defer release()
		cluster = skipping
	}
	w := &writer{keys: keys, archive: zip.NewWriter(output), contents: manifest{Format: formatVersion, CreatedAt: readTime(ctx).UTC()}}
	w.contents.MissingShards, w.contents.ClusterID = gaps.ListShards(), string(state.HashSecret.GetClusterID())
	// Zones with adjacent IDs share the pages of a scan.
	zones := slices.SortedFunc(state.VisitZones, func(a, b *catalog.Zone) int { return cmp.Compare(a.ID, b.ID) })
	if len(gaps.Damaged) > 0 {
		release, err := w.prepareDamagedZones(ctx, cluster, zones, gaps)
		if err != nil {
			return Summary{}, err
		}
		defer release()
	}
	for first := 0; first < len(zones); first += zonesPerSnapshot {
		if err := w.addZones(ctx, cluster, zones[first:min(first+zonesPerSnapshot, len(zones))], first); err != nil {
			return Summary{}, err
		}
	}
	for _, credential := range state.ListCredentials() {
		secret, err := secrets.FetchSecret(ctx, credential)
		if err != nil {
			w.addOmission(err)
			continue
		}
		entry := encodeCredential(credential)
		entry.Secret = secret
		w.contents.Credentials = append(w.contents.Credentials, entry)
	}
	slices.Sort(w.contents.Omissions)
	w.contents.ReceiptExpiry, w.contents.StorageFormat = cluster.Catalog.GetReceiptExpiry(), state.GetStoredFormat()
	w.summary.ZoneCount, w.summary.CredentialCount, w.summary.Omissions = len(w.contents.Zones), len(w.contents.Credentials), w.contents.Omissions
	w.summary.fingerprints = w.contents.listFingerprints()
	return w.summary, cmp.Or(ctx.Err(), w.finish(readTime(ctx)))
}

type writer struct {
	cluster *zoneio.Cluster
	keys    *keymanager.Manager
	// intactShards exports the zones in isDamaged.
	intactShards *zoneio.Cluster
	isDamaged    map[kv.ZoneID]bool

	// signerTimeout, once set, keeps each further zone from waiting for the signers too.
	signerTimeout atomic.Pointer[error]

	mutex    sync.Mutex // guards archive, contents and summary
	archive  *zip.Writer
	contents manifest
	summary  Summary
}

func (w *writer) addOmission(cause error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.contents.Omissions = append(w.contents.Omissions, cause.Error())
}

func (w *writer) prepareDamagedZones(ctx context.Context, cluster *zoneio.Cluster, zones []*catalog.Zone, gaps Gaps) (release func(), _ error) {
	damaged, err := cluster.SelectDamagedZones(ctx, zones, gaps.Unavailable)
	if err != nil {
		return nil, err
	}
	w.isDamaged = map[kv.ZoneID]bool{}
	for _, served := range damaged {
		w.isDamaged[served.ID] = true
	}
	w.intactShards, release, err = cluster.SkipDamagedShards(ctx, gaps.Damaged, gaps.Unavailable)
	return release, err
}

// addZones exports zones, of which the first has the given index, from one snapshot.
func (w *writer) addZones(ctx context.Context, cluster *zoneio.Cluster, zones []*catalog.Zone, firstIndex int) error {
	var release func()
	w.cluster, release = cluster.ShareSnapshot(ctx, zones)
	defer release()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	for index, zone := range zones {
		// A zone's name can hold any byte, so it is not used as a file name.
		group.Go(func() error { return w.addCurrentZone(ctx, zone, fmt.Sprintf("zones/%d.zone", firstIndex+index+1)) })
	}
	return group.Wait()
}

// errNotExported marks a failure that concerns one zone, and leaves the archive usable.
var errNotExported = errors.New("is not saved")

// addCurrentZone repeats the export when an import has replaced the zone during it. A zone that cannot be exported is left out,
// unless a shard has lost its quorum: that would fail many zones slowly, and the next backup saves the rest of each.
func (w *writer) addCurrentZone(ctx context.Context, zone *catalog.Zone, fileName string) error {
	for attempt := 1; ; attempt++ {
		err := w.addZone(ctx, zone, fileName)
		if !errors.Is(err, errNotExported) {
			return err
		}
		if !slices.Contains(w.contents.MissingShards, kv.CatalogShard) {
			if _, refreshErr := w.cluster.Catalog.Refresh(ctx); refreshErr != nil {
				return err
			}
		}
		switch current := w.cluster.Catalog.GetState().FindZone(zone.Name); {
		case current == nil:
			return nil
		case current.ID != zone.ID && attempt < maxExportAttempts:
			zone = current
		case errors.Is(err, kv.ErrNoQuorum) && ctx.Err() == nil && attempt < maxExportAttempts:
			// Members that have restarted have lost their pins, and the next attempt takes new ones.
		case errors.Is(err, kv.ErrNoQuorum) || ctx.Err() != nil:
			return err
		default:
			w.addOmission(err)
			return nil
		}
	}
}

// addZone compresses a zone into a temporary archive and then copies it, so that zones are exported
// in parallel and a failed export leaves nothing.
func (w *writer) addZone(ctx context.Context, zone *catalog.Zone, fileName string) error {
	spool, err := os.CreateTemp("", "stripedns-backup-")
	if err != nil {
		return err
	}
	defer spool.Close()
	if err := os.Remove(spool.Name()); err != nil {
		return err
	}
	spooled, compressor := newBlockArchive(spool)
	file, err := w.createFile(spooled, fileName)
	if err != nil {
		return err
	}
	entry, err := w.exportZone(ctx, zone, file)
	if err != nil {
		return fmt.Errorf("zone %s %w: %w", zone.Name, errNotExported, err)
	}
	if err := spooled.Close(); err != nil {
		return err
	}
	size, err := spool.Seek(0, io.SeekCurrent)
	if err != nil {
		return err
	}
	reader, err := zip.NewReader(spool, size)
	if err != nil {
		return err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if entry.File = fileName; len(compressor.sizes) > 1 {
		entry.BlockSizes = compressor.sizes
	}
	if w.contents.Zones = append(w.contents.Zones, entry); entry.DNSSEC != nil && !entry.lacksKeys(zone.Name) {
		w.summary.KeyBackups = append(w.summary.KeyBackups, w.contents.describeKeys(zone.Name, entry.DNSSEC))
		w.summary.sealedKeys = append(w.summary.sealedKeys, entry.DNSSEC.Sealed[0])
	}
	return copyFile(w.archive, reader.File[0])
}

// exportZone writes the records of zone to file, and returns the rest of what a backup holds of it.
func (w *writer) exportZone(ctx context.Context, zone *catalog.Zone, file io.Writer) (zoneEntry, error) {
	exporter := w.cluster
	if w.isDamaged[zone.ID] {
		exporter = w.intactShards
	}
	if err := exporter.ExportText(ctx, []byte(zone.Name), file); err != nil {
		return zoneEntry{}, err
	}
	// The entry must describe the import that was exported, and not one that has signed or unsigned it since.
	state := w.cluster.Catalog.GetState()
	served := state.FindZoneByID(zone.ID)
	if served == nil {
		return zoneEntry{}, fmt.Errorf("it was replaced or deleted during its export: %w", catalog.ErrConflict)
	}
	entry := zoneEntry{
		Name: zone.Name.String(), ID: served.ID, Labels: served.Labels, Settings: served.Settings,
		DNSSEC: w.saveKeys(ctx, served), IsUnsigned: new(served.Layout.Chain == nil), RefreshedAt: w.readRefreshTime(ctx, served),
	}
	if deleted := state.FindDeletedEntry(zone.Name); deleted != nil {
		if entry.EarlierDeletion = deleted.Version; deleted.Signing != nil {
			entry.EarlierKeyDeletion = deleted.Signing.Version
		}
	}
	return entry, nil
}

// saveKeys returns at least the public state of a zone that the cluster signs.
func (w *writer) saveKeys(ctx context.Context, served *catalog.Zone) *keymanager.SavedKeys {
	if timeout := w.signerTimeout.Load(); timeout != nil && served.Signing != nil {
		w.addOmission(fmt.Errorf("the private keys of zone %s are not saved, after this timeout: %w", served.Name, *timeout))
		return keymanager.SavePublicKeys(served)
	}
	saved, err := w.keys.SaveKeys(ctx, served)
	if errors.Is(err, context.DeadlineExceeded) {
		w.signerTimeout.Store(&err)
	}
	if err != nil {
		w.addOmission(err)
	}
	return saved
}

// readRefreshTime returns zoneEntry.RefreshedAt. A refresh since the start of the backup may be later than the saved records.
func (w *writer) readRefreshTime(ctx context.Context, served *catalog.Zone) time.Time {
	if !served.IsSecondary() {
		return time.Time{}
	}
	status, _ := secondary.ReadStatus(ctx, w.cluster, served) // The time stays unknown if its shard is unavailable.
	switch {
	case status.RefreshedAt.After(w.contents.CreatedAt):
		return w.contents.CreatedAt
	case status.RefreshedAt.IsZero() && served.IsExpired:
		return time.Unix(1, 0).UTC()
	default:
		return status.RefreshedAt.UTC()
	}
}

func (w *writer) createFile(archive *zip.Writer, name string) (io.Writer, error) {
	return archive.CreateHeader(&zip.FileHeader{Name: name, Method: zip.Deflate, Modified: w.contents.CreatedAt})
}

// finish writes the manifest and the end of the archive.
func (w *writer) finish(finishedAt time.Time) error {
	w.contents.FinishedAt = finishedAt.UTC()
	slices.SortFunc(w.contents.Zones, func(a, b zoneEntry) int { return cmp.Compare(a.Name, b.Name) })
	file, err := w.createFile(w.archive, manifestName)
	if err != nil {
		return err
	}
	encoder := json.NewEncoder(file)
	encoder.SetIndent("", "  ")
	return cmp.Or(encoder.Encode(w.contents), w.archive.Close())
}
