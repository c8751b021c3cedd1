package update

import (
	"context"
	"fmt"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/dns/deletionlimit"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/zone"
)

// chargeDeletions counts the update's deletions against the limit of its credential, once. It costs a read if the update deletes
// from an RRset without adding to it or adds an NS record, and a write if it deletes or hides a record.
func (e *execution) chargeDeletions(ctx context.Context, routed *plan) error {
	credential := e.request.Credential
	limit := routed.state.GetDeletionLimit(credential)
	if !limit.IsSet() || e.charge != nil {
		return nil
	}
	count, err := e.countDeletions(ctx, routed)
	if err != nil || count == 0 {
		return err
	}
	charge := &deletionlimit.Charge{Key: routed.state.MakeCredentialKey(credential), Limit: limit, Time: e.now(), Count: count}
	if err := charge.Add(ctx, e.store); err != nil {
		return fmt.Errorf("%s %q: %w", credential.Kind, credential.Name, err)
	}
	e.charge = charge
	return nil
}

func (e *execution) countDeletions(ctx context.Context, routed *plan) (int, error) {
	apex := routed.layout.Apex
	deletions := deletionlimit.ListDeletions(e.request.Update.Changes, apex)
	names := deletions.ListNames()
	stripes, err := ReadRouted(ctx, e.store, e.catalog, routed.zone, names...)
	if err != nil {
		return 0, fmt.Errorf("read the records that the update deletes: %w", err)
	}
	var stored []zone.Record
	for _, result := range stripes.Results {
		records, err := zone.ListRecords(result.Value, apex)
		if err != nil {
			return 0, err
		}
		if routed.zone.Signing != nil {
			records = dnssec.RemoveManaged(records, apex)
		}
		stored = append(stored, records...)
	}
	for _, name := range names {
		route := stripes.Layout.Route(name)
		if route.IsSplitPoint() && zone.HasChildren(stripes.GetResult(name).Value) && deletions.IsNewDelegation(name, stored, apex) {
			return 0, fmt.Errorf("%w: a delegation of %s would hide too many names to count, so it needs a credential without a limit",
				deletionlimit.ErrExceeded, zone.FormatName(name))
		}
	}
	return deletions.CountIn(stored, apex), nil
}

// refundDeletions takes the RCODE of a failed update.
func (e *execution) refundDeletions(ctx context.Context, rcode int) {
	if e.charge != nil && rcode != dns.RcodeServerFailure {
		e.charge.Refund(ctx, e.store)
	}
}
