package update

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/access"
	"github.com/stripedns/stripedns/internal/dns/dnswire"
	"github.com/stripedns/stripedns/internal/dns/mirror"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/transaction"
)

// plan is an update, routed and authorized under one State. Its writes carry that State's version,
// so a shard rejects them if any later change was published.
type plan struct {
	state      *catalog.State
	zone       *catalog.Zone
	layout     *zone.Layout
	operations []zone.Operation
	// raisingOperations, unless nil, are the operations with a change that stores Request.NextSOA. They are applied in
	// their place if those change anything.
	raisingOperations []zone.Operation
	// keys holds the key of each operation.
	keys []kv.Key
	// homeIndex is the operation of the first change, or else of the first prerequisite. Its stripe holds the
	// receipt, and after a split is therefore at or below the stripe that held it before.
	homeIndex    int
	requirements catalog.WriteRequirements
	// checksApexDNAME is the result of mayConflictWithApexDNAME. applyPlan sets it.
	checksApexDNAME bool
}

// makePlan returns a plan that can be written, or a refusal that is known to be current.
func (e *execution) makePlan(ctx context.Context) (*plan, error) {
	for {
		state := e.catalog.GetState()
		// A write under a pending change could reach a zone that is already replaced and purged.
		if change := state.FindPendingChange(catalog.Name(e.request.Update.Zone)); change != nil {
			if err := e.catalog.WaitForOutcome(ctx, change); err != nil {
				return nil, err
			}
			continue
		}
		if err := e.learnConditionRoutes(ctx, state); err != nil {
			return nil, err
		}
		routed, refusal := e.route(state)
		if refusal == nil {
			refusal = e.checkNameServers(ctx, routed, &e.request)
		}
		if freeze := state.FindFreeze(catalog.Name(e.request.Update.Zone)); freeze != nil && refusal == nil {
			if err := e.catalog.WaitUntilWritable(ctx, freeze); err != nil {
				return nil, err
			}
			continue
		}
		if refusal == nil {
			refusal = e.chargeDeletions(ctx, routed)
		}
		var isReady bool
		var err error
		if refusal != nil || len(routed.operations) == 0 {
			isReady, err = e.confirmState(ctx, state)
		} else {
			isReady, err = e.prepareZone(ctx, routed)
		}
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		}
		if isReady {
			return routed, refusal
		}
	}
}

func (e *execution) route(state *catalog.State) (*plan, error) {
	if err := state.CheckConverted(); err != nil {
		return nil, err
	}
	served := state.FindZone(catalog.Name(e.request.Update.Zone))
	if served == nil {
		return nil, fmt.Errorf("%s: %w", zone.FormatName(e.request.Update.Zone), ErrZoneNotServed)
	}
	layout := e.catalog.GetLayout(served)
	layout.SplitRecords.AllowsSplits = layout.SplitRecords.AllowsSplits && e.splitCount < maxSplitAttempts
	return e.request.route(state, served, layout, e.writer.StartedAt)
}

