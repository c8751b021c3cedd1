package update

import (
	"cmp"
	"context"
	"errors"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/transaction"
)

// A definite RCODE says that a message is not applied, so it must also hold for every other copy of that message. Either no copy can
// pass (the message is malformed, or its key does not permit it), or the RCODE is in a receipt in the shard that each copy asks.

// checkRefusal returns the error for the client, given the one that has ended the execution. That is the result of an earlier copy
// if there is one, and an unknown outcome if a refusal needs a receipt that cannot be stored.
func (e *execution) checkRefusal(ctx context.Context, refusal error) error {
	state, rcode := e.catalog.GetState(), newFailure(refusal).RCode
	rejected, isVerdict := errors.AsType[*VerdictError](refusal)
	switch {
	case e.request.IdempotencyKey.Expiry == 0:
	case errors.Is(refusal, transaction.ErrContended):
		// A copy of a decided update needs no lock.
		home := e.self.routed.keys[e.self.routed.homeIndex]
		if err := e.checkReceipts(ctx, state, []kv.Key{home}); errors.As(err, new(*RepetitionError)) {
			return err
		}
	case rcode == dns.RcodeServerFailure || isVerdict && !rejected.isLocal || errors.As(refusal, new(*RepetitionError)):
	case rcode == dns.RcodeFormatError || rcode == dns.RcodeNotZone || authorize(state, e.request.Credential, e.request.Update) != nil:
		return cmp.Or(e.checkReceipts(ctx, state, nil), refusal)
	default:
		return cmp.Or(e.storeRefusal(ctx, rcode), refusal)
	}
	return refusal
}

// storeRefusal stores rcode as the receipt of the request. It returns a *RepetitionError if the request already has one.
func (e *execution) storeRefusal(ctx context.Context, rcode int) error {
	e.writer.Joinable = transaction.Joinable{}
	for {
		var err error
		state := e.catalog.GetState()
		if change := state.FindPendingChange(catalog.Name(e.request.Update.Zone)); change != nil {
			err = cmp.Or(e.catalog.WaitForOutcome(ctx, change), transaction.ErrRestart)
		} else {
			err = e.tryStoreRefusal(ctx, state, rcode)
		}
		if !errors.Is(err, transaction.ErrRestart) {
			return err
		}
	}
}

// tryStoreRefusal writes an empty operation to the home stripe, so that the leader confirms the route and the catalog version
// in the log entry of the receipt. It returns transaction.ErrRestart if either is outdated.
func (e *execution) tryStoreRefusal(ctx context.Context, state *catalog.State, rcode int) error {
	apex, names := e.request.Update.Zone, e.request.listNames()
	routed := &plan{state: state, zone: state.FindZone(catalog.Name(apex)), layout: &zone.Layout{Apex: apex}}
	switch {
	case len(names) == 0 || !zone.IsSubdomain(names[0], apex):
		return e.checkReceipts(ctx, state, nil)
	case routed.zone == nil:
		routed.operations, routed.keys = []zone.Operation{routed.layout.MakeEmptyOperation(apex)}, []kv.Key{e.makeProbeKey(state)}
	default:
		routed.layout = e.catalog.GetLayout(routed.zone)
		routed.operations = []zone.Operation{routed.layout.MakeEmptyOperation(names[0])}
		routed.keys = []kv.Key{state.MakeKey(routed.zone.ID, routed.operations[0].Stripe)}
	}
	if err := e.checkEarlierHomes(ctx, routed); err != nil {
		return err
	}
	idempotencyKey := e.request.IdempotencyKey
	idempotencyKey.Code = uint8(rcode)
	_, err := e.writer.WriteChanges(ctx, &transaction.ChangeSet{
		Keys: routed.keys, Mutations: [][]byte{transaction.EncodeApply(routed.operations[0].Data)}, IsExclusive: []bool{false},
		CatalogVersion: state.Version, IdempotencyKey: idempotencyKey, Class: kv.ClassReplacement, FindFailure: routed.findFailure,
		Renew: func(ctx context.Context, minimum kv.CatalogVersion) (kv.CatalogVersion, error) {
			_, err := e.catalog.WaitForVersion(ctx, minimum)
			return 0, cmp.Or(err, transaction.ErrRestart)
		},
	})
	if repeated, isRepeated := errors.AsType[*transaction.RepeatedError](err); isRepeated {
		repeated.WouldDiffer = true // It is not known, and may be so.
		return newRepetitionError(repeated.Repetition)
	}
	if failure := findRoutingFailure(err); failure != nil {
		return cmp.Or(e.repairRoutes(ctx, routed.zone, failure, names[:1]), transaction.ErrRestart)
	}
	return err
}
