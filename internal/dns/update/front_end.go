package update

import (
	"bytes"
	"context"
	"errors"
	"reflect"
	"slices"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/transaction"
)

// A shard's leader has no signing keys, and sees no other shard. The front end therefore evaluates an update that needs
// a signature, or that takes a counter of a split point from or to zero: it reads the stripes, applies the operations,
// adds the counters and signatures, and commits the result on the condition that nothing read has changed.
// It does the same for updates that share a transaction (joint.go), that have a prerequisite on the SOA record's data, that make a
// very large change of one stripe, that may conflict with a DNAME record at the apex (apex_dname.go), or that name several stripes and
// have a condition on the apex or on a use count (use_count.go).

// maxConflictDelay bounds the random wait before an edit that lost a race is repeated.
const maxConflictDelay = 32 * time.Millisecond

// maxLeaderOperationSize is the size in bytes above which the front end evaluates an operation.
const maxLeaderOperationSize = 256 << 10

// applyPlan writes the operations of routed, and returns the version of each stripe.
func (e *execution) applyPlan(ctx context.Context, routed *plan) ([]kv.Index, error) {
	if err := e.loadApexDNAME(ctx, routed); err != nil {
		return nil, err
	}
	routed.checksApexDNAME = e.mayConflictWithApexDNAME(routed, e.request.Update)
	e.self, e.writer.Joinable = member{request: &e.request, routed: routed}, transaction.Joinable{}
	if e.self.deadline, _ = ctx.Deadline(); e.self.isJoinable() {
		e.writer.Joinable = transaction.Joinable{HomeKey: routed.keys[routed.homeIndex], Request: &e.self}
	}
	defer e.returnJoinedUpdates()
	defer e.writer.FinishPreviousAttempt(ctx)
	versions, err := e.applyAtLeadersOrFrontEnd(ctx, routed)
	if errors.Is(err, transaction.ErrJoined) {
		return e.self.versions, e.self.err
	}
	return versions, err
}

func (e *execution) applyAtLeadersOrFrontEnd(ctx context.Context, routed *plan) ([]kv.Index, error) {
	_, canCountUses := e.request.makeUseCountHeader(routed)
	if canCountUses && !e.hasApexCondition(routed) && e.request.NextSOA == nil && !routed.hasLargeOperation() && !routed.checksApexDNAME &&
		(routed.layout.Chain == nil || mayBeUnsigned(routed.layout, e.request.Update)) {
		if versions, err := e.applyAtLeaders(ctx, routed.restrictForLeaders()); !isLostRace(err) {
			return versions, err
		}
		e.wasRefusedByLeaders = true
	} else {
		var changedKeys []kv.Key
		for index, key := range routed.keys {
			if routed.operations[index].HasChanges || routed.raisingOperations != nil && routed.raisingOperations[index].HasChanges {
				changedKeys = append(changedKeys, key)
			}
		}
		if err := e.writer.AdmitBeforeRead(ctx, changedKeys, routed.keys); err != nil {
			return nil, err
		}
	}
	j := &joint{members: []*member{&e.self}, plans: []*plan{routed}}
	for conflictCount := 0; ; conflictCount++ {
		e.addJoinedUpdates(j)
		switch err := e.applyAtFrontEnd(ctx, j); {
		case err == nil:
			return e.self.versions, e.self.err
		case isLostRace(err):
		case len(j.members) == 1 || transaction.IsRetried(err) || errors.Is(err, transaction.ErrContended):
			return nil, err
		default:
			// The cause may be one joined update, so each update runs by itself.
			e.returnJoinedUpdates()
			j, e.writer.Joinable = &joint{members: j.members[:1], plans: j.plans[:1]}, transaction.Joinable{}
		}
		if err := e.waitAfterConflict(ctx, conflictCount); err != nil {
			return nil, err
		}
	}
}

// hasLargeOperation reports whether an operation would occupy a leader's loop for long, or might not fit a write.
func (p *plan) hasLargeOperation() bool {
	return slices.ContainsFunc(p.operations, func(operation zone.Operation) bool { return len(operation.Data) > maxLeaderOperationSize })
}

// restrictForLeaders returns the plan with operations that fail, so that zone.Reason.NeedsFrontEnd holds, if they need a signature
// or make a change that the mirrors of their stripe cannot repeat.
func (p *plan) restrictForLeaders() *plan {
	if p.layout.Chain != nil {
		restricted := new(*p)
		restricted.operations = zone.RestrictToUnsigned(p.operations, p.zone.Signing.Policy.IsOptOut)
		return restricted
	}
	restricted := p
	for index, operation := range p.operations {
		if isMirrored, repetition := p.makeMirrorMutation(&operation); isMirrored && repetition == nil {
			if restricted == p {
				restricted = new(*p)
				restricted.operations = slices.Clone(p.operations)
			}
			restricted.operations[index] = zone.RestrictToUnsigned(p.operations[index:index+1], false)[0]
		}
	}
	return restricted
}

func isLostRace(err error) bool {
	_, isConflict := errors.AsType[*ConflictError](err)
	return isConflict || errors.Is(err, dnssec.ErrInconsistentRead)
}

