package provision

import (
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/internal/peer/pki"
)

func TestExpiredCertificatesCanBeRenewed(t *testing.T) {
	directory, issuedAt := t.TempDir(), time.Now().AddDate(-7, 0, 0)
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(issuedAt))
		_, err := provisionText(t.Context(), t, formatServers("a", "b", "c", "d", "e"), directory)
		require.NoError(t, err)
	})
	clusterPath, credentialsPath := filepath.Join(directory, config.ClusterFileName), filepath.Join(directory, "node1", "credentials.json")
	_, err := pki.LoadCredentials(credentialsPath)
	require.ErrorContains(t, err, "cert rotate")

	_, err = RotateCertificates(clusterPath, []string{credentialsPath}, false)
	require.NoError(t, err)
	server, err := pki.LoadCredentials(credentialsPath)
	require.NoError(t, err)
	_, err = RotateCertificates(clusterPath, nil, true)
	require.NoError(t, err)
	cluster, err := config.LoadCluster(clusterPath)
	require.NoError(t, err)
	administrator, err := pki.ParseCredentials(cluster.Credentials)
	require.NoError(t, err)
	require.NotEqual(t, server.ExpiresAt(), administrator.ExpiresAt())
}
