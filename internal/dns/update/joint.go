package update

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/evaluation"
)

// The front end evaluates an update together with its joined updates (see transaction.Joinable), one after another on the values
// that it has read. Each gets its own result and receipt, and the sum of their changes is signed and committed once.

// An update shares a transaction only within these limits, so that it does not delay the others.
const maxJoinableStripes, maxJoinableBytes = 16, 16 << 10

// member is one update of a joint transaction.
type member struct {
	request  *Request
	routed   *plan
	deadline time.Time
	// first describes an earlier copy of the message, once a shard has reported its receipt.
	first *kv.Repetition

	// versions and err are the result, which is final once hasResult is set.
	versions  []kv.Index
	err       error
	hasResult bool
}

func (m *member) isJoinable() bool {
	size := 0
	for _, operation := range m.routed.operations {
		size += len(operation.Data)
	}
	// The members get the same versions, and no signatures or chain records exist for the values between them.
	return m.request.ignoresVersions() && len(m.routed.keys) > 0 && len(m.routed.keys) <= maxJoinableStripes && size <= maxJoinableBytes &&
		!m.routed.requirements.ChangesSOA && m.request.NextSOA == nil && !m.routed.checksApexDNAME && !m.deadline.IsZero() &&
		!slices.ContainsFunc(m.request.Update.Prerequisites, func(p zone.Prerequisite) bool { return dnssec.IsManagedType(p.Type, true) })
}

// joint is the updates that one execution evaluates. The first is its own.
type joint struct {
	members []*member
	// plans holds the plan of each member under the catalog and the layout of the first.
	plans []*plan
	// joinedUpdateCount is the number of joined updates that addJoinedUpdates has seen.
	joinedUpdateCount int
}

// addJoinedUpdates leaves out those that the first member's catalog refuses or routes differently, and those of another
// credential, because the history lists the joint change under one. Each must have been charged under the same limit on deletions.
func (e *execution) addJoinedUpdates(j *joint) {
	joinedUpdates, first := e.writer.ListJoined(), j.plans[0]
	for _, request := range joinedUpdates[j.joinedUpdateCount:] {
		joinedUpdate := getMember(request)
		routed, err := joinedUpdate.request.route(first.state, first.zone, first.layout, e.writer.StartedAt)
		if err == nil && slices.Equal(routed.keys, joinedUpdate.routed.keys) && e.catalog.IsWritable(routed.zone, &routed.requirements) &&
			!e.mayConflictWithApexDNAME(routed, joinedUpdate.request.Update) &&
			joinedUpdate.request.Credential.GetAuthorID() == e.request.Credential.GetAuthorID() &&
			joinedUpdate.routed.state.GetDeletionLimit(e.request.Credential) == first.state.GetDeletionLimit(e.request.Credential) {
			j.members, j.plans = append(j.members, joinedUpdate), append(j.plans, routed)
		}
	}
	j.joinedUpdateCount = len(joinedUpdates)
}

func getMember(request any) *member {
	return request.(*member) //nolint:forcetypeassert // applyPlan offers nothing else.
}

func (e *execution) returnJoinedUpdates() {
	e.writer.ReturnJoined(func(request any) bool { return getMember(request).hasResult })
}

// limitContext returns ctx with the earliest deadline of the members.
func (j *joint) limitContext(ctx context.Context) (context.Context, context.CancelFunc) {
	if len(j.members) == 1 {
		return ctx, func() {}
	}
	return context.WithDeadline(ctx, slices.MinFunc(j.members, func(a, b *member) int { return a.deadline.Compare(b.deadline) }).deadline)
}

// listStripes returns the distinct keys of the members, starting with those of the first, and a change with the name of each.
// positions holds, for each member, the index of each of its keys.
func (j *joint) listStripes() (keys []kv.Key, changes []zone.ValueChange, positions [][]int) {
	indexes, positions := map[kv.Key]int{}, make([][]int, len(j.plans))
	for number, routed := range j.plans {
		for index, key := range routed.keys {
			if _, isListed := indexes[key]; !isListed {
				indexes[key], keys, changes = len(keys), append(keys, key), append(changes, zone.ValueChange{Name: routed.operations[index].Stripe})
			}
			positions[number] = append(positions[number], indexes[key])
		}
	}
	return keys, changes, positions
}

