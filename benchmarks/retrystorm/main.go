// Command retrystorm is the generator of overload.sh whose clients retry. It repeats each lookup at a random server on loopback until
// it is answered, and prints for each second the percentage of the lookups that were answered in time. It checks only the RCODE and the TC flag.
package main

import (
	"fmt"
	"log"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/miekg/dns"
	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

const (
	workerCount        = 12
	attemptCount       = 5
	retryDelay         = 400 * time.Millisecond
	timelyLatency      = 200 * time.Millisecond
	nonexistentPercent = 30
	// querySuffix is the origin, type A, class IN, and an OPT record with the DO flag.
	querySuffix = "\x05bench\x04test\x00\x00\x01\x00\x01\x00\x00\x29\x04\xd0\x00\x00\x80\x00\x00\x00"
)

type storm struct {
	labels  []string
	servers []netip.AddrPort
	rates   []int
	start   time.Time
	// startedCounts and timelyCounts are indexed by the second in which a lookup began.
	startedCounts, timelyCounts []atomic.Int64
}

type lookup struct {
	label     string
	startedAt atomic.Int64
	isPending atomic.Bool
}

// worker has one socket. The ID of a query is the index of its lookup.
type worker struct {
	*storm
	connection *net.UDPConn
	lookups    [1 << 16]lookup
	message    []byte
}

func main() {
	zoneFile := pflag.String("zone", "", "master file from bench generate")
	servers := pflag.StringSlice("servers", nil, "HOST:PORT of each server, in 127.0.0.0/8")
	rates := pflag.IntSlice("rates", nil, "new lookups in each second")
	pflag.Parse()
	load := &storm{labels: readLabels(*zoneFile), rates: *rates, start: time.Now(),
		startedCounts: make([]atomic.Int64, len(*rates)), timelyCounts: make([]atomic.Int64, len(*rates))}
	for _, server := range *servers {
		address, err := netip.ParseAddrPort(server)
		if err != nil || !address.Addr().IsLoopback() {
			log.Fatalf("--servers: %q is not a loopback address with a port", server)
		}
		load.servers = append(load.servers, address)
	}
	if len(load.servers) == 0 || len(load.labels) == 0 {
		log.Fatalf("found %d servers and %d delegations, and need at least one of each", len(load.servers), len(load.labels))
	}
	var workers errgroup.Group
	for range workerCount {
		workers.Go((&worker{storm: load}).sendLookups)
	}
	if err := workers.Wait(); err != nil {
		log.Fatal(err)
	}
	for second := range load.rates {
		fmt.Print(load.timelyCounts[second].Load()*100/max(load.startedCounts[second].Load(), 1), " ")
	}
	fmt.Println()
}

// readLabels returns the delegations directly below the origin.
func readLabels(zoneFile string) (labels []string) {
	content, err := os.ReadFile(zoneFile)
	if err != nil {
		log.Fatal(err)
	}
	for line := range strings.Lines(string(content)) {
		fields := strings.Fields(line)
		if len(fields) == 3 && fields[1] == "NS" && strings.HasPrefix(fields[2], "ns2") && !strings.ContainsAny(fields[0], ".@") {
			labels = append(labels, fields[0])
		}
	}
	return labels
}

func (w *worker) sendLookups() (err error) {
	if w.connection, err = net.ListenUDP("udp4", &net.UDPAddr{}); err != nil {
		return err
	}
	if err := w.connection.SetReadBuffer(8 << 20); err != nil {
		return err
	}
	go w.receiveResponses()
	zipf := rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 1)), 1.000001, 1, uint64(len(w.labels)-1))
	// cursors holds, for each attempt, the number of the next lookup.
	var cursors [attemptCount]int
	dueCount, last := 0.0, time.Duration(0)
	for now := time.Since(w.start); now < time.Duration(len(w.rates))*time.Second+timelyLatency; now = time.Since(w.start) {
		second := int(now / time.Second)
		if second < len(w.rates) {
			dueCount += float64(w.rates[second]) / workerCount * (now - last).Seconds()
		}
		for last = now; float64(cursors[0]) < dueCount; cursors[0]++ {
			current := &w.lookups[uint16(cursors[0])]
			if current.label = w.labels[zipf.Uint64()]; rand.IntN(100) < nonexistentPercent {
				current.label = strconv.FormatUint(rand.Uint64(), 36)
			}
			current.startedAt.Store(int64(now))
			current.isPending.Store(true)
			w.startedCounts[second].Add(1)
			w.sendQuery(uint16(cursors[0]))
		}
		for attempt := 1; attempt < attemptCount; attempt++ {
			for ; cursors[attempt] < cursors[0]; cursors[attempt]++ {
				current := &w.lookups[uint16(cursors[attempt])]
				if time.Duration(current.startedAt.Load())+time.Duration(attempt)*retryDelay > now {
					break
				}
				if current.isPending.Load() {
					w.sendQuery(uint16(cursors[attempt]))
				}
			}
		}
		time.Sleep(time.Millisecond)
	}
	return nil
}

// sendQuery sends from one of 2,048 resolver addresses. A query that the kernel refuses counts as unanswered.
func (w *worker) sendQuery(id uint16) {
	label := w.lookups[id].label
	w.message = append(w.message[:0], byte(id>>8), byte(id), 0, 0, 0, 1, 0, 0, 0, 0, 0, 1, byte(len(label)))
	w.message = append(append(w.message, label...), querySuffix...)
	source := unix.PktInfo4(&unix.Inet4Pktinfo{Spec_dst: [4]byte{127, 16 + byte(id>>8&7), byte(id), 53}})
	_, _, _ = w.connection.WriteMsgUDPAddrPort(w.message, source, w.servers[rand.IntN(len(w.servers))])
}

func (w *worker) receiveResponses() {
	const headerSize, truncatedFlag = 12, 2
	response := make([]byte, dns.DefaultMsgSize)
	for {
		size, err := w.connection.Read(response)
		if err != nil {
			log.Fatal(err)
		}
		current, rcode := &w.lookups[int(response[0])<<8|int(response[1])], response[3]&15
		isAnswer := size > headerSize && response[2]&truncatedFlag == 0 && (rcode == dns.RcodeSuccess || rcode == dns.RcodeNameError)
		if !isAnswer || !current.isPending.Swap(false) {
			continue
		}
		if startedAt := time.Duration(current.startedAt.Load()); time.Since(w.start)-startedAt < timelyLatency {
			w.timelyCounts[startedAt/time.Second].Add(1)
		}
	}
}
