package zoneio

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

const digestRemovalTimeout = 10 * time.Second

// removeOutdatedDigests visits the unsigned zones from before kv.Format3, whose ZONEMD record a new serial did not remove. The key
// maintainer does that for signed zones. It skips the zones in isChecked, and adds those that it has finished.
func (c *Cluster) removeOutdatedDigests(ctx context.Context, coordinator *update.Coordinator, isChecked map[kv.ZoneID]bool, logger *slog.Logger) error {
	state := c.Catalog.GetState()
	for served := range state.VisitZones {
		if served.ImportedAt != 0 || served.Layout.Chain != nil || served.IsSecondary() || isChecked[served.ID] || ctx.Err() != nil {
			continue
		}
		if err := c.removeOutdatedDigest(ctx, coordinator, state, served); err == nil {
			isChecked[served.ID] = true
		} else if c.Catalog.GetState().FindZoneByID(served.ID) != nil {
			logger.Warn("cannot check the ZONEMD record of a zone", "zone", served.Name.String(), "error", err)
			// After a timeout, each further zone could take as long.
			return err
		}
	}
	return nil
}

// removeOutdatedDigest removes the ZONEMD records of served unless one has the zone's serial (RFC 8976, section 2.2.1).
func (c *Cluster) removeOutdatedDigest(ctx context.Context, coordinator *update.Coordinator, state *catalog.State, served *catalog.Zone) error {
	ctx, cancel := context.WithTimeout(ctx, digestRemovalTimeout)
	defer cancel()
	apex, now := served.Layout.Apex, time.Now().Unix()
	key := state.MakeKey(served.ID, apex)
	stored, err := update.ReadStripe(ctx, c.Store, key)
	if err != nil {
		return err
	}
	records, err := zone.ListRecords(stored.Value, apex)
	digests := slices.DeleteFunc(records, func(record zone.Record) bool { return !record.IsZoneDigest(apex) })
	if err != nil || len(digests) == 0 {
		return err
	}
	soa, err := zone.ExtractSOA(stored.Value, apex)
	if err != nil || slices.ContainsFunc(digests, func(digest zone.Record) bool {
		return bytes.HasPrefix(digest.Data, binary.BigEndian.AppendUint32(nil, soa.GetSerial(now)))
	}) {
		return err
	}
	deletion := zone.Change{Kind: zone.DeleteRRset, Record: zone.Record{Name: apex, Type: dns.TypeZONEMD}}
	operations, err := (&zone.Update{Zone: apex, Changes: []zone.Change{deletion}}).Split(&served.Layout, now)
	if err != nil {
		return err
	}
	evaluation := zone.Evaluate(stored.Value, stored.Version, operations[0].Data)
	if !evaluation.Changed {
		return fmt.Errorf("delete the ZONEMD records: %s", zone.ParseVerdict(evaluation.Output).Reason)
	}
	_, err = coordinator.Commit(ctx, update.Transaction{
		Zone: served.ID, CatalogVersion: state.Version,
		Mutations: []update.Mutation{{Key: key, Kind: update.MutationSwap, Expected: stored.Value, Value: evaluation.Value}},
	})
	return err
}
