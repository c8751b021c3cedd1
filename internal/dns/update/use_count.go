package update

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/dnswire"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/transaction"
)

// An absent stripe has no log index, so a deletion would make an earlier Condition on it true again. A name
// therefore has a *use count*: the number of updates that have changed the zone on such a condition. While its stripe is
// absent, the name has the version 0.COUNT. The count is stored in the shard of the stripe, and a count of 0 is not stored:
//
//	use_count = TagUseCount count:uvarint

// useCountHeaderSize is the offset of the inner mutation in an operationCountUse.
const useCountHeaderSize = 1 + 8 + 8

func encodeUseCount(count uint64) []byte {
	if count == 0 {
		return nil
	}
	return binary.AppendUvarint([]byte{byte(kv.TagUseCount)}, count)
}

func parseUseCount(value []byte) (count uint64) {
	if len(value) > 0 {
		count, _ = binary.Uvarint(value[1:])
	}
	return count
}

// listUseCountKeys returns the keys whose sum is the use count of name. Only the first can change. The others belong to the
// stripes that held name before a split.
func listUseCountKeys(state *catalog.State, served *catalog.Zone, layout *zone.Layout, name []byte) (keys []kv.Key) {
	nameKey := state.MakeKey(served.ID, name)
	for stripe := layout.Route(name).Stripe; ; {
		keys = append(keys, state.MakeKey(served.ID, stripe).WithSuffix(^binary.BigEndian.Uint64(nameKey[8:])))
		if len(stripe) == len(layout.Apex) {
			return keys
		}
		if stripe = zone.TrimLabel(stripe); !layout.NeedsSplitRecord(stripe) {
			return keys
		}
	}
}

// useCount is what readUseCounts has found for one name.
type useCount struct {
	// key is the first of listUseCountKeys, and stored is its part of total.
	key           kv.Key
	stored, total uint64
}

func readUseCounts(
	state *catalog.State, served *catalog.Zone, layout *zone.Layout, names [][]byte, read func([]kv.Key) ([]kv.ReadResult, error),
) ([]useCount, error) {
	counts := make([]useCount, len(names))
	if len(names) == 0 {
		return counts, nil
	}
	var keys []kv.Key
	offsets := make([]int, len(names)+1)
	for index, name := range names {
		keys = append(keys, listUseCountKeys(state, served, layout, name)...)
		offsets[index+1] = len(keys)
	}
	results, err := read(keys)
	if err != nil {
		return nil, fmt.Errorf("read the versions of absent names: %w", err)
	}
	for index := range counts {
		counts[index] = useCount{key: keys[offsets[index]], stored: parseUseCount(results[offsets[index]].Value)}
		for _, result := range results[offsets[index]:offsets[index+1]] {
			counts[index].total += parseUseCount(result.Value)
		}
	}
	return counts, nil
}

// ReadAbsentVersions returns the version that each of names has while its stripe under layout is absent.
func ReadAbsentVersions(
	ctx context.Context, store kv.Store, state *catalog.State, served *catalog.Zone, layout *zone.Layout, names ...[]byte,
) (versions []dnswire.Version, err error) {
	counts, err := readUseCounts(state, served, layout, names, func(keys []kv.Key) ([]kv.ReadResult, error) {
		return transaction.Read(ctx, store, keys...)
	})
	for _, count := range counts {
		versions = append(versions, dnswire.Version{Index: count.total})
	}
	return versions, err
}

// ReadVersions returns the versions that a Condition needs for names of an update, given its successful result.
func (c *Coordinator) ReadVersions(ctx context.Context, result *Result, names ...[]byte) ([]dnswire.Version, error) {
	versions := make([]dnswire.Version, len(names))
	var absentNames [][]byte
	for index, name := range names {
		if versions[index] = result.GetVersion(name); versions[index].IsZero() {
			absentNames = append(absentNames, name)
		}
	}
	absent, err := ReadAbsentVersions(ctx, c.store, result.routed.state, result.routed.zone, result.routed.layout, absentNames...)
	if err != nil {
		return nil, err
	}
	for index := range versions {
		if versions[index].IsZero() {
			versions[index], absent = absent[0], absent[1:]
		}
	}
	return versions, nil
}

