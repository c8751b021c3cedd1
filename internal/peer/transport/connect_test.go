package transport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/peer/pki"
)

func TestListenReportsTheConnectionsThatPrecedeIt(t *testing.T) {
	f := newRPCFixture(t)
	server := newTestPeer(t, f.authority, pki.RoleServer, 9)
	_, err := Call(t.Context(), server, f.target, echoMethod, "before the listener")
	require.NoError(t, err)
	targets, handlers := make(chan Target, 1), makeEchoHandlers(t)
	handlers.Connect = func(to Target) { targets <- to }
	startListener(t, server, anyLoopbackPort, handlers)
	require.Len(t, targets, 1)
	require.Equal(t, f.target, <-targets)
}
