package update

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/childcount"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/transaction"
)

// maxSplitAttempts is the number of times that one update tries to split its stripes. It then changes
// them as they are, so that the shard of a child does not decide whether the parent is available.
const maxSplitAttempts = 4

// splitTimeout allows for about 20 round trips between distant sites, several of them with a sync.
const splitTimeout = 15 * time.Second

// maxSequentialLevels is the number of levels of unknown split records that are read one after another.
const maxSequentialLevels = 3

// RoutedStripes holds linearizable reads of the stripes of some names.
type RoutedStripes struct {
	// Layout knows every split record above those names.
	Layout *zone.Layout
	// Results is indexed by the stripes' names. It also has the split records that were unknown.
	Results map[string]kv.ReadResult
	// CatalogVersion is the highest of all reads.
	CatalogVersion kv.CatalogVersion
}

// GetResult returns the read of the stripe of one of the names.
func (r *RoutedStripes) GetResult(name []byte) kv.ReadResult {
	return r.Results[string(r.Layout.Route(name).Stripe)]
}

// listStripes yields the route and the read of each distinct stripe of names, in order.
func (r *RoutedStripes) listStripes(names [][]byte) iter.Seq2[zone.Route, kv.ReadResult] {
	return func(yield func(zone.Route, kv.ReadResult) bool) {
		isListed := map[string]bool{}
		for _, name := range names {
			if route := r.Layout.Route(name); !isListed[string(route.Stripe)] {
				if isListed[string(route.Stripe)] = true; !yield(route, r.Results[string(route.Stripe)]) {
					return
				}
			}
		}
	}
}

// ReadRouted reads the stripe of each name of served. It takes one further round for each of the first levels of split
// split records that this process has not met before, and one for all deeper levels.
func ReadRouted(
	ctx context.Context,
	store kv.Store,
	zones *catalog.Catalog,
	served *catalog.Zone,
	names ...[]byte,
) (*RoutedStripes, error) {
	routed, state := &RoutedStripes{Layout: zones.GetLayout(served), Results: map[string]kv.ReadResult{}}, zones.GetState()
	for round := 0; ; round++ {
		if round == maxSequentialLevels {
			routed.learnDeepSplitRecords(ctx, store, zones, served, names)
		}
		var stripes [][]byte
		var keys []kv.Key
		for _, name := range names {
			stripe := routed.Layout.Route(name).Stripe
			if _, isListed := routed.Results[string(stripe)]; !isListed {
				routed.Results[string(stripe)] = kv.ReadResult{}
				stripes, keys = append(stripes, stripe), append(keys, state.MakeKey(served.ID, stripe))
			}
		}
		if len(keys) == 0 {
			return routed, nil
		}
		results, err := ReadStripes(ctx, store, keys...)
		if err != nil {
			return nil, err
		}
		for index, result := range results {
			routed.addResult(zones, served, stripes[index], result)
		}
	}
}

func (r *RoutedStripes) addResult(zones *catalog.Catalog, served *catalog.Zone, stripe []byte, result kv.ReadResult) {
	r.Results[string(stripe)], r.CatalogVersion = result, max(r.CatalogVersion, result.CatalogVersion)
	if splitRecord := zone.GetSplitRecord(result.Value); splitRecord.Exists {
		r.Layout.SplitRecords.Add(stripe, splitRecord)
		zones.GetSplitRecordCache().Add(served.ID, stripe, splitRecord)
	}
}

