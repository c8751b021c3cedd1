package cli

import (
	"encoding/json"
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/access"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
	"github.com/stripedns/stripedns/internal/ops/admin"
	"github.com/stripedns/stripedns/internal/testing/testutil"
	"github.com/stripedns/stripedns/test/harness"
)

func TestServersIgnoreTheCatalogInAGatewayPublication(t *testing.T) {
	cluster := harness.Start(t, harness.Options{})
	file := *cluster.File
	file.Credentials = testutil.RequireValue(os.ReadFile(cluster.Gateways[0].LoadConfig().Credentials))
	session, err := admin.Connect(t.Context(), harness.WriteFile(t, "cluster.json", string(testutil.RequireValue(json.Marshal(file)))))
	require.NoError(t, err)
	defer session.Close()
	state := session.Catalog.GetState()
	otherLog := catalog.NewCatalog(kvtest.NewStore(state.ShardCount, catalog.Evaluate), catalog.NewCache(state), catalog.Options{})
	require.NoError(t, otherLog.Reseed(t.Context()))
	token, _ := access.NewAPIToken("other", access.Scope{})
	require.NoError(t, otherLog.CreateCredential(t.Context(), token))

	write := kv.Write{Kind: kv.WritePublish, Shard: 1, CatalogVersion: state.Version, Data: otherLog.GetState().Encode()}
	harness.WaitUntil(t, "the publication", func() error { return session.Write(t.Context(), write)[0].Err })
	harness.WaitUntil(t, "the rejection of the attachment", func() error {
		require.NoError(t, session.FetchNewestCatalog(t.Context()))
		require.Nil(t, session.Catalog.GetState().FindCredential(access.APIToken, "other"))
		for _, node := range cluster.Nodes {
			if node.ReadMetric("stripedns_catalog_skipped_attachments_total") == 0 {
				return errors.New("a server has skipped no attachment")
			}
		}
		return nil
	})
}
