package history

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/miekg/dns"
)

// A register allows few concurrent updates, and an overwritten value leaves no evidence. The workload of this file has
// neither limit. Each update adds an A record with its own ID to several shared names, so a lookup returns every update
// that has applied to its name. The TTL of that RRset is the ID of the last one. Each name also has a counter in a TXT
// record, which updates increment and use as a prerequisite.

const (
	sharedNameCount = 4
	// updatesPerEpoch bounds the size of an RRset. Each epoch has new names.
	updatesPerEpoch = 240
	// A burst goes to one front end, so that its updates wait there together.
	burstUpdateCount = 8
	burstLookupCount = 6
	maxCopyCount     = 3
)

// sharedNameSets holds the indexes of the names that an update can change. The sets overlap, and the first is the most frequent.
var sharedNameSets = [][]int{{0, 1}, {0, 1}, {0, 1}, {1, 0}, {0, 1, 2}, {1, 2}, {2, 3, 0}, {0}}

// epoch is the history of sharedNameCount names, which its events refer to by index.
type epoch struct {
	Names   [sharedNameCount]string
	Updates []*sharedUpdate
	Lookups []sharedLookup
	// counters holds the highest value that a client has seen of each counter.
	counters [sharedNameCount]int
}

// sharedUpdate is one signed message, with the responses to all of its copies.
type sharedUpdate struct {
	ID          Value
	NameIndexes []int
	// Expected maps the index of a name to the value that its counter must have. A counter of 0 has no record.
	Expected map[int]int
	// IsIncrement adds 1 to each counter of Expected.
	IsIncrement bool
	// IsUnsatisfiable requires a name that never exists, so the RCODE must be NXDOMAIN.
	IsUnsatisfiable bool
	Call            time.Duration
	Responses       []sharedResponse
}

// sharedResponse is a response other than SERVFAIL.
type sharedResponse struct {
	RCode   int
	Address string
	Return  time.Duration
	Detail  string
}

// sharedLookup is an answered lookup of a counter, or of the IDs of a name.
type sharedLookup struct {
	NameIndex    int
	Address      string
	Call, Return time.Duration
	IsCounter    bool
	Counter      int
	IDs          []Value
	LastID       Value
}

// Contention sends many concurrent updates of a few shared names, and records them with lookups of those names.
type Contention struct {
	recorder *Recorder

	mutex         sync.Mutex
	random        *rand.Rand
	epochs        []*epoch
	lastID        Value
	requestCounts map[string]int
	violations    []error
}

// NewContention returns a Contention that has the clock and the Options of recorder.
func NewContention(recorder *Recorder) *Contention {
	return &Contention{recorder: recorder, random: rand.New(rand.NewPCG(recorder.options.Seed, 1)), requestCounts: map[string]int{}}
}

// Run sends up to updateRate updates a second until ctx ends, then waits for the outstanding requests.
func (c *Contention) Run(ctx context.Context, updateRate int) {
	var requests sync.WaitGroup
	defer requests.Wait()
	ticker := time.NewTicker(burstUpdateCount * time.Second / time.Duration(updateRate))
	defer ticker.Stop()
	for ; ctx.Err() == nil; <-ticker.C {
		c.mutex.Lock()
		c.startBurst(&requests)
		c.mutex.Unlock()
	}
}

func (c *Contention) chooseAddress() string {
	return c.recorder.options.Addresses[c.random.IntN(len(c.recorder.options.Addresses))]
}

// startRequest runs send after delay. An address that is at its limit then gets no request. The caller holds the mutex.
func (c *Contention) startRequest(requests *sync.WaitGroup, address string, delay time.Duration, send func()) {
	requests.Go(func() {
		time.Sleep(delay)
		defer c.addRequests(address, -1)
		if c.addRequests(address, 1) <= 2*maxRequestsPerAddress {
			send()
		}
	})
}

func (c *Contention) addRequests(address string, difference int) (requestCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.requestCounts[address] += difference
	return c.requestCounts[address]
}

