// Package undo reverts the changes that a range of serials has made to a zone, and keeps the later ones.
//
// The unit of a decision is the RRset. One that a later update has written, even with the same records, is kept. So is everything at or below a
// delegation that a later update has written: a name that was registered again must not get the DS records or the glue of its former owner.
// The rest is reverted by ordinary updates, each on the condition that the stripes of its RRsets and of the delegations above them
// have not been written since they were compared with the history.
package undo

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/changelog"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zoneio"
)

const (
	sealTimeout  = 10 * time.Second
	namesPerRead = 4096
)

type rrsetKey struct {
	name       string
	recordType uint16
}

func getKey(record *zone.Record) rrsetKey { return rrsetKey{string(record.Name), record.Type} }

// RRset is the reversal of the changes of one RRset.
type RRset struct {
	Name []byte
	Type uint16
	// Removals are the records that the range has added, and Additions those that it has removed.
	Removals, Additions []zone.Record
	// KeptBecause is empty unless the RRset stays as it is.
	KeptBecause string

	current []zone.Record
	// isIsolated says that the group which starts with this RRset needs an update of its own.
	isIsolated bool
	// mayBeApplied says that an update of the RRset had an unknown outcome.
	mayBeApplied bool
}

// cancel removes record from *opposite, or else adds it to *list.
func cancel(list, opposite *[]zone.Record, record *zone.Record) {
	if index := findRecord(*opposite, record); index >= 0 {
		*opposite = slices.Delete(*opposite, index, index+1)
	} else {
		*list = append(*list, zone.Record{Name: bytes.Clone(record.Name), Data: bytes.Clone(record.Data), TTL: record.TTL, Type: record.Type})
	}
}

func findRecord(records []zone.Record, record *zone.Record) int {
	return slices.IndexFunc(records, func(other zone.Record) bool { return other.TTL == record.TTL && bytes.Equal(other.Data, record.Data) })
}

// isRevertedIn reports whether records has every addition and no removal.
func (r *RRset) isRevertedIn(records []zone.Record) bool {
	return !slices.ContainsFunc(r.Removals, func(record zone.Record) bool { return findRecord(records, &record) >= 0 }) &&
		!slices.ContainsFunc(r.Additions, func(record zone.Record) bool { return findRecord(records, &record) < 0 })
}

func (r *RRset) isReverted() bool { return r.Type != dns.TypeSOA && r.isRevertedIn(r.current) }

// Plan holds the reversal of a range of serials.
type Plan struct {
	// RRsets is sorted by name and type. It omits those that are already as they were.
	RRsets []*RRset

	zones  *zoneio.Cluster
	served *catalog.Zone
	byKey  map[rrsetKey]*RRset
	// later says, for each RRset of byKey and each delegation that can be at or above it, whether an update after the range has written it.
	// It also has the type ANY for their names.
	later map[rrsetKey]bool
	// nameServers holds the NS records that each name of the plan, and each of its ancestors, had when it was read.
	nameServers map[string][]zone.Record
	// stripes has the last read of the stripe of each of those names.
	stripes map[string]stripeRead
	// nextWrites precedes the writes that later may lack.
	nextWrites changelog.Position
}

type stripeRead struct {
	name      string
	condition update.Condition
}

// MakePlan plans to revert the changes after serial from, up to and including serial to. It changes nothing.
func MakePlan(ctx context.Context, zones *zoneio.Cluster, served *catalog.Zone, from, to uint32) (*Plan, error) {
	switch {
	case served.IsSecondary():
		return nil, fmt.Errorf("zone %s is a secondary, so only its primary can change it", served.Name)
	case !zone.IsSerialNewer(to, from):
		return nil, fmt.Errorf("the range ends at serial %d, expected a serial after %d", to, from)
	}
	p := &Plan{zones: zones, served: served, byKey: map[rrsetKey]*RRset{}, later: map[rrsetKey]bool{}, nameServers: map[string][]zone.Record{}}
	p.stripes = map[string]stripeRead{}
	if err := p.readRange(ctx, from, to); err != nil {
		return nil, err
	}
	for key, rrset := range p.byKey {
		p.later[key], p.later[rrsetKey{key.name, dns.TypeANY}] = false, false
		for _, name := range p.listAncestry(rrset.Name) {
			p.later[rrsetKey{string(name), dns.TypeNS}], p.later[rrsetKey{string(name), dns.TypeANY}] = false, false
		}
	}
	p.RRsets = slices.SortedFunc(maps.Values(p.byKey), func(a, b *RRset) int {
		return zone.CompareRecords(&zone.Record{Name: a.Name, Type: a.Type}, &zone.Record{Name: b.Name, Type: b.Type})
	})
	for batch := range slices.Chunk(p.RRsets, namesPerRead) {
		if _, err := p.refreshRRsets(ctx, batch); err != nil {
			return nil, err
		}
	}
	p.RRsets = slices.DeleteFunc(p.RRsets, (*RRset).isReverted)
	return p, nil
}

// refreshRRsets reads rrsets, and sets KeptBecause of those with a conflict. It returns those that are still to be reverted.
func (p *Plan) refreshRRsets(ctx context.Context, rrsets []*RRset) (remaining []*RRset, _ error) {
	if err := p.readCurrent(ctx, rrsets); err != nil {
		return nil, err
	}
	for _, rrset := range rrsets {
		if rrset.mayBeApplied && rrset.isReverted() {
			continue
		}
		if rrset.KeptBecause = p.findConflict(rrset); rrset.KeptBecause == "" {
			remaining = append(remaining, rrset)
		}
	}
	return remaining, nil
}

