package update

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/mirror"
	"github.com/stripedns/stripedns/internal/dns/nsec"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/transaction"
)

// priorityOffset is subtracted from the arrival time of a Transaction with HasPriority. It exceeds the deadline of an update.
const priorityOffset = 10 * time.Second

// Transaction is an atomic change of any number of keys of one served zone.
type Transaction struct {
	Zone kv.ZoneID
	// CatalogVersion is that of the State under which the caller chose and permitted the mutations.
	CatalogVersion kv.CatalogVersion
	// Mutations have distinct keys. The shard of the first that is not a MutationCheck holds the decision.
	Mutations []Mutation
	// IdempotencyKey, unless zero, identifies a client's message, so that only its first copy is applied.
	IdempotencyKey kv.IdempotencyKey
	// Class decides whether shards that are short of disk space admit the transaction. See getClass.
	Class kv.WriteClass
	// NeedsResolution makes Commit release the locks before it returns, so that the versions are final.
	NeedsResolution bool
	// IgnoresFreeze lets the transaction write to a zone that an import is replacing.
	IgnoresFreeze bool
	// HasPriority makes the transaction older than every update, and exempts it from the queues of its process.
	HasPriority bool
	// Revalidate, unless nil, lets the transaction go on under a newer State that still serves the zone,
	// if it returns nil. Otherwise every change of the zone's catalog entry causes ErrStaleCatalog.
	Revalidate func(*catalog.State) error

	// homeIndex, unless 0, is the mutation whose shard holds the decision.
	homeIndex int
	// skipsMirrors says that the mirrors of the changed keys stay valid. Otherwise the transaction writes them too.
	skipsMirrors bool
	// isRepeatable says that the caller reads the values again after a *ConflictError.
	isRepeatable bool
	// joinedIdempotencyKeys and recordRepetition are those of transaction.ChangeSet.
	joinedIdempotencyKeys []kv.IdempotencyKey
	recordRepetition      func(index int, first kv.Repetition)
}

// Commit applies transaction, cleans up in the background, and returns the version of each key. After
// a *ConflictError, a *VerdictError, a *RepetitionError or ErrStaleCatalog, nothing has changed. It
// retries conflicts with other transactions until ctx is done.
func (c *Coordinator) Commit(ctx context.Context, txn Transaction) ([]kv.Index, error) {
	running := c.newExecution(Request{})
	running.writer.IsConcurrent = !txn.HasPriority
	defer running.writer.StartCleanup(false)
	defer running.writer.ReleaseKeys()
	return running.commit(ctx, txn)
}

// ExecuteTransaction is to Commit as Execute is to Apply.
func (c *Coordinator) ExecuteTransaction(ctx context.Context, txn Transaction) ([]kv.Index, func(context.Context) error, error) {
	running := c.newExecution(Request{})
	versions, err := running.commit(ctx, txn)
	return versions, running.writer.GetCleanup(), err
}

func (e *execution) commit(ctx context.Context, txn Transaction) ([]kv.Index, error) {
	if err := e.catalog.ConfirmConverted(ctx); err != nil {
		return nil, err
	}
	firstState := e.catalog.GetState()
	if txn.HasPriority {
		e.writer.StartedAt = e.writer.StartedAt.Add(-priorityOffset)
	}
	mirrorWrites := e.listMirrorWrites(firstState, &txn)
	if len(mirrorWrites) > 0 {
		if err := e.catalog.Publish(ctx, mirror.GetVersion(firstState, firstState.FindZoneByID(txn.Zone))); err != nil {
			return nil, err
		}
	}
	requestedCount := len(txn.Mutations)
	txn.Mutations = append(slices.Clip(txn.Mutations), mirrorWrites...)
	changes, err := txn.encode()
	if err != nil || len(changes.Keys) == 0 {
		return nil, err
	}
	changes.Renew = func(ctx context.Context, minimum kv.CatalogVersion) (kv.CatalogVersion, error) {
		e.Counters.StaleCatalogs.Add(1)
		state, err := e.catalog.WaitForVersion(ctx, minimum)
		if err != nil {
			return 0, err
		}
		// The locks must be released before a wait for the import, as in renewPlan.
		if served := state.FindZoneByID(txn.Zone); served != nil && state.FindFreeze(served.Name) != nil && !txn.IgnoresFreeze {
			return 0, ErrStaleCatalog
		}
		if state, err = e.waitUntilWritable(ctx, &txn); err != nil {
			return 0, err
		}
		if len(e.listMirrorWrites(state, &txn)) != len(mirrorWrites) {
			return 0, ErrStaleCatalog
		}
		return state.Version, txn.revalidate(state)
	}
	if _, err := e.waitUntilWritable(ctx, &txn); err != nil {
		return nil, err
	}
	changes.IsRepeatable = txn.isRepeatable || e.request.Update != nil
	if e.request.Update != nil && firstState.IsColocatedZone(txn.Zone) {
		changes.JournaledCount, changes.AllowsSingleEntry = txn.countChangesOfStripeAndPages()
	}
	versions, err := e.write(ctx, changes)
	served := e.catalog.GetState().FindZoneByID(txn.Zone)
	switch failure := findRoutingFailure(err); {
	case failure != nil && served != nil:
		return nil, cmp.Or(e.repairRoutes(ctx, served, failure, txn.listStripes(served, 0)), ErrStaleCatalog)
	case failure != nil:
		return nil, ErrStaleCatalog
	case err == nil && served != nil:
		e.splitLater(served, txn.listStripes(served, zone.MinSplitSize))
	}
	return versions[:min(len(versions), requestedCount)], err
}

