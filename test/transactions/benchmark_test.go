package transactions_test

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/test/harness"
)

// Each benchmark runs once: use -benchtime 1x.
const loadDuration = 5 * time.Second

// measureLoad reports the rate, the failures and the CPU time of runLoad under a label.
func measureLoad(
	b *testing.B, c *harness.Cluster, label string, clientCount, changeCount int, duration time.Duration, makeUpdate updateMaker,
	frontEnds ...*harness.Process,
) {
	cpuSeconds := sumMetric(c, "process_cpu_seconds_total")
	result := runLoad(b, c, clientCount, duration, makeUpdate, frontEnds...)
	cpuSeconds = sumMetric(c, "process_cpu_seconds_total") - cpuSeconds
	require.NotEmpty(b, result.latencies)
	fmt.Printf(
		"%-28s %8.0f changes/s %6d SERVFAIL  p50 %6.1f ms  p99 %6.1f ms %7.0f CPU us/change\n",
		label,
		result.getRate()*float64(changeCount),
		result.failureCount,
		1e3*result.latencies[len(result.latencies)/2].Seconds(),
		1e3*result.latencies[len(result.latencies)*99/100].Seconds(),
		1e6*cpuSeconds/float64(result.successCount*changeCount),
	)
}

func BenchmarkContention(b *testing.B) {
	c := harness.Start(b, harness.Options{Zones: []string{harness.ExampleZone}})
	stop := repeatTransfers(b, c)
	measureLoad(b, c, "8 pairs beside 8 AXFRs", 8, 1, loadDuration, replacePairs(8))
	fmt.Println(stop(), "transfers")
	measureLoad(b, c, "8 pairs", 8, 1, loadDuration, replacePairs(8))
	measureLoad(b, c, "64 clients on 2 names", 64, 1, loadDuration, replacePairs(1))
	measureLoad(b, c, "no prerequisite", 64, 1, loadDuration, registerNames("a", false))
	measureLoad(b, c, "shared prerequisite", 64, 1, loadDuration, registerNames("b", true))
}

// BenchmarkSparseSplitPoint has each client create and delete one name below a split point that has no other child,
// so the counters of most shards keep changing from and to zero.
func BenchmarkSparseSplitPoint(b *testing.B) {
	for _, plannedServers := range []string{"5", "100"} {
		b.Run(plannedServers, func(b *testing.B) {
			arguments := []string{"--planned-servers", plannedServers}
			c := harness.Start(b, harness.Options{Zones: []string{harness.ExampleZone}, Arguments: arguments})
			// The value makes the messages distinct, since two with equal bytes count as one.
			changeName := func(index, value int, isCreation bool) *dns.Msg {
				record := makeAddress(fmt.Sprintf("name%d.co.%s", index, origin), value)
				if isCreation {
					return makeAddition(record)
				}
				update := new(dns.Msg).SetUpdate(origin)
				update.Remove([]dns.RR{record})
				return update
			}
			for _, isCreation := range []bool{true, false} {
				measureLoad(b, c, map[bool]string{true: "2,560 creations", false: "2,560 deletions"}[isCreation], 64, 1, time.Hour,
					limitUpdates(40, func(client, sequence int) *dns.Msg { return changeName(sequence*64+client, 0, isCreation) }))
			}
			for _, clientCount := range []int{1, 8, 64} {
				measureLoad(b, c, fmt.Sprint("churn, clients: ", clientCount), clientCount, 1, loadDuration,
					func(client, sequence int) *dns.Msg {
						return changeName(clientCount*64+client, sequence/2, sequence%2 == 0)
					})
			}
		})
	}
}

func BenchmarkLargeUpdates(b *testing.B) {
	c := harness.Start(b, harness.Options{Zones: []string{harness.ExampleZone}})
	for _, clientCount := range []int{1, 8, 256} {
		measureLoad(
			b,
			c,
			fmt.Sprintf("1,000 names, %d clients", clientCount),
			clientCount,
			1000,
			loadDuration,
			addBatches(fmt.Sprint("c", clientCount, "-"), 1000),
		)
	}
}

// waitUntilIdle returns once the reductions and compactions that follow an import have ended.
func waitUntilIdle(c *harness.Cluster) {
	const maxIdleCores = 0.25
	for previous, current := -1.0, 0.0; current-previous > maxIdleCores; {
		previous = sumMetric(c, "process_cpu_seconds_total")
		time.Sleep(time.Second)
		current = sumMetric(c, "process_cpu_seconds_total")
	}
}

