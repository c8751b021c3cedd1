package keymanager

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/zonekeys"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/signer"
)

// RollOptions selects the key to which a role moves.
type RollOptions struct {
	// OfflineKey, unless nil, is the data of the DNSKEY record of a KSK that no signer has.
	OfflineKey []byte
	// NeedsNewKey rules out a standby KSK, and a pending ZSK that an offline KSK has signed. It removes an online standby KSK.
	NeedsNewKey bool
}

func hasOfflineKSK(signing *zonekeys.Signing) bool {
	return slices.ContainsFunc(signing.Keys, func(key zonekeys.SigningKey) bool { return key.IsOffline && key.IsSigning() })
}

// deletePendingKeys is safe at any time, because a pending key is in no cache.
func deletePendingKeys(signing *zonekeys.Signing, isKSK bool) {
	signing.Keys = slices.DeleteFunc(signing.Keys, func(key zonekeys.SigningKey) bool {
		return key.IsKSK == isKSK && key.State == zonekeys.KeyPending
	})
}

// removeOnlineStandbyKeys removes those that a compromised signer has, since any published key can sign records. That needs
// no wait, because a standby key has no DS record. A revoked one validates nothing.
func removeOnlineStandbyKeys(signing *zonekeys.Signing) {
	keyCount := len(signing.Keys)
	signing.Keys = slices.DeleteFunc(signing.Keys, func(key zonekeys.SigningKey) bool {
		return key.State == zonekeys.KeyStandby && !key.IsOffline && !dnssec.HasFlag(key.Data, dns.REVOKE)
	})
	if len(signing.Keys) < keyCount {
		signing.CompletedAt = 0
	}
}

// RollZSK starts a ZSK rollover. It takes a new key, because a compromised signer has the pending one too.
func (m *Manager) RollZSK(ctx context.Context, name catalog.Name, options RollOptions) error {
	return m.changeSigning(ctx, name, func(keys *dnssec.Keys) (*zonekeys.Signing, error) {
		signing := keys.Signing
		pending, published := dnssec.FindKey(signing, false, zonekeys.KeyPending), dnssec.FindKey(signing, false, zonekeys.KeyPublished)
		switch {
		case dnssec.HasSeveralAlgorithms(signing):
			return nil, fmt.Errorf("an algorithm rollover of zone %s is under way", name)
		case published >= 0 && !options.NeedsNewKey:
			return nil, fmt.Errorf("a ZSK rollover of zone %s is under way: --new-key starts it again", name)
		case published >= 0:
			signing.Keys[published].State, signing.Keys[published].CompletedAt, signing.CompletedAt = zonekeys.KeyRetired, 0, 0
		case pending >= 0 && hasOfflineKSK(signing) && !options.NeedsNewKey:
			signing.Keys[pending].DueAt = 0
			return signing, nil
		}
		deletePendingKeys(signing, false)
		return signing, m.addKey(ctx, keys.Apex, signing, getKeyType(signing, false), zonekeys.SigningKey{State: zonekeys.KeyPending})
	})
}

// RollKSK starts a KSK rollover: to options.OfflineKey, or else to the standby KSK, or else to a new key.
func (m *Manager) RollKSK(ctx context.Context, name catalog.Name, options RollOptions) error {
	return m.changeSigning(ctx, name, func(keys *dnssec.Keys) (*zonekeys.Signing, error) {
		signing := keys.Signing
		if dnssec.HasSeveralAlgorithms(signing) || slices.ContainsFunc(signing.Keys, func(key zonekeys.SigningKey) bool {
			return key.IsKSK && (key.State == zonekeys.KeyPublished || key.State == zonekeys.KeyReady || key.State == zonekeys.KeyRetired)
		}) {
			return nil, fmt.Errorf("a KSK rollover of zone %s is under way", name)
		}
		deletePendingKeys(signing, true)
		if options.NeedsNewKey {
			removeOnlineStandbyKeys(signing)
		}
		standby := slices.IndexFunc(signing.Keys, func(key zonekeys.SigningKey) bool {
			return key.State == zonekeys.KeyStandby && !dnssec.HasFlag(key.Data, dns.REVOKE)
		})
		if standby >= 0 && options.OfflineKey == nil && !options.NeedsNewKey {
			// The key keeps its completion time, so the wait for its DNSKEY record has usually passed.
			signing.Keys[standby].State = zonekeys.KeyPublished
			return signing, nil
		}
		return signing, m.addKSK(ctx, keys, getKeyType(signing, true), options.OfflineKey, zonekeys.KeyPending)
	})
}