// route takes the entry and a layout of the request's zone. now dates a change of the SOA record.
func (r *Request) route(state *catalog.State, served *catalog.Zone, layout *zone.Layout, now time.Time) (*plan, error) {
	update := r.mergeConditions()
	operations, err := update.Split(layout, now.Unix())
	if err != nil {
		return nil, err
	}
	if err := authorize(state, r.Credential, update); err != nil {
		return nil, err
	}
	if err := r.checkZone(served); err != nil {
		return nil, err
	}
	if len(operations) > MaxStripes {
		return nil, fmt.Errorf("%w: %d, the limit is %d", ErrTooManyStripes, len(operations), MaxStripes)
	}
	routed := &plan{state: state, zone: served, layout: layout, operations: operations, keys: make([]kv.Key, len(operations))}
	if raised := r.addNextSOA(update); raised != nil {
		// This needs neither the credential's permission nor a change of the catalog's SOA record.
		if routed.raisingOperations, err = raised.Split(layout, now.Unix()); err != nil {
			return nil, err
		}
	}
	for _, condition := range r.Conditions {
		if !condition.isPossible(routed) {
			return nil, condition.newFailure()
		}
	}
	if len(update.Changes) > 0 {
		home := layout.Route(update.Changes[0].Name).Stripe
		routed.homeIndex = slices.IndexFunc(operations, func(operation zone.Operation) bool { return bytes.Equal(operation.Stripe, home) })
	}
	for index, operation := range operations {
		routed.keys[index] = state.MakeKey(served.ID, operation.Stripe)
		// A flag that is only recorded is not enough, so one that the layout has is required too.
		if operation.NeedsFlag || operation.HasChanges && layout.IsFlaggedInCatalog(operation.Stripe) {
			routed.requirements.FlaggedSplitPoints = append(routed.requirements.FlaggedSplitPoints, catalog.Name(operation.Stripe))
		}
		routed.requirements.ChangesSOA = routed.requirements.ChangesSOA || operation.AltersSOA
	}
	if routed.requirements.ChangesSOA && state.GetFormat() >= kv.Format4 {
		routed.requirements.Serial = findNewestSerial(update)
	}
	routed.requireDNAMEFlag(update)
	return routed, nil
}

// findNewestSerial returns the newest serial that a valid update adds at the apex, or nil.
func findNewestSerial(update *zone.Update) (newest *uint32) {
	for _, change := range update.Changes {
		if change.Kind == zone.AddRecord && change.Type == dns.TypeSOA && len(change.Name) == len(update.Zone) &&
			(newest == nil || zone.IsSerialNewer(change.GetSerial(), *newest)) {
			newest = new(change.GetSerial())
		}
	}
	return newest
}

// authorize checks the changes against the scope. Prerequisites may name anything in the zone,
// because they reveal no more than queries do.
func authorize(state *catalog.State, credential *access.Credential, update *zone.Update) error {
	if credential == nil || !state.IsCredentialCurrent(credential) {
		return fmt.Errorf("%w: the key or token is revoked", ErrForbidden)
	}
	apex := catalog.Name(update.Zone)
	if credential.Scope.IsReadOnly || !credential.Scope.AllowsZone(apex) {
		return fmt.Errorf("%w: %s %q cannot change zone %s", ErrForbidden, credential.Kind, credential.Name, apex)
	}
	for _, change := range update.Changes {
		recordType := change.Type
		if change.Kind == zone.DeleteName {
			recordType = dns.TypeANY
		}
		if !credential.Scope.AllowsChange(apex, catalog.Name(change.Name), recordType) {
			return fmt.Errorf("%w: %s %q cannot change %s %s",
				ErrForbidden, credential.Kind, credential.Name, zone.FormatName(change.Name), dns.Type(recordType))
		}
	}
	return nil
}

// confirmState reports whether state includes every published change. It reads a data shard, so that
// a refusal does not depend on the metadata group.
func (e *execution) confirmState(ctx context.Context, state *catalog.State) (isCurrent bool, err error) {
	results, err := e.store.Read(ctx, e.makeProbeKey(state))
	if err != nil {
		return false, fmt.Errorf("confirm the catalog version: %w", err)
	}
	_, err = e.catalog.WaitForVersion(ctx, results[0].CatalogVersion)
	return results[0].CatalogVersion <= state.Version, err
}

// makeProbeKey returns a key that never has a value. Its shard confirms the catalog, and holds the receipts while the zone is not served.
func (e *execution) makeProbeKey(state *catalog.State) kv.Key {
	return state.MakeKey(kv.ProbeZone, e.request.Update.Zone)
}

// prepareZone reports whether the plan can be written. If not, it changes the catalog or waits.
func (e *execution) prepareZone(ctx context.Context, routed *plan) (isReady bool, err error) {
	if !e.catalog.IsWritable(routed.zone, &routed.requirements) {
		if err := e.catalog.PrepareWrite(ctx, routed.zone.ID, &routed.requirements); !errors.Is(err, catalog.ErrNotFound) {
			return false, err
		}
		return false, nil
	}
	if len(routed.zone.Barriers) > 0 {
		return false, e.catalog.WaitForBarriers(ctx, routed.zone)
	}
	return true, nil
}

