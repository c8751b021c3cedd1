package workload

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/changelog"
	"github.com/stripedns/stripedns/internal/dns/journal"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/transaction"
	"github.com/stripedns/stripedns/internal/testing/sim/history"
)

const consecutiveUpdateCount = 8

// transfers holds what the transfers of a run have shown.
type transfers struct {
	// contents maps each serial to its records, by identity.
	contents map[zoneSerial]map[string]bool
	// addedAt maps each value to the serial whose delta has added it.
	addedAt map[history.ValueID]zoneSerial
}

type zoneSerial struct {
	zone   kv.ZoneID
	serial uint32
}

func (g *gateway) getLog() *changelog.Log {
	return &changelog.Log{Store: g.store, Scanner: g.store, Catalog: g.catalog, IsSequential: true}
}

// runChangelogOperation ignores errors: the next round or transfer starts over.
func (g *gateway) runChangelogOperation(zoneIndex int) {
	switch served, choice := g.catalog.GetState().FindZone(getApex(zoneIndex)), g.world.Random.IntN(5); {
	case choice < 2 || served == nil:
		g.runSequencer(1 + g.world.Random.IntN(3))
	case choice < 3:
		g.transferZone(served)
	case choice < 4:
		g.transferChanges(served)
	default:
		g.store.GetProcess().Go(func() { g.runSequencer(consecutiveUpdateCount) })
		g.runConsecutiveUpdates(zoneIndex)
	}
}

// runConsecutiveUpdates keeps the zone busy with updates of one name each, whose order the serials must keep.
func (g *gateway) runConsecutiveUpdates(zoneIndex int) {
	for count := 0; count < consecutiveUpdateCount && g.countOpenWrites() < maxOpenWrites; count++ {
		operation := &history.ZoneOperation{Kind: history.Update, Zone: zoneIndex, Position: -1}
		position := g.world.Random.IntN(history.NameCount)
		operation.Changed[position], operation.Content[position] = true, g.newValueID()
		if !g.update(operation) {
			return
		}
	}
}

// runSequencer competes with the other tasks and gateways, each of which has its own Sequencer.
func (g *gateway) runSequencer(roundCount int) {
	sequencer := changelog.NewSequencer(g.getLog(), changelog.Options{
		Now: func() time.Time { return g.getTime().Add(-startTime * time.Second) },
		Commit: func(ctx context.Context, transaction update.Transaction) ([]kv.Index, error) {
			versions, cleanup, err := g.coordinator.ExecuteTransaction(ctx, transaction)
			if cleanup != nil {
				_ = cleanup(ctx)
			}
			return versions, err
		},
		// A seed writes too little to reach the defaults.
		TrimWeight: 1, MaxEventMemory: []int{0, 1 << 10, 4 << 10}[g.world.Random.IntN(3)],
		OnSeal: func(kv.ZoneID) { g.world.Counts["sealed serials"]++ },
		StartTask: func(task func(context.Context)) {
			g.world.Counts["tasks of the sequencer"]++
			task(context.Background())
		},
		SeriesLength: 2, DelegationRate: g.world.Random.IntN(2),
		OnPause: func(hasSucceeded bool) {
			g.world.Counts[fmt.Sprint("pauses of all shards with success ", hasSucceeded)]++
		},
	})
	if last := len(g.sequencers) - 1; last >= 0 {
		sequencer, g.sequencers = g.sequencers[last], g.sequencers[:last]
	}
	for range roundCount {
		if _, err := sequencer.RunRound(context.Background()); errors.Is(err, journal.ErrLost) {
			g.world.Fail(err)
		}
	}
	g.sequencers = append(g.sequencers, sequencer)
}

func (g *gateway) transferZone(served *catalog.Zone) {
	ctx := context.Background()
	// A serial names one content only once it has left the clock.
	results, err := update.ReadStripes(ctx, g.store, g.genesis.MakeKey(served.ID, served.Layout.Apex))
	if err != nil {
		return
	}
	if soa, err := zone.ExtractSOA(results[0].Value, served.Layout.Apex); err != nil || soa.FollowsClock() {
		return
	}
	if g.getLog().WaitUntilSealed(ctx, served.ID, 0) != nil && g.findContent(served.ID) == nil {
		return
	}
	var records []zone.Record
	var pin kv.PinID
	view, err := g.getLog().OpenView(ctx, served, func() (err error) {
		pin, err = g.catalog.PinShards(ctx)
		return err
	})
	defer g.store.ReleasePin(ctx, pin)
	for index := 0; index < g.genesis.ShardCount && err == nil; index++ {
		err = g.store.ScanPinned(ctx, kv.ShardID(index+1), pin, served.ID, func(items []kv.Item) error {
			for _, item := range items {
				value, err := transaction.ReadJournaledValue(ctx, g.store, item.Key, item.Value)
				if err != nil {
					return err
				}
				if zone.HoldsRecords(value) {
					records = append(records, view.Undo(item.Key, require(zone.ListRecords(value, served.Layout.Apex)))...)
				}
			}
			return nil
		})
	}
	if state, refreshErr := g.catalog.Refresh(ctx); cmp.Or(err, refreshErr) != nil || state.FindZoneByID(served.ID) == nil {
		return
	}
	records = append(records, view.ListUnvisited()...)
	content := map[string]bool{}
	g.applyRecords(content, records, true)
	g.checkContent(zoneSerial{served.ID, view.SOA.GetSerial()}, content)
	g.world.Counts["full transfers"]++
}

