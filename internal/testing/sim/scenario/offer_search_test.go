package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

func (c *cluster) listDomain(server *world.Server) []*world.Server {
	return slices.DeleteFunc(slices.Clone(c.Servers), func(other *world.Server) bool { return other.Slot != server.Slot })
}

func TestLeaderThatReachesNoReceiverPassesTheShardOn(t *testing.T) {
	c := newClusterWithDatagrams(t)
	c.setLinks([]*world.Server{c.A}, c.listDomain(c.E), world.Disconnected)
	c.E.Crash()
	c.requireEpochAfter(2*attackInterval, 1)
	c.write()
	c.verify()
}

func TestLeadershipStaysIfNoVoterReachesAReceiver(t *testing.T) {
	c := newClusterWithDatagrams(t)
	term := getStatus(c.A).Term
	for _, server := range c.listDomain(c.E) {
		server.Crash()
	}
	c.requireEpochAfter(time.Minute, 0)
	require.Equal(t, term, getStatus(c.A).Term)
}