// readRange fills p.byKey, and sets p.nextWrites to the end of the range.
func (p *Plan) readRange(ctx context.Context, from, to uint32) error {
	log := p.zones.GetLog()
	if err := log.WaitUntilSealed(ctx, p.served.ID, sealTimeout); err != nil {
		return err
	}
	history, err := log.OpenHistory(ctx, p.served, &from, &to)
	if err != nil {
		return err
	}
	if err := log.CheckUnique(ctx, p.served, from, history.GetStart()); err != nil {
		return err
	}
	p.nextWrites = history.GetEnd()
	return history.Visit(ctx, func(delta *changelog.Delta) error {
		p.addToRange(delta)
		return nil
	})
}

// isRevertible excludes the records that the cluster maintains.
func (p *Plan) isRevertible(record *zone.Record) bool {
	apex := p.served.Layout.Apex
	return !record.IsZoneDigest(apex) && (p.served.Layout.Chain == nil || !dnssec.IsManagedType(record.Type, len(record.Name) == len(apex)))
}

func (p *Plan) addToRange(delta *changelog.Delta) {
	for side, records := range [][]zone.Record{delta.Removed, delta.Added} {
		for _, record := range records {
			if record.Type == dns.TypeSOA {
				record.Data = zone.CopyWithSerial(record.Data, 0)
			} else if !p.isRevertible(&record) {
				continue
			}
			key := getKey(&record)
			rrset := p.byKey[key]
			if rrset == nil {
				rrset = &RRset{Name: []byte(key.name), Type: record.Type}
				p.byKey[key] = rrset
			}
			if side == 0 {
				cancel(&rrset.Additions, &rrset.Removals, &record)
			} else {
				cancel(&rrset.Removals, &rrset.Additions, &record)
			}
			if len(rrset.Removals)+len(rrset.Additions) == 0 {
				delete(p.byKey, key)
			}
		}
	}
}

func (p *Plan) addLater(written []zone.Record) error {
	for _, record := range written {
		if _, isListed := p.later[getKey(&record)]; isListed && p.isRevertible(&record) {
			p.later[getKey(&record)] = true
		}
	}
	return nil
}

// readCurrent sets the field current of rrsets, and the name servers and stripes of their names and ancestors. It then reads the latest writes.
func (p *Plan) readCurrent(ctx context.Context, rrsets []*RRset) error {
	records, routed, err := p.readRecords(ctx, rrsets)
	if err != nil {
		return err
	}
	journalEnds, err := p.zones.GetLog().VisitLatestWrites(ctx, p.served, &p.nextWrites, p.addLater)
	if err != nil {
		return err
	}
	state := p.zones.Catalog.GetState()
	for _, rrset := range rrsets {
		rrset.current = records[rrsetKey{string(rrset.Name), rrset.Type}]
		for _, name := range append(p.listAncestry(rrset.Name), rrset.Name) {
			condition := update.MakeUnwrittenCondition(state, p.served, routed, name, journalEnds)
			p.stripes[string(name)] = stripeRead{string(routed.Layout.Route(name).Stripe), condition}
			p.nameServers[string(name)] = records[rrsetKey{string(name), dns.TypeNS}]
		}
	}
	return nil
}

// listAncestry returns name and then its ancestors, without the apex. Each of them can be a delegation.
func (p *Plan) listAncestry(name []byte) (names [][]byte) {
	for ; len(name) > len(p.served.Layout.Apex); name = zone.TrimLabel(name) {
		names = append(names, name)
	}
	return names
}

// readRecords returns the records of the stripes of rrsets and of their ancestors.
func (p *Plan) readRecords(ctx context.Context, rrsets []*RRset) (map[rrsetKey][]zone.Record, *update.RoutedStripes, error) {
	var names [][]byte
	for _, rrset := range rrsets {
		names = append(append(names, rrset.Name), p.listAncestry(rrset.Name)...)
	}
	slices.SortFunc(names, bytes.Compare)
	names = slices.CompactFunc(names, bytes.Equal)
	routed, err := update.ReadRouted(ctx, p.zones.Store, p.zones.Catalog, p.served, names...)
	if err != nil {
		return nil, nil, err
	}
	byKey := map[rrsetKey][]zone.Record{}
	for _, result := range routed.Results {
		records, err := zone.ListRecords(result.Value, p.served.Layout.Apex)
		if err != nil {
			return nil, nil, err
		}
		for _, record := range records {
			byKey[getKey(&record)] = append(byKey[getKey(&record)], record)
		}
	}
	return byKey, routed, nil
}

func (p *Plan) isWrittenLater(name []byte, recordType uint16) bool {
	return p.later[rrsetKey{string(name), recordType}] || p.later[rrsetKey{string(name), dns.TypeANY}]
}

// findConflict returns why rrset must be kept, or "".
func (p *Plan) findConflict(rrset *RRset) (reason string) {
	if rrset.Type == dns.TypeSOA {
		return "the SOA record is never reverted: use `stripedns record set`"
	}
	for _, name := range p.listAncestry(rrset.Name) {
		if p.isWrittenLater(name, dns.TypeNS) {
			reason = "a later update has written the delegation " + zone.FormatName(name)
		}
	}
	if p.isWrittenLater(rrset.Name, rrset.Type) {
		reason = cmp.Or(reason, "a later update has written it")
	}
	return reason
}
