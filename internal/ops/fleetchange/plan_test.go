package fleetchange_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/catalogtest"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/httpapi/apitest"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
	"github.com/stripedns/stripedns/internal/kv/storagerpc"
	"github.com/stripedns/stripedns/internal/ops/clusterstatus"
	"github.com/stripedns/stripedns/internal/ops/fleetchange"
)

// fixture has a core of 60 servers, of which 1, 6, ... 56 are in fd0, and 18 cells of 30.
type fixture struct {
	*testing.T
	*catalog.Catalog
	stopped []kv.ServerID
}

func newLargeGenesis(t testing.TB) *catalog.State {
	state, err := catalog.NewGenesis(catalogtest.DescribeGenesis(60, slices.Repeat([]int{30}, 18)...))
	require.NoError(t, err)
	return state
}

func newFixture(t *testing.T, state *catalog.State) *fixture {
	return &fixture{T: t, Catalog: catalog.NewCatalog(kvtest.NewStore(state.ShardCount, update.Evaluate), catalog.NewCache(state), catalog.Options{})}
}

func (f *fixture) apply(request fleetchange.Request) (*fleetchange.Plan, error) {
	fleet := &apitest.Fleet{State: f.GetState(), Edit: func(status *storagerpc.Status) error {
		if slices.Contains(f.stopped, status.Server) {
			return errors.New("stopped")
		}
		return nil
	}}
	getStatus := func() *clusterstatus.Status {
		return clusterstatus.GetStatus(f.Context(), fleet, f.Catalog, clusterstatus.Observer{})
	}
	plan, err := fleetchange.NewPlan(f.GetState(), getStatus, request)
	if err != nil {
		return nil, err
	}
	return plan, plan.Apply(f.Context(), f.Catalog)
}

// expectApplied returns the consequences.
func (f *fixture) expectApplied(request fleetchange.Request) string {
	f.Helper()
	plan, err := f.apply(request)
	require.NoError(f, err)
	return strings.Join(plan.Consequences, " ")
}

func (f *fixture) expectRefusal(request fleetchange.Request, expected string) {
	f.Helper()
	before := f.GetState().Encode()
	_, err := f.apply(request)
	require.ErrorContains(f, err, expected)
	require.Equal(f, before, f.GetState().Encode())
}

func (f *fixture) formatSelection(selectors ...string) string {
	decoded, err := catalog.DecodeState(f.GetState().Encode())
	require.NoError(f, err)
	ids, err := fleetchange.SelectServers(decoded, selectors)
	if err != nil {
		return err.Error()
	}
	return fleetchange.FormatServers(ids)
}

func TestSelectors(t *testing.T) {
	f := newFixture(t, newLargeGenesis(t))
	for selectors, expected := range map[string]string{
		"3": "server 3", "server3 3": "server 3", "8 1-3 2-4": "5 servers (1-4, 8)", "599-4000000000": "2 servers (599-600)",
		"site=cell2": "30 servers (91-120)", "cell=cell1,domain=fd1": "6 servers (62, 67, 72, 77, 82, 87)", "domain=fd0": "12 servers (1, 6,",
		"1 601": "server 601 not found", "site=pariss": "not found", "draining=true": "not found", "0": "start at 1", "5-3": "ascending", "1-2-3": "ascending",
		"rack=1": "at most once", "site=": "with a value", "site=a,site=b": "at most once",
	} {
		require.Contains(t, f.formatSelection(strings.Fields(selectors)...), expected, selectors)
	}
}

func FuzzSelector(f *testing.F) {
	state := newLargeGenesis(f)
	f.Add("1-3")
	f.Add("cell=cell1,domain=fd0")
	f.Fuzz(func(t *testing.T, selector string) {
		ids, err := fleetchange.SelectServers(state, []string{selector})
		require.Equal(t, err == nil, len(ids) > 0)
		require.True(t, slices.IsSorted(ids))
	})
}

func TestDomainDrainKeepsTheNewSite(t *testing.T) {
	f := newFixture(t, newLargeGenesis(t))
	drain := fleetchange.Request{Action: fleetchange.DrainDomain, Domain: "fd0"}
	f.expectRefusal(drain, "first add its successors")
	f.expectRefusal(fleetchange.Request{Action: fleetchange.DrainDomain, Domain: "fd5"}, "fd5 not found")
	f.expectRefusal(fleetchange.Request{Action: fleetchange.DrainServers, Servers: []string{"2", "domain=fd0"}}, "server 56 is the last one")
	f.expectApplied(fleetchange.Request{Action: fleetchange.LabelServers, Servers: []string{"46", "51", "56"}, Site: new("lyon")})
	f.stopped = []kv.ServerID{46, 51, 56}
	f.expectRefusal(drain, "no remaining server of failure domain fd0 runs")
	f.stopped = nil
	require.Contains(t, f.expectApplied(drain), "the remaining 3 servers, which then hold 4.0 times")
	require.Equal(t, "9 servers (1, 6, 11, 16, 21, 26, 31, 36, 41)", f.formatSelection("draining=true"))
	drain.IsCanceled = true
	f.expectApplied(drain)
	f.expectApplied(fleetchange.Request{Action: fleetchange.DrainDomain, Domain: "fd0", Cell: "cell1", Servers: []string{"61-80"}})
	require.Equal(t, "2 servers (81, 86)", f.formatSelection("draining=true"))
}