// addKSK generates the key unless offlineKey is set.
func (m *Manager) addKSK(ctx context.Context, keys *dnssec.Keys, keyType signer.KeyType, offlineKey []byte, state zonekeys.KeyState) error {
	if offlineKey != nil {
		if err := checkAddedKey(keys.Signing, offlineKey, keyType.Algorithm); err != nil {
			return err
		}
		if err := dnssec.CheckVerifiable(offlineKey); err != nil {
			return err
		}
		if dnssec.HasFlag(offlineKey, dns.REVOKE) || !dnssec.HasFlag(offlineKey, dns.ZONE) {
			return fmt.Errorf("key %d is revoked or not a zone key, expected the flags 257", dnssec.GetKeyTag(offlineKey))
		}
	}
	key := zonekeys.SigningKey{Data: offlineKey, IsKSK: true, IsOffline: offlineKey != nil, State: state}
	return m.addKey(ctx, keys.Apex, keys.Signing, keyType, key)
}

// checkAddedKey enforces one algorithm, because each that is published must sign every record (RFC 4035, section 2.2).
func checkAddedKey(signing *zonekeys.Signing, key []byte, algorithm uint8) error {
	if dnssec.GetAlgorithm(key) != algorithm {
		return fmt.Errorf("key %d has algorithm %d, expected that of the zone, %d", dnssec.GetKeyTag(key), dnssec.GetAlgorithm(key), algorithm)
	}
	if hasKeyTag(signing, key) {
		return fmt.Errorf("the zone already has a key with the tag %d, and signatures name their key only by its tag", dnssec.GetKeyTag(key))
	}
	return nil
}

// RollAlgorithm starts the move to new keys of another algorithm. offlineKey, unless nil, is the new KSK.
func (m *Manager) RollAlgorithm(ctx context.Context, name catalog.Name, algorithm uint8, offlineKey []byte) error {
	return m.changeSigning(ctx, name, func(keys *dnssec.Keys) (*zonekeys.Signing, error) {
		signing, keyType := keys.Signing, signer.KeyType{Algorithm: algorithm}
		for _, key := range signing.Keys {
			if key.State != zonekeys.KeyActive && key.State != zonekeys.KeyPending {
				return nil, fmt.Errorf("key %d of zone %s is %s, expected only active keys: wait for the end of its rollover, or remove it",
					dnssec.GetKeyTag(key.Data), name, key.State)
			}
		}
		if getKeyType(signing, true).Algorithm == algorithm {
			return nil, fmt.Errorf("zone %s already has the algorithm %s", name, dns.AlgorithmToString[algorithm])
		}
		if hasOfflineKSK(signing) && offlineKey == nil {
			return nil, fmt.Errorf("the KSK of zone %s is offline: give its successor with --offline-key", name)
		}
		deletePendingKeys(signing, true)
		deletePendingKeys(signing, false)
		signing.CompletedAt = 0
		keyType.MinBitCount = getKeyType(signing, true).MinBitCount
		if err := m.addKSK(ctx, keys, keyType, offlineKey, zonekeys.KeyPending); err != nil {
			return nil, err
		}
		keyType.MinBitCount = getKeyType(signing, false).MinBitCount
		return signing, m.addKey(ctx, keys.Apex, signing, keyType, zonekeys.SigningKey{State: zonekeys.KeyIntroduced})
	})
}

// ConfirmDS ends the wait of a KSK rollover. keyTag names the KSK whose DS record the parent now serves.
func (m *Manager) ConfirmDS(ctx context.Context, name catalog.Name, keyTag uint16, parentTTL time.Duration) error {
	return m.changeSigning(ctx, name, func(keys *dnssec.Keys) (next *zonekeys.Signing, err error) {
		ready := dnssec.FindKey(keys.Signing, true, zonekeys.KeyReady)
		if ready >= 0 && dnssec.GetKeyTag(keys.Signing.Keys[ready].Data) != keyTag {
			return nil, fmt.Errorf("the new KSK of zone %s has the tag %d, not %d", name, dnssec.GetKeyTag(keys.Signing.Keys[ready].Data), keyTag)
		}
		return dnssec.ConfirmDS(keys.Signing, uint32(parentTTL.Seconds()))
	})
}
