package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/fnv"
	"io"
	"reflect"
	"slices"
	"sync"
	"time"

	"filippo.io/age"
	"github.com/klauspost/compress/zip"
	"golang.org/x/sync/errgroup"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/access"
	"github.com/stripedns/stripedns/internal/dns/signer"
	"github.com/stripedns/stripedns/internal/dns/tsig"
	"github.com/stripedns/stripedns/internal/dns/tsigstore"
	"github.com/stripedns/stripedns/internal/dns/zoneio"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/ops/keymanager"
)

const maxManifestSize = 1 << 30

// ErrCredentialsDiffer means that restoring a credential may undo its revocation or rotation.
var ErrCredentialsDiffer = errors.New("may have been revoked or rotated since the backup")

// ErrIncomplete means that an archive lacks some zones or keys, or lacks the names of some shards and may hold part of an update.
var ErrIncomplete = errors.New("the backup is incomplete")

// ErrDamaged means that the file of a zone does not match its checksum.
var ErrDamaged = errors.New("the archive is damaged")

// RestoreOptions configures Restore.
type RestoreOptions struct {
	// Replace overwrites zones and credentials that exist. Without it, one that exists is an error.
	Replace bool
	// Repair restores only the damaged zones, and of those only the names in damaged shards. It restores no credential.
	// If one of the selected zones is damaged, Replace treats the served zones in the same way, until it has succeeded,
	// or an import or zoneio.Cluster.AcceptLoss has replaced one of the damaged zones.
	Repair bool
	// WithCredentials restores, and WithoutCredentials skips, the credentials that the cluster lacks
	// or holds with another secret or scope. Unless the cluster is new, one of the two must then be set.
	WithCredentials, WithoutCredentials bool
	// Zones, unless empty, lists the only zones to restore.
	Zones []catalog.Name
	// WithSettings and WithKeys prefer the archive's settings and DNSSEC keys to the later ones that the cluster knows.
	WithSettings, WithKeys bool
	// AcceptsIncomplete allows an archive that was made while a shard, a zone or a key was unavailable.
	AcceptsIncomplete bool
	// MaxClockLead, unless nil, replaces tsig.MaxClockLead for an archive that does not say how far ahead the DNS clients were.
	MaxClockLead *time.Duration
	// Identities decrypt the archive.
	Identities []age.Identity
	// Keys restores the DNSSEC keys. SigningSecret opens them; it is nil if the cluster's own secret does.
	Keys          *keymanager.Manager
	SigningSecret *signer.Secret
	// TSIGSecrets, if set, withholds keys from the gateways.
	TSIGSecrets *tsigstore.Store
	// Progress, if set, is zoneio.Options.Progress for the import of each zone.
	Progress func(catalog.Name, zoneio.Progress)
	// IsKept, if set, selects stored credentials that stay as they are.
	IsKept func(*access.Credential) bool
}

type restoration struct {
	cluster     *zoneio.Cluster
	options     RestoreOptions
	contents    manifest
	zones       []*zoneRestoration
	credentials []access.Credential
	// checkedState is the catalog against which resolveConflicts has checked credentials.
	checkedState *catalog.State
	// keptZones describes the served zones that stay as they are.
	keptZones []ZoneResult
}

// Restore imports the zones and credentials of the archive at path. It first verifies the archive, so that a damaged or
// conflicting one changes nothing. A zone that fails for another reason does not stop the rest, and the Summary is then valid
// beside the error. Each zone becomes visible atomically; after an interruption, repeat the call with Replace.
func Restore(ctx context.Context, cluster *zoneio.Cluster, path string, options RestoreOptions) (Summary, error) {
	file, err := openSeekable(path)
	if err != nil {
		return Summary{}, err
	}
	defer file.Close()
	archive, err := OpenArchive(file, options.Identities)
	if err != nil {
		return Summary{}, fmt.Errorf("open backup %s: %w", path, err)
	}
	options.WithoutCredentials = options.WithoutCredentials || options.Repair
	restore := &restoration{cluster: cluster, options: options}
	if err := restore.readManifest(archive); err != nil {
		return Summary{}, fmt.Errorf("%s: %s: %w", path, manifestName, err)
	}
	if err := restore.resolveConflicts(ctx); err != nil {
		return Summary{}, err
	}
	if err := restore.prepareZones(ctx); err != nil {
		return Summary{}, fmt.Errorf("%s: %w", path, err)
	}
	if damagedIDs := restore.listDamagedIDs(); options.Replace && len(damagedIDs) > 0 {
		if err := cluster.Catalog.SetRepairPending(ctx, restore.getRepairID(), damagedIDs); err != nil {
			return Summary{}, fmt.Errorf("record the start of the repair: %w", err)
		}
	}
	summary, zonesErr := restore.importZones(ctx)
	errs := []error{zonesErr}
	for _, credential := range restore.credentials {
		err := restore.storeCredential(ctx, credential)
		if err == nil {
			summary.CredentialCount++
			continue
		}
		if errs = append(errs, fmt.Errorf("restore %s %s: %w", credential.Kind, credential.Name, err)); !errors.Is(err, errCredentialChanged) {
			break
		}
	}
	if err := errors.Join(errs...); err != nil || !restore.isRepairPending() {
		return summary, err
	}
	if err := cluster.Catalog.SetRepairPending(ctx, restore.getRepairID(), nil); err != nil {
		return summary, fmt.Errorf("record the end of the repair: %w", err)
	}
	return summary, nil
}

