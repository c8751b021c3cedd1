package zoneio_test

import (
	"context"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/changelog/changelogtest"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zoneio"
	"github.com/stripedns/stripedns/internal/kv"
)

// The apex disappears before each read of it in turn: either because another command has replaced the zone, or by corruption.
func TestPurgedApexOfAReplacedZoneIsNoCorruption(t *testing.T) {
	for name, runCommand := range map[string]func(context.Context, *zoneio.Cluster, []byte) error{
		"rebuild": func(ctx context.Context, c *zoneio.Cluster, apex []byte) error {
			_, err := c.Rebuild(ctx, apex, zoneio.Options{FollowsUpdates: true})
			return err
		},
		"status": func(ctx context.Context, c *zoneio.Cluster, apex []byte) error {
			served := c.Catalog.GetState().FindZone(catalog.Name(apex))
			return c.RunOnZone(ctx, served, func() error {
				_, err := c.ReadSOA(ctx, served)
				return err
			})
		},
		"export": func(ctx context.Context, c *zoneio.Cluster, apex []byte) error {
			return c.ExportSerial(ctx, apex, io.Discard)
		},
	} {
		for _, isReplaced := range []bool{false, true} {
			for readNumber, isPurged := int64(1), true; isPurged; readNumber++ {
				synctest.Test(t, func(t *testing.T) {
					c := changelogtest.NewCluster(t)
					c.RunRounds(2)
					newProcess := func() *zoneio.Cluster {
						store := c.Memory.NewView()
						return &zoneio.Cluster{Store: store, Scanner: store, Catalog: catalog.NewCatalog(store, catalog.NewCache(c.Catalog.GetState()), catalog.Options{})}
					}
					state, apex, store := c.Catalog.GetState(), c.Zone.Layout.Apex, c.Memory.NewView()
					apexKey, command := state.MakeKey(c.Zone.ID, apex), newProcess()
					var readCount atomic.Int64
					command.Store, store.ReadHook = store, func(key kv.Key) error {
						if key != apexKey || readCount.Add(1) != readNumber {
							return nil
						}
						if isReplaced {
							_, err := newProcess().Rebuild(t.Context(), apex, zoneio.Options{})
							require.NoError(t, err)
						}
						return c.Memory.Write(t.Context(), kv.Write{Kind: kv.WriteLoad, Shard: key.Shard(state.ShardCount), Items: []kv.Item{{Key: key}}})[0].Err
					}
					err := runCommand(t.Context(), command, apex)
					switch isPurged = readCount.Load() >= readNumber; {
					case !isPurged:
						require.NoError(t, err)
						require.Greater(t, readNumber, int64(1), "%s has never read the apex", name)
					case isReplaced:
						require.ErrorContains(t, err, "replaced", "%s, read %d", name, readNumber)
					default:
						require.ErrorIs(t, err, zone.ErrCorruptStripe, "%s, read %d", name, readNumber)
					}
				})
			}
		}
	}
}