// startBurst requires the mutex.
func (c *Contention) startBurst(requests *sync.WaitGroup) {
	address := c.chooseAddress()
	if c.requestCounts[address] >= maxRequestsPerAddress {
		return
	}
	if c.lastID%updatesPerEpoch == 0 {
		created := &epoch{}
		for index := range created.Names {
			created.Names[index] = fmt.Sprintf("%sshared%d-%d.%s", c.recorder.options.Prefix, len(c.epochs), index, c.recorder.options.Zone)
		}
		c.epochs = append(c.epochs, created)
	}
	current := c.epochs[len(c.epochs)-1]
	for position, update := range c.chooseBurst(current.counters) {
		current.Updates = append(current.Updates, update)
		request := c.buildRequest(current, update)
		c.startRequest(requests, address, time.Duration(position)*time.Millisecond, func() { c.sendCopy(current, update, request, address, TCP) })
		for range c.random.IntN(maxCopyCount) {
			// The delays range from 1 ms to maxResendDelay, and half of the copies go to the same front end.
			copyAddress := []string{address, c.chooseAddress()}[c.random.IntN(2)]
			c.startRequest(requests, copyAddress, maxResendDelay>>c.random.IntN(13), func() { c.sendCopy(current, update, request, copyAddress, UDP) })
		}
	}
	for range burstLookupCount {
		lookup := sharedLookup{NameIndex: c.random.IntN(sharedNameCount), Address: c.chooseAddress(), IsCounter: c.random.IntN(2) == 0}
		delay := time.Duration(c.random.Int64N(int64(50 * time.Millisecond)))
		c.startRequest(requests, lookup.Address, delay, func() { _, _ = c.sendLookup(current, lookup) })
	}
}

// chooseBurst returns updates whose prerequisites are based on the counters in predicted. Half of the bursts mix all kinds.
// In the others every update changes the same names and can succeed, so that a front end can commit them together.
func (c *Contention) chooseBurst(predicted [sharedNameCount]int) (updates []*sharedUpdate) {
	isMixed, hasIncrements := c.random.IntN(2) == 0, c.random.IntN(2) == 0
	var nameIndexes []int
	for range burstUpdateCount {
		if isMixed || nameIndexes == nil {
			nameIndexes = sharedNameSets[c.random.IntN(len(sharedNameSets))]
		}
		c.lastID++
		update := &sharedUpdate{ID: c.lastID, NameIndexes: nameIndexes, Expected: map[int]int{}, Call: c.recorder.GetElapsed()}
		switch choice := c.random.IntN(10); {
		case choice < 4 && (isMixed || hasIncrements):
			update.IsIncrement = true
			// A later update of the burst either depends on this one or competes with it.
			isAssumed := !isMixed || c.random.IntN(2) == 0
			for _, index := range nameIndexes {
				if update.Expected[index] = predicted[index]; isAssumed {
					predicted[index]++
				}
			}
		case choice < 6 && isMixed:
			index := c.random.IntN(sharedNameCount)
			update.Expected[index] = predicted[index]
		case choice < 7 && isMixed:
			update.IsUnsatisfiable = true
		}
		updates = append(updates, update)
	}
	return updates
}

func newCounter(name string, value int) []dns.RR {
	return []dns.RR{&dns.TXT{Hdr: Value(1).newHeader(name, dns.TypeTXT), Txt: []string{strconv.Itoa(value)}}}
}

func (c *Contention) buildRequest(target *epoch, update *sharedUpdate) *dns.Msg {
	request := new(dns.Msg).SetUpdate(c.recorder.options.Zone)
	request.Id = uint16(update.ID)
	absentName := newCounter("absent."+target.Names[update.NameIndexes[0]], 0)
	if update.IsUnsatisfiable {
		request.NameUsed(absentName)
	} else if update.ID%2 == 0 {
		request.NameNotUsed(absentName)
	}
	for index, name := range target.Names {
		expected, isRequired := update.Expected[index]
		switch {
		case !isRequired:
			continue
		case expected == 0:
			request.RRsetNotUsed(newCounter(name, 0))
		default:
			request.Used(newCounter(name, expected))
		}
	}
	for _, index := range update.NameIndexes {
		name := target.Names[index]
		if request.Insert([]dns.RR{update.ID.newAddress(name)}); update.IsIncrement {
			request.RemoveRRset(newCounter(name, 0))
			request.Insert(newCounter(name, update.Expected[index]+1))
		}
	}
	key := c.recorder.options.Key
	return request.SetEdns0(udpSize, false).SetTsig(key.Name, dns.Fqdn(key.Algorithm), tsigFudge, time.Now().Unix())
}