func TestCellsDrainTogether(t *testing.T) {
	f := newFixture(t, newLargeGenesis(t))
	f.expectRefusal(fleetchange.Request{Action: fleetchange.DrainCells, Cells: []string{"cell1", "cell19"}}, `"cell19" not found`)
	f.expectRefusal(fleetchange.Request{Action: fleetchange.DrainCells, Cells: []string{"cell1"}, Servers: []string{"61"}}, "takes no servers")
	consequences := f.expectApplied(fleetchange.Request{Action: fleetchange.DrainCells, Cells: []string{"cell1", "cell2"}})
	require.Contains(t, consequences, "60000 queries a second")
	require.Contains(t, consequences, "go on serving: 16")
	require.True(t, f.GetState().FindCell("cell1").IsDraining && f.GetState().FindCell("cell2").IsDraining)
}

func TestRenameKeepsTheFormerName(t *testing.T) {
	f := newFixture(t, newLargeGenesis(t))
	rename := func(cell, from, to string) fleetchange.Request {
		return fleetchange.Request{Action: fleetchange.RenameDomain, Cell: cell, Domain: from, Name: &to}
	}
	f.expectRefusal(rename("", "fd0", "FD1"), "exists")
	f.expectRefusal(rename("", "fd0", "a\tb"), "expected 1 to 63")
	f.expectRefusal(rename("", "paris", "lyon"), "not found")
	for _, request := range []fleetchange.Request{rename("", "fd2", "paris"), rename("", "paris", "lyon"), rename("cell2", "fd0", "rack")} {
		f.expectApplied(request)
	}
	for _, name := range []string{"fd2", "paris", "lyon"} {
		slot, _ := f.GetState().FindFailureDomain(name)
		require.EqualValues(t, 2, slot, name)
	}
	require.Contains(t, f.formatSelection("cell=cell2,domain=rack"), "6 servers (91,")
}

func TestLabelsAreUniqueAndShownInTheIdentity(t *testing.T) {
	f := newFixture(t, newLargeGenesis(t))
	genesis := f.GetState()
	label := func(name, site *string, selectors ...string) fleetchange.Request {
		return fleetchange.Request{Action: fleetchange.LabelServers, Servers: selectors, Name: name, Site: site}
	}
	for name, expected := range map[string]string{"ns": "would both have", "server7": "mistaken", "{id}": "mistaken", "<b>": "expected 1 to 31"} {
		f.expectRefusal(label(&name, nil, "1", "600"), expected)
	}
	f.expectApplied(label(new("ns{id}"), nil, "1-2", "600"))
	require.Contains(t, f.expectApplied(label(nil, new("paris"), "ns2", "3")), "from ns2 to ns2.paris")
	for id, expected := range map[kv.ServerID]string{1: "ns1", 2: "ns2.paris", 3: "server3.paris", 4: "server4", 599: "server599.cell18", 600: "ns600.cell18"} {
		server, _ := f.GetState().FindFleetServer(id)
		require.Equal(t, expected, server.GetIdentity())
		earlier, _ := genesis.FindFleetServer(id)
		require.Zero(t, earlier.Label, "a State is immutable")
	}
}

func TestTransferServersAreNotRemoved(t *testing.T) {
	f := newFixture(t, catalogtest.NewGenesis(t, 5))
	for id := range kv.ServerID(2) {
		require.NoError(t, f.AddServer(t.Context(), catalog.Server{ID: 6 + id, Peer: string(rune('a'+id)) + ":1", IsDraining: true}))
	}
	choose := fleetchange.Request{Action: fleetchange.SetTransferServers, Servers: []string{"7"}}
	f.stopped = []kv.ServerID{7}
	f.expectRefusal(choose, "none of them replies")
	choose.IsForced = true
	require.Contains(t, f.expectApplied(choose), "none of them replies")
	require.False(t, f.GetState().SendsTransfers(1) || f.GetState().SendsTransfers(0))
	removal := catalog.FleetChange{Removals: []kv.ServerID{6, 7}}
	require.ErrorContains(t, f.ChangeFleet(t.Context(), removal), "server 7 sends NOTIFY")
	require.NotNil(t, f.GetState().FindServer(6))
	f.expectApplied(fleetchange.Request{Action: fleetchange.SetTransferServers})
	require.NoError(t, f.ChangeFleet(t.Context(), removal))
	require.Len(t, f.GetState().Servers, 5)
}

func TestPreviousFormatDrainsOnlyOneServer(t *testing.T) {
	state := catalogtest.NewGenesis(t, 15)
	state.Format = kv.MinFormat
	f := newFixture(t, state)
	f.expectRefusal(fleetchange.Request{Action: fleetchange.DrainServers, Servers: []string{"1-2"}}, kv.ErrUpgradeRequired.Error())
	_, err := fleetchange.NewPlan(state, nil, fleetchange.Request{Action: fleetchange.RenameDomain, Domain: "fd0", Name: new("paris")})
	require.ErrorIs(t, err, kv.ErrUpgradeRequired, "a dry run must not succeed")
	require.ErrorIs(t, f.AddServer(t.Context(), catalog.Server{ID: 16, Peer: "a:1", Label: catalog.Label{Site: "paris"}}), kv.ErrUpgradeRequired)
	f.expectApplied(fleetchange.Request{Action: fleetchange.DrainServers, Servers: []string{"1"}})
}
