// Package changelogtest runs the changelog step by step on an in-memory store.
package changelogtest

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/access"
	"github.com/stripedns/stripedns/internal/catalog/catalogtest"
	"github.com/stripedns/stripedns/internal/dns/changelog"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zone/zonetest"
	"github.com/stripedns/stripedns/internal/dns/zoneio"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
)

// Cluster serves the zone "test.", which starts at serial 1 without TXT records.
type Cluster struct {
	*zoneio.Cluster
	Memory      *kvtest.Store
	Coordinator *update.Coordinator
	Sequencer   *changelog.Sequencer
	Zone        *catalog.Zone
	// ClockOffset is added to the clock of each Sequencer. RunRounds raises it by a second for each round.
	ClockOffset time.Duration
	// MaxEventMemory, MaxBacklog, DelegationRate and OnHistoryLoss are the options of each new Sequencer.
	MaxEventMemory, MaxBacklog, DelegationRate int
	OnHistoryLoss                              func(*catalog.Zone, error)

	t testing.TB
}

// NewCluster returns a Cluster whose waits for a serial end at once.
func NewCluster(t testing.TB) *Cluster { return NewClusterOfSize(t, 5) }

// NewClusterOfSize is NewCluster with the shards of serverCount servers.
func NewClusterOfSize(t testing.TB, serverCount int) *Cluster {
	state := catalogtest.NewGenesis(t, serverCount, access.NewTSIGKey("admin.", access.Scope{}))
	state.HashSecret = kv.HashSecret{1} // A random one would give each run other shards, and so other counts and durations.
	c := &Cluster{t: t, Memory: kvtest.NewStore(state.ShardCount, update.Evaluate)}
	c.Memory.SleepHook = func(time.Duration) {}
	zones := catalog.NewCatalog(c.Memory, catalog.NewCache(state), catalog.Options{DisableSharing: true})
	c.Cluster, c.Coordinator = &zoneio.Cluster{
		Store:   c.Memory,
		Scanner: c.Memory,
		Catalog: zones,
	}, update.NewCoordinator(
		c.Memory,
		zones,
		update.Options{},
	)
	// An import renews its reservation in a loop, which needs real sleeps.
	importer := &zoneio.Cluster{
		Store:   c.Memory.NewView(),
		Scanner: c.Memory,
		Catalog: catalog.NewCatalog(c.Memory.NewView(), zones.GetCache(), catalog.Options{}),
	}
	_, err := importer.Import(
		t.Context(),
		zoneio.FromReader(strings.NewReader("test. 60 SOA ns. admin. 1 1 1 1 1\ntest. NS ns.\n")),
		zoneio.Options{},
	)
	require.NoError(t, err)
	c.Zone, c.Sequencer = zones.GetState().ListZones()[0], c.NewSequencer(c.Memory)
	return c
}

// NewSequencer returns a Sequencer that uses store for everything but new serials.
func (c *Cluster) NewSequencer(store kv.Store) *changelog.Sequencer {
	return changelog.NewSequencer(&changelog.Log{Store: store, Scanner: c.Memory, Catalog: c.Catalog, IsSequential: true}, changelog.Options{
		Now: func() time.Time { return time.Now().Add(c.ClockOffset) }, Commit: c.Coordinator.Commit, OnSeal: func(kv.ZoneID) {},
		MaxEventMemory: c.MaxEventMemory, MaxBacklog: c.MaxBacklog, DelegationRate: c.DelegationRate, OnHistoryLoss: c.OnHistoryLoss,
	})
}

// RunRounds runs count rounds of c.Sequencer.
func (c *Cluster) RunRounds(count int) {
	c.t.Helper()
	for range count {
		c.ClockOffset += time.Second
		_, err := c.Sequencer.RunRound(c.t.Context())
		require.NoError(c.t, err)
	}
}

// FindLabel returns a label whose stripe is in shard.
func (c *Cluster) FindLabel(shard kv.ShardID) string {
	state := c.Catalog.GetState()
	for index := 0; ; index++ {
		label := fmt.Sprint("n", index)
		if state.MakeKey(c.Zone.ID, fmt.Appendf(nil, "%c%s%s", len(label), label, c.Zone.Layout.Apex)).Shard(state.ShardCount) == shard {
			return label
		}
	}
}

// NewRequest returns an update in the syntax of zonetest.MakeUpdate.
func (c *Cluster) NewRequest(commands ...string) update.Request {
	message, err := zonetest.MakeUpdate("test.", commands...)
	require.NoError(c.t, err)
	packed, err := message.Pack()
	require.NoError(c.t, err)
	parsed, err := zone.ParseUpdate(packed)
	require.NoError(c.t, err)
	return update.Request{Update: parsed, Credential: c.Catalog.GetState().ListCredentials()[0]}
}

// SetText commits an update that gives each label one TXT record. Only the first is released until finish is called.
func (c *Cluster) SetText(text string, labels ...string) (finish func()) {
	c.t.Helper()
	var commands []string
	for _, label := range labels {
		commands = append(commands, "delete "+label+" TXT", "add "+label+" 60 TXT "+text)
	}
	result, cleanup := c.Coordinator.Execute(c.t.Context(), c.NewRequest(commands...))
	require.NoError(c.t, result.Err)
	return func() {
		if cleanup != nil {
			require.NoError(c.t, cleanup(context.Background()))
		}
	}
}

// Transfer returns the serial of a full transfer, and the text of each TXT record in order.
func (c *Cluster) Transfer() (serial uint32, texts []string) {
	c.t.Helper()
	require.NoError(c.t, c.TransferZone(c.t.Context(), c.Zone, func(records []zone.Record) error {
		for _, record := range records {
			switch record.Type {
			case dns.TypeSOA:
				serial = record.GetSerial()
			case dns.TypeTXT:
				texts = append(texts, string(record.Data[1:]))
			}
		}
		return nil
	}))
	slices.Sort(texts)
	return serial, texts
}

// ReadDeltas returns all deltas of changelog.Log.OpenHistory.
func ReadDeltas(ctx context.Context, log *changelog.Log, served *catalog.Zone, first, last *uint32) (deltas []*changelog.Delta, _ error) {
	history, err := log.OpenHistory(ctx, served, first, last)
	if err != nil {
		return nil, err
	}
	err = history.Visit(ctx, func(delta *changelog.Delta) error {
		deltas = append(deltas, delta)
		return nil
	})
	return deltas, err
}
