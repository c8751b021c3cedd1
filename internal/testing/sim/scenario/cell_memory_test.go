package scenario

import (
	"errors"
	"testing"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/cellwire"
	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

// setMemoryPressure lets members measure pressure, which they do when they next receive something.
func (c *cellCluster) setMemoryPressure(pressure cellwire.MemoryPressure, members ...*world.CellServer) {
	c.t.Helper()
	for _, member := range members {
		member.MemoryPressure = pressure
	}
	c.RunFor(settlingTime)
	c.write()
	c.RunFor(settlingTime)
}

func TestCellWithoutMemoryRefusesImportsAndThenGrowth(t *testing.T) {
	c := newCellCluster(t)
	load := func() (err error) {
		write := kv.Write{Kind: kv.WriteLoad, Class: kv.ClassImport, Shard: dataShard, CatalogVersion: kv.AnyCatalog}
		write.Items = []kv.Item{{Key: kv.MakeShardKey(2, dataShard, 1, 9), Value: []byte("imported")}}
		c.await("a load", c.start(c.writer, func() bool { err = c.writer.Write(t.Context(), write)[0].Err; return true }))
		return err
	}
	c.setMemoryPressure(cellwire.RefusesGrowth, c.P, c.Q)
	c.expect(errors.Is(load(), kv.ErrDiskFull), "one member ends an import")
	stored := c.storeLargeValue(0, 0)
	c.expect(stored.Err == nil, "three members with memory admit an update")

	c.setMemoryPressure(cellwire.RefusesGrowth, c.R)
	c.expect(errors.Is(c.storeLargeValue(1, 0).Err, kv.ErrDiskFull), "a new value is refused")
	c.expect(c.storeHistory() == nil, "the history, which no cell stores, grows")
	c.expect(c.storeLargeValue(0, stored.Version).Err == nil, "a deletion is admitted")
	c.expect(c.readInCell(c.P, c.Q, c.R), "the members still answer")

	for _, member := range c.CellServers {
		member.MemoryPressure = cellwire.HasMemory
	}
	c.RunFor(settlingTime)
	c.expect(load() == nil && c.storeLargeValue(1, 0).Err == nil, "the refusals end without any write")
	c.verify()
}

func TestFillWaitsForMemory(t *testing.T) {
	c := newCellCluster(t)
	c.R.MemoryPressure = cellwire.RefusesGrowth
	c.R.Restart()
	c.RunFor(settlingTime)
	c.expect(!c.R.GetRecord(c.key).HasValue(), "R copies nothing")
	c.R.MemoryPressure = cellwire.HasMemory
	c.RunFor(2 * time.Second)
	c.expect(c.CountServing(dataShard, c.group) == kv.GroupSize, "R is filled")
	c.verify()
}