// learnDeepSplitRecords reads, in one round, every name between each of names and its unread stripe. It keeps only the split records, which are
// permanent. Any other value may be from before the split of its parent. The reads are speculative, so it ignores a failure.
func (r *RoutedStripes) learnDeepSplitRecords(ctx context.Context, store kv.Store, zones *catalog.Catalog, served *catalog.Zone, names [][]byte) {
	var ancestors [][]byte
	isListed := map[string]bool{}
	for _, name := range names {
		stripe := r.Layout.Route(name).Stripe
		if _, isRead := r.Results[string(stripe)]; isRead {
			continue
		}
		for ancestor := zone.TrimLabel(name); len(ancestor) >= len(stripe) && !isListed[string(ancestor)]; ancestor = zone.TrimLabel(ancestor) {
			isListed[string(ancestor)], ancestors = true, append(ancestors, ancestor)
		}
	}
	if len(ancestors) == 0 || len(ancestors) > MaxStripes {
		return
	}
	results, _ := ReadStripes(ctx, store, zones.GetState().MakeKeys(served.ID, ancestors)...)
	for index, result := range results {
		if zone.GetSplitRecord(result.Value).Exists {
			r.addResult(zones, served, ancestors[index], result)
		}
	}
}

// findRoutingFailure returns the verdict in err if it asks for a new route.
func findRoutingFailure(err error) *VerdictError {
	if rejected, isRejected := errors.AsType[*VerdictError](err); isRejected && rejected.Reason.NeedsNewRoute() {
		return rejected
	}
	return nil
}

// checkForSplit returns transaction.ErrRestart if the only stripe of routed has been split since it was routed. The updates
// that have waited for a split would otherwise learn of it one at a time, each from a transaction that aborts.
func (e *execution) checkForSplit(ctx context.Context, routed *plan) error {
	stripe := routed.operations[0].Stripe
	if route := routed.layout.Route(stripe); route.IsSplitPoint() {
		return nil
	}
	// After a failed read, the leader's verdict shows the split.
	current, err := ReadRouted(ctx, e.store, e.catalog, routed.zone, stripe)
	if err != nil || !zone.GetSplitRecord(current.Results[string(stripe)].Value).Exists {
		return nil //nolint:nilerr // See above.
	}
	e.writer.ReleaseKeys()
	return transaction.ErrRestart
}

// repairRoutes learns the split records above names and splits their oversized stripes, after failure has shown
// one or the other. The next plan then gets further.
func (e *execution) repairRoutes(ctx context.Context, served *catalog.Zone, failure *VerdictError, names [][]byte) error {
	// Those that queue behind this execution may be the ones that it is about to wait for.
	e.writer.ReleaseKeys()
	if failure.Reason == zone.ReasonSplit {
		_, err := ReadRouted(ctx, e.store, e.catalog, served, names...)
		return err
	}
	var err error
	if e.writer.IsConcurrent {
		err = e.splitInBackground(ctx, served, failure.Stripe, names)
	} else {
		var splitPoints []zone.ValueChange
		if splitPoints, err = e.splitUnlessMarked(ctx, served, failure.Stripe, names); len(splitPoints) > 0 {
			e.writer.AddCleanup(func(ctx context.Context) error { return e.mirrorSplitPoints(ctx, served, splitPoints) })
		}
	}
	if e.splitCount++; err != nil && !transaction.IsRetried(err) {
		e.splitCount = maxSplitAttempts
	}
	return ctx.Err()
}

// splitUnlessMarked is splitStripes, unless this process knows that stripe has been split.
func (c *Coordinator) splitUnlessMarked(ctx context.Context, served *catalog.Zone, stripe []byte, names [][]byte) ([]zone.ValueChange, error) {
	if c.catalog.GetSplitRecordCache().Find(served.ID, stripe).Exists {
		return nil, nil
	}
	return c.splitStripes(ctx, served, names)
}

