package dnssec

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/catalog/zonekeys"
	"github.com/stripedns/stripedns/internal/dns/zone"
)

// An offline KSK signs ahead of time. The keys determine every RRset that it will have to sign until
// the next ZSK is active, so the operator carries those to the key, and their signatures back.

// ListFutureRRsets returns the distinct DNSKEY, CDS and CDNSKEY RRsets that the zone can have until its pending keys are
// active, in whichever order the steps become due.
func ListFutureRRsets(signing *zonekeys.Signing, apex []byte) (rrsets [][]zone.Record) {
	isVisited, isListed := map[string]bool{}, map[[sha256.Size]byte]bool{}
	for queue := []*zonekeys.Signing{signing}; len(queue) > 0; queue = queue[1:] {
		var keyStates []byte
		for _, key := range queue[0].Keys {
			keyStates = append(append(keyStates, key.Data...), byte(key.State))
		}
		if isVisited[string(keyStates)] {
			continue
		}
		isVisited[string(keyStates)] = true
		for rrset := range groupRecords(ListKeyRecords(queue[0], apex), haveSameRRset) {
			if digest := getDigest(rrset); !isListed[digest] {
				rrsets, isListed[digest] = append(rrsets, rrset), true
			}
		}
		if confirmed, err := ConfirmDS(queue[0], 0); err == nil {
			queue = append(queue, confirmed)
		}
		for _, step := range ListSteps(queue[0]) {
			queue = append(queue, step.Next)
		}
	}
	return rrsets
}

// CheckOfflineSignatures returns an error unless each offline KSK has signed the key records, with a signature that is not yet due.
func (k *Keys) CheckOfflineSignatures() error {
	if key, recordType := k.findUnsignedRRset(k.isDue); key != nil {
		return fmt.Errorf("the offline KSK %d must sign the %s records: run `stripedns zone keys request`", GetKeyTag(key), dns.Type(recordType))
	}
	return nil
}

// FindKeyWithoutSignature returns an offline KSK for which no signature of one of the key RRsets is loaded, or nil.
func (k *Keys) FindKeyWithoutSignature() []byte {
	key, _ := k.findUnsignedRRset(func([]byte) bool { return false })
	return key
}

func (k *Keys) findUnsignedRRset(isUnusable func(signature []byte) bool) (key []byte, recordType uint16) {
	for rrset := range groupRecords(ListKeyRecords(k.Signing, k.Apex), haveSameRRset) {
		for _, key := range k.listKeys(&rrset[0]) {
			if signature := k.findOfflineSignature(rrset, key.Data); key.IsOffline && (signature == nil || isUnusable(signature)) {
				return key.Data, rrset[0].Type
			}
		}
	}
	return nil, 0
}

// SignOffline returns the RRSIG record of one key over rrset, valid from now until expiry.
func SignOffline(ctx context.Context, signer Signer, key []byte, rrset []zone.Record, now, expiry int64) (zone.Record, error) {
	apex := rrset[0].Name
	header := appendHeader(nil, &rrset[0], apex, key, now-inceptionOffsetSeconds, expiry)
	fields, err := signer.Sign(ctx, apex, key, [][]byte{appendCanonical(slices.Clone(header), rrset)})
	if err != nil {
		return zone.Record{}, err
	}
	return zone.Record{Name: apex, Type: dns.TypeRRSIG, TTL: rrset[0].TTL, Data: append(header, fields[0]...)}, nil
}

// LoadOfflineSignatures returns a copy of the state with the valid, unexpired signatures that its offline
// KSKs have made over the future RRsets, among those that it has and those in signatures.
func (k *Keys) LoadOfflineSignatures(signatures []zone.Record) (*zonekeys.Signing, error) {
	next, loadedCount := k.Signing.Clone(), 0
	next.OfflineSignatures, next.CompletedAt = nil, 0
	for _, rrset := range ListFutureRRsets(k.Signing, k.Apex) {
		digest := getDigest(rrset)
		for _, loaded := range k.Signing.OfflineSignatures {
			isRepeated := slices.ContainsFunc(signatures, func(signature zone.Record) bool { return string(signature.Data) == string(loaded.Data) })
			if loaded.Digest == digest && GetExpiry(loaded.Data, k.Now) > k.Now && !isRepeated {
				next.OfflineSignatures = append(next.OfflineSignatures, loaded)
			}
		}
		for _, signature := range signatures {
			isValid := slices.ContainsFunc(k.Signing.Keys, func(key zonekeys.SigningKey) bool {
				return key.IsOffline && key.State != zonekeys.KeyForeign && Verify(signature, k.Apex, key.Data, rrset) == nil &&
					binary.BigEndian.Uint32(signature.Data[rrsigTTLOffset:]) == rrset[0].TTL
			})
			if isValid && GetExpiry(signature.Data, k.Now) > k.Now {
				next.OfflineSignatures = append(next.OfflineSignatures, zonekeys.OfflineSignature{Digest: digest, Data: signature.Data})
				loadedCount++
			}
		}
	}
	if loadedCount == 0 {
		return nil, errors.New("none of the signatures is unexpired, by an offline KSK of the zone, and over its present or future key records")
	}
	return next, nil
}
