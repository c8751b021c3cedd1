package querytest

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/catalogtest"
	"github.com/stripedns/stripedns/internal/catalog/zonekeys"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/signer"
	"github.com/stripedns/stripedns/internal/dns/zoneio"
)

// privateKeys maps the data of a DNSKEY record to its *signer.PrivateKey.
var privateKeys sync.Map

type testSigner struct{}

func (testSigner) Sign(ctx context.Context, apex, key []byte, messages [][]byte) ([][]byte, error) {
	private, _ := privateKeys.Load(string(key))
	return private.(*signer.PrivateKey).Sign(ctx, apex, key, messages)
}

// usedKeyTags is a set of usedKeyTag.
var usedKeyTags sync.Map

type usedKeyTag struct {
	test testing.TB
	tag  uint16
}

// GenerateKey returns an active key with which every process can sign. Its tag is unique, as the key manager ensures within a zone.
func (p *Process) GenerateKey(isKSK bool) zonekeys.SigningKey {
	return p.GenerateKeyOfAlgorithm(dns.ED25519, isKSK)
}

// GenerateKeyOfAlgorithm is GenerateKey with a choice of the algorithm.
func (p *Process) GenerateKeyOfAlgorithm(algorithm uint8, isKSK bool) zonekeys.SigningKey {
	key, err := signer.GenerateKey(algorithm, isKSK)
	require.NoError(p.t, err)
	if _, isUsed := usedKeyTags.LoadOrStore(usedKeyTag{p.t, dnssec.GetKeyTag(key.Public)}, true); isUsed {
		return p.GenerateKeyOfAlgorithm(algorithm, isKSK)
	}
	privateKeys.Store(string(key.Public), key)
	return zonekeys.SigningKey{Data: key.Public, IsKSK: isKSK, State: zonekeys.KeyActive}
}

// Sign has the cluster sign a served zone with new keys.
func (p *Process) Sign(apex string, denial dnssec.Denial) {
	p.t.Helper()
	signing := &zoneio.Signing{Chain: denial.NewChain(), Keys: &zonekeys.Signing{
		Policy: zonekeys.SigningPolicy{IsOptOut: denial == dnssec.NSEC3OptOut, ValiditySeconds: 86400}, KeyTTL: 300,
		Keys: []zonekeys.SigningKey{p.GenerateKey(true), p.GenerateKey(false)},
	}}
	options := zoneio.Options{ChooseSigning: func(*catalog.Zone) (*zoneio.Signing, error) { return signing, nil }}
	_, err := p.Transfer.Rebuild(p.t.Context(), []byte(catalogtest.ParseName(p.t, apex)), options)
	require.NoError(p.t, err)
}

func (testSigner) GetTime(context.Context) (int64, error) { return time.Now().Unix(), nil }