func (e *execution) waitAfterConflict(ctx context.Context, conflictCount int) error {
	if conflictCount == 0 {
		return ctx.Err()
	}
	e.Counters.Restarts.Add(1)
	return e.store.Sleep(ctx, min(time.Millisecond<<min(conflictCount, 10), maxConflictDelay)*time.Duration(e.store.NewID()[0])/256)
}

// applyAtFrontEnd is one attempt to evaluate, count, sign and commit the members of j. It either sets their results, or
// returns an error and has not applied any joined update.
func (e *execution) applyAtFrontEnd(ctx context.Context, j *joint) error {
	ctx, cancel := j.limitContext(ctx)
	defer cancel()
	routed := j.plans[0]
	keys, changes, positions := j.listStripes()
	results, err := e.readStripesAndChain(ctx, routed, keys)
	if err != nil {
		return err
	}
	for index, result := range results {
		changes[index].Old, changes[index].New = result.Value, result.Value
	}
	receipts, isAnyApplied, err := j.evaluate(results, changes, positions)
	var txn Transaction
	var increments []Mutation
	var notes [][]byte
	switch {
	case err != nil:
	case isAnyApplied:
		notes = j.makeNotes(changes, positions)
		if increments, err = e.compareUseCounts(ctx, routed); err == nil {
			txn, err = e.completeChanges(ctx, routed, changes)
		}
		if err == nil && slices.ContainsFunc(changes, func(change zone.ValueChange) bool { return !bytes.Equal(change.Old, change.New) }) {
			txn.Mutations = append(txn.Mutations, increments...)
			err = e.outdateConditions(routed, txn.Mutations)
		}
	default:
		txn, err = newSwaps(routed.state, routed.zone, changes), e.findStaleCondition(ctx, routed)
	}
	if err != nil {
		return err
	}
	for index, note := range notes {
		if note != nil {
			txn.Mutations[index].Kind, txn.Mutations[index].note = MutationSwap, note
		}
	}
	conditionKeys, marks := slices.SortedFunc(slices.Values(e.listConditionKeys(routed)), kv.Key.Compare), e.request.listMarks()
	for index, key := range routed.keys {
		if _, hasCondition := slices.BinarySearchFunc(conditionKeys, key, kv.Key.Compare); hasCondition {
			txn.Mutations[index].Version, txn.Mutations[index].unwrittenSince = results[index].Version, marks[key]
		}
	}
	// The shard of the receipt must be the one that applyAtLeaders uses.
	txn.homeIndex, txn.Mutations[routed.homeIndex].Kind = routed.homeIndex, MutationSwap
	// A use count must not make the version of a single stripe rise after the response.
	txn.IdempotencyKey, txn.NeedsResolution = receipts[0], e.request.NeedsStableVersions || len(increments) > 0 && len(routed.keys) == 1
	if txn.Revalidate = j.revalidate; len(j.members) > 1 {
		txn.IdempotencyKey, txn.joinedIdempotencyKeys = kv.IdempotencyKey{}, receipts
		txn.recordRepetition = func(index int, first kv.Repetition) { j.members[index].first = &first }
	}
	versions, err := e.commit(ctx, txn)
	if err != nil && (len(j.members) == 1 || transaction.IsRetried(err) || errors.Is(err, transaction.ErrContended) || errors.Is(err, kv.ErrDiskFull)) {
		return err
	}
	if j.setResults(versions, positions, err); len(j.members) > 1 {
		e.Counters.JoinedUpdates.Add(uint64(len(j.members)))
	}
	return nil
}

// completeChanges returns the transaction whose first mutations are those of changes, with the counters and signatures that they need.
func (e *execution) completeChanges(ctx context.Context, routed *plan, changes []zone.ValueChange) (Transaction, error) {
	stripeCount := len(changes)
	changes, counters, err := countChildren(routed.getCounted(), changes, func(keys []kv.Key) ([][]byte, error) {
		values, err := ReadValues(ctx, e.store, keys)
		for index, value := range values {
			values[index] = e.writer.ReleaseReservations(keys[index], value, releaseReservation)
		}
		return values, err
	})
	if err != nil {
		return Transaction{}, err
	}
	for index := range changes {
		if change := &changes[index]; e.request.Update.KeepsTransferable && change.AddsChildBelowDNAME(routed.layout.Apex) {
			return Transaction{}, newUntransferableError(change.Name)
		}
	}
	if routed.checksApexDNAME {
		guards, err := e.checkApexDNAME(ctx, routed, changes)
		if err != nil {
			return Transaction{}, err
		}
		counters = append(counters, guards...)
	}
	txn := newSwaps(routed.state, routed.zone, changes)
	if routed.layout.Chain != nil {
		if changes, counters, err = e.addOccludedSubtrees(ctx, routed, changes, counters); err != nil {
			return Transaction{}, err
		}
		if txn, err = e.signChanges(ctx, routed.state, routed.zone, routed.layout, changes); err != nil {
			return Transaction{}, err
		}
	}
	e.chainKeys = nil
	for _, mutation := range txn.Mutations[stripeCount:] {
		e.chainKeys = append(e.chainKeys, mutation.Key)
	}
	txn.Mutations = append(txn.Mutations, counters...)
	return txn, nil
}

