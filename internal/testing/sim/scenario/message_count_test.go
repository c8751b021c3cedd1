package scenario

import (
	"strings"
	"testing"
	"time"

	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

// countMessages writes once in each interval, and returns the number of messages for each write whose description contains text.
func (c *cluster) countMessages(interval time.Duration, text string) float64 {
	const writeCount = 50
	c.findActiveFollowers()
	count := 0
	c.OnPeerPayload = func(payload []byte) {
		lines, _ := shard.DescribePayload(payload)
		for _, line := range lines {
			if strings.HasPrefix(line, "shard 1 ") && strings.Contains(line, text) {
				count++
			}
		}
	}
	for range writeCount {
		c.write()
		c.RunFor(interval)
	}
	return float64(count) / writeCount
}

// The simulated network reorders some appends, which adds rejections.
func TestCommitIsNotAcknowledged(t *testing.T) {
	if count := newCluster(t).countMessages(5*time.Millisecond, "MsgAppResp"); count < 3 || count > 5 {
		t.Fatalf("%s %v acknowledgements for each write, expected one of each follower", violationPrefix, count)
	}
}

// The writes are further apart than the time after which a follower asks for a heartbeat.
func TestNoticesReplaceTheHeartbeatsOfASteadyLeader(t *testing.T) {
	c := newCluster(t)
	for _, text := range []string{"MsgHeartbeat", "Wake:true"} {
		if count := c.countMessages(280*time.Millisecond, text); count > 0.5 {
			t.Fatalf("%s %v messages with %q for each write, expected almost none", violationPrefix, count, text)
		}
	}
}

func TestLostAcknowledgementIsSentAgain(t *testing.T) {
	c := newCluster(t, func(tuning *shard.Tuning) { tuning.DisableValueCache = false })
	c.findActiveFollowers()
	for _, follower := range c.Servers {
		c.setLink(follower, c.A, world.Disconnected)
	}
	isAcknowledged := c.startWrite()
	c.RunFor(roundTrips)
	c.connect(c.Servers...)
	if !c.RunUntil(5*roundTrips, isAcknowledged) {
		t.Fatalf("%s no acknowledgement within %v of the end of the loss", violationPrefix, 5*roundTrips)
	}
	c.verify()
}

func TestSilentMembersGetOnlyPings(t *testing.T) {
	c := newCluster(t)
	c.startWriting()
	c.isolate(c.D, c.E)
	c.RunFor(3500 * time.Millisecond)
	count := 0
	c.OnPeerPayload = func(payload []byte) {
		lines, _ := shard.DescribePayload(payload)
		for _, line := range lines {
			if strings.HasPrefix(line, "shard 1 ") && strings.Contains(line, "MsgHeartbeat") {
				// Each heartbeat to B and C has a response.
				if count++; strings.Contains(line, "MsgHeartbeatResp") {
					count -= 2
				}
			}
		}
	}
	if c.RunFor(2 * time.Second); count > 2 {
		t.Fatalf("%s %d unanswered heartbeats, expected only those in flight", violationPrefix, count)
	}
	c.connect(c.Servers...)
	applied := getStatus(c.A).Applied
	if !c.RunUntil(1500*time.Millisecond, func() bool { return min(getStatus(c.D).Applied, getStatus(c.E).Applied) >= applied }) {
		t.Fatalf("%s D and E lack index %d 1.5 s after their return", violationPrefix, applied)
	}
}

// No failure detector pings, and F announces its start to nobody, because it got the shard by a move.
func TestIdleLeaderRebuildsASilentMemberThatReturnsEmpty(t *testing.T) {
	c := newCluster(t)
	c.startMove(c.F)
	c.await("the move to F", func() bool { return getStatus(c.F).Serving })
	c.AwaitConvergence()
	c.F.Crash()
	for deadline := c.Now() + 5*time.Second; c.Now() < deadline; c.RunFor(100 * time.Millisecond) {
		c.write()
	}
	c.RunFor(10 * time.Second)
	c.emptyDisks(c.F)
	c.F.Start()
	if !c.RunUntil(5*time.Second, func() bool { return getStatus(c.F).Serving }) {
		t.Fatalf("%s F does not serve 5 s after its return", violationPrefix)
	}
	c.verify()
}
