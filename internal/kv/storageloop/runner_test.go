package storageloop

import (
	"bytes"
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/pebbledisk"
	"github.com/stripedns/stripedns/internal/kv/ramtable"
	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/testing/testutil"
)

const (
	dataShard     kv.ShardID = 1
	restartedSlot int        = 4
)

var (
	testGroup = kv.Group{Servers: [kv.GroupSize]kv.ServerID{1, 2, 3, 4, 5}}
	testKey   = kv.FirstKey(kv.ProbeZone)
)

// testCluster is 5 nodes on real disks that pass their messages in memory.
type testCluster struct {
	t           *testing.T
	id          kv.ClusterID
	isStale     bool
	directories [kv.GroupSize]string
	nodes       [kv.GroupSize]atomic.Pointer[Runner]
	stop        [kv.GroupSize]func()
}

func startCluster(t *testing.T) *testCluster {
	c := &testCluster{t: t, id: "first"}
	for slot := range kv.GroupSize {
		c.directories[slot] = t.TempDir()
		require.NoError(t, c.bootstrap(slot))
	}
	for slot := range kv.GroupSize {
		c.start(slot)
	}
	return c
}

func (c *testCluster) getDiskOptions(slot int) pebbledisk.Options {
	return pebbledisk.Options{
		DataDirectory: filepath.Join(c.directories[slot], "data"), MarkerPath: filepath.Join(c.directories[slot], "marker"),
		MemoryBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler),
	}
}

func (c *testCluster) bootstrap(slot int) error {
	options := c.getDiskOptions(slot)
	return Bootstrap(options.DataDirectory, options.MarkerPath, c.id, testGroup.Servers[slot], []kv.Group{testGroup, testGroup})
}

func (c *testCluster) newRunner(slot int) *Runner {
	server := testGroup.Servers[slot]
	return New(Options{
		GetLookupLateness: func() time.Duration { return 0 },
		GetLookupDelay:    func() time.Duration { return 0 },
		Host: shard.Options{
			GetFormat:     func() kv.Format { return kv.LatestFormat },
			SharesLeaders: func() bool { return false },
			Cluster:       c.id, Stale: c.isStale,
			Server: server, Slot: kv.Slot(slot), Peers: testGroup.Servers[:], Tables: ramtable.NewTables(),
			Send: func(to kv.ServerID, payload []byte) {
				if receiver := c.nodes[to-1].Load(); receiver != nil {
					go receiver.HandleMessage(server, bytes.Clone(payload))
				}
			},
			Logger: slog.New(slog.DiscardHandler), Tuning: shard.GetDefaultTuning(),
			OnCatalogVersion: func(kv.CatalogVersion) {},
		},
		Disk: c.getDiskOptions(slot), IsFlooded: func() bool { return false },
	})
}

func (c *testCluster) start(slot int) {
	runner := c.newRunner(slot)
	c.nodes[slot].Store(runner)
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- runner.Run(ctx) }()
	c.stop[slot] = sync.OnceFunc(func() {
		cancel()
		require.NoError(c.t, <-result)
	})
	c.t.Cleanup(c.stop[slot])
}

// writeKey resends one write to every runner until it is acknowledged.
func (c *testCluster) writeKey() {
	request := &shard.Request{Shard: dataShard, Since: 1, Write: &kv.Write{Kind: kv.WriteCompareAndSwap, Key: testKey, Data: []byte("value")}}
	var acknowledged atomic.Pointer[shard.Response]
	testutil.WaitUntil(c.t, "the write is acknowledged", func() bool {
		for slot := range c.nodes {
			c.nodes[slot].Load().HandleWrite(request.Encode(), func(payload []byte) {
				if response := testutil.RequireValue(shard.DecodeResponse(payload)); response.Kind == shard.Acknowledged {
					acknowledged.Store(response)
				}
			})
		}
		return acknowledged.Load() != nil
	})
	require.Equal(c.t, kv.Applied, acknowledged.Load().Result.Outcome)
}

