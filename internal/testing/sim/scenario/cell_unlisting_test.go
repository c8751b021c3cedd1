package scenario

import (
	"testing"

	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

// The leader A sees a generation only when it is retired. The next leader still lists it.
func TestUnlistedGenerationIsNotActivatedLater(t *testing.T) {
	c := newCellCluster(t)
	c.freezeCatalogs([]*world.Server{c.A}, nil)
	abandoned := c.AddGeneration(dataShard, c.group.Servers)
	c.RunFor(settlingTime)
	c.freezeCatalogs(c.Servers, c.CellServers)
	c.DropGeneration(dataShard, abandoned)
	c.freezeCatalogs([]*world.Server{c.B, c.C, c.D, c.E}, c.CellServers)
	c.RunFor(settlingTime)
	c.expect(c.TryUnlistGeneration(dataShard, abandoned), "the generation is unlisted")
	c.A.Crash()
	c.write()
	c.RunFor(settlingTime)
	c.expect(c.CountServing(dataShard, abandoned) == 0, "no member serves the unlisted generation")
	c.verify()
}
