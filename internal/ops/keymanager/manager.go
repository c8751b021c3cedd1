// Package keymanager signs zones and manages the life of their keys.
//
// The public state of a zone's keys is in the catalog, and its records follow from that. A [Manager]
// performs an operator's commands, each of which is one conditional change of that state, or a rebuild of the
// zone. The [Maintainer] runs beside the controller. It scans each zone, renews the signatures that are due
// or belong to another key, and takes the next step of a rollover once resolvers can have seen the last.
package keymanager

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/zonekeys"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/signer"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zoneio"
	"github.com/stripedns/stripedns/internal/kv"
)

// never is the DueAt of a key that is published only on request.
const never = math.MaxInt64

// Manager performs the commands on signed zones.
type Manager struct {
	Zones   *zoneio.Cluster
	Signers Signers
	// OfflineSignatures are loaded together with each change of a zone's keys.
	OfflineSignatures []zone.Record
	// IgnoresParentDS allows a command after which the DS records of a parent zone in this cluster match no key.
	IgnoresParentDS bool
}

// UnsignedChangeError means that a change was not made, because an offline KSK has not signed the resulting records.
type UnsignedChangeError struct{ Request signer.Request }

func (*UnsignedChangeError) Error() string {
	return "the offline KSK must first sign the changed key records"
}

// Signers holds the private keys. signer.Client implements it.
type Signers interface {
	dnssec.TimedSigner
	GenerateKey(ctx context.Context, apex []byte, keyType signer.KeyType, isKSK bool) ([]byte, error)
	ImportKey(ctx context.Context, apex []byte, key *signer.PrivateKey) error
	StoreKey(ctx context.Context, key signer.SealedKey) error
	FetchKey(ctx context.Context, name signer.KeyName) (signer.SealedKey, error)
	CopyKeys(ctx context.Context, signers []kv.ServerID, names []signer.KeyName) error
}

// FindZone returns the present entry of a zone.
func (m *Manager) FindZone(ctx context.Context, name catalog.Name) (*catalog.Zone, error) {
	state, err := m.Zones.Catalog.Refresh(ctx)
	if err != nil {
		return nil, err
	}
	if served := state.FindZone(name); served != nil {
		return served, nil
	}
	return nil, fmt.Errorf("zone %s %w", name, catalog.ErrNotFound)
}

// FindSignedZone is FindZone for a zone that the cluster signs.
func (m *Manager) FindSignedZone(ctx context.Context, name catalog.Name) (*catalog.Zone, error) {
	served, err := m.FindZone(ctx, name)
	if err == nil && served.Signing == nil {
		err = fmt.Errorf("the cluster does not sign zone %s: run `stripedns zone sign`", name)
	}
	return served, err
}

// SignSOA returns the signatures of a new SOA record; none if the cluster does not sign the zone.
func (m *Manager) SignSOA(ctx context.Context, served *catalog.Zone, soa zone.Record) ([]zone.Record, error) {
	if served.Signing == nil {
		return nil, nil
	}
	keys, err := dnssec.NewKeys(ctx, m.Signers, served.Layout.Apex, served.Signing)
	if err != nil {
		return nil, err
	}
	return keys.SignRRset(ctx, []zone.Record{soa})
}

// changeSigning stores what change makes of a copy of the zone's state. It repeats that after a concurrent change.
func (m *Manager) changeSigning(ctx context.Context, name catalog.Name, change func(*dnssec.Keys) (*zonekeys.Signing, error)) error {
	for {
		served, err := m.FindSignedZone(ctx, name)
		if err != nil {
			return err
		}
		keys, err := dnssec.NewKeys(ctx, m.Signers, []byte(name), served.Signing.Clone())
		if err != nil {
			return err
		}
		keys.Signing.KeysStoredAfter = m.Zones.Catalog.GetState().Version
		next, err := change(keys)
		if err == nil {
			err = m.checkLostKSKs(ctx, name, dnssec.ListLastingKSKs(served.Signing), dnssec.ListLastingKSKs(next))
		}
		if err == nil {
			keys.Signing = next
			next, err = m.addOfflineSignatures(keys, served.Signing)
		}
		if err == nil {
			err = m.Zones.Catalog.SetSigningByCommand(ctx, served.ID, next)
		}
		if !errors.Is(err, catalog.ErrConflict) {
			return err
		}
		if err := m.Zones.Store.Sleep(ctx, pollInterval/10); err != nil {
			return fmt.Errorf("zone %s is being replaced, or its keys keep changing: %w", name, err)
		}
	}
}

