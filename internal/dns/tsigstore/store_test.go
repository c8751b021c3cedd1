package tsigstore

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog/access"
)

func TestWithheldKeyCannotSign(t *testing.T) {
	computeMAC := func(key access.Credential) []byte { return hmac.New(sha256.New, key.Secret).Sum(nil) }
	for _, size := range []int{sha256.Size, sha256.BlockSize, sha256.BlockSize + 1, 2 * sha256.BlockSize} {
		key := access.NewTSIGKey("imported.", access.Scope{})
		key.Secret = bytes.Repeat([]byte{1}, size)
		require.NoError(t, key.Validate())
		require.NotEqual(t, computeMAC(key), computeMAC(Withhold(key)), "a secret of %d bytes", size)
	}
}
