package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/kv/transaction"
	"github.com/stripedns/stripedns/internal/testing/sim/history"
	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

func getApex(zoneIndex int) catalog.Name { return require(catalog.ParseName(apexes[zoneIndex])) }

// AbortEverything aborts all that the cached State has in progress, as a controller does whose monotonic clock jumps by an hour.
func AbortEverything(ctx context.Context, store kv.Store, cache *catalog.Cache) error {
	var now time.Time
	controller := catalog.NewCatalog(store, cache, catalog.Options{Now: func() time.Time { return now }, DisableSharing: true})
	if err := controller.AbortExpired(ctx); err != nil { // This call only starts the timeouts.
		return err
	}
	now = now.Add(time.Hour)
	return controller.AbortExpired(ctx)
}

// runCatalogOperation performs one operation of an administrator or of the controller. The errors
// of maintenance are ignored, because it changes nothing that a client can see.
func (g *gateway) runCatalogOperation(zoneIndex int) {
	ctx, served := context.Background(), g.catalog.GetState().FindZone(getApex(zoneIndex))
	switch choice := g.world.Random.IntN(12); {
	case choice < 4 || served == nil:
		g.importZone(zoneIndex)
	case choice < 5:
		g.deleteZone(zoneIndex)
	case choice < 8:
		g.exportZone(zoneIndex)
	case choice < 9:
		_ = AbortEverything(ctx, g.store, g.catalog.GetCache())
	case choice < 10:
		_ = g.coordinator.CleanStripe(ctx, g.getKey(served.ID, zoneIndex, g.world.Random.IntN(history.PositionCount)))
	default:
		_ = g.catalog.CacheSOA(ctx, served.ID, func(ctx context.Context) (zone.SOA, error) {
			result, err := update.ReadStripe(ctx, g.store, g.genesis.MakeKey(served.ID, served.Layout.Apex))
			if err != nil {
				return zone.SOA{}, err
			}
			return zone.ExtractSOA(result.Value, served.Layout.Apex)
		})
	}
}

// importZone replaces a zone by random content, and reports whether that succeeded.
func (g *gateway) importZone(zoneIndex int) bool {
	ctx := context.Background()
	staged, err := g.catalog.StageZone(ctx, getApex(zoneIndex), true)
	if err != nil {
		return false
	}
	operation := &history.ZoneOperation{Kind: history.Replace, Zone: zoneIndex}
	for position := range operation.Content {
		if position == history.SOA || zoneIndex == history.ChildZone && position == paddedPosition || g.world.DrawChance(0.4) {
			operation.Content[position] = g.newValueID()
		}
	}
	layout := zone.Layout{Apex: []byte(staged.Name)}
	if operation.Content[history.Wildcard] != 0 {
		layout = layout.WithFlag(layout.Apex)
	}
	soa, err := g.loadStripes(staged, makeStripes(zoneIndex, operation.Content, g.getTime().Unix()))
	if err == nil {
		g.begin(operation)
		if err = staged.Commit(ctx, layout, &soa); err == nil {
			g.complete(operation)
			return true
		}
		if g.fail(operation, err); errors.Is(err, kv.ErrUnknownOutcome) {
			return false
		}
	}
	_ = staged.Abort(ctx) // The reservation expires otherwise.
	return false
}

// loadStripes stores stripes, of which the first is the apex, and returns their SOA.
func (g *gateway) loadStripes(staged *catalog.StagedZone, stripes []zone.Stripe) (zone.SOA, error) {
	apex, writes := []byte(staged.Name), make([]kv.Write, len(stripes))
	for index, stripe := range stripes {
		item := kv.Item{Key: g.genesis.MakeKey(staged.ID, stripe.Name), Value: require(stripe.AppendValue(nil, apex))}
		writes[index] = kv.Write{Kind: kv.WriteLoad, Shard: item.Key.Shard(g.genesis.ShardCount), Items: []kv.Item{item}}
	}
	soa, err := zone.ExtractSOA(writes[0].Items[0].Value, apex)
	for _, result := range g.store.Write(context.Background(), writes...) {
		err = cmp.Or(err, result.Err)
	}
	return soa, err
}

