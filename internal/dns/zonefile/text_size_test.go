package zonefile

import (
	"bytes"
	"compress/gzip"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/zone"
)

func TestTextSizeCountsAfterDecompression(t *testing.T) {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, err := writer.Write([]byte("test. 60 SOA ns. admin. 1 1 1 1 1\ntest. NS ns.\n" + strings.Repeat("a.test. A 192.0.2.1\n", 100_000)))
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	_, err = Read(t.Context(), &compressed, Options{MaxTextSize: 1 << 20})
	require.ErrorIs(t, err, zone.ErrTooLarge)
}
