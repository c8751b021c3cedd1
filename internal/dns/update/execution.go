package update

import (
	"cmp"
	"context"
	"errors"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/deletionlimit"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/transaction"
)

// execution is the state of one update or Transaction.
type execution struct {
	*Coordinator
	writer transaction.Execution
	// request is zero for a Transaction.
	request Request
	// self is the request under its present plan.
	self member
	// splitCount is the number of times that an oversized stripe has restarted the execution.
	splitCount int
	// prefetched holds what the present attempt has read ahead. chainKeys lists the keys that the last attempt needed besides its stripes.
	prefetched map[kv.Key]kv.ReadResult
	chainKeys  []kv.Key
	// wasRefusedByLeaders says that the update has come to the front end after applyAtLeaders.
	wasRefusedByLeaders bool
	// scannedToken is the last result of requireOnlyApex.
	scannedToken Mutation
	// charge is nil unless the update's deletions count against a limit.
	charge *deletionlimit.Charge
}

func (c *Coordinator) newExecution(request Request) *execution {
	e := &execution{Coordinator: c, writer: c.NewExecution(), request: request}
	e.writer.IsClient, e.writer.FollowsFailure = request.Update != nil, request.FollowsFailedCopy
	return e
}

// write applies changes, and returns the version of each key.
func (e *execution) write(ctx context.Context, changes *transaction.ChangeSet) ([]kv.Index, error) {
	changes.FindSharedKey = findCounterKey
	if e.request.Credential != nil && e.catalog.GetState().GetFormat() >= kv.Format4 {
		changes.Author = e.request.Credential.GetAuthorID()
	}
	versions, err := e.writer.WriteChanges(ctx, changes)
	if repeated, isRepeated := errors.AsType[*transaction.RepeatedError](err); isRepeated {
		// The shard does not know of a rejection that the front end has found.
		repeated.WouldDiffer = repeated.WouldDiffer || changes.IdempotencyKey.Code != dns.RcodeSuccess
		err = newRepetitionError(repeated.Repetition)
	}
	return versions, err
}

func (e *execution) run(ctx context.Context) (Result, error) {
	for {
		routed, err := e.makePlan(ctx)
		if err != nil {
			return Result{}, err
		}
		if err := e.checkEarlierHomes(ctx, routed); err != nil {
			return Result{}, err
		}
		versions, err := e.applyPlan(ctx, routed)
		if err == nil {
			return routed.newSuccess(e.request.Update, versions), nil
		}
		if failure := findRoutingFailure(err); failure != nil {
			err = cmp.Or(e.repairRoutes(ctx, routed.zone, failure, e.request.listNames()), transaction.ErrRestart)
		}
		if !errors.Is(err, transaction.ErrRestart) && !errors.Is(err, ErrStaleCatalog) {
			return Result{}, err
		}
		e.Counters.Restarts.Add(1)
		e.releaseKeysOfReplacedZone(e.catalog.GetState(), routed.zone)
	}
}

// releaseKeysOfReplacedZone lets the updates in the queue wait for the replacement of served by themselves. They would
// otherwise wait until this one has ended in the new zone, whose keys are different.
func (e *execution) releaseKeysOfReplacedZone(state *catalog.State, served *catalog.Zone) {
	if state.FindFreeze(served.Name) != nil || state.FindZoneByID(served.ID) == nil {
		e.writer.ReleaseKeys()
	}
}

// applyAtLeaders has the shards' leaders evaluate the operations of routed, and returns the version of each stripe.
func (e *execution) applyAtLeaders(ctx context.Context, routed *plan) ([]kv.Index, error) {
	if len(routed.operations) == 0 {
		return nil, nil
	}
	if len(routed.operations) > 1 {
		if err := e.findStaleCondition(ctx, routed); err != nil {
			return nil, err
		}
	}
	changes := &transaction.ChangeSet{
		Keys: routed.keys, Mutations: make([][]byte, len(routed.keys)), IsExclusive: make([]bool, len(routed.keys)),
		HomeIndex: routed.homeIndex, CatalogVersion: routed.state.Version, IdempotencyKey: e.request.IdempotencyKey,
		FindFailure: routed.findFailure, NeedsResolution: e.request.NeedsStableVersions,
		Renew: func(ctx context.Context, minimum kv.CatalogVersion) (kv.CatalogVersion, error) {
			err := e.renewPlan(ctx, routed, minimum)
			return routed.state.Version, err
		},
	}
	if len(routed.operations) == 1 && routed.layout.SplitRecords.AllowsSplits {
		changes.CheckRoute = func(ctx context.Context) error { return e.checkForSplit(ctx, routed) }
	}
	var largeStripes [][]byte
	isGuard := e.findRetryGuards(routed)
	for index, operation := range routed.operations {
		changes.Mutations[index], changes.IsExclusive[index] = routed.encodeOperation(&operation), operation.HasChanges || isGuard[routed.keys[index]]
		if len(operation.Data) > zone.MinSplitSize {
			largeStripes = append(largeStripes, operation.Stripe)
		}
	}
	if header, _ := e.request.makeUseCountHeader(routed); header != nil {
		changes.Mutations[0] = append(header, changes.Mutations[0]...)
	}
	marks := e.request.listMarks()
	for index, key := range routed.keys {
		changes.Mutations[index] = encodeIfUnwritten(marks[key], changes.Mutations[index])
	}
	if err := e.addMirrorMutations(ctx, routed, changes); err != nil {
		return nil, err
	}
	versions, err := e.write(ctx, changes)
	if err == nil {
		e.splitLater(routed.zone, largeStripes)
	}
	return versions[:min(len(versions), len(routed.keys))], err
}
