package config

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEncodeWritesEmptyKeys(t *testing.T) {
	var text strings.Builder
	defaults := Default()
	require.NoError(t, defaults.Encode(&text))
	for _, line := range []string{"transfer_sources = []", "signing_secret = ''", "response_bytes_per_second = 0", "collector = ''"} {
		require.Contains(t, text.String(), line+"\n")
	}
	require.NotContains(t, text.String(), "delegate_lookups")
	var decoded Config
	require.NoError(t, decoded.ApplySettings([]string{text.String()}))
	changedKeys, err := defaults.ListChangedKeys(&decoded)
	require.NoError(t, err)
	require.Empty(t, changedKeys)
}
