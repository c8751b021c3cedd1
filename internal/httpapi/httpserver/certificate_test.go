package httpserver

import (
	"crypto/x509"
	"encoding/pem"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/peer/pki"
	"github.com/stripedns/stripedns/internal/testing/testutil"
)

// issuePEM returns a new certificate, and a file's content with it and its key.
func issuePEM() (der, content []byte) {
	credentials := testutil.RequireValue(testutil.RequireValue(pki.NewAuthority()).Issue(pki.RoleServer, 1))
	certificate := testutil.RequireValue(credentials.GetCertificate(nil))
	key := testutil.RequireValue(x509.MarshalPKCS8PrivateKey(certificate.PrivateKey))
	der = certificate.Certificate[0]
	return der, append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...)
}

func TestCertificateThatWasUnusableIsReadAgain(t *testing.T) {
	path := filepath.Join(t.TempDir(), "certificate.pem")
	first, firstContent := issuePEM()
	second, secondContent := issuePEM()
	require.NoError(t, os.WriteFile(path, firstContent, 0o600))
	files := testutil.RequireValue(LoadCertificateFiles(path, path, slog.New(slog.DiscardHandler)))
	for _, step := range []struct{ content, expected []byte }{{nil, first}, {secondContent, second}} {
		require.NoError(t, os.WriteFile(path, step.content, 0o600))
		require.NoError(t, os.Chtimes(path, time.Time{}, time.Unix(1, 0)))
		require.Equal(t, step.expected, testutil.RequireValue(files.GetCertificate(nil)).Certificate[0])
	}
}
