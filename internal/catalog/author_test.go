package catalog_test

import (
	"context"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/access"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
)

// createAuthor stores a token, and returns a context that acts on its behalf.
func (f *fixture) createAuthor(p process, name string) context.Context {
	credential, token := access.NewAPIToken(name, access.Scope{})
	require.NoError(f, p.CreateCredential(f.Context(), credential))
	return catalog.WithAuthor(f.Context(), p.GetState().FindAPIToken(token))
}

// A front end pauses before each of its writes in turn, and the token is revoked during the pause.
func TestRevokedAuthorCannotDeleteAZone(t *testing.T) {
	for pauseIndex, isPaused := 0, true; isPaused; pauseIndex++ {
		f := newFixture(t)
		administrator, gateway := f.startProcess(), f.startProcess()
		require.NoError(t, f.createZone(administrator, "example.", false))
		ctx, name := f.createAuthor(administrator, "registrar"), f.parseName("example.")
		writeCount := 0
		isPaused = false
		gateway.store.WriteHook = func(kv.Write) kvtest.Fault {
			// The writes that follow the commit only publish it.
			if writeCount++; writeCount == pauseIndex+1 && f.readState().FindZone(name) != nil {
				isPaused = true
				require.NoError(t, administrator.RevokeCredential(t.Context(), access.APIToken, "registrar"))
				require.Empty(t, f.readState().ListPendingChanges(), "another process could commit the change")
			}
			return kvtest.NoFault
		}
		err := gateway.DeleteZone(ctx, name)
		require.Equal(t, isPaused, err != nil, "pause before write %d: %v", pauseIndex, err)
		require.Equal(t, isPaused, f.readState().FindZone(name) != nil, "pause before write %d", pauseIndex)
	}
}

func TestUnpublishedRotationIsCompletedLater(t *testing.T) {
	f := newFixture(t)
	command, controller := f.startProcess(), f.startProcess()
	crashAtPublication(command)
	require.NoError(t, command.CreateCredential(t.Context(), access.NewTSIGKey("registrar.", access.Scope{})))
	require.ErrorIs(t, command.ReplaceCredential(t.Context(), access.NewTSIGKey("registrar.", access.Scope{})), catalog.ErrUnpublished)
	state, err := controller.Refresh(t.Context())
	require.NoError(t, err)
	require.NoError(t, controller.PublishRevocations(t.Context()))
	require.Equal(t, state.Version, f.getLowestShardVersion())
}

func TestCatalogIsReadOnlyUntilTheConversion(t *testing.T) {
	f := newFixture(t)
	f.genesis.Format = 0
	p := f.startProcess()
	monitoring, _ := access.NewAPIToken("monitoring", access.Scope{IsMonitoring: true})
	require.ErrorIs(t, p.CreateCredential(t.Context(), monitoring), kv.ErrUpgradeRequired)
	require.ErrorIs(t, f.createZone(p, "example.", false), kv.ErrUpgradeRequired)
	require.NoError(t, p.RecordAdminCertificate(t.Context(), 1))
	require.Equal(t, kv.Format1, f.readState().GetStoredFormat())

	require.NoError(t, p.RaiseFormat(t.Context(), kv.LatestFormat))
	require.NoError(t, p.CreateCredential(t.Context(), monitoring))
	require.Equal(t, kv.LatestFormat, f.readState().GetStoredFormat())

	require.Error(t, p.RaiseFormat(t.Context(), kv.LatestFormat+1))
	_, err := f.startProcess().Refresh(t.Context())
	require.ErrorContains(t, err, "this build supports at most")
}

func TestApexAccess(t *testing.T) {
	f := newFixture(t)
	apex, child := f.parseName("example."), f.parseName("child.example.")
	for _, test := range []struct {
		scope    access.Scope
		expected bool
	}{
		{access.Scope{}, true},
		{access.Scope{Apex: access.ApexForbidden}, false},
		{access.Scope{Types: []uint16{dns.TypeNS, dns.TypeDS}}, false},
		{access.Scope{Types: []uint16{dns.TypeNS}, Apex: access.ApexAllowed}, true},
	} {
		require.Equal(t, test.expected, test.scope.AllowsChange(apex, apex, dns.TypeNS), "%+v", test.scope)
		require.True(t, test.scope.AllowsChange(apex, child, dns.TypeNS), "%+v", test.scope)
	}
}
