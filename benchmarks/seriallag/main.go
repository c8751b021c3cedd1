// Command seriallag updates a zone at a fixed rate, follows it by IXFR, and measures the time from each
// acknowledgement until an SOA query shows the serial that holds the update, and until a transfer has delivered it.
package main

import (
	"errors"
	"flag"
	"fmt"
	"log"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/miekg/dns"
)

const (
	origin       = "bench.test."
	pollInterval = 20 * time.Millisecond
	// drainTimeout bounds the wait for the last serial.
	drainTimeout = 90 * time.Second
	textSize     = 250
)

var (
	server    = flag.String("server", "", "HOST:PORT that takes the updates and transfers")
	keyName   = flag.String("key-name", "admin.", "name of the HMAC-SHA256 key")
	secret    = flag.String("secret", "", "the key's secret in base64")
	rate      = flag.Int("rate", 100, "updates per second")
	textCount = flag.Int("texts", 0, "number of 250-byte strings in each update")
	nameCount = flag.Int("names", 1000, "number of names that the updates replace in turn")
	duration  = flag.Duration("duration", 20*time.Second, "duration of the updates")
)

// recorder holds the observations of a run.
type recorder struct {
	mutex sync.Mutex
	// acknowledgedAt and serials are indexed by the number of an update.
	acknowledgedAt map[int]time.Time
	serials        map[int]uint32
	// polls lists the first answer with each serial that a query has shown, and transfers the arrival of each delta.
	polls, transfers []poll
}

type poll struct {
	serial uint32
	time   time.Time
}

func main() {
	flag.Parse()
	serial, err := querySerial()
	if err != nil {
		log.Fatal(err)
	}
	r := &recorder{acknowledgedAt: map[int]time.Time{}, serials: map[int]uint32{}, polls: []poll{{serial, time.Now()}}}
	go r.pollSerials()
	go r.followChanges(serial)
	var updates sync.WaitGroup
	start, updateCount := time.Now(), int(duration.Seconds()*float64(*rate))
	for number := range updateCount {
		time.Sleep(time.Until(start.Add(time.Duration(number) * time.Second / time.Duration(*rate))))
		updates.Go(func() { r.sendUpdate(number) })
	}
	updates.Wait()
	fmt.Printf("%d of %d acknowledged; delay until the serial: %s; until its transfer: %s\n",
		len(r.acknowledgedAt), updateCount, r.describeDelays(&r.polls), r.describeDelays(&r.transfers))
}

// describeDelays waits until observations, a field of r, has the serial of every acknowledged update.
func (r *recorder) describeDelays(observations *[]poll) string {
	delays, missingCount := r.listDelays(observations)
	for deadline := time.Now().Add(drainTimeout); missingCount > 0 && time.Now().Before(deadline); {
		time.Sleep(time.Second)
		delays, missingCount = r.listDelays(observations)
	}
	if missingCount > 0 || len(delays) == 0 {
		log.Fatalf("%d of %d acknowledged updates are in no incremental transfer", missingCount, missingCount+len(delays))
	}
	slices.Sort(delays)
	return fmt.Sprintf("p50 %v, p99 %v", delays[len(delays)/2].Round(time.Millisecond), delays[len(delays)*99/100].Round(time.Millisecond))
}

func querySerial() (uint32, error) {
	response, err := dns.Exchange(new(dns.Msg).SetQuestion(origin, dns.TypeSOA), *server)
	if err != nil {
		return 0, err
	}
	for _, record := range response.Answer {
		if soa, isSOA := record.(*dns.SOA); isSOA {
			return soa.Serial, nil
		}
	}
	return 0, errors.New("the response has no SOA record")
}

// sendUpdate replaces the TXT record of a name by one whose first string is number.
func (r *recorder) sendUpdate(number int) {
	record := &dns.TXT{
		Hdr: dns.RR_Header{Name: fmt.Sprintf("lag%d.%s", number%*nameCount, origin), Rrtype: dns.TypeTXT, Class: dns.ClassINET, Ttl: 60},
		Txt: []string{strconv.Itoa(number)},
	}
	record.Txt = append(record.Txt, slices.Repeat([]string{strings.Repeat(fmt.Sprintf("%10d", number), textSize/10)}, *textCount)...)
	update := new(dns.Msg).SetUpdate(origin)
	update.RemoveRRset([]dns.RR{record})
	update.Insert([]dns.RR{record})
	client := dns.Client{Timeout: 6 * time.Second, UDPSize: dns.MaxMsgSize, TsigSecret: map[string]string{*keyName: *secret}}
	if *textCount > 0 {
		client.Net = "tcp"
	}
	response, _, err := client.Exchange(update.SetTsig(*keyName, dns.HmacSHA256, 300, time.Now().Unix()), *server)
	if err == nil && response.Rcode == dns.RcodeSuccess {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.acknowledgedAt[number] = time.Now()
	}
}

func (r *recorder) pollSerials() {
	for range time.Tick(pollInterval) {
		go func() {
			serial, err := querySerial()
			r.mutex.Lock()
			defer r.mutex.Unlock()
			if err == nil && serial > r.polls[len(r.polls)-1].serial {
				r.polls = append(r.polls, poll{serial, time.Now()})
			}
		}()
	}
}

func (r *recorder) followChanges(serial uint32) {
	for range time.Tick(pollInterval) {
		transfer := dns.Transfer{ReadTimeout: time.Minute, TsigSecret: map[string]string{*keyName: *secret}}
		request := new(dns.Msg).SetIxfr(origin, serial, ".", ".").SetTsig(*keyName, dns.HmacSHA256, 300, time.Now().Unix())
		envelopes, err := transfer.In(request, *server)
		if err != nil {
			continue
		}
		// The SOA records after the first alternately begin the removals and the additions of a delta.
		soaCount := 0
		for envelope := range envelopes {
			for _, record := range envelope.RR {
				isAdded := soaCount > 1 && soaCount%2 == 1
				switch record := record.(type) {
				case *dns.SOA:
					if soaCount++; soaCount > 1 && soaCount%2 == 1 {
						serial = record.Serial
						r.mutex.Lock()
						r.transfers = append(r.transfers, poll{serial, time.Now()})
						r.mutex.Unlock()
					}
				case *dns.TXT:
					if number, err := strconv.Atoi(record.Txt[0]); err == nil && isAdded {
						r.mutex.Lock()
						r.serials[number] = serial
						r.mutex.Unlock()
					}
				}
			}
		}
	}
}

// listDelays attributes an update that a later one has replaced within one serial to the serial of that one.
func (r *recorder) listDelays(observations *[]poll) (delays []time.Duration, missingCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for number, acknowledgedAt := range r.acknowledgedAt {
		serial, isFound := r.serials[number]
		for later := number; !isFound && later < int(duration.Seconds()*float64(*rate)); later += *nameCount {
			serial, isFound = r.serials[later]
		}
		index := slices.IndexFunc(*observations, func(shown poll) bool { return shown.serial >= serial })
		if !isFound || index < 0 {
			missingCount++
		} else {
			delays = append(delays, (*observations)[index].time.Sub(acknowledgedAt))
		}
	}
	return delays, missingCount
}
