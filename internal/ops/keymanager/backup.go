package keymanager

import (
	"context"
	"errors"
	"fmt"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/zonekeys"
	"github.com/stripedns/stripedns/internal/dns/nsec"
	"github.com/stripedns/stripedns/internal/dns/signer"
)

// SavedKeys is what a backup holds of a zone that the cluster signs. Its JSON form is part of the backup format.
type SavedKeys struct {
	Signing zonekeys.Signing   `json:"signing"`
	Chain   nsec.Chain         `json:"chain"`
	Sealed  []signer.SealedKey `json:"sealed_keys"`
}

// SavePublicKeys returns the state of a zone that the cluster signs, without any private key.
func SavePublicKeys(served *catalog.Zone) *SavedKeys {
	return &SavedKeys{Signing: *served.Signing, Chain: *served.Layout.Chain}
}

// SaveKeys returns nil if the cluster does not sign the zone. After an error, the result lacks some or all private keys.
func (m *Manager) SaveKeys(ctx context.Context, served *catalog.Zone) (*SavedKeys, error) {
	if served == nil || served.Signing == nil {
		return nil, nil
	}
	saved := SavePublicKeys(served)
	for _, name := range signer.ListKeyNames(served.Layout.Apex, served.Signing) {
		key, err := m.Signers.FetchKey(ctx, name)
		if err != nil {
			return saved, fmt.Errorf("save %s: %w", name, err)
		}
		saved.Sealed = append(saved.Sealed, key)
	}
	return saved, nil
}

// CopyKeys returns a copy of the state of zone name for an import, once enough signers have its private keys.
func (m *Manager) CopyKeys(ctx context.Context, name catalog.Name, signing *zonekeys.Signing) (*zonekeys.Signing, error) {
	state, copied := m.Zones.Catalog.GetState(), signing.Clone()
	copied.KeysStoredAfter = state.Version
	return copied, m.Signers.CopyKeys(ctx, state.ListSigners(), signer.ListKeyNames([]byte(name), signing))
}

// RestoreKeys gives the private keys to the signers. secret opens them; it is nil if the signers' own secret does.
func (m *Manager) RestoreKeys(ctx context.Context, saved *SavedKeys, secret *signer.Secret) error {
	if err := saved.Signing.Validate(); err != nil {
		return err
	}
	saved.Signing.KeysStoredAfter = m.Zones.Catalog.GetState().Version
	for _, sealed := range saved.Sealed {
		if secret == nil {
			if err := m.Signers.StoreKey(ctx, sealed); errors.Is(err, signer.ErrOtherSecret) {
				return fmt.Errorf("%w: give the secret of the cluster that made the backup with --signing-secret", err)
			} else if err != nil {
				return err
			}
			continue
		}
		key, err := secret.Open(sealed)
		if err == nil {
			err = m.Signers.ImportKey(ctx, sealed.Apex, key)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