// waitUntilServingKey returns the status of the replica of dataShard at restartedSlot.
func (c *testCluster) waitUntilServingKey() (replica shard.ReplicaStatus) {
	testutil.WaitUntil(c.t, "the runner serves the record", func() bool {
		status, err := c.nodes[restartedSlot].Load().GetStatus(c.t.Context())
		require.NoError(c.t, err)
		for _, replica = range status.Replicas {
			if replica.Shard == dataShard {
				return replica.Serving && replica.RecordCount == 1
			}
		}
		return false
	})
	return replica
}

func TestRestartKeepsRecordsAndRaftID(t *testing.T) {
	c := startCluster(t)
	c.writeKey()
	expectedID := c.waitUntilServingKey().ID
	c.stop[restartedSlot]()
	_, err := c.nodes[restartedSlot].Load().GetStatus(t.Context())
	require.ErrorIs(t, err, errStopped)
	require.ErrorContains(t, c.bootstrap(restartedSlot), "already holds the state of server 5")

	c.start(restartedSlot)
	require.Equal(t, expectedID, c.waitUntilServingKey().ID)
}

func TestCorruptDiskIsQuarantinedAndRebuilt(t *testing.T) {
	c := startCluster(t)
	c.writeKey()
	oldID := c.waitUntilServingKey().ID
	c.stop[restartedSlot]()
	dataDirectory := c.getDiskOptions(restartedSlot).DataDirectory
	manifests := testutil.RequireValue(filepath.Glob(filepath.Join(dataDirectory, "pebble", "MANIFEST-*")))
	require.NotEmpty(t, manifests)
	for _, path := range manifests {
		require.NoError(t, os.Remove(path))
	}

	c.start(restartedSlot)
	require.NotEqual(t, oldID, c.waitUntilServingKey().ID)
	require.DirExists(t, filepath.Join(dataDirectory, "corrupt"))
}

// requireRewriteAfterDamage replaces the content of each table file of the running server at slot, and makes the server read them.
func (c *testCluster) requireRewriteAfterDamage(slot int, damage func(content []byte) []byte) {
	t, runner, dataDirectory := c.t, c.nodes[slot].Load(), c.getDiskOptions(slot).DataDirectory
	testutil.RequireValue(runner.GetStatus(t.Context()))
	for _, path := range testutil.RequireValue(filepath.Glob(filepath.Join(dataDirectory, "pebble", "*.sst"))) {
		require.NoError(t, os.WriteFile(path, damage(testutil.RequireValue(os.ReadFile(path))), 0o600))
	}
	damagedHost := runner.host.Load()
	corruption := make(chan error, 1)
	require.NoError(t, runner.enqueue(t.Context(), func(*shard.Host) {
		_, err := shard.InspectDisk(runner.disk.Load())
		corruption <- err
	}))
	err := <-corruption
	require.True(t, pebbledisk.IsCorruption(err), "error = %v, expected a corruption", err)
	testutil.WaitUntil(t, "the runner has opened another database", func() bool { return runner.host.Load() != damagedHost })
	require.DirExists(t, filepath.Join(dataDirectory, "corrupt"))
	require.Zero(t, runner.host.Load().Counters.StaleDisks.Load())
}

func TestStaleFlagDoesNotApplyToARewrittenDatabase(t *testing.T) {
	c := startCluster(t)
	c.writeKey()
	c.stop[restartedSlot]()
	c.isStale = true
	c.start(restartedSlot)
	expectedID := c.waitUntilServingKey().ID
	c.requireRewriteAfterDamage(restartedSlot, func([]byte) []byte { return nil })
	require.Equal(t, expectedID, c.waitUntilServingKey().ID)
}

// Three of the five servers find their table files damaged while they run, so a rebuild from the peers is impossible.
func TestDamagedDatabaseIsRewrittenFromMemory(t *testing.T) {
	for name, damage := range map[string]func(content []byte) []byte{
		"changed bytes":  func(content []byte) []byte { return make([]byte, len(content)) },
		"truncated file": func([]byte) []byte { return nil },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			c.writeKey()
			expectedID := c.waitUntilServingKey().ID
			for _, slot := range []int{2, 3, restartedSlot} {
				// A restart writes the records to a table file.
				c.stop[slot]()
				c.start(slot)
				c.requireRewriteAfterDamage(slot, damage)
			}
			c.stop[0]()
			c.stop[1]()
			require.Equal(t, expectedID, c.waitUntilServingKey().ID)
		})
	}
}

