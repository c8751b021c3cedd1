package keymanager

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/base/secretfile"
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/zonekeys"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/signer"
)

// This file has the commands for keys that take no part in a rollover, and for a change of the zone's operator.

// AddStandbyKSK publishes a further KSK: a new one, or the offline key with the data of this DNSKEY record.
func (m *Manager) AddStandbyKSK(ctx context.Context, name catalog.Name, offlineKey []byte) error {
	return m.changeSigning(ctx, name, func(keys *dnssec.Keys) (*zonekeys.Signing, error) {
		if dnssec.HasSeveralAlgorithms(keys.Signing) {
			return nil, fmt.Errorf("an algorithm rollover of zone %s is under way", name)
		}
		keys.Signing.CompletedAt = 0
		return keys.Signing, m.addKSK(ctx, keys, getKeyType(keys.Signing, true), offlineKey, zonekeys.KeyStandby)
	})
}

// PublishForeignKeys adds the DNSKEY records with this data, unless the zone has them.
// An invalid key causes catalog.ErrInvalid.
func (m *Manager) PublishForeignKeys(ctx context.Context, name catalog.Name, foreign [][]byte) error {
	return m.changeSigning(ctx, name, func(keys *dnssec.Keys) (*zonekeys.Signing, error) {
		signing := keys.Signing
		if dnssec.HasSeveralAlgorithms(signing) {
			return nil, fmt.Errorf("an algorithm rollover of zone %s is under way: %w", name, catalog.ErrInvalid)
		}
		signing.CompletedAt = 0
		for _, data := range foreign {
			if signing.HasKey(data) {
				continue
			}
			if err := checkAddedKey(signing, data, getKeyType(signing, true).Algorithm); err != nil {
				return nil, fmt.Errorf("%w: %w", err, catalog.ErrInvalid)
			}
			isKSK := dnssec.HasFlag(data, dns.SEP) && !dnssec.HasFlag(data, dns.REVOKE)
			signing.Keys = append(signing.Keys, zonekeys.SigningKey{Data: data, IsKSK: isKSK, IsOffline: true, State: zonekeys.KeyForeign})
		}
		return signing, nil
	})
}

// RemoveKey removes a foreign or standby key. If isForced, it also ends the wait of a retired ZSK, whose cached
// signatures then become invalid.
func (m *Manager) RemoveKey(ctx context.Context, name catalog.Name, keyTag uint16, isForced bool) error {
	return m.changeSigning(ctx, name, func(keys *dnssec.Keys) (*zonekeys.Signing, error) {
		signing := keys.Signing
		index := slices.IndexFunc(signing.Keys, func(key zonekeys.SigningKey) bool { return dnssec.GetKeyTag(key.Data) == keyTag })
		if index < 0 {
			return nil, fmt.Errorf("zone %s has no key with the tag %d", name, keyTag)
		}
		switch key := signing.Keys[index]; {
		case key.State == zonekeys.KeyForeign || key.State == zonekeys.KeyStandby:
		case key.IsKSK || key.State != zonekeys.KeyRetired:
			return nil, fmt.Errorf("key %d is %s, expected a foreign key, a standby KSK or a retired ZSK", keyTag, key.State)
		case key.CompletedAt == 0 && signing.CompletedAt == 0:
			return nil, fmt.Errorf("zone %s still has signatures of ZSK %d: wait until they are replaced", name, keyTag)
		case !isForced:
			return nil, fmt.Errorf("resolvers may still hold signatures of ZSK %d: wait for its removal, or use --force", keyTag)
		}
		signing.Keys, signing.CompletedAt = slices.Delete(signing.Keys, index, index+1), 0
		return signing, nil
	})
}

// ExportKeys writes the published keys that the signers hold to directory, and returns the paths of the private ones.
func (m *Manager) ExportKeys(ctx context.Context, name catalog.Name, secret *signer.Secret, directory string) (paths []string, err error) {
	served, err := m.FindSignedZone(ctx, name)
	if err != nil {
		return nil, err
	}
	saved, err := m.SaveKeys(ctx, served)
	if err != nil {
		return nil, err
	}
	if err := secretfile.CreateDirectory(directory); err != nil {
		return nil, err
	}
	for _, sealed := range saved.Sealed {
		var isPublished, isSigning bool
		for _, key := range served.Signing.Keys {
			if bytes.Equal(key.Data, sealed.Public) {
				isPublished, isSigning = isPublished || key.IsPublished(), isSigning || key.IsSigning()
			}
		}
		if !isPublished {
			continue
		}
		key, err := secret.Open(sealed)
		if err != nil {
			return nil, err
		}
		path, err := key.WriteFiles(directory, sealed.Apex, served.Signing.KeyTTL, isSigning, time.Now())
		if err != nil {
			return nil, err
		}
		paths = append(paths, path)
	}
	slices.Sort(paths)
	return slices.Compact(paths), nil
}
