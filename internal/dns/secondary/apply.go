package secondary

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/childcount"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/xfrclient"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

// maxApplyAttempts bounds the repetitions after a split or a catalog change.
const maxApplyAttempts = 8

var errNotSecondary = errors.New("the zone is no longer this secondary")

// applier writes a primary's deltas.
type applier struct {
	Store   kv.Store
	Catalog *catalog.Catalog
	// Verify, unless nil, is zoneio.Cluster.VerifyChanges.
	Verify func(context.Context, *zone.Layout, []zone.ValueChange) error
	// Commit is update.Coordinator.Commit.
	Commit func(context.Context, update.Transaction) ([]kv.Index, error)
}

// applyDeltas applies consecutive deltas to the secondary zone id as one transaction, on the condition that
// the zone has the first serial. An error that wraps zone.ErrDeltaMismatch calls for a full transfer.
func (a *applier) applyDeltas(ctx context.Context, id kv.ZoneID, deltas []*xfrclient.Delta) (err error) {
	for range maxApplyAttempts {
		if err = a.tryDeltas(ctx, id, deltas); !errors.Is(err, update.ErrStaleCatalog) && !errors.As(err, new(*update.ConflictError)) {
			break
		}
	}
	return err
}

// errSerialMoved means that another refresher, or an earlier attempt with an unknown outcome, was first.
var errSerialMoved = errors.New("the zone's serial has changed during the transfer")

func (a *applier) tryDeltas(ctx context.Context, id kv.ZoneID, deltas []*xfrclient.Delta) error {
	state := a.Catalog.GetState()
	served := state.FindZoneByID(id)
	if served == nil || !served.IsSecondary() {
		return errNotSecondary
	}
	// The shards accept the version of a freeze until its end is published, and that end may be a promotion.
	if freeze := state.FindFreeze(served.Name); freeze != nil {
		return cmp.Or(a.Catalog.WaitUntilWritable(ctx, freeze), update.ErrStaleCatalog)
	}
	changes, names := listChanges(deltas, served.Layout.Apex)
	routed, err := update.ReadRouted(ctx, a.Store, a.Catalog, served, names...)
	if err != nil {
		return err
	}
	if current, err := a.Catalog.WaitForVersion(ctx, routed.CatalogVersion); err != nil || current.FindZoneByID(id) != served {
		return cmp.Or(err, update.ErrStaleCatalog)
	}
	soa, err := zone.ExtractSOA(routed.GetResult(served.Layout.Apex).Value, served.Layout.Apex)
	if err != nil || soa.GetSerial(0) != deltas[0].Removed[0].GetSerial() {
		return cmp.Or(err, errSerialMoved)
	}
	values, requirements, err := editStripes(routed, changes)
	if err != nil {
		return err
	}
	// The catalog's copy of the SOA record may keep its serial, but no other field.
	requirements.ChangesSOA = zone.SumHashes(
		[]zone.Record{soa.WithSerial(served.Layout.Apex, 0)},
	) != zone.SumHashes(
		deltas[len(deltas)-1].Added[:1],
	)
	if !a.Catalog.IsWritable(served, &requirements) {
		return cmp.Or(a.Catalog.PrepareWrite(ctx, id, &requirements), update.ErrStaleCatalog)
	}
	values, counters, err := update.CountChildren(ctx, a.Store, childcount.Zone{State: state, ID: id, Layout: routed.Layout}, values)
	if err != nil {
		return err
	}
	pages, err := zone.IndexChanges(
		routed.Layout,
		values,
		func(names [][]byte) ([][]byte, error) {
			return update.ReadValues(ctx, a.Store, state.MakeKeys(id, names))
		},
	)
	if errors.Is(err, zone.ErrChainChanged) {
		err = fmt.Errorf("%w: %w", err, zone.ErrDeltaMismatch)
	}
	if err == nil && a.Verify != nil {
		err = a.Verify(ctx, routed.Layout, values)
	}
	if err != nil {
		return err
	}
	transaction := update.Transaction{Zone: id, CatalogVersion: state.Version}
	for _, change := range append(values, pages...) {
		if !bytes.Equal(change.Old, change.New) {
			transaction.Mutations = append(transaction.Mutations,
				update.Mutation{Key: state.MakeKey(id, change.Name), Kind: update.MutationSwap, Expected: change.Old, Value: change.New})
		}
	}
	transaction.Mutations = append(transaction.Mutations, counters...)
	_, err = a.Commit(ctx, transaction)
	return err
}

// listChanges returns the changes within the zone in order, the first of which is at the apex, and their names.
func listChanges(deltas []*xfrclient.Delta, apex []byte) (changes []zone.RecordChange, names [][]byte) {
	for _, delta := range deltas {
		for side, records := range [][]zone.Record{delta.Removed, delta.Added} {
			for index := range records {
				if record := &records[index]; zone.IsSubdomain(record.Name, apex) {
					changes, names = append(changes, zone.RecordChange{Record: record, IsAdded: side == 1}), append(names, record.Name)
				}
			}
		}
	}
	return changes, names
}

// editStripes returns the old and new value of each stripe, and the split points that must be flagged first.
func editStripes(
	routed *update.RoutedStripes,
	changes []zone.RecordChange,
) (values []zone.ValueChange, _ catalog.WriteRequirements, err error) {
	var requirements catalog.WriteRequirements
	var routes []zone.Route
	byStripe := map[string][]zone.RecordChange{}
	for _, change := range changes {
		route := routed.Layout.Route(change.Name)
		earlier := byStripe[string(route.Stripe)]
		if byStripe[string(route.Stripe)] = append(earlier, change); earlier == nil {
			routes = append(routes, route)
		}
	}
	for index := 0; index < len(routes) && err == nil; index++ {
		var needsFlag bool
		name := routes[index].Stripe
		change := zone.ValueChange{Name: name, Old: routed.Results[string(name)].Value}
		if change.New, needsFlag, err = zone.ApplyDelta(
			change.Old,
			&routes[index],
			routed.Layout.Apex,
			byStripe[string(name)],
		); needsFlag {
			requirements.FlaggedSplitPoints = append(requirements.FlaggedSplitPoints, catalog.Name(name))
		}
		values = append(values, change)
	}
	return values, requirements, err
}
