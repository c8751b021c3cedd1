package workload

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/testing/sim/event"
	"github.com/stripedns/stripedns/internal/testing/sim/history"
	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

// The names of Answers, relative to the parent zone. "co" has so many children, and the delegation "provider" such large ones, that they are split.
var (
	hostNames       = []string{"ns.host", "ns1.provider", "ns2.provider", "ns.co"}
	aliasNames      = []string{"www", "mail", "www.co", "*", "*.co"}
	delegationNames = []string{"child", "child.co"}
	queriedNames    = []string{"www", "mail", "www.co", "absent", "absent.co", "child", "x.child.co", "x.provider", "ns.host"}
)

// Answers checks that each response, with its CNAME chain, wildcard, sibling glue and proofs, equals the zone at one instant.
// Its updates form one sequence: each is conditional, and is repeated until its outcome is known.
type Answers struct {
	*Zones
	// denial is empty for an unsigned zone.
	denial dnssec.Denial
	// contents lists the zone after each update that has been sent. pendingChanges is the last one while its outcome is unknown.
	contents       []*zoneContent
	pendingChanges []string
}

// NewAnswers returns a workload for a world that evaluates with update.Evaluate. denial is empty for an unsigned zone.
func NewAnswers(w *world.World, denial dnssec.Denial) *Answers {
	return &Answers{Zones: NewZones(w), denial: denial}
}

// Prepare implements Workload.
func (a *Answers) Prepare(f *world.FrontEnd) bool {
	if len(a.contents) == 0 {
		if !a.ImportText(f, a.denial, "step 60 TXT 0\n") {
			return false
		}
		a.contents = []*zoneContent{{records: map[string][]string{"step": {"TXT 0"}}}}
		added := map[string][]string{"provider": {"NS ns1.provider", "NS ns.host"}}
		for index := range 20 {
			label := fmt.Sprint(strings.Repeat("p", 40), index)
			added[label+".co"], added[label+".provider"] = []string{"A 192.0.2.1"}, []string{"TXT " + strings.Repeat("t", 120)}
		}
		for _, name := range slices.Concat(hostNames, aliasNames[:3], delegationNames) {
			added[name] = a.drawRecords(name)
		}
		a.beginUpdate(added)
	}
	return a.sendPendingUpdate(f)
}

// drawRecords returns the types and data of new records for name.
func (a *Answers) drawRecords(name string) []string {
	w, id := a.world, a.newValueID()
	switch {
	case slices.Contains(delegationNames, name):
		records := []string{"NS " + event.Choose(w.Random, hostNames[:2]...), "NS " + event.Choose(w.Random, hostNames[2:]...)}
		records = append(records, fmt.Sprintf("NS ns%d.invalid.", id), fmt.Sprintf("DS %d 13 2 %064x", id, id))
		return records[:3+w.Random.IntN(2)]
	case slices.Contains(aliasNames, name) && w.DrawChance(0.6):
		return []string{"CNAME " + event.Choose(w.Random, "www", "mail", "www.co", "ns.host", "absent.co", "x.child")}
	default:
		return []string{fmt.Sprintf("A 10.0.%d.%d", id/256, id%256)}
	}
}

// beginUpdate makes the update that gives each name its new records. A replacement of one address depends on the old
// address, which is unique, and so takes a single write. Any other update counts itself in the record "step".
func (a *Answers) beginUpdate(changed map[string][]string) {
	records, guard := maps.Clone(a.contents[len(a.contents)-1].records), "step"
	for name := range changed {
		if len(changed) == 1 && len(records[name]) == 1 && strings.HasPrefix(records[name][0], "A ") {
			guard = name
		}
	}
	if guard == "step" {
		changed[guard] = []string{fmt.Sprint("TXT ", len(a.contents))}
	}
	a.pendingChanges = []string{"yxrrset " + guard + " " + records[guard][0]}
	for _, name := range slices.Sorted(maps.Keys(changed)) {
		records[name], a.pendingChanges = changed[name], append(a.pendingChanges, "delete "+name)
		for _, record := range changed[name] {
			a.pendingChanges = append(a.pendingChanges, "add "+name+" 60 "+record)
		}
	}
	a.contents = append(a.contents, &zoneContent{records: records})
	a.world.Tracef("update %d: %q", len(a.contents)-1, a.pendingChanges)
}

