package workload

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/access"
	"github.com/stripedns/stripedns/internal/dns/changelog"
	"github.com/stripedns/stripedns/internal/dns/dnswire"
	"github.com/stripedns/stripedns/internal/dns/query"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/testing/sim/event"
	"github.com/stripedns/stripedns/internal/testing/sim/history"
	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

const (
	// maxOpenWrites bounds the writes without a known outcome, in which the check is exponential.
	maxOpenWrites = 9
	// maxClockSkew exceeds the age at which a transaction counts as abandoned.
	maxClockSkew = 3 * time.Second
	keyName      = "simulator."
	// startTime is the Unix time at which a run starts.
	startTime = 1_800_000_000
)

// ErrWrongAnswer means that a response is invalid, whatever the order of the operations.
var ErrWrongAnswer = errors.New("wrong answer")

// Zones drives the catalog, the update coordinator and the lookup core on two nested zones.
type Zones struct {
	// IsColocated applies to ImportText with NSEC3.
	IsColocated bool

	world   *world.World
	genesis *catalog.State
	// states lists, oldest first, the states that have been the newest in any cache.
	states     []*catalog.State
	gateways   map[*event.Process]*gateway
	valueCount history.ValueID
	operations []*history.ZoneOperation
	// versions holds the highest version that a client has seen of each name.
	versions map[string]dnswire.Version
	// catalogChangeRate is the share of the writes that go to the catalog.
	catalogChangeRate float64
	// changelogRate is the share of the reads that run a sequencer or a transfer.
	changelogRate float64
	transfers
}

// gateway is the DNS layers of one process of a front end.
type gateway struct {
	*Zones
	store       *world.FrontEnd
	catalog     *catalog.Catalog
	coordinator *update.Coordinator
	getTime     func() time.Time
	// driver is created by the first lookup.
	driver     *query.Driver[*pendingLookup]
	sequencers []*changelog.Sequencer
}

// MakeGenesis returns the first catalog of w. It has one TSIG key, which may change every zone.
func MakeGenesis(w *world.World) *catalog.State {
	genesis := catalog.Genesis{
		FailureDomains: [...]string{"a", "b", "c", "d", "e"},
		Credentials:    []access.Credential{access.NewTSIGKey(keyName, access.Scope{})},
	}
	clear(genesis.Credentials[0].Secret)
	for _, server := range w.Servers {
		genesis.Servers = append(
			genesis.Servers,
			catalog.Server{ID: server.ID, Domain: server.Slot, Peer: fmt.Sprintf("192.0.2.%d:5302", server.ID)},
		)
	}
	state := require(catalog.NewGenesis(genesis))
	state.ShardCount, state.Groups, state.HashSecret = w.GetShardCount(), w.Config.Groups, kv.HashSecret(w.FrontEnds[0].NewID())
	state.Format = w.GetFormat()
	return state
}

// NewZones returns a workload for a world that evaluates with update.Evaluate.
func NewZones(w *world.World) *Zones {
	state := MakeGenesis(w)
	return &Zones{
		world:             w,
		genesis:           state,
		states:            []*catalog.State{state},
		gateways:          map[*event.Process]*gateway{},
		versions:          map[string]dnswire.Version{},
		catalogChangeRate: event.Choose(w.Random, 0.05, 0.2, 0.5),
		changelogRate:     event.Choose(w.Random, 0, 0.5),
		transfers:         transfers{contents: map[zoneSerial]map[string]bool{}, addedAt: map[history.ValueID]zoneSerial{}},
	}
}

// getGateway returns the gateway of the front end's process, which starts with the genesis catalog.
func (z *Zones) getGateway(f *world.FrontEnd) *gateway {
	if z.gateways[f.GetProcess()] == nil {
		z.gateways[f.GetProcess()] = z.newGateway(f, z.genesis)
	}
	return z.gateways[f.GetProcess()]
}

// drawGateway sometimes returns a gateway that has missed the last catalog changes.
func (z *Zones) drawGateway(f *world.FrontEnd) *gateway {
	if z.world.DrawChance(0.7) {
		return z.getGateway(f)
	}
	return z.newGateway(f, z.states[max(len(z.states)-1-z.world.Random.IntN(6), 0)])
}

// newGateway returns a gateway with its own clock, whose cache holds state.
func (z *Zones) newGateway(f *world.FrontEnd, state *catalog.State) *gateway {
	w, cache := z.world, catalog.NewCache(state)
	cache.Subscribe(func(installed *catalog.State) {
		if installed.Version > z.states[len(z.states)-1].Version {
			z.states = append(z.states, installed)
			w.PurgeZones(installed.Version, installed.IsZoneDead)
		}
	})
	origin := time.Unix(startTime, 0).Add(event.Choose(w.Random, 0, w.DrawDuration(maxClockSkew)))
	getWallTime := w.NewWallClock()
	g := &gateway{Zones: z, store: f, getTime: func() time.Time { return origin.Add(getWallTime()) }}
	g.catalog = catalog.NewCatalog(f, cache, catalog.Options{Now: g.getTime, DisableSharing: true})
	g.coordinator = update.NewCoordinator(f, g.catalog, update.Options{Now: g.getTime, Signer: digestSigner{g.getTime}})
	return g
}

