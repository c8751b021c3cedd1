package keymanager

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/catalog/zonekeys"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/signer"
	"github.com/stripedns/stripedns/internal/dns/zone"
)

// The cluster does not know the parent's DS records. A takeover therefore keeps every key to which they can refer: each
// key that has signed the DNSKEY records goes on signing them, or the takeover is refused. The only exception is a key
// without the SEP flag that signs the other records too, beside a KSK that has the flag; BIND's ZSKs do that.

// takeover derives the first key state of a zone from its apex and from the given private keys.
type takeover struct {
	*dnssec.Keys
	// records are the sorted records of the apex stripe.
	records []zone.Record
	// published has the data of the zone's DNSKEY records, followed by that of the given keys that it lacks.
	published [][]byte
	given     []*signer.FileKey
	notes     []string
}

// makeFirstKeys returns the key state with which the cluster starts to sign a zone. The signers then have its keys.
func (m *Manager) makeFirstKeys(ctx context.Context, apex []byte, records []zone.Record, options SignOptions) (*zonekeys.Signing, error) {
	keys, err := dnssec.NewKeys(ctx, m.Signers, apex, &zonekeys.Signing{Policy: options.Policy, KeysStoredAfter: m.Zones.Catalog.GetState().Version})
	if err != nil {
		return nil, err
	}
	t := &takeover{Keys: keys, records: records}
	t.Signing.KeyTTL = slices.Concat(t.listRecords(dns.TypeDNSKEY), t.listRecords(dns.TypeSOA))[0].TTL
	for _, record := range t.listRecords(dns.TypeDNSKEY) {
		if !options.DiscardsKeys {
			t.published = append(t.published, record.Data)
		}
	}
	if len(options.KeyFiles) > 0 {
		err = t.readKeys(options.KeyFiles)
	} else {
		err = m.generateActiveKeys(ctx, keys, signer.KeyType{Algorithm: options.Algorithm})
	}
	if err == nil {
		err = t.completeState()
	}
	if err == nil {
		err = m.storeFirstKeys(ctx, t)
	}
	for _, note := range t.notes {
		if err == nil && options.Notify != nil {
			options.Notify("%s", note)
		}
	}
	return t.Signing, err
}

func (m *Manager) generateActiveKeys(ctx context.Context, keys *dnssec.Keys, keyType signer.KeyType) error {
	if err := m.addKey(ctx, keys.Apex, keys.Signing, keyType, zonekeys.SigningKey{IsKSK: true, State: zonekeys.KeyActive}); err != nil {
		return err
	}
	return m.addKey(ctx, keys.Apex, keys.Signing, keyType, zonekeys.SigningKey{State: zonekeys.KeyActive})
}

// storeFirstKeys imports the given keys, and adds the successor of the ZSK.
func (m *Manager) storeFirstKeys(ctx context.Context, t *takeover) error {
	for _, key := range t.given {
		if err := m.Signers.ImportKey(ctx, t.Apex, key.PrivateKey); err != nil {
			return err
		}
	}
	if dnssec.HasFlag(t.Signing.Keys[dnssec.FindKey(t.Signing, false, zonekeys.KeyActive)].Data, dns.SEP) {
		// A combined signing key hands its ZSK role over at once.
		return m.addKey(ctx, t.Apex, t.Signing, getKeyType(t.Signing, false), zonekeys.SigningKey{State: zonekeys.KeyPending})
	}
	return m.addNextZSK(ctx, t.Apex, t.Signing, t.Now)
}

func (t *takeover) addNote(format string, key []byte) {
	t.notes = append(t.notes, fmt.Sprintf(format, dnssec.GetKeyTag(key)))
}

func (t *takeover) listRecords(recordTypes ...uint16) []zone.Record {
	return slices.DeleteFunc(slices.Clone(t.records), func(record zone.Record) bool {
		return !slices.Contains(recordTypes, record.Type) || len(record.Name) != len(t.Apex)
	})
}

// hasSigned reports whether the RRset of this type has a signature of key. It does not verify that: a resolver may accept
// one that Go's library cannot.
func (t *takeover) hasSigned(key []byte, recordType uint16) bool {
	return dnssec.HasSignatureOf(dnssec.ListSignatures(t.records, t.Apex, recordType), key)
}

