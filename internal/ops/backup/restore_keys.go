package backup

import (
	"context"

	"github.com/stripedns/stripedns/internal/catalog"
)

// describeSavedKeys returns false unless the archive has all private keys of the zone.
func (z *zoneRestoration) describeSavedKeys() (catalog.KeyBackup, bool) {
	if z.entry.DNSSEC == nil || z.entry.lacksKeys(z.Name) {
		return catalog.KeyBackup{}, false
	}
	return z.contents.describeKeys(z.Name, z.entry.DNSSEC), true
}

// recordSupersedingKeys keeps a standby cluster following its source if the restore dies during the import that replaces the keys.
func (z *zoneRestoration) recordSupersedingKeys(ctx context.Context, replaced *catalog.Zone) error {
	backup, isComplete := z.describeSavedKeys()
	if !isComplete || replaced == nil || replaced.Signing == nil || !z.isArchiveNewer(replaced) || replaced.KeyBackup.Matches(&z.entry.DNSSEC.Signing) {
		return nil
	}
	return z.cluster.Catalog.RecordSupersedingKeys(ctx, replaced, backup)
}

// recordRestoredKeys also runs after a failed or canceled import, which may have been committed.
func (z *zoneRestoration) recordRestoredKeys(ctx context.Context) error {
	backup, isComplete := z.describeSavedKeys()
	served := z.cluster.Catalog.GetState().FindZone(z.Name)
	if !isComplete || !z.usesSavedKeys || served == nil || z.isServed() && served.ID == z.present.ID || served.Signing == nil ||
		!backup.Matches(served.Signing) {
		return nil
	}
	return z.cluster.Catalog.RecordRestoredKeys(ctx, served, backup)
}