// evaluate applies the members to changes, and sets the err of each. It returns the receipts to store, and whether any member applies.
// If a joined update cannot be decided on these values, it removes that one and returns a *ConflictError.
func (j *joint) evaluate(stored []kv.ReadResult, changes []zone.ValueChange, positions [][]int) (receipts []kv.IdempotencyKey, isAnyApplied bool, _ error) {
	receipts = make([]kv.IdempotencyKey, len(j.members))
	for number, current := range j.members {
		routed := j.plans[number]
		values, rejected := routed.evaluate(routed.operations, stored, changes, positions[number])
		if rejected == nil && len(values) > 0 && routed.raisingOperations != nil {
			values, rejected = routed.evaluate(routed.raisingOperations, stored, changes, positions[number])
		}
		// A failed prerequisite precedes a refused change.
		if outdated, err := current.request.checkSerialValues(routed, stored); err != nil {
			return nil, false, err
		} else if outdated != nil && (rejected == nil || rejected.RCode == dns.RcodeRefused) {
			values, rejected = nil, outdated
		}
		if rejected != nil && !rejected.isFinal() {
			if number == 0 {
				return nil, false, rejected
			}
			j.members, j.plans = slices.Delete(j.members, number, number+1), slices.Delete(j.plans, number, number+1)
			return nil, false, &ConflictError{}
		}
		if first, isCopy := current.findFirstCopy(receipts[:number]); isCopy {
			first.WouldDiffer = len(values) > 0 || rejected != nil
			current.err = newRepetitionError(first)
			continue
		}
		if receipts[number], current.err = current.request.IdempotencyKey, nil; rejected != nil {
			receipts[number].Code, current.err = rejected.GetCode(), rejected
		}
		isAnyApplied = isAnyApplied || rejected == nil
		for position, value := range values {
			changes[position].New = value
		}
	}
	return receipts, isAnyApplied, nil
}

// findFirstCopy takes the receipts of the earlier members.
func (m *member) findFirstCopy(receipts []kv.IdempotencyKey) (first kv.Repetition, isFound bool) {
	if m.first != nil {
		return *m.first, true
	}
	idempotencyKey := &m.request.IdempotencyKey
	for _, receipt := range receipts {
		if idempotencyKey.Expiry != 0 && evaluation.GetMessageID(&receipt) == evaluation.GetMessageID(idempotencyKey) {
			age := min(max(idempotencyKey.ReceivedAt-receipt.ReceivedAt, 0), minRetransmissionSeconds)
			return kv.Repetition{Code: receipt.Code, AgeSeconds: uint8(age), IsSameArrival: idempotencyKey.ArrivalID != 0 && idempotencyKey.ArrivalID == receipt.ArrivalID}, true
		}
	}
	return first, false
}

// evaluate applies operations to the new values of changes at positions. It returns the changed values by position, or a rejection.
func (p *plan) evaluate(
	operations []zone.Operation, stored []kv.ReadResult, changes []zone.ValueChange, positions []int,
) (values map[int][]byte, rejected *VerdictError) {
	values = map[int][]byte{}
	for index, operation := range operations {
		change := &changes[positions[index]]
		result := zone.Evaluate(p.removeOutdatedProofs(change), stored[positions[index]].Version, operation.Data)
		current := &VerdictError{Verdict: zone.ParseVerdict(result.Output), Stripe: operation.Stripe}
		switch {
		case result.Changed:
			values[positions[index]] = result.Value
		case current.Reason == zone.Accepted:
		case !current.isFinal():
			return nil, current
		case rejected == nil || current.Rank < rejected.Rank:
			rejected = current
		}
	}
	if rejected != nil {
		return nil, rejected
	}
	return values, nil
}

// removeOutdatedProofs returns change.New. If an earlier member has changed it, the result has no RRSIG and NSEC records,
// which would keep an emptied name in use. The signer restores them from change.Old.
func (p *plan) removeOutdatedProofs(change *zone.ValueChange) []byte {
	if p.layout.Chain == nil || len(change.New) == 0 || slices.Equal(change.Old, change.New) {
		return change.New
	}
	stripe, decodeErr := zone.DecodeStripe(change.New, change.Name, p.layout.Apex)
	stripe.Records = slices.DeleteFunc(stripe.Records, func(record zone.Record) bool {
		return record.Type == dns.TypeRRSIG || record.Type == dns.TypeNSEC
	})
	value, err := stripe.AppendValue(nil, p.layout.Apex)
	if errors.Join(decodeErr, err) != nil {
		return change.New // It is a result of zone.Evaluate, so this cannot happen.
	}
	return value
}

// revalidate is the Transaction.Revalidate of the members.
func (j *joint) revalidate(state *catalog.State) error {
	first := j.plans[0]
	credential := j.members[0].request.Credential
	if !isSameForWriters(first.zone, state.FindZoneByID(first.zone.ID)) || state.GetDeletionLimit(credential) != first.state.GetDeletionLimit(credential) ||
		slices.ContainsFunc(j.members, func(m *member) bool { return authorize(state, m.request.Credential, m.request.Update) != nil }) {
		return ErrStaleCatalog
	}
	return nil
}

// setResults makes the result of each member final. It takes the result of a commit that is not repeated.
func (j *joint) setResults(versions []kv.Index, positions [][]int, err error) {
	for number, current := range j.members {
		if current.hasResult = true; err != nil {
			current.err = err
			continue
		}
		for _, position := range positions[number] {
			current.versions = append(current.versions, versions[position])
		}
	}
}