func (t *takeover) findGiven(public []byte) *signer.FileKey {
	for _, key := range t.given {
		if bytes.Equal(key.Public, public) {
			return key
		}
	}
	return nil
}

func containsKey(keys [][]byte, key []byte) bool {
	return slices.ContainsFunc(keys, func(other []byte) bool { return bytes.Equal(other, key) })
}

// readKeys reads the private keys, and adds the active keys to the state.
func (t *takeover) readKeys(files []signer.KeyFile) error {
	isSigned := len(dnssec.ListSignatures(t.records, t.Apex, dns.TypeSOA)) > 0
	for _, file := range files {
		key, err := file.Read(t.Apex, t.published)
		switch {
		case errors.Is(err, signer.ErrUnknownKey) && !isSigned:
			return fmt.Errorf("%w: to add it as a new key, give it with --ksk or --zsk", err)
		case err != nil:
			return err
		case containsKey(t.published, key.Public):
		case !key.IsActive(t.Now):
			t.addNote("key %d is not used, because the dates in its file make it inactive", key.Public)
			continue
		case isSigned:
			return fmt.Errorf("the key in %s is not in the zone's DNSKEY records, so resolvers would not accept its signatures", file.Path)
		default:
			t.published = append(t.published, key.Public)
		}
		t.given = append(t.given, key)
	}
	zsk, err := t.chooseZSK()
	if err != nil {
		return err
	}
	t.Signing.Keys = append(t.Signing.Keys, zonekeys.SigningKey{Data: zsk, State: zonekeys.KeyActive})
	return t.addActiveKSKs(zsk)
}

// chooseZSK prefers, in this order, a key that signs the zone now, one that its dates make active, and one without the SEP flag.
func (t *takeover) chooseZSK() ([]byte, error) {
	getRank := func(key *signer.FileKey) (rank int) {
		for _, isPreferred := range []bool{t.hasSigned(key.Public, dns.TypeSOA), key.IsActive(t.Now), !dnssec.IsSEP(key.Public)} {
			rank *= 2
			if isPreferred {
				rank++
			}
		}
		return rank
	}
	usable := slices.DeleteFunc(slices.Clone(t.given), func(key *signer.FileKey) bool { return dnssec.HasFlag(key.Public, dns.REVOKE) })
	if len(usable) == 0 {
		return nil, errors.New("each of the given keys is revoked or inactive")
	}
	return slices.MaxFunc(usable, func(a, b *signer.FileKey) int { return cmp.Compare(getRank(a), getRank(b)) }).Public, nil
}

// addActiveKSKs implements the rule at the top of this file.
func (t *takeover) addActiveKSKs(zsk []byte) error {
	hasSigningSEP := slices.ContainsFunc(t.published, func(key []byte) bool { return dnssec.IsSEP(key) && t.hasSigned(key, dns.TypeDNSKEY) })
	for _, key := range t.published {
		isGiven, isKSK := t.findGiven(key) != nil, t.hasSigned(key, dns.TypeDNSKEY)
		switch {
		case dnssec.HasFlag(key, dns.REVOKE), hasSigningSEP && !dnssec.IsSEP(key) && t.hasSigned(key, dns.TypeSOA):
			isKSK = false
		case dnssec.IsSEP(key) && !hasSigningSEP && !isGiven:
			return fmt.Errorf("KSK %d has not signed the DNSKEY records, and the parent may refer to it: give its private key with --key",
				dnssec.GetKeyTag(key))
		case dnssec.IsSEP(key) && !hasSigningSEP:
			isKSK = true
		}
		if isKSK {
			t.Signing.Keys = append(t.Signing.Keys, zonekeys.SigningKey{Data: key, IsKSK: true, IsOffline: !isGiven, State: zonekeys.KeyActive})
		}
	}
	if dnssec.FindKey(t.Signing, true, zonekeys.KeyActive) < 0 {
		t.Signing.Keys = append(t.Signing.Keys, zonekeys.SigningKey{Data: zsk, IsKSK: true, State: zonekeys.KeyActive})
	}
	return nil
}