func (r *restoration) hasDamagedZone() bool {
	return slices.ContainsFunc(r.zones, func(zone *zoneRestoration) bool { return zone.isDamaged })
}

func (r *restoration) listDamagedIDs() (ids []kv.ZoneID) {
	for _, zone := range r.zones {
		if served := r.checkedState.FindZone(zone.Name); zone.isDamaged {
			ids = append(ids, served.ID)
		}
	}
	return ids
}

func (r *restoration) getRepairID() catalog.RepairID {
	digest := fnv.New64a()
	fmt.Fprintf(digest, "%q %d %q", r.contents.ClusterID, r.contents.CreatedAt.UnixNano(), slices.Sorted(slices.Values(r.options.Zones)))
	return catalog.RepairID(digest.Sum64())
}

func (r *restoration) isRepairPending() bool {
	return r.cluster.Catalog.GetState().IsRepairPending(r.getRepairID())
}

var errCredentialChanged = errors.New("another command has created, rotated or revoked it during the restore, so it stays as it is")

// storeCredential replaces only the credential that resolveConflicts has seen.
func (r *restoration) storeCredential(ctx context.Context, saved access.Credential) (err error) {
	zones, credential := r.cluster.Catalog, saved
	if r.options.TSIGSecrets != nil {
		if credential, err = r.options.TSIGSecrets.Prepare(ctx, saved); err != nil {
			return err
		}
	}
	switch replaced := r.checkedState.FindCredential(saved.Kind, saved.Name); {
	case replaced == nil:
		err = zones.CreateCredential(ctx, credential)
	case zones.GetState().IsCredentialCurrent(replaced):
		credential.Version = replaced.Version
		err = zones.ReplaceCredential(ctx, credential)
	default:
		err = catalog.ErrConflict
	}
	stored := zones.GetState().FindCredential(saved.Kind, saved.Name)
	switch {
	case !errors.Is(err, catalog.ErrConflict) && !errors.Is(err, catalog.ErrNotFound) && (stored == nil || !errors.Is(err, catalog.ErrExists)):
		return err
	case stored != nil && r.isSkipped(zones.GetState(), &saved):
		return nil // A concurrent restore has stored it.
	default:
		return errCredentialChanged
	}
}

func readManifest(archive *zip.Reader) (contents manifest, err error) {
	file, err := archive.Open(manifestName)
	if err != nil {
		return contents, err
	}
	defer file.Close()
	// The checksum is verified only at the end of the file.
	encoded, err := io.ReadAll(io.LimitReader(file, maxManifestSize))
	if err == nil {
		err = json.Unmarshal(encoded, &contents)
	}
	return contents, err
}

func (r *restoration) readManifest(archive *zip.Reader) (err error) {
	contents := &r.contents
	if *contents, err = readManifest(archive); err != nil {
		return err
	}
	if contents.Format != formatVersion {
		return fmt.Errorf("format is %d, expected %d", contents.Format, formatVersion)
	}
	if len(contents.MissingShards) > 0 && !r.options.AcceptsIncomplete {
		return fmt.Errorf("shards %v were unavailable: %w", contents.MissingShards, ErrIncomplete)
	}
	if len(contents.Omissions) > 0 && !r.options.AcceptsIncomplete {
		return fmt.Errorf("%s: %w", FormatOmissions(contents.Omissions), ErrIncomplete)
	}
	for _, entry := range contents.Credentials {
		credential, err := entry.decode()
		if err != nil {
			return err
		}
		r.credentials = append(r.credentials, credential)
	}
	return r.selectZones(archive)
}

