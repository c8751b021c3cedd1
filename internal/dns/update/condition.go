package update

import (
	"context"
	"fmt"
	"slices"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/dnswire"
	"github.com/stripedns/stripedns/internal/dns/journal"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/transaction"
)

// Condition requires that a name has a version. One with the catalog version 0 requires that the stripe does not
// exist, and that its index is the use count of the name (use_count.go).
type Condition struct {
	Name    []byte
	Version dnswire.Version
	// IgnoresUseCount neither compares nor increments that count, and lets the condition hold for a retry.
	// It is for a caller that reads again before each attempt.
	IgnoresUseCount bool
	// unwrittenSince, unless nil, also requires that the journal has no event of the stripe from there on (later_writes.go).
	unwrittenSince *journal.Mark
}

func (c *Condition) requiresAbsence() bool { return c.Version.Catalog == 0 }

// getWriteIndex returns the version that the key of the stripe must have.
func (c *Condition) getWriteIndex() kv.Index {
	if c.requiresAbsence() {
		return 0
	}
	return zone.GetWriteIndex(c.Version.Index)
}

// isPossible reports whether the name can have the version under routed. The shard compares only the index, which a replaced zone can repeat.
func (c *Condition) isPossible(routed *plan) bool {
	if c.unwrittenSince != nil && c.unwrittenSince.Key != routed.state.MakeKey(routed.zone.ID, routed.layout.Route(c.Name).Stripe) {
		return false
	}
	return c.requiresAbsence() || routed.makeVersion(c.Name, c.getWriteIndex()) == c.Version
}

func (c *Condition) newFailure() error {
	return &VerdictError{Verdict: zone.Verdict{RCode: dns.RcodeNXRrset, Reason: zone.ReasonVersionDiffers}, Stripe: c.Name, isLocal: true}
}

// mergeConditions returns the update with a prerequisite for each condition.
func (r *Request) mergeConditions() *zone.Update {
	if len(r.Conditions) == 0 {
		return r.Update
	}
	merged := *r.Update
	merged.Prerequisites = slices.Clone(merged.Prerequisites)
	for _, condition := range r.Conditions {
		merged.Prerequisites = append(merged.Prerequisites, zone.Prerequisite{
			Kind: zone.VersionEquals, Record: zone.Record{Name: condition.Name}, Version: condition.getWriteIndex(),
		})
	}
	return &merged
}

// learnConditionRoutes reads the stripes of the conditions whose versions count split records that are unknown here.
func (e *execution) learnConditionRoutes(ctx context.Context, state *catalog.State) error {
	if len(e.request.Conditions) == 0 {
		return nil
	}
	served := state.FindZone(catalog.Name(e.request.Update.Zone))
	var names [][]byte
	for _, condition := range e.request.Conditions {
		if served == nil || !zone.IsSubdomain(condition.Name, served.Layout.Apex) {
			return nil
		}
		route := e.catalog.GetLayout(served).Route(condition.Name)
		if !condition.requiresAbsence() && route.MakeVersionIndex(condition.getWriteIndex()) < condition.Version.Index {
			names = append(names, condition.Name)
		}
	}
	_, err := ReadRouted(ctx, e.store, e.catalog, served, names...)
	return err
}

// listConditionKeys returns the key of the stripe of each condition.
func (e *execution) listConditionKeys(routed *plan) (keys []kv.Key) {
	for _, condition := range e.request.Conditions {
		keys = append(keys, routed.state.MakeKey(routed.zone.ID, routed.layout.Route(condition.Name).Stripe))
	}
	return keys
}

// findRetryGuards returns the stripes whose conditions must fail a retry. They need exclusive locks, whose release raises the version.
func (e *execution) findRetryGuards(routed *plan) (isGuard map[kv.Key]bool) {
	for index, key := range e.listConditionKeys(routed) {
		if isGuard == nil {
			isGuard = map[kv.Key]bool{}
		}
		isGuard[key] = isGuard[key] || !e.request.Conditions[index].IgnoresUseCount
	}
	return isGuard
}

// hasApexCondition reports whether an update of several stripes has a condition on that of the apex. No leader
// could tell whether outdateConditions applies.
func (e *execution) hasApexCondition(routed *plan) bool {
	return len(routed.keys) > 1 && slices.ContainsFunc(e.request.Conditions, func(condition Condition) bool {
		return len(routed.layout.Route(condition.Name).Stripe) == len(routed.layout.Apex)
	})
}

// outdateConditions keeps the conditions of an update that changes the zone from holding for its retry, also where the update
// sets a stripe to its present records. The first mutations are those of routed.keys.
func (e *execution) outdateConditions(routed *plan, mutations []Mutation) (err error) {
	isGuard := e.findRetryGuards(routed)
	for index := 0; index < len(routed.keys) && err == nil; index++ {
		if mutation := &mutations[index]; isGuard[mutation.Key] {
			if mutation.Kind = MutationSwap; len(mutation.Value) > 0 && zone.HasOnlyNewSerial(mutation.Value) {
				mutation.Value, err = zone.CopyWithoutContentVersion(mutation.Value, routed.layout.Apex)
			}
		}
	}
	return err
}

// findStaleCondition returns the failure of a condition that a read refutes, or nil. A transaction
// that fails raises the versions of its stripes, so stale writers would make current ones fail too.
// A signed message is left to the shards, because its refusal needs a receipt, and the change may be its own.
func (e *execution) findStaleCondition(ctx context.Context, routed *plan) error {
	conditions := e.request.Conditions
	if len(conditions) == 0 || e.request.IdempotencyKey.Expiry != 0 {
		return nil
	}
	results, err := e.store.Read(ctx, e.listConditionKeys(routed)...)
	if err != nil {
		return fmt.Errorf("read the versions of the conditions: %w", err)
	}
	for index, result := range results {
		if len(result.Value) == 0 {
			result.Version = 0
		}
		isConclusive := result.CatalogVersion <= routed.state.Version && !transaction.IsIntent(result.Value) && !zone.GetSplitRecord(result.Value).Exists
		if isConclusive && !zone.MatchesVersion(result.Value, result.Version, conditions[index].getWriteIndex()) {
			return conditions[index].newFailure()
		}
	}
	return nil
}