func (c *Contention) sendCopy(target *epoch, update *sharedUpdate, request *dns.Msg, address string, network Network) {
	key := c.recorder.options.Key
	client := dns.Client{Net: string(network), Timeout: updateTimeout, TsigSecret: map[string]string{key.Name: key.Secret}}
	response, err := exchangeOnce(&client, address, request.Copy())
	returnTime := c.recorder.GetElapsed()
	if err != nil || response.Rcode == dns.RcodeServerFailure || response.Truncated {
		return
	}
	detail := describeFailure(response)
	if response.Rcode == dns.RcodeRefused && c.recorder.isTemporaryRefusal(detail) {
		return // Another copy may still apply.
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	update.Responses = append(update.Responses, sharedResponse{RCode: response.Rcode, Address: address, Return: returnTime, Detail: detail})
	if response.Rcode == dns.RcodeSuccess && update.IsIncrement {
		for index, expected := range update.Expected {
			target.counters[index] = max(target.counters[index], expected+1)
		}
	}
}

// sendLookup completes and records lookup. It returns an error if there is no answer.
func (c *Contention) sendLookup(target *epoch, lookup sharedLookup) (sharedLookup, error) {
	operation, queryType := Operation{Kind: Lookup, Question: target.Names[lookup.NameIndex], Address: lookup.Address, Network: TCP}, dns.TypeA
	if lookup.IsCounter {
		operation.Network, queryType = UDP, dns.TypeTXT
	}
	response := c.recorder.Query(&operation, queryType)
	if response == nil {
		return lookup, fmt.Errorf("no answer: %+v", operation)
	}
	lookup.Call, lookup.Return = operation.Call, operation.Return
	isValid := lookup.decodeResponse(response)
	var err error
	if validate := c.recorder.options.Validate; validate != nil {
		err = validate(response)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if (!isValid || err != nil) && len(c.violations) < maxViolationCount {
		c.violations = append(c.violations, fmt.Errorf("%w: %+v: %.1000v (validation: %w)", ErrInvalidResponse, operation, response, err))
	}
	target.Lookups = append(target.Lookups, lookup)
	target.counters[lookup.NameIndex] = max(target.counters[lookup.NameIndex], lookup.Counter)
	return lookup, nil
}

func (l *sharedLookup) decodeResponse(response *dns.Msg) (isValid bool) {
	isValid = response.Rcode == dns.RcodeSuccess || response.Rcode == dns.RcodeNameError && len(response.Answer) == 0
	for _, record := range response.Answer {
		switch record := record.(type) {
		case *dns.A:
			isValid = isValid && (l.LastID == Absent || l.LastID == Value(record.Hdr.Ttl))
			l.IDs, l.LastID = append(l.IDs, Value(binary.BigEndian.Uint32(record.A.To4())&0xffffff)), Value(record.Hdr.Ttl)
		case *dns.TXT:
			counter, err := strconv.Atoi(record.Txt[0])
			isValid, l.Counter = isValid && err == nil && l.Counter == 0, counter
		}
	}
	slices.Sort(l.IDs)
	return isValid
}

// ReadAll reads the names of each epoch through addresses, until two consecutive passes agree. It retries until ctx ends.
func (c *Contention) ReadAll(ctx context.Context, addresses []string) error {
	attemptCount := 0
	for _, target := range c.epochs {
		var previous [2 * sharedNameCount]sharedLookup
		for step, unchangedCount := 0, 0; unchangedCount < len(previous) || step < 2*len(previous); attemptCount++ {
			index := step % len(previous)
			lookup, err := c.sendLookup(target, sharedLookup{NameIndex: index / 2, IsCounter: index%2 == 0, Address: addresses[attemptCount%len(addresses)]})
			if err != nil {
				if ctx.Err() != nil {
					return err
				}
				time.Sleep(rereadInterval)
				continue
			}
			if unchangedCount++; lookup.Counter != previous[index].Counter || !slices.Equal(lookup.IDs, previous[index].IDs) {
				unchangedCount = 0
			}
			previous[index] = lookup
			step++
		}
	}
	return nil
}

// ContentionCounts counts the events of a Contention.
type ContentionCounts struct {
	// Acknowledged and Rejected count messages, and Increments the acknowledged ones that changed counters.
	Sent, Acknowledged, Increments, Rejected int
	// Repeated counts the responses other than SERVFAIL that followed the first for their message.
	Repeated, Lookups int
}

// CountEvents returns the counts so far.
func (c *Contention) CountEvents() (counts ContentionCounts) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, counted := range c.epochs {
		counts.Sent, counts.Lookups = counts.Sent+len(counted.Updates), counts.Lookups+len(counted.Lookups)
		for _, update := range counted.Updates {
			counts.Repeated += max(len(update.Responses)-1, 0)
			switch {
			case len(update.Responses) == 0:
			case update.Responses[0].RCode != dns.RcodeSuccess:
				counts.Rejected++
			case update.IsIncrement:
				counts.Increments++
				fallthrough
			default:
				counts.Acknowledged++
			}
		}
	}
	return counts
}

// Save writes the history to path, one epoch per line. No request may be outstanding.
func (c *Contention) Save(path string) error { return Save(path, c.epochs) }
