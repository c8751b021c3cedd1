package dnssec_test

import (
	"context"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/zone"
)

// authorizingSigner checks requests against its own key state, as a signer does.
type authorizingSigner struct{ dnssec.Keys }

func (s *authorizingSigner) Sign(_ context.Context, _, key []byte, messages [][]byte) ([][]byte, error) {
	return messages, s.AuthorizeMessage(key, messages[0])
}

func TestSignerSignsOnlyWhatTheKeyStateImplies(t *testing.T) {
	makeKey := func(id byte, isKSK bool, state catalog.KeyState) catalog.SigningKey {
		return catalog.SigningKey{Data: []byte{1, 0, 3, dns.ED25519, id}, IsKSK: isKSK, State: state}
	}
	signer := &authorizingSigner{dnssec.Keys{Apex: apex, Now: 1_800_000_000, Signing: &catalog.Signing{
		Policy: catalog.SigningPolicy{ValiditySeconds: 86400, CDS: catalog.CDSAlways},
		Keys: []catalog.SigningKey{
			makeKey(1, true, catalog.KeyActive), makeKey(2, false, catalog.KeyActive), makeKey(3, false, catalog.KeyPending),
		},
	}}}
	signWithState := func(recordType uint16, change func(*catalog.Signing)) error {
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
		require.NoError(t, signWithState(recordType, func(*catalog.Signing) {}))
	}
	for _, recordType := range []uint16{dns.TypeDNSKEY, dns.TypeCDS, dns.TypeCDNSKEY} {
		err := signWithState(recordType, func(s *catalog.Signing) { s.Keys = append(s.Keys, makeKey(4, true, catalog.KeyForeign)) })
		require.ErrorIs(t, err, dnssec.ErrNotAuthorized)
	}
	for name, change := range map[string]func(*catalog.Signing){
		"pending ZSK":   func(s *catalog.Signing) { s.Keys[2].State = catalog.KeyActive },
		"KSK as ZSK":    func(s *catalog.Signing) { s.Keys[0].IsKSK = false },
		"long validity": func(s *catalog.Signing) { s.Policy.ValiditySeconds *= 2 },
	} {
		require.ErrorIs(t, signWithState(dns.TypeA, change), dnssec.ErrNotAuthorized, name)
	}
}