func (g *gateway) deleteZone(zoneIndex int) {
	operation := g.begin(&history.ZoneOperation{Kind: history.Replace, Zone: zoneIndex})
	switch err := g.catalog.DeleteZone(context.Background(), getApex(zoneIndex)); {
	case errors.Is(err, catalog.ErrNotFound):
		// The error is an observation that the zone has no SOA.
		operation.Kind = history.LookupSOA
		g.complete(operation)
	case err != nil:
		g.fail(operation, err)
	default:
		g.complete(operation)
	}
}

func (g *gateway) exportZone(zoneIndex int) {
	ctx, operation := context.Background(), history.ZoneOperation{Kind: history.Export, Zone: zoneIndex}
	operation.Call = g.world.NextSequence()
	entry, pin, err := g.pinZone(ctx, getApex(zoneIndex))
	if err != nil {
		return
	}
	defer g.store.ReleasePin(ctx, pin)
	values, err := g.scanStripes(entry.ID, pin)
	if err != nil {
		return
	}
	if state, err := g.catalog.Refresh(ctx); err != nil || state.FindZoneByID(entry.ID) == nil {
		return
	}
	for _, value := range values {
		if err := addStripe(&operation.Content, zoneIndex, value); err != nil {
			g.world.Fail(fmt.Errorf("%w: export of %s: %w", ErrWrongAnswer, apexes[zoneIndex], err))
		}
	}
	call := operation.Call
	g.begin(&operation).Call = call
	g.complete(&operation)
}

// pinZone sometimes shares the barrier with every other zone, as a backup does.
func (g *gateway) pinZone(ctx context.Context, apex catalog.Name) (*catalog.Zone, kv.PinID, error) {
	state := g.catalog.GetState()
	if g.world.DrawChance(0.7) {
		return g.catalog.PinZone(ctx, apex)
	}
	var ids []kv.ZoneID
	for _, served := range state.ListZones() {
		ids = append(ids, served.ID)
	}
	pin, err := g.catalog.PinZones(ctx, ids)
	return state.FindZone(apex), pin, err
}

// getKey returns the key of the stripe that holds position.
func (g *gateway) getKey(id kv.ZoneID, zoneIndex, position int) kv.Key {
	if position == history.Wildcard {
		position = history.SOA
	}
	return g.genesis.MakeKey(id, require(zone.ParseName(getOwner(zoneIndex, position))))
}

func (g *gateway) scanStripes(id kv.ZoneID, pin kv.PinID) (values [][]byte, err error) {
	var transactions transaction.Snapshot
	for index := 0; index < g.genesis.ShardCount && err == nil; index++ {
		err = g.store.ScanPinned(context.Background(), kv.ShardID(index+1), pin, id, func(items []kv.Item) (err error) {
			for _, item := range items {
				if kv.ValueTag(item.Value[0]) == kv.TagStripe {
					values = append(values, item.Value)
				} else {
					g.world.Counts["transaction records in exports"]++
					err = cmp.Or(err, transactions.Add(item))
				}
			}
			return err
		})
	}
	if err != nil {
		return nil, err
	}
	locked, err := transactions.ListStripes(context.Background(), g.store, pin, g.genesis.ShardCount)
	return append(values, locked...), err
}

// sweepServer finishes the abandoned transactions of the shards that a server leads.
func (g *gateway) sweepServer(server *world.Server) {
	var keys []kv.Key
	server.Call(func(host *shard.Host) {
		// A failed read of the disk only postpones the sweep.
		keys, _ = host.Pins.TakeKeys(host.PinLedShards(kv.TransactionZone), kv.TransactionZone)
	})
	// The server runs the call in its own time.
	g.world.GetTask().Sleep(g.world.Config.Tuning.ElectionTimeout)
	for _, key := range keys {
		if transaction.IsParticipantKey(key) && g.coordinator.FinishAbandoned(context.Background(), key) == nil {
			g.world.Counts["swept participants"]++
		}
	}
}