// measureLookups reports what dnsperf gets for random names, after a pass that fills the caches of split records.
func measureLookups(b *testing.B, c *harness.Cluster, label, recordType string, nameCount int, getName func(int) string) {
	var queries strings.Builder
	for range 500_000 {
		fmt.Fprintln(&queries, getName(rand.IntN(nameCount)), recordType)
	}
	path := harness.WriteFile(b, "queries", queries.String())
	host, port, _ := net.SplitHostPort(c.Gateways[0].DNS)
	var completedCount, cpuSeconds float64
	for _, limit := range [][]string{{"-n", "1"}, {"-l", "5"}} {
		waitUntilIdle(c)
		cpuSeconds = sumMetric(c, "process_cpu_seconds_total")
		arguments := append([]string{"-s", host, "-p", port, "-d", path, "-c", "16", "-T", "2", "-q", "500"}, limit...)
		output, err := exec.Command(harness.RequireProgram(b, "dnsperf"), arguments...).CombinedOutput()
		cpuSeconds = sumMetric(c, "process_cpu_seconds_total") - cpuSeconds
		match := regexp.MustCompile(`NOERROR (\d+)`).FindSubmatch(output)
		require.True(b, err == nil && match != nil && !strings.Contains(string(output), "NXDOMAIN"), "dnsperf: %v\n%s", err, output)
		completedCount, _ = strconv.ParseFloat(string(match[1]), 64)
	}
	fmt.Printf("%-28s %8.0f lookups/s %7.1f CPU us/lookup\n", label, completedCount/5, 1e6*cpuSeconds/completedCount)
}

// replaceRecords replaces the RRset of a random name with each update.
func replaceRecords(zone string, nameCount int, makeRecord func(index, value int) dns.RR) updateMaker {
	return func(_, sequence int) *dns.Msg {
		update, records := new(dns.Msg).SetUpdate(zone), []dns.RR{makeRecord(rand.IntN(nameCount), sequence)}
		update.RemoveRRset(records)
		update.Insert(records)
		return update
	}
}

// BenchmarkGrownSubtree adds a million names by updates, directly below the apex and below one name.
func BenchmarkGrownSubtree(b *testing.B) {
	const nameCount, clientCount, batchSize = 1_000_000, 20, 50
	for _, parent := range []string{origin, "co." + origin} {
		b.Run(parent, func(b *testing.B) {
			c := harness.Start(b, harness.Options{Zones: []string{harness.ExampleZone}})
			getName := func(index int) string { return fmt.Sprintf("name%d.%s", index, parent) }
			measureLoad(b, c, "growth of "+parent, clientCount, batchSize, time.Hour, limitUpdates(nameCount/clientCount/batchSize,
				func(client, sequence int) *dns.Msg {
					records := make([]dns.RR, batchSize)
					for index := range records {
						records[index] = makeAddress(getName((sequence*clientCount+client)*batchSize+index), index)
					}
					return makeAddition(records...)
				}))
			measureLoad(b, c, "updates in "+parent, 64, 1, loadDuration,
				replaceRecords(origin, nameCount, func(index, value int) dns.RR { return makeAddress(getName(index), value) }))
			measureLoad(b, c, "creations in "+parent, 64, 1, loadDuration, func(client, sequence int) *dns.Msg {
				return makeAddition(makeAddress(getName(nameCount+sequence*64+client), sequence))
			})
			measureLookups(b, c, "lookups in "+parent, "A", nameCount, getName)
			measureLoad(b, c, "deletions in "+parent, 64, 1, loadDuration, func(client, sequence int) *dns.Msg {
				update := new(dns.Msg).SetUpdate(origin)
				update.RemoveName([]dns.RR{makeAddress(getName(sequence*64+client), 0)})
				return update
			})
		})
	}
}

// BenchmarkReverseZone imports 2 million PTR records of a /32, and the same with the nibbles in one label.
// The addresses are 8 hosts with random interface IDs in each of 250,000 random /56 networks.
func BenchmarkReverseZone(b *testing.B) {
	const nameCount, apex = 2_000_000, "8.b.d.0.1.0.0.2.ip6.arpa."
	for index, label := range []string{"flat", "reverse"} {
		separator := strings.Repeat(".", index)
		b.Run(label, func(b *testing.B) {
			getName := func(index int) string {
				nibbles := fmt.Sprintf("%016x00%06x", rand.NewPCG(1, uint64(index)).Uint64(), rand.NewPCG(2, uint64(index/8)).Uint64()>>40)
				return strings.Join(strings.Split(nibbles, ""), separator) + "." + apex
			}
			var text strings.Builder
			fmt.Fprintf(&text, "$ORIGIN %s\n$TTL 300\n@ SOA ns.example. admin.example. 1 7200 3600 1209600 300\n@ NS ns.example.\n", apex)
			for index := range nameCount {
				fmt.Fprintf(&text, "%s PTR host%d.example.\n", getName(index), index)
			}
			c := harness.Start(b, harness.Options{Zones: []string{text.String()}})
			measureLookups(b, c, "lookups, "+label, "PTR", nameCount, getName)
			// The lookups have filled the gateway's cache of split records, as they do in service.
			measureLoad(b, c, "updates, "+label, 64, 1, loadDuration, replaceRecords(apex, nameCount, func(index, value int) dns.RR {
				header := dns.RR_Header{Name: getName(index), Rrtype: dns.TypePTR, Class: dns.ClassINET, Ttl: 300}
				return &dns.PTR{Hdr: header, Ptr: fmt.Sprintf("host%d.example.", value)}
			}), c.Gateways...)
		})
	}
}
