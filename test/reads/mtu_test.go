package reads

import (
	"log/slog"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/peer/pki"
	"github.com/stripedns/stripedns/internal/peer/transport"
	"github.com/stripedns/stripedns/test/harness"
)

// The loopback interface of the namespace has an MTU of 1,500. A larger datagram would be fragmented, and lost with any fragment.
func TestDatagramsFitTheMTUOfLoopback(t *testing.T) {
	harness.RunInNamespace(t, true, func() {
		authority, err := pki.NewAuthority()
		require.NoError(t, err)
		credentials, err := authority.Issue(pki.RoleServer, 1)
		require.NoError(t, err)
		socket, err := transport.NewPeer(credentials, slog.New(slog.DiscardHandler)).NewSocket()
		require.NoError(t, err)
		require.Equal(t, 1392, socket.GetPayloadLimit(netip.MustParseAddrPort("127.0.0.1:5302")))
		require.NoError(t, socket.Close())
	})
}
