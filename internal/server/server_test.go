package server

import (
	"log/slog"
	"net/netip"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/internal/dnsserver"
	"github.com/stripedns/stripedns/internal/meta"
	"github.com/stripedns/stripedns/internal/meta/metatest"
	"github.com/stripedns/stripedns/internal/model"
	"github.com/stripedns/stripedns/internal/shard"
)

// The simulator and the unit tests run the defaults of each package; a deployment runs those of its file.
func TestConfigDefaultsEqualPackageDefaults(t *testing.T) {
	p := &process{config: config.Default()}
	require.Equal(t, shard.GetDefaultTuning(), p.getTuning())
	require.Equal(t, dnsserver.Config{
		NSID: "server0", MaxUDPSize: dnsserver.DefaultMaxUDPSize, RateLimit: dnsserver.RateLimit{ResponsesPerSecond: dnsserver.DefaultResponsesPerSecond},
		MaxTCPConnections: dnsserver.DefaultMaxTCPConnections, MaxTCPConnectionsPerClient: dnsserver.DefaultMaxTCPConnectionsPerClient,
		TCPIdleTimeout: dnsserver.DefaultTCPIdleTimeout,
	}, p.getDNSConfig())
}

func TestRateLimitSettings(t *testing.T) {
	network := netip.MustParsePrefix("192.0.2.0/24")
	p := &process{config: config.Config{Limits: config.Limits{ExemptLoopback: true, ExemptNetworks: []netip.Prefix{network}}}}
	require.Equal(t, dnsserver.RateLimit{Disabled: true, Exempt: append(dnsserver.ListLoopbackPrefixes(), network)}, p.getDNSConfig().RateLimit)
}

func TestReadMetadataFallsBackToGenesis(t *testing.T) {
	p := &process{config: config.Config{StateDir: t.TempDir()}, logger: slog.New(slog.DiscardHandler)}
	expectVersion := func(expected model.CatalogVersion) {
		t.Helper()
		state, err := p.readMetadata()
		require.NoError(t, err)
		require.Equal(t, expected, state.Version)
	}
	_, err := p.readMetadata()
	require.ErrorIs(t, err, os.ErrNotExist)

	state := metatest.NewGenesis(t, model.GroupSize)
	require.NoError(t, meta.WriteStateFile(p.config.GenesisPath(), state))
	expectVersion(meta.GenesisVersion)

	state.Version = 7
	require.NoError(t, meta.WriteStateFile(p.config.MetadataPath(), state))
	expectVersion(7)

	require.NoError(t, os.Truncate(p.config.MetadataPath(), 10))
	expectVersion(meta.GenesisVersion)
}

func TestRepairQueueDropsReportsAtItsLimit(t *testing.T) {
	queue := newRepairQueue()
	for index := range model.ShardID(maxQueuedRepairs + 1) {
		queue.add(index, model.Key{}, 1)
	}
	require.Len(t, queue.reports, maxQueuedRepairs)
	require.Zero(t, (<-queue.reports).request.Shard)
}

func TestAppliedCatalogVersionNeverDecreases(t *testing.T) {
	s := &storage{catalogChanged: make(chan struct{}, 1)}
	s.recordCatalogVersion(9)
	s.recordCatalogVersion(4)
	require.EqualValues(t, 9, s.appliedCatalog.Load())
	require.Len(t, s.catalogChanged, 1)
}
