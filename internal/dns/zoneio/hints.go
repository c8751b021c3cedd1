package zoneio

import (
	"context"
	"fmt"
	"log/slog"
	"slices"

	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/kv"
)

// rewriteBatchSize keeps a log entry of the migration about as small as one of an import.
const rewriteBatchSize = 256

// AddHints stores again, in place, the stripes that need a hint and were written before the conversion (catalog/legacy.go).
// It changes no record and no serial, and may run beside updates and beside a second instance.
func (c *Cluster) AddHints(ctx context.Context, logger *slog.Logger) error {
	var ids []kv.ZoneID
	for served := range c.Catalog.GetState().VisitZones {
		if !served.Layout.HasHints {
			ids = append(ids, served.ID)
		}
	}
	for slices.Sort(ids); len(ids) > 0; {
		count, _ := slices.BinarySearch(ids, ids[0]+kv.MaxScannedZones)
		if err := c.rewriteZones(ctx, ids[:count]); err != nil {
			logger.Warn("cannot add hints to the zones of an earlier storage format", "error", err)
			return err
		}
		logger.Info("added hints to the zones of an earlier storage format", "zone_count", count)
		ids = ids[count:]
	}
	return nil
}

// rewriteZones takes ascending IDs that one scan can cover. It works on one shard at a time, which limits its load.
func (c *Cluster) rewriteZones(ctx context.Context, ids []kv.ZoneID) error {
	// A leader adds hints only once it knows the format.
	if err := c.Catalog.Publish(ctx, c.Catalog.GetState().Version); err != nil {
		return err
	}
	pin, err := c.Catalog.PinShards(ctx)
	defer c.Scanner.ReleasePin(ctx, pin)
	if err != nil {
		return err
	}
	for index := range c.Catalog.GetState().ShardCount {
		shard := kv.ShardID(index + 1)
		var rewrites []kv.Item
		err := c.Scanner.ScanPinnedZones(ctx, shard, pin, ids[0], ids[len(ids)-1], func(items []kv.Item) error {
			for _, item := range items {
				if _, isListed := slices.BinarySearch(ids, item.Key.Zone()); isListed && len(update.MakeHint(item.Value)) > 0 {
					rewrites = append(rewrites, update.MakeRewrite(item.Key))
				}
			}
			return nil
		})
		if err == nil {
			err = c.rewriteKeys(ctx, shard, rewrites)
		}
		if err != nil {
			return fmt.Errorf("shard %d: %w", shard, err)
		}
	}
	return c.Catalog.RecordHints(ctx, ids)
}

func (c *Cluster) rewriteKeys(ctx context.Context, shard kv.ShardID, rewrites []kv.Item) (err error) {
	for state := c.Catalog.GetState(); len(rewrites) > 0 && err == nil; {
		batch := rewrites[:min(len(rewrites), rewriteBatchSize)]
		result := c.Store.Write(ctx, kv.Write{Kind: kv.WriteBatch, Class: kv.ClassImport, Shard: shard, CatalogVersion: state.Version, Items: batch})[0]
		rewrites, err = rewrites[len(result.Items):], result.Err
		if result.Outcome == kv.StaleCatalog {
			state, err = c.Catalog.WaitForVersion(ctx, result.CatalogVersion)
			rewrites = slices.DeleteFunc(rewrites, func(item kv.Item) bool { return err == nil && state.FindZoneByID(item.Key.Zone()) == nil })
		}
	}
	return err
}
