package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

// setAllRoundTrips gives every link between the servers and the front ends that round trip.
func (c *cluster) setAllRoundTrips(roundTrip time.Duration) {
	for node := range world.Node(world.MaxNodeCount) {
		for other := range node {
			c.Network.SetRoundTrip(node, other, roundTrip)
		}
	}
}

// The election takes longer than on a fast network with fast disks. A leader that resumed meanwhile would append entries that the candidate lacks.
func TestResignedLeaderWaitsForASlowElection(t *testing.T) {
	for name, slowDown := range map[string]func(*cluster){
		"network": func(c *cluster) { c.setAllRoundTrips(250 * time.Millisecond) },
		"disks":   func(c *cluster) { c.delayLinks(c.A, 200*time.Millisecond) },
	} {
		for offset := range 5 {
			t.Run(fmt.Sprint(name, offset), func(t *testing.T) {
				c := newCluster(t)
				if name == "disks" {
					c.delaySyncs(c.Servers, 900*time.Millisecond)
				}
				c.startOverlappingWrites()
				c.RunFor(4*time.Second + time.Duration(offset)*130*time.Millisecond)
				term := getStatus(c.A).Term
				slowDown(c)
				c.await("a new leader", func() bool { return c.hasNewLeader(dataShard) })
				if actual := getStatus(c.getLeader()).Term; actual != term+1 {
					t.Fatalf("%s the successor of the leader of term %d has term %d", violationPrefix, term, actual)
				}
			})
		}
	}
}
