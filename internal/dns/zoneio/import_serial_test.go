package zoneio_test

import (
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/changelog/changelogtest"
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