// completeState keeps the zone's other key records, and checks that the cluster can sign the result.
func (t *takeover) completeState() error {
	for _, key := range t.published {
		if !t.Signing.HasKey(key) {
			t.Signing.Keys = append(t.Signing.Keys, t.classifyInactiveKey(key))
		}
	}
	if dnssec.HasSeveralAlgorithms(t.Signing) {
		return errors.New("the zone would have keys of several algorithms: finish that rollover at the previous signer first, " +
			"or give the algorithm of the zone's DNSKEY records with --algorithm")
	}
	for index, key := range t.Signing.Keys {
		if earlier := (&zonekeys.Signing{Keys: t.Signing.Keys[:index]}); hasKeyTag(earlier, key.Data) && !earlier.HasKey(key.Data) {
			return fmt.Errorf("two keys have the tag %d, by which signatures name them: replace one first", dnssec.GetKeyTag(key.Data))
		}
	}
	t.chooseCDSMode()
	return t.loadOfflineSignatures()
}

func (t *takeover) classifyInactiveKey(key []byte) zonekeys.SigningKey {
	switch isGiven := t.findGiven(key) != nil; {
	case isGiven && dnssec.HasFlag(key, dns.SEP):
		t.addNote("key %d stays as a standby KSK without a DS record, until `stripedns zone keys remove`", key)
		return zonekeys.SigningKey{Data: key, IsKSK: true, State: zonekeys.KeyStandby}
	case isGiven || t.hasSigned(key, dns.TypeSOA) && !dnssec.HasFlag(key, dns.SEP):
		t.addNote("ZSK %d retires, and is removed once no cache can hold its signatures", key)
		return zonekeys.SigningKey{Data: key, State: zonekeys.KeyRetired}
	default:
		t.addNote("key %d stays as a foreign key that signs nothing here, until `stripedns zone keys remove`", key)
		return zonekeys.SigningKey{Data: key, IsOffline: true, State: zonekeys.KeyForeign}
	}
}

// chooseCDSMode selects the mode that asks the parent for what the zone's CDS and CDNSKEY records ask for.
func (t *takeover) chooseCDSMode() {
	present := t.listRecords(dns.TypeCDS, dns.TypeCDNSKEY)
	if len(present) == 0 || t.Signing.Policy.CDS != zonekeys.CDSDuringRollover {
		return
	}
	for _, mode := range []zonekeys.CDSMode{zonekeys.CDSAlways, zonekeys.CDSDelete} {
		t.Signing.Policy.CDS = mode
		isEquivalent := slices.Equal(listRequestedKeys(present), listRequestedKeys(dnssec.ListKeyRecords(t.Signing, t.Apex)))
		if isEquivalent && t.loadOfflineSignatures() == nil {
			return
		}
	}
	t.Signing.Policy.CDS = zonekeys.CDSDuringRollover
	t.notes = append(t.notes, "the zone's CDS and CDNSKEY records are removed: `stripedns zone keys policy --cds` publishes new ones")
}

// listRequestedKeys returns the distinct tags that the CDS and CDNSKEY records among records name. A deletion has the tag 0.
func listRequestedKeys(records []zone.Record) (tags []uint16) {
	for _, record := range records {
		switch {
		case record.Type == dns.TypeCDS:
			tags = append(tags, uint16(record.Data[0])<<8|uint16(record.Data[1]))
		case record.Type != dns.TypeCDNSKEY:
		case dnssec.GetAlgorithm(record.Data) == 0:
			tags = append(tags, 0)
		default:
			tags = append(tags, dnssec.GetKeyTag(record.Data))
		}
	}
	slices.Sort(tags)
	return slices.Compact(tags)
}

// loadOfflineSignatures requires each KSK without a private key to have a valid signature of each key RRset.
func (t *takeover) loadOfflineSignatures() error {
	if loaded, err := t.LoadOfflineSignatures(t.listRecords(dns.TypeRRSIG)); err == nil {
		t.Signing = loaded
	}
	if key := t.FindKeyWithoutSignature(); key != nil {
		return fmt.Errorf("KSK %d, to which the parent may refer, cannot become an offline KSK: %w", dnssec.GetKeyTag(key),
			cmp.Or(dnssec.CheckVerifiable(key), errors.New("its signature is wrong or has expired, so give its private key with --key")))
	}
	return nil
}
