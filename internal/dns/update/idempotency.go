package update

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

// minRetransmissionSeconds is the age from which a copy of a message is taken for a retransmission.
// Two updates with the same content, ID and second of signing are the same bytes. An earlier copy
// may therefore be a new update, which must not be acknowledged if its changes are missing or its prerequisites fail.
const minRetransmissionSeconds = 3

var errNoReceipts = errors.New("the cluster cannot tell whether a message of this age has been applied: sign the update again")

// RepetitionError means that another copy of the signed message was processed before (Request.IdempotencyKey).
type RepetitionError struct {
	// RCode is that of the first copy, or SERVFAIL if this copy may be a new update.
	RCode int
}

func (*RepetitionError) Error() string { return "repeated message, not applied again" }

func newRepetitionError(first kv.Repetition) error {
	if first.Code == dns.RcodeSuccess && first.WouldDiffer && !first.IsSameArrival && first.AgeSeconds < minRetransmissionSeconds {
		return &RepetitionError{RCode: dns.RcodeServerFailure}
	}
	return &RepetitionError{RCode: int(first.Code)}
}

// checkEarlierHomes returns a *RepetitionError if the request has a receipt that its write would not find. One may
// lie with a stripe above the home stripe, from before a split, or with a former import of the zone. Only a message
// that is about as old as that change costs a write.
func (e *execution) checkEarlierHomes(ctx context.Context, routed *plan) error {
	idempotencyKey := e.request.IdempotencyKey
	if idempotencyKey.Expiry == 0 || len(routed.operations) == 0 {
		return nil
	}
	var keys []kv.Key
	for stripe := routed.operations[routed.homeIndex].Stripe; len(routed.layout.SplitRecords.Known) > 0 && len(stripe) > len(routed.layout.Apex); {
		if stripe = zone.TrimLabel(stripe); routed.layout.SplitRecords.Find(stripe).ReceiptExpiry >= idempotencyKey.Expiry {
			keys = append(keys, routed.state.MakeKey(routed.zone.ID, stripe))
		}
	}
	return e.checkReceipts(ctx, routed.state, keys)
}

// appendPossibleHomes appends the key of the request's home stripe under every layout that the zone id can have had.
func (e *execution) appendPossibleHomes(keys []kv.Key, state *catalog.State, id kv.ZoneID) []kv.Key {
	if id == kv.ProbeZone {
		return append(keys, e.makeProbeKey(state))
	}
	names, apex := e.request.listNames(), catalog.Name(e.request.Update.Zone)
	if len(names) == 0 || !catalog.Name(names[0]).IsWithin(apex) {
		return keys
	}
	for splitPoint := names[0]; ; splitPoint = zone.TrimLabel(splitPoint) {
		if keys = append(keys, state.MakeKey(id, zone.GetStripeName(names[0], len(splitPoint)))); len(splitPoint) == len(apex) {
			return keys
		}
	}
}

// checkReceipts looks for the request's receipt in the shards of keys, and in those of the zone's former imports.
func (e *execution) checkReceipts(ctx context.Context, state *catalog.State, keys []kv.Key) error {
	idempotencyKey := e.request.IdempotencyKey
	if !state.HasCompleteReceipts(e.request.SignedAt, idempotencyKey.Expiry) {
		return errNoReceipts
	}
	for _, id := range state.Receipts.ListRetiredIDs(catalog.Name(e.request.Update.Zone), idempotencyKey.Expiry) {
		keys = e.appendPossibleHomes(keys, state, id)
	}
	if len(keys) == 0 {
		return nil
	}
	idempotencyKey.IsCheck = true
	var writes []kv.Write
	for _, key := range keys {
		if shard := key.Shard(state.ShardCount); !slices.ContainsFunc(writes, func(write kv.Write) bool { return write.Shard == shard }) {
			writes = append(writes, kv.Write{Kind: kv.WriteBatch, Shard: shard, CatalogVersion: kv.AnyCatalog, IdempotencyKey: idempotencyKey})
		}
	}
	for _, result := range e.store.Write(ctx, writes...) {
		if result.Err != nil {
			return fmt.Errorf("look for an earlier copy of the message: %w", result.Err)
		}
		if result.Outcome == kv.Repeated {
			result.Repetition.WouldDiffer = true // It is not known, and may be so.
			return newRepetitionError(result.Repetition)
		}
	}
	return nil
}