func (r *restoration) selectZones(archive *zip.Reader) error {
	files := map[string]*zip.File{}
	for _, file := range archive.File {
		files[file.Name] = file
	}
	for _, entry := range r.contents.Zones {
		name, err := catalog.ParseName(entry.Name)
		switch {
		case err != nil:
			return err
		case len(r.options.Zones) > 0 && !slices.Contains(r.options.Zones, name):
		case files[entry.File] == nil:
			return fmt.Errorf("%w: it lacks %q, the file of zone %s", ErrDamaged, entry.File, name)
		default:
			r.zones = append(r.zones, &zoneRestoration{ZoneResult: ZoneResult{Name: name}, restoration: r, entry: entry, file: files[entry.File]})
		}
	}
	for _, name := range r.options.Zones {
		if !slices.ContainsFunc(r.zones, func(zone *zoneRestoration) bool { return zone.Name == name }) {
			return fmt.Errorf("zone %s %w", name, catalog.ErrNotFound)
		}
	}
	return nil
}

// resolveConflicts drops the credentials that need no change, and refuses to overwrite without Replace.
func (r *restoration) resolveConflicts(ctx context.Context) error {
	state, err := r.cluster.Catalog.Refresh(ctx)
	if err != nil {
		return err
	}
	if r.options.Repair || r.options.Replace {
		if err := r.selectRepairs(ctx, state); err != nil {
			return err
		}
	}
	for _, zone := range r.zones {
		if zone.readEntries(state); zone.isServed() && !r.options.Replace && !zone.isDamaged {
			return fmt.Errorf("zone %s %w", zone.Name, catalog.ErrExists)
		}
	}
	r.checkedState = state
	r.credentials = slices.DeleteFunc(r.credentials, func(credential access.Credential) bool { return r.isSkipped(state, &credential) })
	// The version says nothing, because a cluster with cells changes its catalog by itself.
	isNewCluster := state.CredentialVersion == 0 && state.CountZones() == 0 && !r.isOwnBackup()
	for _, credential := range r.credentials {
		if !r.options.WithCredentials && !isNewCluster {
			return fmt.Errorf("%s %s %w", credential.Kind, credential.Name, ErrCredentialsDiffer)
		}
		if !r.options.Replace && state.FindCredential(credential.Kind, credential.Name) != nil {
			return fmt.Errorf("%s %s %w", credential.Kind, credential.Name, catalog.ErrExists)
		}
	}
	return nil
}

func (r *restoration) isOwnBackup() bool {
	return r.contents.ClusterID == string(r.cluster.Catalog.GetState().HashSecret.GetClusterID())
}

// selectRepairs marks the damaged zones, and drops those that RestoreOptions.Repair leaves alone. The repetition of
// an interrupted repair would otherwise revert the zones that it has finished.
func (r *restoration) selectRepairs(ctx context.Context, state *catalog.State) error {
	var served []*catalog.Zone
	for _, zone := range r.zones {
		if entry := state.FindZone(zone.Name); entry != nil {
			served = append(served, entry)
		}
	}
	damaged, err := r.cluster.SelectDamagedZones(ctx, served, nil)
	if err != nil || len(damaged) == 0 && !r.options.Repair && !r.isRepairPending() {
		return err
	}
	isDamaged := map[catalog.Name]bool{}
	for _, entry := range damaged {
		isDamaged[entry.Name] = true
	}
	r.zones = slices.DeleteFunc(r.zones, func(zone *zoneRestoration) bool {
		zone.isDamaged = isDamaged[zone.Name]
		isKept := !zone.isDamaged && state.FindZone(zone.Name) != nil
		if isKept {
			r.keptZones = append(r.keptZones, ZoneResult{Name: zone.Name, Notes: []string{errNotDamaged.Error()}})
		}
		return isKept || !zone.isDamaged && r.options.Repair
	})
	return nil
}

func (r *restoration) isSkipped(state *catalog.State, credential *access.Credential) bool {
	stored := state.FindCredential(credential.Kind, credential.Name)
	if stored == nil || r.options.WithoutCredentials {
		return r.options.WithoutCredentials
	}
	if stored.IsWithheld {
		credential = new(tsigstore.Withhold(*credential))
	}
	return r.options.IsKept != nil && r.options.IsKept(stored) || reflect.DeepEqual(encodeCredential(stored), encodeCredential(credential))
}

// forEachZone runs step for each zone that has not failed, and records its error.
func (r *restoration) forEachZone(step func(*zoneRestoration) error) {
	var group errgroup.Group
	group.SetLimit(concurrency)
	for _, zone := range r.zones {
		if zone.err == nil {
			group.Go(func() error {
				zone.err = step(zone)
				return nil
			})
		}
	}
	_ = group.Wait() // Each zone holds its own error.
}

