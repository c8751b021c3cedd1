package reconcile

import (
	"fmt"
	"slices"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zone"
)

// unchanged is the Outcome of a group to which another update has given the records of the input.
const unchanged Outcome = ""

// group holds the names that one update changes.
type group struct {
	names []nameDifference
	// Change and request follow from the last read.
	Change
	request update.Request
	// mayBeApplied says that an update of the group has succeeded, or has had an unknown outcome.
	mayBeApplied bool
	// writes holds those at and below the root that have followed Plan.Since.
	writes writeFlags
	// failure is that of its last update.
	failure error
	// updateDuration is the time that its last update has taken.
	updateDuration time.Duration
}

// getRoot returns the name of the group's stripe. It need not be among the names that differ.
func (g *group) getRoot() []byte {
	first := &g.names[0]
	return first.name[len(first.name)-first.rootSize:]
}

// isWritten also covers the names of the group that do not differ, such as the delegation of new glue. The names below a split point
// are other groups, which the run itself may have written.
func (g *group) isWritten(p *Plan, routed *update.RoutedStripes) bool {
	servedRoute, inputRoute := routed.Layout.Route(g.getRoot()), p.inputLayout.Route(g.getRoot())
	return g.writes&writtenAt != 0 || g.writes&writtenBelow != 0 && !servedRoute.IsSplitPoint() && !inputRoute.IsSplitPoint()
}

// evaluate sets g.Change and g.request from a read of the names, and the following one of the journals.
func (g *group) evaluate(p *Plan, state *catalog.State, routed *update.RoutedStripes, journalEnds []uint64) error {
	apex, next := p.served.Layout.Apex, Change{Outcome: Planned}
	g.request = update.Request{Update: &zone.Update{Zone: apex, IsStrict: true, KeepsTransferable: true}}
	isRead, stored := map[string]bool{}, map[string][]zone.Record{}
	for index := range g.names {
		name := &g.names[index]
		if stripe := string(routed.Layout.Route(name.name).Stripe); !isRead[stripe] {
			records, err := zone.ListRecords(routed.GetResult(name.name).Value, apex)
			if err != nil {
				return err
			}
			for _, record := range records {
				if !p.hasher.isMaintained(&record) {
					stored[string(record.Name)] = append(stored[string(record.Name)], record)
				}
			}
			isRead[stripe], g.request.Conditions = true, append(g.request.Conditions, update.MakeUnwrittenCondition(state, p.served, routed, name.name, journalEnds))
		}
		current := stored[string(name.name)]
		present := p.hasher.digestRecords(current)
		if present == name.input {
			continue
		}
		if name.isChanged || present != name.served || g.isWritten(p, routed) {
			next.Outcome, next.Reason = Kept, fmt.Sprintf("an update has written it after serial %d", p.Since)
		}
		g.addDifference(&p.hasher, &next, current, name.listRecords())
	}
	switch {
	case len(next.Removed)+len(next.Added) > 0:
		for _, records := range [][]zone.Record{next.Removed, next.Added} {
			slices.SortFunc(records, func(a, b zone.Record) int { return zone.CompareRecords(&a, &b) })
		}
		g.Change = next
	case g.mayBeApplied:
		g.Outcome = Applied
	default:
		g.Outcome = unchanged
	}
	return nil
}

// addDifference replaces each RRset of one name that differs. The deletions come first, so that a CNAME record can replace other types.
func (g *group) addDifference(h *hasher, change *Change, current, expected []zone.Record) {
	// The serial of the input is ignored. The update raises the served one.
	if served, next := zone.FindSOA(current), zone.FindSOA(expected); served != nil && next != nil {
		next.Data = zone.CopyWithSerial(next.Data, served.GetSerial())
	}
	removed, added := listMissing(h, current, expected), listMissing(h, expected, current)
	change.Removed, change.Added = append(change.Removed, removed...), append(change.Added, added...)
	isReplaced, changes := map[uint16]bool{}, &g.request.Update.Changes
	for _, record := range slices.Concat(removed, added) {
		if !isReplaced[record.Type] && record.Type != dns.TypeSOA {
			*changes = append(*changes, zone.Change{Kind: zone.DeleteRRset, Record: zone.Record{Name: record.Name, Type: record.Type}})
		}
		isReplaced[record.Type] = true
	}
	for _, record := range expected {
		if isReplaced[record.Type] {
			*changes = append(*changes, zone.Change{Kind: zone.AddRecord, Record: record})
		}
	}
}

// listMissing returns those of records that others lacks.
func listMissing(h *hasher, records, others []zone.Record) []zone.Record {
	isListed := make(map[uint64]bool, len(others))
	for index := range others {
		isListed[h.hashRecord(&others[index])] = true
	}
	return slices.DeleteFunc(slices.Clone(records), func(record zone.Record) bool { return isListed[h.hashRecord(&record)] })
}
