package update

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/miekg/dns"
	"golang.org/x/sync/errgroup"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/dnswire"
	"github.com/stripedns/stripedns/internal/dns/mirror"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/transaction"
)

// Knot DNS rejects a zone that has a DNAME record at its apex and any other name. The apex has no count of its children, so
// a client's update is checked as follows. No write changes in a zone that has never had such a record.
//
// An update that adds the record scans the zone for other names. If it finds none, it publishes the zone's DNAME flag, which fences
// the updates that were routed earlier, and scans again. Under the flag, an update that creates a name requires an apex without
// the record, and overwrites the zone's creation token. The update that adds the record requires the token that it read before its scan.
//
// An import, a rebuild or a primary stores the record without the flag. Each process therefore reads a flagged apex once for each zone ID.
// That result stays valid because every update that adds the record needs the flag, including an unchecked one of `zone undo`.

// getDNAMEFlag returns the name whose entry in zone.Layout.FlaggedSplitRecords is the DNAME flag. A wildcard is never a split point.
func getDNAMEFlag(served *catalog.Zone) []byte { return zone.AppendWildcard(nil, served.Layout.Apex) }

// getCreationTokenKey returns the key of the use count of the apex, which has no other use because that stripe always exists.
func (p *plan) getCreationTokenKey() kv.Key {
	return listUseCountKeys(p.state, p.zone, p.layout, p.layout.Apex)[0]
}

// apexDNAMECache holds, by zone name, whether the apex had a DNAME record when this process first read it.
type apexDNAMECache = zoneCache[apexDNAMEEntry]

type apexDNAMEEntry struct {
	zoneID   kv.ZoneID
	hasDNAME bool
}

// mayConflictWithApexDNAME reports whether the front end must evaluate update, so that it can call checkApexDNAME. Under a
// flagged apex, the result can be a false negative unless loadApexDNAME has been called.
func (c *Coordinator) mayConflictWithApexDNAME(routed *plan, update *zone.Update) bool {
	if !update.KeepsTransferable {
		return false
	}
	if addsApexDNAME(update) {
		return true
	}
	return routed.layout.HasListedFlag(update.Zone) && addsBelowApex(update) && (routed.layout.HasListedFlag(getDNAMEFlag(routed.zone)) ||
		c.apexDNAMEs.getEntry(routed.zone.Name) == apexDNAMEEntry{zoneID: routed.zone.ID, hasDNAME: true})
}

// requireDNAMEFlag makes an update that checkApexDNAME does not see publish the DNAME flag before it adds the record.
func (p *plan) requireDNAMEFlag(update *zone.Update) {
	if update.KeepsTransferable || p.layout.Chain != nil || !addsApexDNAME(update) {
		return
	}
	if flag := getDNAMEFlag(p.zone); len(flag) <= dnswire.MaxNameLength {
		p.requirements.FlaggedSplitPoints = append(p.requirements.FlaggedSplitPoints, catalog.Name(flag))
	}
}

func addsApexDNAME(update *zone.Update) bool {
	return slices.ContainsFunc(update.Changes, func(change zone.Change) bool {
		return change.Kind == zone.AddRecord && change.IsDNAMEAt(update.Zone)
	})
}

func addsBelowApex(update *zone.Update) bool {
	return slices.ContainsFunc(update.Changes, func(change zone.Change) bool {
		return change.Kind == zone.AddRecord && len(change.Name) > len(update.Zone)
	})
}

// loadApexDNAME fills the cache for mayConflictWithApexDNAME.
func (e *execution) loadApexDNAME(ctx context.Context, routed *plan) error {
	update, served := e.request.Update, routed.zone
	if !update.KeepsTransferable || !routed.layout.HasListedFlag(update.Zone) ||
		!addsBelowApex(update) || e.apexDNAMEs.getEntry(served.Name).zoneID == served.ID {
		return nil
	}
	value, _, err := e.readApex(ctx, routed.state, served, mirror.Primary)
	if err != nil {
		return fmt.Errorf("read the apex of zone %s: %w", served.Name, err)
	}
	hasDNAME, err := zone.HasApexDNAME(value, update.Zone)
	if err == nil {
		e.apexDNAMEs.putEntry(served.Name, apexDNAMEEntry{zoneID: served.ID, hasDNAME: hasDNAME})
	}
	return err
}

// checkApexDNAME refuses changes that put a name below a DNAME record at the apex. It returns the mutations that keep the result valid.
func (e *execution) checkApexDNAME(ctx context.Context, routed *plan, changes []zone.ValueChange) (mutations []Mutation, err error) {
	apex, createsName := routed.layout.Apex, false
	for _, change := range changes {
		isCreated, err := change.CreatesNameBelow(apex)
		if err != nil {
			return nil, err
		}
		createsName = createsName || isCreated
	}
	var apexChange zone.ValueChange
	if index := slices.IndexFunc(changes, func(change zone.ValueChange) bool { return bytes.Equal(change.Name, apex) }); index >= 0 {
		apexChange = changes[index]
	} else if createsName {
		key := routed.state.MakeKey(routed.zone.ID, apex)
		results, err := e.readZoneValues(ctx, routed.state, routed.zone, []kv.Key{key})
		if err != nil {
			return nil, err
		}
		apexChange.Old, apexChange.New = results[0].Value, results[0].Value
		mutations = append(mutations, Mutation{Key: key, Kind: MutationCheck, Expected: apexChange.Old})
	}
	hadDNAME, oldErr := zone.HasApexDNAME(apexChange.Old, apex)
	hasDNAME, newErr := zone.HasApexDNAME(apexChange.New, apex)
	switch err := errors.Join(oldErr, newErr); {
	case err != nil:
		return nil, err
	case hasDNAME && createsName:
		return nil, newUntransferableError(apex)
	case routed.layout.Chain != nil:
		return nil, nil // The apex of a signed zone cannot gain or lose the record.
	case createsName:
		id := e.store.NewID()
		token := encodeUseCount(binary.BigEndian.Uint64(id[:]) | 1)
		return append(mutations, Mutation{Key: routed.getCreationTokenKey(), Kind: MutationPut, Value: token}), nil
	case hasDNAME && !hadDNAME:
		return e.requireOnlyApex(ctx, routed, changes)
	default:
		return nil, nil
	}
}