func TestDiskOfAnotherServerIsAnError(t *testing.T) {
	c := &testCluster{t: t}
	c.directories[0] = t.TempDir()
	c.directories[1] = c.directories[0]
	require.NoError(t, c.bootstrap(0))
	require.ErrorContains(t, c.newRunner(1).Run(t.Context()), "belongs to server 1")
}

func TestDiskOfAnotherClusterIsRefused(t *testing.T) {
	for name, test := range map[string]struct {
		storedID                                    kv.ClusterID
		predatesClusterIDs, hasOtherMarker, isStale bool
		expectedError                               string
	}{
		"own disk":                          {storedID: "own"},
		"own disk behind a newer marker":    {storedID: "own", hasOtherMarker: true},
		"other cluster":                     {storedID: "other", expectedError: "belongs to cluster other, not to cluster own"},
		"other cluster with --stale":        {storedID: "other", predatesClusterIDs: true, isStale: true, expectedError: "belongs to cluster other"},
		"no ID in a new cluster":            {isStale: true, expectedError: "belongs to an older cluster"},
		"no ID after an upgrade":            {predatesClusterIDs: true},
		"no ID and another marker":          {predatesClusterIDs: true, hasOtherMarker: true, expectedError: "may belong to another cluster"},
		"no ID, another marker and --stale": {predatesClusterIDs: true, hasOtherMarker: true, isStale: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := &testCluster{t: t, id: test.storedID}
			c.directories[0] = t.TempDir()
			require.NoError(t, c.bootstrap(0))
			markerPath := c.getDiskOptions(0).MarkerPath
			t.Cleanup(func() { require.NoError(t, pebbledisk.RemoveRuntimeMarker(markerPath)) })
			if test.hasOtherMarker {
				require.NoError(t, Bootstrap(t.TempDir(), markerPath, "own", testGroup.Servers[0], []kv.Group{testGroup}))
			}
			c.id = "own"
			runner := c.newRunner(0)
			runner.options.Host.PredatesClusterIDs, runner.options.Host.Stale = test.predatesClusterIDs, test.isStale
			if err := openAndSync(t.Context(), runner); test.expectedError != "" {
				require.ErrorContains(t, err, test.expectedError)
			} else {
				require.NoError(t, err)
				c.id = "later"
				require.ErrorContains(t, openAndSync(t.Context(), c.newRunner(0)), "belongs to cluster own, not to cluster later")
			}
		})
	}
}

// openAndSync runs runner until it has synced its state once.
func openAndSync(ctx context.Context, runner *Runner) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		// Run returns any error.
		_, _ = call(ctx, runner, func(host *shard.Host) (shard.FrozenState, error) { return host.Freeze(dataShard) })
	}()
	return runner.Run(ctx)
}

func TestWriteAdmission(t *testing.T) {
	write := &kv.Write{Kind: kv.WriteCompareAndSwap}
	catalogWrite := (&shard.Request{Shard: kv.CatalogShard, Write: write}).Encode()
	for name, test := range map[string]struct {
		handle      func(*Runner, []byte, func([]byte))
		payload     []byte
		queuedCount int
	}{
		"catalog write over TLS":      {(*Runner).HandleWrite, catalogWrite, 1},
		"catalog write in a datagram": {(*Runner).HandleDatagramWrite, catalogWrite, 0},
		"catalog probe in a datagram": {(*Runner).HandleDatagramWrite, (&shard.Request{Shard: kv.CatalogShard}).Encode(), 1},
		"data write in a datagram":    {(*Runner).HandleDatagramWrite, (&shard.Request{Shard: dataShard, Write: write}).Encode(), 1},
		"malformed request":           {(*Runner).HandleWrite, []byte("junk"), 0},
	} {
		runner := New(Options{})
		test.handle(runner, test.payload, nil)
		require.Len(t, runner.tasks, test.queuedCount, name)
		require.EqualValues(t, 1-test.queuedCount, runner.droppedWrites.Load(), name)
	}
}

func TestFullQueueDropsWrites(t *testing.T) {
	runner, probe := New(Options{}), (&shard.Request{Shard: dataShard}).Encode()
	for range maxQueuedTasks + 3 {
		runner.HandleWrite(probe, nil)
	}
	require.EqualValues(t, 3, runner.droppedWrites.Load())
}
