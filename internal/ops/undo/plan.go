// Package undo reverts the changes that a range of serials has made to a zone, and keeps the later ones.
//
// The unit of a decision is the RRset. One that a later serial has changed is kept, and so is everything at or below a delegation
// that a later serial has changed: a name that was registered again must not get the DS records or the glue of its former owner.
// The rest is reverted by ordinary updates, each on the condition that its RRsets and the delegations above them are as the
// plan has read them.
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

// Plan holds the reversal of a range of serials.
type Plan struct {
	// RRsets is sorted by name and type. It omits those that are already as they were.
	RRsets []*RRset

	zones  *zoneio.Cluster
	served *catalog.Zone
	byKey  map[rrsetKey]*RRset
	// later holds the RRsets that a serial after the range has changed.
	later map[rrsetKey]bool
	// nameServers holds the NS records that each name of the plan, and each of its ancestors, had when it was read.
	nameServers map[string][]zone.Record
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
	hasEnd := false
	newest, err := p.readDeltas(ctx, from, func(delta *changelog.Delta) {
		serial := delta.Added[0].GetSerial()
		if hasEnd = hasEnd || serial == to; hasEnd {
			p.addToRange(delta)
		} else {
			p.addLater(delta)
		}
	})
	if err == nil && !hasEnd {
		err = changelog.ErrNoHistory
	}
	if err != nil {
		return nil, err
	}
	maps.DeleteFunc(p.byKey, func(_ rrsetKey, rrset *RRset) bool { return len(rrset.Removals)+len(rrset.Additions) == 0 })
	p.RRsets = slices.SortedFunc(maps.Values(p.byKey), func(a, b *RRset) int {
		return zone.CompareRecords(&zone.Record{Name: a.Name, Type: a.Type}, &zone.Record{Name: b.Name, Type: b.Type})
	})
	for rrsets := range slices.Chunk(p.RRsets, namesPerRead) {
		if err := p.readCurrent(ctx, rrsets); err != nil {
			return nil, err
		}
	}
	// Whatever those reads have seen is in the history now.
	if _, err := p.readDeltas(ctx, newest, p.addLater); err != nil {
		return nil, err
	}
	p.RRsets = slices.DeleteFunc(p.RRsets, func(rrset *RRset) bool { return rrset.Type != dns.TypeSOA && rrset.isRevertedIn(rrset.current) })
	for _, rrset := range p.RRsets {
		rrset.KeptBecause = p.findConflict(rrset)
	}
	return p, nil
}

// readDeltas visits the deltas after serial, newest first, among them every update that was acknowledged before the call.
func (p *Plan) readDeltas(ctx context.Context, serial uint32, visit func(*changelog.Delta)) (newest uint32, err error) {
	log, isFirst := p.zones.GetLog(), true
	if err := log.WaitUntilSealed(ctx, p.served.ID, sealTimeout); err != nil {
		return 0, err
	}
	newest = serial
	err = log.VisitHistory(ctx, p.served, serial, func(delta *changelog.Delta) {
		if isFirst {
			newest, isFirst = delta.Added[0].GetSerial(), false
		}
		visit(delta)
	})
	return newest, err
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
		}
	}
}

func (p *Plan) addLater(delta *changelog.Delta) {
	for _, record := range slices.Concat(delta.Removed[1:], delta.Added[1:]) {
		if p.isRevertible(&record) {
			p.later[getKey(&record)] = true
		}
	}
}

// readCurrent sets the field current of rrsets, and the name servers of their names and ancestors.
func (p *Plan) readCurrent(ctx context.Context, rrsets []*RRset) error {
	records, err := p.readRecords(ctx, rrsets)
	for _, rrset := range rrsets {
		rrset.current = records[rrsetKey{string(rrset.Name), rrset.Type}]
		for _, name := range p.listAncestry(rrset.Name) {
			if nameServers := records[rrsetKey{string(name), dns.TypeNS}]; nameServers != nil {
				p.nameServers[string(name)] = nameServers
			}
		}
	}
	return err
}

// listAncestry returns name and then its ancestors, without the apex. Each of them can be a delegation.
func (p *Plan) listAncestry(name []byte) (names [][]byte) {
	for ; len(name) > len(p.served.Layout.Apex); name = zone.TrimLabel(name) {
		names = append(names, name)
	}
	return names
}

// readRecords returns the records of the stripes of rrsets and of their ancestors.
func (p *Plan) readRecords(ctx context.Context, rrsets []*RRset) (map[rrsetKey][]zone.Record, error) {
	var names [][]byte
	for _, rrset := range rrsets {
		names = append(append(names, rrset.Name), p.listAncestry(rrset.Name)...)
	}
	slices.SortFunc(names, bytes.Compare)
	names = slices.CompactFunc(names, bytes.Equal)
	routed, err := update.ReadRouted(ctx, p.zones.Store, p.zones.Catalog, p.served, names...)
	if err != nil {
		return nil, err
	}
	byKey := map[rrsetKey][]zone.Record{}
	for _, result := range routed.Results {
		records, err := zone.ListRecords(result.Value, p.served.Layout.Apex)
		if err != nil {
			return nil, err
		}
		for _, record := range records {
			byKey[getKey(&record)] = append(byKey[getKey(&record)], record)
		}
	}
	return byKey, nil
}

// findConflict returns why rrset must be kept, or "".
func (p *Plan) findConflict(rrset *RRset) (reason string) {
	if rrset.Type == dns.TypeSOA {
		return "the SOA record is never reverted: use `stripedns record set`"
	}
	for _, name := range p.listAncestry(rrset.Name) {
		if p.later[rrsetKey{string(name), dns.TypeNS}] {
			reason = "a later serial has changed the delegation " + zone.FormatName(name)
		}
	}
	if p.later[rrsetKey{string(rrset.Name), rrset.Type}] {
		reason = cmp.Or(reason, "a later serial has changed it")
	}
	return reason
}
