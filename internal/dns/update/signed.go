package update

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/zone"
)

func checkSignedUpdate(served *catalog.Zone, update *zone.Update) error {
	if served.Signing == nil {
		return &zone.UpdateError{RCode: dns.RcodeRefused, Err: fmt.Errorf(
			"zone %s was signed elsewhere, and a change would invalidate it: `stripedns zone sign --key` lets the cluster sign it", served.Name)}
	}
	for _, change := range update.Changes {
		if change.Kind != zone.DeleteName && dnssec.IsManagedType(change.Type, len(change.Name) == len(update.Zone)) {
			return &zone.UpdateError{RCode: dns.RcodeRefused, Err: fmt.Errorf(
				"%s: the cluster maintains the %s records of a signed zone", zone.FormatName(change.Name), dns.Type(change.Type))}
		}
	}
	return nil
}

// mayBeUnsigned guesses whether the update changes only delegations and glue. A wrong guess costs one round.
func mayBeUnsigned(layout *zone.Layout, update *zone.Update) bool {
	return !slices.ContainsFunc(update.Changes, func(change zone.Change) bool {
		isAddress := change.Type == dns.TypeA || change.Type == dns.TypeAAAA
		isGlue := isAddress && len(layout.Route(change.Name).Stripe) < len(change.Name)
		return change.Kind != zone.DeleteName && change.Type != dns.TypeNS && !isGlue
	})
}

// signChanges returns the transaction whose first mutations are those of changes.
func (e *execution) signChanges(
	ctx context.Context, state *catalog.State, served *catalog.Zone, layout *zone.Layout, changes []zone.ValueChange,
) (Transaction, error) {
	keys, err := dnssec.NewKeys(ctx, e.signer, served.Layout.Apex, served.Signing)
	if err != nil {
		return Transaction{}, err
	}
	editor := dnssec.Editor{
		Keys: *keys, Layout: layout, SOA: served.SOA,
		RaiseMaxTTL: func(ttl uint32) error { return e.catalog.RaiseMaxTTL(ctx, served.ID, ttl) },
		Read: func(names [][]byte) (values [][]byte, err error) {
			results, err := e.readZoneValues(ctx, state, served, state.MakeKeys(served.ID, names))
			for index, result := range results {
				if splitRecord := zone.GetSplitRecord(result.Value); splitRecord.Exists && !layout.SplitRecords.Find(names[index]).Exists {
					e.catalog.GetSplitRecordCache().Add(served.ID, names[index], splitRecord)
					err = ErrStaleCatalog
				}
				values = append(values, result.Value)
			}
			return values, err
		},
	}
	signed, err := editor.SignChanges(ctx, changes)
	if errors.Is(err, dnssec.ErrOccludingChange) || errors.Is(err, zone.ErrTooLarge) {
		err = &zone.UpdateError{RCode: dns.RcodeRefused, Err: err}
	}
	return newSwaps(state, served, signed), err
}