// findContent returns a serial of the zone whose content is known, or nil.
func (g *gateway) findContent(id kv.ZoneID) *uint32 {
	var serials []uint32
	for known := range g.contents {
		if known.zone == id {
			serials = append(serials, known.serial)
		}
	}
	if slices.Sort(serials); len(serials) == 0 {
		return nil
	}
	return &serials[g.world.Random.IntN(len(serials))]
}

// transferChanges applies the deltas since a known serial to its content.
func (g *gateway) transferChanges(served *catalog.Zone) {
	g.recordSerials(served)
	serial := g.findContent(served.ID)
	if serial == nil {
		return
	}
	content := maps.Clone(g.contents[zoneSerial{served.ID, *serial}])
	g.visitDeltas(served, serial, func(delta *changelog.Delta) {
		next := zoneSerial{served.ID, delta.Added[0].GetSerial()}
		g.applyRecords(content, delta.Removed, false)
		g.applyRecords(content, delta.Added, true)
		g.checkContent(next, maps.Clone(content))
		g.world.Counts["transferred deltas"]++
	})
}

// visitDeltas passes the deltas since serial to visit. A read may fail, but no delta may be malformed.
func (g *gateway) visitDeltas(served *catalog.Zone, serial *uint32, visit func(*changelog.Delta)) {
	deltas, err := g.getLog().OpenHistory(context.Background(), served, serial, nil)
	if err == nil {
		err = deltas.Visit(context.Background(), func(delta *changelog.Delta) error { visit(delta); return nil })
	}
	if errors.Is(err, changelog.ErrMalformedDelta) {
		g.world.Fail(err)
	}
}

// recordSerials fills addedAt from the whole history of the zone.
func (g *gateway) recordSerials(served *catalog.Zone) {
	g.visitDeltas(served, nil, func(delta *changelog.Delta) {
		for _, record := range delta.Added {
			if record.Type == dns.TypeA {
				g.addedAt[history.ValueID(binary.BigEndian.Uint32(record.Data))] = zoneSerial{served.ID, delta.Added[0].GetSerial()}
			}
		}
	})
}

func (g *gateway) applyRecords(content map[string]bool, records []zone.Record, isAdded bool) {
	for _, record := range records {
		identity := string(record.AppendIdentity(nil))
		if content[identity] == isAdded {
			g.world.Fail(fmt.Errorf("%w: a transfer repeats the addition or removal of %q", ErrWrongAnswer, identity))
		}
		if content[identity] = true; !isAdded {
			delete(content, identity)
		}
	}
}

func (g *gateway) checkContent(serial zoneSerial, content map[string]bool) {
	if known, isKnown := g.contents[serial]; isKnown && !maps.Equal(known, content) {
		g.world.Fail(
			fmt.Errorf(
				"%w: %+v names both %q and %q",
				ErrWrongAnswer,
				serial,
				slices.Sorted(maps.Keys(known)),
				slices.Sorted(maps.Keys(content)),
			),
		)
	}
	g.contents[serial] = content
}

// probeChangelog requires that the zone's updates get a serial, and that a transfer then shows them.
func (g *gateway) probeChangelog(zoneIndex int) bool {
	state, err := g.catalog.Refresh(context.Background())
	if err != nil || state.FindZone(getApex(zoneIndex)) == nil {
		return err == nil
	}
	served := state.FindZone(getApex(zoneIndex))
	for _, server := range g.world.Servers {
		g.sweepServer(server)
	}
	g.runSequencer(4)
	if g.getLog().WaitUntilSealed(context.Background(), served.ID, 0) != nil {
		return false
	}
	g.transferZone(served)
	// These updates give the incremental transfer a delta, unless their serial needs more rounds.
	g.runConsecutiveUpdates(zoneIndex)
	g.runSequencer(4)
	g.transferChanges(served)
	g.transferZone(served)
	return true
}

// checkSerials requires that no update is divided between two deltas, and that none has a lower serial
// than an update that was acknowledged before its call.
func (z *Zones) checkSerials() error {
	type publishedUpdate struct {
		*history.ZoneOperation
		zoneSerial
	}
	var published []publishedUpdate
	for _, operation := range z.operations {
		var serials []zoneSerial
		for _, id := range operation.Content {
			if serial, isAdded := z.addedAt[id]; isAdded && operation.Kind == history.Update {
				serials = append(serials, serial)
			}
		}
		if serials = slices.Compact(serials); len(serials) == 0 {
			continue
		}
		if len(serials) > 1 {
			return fmt.Errorf("%w: update %+v is divided between the serials %+v", ErrWrongAnswer, *operation, serials)
		}
		for _, earlier := range published {
			if earlier.IsComplete() && earlier.Return < operation.Call && earlier.zone == serials[0].zone &&
				zone.IsSerialNewer(earlier.serial, serials[0].serial) {
				return fmt.Errorf("%w: update %+v is in serial %d, but the earlier update %+v is in serial %d",
					ErrWrongAnswer, *operation, serials[0].serial, *earlier.ZoneOperation, earlier.serial)
			}
		}
		published = append(published, publishedUpdate{operation, serials[0]})
	}
	return nil
}
