package zoneio

import (
	"context"

	"github.com/stripedns/stripedns/internal/dns/mirror"
	"github.com/stripedns/stripedns/internal/dns/nsec"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/transaction"
)

// ScanValues passes the stripes, pages and mirrors that a pinned shard has to visit, in key order from first to the end of its zone.
// A locked value is as it was before the lock. The items are valid only during the call.
func (c *Cluster) ScanValues(ctx context.Context, shard kv.ShardID, pin kv.PinID, first kv.Key, visit func(kv.Item) error) error {
	visitPage := func(items []kv.Item) (err error) {
		for _, item := range items {
			if item.Key.Compare(first) < 0 {
				continue
			}
			if transaction.IsIntent(item.Value) {
				item.Value, err = transaction.GetOldValue(item.Value)
			}
			if err == nil && (zone.IsStripe(item.Value) || nsec.IsPage(item.Value) || mirror.IsMirror(item.Value)) {
				err = visit(item)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
	if seeker, canSeek := c.Scanner.(kv.SeekingScanner); canSeek {
		return seeker.ScanPinnedFrom(ctx, shard, pin, first, visitPage)
	}
	return c.Scanner.ScanPinned(ctx, shard, pin, first.Zone(), visitPage)
}
