package transport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/peer/pki"
)

func TestLeaseMessagesPassABlockedMessageHandler(t *testing.T) {
	authority := newTestAuthority()
	witness, member := newTestPeer(t, authority, pki.RoleServer, 1), newTestPeer(t, authority, pki.RoleServer, 2)
	senders, blocked, released := make(chan kv.ServerID), make(chan struct{}), make(chan struct{})
	defer close(released)
	handlers := Handlers{
		Message:      func(kv.ServerID, []byte) { close(blocked); <-released },
		LeaseMessage: func(from kv.ServerID, _ []byte) { senders <- from },
	}
	_, witnessTarget := startListener(t, witness, anyLoopbackPort, handlers)
	_, memberTarget := startListener(t, member, anyLoopbackPort, handlers)
	member.SendMessage(witnessTarget, []byte("report"))
	receiveValue(t, blocked)

	member.SendLeaseMessage(witnessTarget, []byte("request"))
	require.EqualValues(t, 2, receiveValue(t, senders))
	witness.SendLeaseMessage(memberTarget, []byte("grant"))
	require.EqualValues(t, 1, receiveValue(t, senders))
	require.EqualValues(t, 2, witness.counters[handshakes].Load(), "the reply must use the connection of the request")
}