// addOfflineSignatures returns keys.Signing with m.OfflineSignatures, if its key records are signed or are those of previous.
func (m *Manager) addOfflineSignatures(keys *dnssec.Keys, previous *zonekeys.Signing) (_ *zonekeys.Signing, err error) {
	if len(m.OfflineSignatures) > 0 {
		keys.Signing, err = keys.LoadOfflineSignatures(m.OfflineSignatures)
		if err != nil {
			return nil, err
		}
	}
	isUnchanged := slices.EqualFunc(dnssec.ListKeyRecords(previous, keys.Apex), dnssec.ListKeyRecords(keys.Signing, keys.Apex), haveSameData)
	if !isUnchanged && keys.CheckOfflineSignatures() != nil {
		return nil, &UnsignedChangeError{dnssec.ListFutureRRsets(keys.Signing, keys.Apex)}
	}
	return keys.Signing, nil
}

func haveSameData(a, b zone.Record) bool { return a.Type == b.Type && bytes.Equal(a.Data, b.Data) }

func hasKeyTag(signing *zonekeys.Signing, public []byte) bool {
	return slices.ContainsFunc(signing.Keys, func(key zonekeys.SigningKey) bool { return dnssec.GetKeyTag(key.Data) == dnssec.GetKeyTag(public) })
}

// addKey generates a key whose tag no other key of the zone has, since signatures name keys only by tag.
func (m *Manager) addKey(
	ctx context.Context, apex []byte, signing *zonekeys.Signing, keyType signer.KeyType, key zonekeys.SigningKey,
) (err error) {
	for key.Data == nil || hasKeyTag(signing, key.Data) {
		if key.Data, err = m.Signers.GenerateKey(ctx, apex, keyType, key.IsKSK); err != nil {
			return err
		}
	}
	signing.Keys = append(signing.Keys, key)
	return nil
}

// getKeyType returns the algorithm and size of the active key of a role.
func getKeyType(signing *zonekeys.Signing, isKSK bool) signer.KeyType {
	return signer.GetKeyType(signing.Keys[dnssec.FindKey(signing, isKSK, zonekeys.KeyActive)].Data)
}

func getZSKDueTime(policy zonekeys.SigningPolicy, now int64) int64 {
	if policy.ZSKLifetimeSeconds == 0 {
		return never
	}
	return now + policy.ZSKLifetimeSeconds
}

// rescheduleZSK returns the DueAt of a pending ZSK under policy, given that under the lifetime oldLifetimeSeconds. The lifetime
// counts from the same time as before. 0 is a requested rollover, which stays due.
func rescheduleZSK(dueAt, oldLifetimeSeconds int64, policy zonekeys.SigningPolicy, now int64) int64 {
	switch dueAt {
	case 0:
		return 0
	case never:
		return getZSKDueTime(policy, now)
	default:
		return max(getZSKDueTime(policy, dueAt-oldLifetimeSeconds), 1)
	}
}

// addNextZSK keeps the successor of the active ZSK ready, so that an offline KSK can sign it ahead of time.
func (m *Manager) addNextZSK(ctx context.Context, apex []byte, signing *zonekeys.Signing, now int64) error {
	if dnssec.FindKey(signing, false, zonekeys.KeyPending) >= 0 || dnssec.FindKey(signing, false, zonekeys.KeyPublished) >= 0 ||
		dnssec.HasSeveralAlgorithms(signing) {
		return nil
	}
	key := zonekeys.SigningKey{State: zonekeys.KeyPending, DueAt: getZSKDueTime(signing.Policy, now)}
	return m.addKey(ctx, apex, signing, getKeyType(signing, false), key)
}

// LoadSignatures stores the signatures that an offline KSK has made over dnssec.ListFutureRRsets.
func (m *Manager) LoadSignatures(ctx context.Context, name catalog.Name, signatures []zone.Record) error {
	signatures = slices.DeleteFunc(signatures, func(record zone.Record) bool { return !bytes.Equal(record.Name, []byte(name)) })
	return m.changeSigning(ctx, name, func(keys *dnssec.Keys) (*zonekeys.Signing, error) { return keys.LoadOfflineSignatures(signatures) })
}

// SetPolicy changes a zone's policy. Signatures take a new validity when they are renewed.
func (m *Manager) SetPolicy(ctx context.Context, name catalog.Name, change func(*zonekeys.SigningPolicy) error) error {
	return m.changeSigning(ctx, name, func(keys *dnssec.Keys) (*zonekeys.Signing, error) {
		signing := keys.Signing
		lifetime, cdsMode := signing.Policy.ZSKLifetimeSeconds, signing.Policy.CDS
		if err := change(&signing.Policy); err != nil {
			return nil, err
		}
		if index := dnssec.FindKey(signing, false, zonekeys.KeyPending); index >= 0 && lifetime != signing.Policy.ZSKLifetimeSeconds {
			signing.Keys[index].DueAt = rescheduleZSK(signing.Keys[index].DueAt, lifetime, signing.Policy, keys.Now)
		}
		if signing.Policy.CDS != cdsMode {
			signing.CompletedAt = 0
		}
		signing.ScannedAt = 0 // A longer validity makes the present signatures due at once.
		return signing, nil
	})
}
