package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

// startOverlappingWrites starts writes at a fixed rate, without waiting for their results.
func (c *cluster) startOverlappingWrites() {
	c.reader.GetProcess().Go(func() {
		for {
			c.startWrite()
			c.GetTask().Sleep(70 * time.Millisecond)
		}
	})
}

// A is the preferred leader. Writes arrive all the time, so each sync of the election waits for one in flight.
func TestLeadershipReturnsInOneTermOnSlowDisks(t *testing.T) {
	for _, test := range []struct {
		syncDuration time.Duration
		// fastServer is the letter of a server whose disk is fast, if any.
		fastServer string
	}{{300 * time.Millisecond, ""}, {700 * time.Millisecond, ""}, {300 * time.Millisecond, "A"}, {300 * time.Millisecond, "B"}} {
		t.Run(fmt.Sprint(test.syncDuration, test.fastServer), func(t *testing.T) {
			c := newCluster(t)
			fast := map[string]*world.Server{"A": c.A, "B": c.B}[test.fastServer]
			slow := slices.DeleteFunc(slices.Clone(c.Servers), func(server *world.Server) bool { return server == fast })
			c.delaySyncs(slow, test.syncDuration)
			c.startOverlappingWrites()
			for range 3 {
				c.A.Crash()
				c.RunFor(15 * time.Second)
				term := getStatus(c.getLeader()).Term
				c.A.Start()
				c.delaySyncs(slow, test.syncDuration)
				c.RunFor(25 * time.Second)
				if status := getStatus(c.getLeader()); status.Term != term+1 || !getStatus(c.A).Leading {
					t.Fatalf("%s the term rose from %d to %d, expected one term with A as its leader", violationPrefix, term, status.Term)
				}
			}
		})
	}
}