// splitInBackground waits for splitUnlessMarked until ctx is done. The split goes on, because the stripe accepts no change before it ends.
func (c *Coordinator) splitInBackground(ctx context.Context, served *catalog.Zone, stripe []byte, names [][]byte) error {
	key, done := c.catalog.GetState().MakeKey(served.ID, stripe), make(chan error, 1)
	c.StartBackgroundTask(func() {
		var splitPoints []zone.ValueChange
		// Every update of a busy stripe gets here at once, and one read of a large value is enough.
		_, err, _ := c.splits.Do(string(key[:]), func() (_ any, err error) {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), splitTimeout)
			defer cancel()
			splitPoints, err = c.splitUnlessMarked(ctx, served, stripe, names)
			return nil, err
		})
		if done <- err; len(splitPoints) > 0 {
			c.RunCleanup(context.WithoutCancel(ctx), func(ctx context.Context) error { return c.mirrorSplitPoints(ctx, served, splitPoints) })
		}
	})
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// splitStripes splits, in one transaction, the oversized ones among the stripes of names. It returns the changes of the new
// split points, each after its parent.
func (c *Coordinator) splitStripes(ctx context.Context, served *catalog.Zone, names [][]byte) ([]zone.ValueChange, error) {
	state := c.catalog.GetState()
	routed, err := ReadRouted(ctx, c.store, c.catalog, served, names...)
	if err != nil {
		return nil, err
	}
	var changes, splitPoints []zone.ValueChange
	var rootIndexes []int
	for route, result := range routed.listStripes(names) {
		if route.IsSplitPoint() {
			continue
		}
		parts, err := zone.SplitValue(result.Value, served.Layout.Apex)
		if err != nil {
			return nil, fmt.Errorf("split %s: %w", zone.FormatName(route.Stripe), err)
		}
		if len(parts) > 0 {
			rootIndexes, changes = append(rootIndexes, len(changes)), append(changes, parts...)
		}
		for _, part := range parts {
			if zone.GetSplitRecord(part.New).Exists {
				splitPoints = append(splitPoints, part)
			}
		}
	}
	if len(changes) == 0 {
		return nil, nil
	}
	// This reads from the shard of every child, and a read without a quorum fails much sooner than a write.
	changes, counters, err := CountChildren(ctx, c.store, childcount.Zone{State: state, ID: served.ID, Layout: routed.Layout}, changes)
	if err != nil {
		return nil, err
	}
	txn := newSwaps(state, served, changes)
	for _, index := range rootIndexes {
		txn.Mutations[index].Kind = mutationSplit
	}
	txn.Mutations = append(txn.Mutations, counters...)
	// A split changes no record, so every catalog that serves the zone permits it.
	txn.Revalidate = func(*catalog.State) error { return nil }
	// Several front ends may split the stripe at once. The others then take no lock after the first has committed.
	txn.isRepeatable = true
	// If an update aborted the split, the leader would refuse that update until another split commits.
	txn.HasPriority = true
	running := c.newExecution(Request{})
	if _, err = running.commit(ctx, txn); err == nil {
		c.Counters.Splits.Add(1)
	}
	if cleanup := running.writer.GetCleanup(); cleanup != nil {
		c.RunCleanup(context.WithoutCancel(ctx), cleanup)
	}
	if err != nil {
		return nil, err
	}
	_, err = ReadRouted(ctx, c.store, c.catalog, served, names...)
	return splitPoints, err
}

// mirrorSplitPoints has the catalog list new split points, so that they get mirrors. A delegation answers only for itself, and needs none.
func (c *Coordinator) mirrorSplitPoints(ctx context.Context, served *catalog.Zone, splitPoints []zone.ValueChange) (err error) {
	for _, change := range splitPoints {
		records, decodeErr := zone.ListRecords(change.New, served.Layout.Apex)
		if err = errors.Join(err, decodeErr); !slices.ContainsFunc(records, func(record zone.Record) bool { return record.Type == dns.TypeNS }) {
			err = errors.Join(err, c.catalog.MirrorSplitRecord(ctx, served.ID, catalog.Name(change.Name)))
		}
	}
	return err
}

// splitLater splits, after the response, the stripes that a write may have made oversized at once.
func (e *execution) splitLater(served *catalog.Zone, names [][]byte) {
	if len(names) > 0 && e.splitCount < maxSplitAttempts && e.catalog.GetLayout(served).SplitRecords.AllowsSplits {
		e.writer.AddCleanup(func(ctx context.Context) error {
			splitPoints, err := e.splitStripes(ctx, served, names)
			if transaction.IsRetried(err) {
				return nil // After a conflict, the other writer splits them.
			}
			return errors.Join(err, e.mirrorSplitPoints(ctx, served, splitPoints))
		})
	}
}