// prepareZones checks the zones and stores their private keys, which have no effect until a zone uses them. It returns
// only the errors that concern the whole archive.
func (r *restoration) prepareZones(ctx context.Context) error {
	r.forEachZone(func(zone *zoneRestoration) error {
		if err := zone.storeKeys(ctx); err != nil {
			return err
		}
		return zone.checkZone(ctx)
	})
	var conflicts []error
	for _, zone := range r.zones {
		if zone.err == nil {
			continue
		}
		if errors.Is(zone.err, ErrZoneConflict) {
			conflicts = append(conflicts, fmt.Errorf("zone %s: %w", zone.Name, zone.err))
		}
		if errors.Is(zone.err, signer.ErrOtherSecret) || ctx.Err() != nil {
			return zone.err
		}
		if err := zone.verifyChecksum(); err != nil {
			return fmt.Errorf("%w: zone %s (%s): %w", ErrDamaged, zone.Name, zone.file.Name, err)
		}
	}
	if len(conflicts) > 0 {
		return errors.Join(conflicts...)
	}
	return r.refuseSavedUpdates(ctx)
}

// refuseSavedUpdates keeps the copies of the updates in the archive from being applied again. The archive may come from another
// cluster, which has their receipts. Its time would not suffice, because the clock of a client may be ahead.
func (r *restoration) refuseSavedUpdates(ctx context.Context) error {
	zones, expiry := r.cluster.Catalog, r.contents.ReceiptExpiry
	signedAt := cmp.Or(r.contents.FinishedAt, r.contents.CreatedAt)
	if !r.contents.hasReceiptExpiry() {
		// The archive does not say how far ahead a client was, so new updates fail too until it is that old.
		if err := zones.RefuseEarlierMessages(ctx, signedAt, *cmp.Or(r.options.MaxClockLead, new(tsig.MaxClockLead))); err != nil {
			return err
		}
	}
	// The members of a recovered shard that lost their disks have lost its receipts.
	isRepair := r.hasDamagedZone()
	if isRepair {
		signedAt = time.Time{} // The present time also covers the updates between the backup and the recovery.
	}
	// This publishes, so that GetReceiptExpiry covers the receipts that the shards have now.
	if err := zones.RefuseOlderSignatures(ctx, signedAt); err != nil {
		return err
	}
	if hasReceipts := r.isOwnBackup() && !isRepair && zones.GetReceiptExpiry() >= expiry; expiry == 0 || hasReceipts {
		return nil
	}
	return zones.RefuseEarlierExpiries(ctx, expiry)
}

func (r *restoration) importZones(ctx context.Context) (summary Summary, err error) {
	r.forEachZone(func(zone *zoneRestoration) error { return zone.importZone(ctx) })
	var errs []error
	readTime := sync.OnceValue(func() time.Time { return r.cluster.Catalog.ReadAgreedTime(ctx) })
	for _, zone := range r.zones {
		if reason, isKept := errors.AsType[keptError](zone.err); isKept {
			r.keptZones = append(r.keptZones, ZoneResult{Name: zone.Name, Notes: []string{reason.Error()}})
			continue
		}
		if errors.Is(zone.err, ErrZoneConflict) {
			zone.err = errors.New(zone.err.Error()) // ErrZoneConflict would say that no other zone has changed.
		}
		if zone.err != nil {
			errs = append(errs, fmt.Errorf("zone %s (%s): %w", zone.Name, zone.file.Name, zone.err))
			continue
		}
		summary.Zones = append(summary.Zones, zone.ZoneResult)
		if zone.entry.DNSSEC != nil && !zone.entry.lacksKeys(zone.Name) {
			summary.KeyBackups = append(summary.KeyBackups, zone.describeSavedKeys(zone.keepsUnorderedKeys(), readTime))
		}
	}
	unmatched := r.findUnmatchedDS(ctx, summary.Zones)
	summary.ZoneCount, summary.Zones = len(summary.Zones), slices.Concat(summary.Zones, r.keptZones, unmatched)
	return summary, errors.Join(append(errs, r.cluster.Catalog.RecordKeyBackups(ctx, summary.KeyBackups))...)
}

// findUnmatchedDS returns a note for each served zone that does not validate from its served parent, if one of the two is in restored.
// A restore reverts the DS records of a parent, but keeps the latest keys of its child.
func (r *restoration) findUnmatchedDS(ctx context.Context, restored []ZoneResult) (notes []ZoneResult) {
	state, isRestored := r.cluster.Catalog.GetState(), map[catalog.Name]bool{}
	for _, result := range restored {
		isRestored[result.Name] = true
	}
	for child := range state.VisitZones {
		if parent := state.RouteToParent(child.Layout.Apex, nil).Zone; parent == nil || !isRestored[parent.Name] && !isRestored[child.Name] {
			continue
		}
		keys, err := r.cluster.ReadKSKs(ctx, child)
		if err == nil {
			err = r.cluster.CheckParentDS(ctx, child.Name, keys)
		}
		if err != nil {
			notes = append(notes, ZoneResult{Name: child.Name, Notes: []string{err.Error()}})
		}
	}
	return notes
}