func (z *Zones) newValueID() history.ValueID {
	z.valueCount++
	return z.valueCount
}

// begin records the call of operation. Unless it is completed or discarded, its outcome is unknown.
func (g *gateway) begin(operation *history.ZoneOperation) *history.ZoneOperation {
	operation.Call = g.world.NextSequence()
	g.operations = append(g.operations, operation)
	g.world.Tracef("node %d: call %+v", g.store.Node, operation)
	return operation
}

func (g *gateway) complete(operation *history.ZoneOperation) {
	operation.Return = g.world.NextSequence()
	g.world.Counts["completed "+string(operation.Kind)]++
	g.world.Tracef("node %d: return %+v", g.store.Node, operation)
}

// fail discards operation, so that any effect of it is a violation, unless err leaves its outcome open.
func (g *gateway) fail(operation *history.ZoneOperation, err error) {
	g.world.Tracef("node %d: failure of %+v: %v", g.store.Node, operation, err)
	if !errors.Is(err, kv.ErrUnknownOutcome) {
		g.operations = slices.DeleteFunc(g.operations, func(other *history.ZoneOperation) bool { return other == operation })
	}
}

func (z *Zones) countOpenWrites() (count int) {
	for _, operation := range z.operations {
		if operation.IsMutation() && !operation.IsComplete() {
			count++
		}
	}
	return count
}

func isOlder(a, b dnswire.Version) bool {
	return a.Catalog < b.Catalog || (a.Catalog == b.Catalog && a.Index < b.Index)
}

func (z *Zones) raiseVersion(name string, version dnswire.Version) {
	if isOlder(z.versions[name], version) {
		z.versions[name] = version
	}
}

func (g *gateway) resolve(name string) (*dns.Msg, dnswire.Version, error) {
	response, err := g.runLookup(name, dns.TypeA, false)
	if err != nil {
		return nil, dnswire.Version{}, err
	}
	if len(response.Answer) > 1 || len(response.Answer) == 1 && response.Rcode != dns.RcodeSuccess {
		g.world.Fail(fmt.Errorf("%w: %s: %v", ErrWrongAnswer, name, response))
	}
	return &response.Msg, response.Version, nil
}

// lookup returns nil if the lookup fails.
func (g *gateway) lookup(zoneIndex, position int) *history.ZoneOperation {
	name := getOwner(zoneIndex, position)
	operation, earlier := g.begin(&history.ZoneOperation{Kind: history.Lookup, Zone: zoneIndex, Position: position}), g.versions[name]
	response, version, err := g.resolve(name)
	if err != nil {
		g.fail(operation, err)
		return nil
	}
	if version.Index != 0 && isOlder(version, earlier) {
		g.world.Fail(fmt.Errorf("%w: %s has version %+v after version %+v", ErrWrongAnswer, name, version, earlier))
	}
	g.raiseVersion(name, version)
	operation.IsRefused = response.Rcode == dns.RcodeRefused
	operation.IsNoData = response.Rcode == dns.RcodeSuccess && len(response.Answer) == 0
	for _, record := range slices.Concat(response.Answer, response.Ns) {
		switch record := record.(type) {
		case *dns.A:
			operation.Observed = history.ValueID(binary.BigEndian.Uint32(record.A.To4()))
		case *dns.SOA:
			soa := g.begin(
				&history.ZoneOperation{
					Kind:     history.LookupSOA,
					Zone:     slices.Index(apexes[:], record.Hdr.Name),
					Observed: history.ValueID(record.Refresh),
				},
			)
			soa.Call = operation.Call
			g.complete(soa)
		}
	}
	g.complete(operation)
	return operation
}

func (g *gateway) drawLookupPosition(zoneIndex int) int {
	if zoneIndex == history.ChildZone && g.world.DrawChance(0.4) {
		return history.Ancestor
	}
	return g.world.Random.IntN(history.NameCount)
}

// drawUpdate changes 1 to 3 positions, often on the condition of what a lookup has just returned.
func (g *gateway) drawUpdate(zoneIndex int) *history.ZoneOperation {
	w, operation := g.world, &history.ZoneOperation{Kind: history.Update, Zone: zoneIndex, Position: -1}
	if w.DrawChance(0.5) {
		if before := g.lookup(zoneIndex, w.Random.IntN(history.NameCount)); before != nil {
			operation.Position, operation.Observed = before.Position, before.Observed
		}
	}
	for range 1 + w.Random.IntN(3) {
		position := w.Random.IntN(event.Choose(w.Random, history.NameCount, history.PositionCount))
		operation.Changed[position], operation.Content[position] = true, g.newValueID()
		if position != history.SOA && w.DrawChance(0.3) {
			operation.Content[position] = 0
		}
	}
	if zoneIndex == history.ChildZone && w.DrawChance(0.4) {
		// Most of these empty a split point, which later updates refill.
		for position := range history.NameCount {
			operation.Changed[position], operation.Content[position] = w.DrawChance(0.7), 0
		}
	}
	return operation
}

