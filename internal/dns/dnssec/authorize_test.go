package dnssec_test

import (
	"context"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog/zonekeys"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/zone"
)

// authorizingSigner checks requests against its own key state, as a signer does.
type authorizingSigner struct{ dnssec.Keys }

func (s *authorizingSigner) Sign(_ context.Context, _, key []byte, messages [][]byte) ([][]byte, error) {
	return messages, s.AuthorizeMessage(key, messages[0])
}

func TestSignerSignsOnlyWhatTheKeyStateImplies(t *testing.T) {
	makeKey := func(id byte, isKSK bool, state zonekeys.KeyState) zonekeys.SigningKey {
		return zonekeys.SigningKey{Data: []byte{1, 0, 3, dns.ED25519, id}, IsKSK: isKSK, State: state}
	}
	signer := &authorizingSigner{dnssec.Keys{Apex: apex, Now: 1_800_000_000, Signing: &zonekeys.Signing{
		Policy: zonekeys.SigningPolicy{ValiditySeconds: 86400, CDS: zonekeys.CDSAlways},
		Keys: []zonekeys.SigningKey{
			makeKey(1, true, zonekeys.KeyActive), makeKey(2, false, zonekeys.KeyActive), makeKey(3, false, zonekeys.KeyPending),
		},
	}}}
	signWithState := func(recordType uint16, change func(*zonekeys.Signing)) error {
		caller := dnssec.Keys{Apex: apex, Now: signer.Now, Signing: signer.Signing.Clone(), Signer: signer}
		change(caller.Signing)
		var rrset []zone.Record
		for _, record := range append(dnssec.ListKeyRecords(caller.Signing, apex), zone.Record{Name: apex, Type: dns.TypeA, Data: make([]byte, 4)}) {
			if record.Type == recordType {
				rrset = append(rrset, record)
			}
		}
		_, err := caller.SignRRset(t.Context(), rrset)
		return err
	}
	for _, recordType := range []uint16{dns.TypeA, dns.TypeDNSKEY, dns.TypeCDS, dns.TypeCDNSKEY} {
		require.NoError(t, signWithState(recordType, func(*zonekeys.Signing) {}))
	}
	for _, recordType := range []uint16{dns.TypeDNSKEY, dns.TypeCDS, dns.TypeCDNSKEY} {
		err := signWithState(recordType, func(s *zonekeys.Signing) { s.Keys = append(s.Keys, makeKey(4, true, zonekeys.KeyForeign)) })
		require.ErrorIs(t, err, dnssec.ErrNotAuthorized)
	}
	for name, change := range map[string]func(*zonekeys.Signing){
		"pending ZSK":   func(s *zonekeys.Signing) { s.Keys[2].State = zonekeys.KeyActive },
		"KSK as ZSK":    func(s *zonekeys.Signing) { s.Keys[0].IsKSK = false },
		"long validity": func(s *zonekeys.Signing) { s.Policy.ValiditySeconds *= 2 },
	} {
		require.ErrorIs(t, signWithState(dns.TypeA, change), dnssec.ErrNotAuthorized, name)
	}
}
