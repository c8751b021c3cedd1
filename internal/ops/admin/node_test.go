package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/zonekeys"
	"github.com/stripedns/stripedns/internal/kv"
)

func TestLastSignersOfSignedZoneCannotBeRemoved(t *testing.T) {
	zones := []*catalog.Zone{{}, {Signing: &zonekeys.Signing{}}}
	require.ErrorContains(t, checkSignerRemoval([]kv.ServerID{5}, []kv.ServerID{5}, zones), "server 5 is a signer")
	require.ErrorContains(t, checkSignerRemoval([]kv.ServerID{5}, []kv.ServerID{3, 4, 5}, zones), "need 3 others, but there are 2")
	require.NoError(t, checkSignerRemoval([]kv.ServerID{4}, []kv.ServerID{5}, zones), "server 4 is not a signer")
	require.NoError(t, checkSignerRemoval([]kv.ServerID{5}, []kv.ServerID{2, 3, 4, 5}, zones), "3 signers remain")
	require.NoError(t, checkSignerRemoval([]kv.ServerID{5}, []kv.ServerID{5}, zones[:1]), "no zone is signed")
	require.ErrorContains(t, checkSignerRemoval([]kv.ServerID{1, 4, 5}, []kv.ServerID{2, 3, 4, 5}, zones), "but there are 2")
}
