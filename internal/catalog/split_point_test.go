package catalog_test

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
)

// flagSplitRecords flags batchCount times 10,000 split points of a new zone, and returns the State and the last of them.
func flagSplitRecords(t *testing.T, batchCount int) (state *catalog.State, lastSplitPoint catalog.Name) {
	f := newFixture(t)
	p := f.startProcess()
	require.NoError(t, f.createZone(p, "t.", false))
	for batchIndex := range batchCount {
		var requirements catalog.WriteRequirements
		for index := range 10_000 {
			lastSplitPoint = catalog.Name(fmt.Sprintf("\x06%06d\x01t\x00", batchIndex*10_000+index))
			requirements.FlaggedSplitPoints = append(requirements.FlaggedSplitPoints, lastSplitPoint)
		}
		require.NoError(t, p.PrepareWrite(t.Context(), p.GetState().ListZones()[0].ID, &requirements))
		require.True(t, p.IsWritable(p.GetState().ListZones()[0], &requirements))
	}
	state, err := catalog.DecodeState(f.readState().Encode())
	require.NoError(t, err)
	return state, lastSplitPoint
}

func TestCatalogWithManyFlagsStaysReadable(t *testing.T) {
	state, splitPoint := flagSplitRecords(t, 14)
	layout := state.ListZones()[0].Layout
	layout.SplitRecords.Add([]byte(splitPoint), zone.SplitRecord{Exists: true})
	route := layout.Route([]byte("\x03www" + splitPoint))
	require.Equal(t, [][]byte{[]byte(splitPoint)}, route.AppendFlagged(nil))
	require.Less(t, len(state.Encode()), 256<<10)
}

func TestSlowPreparationRecordsItsPublicationInTheBackground(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const commandDuration = 1500 * time.Millisecond
		f := newFixture(t)
		writer, name := f.startProcess(), f.parseName("example.")
		require.NoError(t, f.createZone(writer, "example.", false))
		writer.store.WriteHook = func(write kv.Write) kvtest.Fault {
			if write.Kind == kv.WriteEvaluate {
				time.Sleep(commandDuration)
			}
			return kvtest.NoFault
		}
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		requirements, startedAt := &catalog.WriteRequirements{ChangesSOA: true}, time.Now()
		require.NoError(t, writer.PrepareWrite(ctx, writer.GetState().FindZone(name).ID, requirements))
		require.Less(t, time.Since(startedAt), 2*commandDuration)
		prepared := writer.GetState().FindZone(name)
		require.True(t, writer.IsWritable(prepared, requirements))
		cancel()
		time.Sleep(2 * commandDuration)
		require.GreaterOrEqual(t, f.readState().PublishedVersion, prepared.SOAVersion)
	})
}