// update reports whether the outcome of operation is known.
func (g *gateway) update(operation *history.ZoneOperation) bool {
	w, ctx := g.world, context.Background()
	request := update.Request{
		Update:              makeUpdate(g.begin(operation)),
		Credential:          g.genesis.FindCredential(access.TSIGKey, keyName),
		NeedsStableVersions: w.DrawChance(0.2),
		FollowsFailedCopy:   len(w.Cells) > 0 && w.DrawChance(0.2),
	}
	result, cleanup := g.coordinator.Execute(ctx, request)
	if cleanup != nil && w.DrawChance(0.8) {
		g.store.GetProcess().Go(func() { _ = cleanup(ctx) }) // Other writers finish what a failed cleanup leaves.
	}
	switch result.RCode {
	case dns.RcodeServerFailure:
		g.fail(operation, result.Err)
		return false
	case dns.RcodeNotAuth:
		operation.IsRefused = true
	case dns.RcodeNXRrset, dns.RcodeYXRrset:
		operation.IsRejected = true
	case dns.RcodeSuccess:
		if result.Version.Index != uint64(zone.GetWriteIndex(result.Version.Index)) {
			w.Counts["updates below a split record"]++
		}
		if len(result.Versions) > 1 {
			w.Counts["committed transactions"]++
		}
		for _, stripe := range result.Versions {
			g.raiseVersion(zone.FormatName(stripe.Stripe), stripe.Version)
		}
	default:
		w.Fail(fmt.Errorf("%w: update %+v: RCODE %d: %s", ErrWrongAnswer, *operation, result.RCode, result.Reason))
	}
	g.complete(operation)
	return true
}

// Prepare implements Workload.
func (z *Zones) Prepare(f *world.FrontEnd) bool {
	return z.getGateway(f).importZone(history.ParentZone)
}

// RunOperation implements Workload.
func (z *Zones) RunOperation(f *world.FrontEnd, isWrite bool) {
	w, g := z.world, z.drawGateway(f)
	switch zoneIndex := event.Choose(w.Random, history.ParentZone, history.ChildZone); {
	case !isWrite && w.DrawChance(z.changelogRate):
		g.runChangelogOperation(zoneIndex)
	case !isWrite || z.countOpenWrites() >= maxOpenWrites:
		g.lookup(zoneIndex, g.drawLookupPosition(zoneIndex))
	case g.catalog.GetState().GetFormat() < w.GetFormat() && w.DrawChance(0.3):
		_ = g.catalog.RaiseFormat(context.Background(), w.GetFormat()) // A later operation tries again.
	case w.DrawChance(0.1):
		for _, server := range w.Servers {
			f.GetProcess().Go(func() { g.sweepServer(server) })
		}
	case w.DrawChance(z.catalogChangeRate):
		g.runCatalogOperation(w.Random.IntN(history.ZoneCount))
	case w.DrawChance(0.15):
		g.repeatPrerequisite(zoneIndex)
	default:
		g.update(g.drawUpdate(zoneIndex))
	}
}

// repeatPrerequisite changes one name several times on the same condition, whose lock the coordinator caches.
func (g *gateway) repeatPrerequisite(zoneIndex int) {
	position := g.world.Random.IntN(history.NameCount)
	before := g.lookup(zoneIndex, (position+1)%history.NameCount)
	for count, isKnown := 0, before != nil; isKnown && count < 4; count++ {
		operation := &history.ZoneOperation{Kind: history.Update, Zone: zoneIndex, Position: before.Position, Observed: before.Observed}
		operation.Changed[position], operation.Content[position] = true, g.newValueID()
		isKnown = g.update(operation)
	}
}

// Probe implements Workload. A simulated server has no periodic sweep, so a failure starts one on each.
func (z *Zones) Probe(f *world.FrontEnd) bool {
	g := z.getGateway(f)
	if z.probeGateway(g) {
		return true
	}
	for _, server := range g.world.Servers {
		g.store.GetProcess().Go(func() { g.sweepServer(server) })
	}
	return false
}

func (z *Zones) probeGateway(g *gateway) bool {
	for zoneIndex := range history.ZoneCount {
		for position := range history.NameCount {
			if g.lookup(zoneIndex, position) == nil {
				return false
			}
		}
	}
	if g.lookup(history.ChildZone, history.Ancestor) == nil {
		return false
	}
	return g.update(g.drawUpdate(history.ParentZone)) && (z.changelogRate == 0 || g.probeChangelog(history.ParentZone))
}

// Check implements Workload.
func (z *Zones) Check() error {
	var operations []history.ZoneOperation
	for _, operation := range z.operations {
		operations = append(operations, *operation)
	}
	return cmp.Or(z.checkSerials(), history.CheckZones(operations))
}
