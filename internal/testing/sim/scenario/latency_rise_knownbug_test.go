//go:build knownbugs

package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/kv"
)

// An update of two shards takes about 3 s at the new round trip, and an election adds more than the rest of its 5 s.
func TestKnownBugJ22SuddenRiseOfTheRoundTripFailsUpdates(t *testing.T) {
	const roundTrip, updateTimeout, updateCount = 400 * time.Millisecond, 5 * time.Second, 60
	c, failedCount := newTwoShards(t), 0
	for number := range updateCount {
		if number == updateCount/3 {
			c.setAllRoundTrips(roundTrip)
		}
		var changes []string
		for shard := range kv.ShardID(2) {
			changes = append(changes, setAddress(c.zones.FindNameInShard(fmt.Sprintf("u%d-", number), shard+1), 1)...)
		}
		c.writer.GetProcess().Go(func() {
			if rcode, latency := c.zones.TimeMessage(c.writer, kv.IdempotencyKey{}, changes...); rcode != dns.RcodeSuccess || latency > updateTimeout {
				failedCount++
			}
		})
		c.RunFor(70 * time.Millisecond)
	}
	c.RunFor(stepTimeout)
	if failedCount > 0 {
		t.Fatalf("%s %d of %d updates failed or took over %v", violationPrefix, failedCount, updateCount, updateTimeout)
	}
}