func newUntransferableError(stripe []byte) error {
	verdict := zone.Verdict{RCode: dns.RcodeRefused, Reason: zone.ReasonUntransferable}
	return &VerdictError{Verdict: verdict, Stripe: stripe, isLocal: true}
}

// requireOnlyApex refuses changes if they leave the zone a name below its apex. It returns the condition on the creation token,
// or ErrStaleCatalog after it has published the DNAME flag.
func (e *execution) requireOnlyApex(ctx context.Context, routed *plan, changes []zone.ValueChange) ([]Mutation, error) {
	isChanged := map[kv.Key]bool{}
	for _, change := range changes {
		if err := checkOnlyApex(change.New, routed.layout.Apex); err != nil {
			return nil, err
		}
		isChanged[routed.state.MakeKey(routed.zone.ID, change.Name)] = true
	}
	flag := getDNAMEFlag(routed.zone)
	requirements := catalog.WriteRequirements{FlaggedSplitPoints: []catalog.Name{catalog.Name(flag)}}
	switch {
	case len(flag) > dnswire.MaxNameLength:
		return nil, nil // No name fits below the apex.
	case e.scanner == nil:
		return nil, errors.New("a DNAME record at the apex needs Options.Scanner")
	}
	isFenced := e.catalog.IsWritable(routed.zone, &requirements)
	condition := Mutation{Key: routed.getCreationTokenKey(), Kind: MutationCheck}
	token, err := ReadStripe(ctx, e.store, condition.Key)
	// The scan of an attempt that has lost a race for the apex stays valid while the token is unchanged.
	if condition.Expected = token.Value; err == nil && (e.scannedToken.Key != condition.Key || !bytes.Equal(e.scannedToken.Expected, token.Value)) {
		err = e.scanForNames(ctx, routed, isChanged)
	}
	switch {
	case err != nil:
		return nil, err
	case routed.layout.FlagsAllSplitRecords && !routed.layout.HasListedFlag(flag):
		return nil, fmt.Errorf("%w: zone %s has no room for a further flag, so it needs `stripedns zone rebuild` before a DNAME record at its apex",
			ErrForbidden, routed.zone.Name)
	case isFenced:
		e.scannedToken = condition
		return []Mutation{condition}, nil
	}
	if err := e.catalog.PrepareWrite(ctx, routed.zone.ID, &requirements); err != nil && !errors.Is(err, catalog.ErrNotFound) {
		return nil, err
	}
	return nil, ErrStaleCatalog
}

// checkOnlyApex refuses the update if value is a stripe with a name below apex.
func checkOnlyApex(value, apex []byte) error {
	hasName, err := (&zone.ValueChange{New: value}).CreatesNameBelow(apex)
	if hasName {
		return newUntransferableError(apex)
	}
	return err
}

// scanForNames applies checkOnlyApex to the zone's keys other than those in isChanged, and stops at the first error.
func (e *execution) scanForNames(ctx context.Context, routed *plan, isChanged map[kv.Key]bool) error {
	id := e.store.NewID()
	pin := kv.PinID(binary.BigEndian.Uint64(id[:]) | 1)
	var writes []kv.Write
	narrowShards := kv.ListNarrowShards(routed.state.ShardCount)
	for index := range routed.state.ShardCount {
		if shard := kv.ShardID(index + 1); !routed.state.IsNarrowZone(routed.zone.ID) || slices.Contains(narrowShards[:], shard) {
			writes = append(writes, kv.Write{Kind: kv.WritePin, Shard: shard, Pin: pin})
		}
	}
	// The release goes to every server, and an unreachable one must not delay the update.
	defer e.StartBackgroundTask(func() { e.scanner.ReleasePin(ctx, pin) })
	scans, scanContext := errgroup.WithContext(ctx)
	scans.SetLimit(maxParallelScans)
	checkItems := func(items []kv.Item) (err error) {
		for _, item := range items {
			if isChanged[item.Key] {
				continue
			}
			current := kv.ReadResult{Value: item.Value}
			if transaction.IsIntent(item.Value) {
				if current, err = ReadStripe(scanContext, e.store, item.Key); err != nil {
					return err
				}
			}
			if err := checkOnlyApex(current.Value, routed.layout.Apex); err != nil {
				return err
			}
		}
		return nil
	}
	for index, result := range e.store.Write(ctx, writes...) {
		scans.Go(func() error {
			if err := cmp.Or(result.Err, scanContext.Err()); err != nil {
				return fmt.Errorf("pin shard %d: %w", writes[index].Shard, err)
			}
			return e.scanner.ScanPinned(scanContext, writes[index].Shard, pin, routed.zone.ID, checkItems)
		})
	}
	return scans.Wait()
}