// countChangesOfStripeAndPages returns the number of changes that the journal records. It reports false unless t changes one stripe and
// otherwise names only pages. The stripe alone then decides each answer, and a lookup detects a page that contradicts it.
func (t *Transaction) countChangesOfStripeAndPages() (journaledCount int, _ bool) {
	for index, mutation := range t.Mutations {
		if mutation.Kind != MutationSwap && mutation.Kind != MutationCheck || index > 0 && !nsec.IsPage(mutation.Value) {
			return 0, false
		}
		if !bytes.Equal(mutation.Expected, mutation.Value) && !isDerived(mutation.Expected, mutation.Value) {
			journaledCount++
		}
	}
	return journaledCount, journaledCount > 0
}

// listStripes returns the names of the stripes other than known split points whose mutations exceed minSize bytes.
func (t *Transaction) listStripes(served *catalog.Zone, minSize int) (names [][]byte) {
	for _, mutation := range t.Mutations {
		var name []byte
		switch {
		case len(mutation.Value) <= minSize:
		case mutation.Kind == MutationOperation:
			name = zone.GetOperationStripe(mutation.Value)
		case !zone.GetSplitRecord(mutation.Value).Exists:
			name = zone.GetValueName(mutation.Value, served.Layout.Apex)
		}
		if name != nil && !served.IsSplitPoint(catalog.Name(name)) {
			names = append(names, name)
		}
	}
	return names
}

func (t *Transaction) revalidate(state *catalog.State) error {
	if t.Revalidate == nil {
		return ErrStaleCatalog
	}
	return t.Revalidate(state)
}

// waitUntilWritable returns a State in which the zone has no pending change, barrier or freeze.
func (e *execution) waitUntilWritable(ctx context.Context, txn *Transaction) (state *catalog.State, err error) {
	for err == nil {
		state = e.catalog.GetState()
		served := state.FindZoneByID(txn.Zone)
		if served == nil {
			return nil, ErrStaleCatalog
		}
		e.releaseKeysOfReplacedZone(state, served)
		switch change, freeze := state.FindPendingChange(served.Name), state.FindFreeze(served.Name); {
		case change != nil:
			err = e.catalog.WaitForOutcome(ctx, change)
		case freeze != nil && !txn.IgnoresFreeze:
			e.writer.FinishPreviousAttempt(ctx)
			err = e.catalog.WaitUntilWritable(ctx, freeze)
		case len(served.Barriers) > 0:
			err = e.catalog.WaitForBarriers(ctx, served)
		default:
			return state, nil
		}
	}
	return nil, err
}

func (t *Transaction) encode() (*transaction.ChangeSet, error) {
	count := len(t.Mutations)
	changes := &transaction.ChangeSet{
		Keys: make([]kv.Key, count), Mutations: make([][]byte, count), IsExclusive: make([]bool, count),
		CatalogVersion: t.CatalogVersion, IdempotencyKey: t.IdempotencyKey, FindFailure: t.findFailure, NeedsResolution: t.NeedsResolution,
		Class: t.getClass(), JoinedIdempotencyKeys: t.joinedIdempotencyKeys, RecordRepetition: t.recordRepetition,
	}
	isListed := make(map[kv.Key]bool, count)
	for index := range t.Mutations {
		mutation := &t.Mutations[index]
		if mutation.Key.Zone() != t.Zone || isListed[mutation.Key] {
			return nil, fmt.Errorf("mutation %d: key %s is repeated or outside zone %d", index, mutation.Key, t.Zone)
		}
		var err error
		if changes.Mutations[index], err = mutation.encode(); err != nil {
			return nil, fmt.Errorf("mutation %d: %w", index, err)
		}
		isListed[mutation.Key], changes.Keys[index], changes.IsExclusive[index] = true, mutation.Key, mutation.isExclusive()
	}
	changes.HomeIndex = cmp.Or(t.homeIndex, max(slices.Index(changes.IsExclusive, true), 0))
	return changes, nil
}

// findFailure prefers a conflict to a verdict, which may follow from what the caller read.
func (t *Transaction) findFailure(results []kv.ItemResult) error {
	for index, result := range results {
		if transaction.IsMismatch(result) {
			return &ConflictError{Index: index}
		}
	}
	return findVerdictError(results, func(index int) []byte { return zone.GetOperationStripe(t.Mutations[index].Value) })
}

// getClass exempts a transaction that adds no data from the limit on growth, although its locks briefly do.
func (t *Transaction) getClass() kv.WriteClass {
	growth := 0
	for _, mutation := range t.Mutations {
		if mutation.isExclusive() {
			growth += len(mutation.Value) - len(mutation.Expected)
		}
	}
	if growth <= 0 && t.Class == kv.ClassClient {
		return kv.ClassReplacement
	}
	return t.Class
}