// readStripesAndChain returns the stripes at keys. In the same round it prefetches what the last attempt needed, or else the page
// and the NSEC3 record of a name that probably enters or leaves the chain: its DS records change, or its delegation needs a signer.
func (e *execution) readStripesAndChain(ctx context.Context, routed *plan, keys []kv.Key) ([]kv.ReadResult, error) {
	chain, apex, changes := routed.layout.Chain, routed.layout.Apex, e.request.Update.Changes
	index := slices.IndexFunc(changes, func(change zone.Change) bool {
		return change.Type == dns.TypeDS || e.wasRefusedByLeaders && (change.Kind == zone.DeleteName || change.Type == dns.TypeNS)
	})
	if e.chainKeys == nil && index >= 0 && chain != nil && chain.IsHashed {
		hash := chain.AppendKey(nil, changes[index].Name, apex)
		names := [][]byte{chain.AppendRootName(nil, hash)}
		if !routed.layout.HasOwningLeaves {
			names = append(names, chain.AppendOwner(nil, hash, apex))
		}
		e.chainKeys = routed.state.MakeKeys(routed.zone.ID, names)
		// Two of three changes need an adjacent root. In the shard of the first, it takes no further datagram.
		for _, key := range routed.state.MakeKeys(routed.zone.ID, chain.ListAdjacentRootNames(hash)) {
			if key.Shard(routed.state.ShardCount) == e.chainKeys[0].Shard(routed.state.ShardCount) {
				e.chainKeys = append(e.chainKeys, key)
			}
		}
	}
	e.prefetched = map[kv.Key]kv.ReadResult{}
	results, err := e.readZoneValues(ctx, routed.state, routed.zone, slices.Concat(keys, e.chainKeys))
	if err != nil {
		return nil, err
	}
	for index, key := range e.chainKeys {
		e.prefetched[key] = results[len(keys)+index]
	}
	return results[:len(keys)], nil
}

// readZoneValues returns ErrStaleCatalog if the zone's entry is no longer served as state has it.
func (e *execution) readZoneValues(
	ctx context.Context, state *catalog.State, served *catalog.Zone, keys []kv.Key,
) ([]kv.ReadResult, error) {
	results, err := e.readUnlessPrefetched(ctx, keys)
	for index := 0; index < len(results) && err == nil; index++ {
		if results[index].CatalogVersion > state.Version {
			if state, err = e.catalog.WaitForVersion(ctx, results[index].CatalogVersion); err == nil && !isSameForWriters(served, state.FindZoneByID(served.ID)) {
				err = ErrStaleCatalog
			}
		}
	}
	return results, err
}

// isSameForWriters reports whether changes that were evaluated and signed under the entry old are valid under current, which may be nil.
// It ignores what updates and exports themselves change in a busy zone. The commit checks the mirrors and the barriers.
func isSameForWriters(old, current *catalog.Zone) bool {
	if current == nil {
		return false
	}
	expected := *old
	expected.Barriers, expected.FlagVersion, expected.Layout.MirroredSplitRecords = current.Barriers, current.FlagVersion, current.Layout.MirroredSplitRecords
	if old.Signing != nil && current.Signing != nil {
		expected.Signing = new(*old.Signing)
		expected.Signing.MaxTTL = max(old.Signing.MaxTTL, current.Signing.MaxTTL)
	}
	return reflect.DeepEqual(&expected, current)
}

func (e *execution) readUnlessPrefetched(ctx context.Context, keys []kv.Key) (results []kv.ReadResult, err error) {
	missingKeys := slices.DeleteFunc(slices.Clone(keys), func(key kv.Key) bool {
		_, isPrefetched := e.prefetched[key]
		return isPrefetched
	})
	var fetched []kv.ReadResult
	if e.request.Update == nil {
		fetched, err = transaction.Read(ctx, e.store, missingKeys...) // No pending change can fail a renewal.
	} else if len(missingKeys) > 0 {
		fetched, err = e.writer.ReadForUpdate(ctx, missingKeys...)
	}
	if err != nil {
		return nil, err
	}
	for _, key := range keys {
		result, isPrefetched := e.prefetched[key]
		if !isPrefetched {
			result, fetched = fetched[0], fetched[1:]
		}
		results = append(results, result)
	}
	return results, nil
}

// newSwaps returns the transaction that makes changes, on the condition that every stripe has its old value.
func newSwaps(state *catalog.State, served *catalog.Zone, changes []zone.ValueChange) Transaction {
	txn := Transaction{Zone: served.ID, CatalogVersion: state.Version, Mutations: make([]Mutation, len(changes))}
	for index, change := range changes {
		mutation := &txn.Mutations[index]
		*mutation = Mutation{Key: state.MakeKey(served.ID, change.Name), Kind: MutationSwap, Expected: change.Old, Value: change.New}
		if bytes.Equal(change.Old, change.New) {
			mutation.Kind = MutationCheck
		}
	}
	return txn
}
