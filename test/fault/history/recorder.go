package history

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/sync/errgroup"

	"github.com/stripedns/stripedns/client"
	"github.com/stripedns/stripedns/internal/config"
)

const (
	hotRegisterCount = 40
	// The search for a linearization is exponential in the concurrent operations of a register.
	maxLookupsPerRegister = 6
	maxUpdatesPerRegister = 3
	// A front end that does not respond must not occupy every register.
	maxRequestsPerAddress = 24
	rereadConcurrency     = 16
	rereadInterval        = 20 * time.Millisecond
	// coldRegistersPerSubtree consecutive cold registers share a subtree.
	coldRegistersPerSubtree = 20
)

// Options configures a Recorder.
type Options struct {
	// Addresses are the DNS addresses of the front ends.
	Addresses []string
	Key       config.TSIG
	// Networks are chosen from at random. The default is UDP twice and TCP.
	Networks []Network
	// HTTPAddresses maps each of Addresses to its front end's plain HTTP port. It and APIToken are
	// needed only for HTTP, and Client only for GoClient.
	HTTPAddresses map[string]string
	APIToken      string
	Client        *client.Client
	// Zone is a served zone with no wildcard at its apex.
	Zone string
	// WildcardZone, if set, is a served zone with nothing below its apex. It gets an apex wildcard.
	WildcardZone string
	// Prefix starts every name. No name of Zone may have it yet.
	Prefix string
	// SubtreeCount, if positive, puts the registers below that many names of Zone, which grow one after another.
	SubtreeCount int
	// ResendsUpdates sends a copy of every RFC 2136 message to another front end, up to maxResendDelay later.
	ResendsUpdates bool
	// ChangesStructure adds hot registers that empty a split point, put a wildcard or a zone cut at one, and add and remove
	// DS records. Networks must then be UDP and TCP.
	ChangesStructure bool
	// ChangesReferences adds hot registers with a CNAME record, and with sibling glue below a split delegation. Networks must
	// then be UDP and TCP.
	ChangesReferences bool
	// ActiveHotCount, if positive, limits the load to that many hot registers, so that their lookups follow each update closely.
	ActiveHotCount int
	// IsRebuilt allows the refusal of an update at the end of a rebuild. Validate implies it.
	IsRebuilt bool
	// Validate, if set, makes lookups ask for DNSSEC records. Its error makes a response Invalid.
	Validate func(response *dns.Msg) error
	Seed     uint64
	// LookupRate and UpdateRate are requests per second.
	LookupRate, UpdateRate int
}

// Recorder generates load and records it. Hot registers change all the time. Cold registers are
// written once, so a lost update is not hidden by the next one.
type Recorder struct {
	// readOnlyUntil is the time.Duration before which an update must begin to be refused by a read-only cluster.
	readOnlyUntil atomic.Int64
	options       Options
	start         time.Time
	messageCount  atomic.Uint32
	resends       sync.WaitGroup

	mutex         sync.Mutex
	random        *rand.Rand
	hot, cold     []*register
	lastValue     Value
	requestCounts map[string]int
	operations    []Operation
}

// NewRecorder returns a Recorder with an empty history.
func NewRecorder(options Options) *Recorder {
	if options.Networks == nil {
		options.Networks = []Network{UDP, UDP, TCP}
	}
	r := &Recorder{options: options, start: time.Now(), random: rand.New(rand.NewPCG(options.Seed, 0)), requestCounts: map[string]int{}}
	if options.WildcardZone != "" {
		r.hot = append(r.hot, newRegister("*", options.WildcardZone, wildcard))
	}
	if options.ChangesReferences {
		r.hot = append(r.hot, newReferenceRegisters(options.Prefix, options.Zone)...)
	}
	if options.ChangesStructure {
		r.hot = append(r.hot, newStructureRegisters(options.Prefix, options.Zone)...)
	}
	for i := range hotRegisterCount {
		r.hot = append(r.hot, newRegister(r.formatLabels("hot", i, i), options.Zone, shape(i)%shapeCount))
	}
	return r
}

// formatLabels returns the name of a register relative to its zone.
func (r *Recorder) formatLabels(kind string, index, subtreeIndex int) string {
	label := fmt.Sprintf("%s%s%d", r.options.Prefix, kind, index)
	if r.options.SubtreeCount == 0 {
		return label
	}
	return fmt.Sprintf("%s.%ssubtree%d", label, r.options.Prefix, subtreeIndex%r.options.SubtreeCount)
}

// GetElapsed returns the time on the history's clock.
func (r *Recorder) GetElapsed() time.Duration { return time.Since(r.start) }

// ListOperations returns the completed operations. The caller must not modify them.
func (r *Recorder) ListOperations() []Operation {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clip(r.operations)
}

// Run sends requests until ctx ends, then waits for the outstanding ones. It skips a request whose
// register or front end is at its limit.
func (r *Recorder) Run(ctx context.Context) {
	var requests sync.WaitGroup
	defer r.resends.Wait()
	defer requests.Wait()
	totalRate := r.options.LookupRate + r.options.UpdateRate
	ticker := time.NewTicker(time.Second / time.Duration(totalRate))
	defer ticker.Stop()
	for ; ctx.Err() == nil; <-ticker.C {
		r.mutex.Lock()
		address := r.options.Addresses[r.random.IntN(len(r.options.Addresses))]
		network := r.options.Networks[r.random.IntN(len(r.options.Networks))]
		switch {
		case r.requestCounts[address] >= maxRequestsPerAddress:
		case r.random.IntN(totalRate) < r.options.UpdateRate:
			r.startUpdate(&requests, address, network)
		default:
			r.startLookup(&requests, address, network)
		}
		r.mutex.Unlock()
	}
}

