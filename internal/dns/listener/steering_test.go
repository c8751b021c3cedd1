package listener

import (
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"
)

func TestQueriesAreSpreadOnlyUnderLoad(t *testing.T) {
	var s steering
	now, isSpread := time.Unix(1, 0), false
	run := func(rate int, backlogTime, duration time.Duration) bool {
		for end := now.Add(duration); now.Before(end); now = now.Add(time.Millisecond) {
			s.recordBatch(rate/1000, backlogTime, now, func(changed bool) { isSpread = changed })
		}
		return isSpread
	}
	require.False(t, run(spreadRate/2, 0, time.Second))
	require.True(t, run(2*spreadRate, 0, 2*steeringInterval))
	require.True(t, run(1000, 0, spreadDuration/2))
	require.False(t, run(1000, 0, spreadDuration))
	require.True(t, run(1000, 2*spreadBacklogTime, time.Millisecond))
	require.False(t, run(1000, 0, 2*spreadDuration))
	require.True(t, run(300_000, 0, 10*time.Millisecond), "at the start of a flood")
}

func TestStallDoesNotSpreadQueries(t *testing.T) {
	f := startServer(t, Config{UDPWorkers: 2})
	conn := f.dial("udp")
	f.workers[0].driver.RunBatch(func() {
		f.write(conn, f.pack(newQuery("www.example.", dns.TypeA)))
		time.Sleep(2 * spreadBacklogTime)
	})
	f.read(conn)
	f.steering.mutex.Lock()
	defer f.steering.mutex.Unlock()
	require.False(t, f.steering.isSpread)
}

func TestKernelFollowsTheSteering(t *testing.T) {
	const queryCount = 64
	f := startServer(t, Config{UDPWorkers: 4})
	countAtFirstWorker := func(isSpread bool) uint64 {
		// While the lock is held, no worker changes the steering.
		f.steering.mutex.Lock()
		defer f.steering.mutex.Unlock()
		f.steerQueries(isSpread)
		responses := &f.workers[0].counters.responses[dns.RcodeSuccess]
		before := responses.Load()
		for range queryCount {
			f.expectRcode("udp", f.pack(newQuery("www.example.", dns.TypeA)), dns.RcodeSuccess)
		}
		return responses.Load() - before
	}
	require.EqualValues(t, queryCount, countAtFirstWorker(false))
	require.Less(t, countAtFirstWorker(true), uint64(queryCount))
}

func TestOneStallSpreadsNoQueriesInACell(t *testing.T) {
	const rate, stall = 6000, 150 * time.Millisecond
	s, now, isSpread := steering{isInCell: true}, time.Unix(1, 0), false
	apply := func(changed bool) { isSpread = changed }
	s.recordBatch(1, 0, now, apply)
	s.recordBatch(int(2*rate*stall/time.Second), stall, now.Add(time.Millisecond), apply)
	if isSpread {
		t.Error("the backlog of one stall has spread the queries")
	}
	s.recordBatch(spreadRate, 0, now.Add(2*time.Millisecond), apply)
	if !isSpread {
		t.Error("a flood has not spread the queries")
	}
}