// sendPendingUpdate reports whether the last update is known to be applied.
func (a *Answers) sendPendingUpdate(f *world.FrontEnd) bool {
	updateCount, changes := len(a.contents), a.pendingChanges
	rcode := a.SendMessage(f, kv.IdempotencyKey{}, changes...)
	isApplied := rcode == dns.RcodeSuccess || rcode == dns.RcodeNXRrset
	if isApplied && updateCount == len(a.contents) {
		a.pendingChanges = nil
	} else if !isApplied && rcode != dns.RcodeServerFailure {
		a.world.Fail(fmt.Errorf("%w: update %q has RCODE %d", ErrWrongAnswer, changes, rcode))
	}
	return isApplied
}

func (a *Answers) runUpdate(f *world.FrontEnd) bool {
	if w := a.world; a.pendingChanges == nil {
		changed := map[string][]string{}
		for range 1 + w.Random.IntN(3) {
			name := event.Choose(w.Random, slices.Concat(hostNames, aliasNames, delegationNames)...)
			changed[name] = event.Choose(w.Random, nil, a.drawRecords(name), a.drawRecords(name))
		}
		a.beginUpdate(changed)
	}
	return a.sendPendingUpdate(f)
}

// checkLookup reports whether the lookup succeeded. It fails the world unless the response equals that of the zone at some instant.
func (a *Answers) checkLookup(f *world.FrontEnd, name string) bool {
	first := len(a.contents) - 1
	if a.pendingChanges != nil {
		first--
	}
	response, err := a.getGateway(f).runLookup(name+"."+apexes[history.ParentZone], dns.TypeA, a.denial != "")
	if err != nil {
		return false
	}
	a.world.Counts["answers compared with the zone"]++
	if err := checkResponse(response, a.contents[first:]); err != nil {
		text := strings.Join(strings.Fields(response.String()), " ")
		a.world.Fail(fmt.Errorf("%w: %w, for the updates %d to %d: %s", ErrWrongAnswer, err, first, len(a.contents)-1, text))
	}
	return true
}

// CreateNames adds nameCount names, and checks a negative answer after each. It reports whether every operation succeeded.
func (a *Answers) CreateNames(f *world.FrontEnd, nameCount int) bool {
	for index := range nameCount {
		a.beginUpdate(map[string][]string{fmt.Sprint("new", index): {"A 192.0.2.1"}})
		if !a.sendPendingUpdate(f) || !a.checkLookup(f, "absent") {
			return false
		}
	}
	return true
}

// RunOperation implements Workload.
func (a *Answers) RunOperation(f *world.FrontEnd, isWrite bool) {
	switch g := a.getGateway(f); {
	case !isWrite || a.pendingChanges != nil && a.world.DrawChance(0.7):
		for range 4 {
			a.checkLookup(f, event.Choose(a.world.Random, queriedNames...))
		}
	case g.catalog.GetState().GetFormat() < a.world.GetFormat():
		_ = g.catalog.RaiseFormat(context.Background(), a.world.GetFormat()) // A later operation tries again.
	case a.world.DrawChance(0.1):
		a.RepairMirrors(f)
	default:
		a.runUpdate(f)
	}
}

// Probe implements Workload.
func (a *Answers) Probe(f *world.FrontEnd) bool {
	return a.runUpdate(f) && !slices.ContainsFunc(queriedNames, func(name string) bool { return !a.checkLookup(f, name) })
}

// Check implements Workload. Each response was checked when it arrived.
func (a *Answers) Check() error { return a.world.Err() }