// chooseHotRegister prefers low indexes.
func (r *Recorder) chooseHotRegister() *register {
	count := cmp.Or(r.options.ActiveHotCount, len(r.hot))
	return r.hot[min(r.random.IntN(count), r.random.IntN(count))]
}

func (r *Recorder) startLookup(requests *sync.WaitGroup, address string, network Network) {
	target := r.chooseHotRegister()
	if len(r.cold) > 0 && r.random.IntN(3) == 0 {
		target = r.cold[r.random.IntN(len(r.cold))]
	}
	views := target.listViews()
	question := views[r.random.IntN(len(views))]
	if target.lookupCount < maxLookupsPerRegister {
		r.startRequest(requests, target, &target.lookupCount, address, func() Operation { return r.sendLookup(target, question, address, network) })
	}
}

func (r *Recorder) startUpdate(requests *sync.WaitGroup, address string, network Network) {
	r.lastValue++
	target, operation := r.chooseHotRegister(), Operation{Kind: Set, Value: r.lastValue, Address: address, Network: network}
	switch choice := r.random.IntN(10); {
	case choice < 3:
		index := len(r.cold)
		target = newRegister(r.formatLabels("cold", index, index/coldRegistersPerSubtree), r.options.Zone, shape(index)%shapeCount)
		r.cold = append(r.cold, target)
	case choice < 6:
		operation.Kind, operation.Expected = CompareAndSwap, target.lastSeen
	case choice < 7:
		operation.Kind, operation.Value = Delete, Absent
	}
	operation.Register = target.name
	if target.updateCount < maxUpdatesPerRegister {
		r.startRequest(requests, target, &target.updateCount, address, func() Operation { return r.sendUpdate(target, operation) })
	}
}

// startRequest runs send on a goroutine and counts it as outstanding. The caller holds the mutex.
func (r *Recorder) startRequest(requests *sync.WaitGroup, target *register, outstandingCount *int, address string, send func() Operation) {
	*outstandingCount++
	r.requestCounts[address]++
	requests.Go(func() {
		operation := send()
		r.mutex.Lock()
		defer r.mutex.Unlock()
		*outstandingCount--
		r.requestCounts[address]--
		if operation.Outcome == Succeeded {
			target.lastSeen = operation.Value
		}
		r.operations = append(r.operations, operation)
	})
}

// AppendOperation adds a completed operation to the history.
func (r *Recorder) AppendOperation(operation Operation) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.operations = append(r.operations, operation)
}

func (r *Recorder) listRegisters() []*register {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Concat(r.hot, r.cold)
}

// visitNames calls visit concurrently for each question of each register, until it returns an error. The
// calls get different indexes.
func (r *Recorder) visitNames(visit func(target *register, question view, index int) error) error {
	group, ctx := errgroup.WithContext(context.Background())
	group.SetLimit(rereadConcurrency)
	for i, target := range r.listRegisters() {
		for j, question := range target.listViews() {
			if ctx.Err() == nil {
				group.Go(func() error { return visit(target, question, i+j) })
			}
		}
	}
	return group.Wait()
}

// ReadAll records a lookup of every name through addresses. It retries each until ctx ends.
func (r *Recorder) ReadAll(ctx context.Context, addresses []string) error {
	return r.visitNames(func(target *register, question view, index int) error {
		for attempt := index; ; attempt++ {
			operation := r.sendLookup(target, question, addresses[attempt%len(addresses)], UDP)
			r.AppendOperation(operation)
			if operation.Outcome == Succeeded || operation.Outcome == Invalid {
				return nil
			}
			if ctx.Err() != nil {
				return fmt.Errorf("no answer for %s: %+v", question.name, operation)
			}
			time.Sleep(rereadInterval)
		}
	})
}

// ReadEachOnce records one lookup of every name through addresses, and returns those that did not succeed.
func (r *Recorder) ReadEachOnce(addresses []string) (failed []Operation) {
	var mutex sync.Mutex
	_ = r.visitNames(func(target *register, question view, index int) error {
		operation := r.sendLookup(target, question, addresses[index%len(addresses)], UDP)
		r.AppendOperation(operation)
		if operation.Outcome != Succeeded {
			mutex.Lock()
			defer mutex.Unlock()
			failed = append(failed, operation)
		}
		return nil
	})
	return failed
}

// RecordSnapshot records the result of readZone, which returns all records of Options.Zone, as one
// read of each register. It records nothing if readZone fails.
func (r *Recorder) RecordSnapshot(readZone func() ([]dns.RR, error)) error {
	callTime := r.GetElapsed()
	records, err := readZone()
	if err != nil {
		return err
	}
	returnTime, recordsByOwner := r.GetElapsed(), groupByOwner(records)
	for _, target := range r.listRegisters() {
		if target.zone == r.options.Zone {
			operation := Operation{Register: target.name, Kind: Snapshot, Call: callTime, Return: returnTime}
			operation.SetReadResult(target.decodeSnapshot(recordsByOwner))
			r.AppendOperation(operation)
		}
	}
	return nil
}
