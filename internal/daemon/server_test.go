package daemon

import (
	"log/slog"
	"net/netip"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/catalogtest"
	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/internal/dns/listener"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/shard"
)

// The simulator and the unit tests run the defaults of each package; a deployment runs those of its file.
func TestConfigDefaultsEqualPackageDefaults(t *testing.T) {
	p := &process{config: config.Default()}
	require.Equal(t, shard.GetDefaultTuning(), p.getTuning())
	require.Equal(t, listener.Config{
		NSID: "server0", MaxUDPSize: listener.DefaultMaxUDPSize, RateLimit: listener.RateLimit{ResponsesPerSecond: listener.DefaultResponsesPerSecond},
		MaxTCPConnections: listener.DefaultMaxTCPConnections, MaxTCPConnectionsPerClient: listener.DefaultMaxTCPConnectionsPerClient,
		TCPIdleTimeout: listener.DefaultTCPIdleTimeout,
	}, p.getDNSConfig(p.config.Limits))
}

func TestRateLimitSettings(t *testing.T) {
	network := netip.MustParsePrefix("192.0.2.0/24")
	p := &process{config: config.Config{Limits: config.Limits{ExemptLoopback: true, ExemptNetworks: []netip.Prefix{network}}}}
	require.Equal(t, listener.RateLimit{Disabled: true, Exempt: append(listener.ListLoopbackPrefixes(), network)}, p.getDNSConfig(p.config.Limits).RateLimit)
}

func TestGatewaySiteFollowsARenamedDomain(t *testing.T) {
	state := catalogtest.NewGenesis(t, kv.GroupSize)
	p := &process{config: config.Config{FailureDomain: state.FailureDomains[1]}}
	renamed, err := state.TryFleetChange(catalog.FleetChange{Rename: &catalog.DomainRename{From: p.config.FailureDomain, To: "lyon"}})
	require.NoError(t, err)
	require.Equal(t, "lyon", p.getGatewaySite(renamed))
	p.config.Site = "nice"
	require.Equal(t, "nice", p.getGatewaySite(renamed))
	require.Empty(t, (&process{}).getGatewaySite(renamed))
}

func TestReadCatalogFallsBackToGenesis(t *testing.T) {
	p := &process{config: config.Config{StateDir: t.TempDir()}, logger: slog.New(slog.DiscardHandler)}
	expectVersion := func(expected kv.CatalogVersion) {
		t.Helper()
		state, err := p.readCatalog()
		require.NoError(t, err)
		require.Equal(t, expected, state.Version)
	}
	_, err := p.readCatalog()
	require.ErrorIs(t, err, os.ErrNotExist)

	state := catalogtest.NewGenesis(t, kv.GroupSize)
	require.NoError(t, catalog.WriteStateFile(p.config.GenesisPath(), state))
	expectVersion(catalog.GenesisVersion)

	state.Version = 7
	require.NoError(t, catalog.WriteStateFile(p.config.CatalogPath(), state))
	expectVersion(7)

	require.NoError(t, os.Truncate(p.config.CatalogPath(), 10))
	expectVersion(catalog.GenesisVersion)
}

func TestRepairQueueDropsReportsAtItsLimit(t *testing.T) {
	queue := newRepairQueue()
	for index := range kv.ShardID(maxQueuedRepairs + 1) {
		queue.add(index, kv.Key{}, 1)
	}
	require.Len(t, queue.reports, maxQueuedRepairs)
	require.Zero(t, (<-queue.reports).request.Shard)
}

func TestAppliedCatalogVersionNeverDecreases(t *testing.T) {
	watcher := newCatalogWatcher(nil)
	watcher.recordVersion(9)
	watcher.recordVersion(4)
	require.EqualValues(t, 9, watcher.appliedVersion.Load())
	require.Len(t, watcher.changed, 1)
}