// listCountedConditions returns the distinct conditions that compare a use count.
func (r *Request) listCountedConditions() []Condition {
	conditions := slices.DeleteFunc(slices.Clone(r.Conditions), func(c Condition) bool {
		return !c.requiresAbsence() || c.IgnoresUseCount
	})
	compare := func(a, b Condition) int {
		if order := bytes.Compare(a.Name, b.Name); order != 0 {
			return order
		}
		return a.Version.Compare(b.Version)
	}
	slices.SortFunc(conditions, compare)
	return slices.CompactFunc(conditions, func(a, b Condition) bool { return compare(a, b) == 0 })
}

// makeUseCountHeader returns the header of an operationCountUse for the only stripe of routed, or nil if the request
// compares no use count. isPossible is false if only the front end can compare them.
func (r *Request) makeUseCountHeader(routed *plan) (header []byte, isPossible bool) {
	conditions := r.listCountedConditions()
	if len(conditions) == 0 {
		return nil, true
	}
	keys := listUseCountKeys(routed.state, routed.zone, routed.layout, conditions[0].Name)
	header = binary.BigEndian.AppendUint64(append([]byte{operationCountUse}, keys[0][8:]...), conditions[0].Version.Index)
	return header, len(conditions) == 1 && len(keys) == 1 && len(routed.keys) == 1
}

// evaluateCountUse evaluates an operationCountUse. It leaves the update to the front end if the count differs or is locked, or
// if owner is not nil, because an abort would not undo the increment.
func evaluateCountUse(entry kv.Entry, value []byte, version kv.Index, mutation []byte, owner *transaction.Owner) kv.Evaluation {
	if len(mutation) <= useCountHeaderSize || mutation[useCountHeaderSize] == operationCountUse {
		return transaction.NewMalformed()
	}
	key, expected := entry.GetKey().WithSuffix(binary.BigEndian.Uint64(mutation[1:])), binary.BigEndian.Uint64(mutation[9:])
	// The inner mutation rejects a stripe that exists.
	if len(value) == 0 {
		if stored, _ := entry.Get(key); owner != nil || !bytes.Equal(stored, encodeUseCount(expected)) {
			return zone.RejectForCounters()
		}
	}
	evaluation := evaluateMutation(entry, value, version, mutation[useCountHeaderSize:], owner)
	if evaluation.Changed {
		entry.Put(key, encodeUseCount(expected+1))
	}
	if evaluation.Changed && expected == 0 {
		for _, name := range zone.ListVersionedNames(getZoneOperation(mutation[useCountHeaderSize:])) {
			recordUsedName(entry, key, name)
		}
	}
	return evaluation
}

// getZoneOperation returns the zone.Operation.Data in a result of plan.encodeOperation.
func getZoneOperation(mutation []byte) []byte {
	if _, isCounted := findCounterKey(mutation); isCounted {
		return mutation[countedHeaderSize:]
	}
	return mutation[1:]
}

// compareUseCounts returns the mutations that increment the use counts of the request's conditions, or the failure of one.
func (e *execution) compareUseCounts(ctx context.Context, routed *plan) (increments []Mutation, err error) {
	conditions := e.request.listCountedConditions()
	var names [][]byte
	for _, condition := range conditions {
		names = append(names, condition.Name)
	}
	counts, err := readUseCounts(routed.state, routed.zone, routed.layout, names, func(keys []kv.Key) ([]kv.ReadResult, error) {
		return e.readZoneValues(ctx, routed.state, routed.zone, keys)
	})
	for index, count := range counts {
		if count.total != conditions[index].Version.Index {
			return nil, conditions[index].newFailure()
		}
		increments = append(increments, Mutation{
			Key: count.key, Kind: MutationSwap, Expected: encodeUseCount(count.stored), Value: encodeUseCount(count.stored + 1),
		})
		if count.total == 0 {
			increments = append(increments, Mutation{Key: getSiblingKey(count.key), Kind: mutationRecordUse, Value: names[index]})
		}
	}
	return increments, err
}
