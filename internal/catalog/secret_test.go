package catalog_test

import (
	"bytes"
	"math/big"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
)

func TestNewSecretIsNeitherSettledNorPublishedDuringItsRotation(t *testing.T) {
	f := newFixture(t)
	p := f.startProcess()
	var published []byte
	p.store.WriteHook = func(write kv.Write) kvtest.Fault {
		if write.Kind == kv.WritePublish {
			published = append(published, write.Data...)
		}
		return kvtest.NoFault
	}
	f.requireError(p.RevokeCertificates(t.Context(), big.NewInt(1)), nil)
	if secrets := p.GetState().Datagram.Secrets; len(secrets) != 0 {
		t.Fatalf("the revocation added %d secrets, expected none before the next step", len(secrets))
	}
	f.requireError(p.AdvanceDatagramRotation(t.Context(), -1e9), nil)
	for secret := p.GetState().Datagram.Secrets[0].Secret; p.GetState().Datagram.IsRotating(); {
		if isPublished := bytes.Contains(published, secret[:]); isPublished || p.GetSettledIndex() != 0 {
			t.Fatalf("published = %t and settled index = %d during the rotation, expected false and 0", isPublished, p.GetSettledIndex())
		}
		f.requireError(p.AdvanceDatagramRotation(t.Context(), -1e9), nil)
	}
	if p.GetSettledIndex() == 0 {
		t.Error("settled index = 0 after the rotation, expected the version of the head")
	}
}

func TestSeveralCertificatesAreRevokedByOneCommand(t *testing.T) {
	p := newFixture(t).startProcess()
	require.NoError(t, p.RevokeCertificates(t.Context(), big.NewInt(2)))
	require.ErrorIs(t, p.RevokeCertificates(t.Context(), big.NewInt(1), big.NewInt(0)), catalog.ErrInvalid)
	var observedCounts []int
	p.GetCache().Subscribe(func(state *catalog.State) { observedCounts = append(observedCounts, len(state.RevokedCertificates)) })
	require.NoError(t, p.RevokeCertificates(t.Context(), big.NewInt(10), big.NewInt(2), big.NewInt(3), big.NewInt(3)))
	require.Equal(t, []string{"2", "3", "a"}, p.GetState().RevokedCertificates)
	require.Equal(t, []int{1, 3}, slices.Compact(observedCounts))
}
