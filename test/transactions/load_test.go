// Package transactions_test checks contended, large and abandoned transactions and online splits on real
// processes. Its benchmarks measure their rates and latencies.
package transactions_test

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

const origin = "example."

// updateMaker returns the update with the given number of one client, or nil if that has sent its last.
type updateMaker func(client, sequence int) *dns.Msg

// loadResult describes the updates of one runLoad.
type loadResult struct {
	successCount, failureCount int
	duration                   time.Duration
	// latencies is sorted.
	latencies []time.Duration
}

func (r *loadResult) getRate() float64 { return float64(r.successCount) / r.duration.Seconds() }

// runLoad has each client send one update at a time over its own TCP connection, to frontEnds in turn.
// The default is the servers.
func runLoad(
	t testing.TB, c *harness.Cluster, clientCount int, duration time.Duration, makeUpdate updateMaker, frontEnds ...*harness.Process,
) (result loadResult) {
	if frontEnds == nil {
		frontEnds = c.Nodes
	}
	key, start := c.File.TSIG, time.Now()
	var mutex sync.Mutex
	var clients sync.WaitGroup
	for index := range clientCount {
		clients.Go(func() {
			client := dns.Client{Net: "tcp", Timeout: 15 * time.Second, TsigSecret: map[string]string{key.Name: key.Secret}}
			conn, err := client.Dial(frontEnds[index%len(frontEnds)].DNS)
			if !assert.NoError(t, err) {
				return
			}
			defer conn.Close()
			for sequence := 0; time.Since(start) < duration; sequence++ {
				update := makeUpdate(index, sequence)
				if update == nil {
					return
				}
				update.Compress = true
				// A dns.Conn chains each signature to the previous one, as in a transfer.
				response, latency, err := client.ExchangeWithConn(
					update.SetTsig(key.Name, dns.Fqdn(key.Algorithm), 300, time.Now().Unix()), &dns.Conn{Conn: conn.Conn})
				if !assert.NoError(t, err) || !assert.Contains(t, []int{dns.RcodeSuccess, dns.RcodeServerFailure}, response.Rcode) {
					return
				}
				mutex.Lock()
				if result.latencies = append(result.latencies, latency); response.Rcode == dns.RcodeSuccess {
					result.successCount++
				} else {
					result.failureCount++
				}
				mutex.Unlock()
			}
		})
	}
	clients.Wait()
	result.duration = time.Since(start)
	slices.Sort(result.latencies)
	return result
}

func makeAddress(name string, value int) dns.RR {
	header := dns.RR_Header{Name: name, Rrtype: dns.TypeA, Class: dns.ClassINET, Ttl: 300}
	return &dns.A{Hdr: header, A: net.IPv4(10, byte(value>>16), byte(value>>8), byte(value))}
}

func makeAddition(records ...dns.RR) *dns.Msg {
	update := new(dns.Msg).SetUpdate(origin)
	update.Insert(records)
	return update
}

// registerNames adds a new name with each update, on the condition that www exists if hasPrerequisite is set.
func registerNames(prefix string, hasPrerequisite bool) updateMaker {
	return func(client, sequence int) *dns.Msg {
		update := makeAddition(makeAddress(fmt.Sprintf("%s%d-%d.%s", prefix, client, sequence, origin), sequence))
		if hasPrerequisite {
			update.NameUsed([]dns.RR{makeAddress("www."+origin, 0)})
		}
		return update
	}
}

// replacePairs gives two names the same new address. The clients share pairCount pairs.
func replacePairs(pairCount int) updateMaker {
	return func(client, sequence int) *dns.Msg {
		update, value := new(dns.Msg).SetUpdate(origin), client<<16|sequence&0xffff
		for index := range 2 {
			records := []dns.RR{makeAddress(fmt.Sprintf("pair%d-%d.%s", client%pairCount, (index+client/pairCount)%2, origin), value)}
			update.RemoveRRset(records)
			update.Insert(records)
		}
		return update
	}
}

// addBatches adds batchSize new names with each update.
func addBatches(prefix string, batchSize int) updateMaker {
	return func(client, sequence int) *dns.Msg {
		records := make([]dns.RR, batchSize)
		for index := range records {
			records[index] = makeAddress(fmt.Sprintf("%s%d-%d-%d.%s", prefix, client, sequence, index, origin), index)
		}
		return makeAddition(records...)
	}
}

func transferZone(c *harness.Cluster, from *harness.Process) (records []dns.RR, err error) {
	key := c.File.TSIG
	transfer := dns.Transfer{ReadTimeout: time.Minute, TsigSecret: map[string]string{key.Name: key.Secret}}
	envelopes, err := transfer.In(new(dns.Msg).SetAxfr(origin).SetTsig(key.Name, dns.Fqdn(key.Algorithm), 300, time.Now().Unix()), from.DNS)
	if err != nil {
		return nil, err
	}
	for envelope := range envelopes {
		if records = append(records, envelope.RR...); envelope.Error != nil {
			err = envelope.Error
		}
	}
	return records, err
}

// repeatTransfers runs 8 clients that check that the names of each pair agree. stop returns the number of transfers.
func repeatTransfers(t testing.TB, c *harness.Cluster) (stop func() int) {
	ctx, cancel := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	var transferCount atomic.Int64
	for index := range 8 {
		clients.Go(func() {
			for ctx.Err() == nil {
				records, err := transferZone(c, c.Nodes[index%len(c.Nodes)])
				if !assert.NoError(t, err) {
					return
				}
				addresses := map[string]string{}
				for _, record := range records {
					addresses[record.Header().Name] = harness.ListData([]dns.RR{record})[0]
				}
				for pair := range 8 {
					assert.Equal(
						t,
						addresses[fmt.Sprintf("pair%d-0.%s", pair, origin)],
						addresses[fmt.Sprintf("pair%d-1.%s", pair, origin)],
					)
				}
				transferCount.Add(1)
			}
		})
	}
	return func() int {
		cancel()
		clients.Wait()
		return int(transferCount.Load())
	}
}

func sumMetric(c *harness.Cluster, name string) (sum float64) {
	for _, process := range c.Processes() {
		sum += process.ReadMetric(name)
	}
	return sum
}

func requireNoFailure(t testing.TB, result loadResult) {
	t.Helper()
	require.NotZero(t, result.successCount)
	require.Zero(t, result.failureCount, "updates with SERVFAIL, beside %d with NOERROR", result.successCount)
}
