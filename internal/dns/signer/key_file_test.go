package signer

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKeyFileWithoutKeyMaterialIsRefused(t *testing.T) {
	for _, algorithm := range []string{"8 (RSASHA256)", "13 (ECDSAP256SHA256)", "15 (ED25519)"} {
		for _, field := range []string{"", "PrivateKey:\n", "PrivateKey: AAAA\n"} {
			path := filepath.Join(t.TempDir(), "key.private")
			require.NoError(t, os.WriteFile(path, []byte("Private-key-format: v1.3\nAlgorithm: "+algorithm+"\n"+field), 0o600))
			_, err := KeyFile{Path: path, Flags: 257}.Read([]byte("\x07example\x00"), nil)
			require.ErrorContains(t, err, path, "algorithm %s with %q", algorithm, field)
		}
	}
}
