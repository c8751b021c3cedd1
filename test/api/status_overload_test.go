package api_test

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/stripedns/stripedns/internal/base/timeutil"
	"github.com/stripedns/stripedns/internal/base/udp"
	"github.com/stripedns/stripedns/internal/dns/dnswire"
	"github.com/stripedns/stripedns/test/harness"
)

func findAllowedCore(t *testing.T) (core int) {
	var allowed unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &allowed))
	for !allowed.IsSet(core) {
		core++
	}
	return core
}

// queryCounts holds the totals of the clients.
type queryCounts struct{ sent, answered atomic.Int64 }

// overloadServer sends two queries for each answer until ctx is done, so the rate rises to twice the capacity of any machine. The
// queries have one size and are sent as segments, because a system call for each would cost the client as much as the answer costs the servers.
func overloadServer(ctx context.Context, conn *udp.Conn, address netip.AddrPort, queries [][]byte, counts *queryCounts) {
	const batchSize, minBurstSize = 256, 16
	reader, writer := conn.NewReader(batchSize, dns.MinMsgSize), conn.NewWriter()
	for timeutil.Sleep(ctx, 10*time.Millisecond) == nil {
		answeredCount := 0
		for responses, _ := reader.TryRead(); len(responses) > 0; responses, _ = reader.TryRead() {
			for _, response := range responses {
				if dnswire.GetFlags(response.Data).Rcode() == dns.RcodeSuccess {
					answeredCount++
				}
			}
		}
		burstSize := minBurstSize + 2*answeredCount
		for range burstSize {
			writer.Add(queries[rand.IntN(len(queries))], address, netip.Addr{})
		}
		counts.sent.Add(int64(burstSize - writer.Flush()))
		counts.answered.Add(int64(answeredCount))
	}
}

// All five servers share one core, and get twice as many queries for existing names as they answer.
func TestStatusShowsAnOverloadOfAllServers(t *testing.T) {
	cluster := harness.Start(t, harness.Options{Zones: []string{harness.ExampleZone + "$GENERATE 1000-5999 h$ A 192.0.2.1\n"}})
	queries := make([][]byte, 5000)
	for index := range queries {
		var err error
		queries[index], err = new(dns.Msg).SetQuestion(fmt.Sprintf("h%d.example.", 1000+index), dns.TypeA).Pack()
		require.NoError(t, err)
	}
	var counts queryCounts
	var tasks sync.WaitGroup
	ctx, cancel := context.WithCancel(t.Context())
	stop := func() { cancel(); tasks.Wait() }
	t.Cleanup(stop)
	for _, server := range cluster.Nodes {
		harness.RunProgram(t, "", "taskset", "--all-tasks", "--cpu-list", "--pid", fmt.Sprint(findAllowedCore(t)), fmt.Sprint(server.PID))
		conn, err := udp.Listen(netip.MustParseAddrPort("127.0.0.1:0"), udp.Options{Polled: true, Segmentation: true, ReceiveBufferBytes: 4 << 20})
		require.NoError(t, err)
		tasks.Go(func() {
			defer conn.Close()
			overloadServer(ctx, conn, netip.MustParseAddrPort(server.DNS), queries, &counts)
		})
	}
	harness.WaitUntil(t, "the status has the loss that the client sees", func() error {
		sent, answered := counts.sent.Load(), counts.answered.Load()
		time.Sleep(time.Second)
		status, err := cluster.TryReadStatus()
		expected := 1 - float64(counts.answered.Load()-answered)/float64(counts.sent.Load()-sent)
		if actual := status.Totals.UnansweredShare; err == nil && (expected < 0.2 || math.Abs(actual-expected) > 0.1) {
			return fmt.Errorf("the unanswered share is %.2f, and %.2f for the client: %s", actual, expected, status.Summarize())
		}
		if err == nil {
			require.Regexp(t, "of queries fail|front ends flooded", status.Summarize())
			t.Logf("%.2f unanswered for the client, %.2f in the status: %s", expected, status.Totals.UnansweredShare, status.Summarize())
		}
		return err
	})
	stop()
	harness.WaitUntil(t, "the status is healthy again", func() error {
		status, err := cluster.TryReadStatus()
		if err == nil && status.Summarize() != "healthy" {
			return fmt.Errorf("it is %q", status.Summarize())
		}
		return err
	})
}
