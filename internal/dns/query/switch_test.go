package query_test

import (
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog/catalogtest"
	"github.com/stripedns/stripedns/internal/dns/query/querytest"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
)

// The reader is a cell's server that gets the publications, but cannot read the metadata group.
func TestPublishedOutcomeEndsTheWaitForASwitch(t *testing.T) {
	const publicationDuration, readTimeout = 100 * time.Millisecond, 500 * time.Millisecond
	for expected, change := range map[string]func(*testing.T, *querytest.Process){
		"NOERROR A 192.0.2.2": func(_ *testing.T, writer *querytest.Process) { writer.Import(makeZone("example.", "www A 192.0.2.2")) },
		"REFUSED": func(t *testing.T, writer *querytest.Process) {
			t.Helper()
			require.NoError(t, writer.Catalog.DeleteZone(t.Context(), catalogtest.ParseName(t, "example.")))
		},
	} {
		runBothWays(t, exampleZone, func(t *testing.T, writer *querytest.Process, reader *frontEnd) {
			reader.Store.ReadHook = func(key kv.Key) error {
				if key.Zone() != kv.CatalogZone {
					return nil
				}
				time.Sleep(readTimeout)
				return kv.ErrNoQuorum
			}
			var isStarted bool
			var latency time.Duration
			outcomes := make(chan outcome, 1)
			writer.Store.WriteHook = func(write kv.Write) kvtest.Fault {
				if write.Kind != kv.WritePublish {
					return kvtest.NoFault
				}
				if state := reader.Catalog.GetCache().Install(writer.Catalog.GetState()); !isStarted && len(state.ListPendingChanges()) > 0 {
					isStarted = true
					go func() {
						startedAt := time.Now()
						result := reader.resolve("www.example.", dns.TypeA)
						latency = time.Since(startedAt)
						outcomes <- result
					}()
					time.Sleep(publicationDuration)
				}
				return kvtest.NoFault
			}
			change(t, writer)
			actual := <-outcomes
			time.Sleep(2 * readTimeout)
			require.NoError(t, actual.err)
			require.Equal(t, expected, actual.text)
			require.Equal(t, publicationDuration, latency)
		})
	}
}
