package rrset

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/dnswire"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

// Reader reads stored records, including those that a zone cut hides from queries. Its reads are
// linearizable, and need the metadata group only while a change of the zone is pending.
type Reader struct {
	Store   kv.Store
	Catalog *catalog.Catalog
}

// Stripe is the stored content around one name.
type Stripe struct {
	// State includes every catalog change that was published before the read.
	State *catalog.State
	Zone  *catalog.Zone
	Route zone.Route
	// Records are sorted by zone.CompareRecords. An SOA record has its served serial.
	Records []zone.Record
	// Version is zero if the stripe does not exist, except in the result of ReadName.
	Version dnswire.Version

	layout *zone.Layout
}

// ReadStripe returns the stripe that holds name, which must be within apex. The error wraps
// catalog.ErrNotFound if the zone is not served.
func (r Reader) ReadStripe(ctx context.Context, apex, name catalog.Name) (*Stripe, error) {
	for {
		state := r.Catalog.GetState()
		served := state.FindZone(apex)
		routed, err := r.readRouted(ctx, state, served, name)
		switch change := state.FindPendingChange(apex); {
		case err != nil:
		case routed.CatalogVersion > state.Version:
			_, err = r.Catalog.WaitForVersion(ctx, routed.CatalogVersion)
		case change != nil:
			err = r.Catalog.WaitForOutcome(ctx, change)
		case served == nil:
			return nil, fmt.Errorf("zone %s %w", apex, catalog.ErrNotFound)
		default:
			return decodeStripe(state, served, name, routed)
		}
		if err != nil {
			return nil, fmt.Errorf("read %s: %w", name, err)
		}
	}
}

// ReadName is ReadStripe with the version that an update.Condition on name needs.
func (r Reader) ReadName(ctx context.Context, apex, name catalog.Name) (*Stripe, error) {
	// The version of an absent name never decreases. If it is equal before and after the read of the stripe, both held at one instant.
	for previous := (dnswire.Version{}); ; {
		stripe, err := r.ReadStripe(ctx, apex, name)
		if err != nil || !stripe.Version.IsZero() {
			return stripe, err
		}
		versions, err := update.ReadAbsentVersions(ctx, r.Store, stripe.State, stripe.Zone, stripe.layout, []byte(name))
		if err != nil {
			return nil, fmt.Errorf("read %s: %w", name, err)
		}
		if stripe.Version = versions[0]; stripe.Version == previous {
			return stripe, nil
		}
		previous = stripe.Version
	}
}

// readRouted only learns the catalog version if served is nil.
func (r Reader) readRouted(ctx context.Context, state *catalog.State, served *catalog.Zone, name catalog.Name) (*update.RoutedStripes, error) {
	if served != nil {
		return update.ReadRouted(ctx, r.Store, r.Catalog, served, []byte(name))
	}
	result, err := update.ReadStripe(ctx, r.Store, state.MakeKey(kv.ProbeZone, []byte(name)))
	return &update.RoutedStripes{CatalogVersion: result.CatalogVersion}, err
}

func decodeStripe(state *catalog.State, served *catalog.Zone, name catalog.Name, routed *update.RoutedStripes) (*Stripe, error) {
	apex, result := served.Layout.Apex, routed.GetResult([]byte(name))
	records, err := zone.ListRecords(result.Value, apex)
	if index := slices.IndexFunc(records, func(record zone.Record) bool { return record.Type == dns.TypeSOA }); index >= 0 {
		var soa zone.SOA
		if soa, err = zone.ExtractSOA(result.Value, apex); err == nil {
			records[index] = soa.ToRecord(apex, time.Now().Unix())
		}
	}
	if err != nil {
		return nil, fmt.Errorf("decode the stripe of %s: %w", name, err)
	}
	stripe := &Stripe{State: state, Zone: served, Route: routed.Layout.Route([]byte(name)), Records: records, layout: routed.Layout}
	if len(result.Value) > 0 {
		stripe.Version = update.MakeVersion(state, served, routed.Layout, []byte(name), result.Version)
	}
	return stripe, nil
}

// Select returns the records of name with recordType; dns.TypeANY selects every type.
func (s *Stripe) Select(name catalog.Name, recordType uint16) []zone.Record {
	return slices.DeleteFunc(slices.Clone(s.Records), func(record zone.Record) bool {
		return catalog.Name(record.Name) != name || recordType != dns.TypeANY && record.Type != recordType
	})
}
