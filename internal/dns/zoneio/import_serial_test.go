package zoneio_test

import (
	"context"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/catalogtest"
	"github.com/stripedns/stripedns/internal/dns/changelog"
	"github.com/stripedns/stripedns/internal/dns/changelog/changelogtest"
	"github.com/stripedns/stripedns/internal/dns/query/querytest"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zonefile"
	"github.com/stripedns/stripedns/internal/dns/zoneio"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
)

// The sequencer stalls in a round that has one update but not the next, so the replaced zone gets two more serials.
func TestImportExceedsTheSerialsOfAStalledSequencer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := changelogtest.NewCluster(t)
		sequencerStore, importStore := c.Memory.NewView(), c.Memory.NewView()
		c.Sequencer = c.NewSequencer(sequencerStore)
		c.RunRounds(2)
		c.SetText("first", "a")()
		isLoading, resumed := make(chan struct{}), make(chan struct{})
		reportLoading := sync.OnceFunc(func() { close(isLoading) })
		importStore.WriteHook = func(write kv.Write) kvtest.Fault {
			if write.Class == kv.ClassImport {
				reportLoading()
				<-resumed
			}
			return kvtest.NoFault
		}
		importer := &zoneio.Cluster{Store: importStore, Scanner: importStore, Catalog: catalog.NewCatalog(importStore, c.Catalog.GetCache(), catalog.Options{})}
		var imports sync.WaitGroup
		stallSequencer := sync.OnceFunc(func() {
			c.SetText("second", "b")()
			imports.Go(func() {
				source := zoneio.FromReader(strings.NewReader("test. 60 SOA ns. admin. 1 1 1 1 1\ntest. NS ns.\n"))
				_, err := importer.Import(t.Context(), source, zoneio.Options{Replace: true})
				assert.NoError(t, err)
			})
			<-isLoading
		})
		sequencerStore.ReadHook = func(key kv.Key) error {
			if key.Zone() == c.Zone.ID {
				stallSequencer()
			}
			return nil
		}
		c.RunRounds(6)
		lastSerial, texts := c.Transfer()
		close(resumed)
		imports.Wait()
		require.Equal(t, []string{"first", "second"}, texts)
		require.EqualValues(t, 3, lastSerial)
		soa, err := c.ReadSOA(t.Context(), c.Catalog.GetState().FindZone(c.Zone.Name))
		require.NoError(t, err)
		require.Greater(t, soa.GetSerial(0), lastSerial)
	})
}

// A client's serial covers an update that lookups may have shown after it. The sequencer adds another serial while the replacement loads.
func TestReplacementExceedsTheSerialThatFollowsAnAmbiguousOne(t *testing.T) {
	c := newClusterWithAmbiguousSerial(t)
	var lastSerial uint32
	importStore, resumeSequencer := c.Memory.NewView(), sync.OnceFunc(func() {
		c.Sequencer = c.NewSequencer(c.Memory)
		c.RunRounds(5)
		lastSerial, _ = c.Transfer()
	})
	importStore.WriteHook = func(write kv.Write) kvtest.Fault {
		if write.Kind == kv.WriteLoad {
			resumeSequencer()
		}
		return kvtest.NoFault
	}
	importer := &zoneio.Cluster{Store: importStore, Scanner: importStore, Catalog: catalog.NewCatalog(importStore, c.Catalog.GetCache(), catalog.Options{})}
	source := zoneio.FromReader(strings.NewReader("test. 60 SOA ns. admin. 1 1 1 1 1\ntest. NS ns.\n"))
	_, err := importer.Import(t.Context(), source, zoneio.Options{Replace: true})
	require.NoError(t, err)
	require.EqualValues(t, 101, lastSerial)
	soa, err := c.ReadSOA(t.Context(), c.Catalog.GetState().FindZone(c.Zone.Name))
	require.NoError(t, err)
	require.Greater(t, soa.GetSerial(0), lastSerial)
}

// newClusterWithAmbiguousSerial returns a cluster whose zone has the serial 100, and is due to get 101 without an update.
func newClusterWithAmbiguousSerial(t *testing.T) *changelogtest.Cluster {
	c := changelogtest.NewCluster(t)
	c.RunRounds(2)
	c.SetText("first", "a")()
	c.RunRounds(3)
	c.SetText("second", "a")()
	require.NoError(t, c.Coordinator.Apply(t.Context(), c.NewRequest("add @ 60 SOA ns. admin. 100 1 1 1 1")).Err)
	c.Coordinator.WaitForCleanups()
	// The round seals serial 100, and fails to raise it.
	stalled := changelog.NewSequencer(c.GetLog(), changelog.Options{
		Now: func() time.Time { return time.Now().Add(time.Minute) }, OnSeal: func(kv.ZoneID) {},
		Commit: func(context.Context, update.Transaction) ([]kv.Index, error) { return nil, kv.ErrOverloaded },
	})
	for range 3 {
		_, _ = stalled.RunRound(t.Context())
	}
	c.ClockOffset += time.Minute
	return c
}

// The zone's serial counts up with the clocks of the front ends, from which that of the command differs.
func TestSerialOfFormat1IgnoresTheCommandsClock(t *testing.T) {
	const text = "test. 60 SOA ns. admin. 1 1 1 1 1\ntest. NS ns.\n"
	for _, offset := range []time.Duration{-time.Hour, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			process := querytest.NewCluster(t)
			process.Catalog.SetAgreedClock(catalogtest.OffsetClock(offset))
			readSerial := func() uint32 {
				soa, err := process.Transfer.ReadSOA(t.Context(), process.Catalog.GetState().ListZones()[0])
				require.NoError(t, err)
				return soa.GetSerial(time.Now().Add(offset).Unix())
			}
			_, err := process.Transfer.Import(t.Context(), func(ctx context.Context, options zonefile.Options) (*zonefile.Zone, error) {
				options.ClockTime = options.ReadTime().Unix()
				return zonefile.Read(ctx, strings.NewReader(text), options)
			}, zoneio.Options{})
			require.NoError(t, err)
			time.Sleep(time.Minute)
			lastSerial := readSerial()
			require.EqualValues(t, 61, lastSerial, "offset %v", offset)
			time.Sleep(2 * time.Hour)
			lastSerial = readSerial()
			options := zoneio.Options{Replace: true, AcceptRisk: func(risk error) error { return risk }}
			_, err = process.Transfer.Import(t.Context(), zoneio.FromReader(strings.NewReader(text)), options)
			require.NoError(t, err)
			require.Greater(t, readSerial(), lastSerial, "offset %v", offset)
		})
	}
}
