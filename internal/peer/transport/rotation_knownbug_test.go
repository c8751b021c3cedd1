//go:build knownbugs

package transport

import (
	"context"
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/base/timeutil"
	"github.com/stripedns/stripedns/internal/peer/pki"
)

// The call stands for the read of the catalog version that has the revocation. Far from the core, lookups cannot wait for a new connection.
func TestKnownBugN635RevocationOfTheOldCertificateFailsACall(t *testing.T) {
	f, path := newRPCFixture(t), filepath.Join(t.TempDir(), "credentials")
	issueCertificate := func() pki.Identity {
		credentials := mustSucceed(f.authority.Issue(pki.RoleServer, 2))
		require.NoError(t, credentials.Save(path))
		return credentials.Identity()
	}
	old := issueCertificate()
	f.client = NewPeer(mustSucceed(pki.LoadCredentials(path)), slog.New(slog.DiscardHandler))
	t.Cleanup(f.client.Close)
	revokeMethod := Method[struct{}, struct{}]{Name: "revoke"}
	Handle(f.server, revokeMethod, func(ctx context.Context, _ struct{}) (struct{}, error) {
		f.server.SetAccess(Access{IsRevoked: func(identity pki.Identity) bool { return identity.Serial == old.Serial }})
		// The close of the connection cancels ctx.
		return struct{}{}, timeutil.Sleep(ctx, time.Second)
	})
	f.requireEcho(t, "before the rotation")

	rotated := issueCertificate()
	require.Equal(t, rotated, f.client.credentials.Identity())
	f.requireEcho(t, "after the rotation")
	_, err := Call(t.Context(), f.client, f.target, revokeMethod, struct{}{})
	require.NoError(t, err, "N635: a call that started after the rotation used the old certificate")
}