// renewPlan moves the plan to a State of at least version, after a write got kv.StaleCatalog.
// It returns transaction.ErrRestart if the zone was replaced, a route has changed, or further stripes are mirrored or flagged.
func (e *execution) renewPlan(ctx context.Context, routed *plan, version kv.CatalogVersion) error {
	e.Counters.StaleCatalogs.Add(1)
	if state, err := e.catalog.WaitForVersion(ctx, version); err != nil {
		return err
	} else if state.FindFreeze(routed.zone.Name) != nil {
		return transaction.ErrRestart // The import waits for the zone's serial, which waits for this attempt's locks.
	}
	renewed, err := e.makePlan(ctx)
	if err != nil {
		return err
	}
	if !slices.Equal(renewed.keys, routed.keys) || mirror.GetVersion(renewed.state, renewed.zone) != mirror.GetVersion(routed.state, routed.zone) {
		return transaction.ErrRestart
	}
	*routed = *renewed
	return nil
}

// findFailure returns a *ConflictError if the front end has to evaluate the operations. The results of the operations may be
// followed by those of mirrors, which fail only if they could not be locked.
func (p *plan) findFailure(results []kv.ItemResult) error {
	err := findVerdictError(results, func(index int) []byte {
		if index >= len(p.operations) {
			return p.layout.Apex
		}
		return p.operations[index].Stripe
	})
	if rejected, isRejected := errors.AsType[*VerdictError](err); isRejected && rejected.Reason.NeedsFrontEnd() {
		return &ConflictError{}
	}
	return err
}

// findVerdictError returns the verdict that a server holding the whole zone would meet first, or nil. One that asks for a new route
// precedes all others: its stripe has evaluated nothing, and its shard may be the wrong one for the receipt.
func findVerdictError(results []kv.ItemResult, getStripe func(index int) []byte) error {
	var failure *VerdictError
	for index, result := range results {
		rejection, _ := transaction.ParseOutput(result.Output, result.Version)
		verdict := zone.ParseVerdict(rejection)
		if verdict.Reason.NeedsNewRoute() {
			return &VerdictError{Verdict: verdict, Stripe: getStripe(index)}
		}
		if verdict.Reason != zone.Accepted && (failure == nil || verdict.Rank < failure.Rank) {
			failure = &VerdictError{Verdict: verdict, Stripe: getStripe(index)}
		}
	}
	if failure == nil {
		return nil
	}
	return failure
}

// newSuccess builds the result from the version of each operation's stripe.
func (p *plan) newSuccess(update *zone.Update, versions []kv.Index) Result {
	result := Result{Versions: make([]StripeVersion, len(versions)), routed: p}
	for index, operation := range p.operations {
		result.Versions[index] = StripeVersion{Stripe: operation.Stripe, Version: p.makeVersion(operation.Stripe, versions[index])}
	}
	if len(update.Changes) > 0 {
		result.Version = p.makeVersion(update.Changes[0].Name, versions[p.homeIndex])
	}
	return result
}

func (p *plan) makeVersion(name []byte, index kv.Index) dnswire.Version {
	return MakeVersion(p.state, p.zone, p.layout, name, index)
}

// MakeVersion returns the version that clients see for a name of served, whose stripe under layout was written at index.
func MakeVersion(state *catalog.State, served *catalog.Zone, layout *zone.Layout, name []byte, index kv.Index) dnswire.Version {
	if index == 0 {
		return dnswire.Version{}
	}
	route := layout.Route(name)
	version := dnswire.Version{Catalog: uint64(served.Version), Index: route.MakeVersionIndex(index)}
	if route := state.Route(name); route.Zone == served {
		version.Catalog = uint64(route.Version)
	}
	return version
}
