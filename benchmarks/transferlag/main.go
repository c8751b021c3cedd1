// Command transferlag updates a primary, and measures when its secondaries show the change.
package main

import (
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/miekg/dns"
)

const (
	origin           = "bench.test."
	changesPerUpdate = 1000
	waitTimeout      = 5 * time.Minute
)

var (
	primary     = flag.String("primary", "", "HOST:PORT that takes the updates")
	secondary   = flag.String("secondary", "", "HOST:PORT that follows the primary; with -samples, a list with commas")
	keyName     = flag.String("key-name", "admin.", "name of the HMAC-SHA256 key")
	secret      = flag.String("secret", "", "the key's secret in base64")
	sampleCount = flag.Int("samples", 0, "send this many single updates, and print in ms the median and highest delay, and the median latency of an update")
	changeCount = flag.Int("changes", 0, "add this many names, then send NOTIFY, and print the names that the secondary adds per second")
)

func main() {
	flag.Parse()
	if *changeCount > 0 {
		measureBacklog()
		return
	}
	delays, latencies := make([]time.Duration, *sampleCount), make([]time.Duration, *sampleCount)
	for index := range delays {
		// Knot schedules NOTIFY in whole seconds, so the updates must fall on every part of a second.
		time.Sleep(rand.N(time.Second))
		sentAt := time.Now()
		name := addNames(1)
		latencies[index] = time.Since(sentAt)
		delays[index] = waitUntilVisible(name)
	}
	slices.Sort(delays)
	slices.Sort(latencies)
	fmt.Printf("%.1f %.1f %.1f\n", delays[len(delays)/2].Seconds()*1000, delays[len(delays)-1].Seconds()*1000, latencies[len(delays)/2].Seconds()*1000)
}

func measureBacklog() {
	var last string
	for range *changeCount / changesPerUpdate {
		last = addNames(changesPerUpdate)
	}
	exchange(*secondary, new(dns.Msg).SetNotify(origin))
	fmt.Printf("%.0f\n", float64(*changeCount)/waitUntilVisible(last).Seconds())
}

// addNames adds count new names in one update, and returns the last.
func addNames(count int) (name string) {
	update := new(dns.Msg).SetUpdate(origin)
	update.Compress = true
	for range count {
		name = fmt.Sprintf("%x.%s", rand.Uint64(), origin)
		update.Insert([]dns.RR{&dns.A{Hdr: dns.RR_Header{Name: name, Rrtype: dns.TypeA, Ttl: 3600}, A: []byte{192, 0, 2, 1}}})
	}
	if response := exchange(*primary, update.SetTsig(*keyName, dns.HmacSHA256, 300, time.Now().Unix())); response.Rcode != dns.RcodeSuccess {
		log.Fatalf("update: %v", response)
	}
	return name
}

func exchange(address string, request *dns.Msg) *dns.Msg {
	client := dns.Client{Net: "udp", Timeout: waitTimeout, TsigSecret: map[string]string{*keyName: *secret}}
	if request.Opcode == dns.OpcodeUpdate {
		client.Net = "tcp"
	}
	response, _, err := client.Exchange(request, address)
	if err != nil {
		log.Fatalf("%s: %v", address, err)
	}
	return response
}

// waitUntilVisible queries the secondaries in turn, and returns the time until the last one has shown name.
func waitUntilVisible(name string) time.Duration {
	startedAt := time.Now()
	for address := range strings.SplitSeq(*secondary, ",") {
		for len(exchange(address, new(dns.Msg).SetQuestion(name, dns.TypeA)).Answer) == 0 {
			if time.Sleep(time.Millisecond); time.Since(startedAt) > waitTimeout {
				log.Fatalf("%s does not show %s after %v", address, name, waitTimeout)
			}
		}
	}
	return time.Since(startedAt)
}
