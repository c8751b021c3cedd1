package admin

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog/access"
	"github.com/stripedns/stripedns/internal/catalog/clustersession"
	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/internal/dns/query/querytest"
	"github.com/stripedns/stripedns/internal/dns/tsigstore"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
	"github.com/stripedns/stripedns/internal/ops/provision"
)

// Without the lock, another rotation could change the catalog and the file between the two steps of this one.
func TestRotationLocksTheClusterFileBeforeItChangesTheCatalog(t *testing.T) {
	process, directory := querytest.NewCluster(t), t.TempDir()
	session := &Session{
		Session: &clustersession.Session{Catalog: process.Catalog}, TSIGSecrets: &tsigstore.Store{Catalog: process.Catalog},
		File: &config.Cluster{Nodes: []config.Node{{ID: 1}}}, Path: filepath.Join(directory, "cluster.json"),
	}
	require.NoError(t, session.File.Save(session.Path))
	_, err := session.CreateCredential(t.Context(), access.APIToken, provision.AdminName, access.Scope{})
	require.NoError(t, err)
	lock, err := os.Open(directory)
	require.NoError(t, err)
	defer lock.Close()
	lockResults := make(chan error, 1)
	process.Store.WriteHook = func(kv.Write) kvtest.Fault {
		select {
		case lockResults <- syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB):
		default:
		}
		_ = syscall.Flock(int(lock.Fd()), syscall.LOCK_UN)
		return kvtest.NoFault
	}
	secret, err := session.RotateCredential(t.Context(), access.APIToken, provision.AdminName, nil)
	require.NoError(t, err)
	require.ErrorIs(t, <-lockResults, syscall.EWOULDBLOCK)
	file, err := config.LoadCluster(session.Path)
	require.NoError(t, err)
	require.Equal(t, secret.Token, file.APIToken)
}
