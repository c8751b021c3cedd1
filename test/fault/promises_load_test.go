//go:build promises

package fault_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/test/fault/history"
	"github.com/stripedns/stripedns/test/harness"
)

// The lookups of this file are open loop, so a front end that does not respond takes none from the others.
const (
	staticZone      = "static.test."
	staticNameCount = 20_000
	// Every other counter has two names, and so needs a transaction.
	counterCount  = 4
	counterPrefix = "counter"
	// lookupInterval is that of each load at each front end.
	lookupInterval = 50 * time.Millisecond
	// updateInterval leaves a counter mostly not pending, so that the cells answer by themselves.
	updateInterval, resendInterval = 500 * time.Millisecond, 400 * time.Millisecond
)

func formatAddress(value history.Value) string {
	return fmt.Sprintf("10.%d.%d.%d", byte(value>>16), byte(value>>8), byte(value))
}

// formatRecord returns an A record whose TTL and address both hold value.
func formatRecord(name string, value history.Value) string {
	return fmt.Sprintf("%s %d A %s", name, value, formatAddress(value))
}

// decodeAnswer returns the value of the record of formatRecord, or history.Absent for NXDOMAIN.
func decodeAnswer(response *dns.Msg) (history.Value, error) {
	if response.Rcode == dns.RcodeNameError && len(response.Answer) == 0 {
		return history.Absent, nil
	}
	records := slices.DeleteFunc(slices.Clone(response.Answer), func(record dns.RR) bool { return record.Header().Rrtype == dns.TypeRRSIG })
	if response.Rcode == dns.RcodeSuccess && len(records) == 1 && records[0].Header().Name == response.Question[0].Name {
		if value := history.Value(records[0].Header().Ttl); harness.ListData(records)[0] == formatAddress(value) {
			return value, nil
		}
	}
	return history.Absent, fmt.Errorf("unexpected response: %v", response)
}

// startLookups calls send for each front end at every lookupInterval, with the scheduled time.
func (r *promiseRun) startLookups(send func(address string, scheduledAt time.Duration)) (stop func()) {
	addresses := listAddresses(r.frontEnds)
	return r.startBackground(len(addresses), func(ctx context.Context, index int) {
		var lookups sync.WaitGroup
		defer lookups.Wait()
		for scheduledAt := r.probes.GetElapsed() + rand.N(lookupInterval); ctx.Err() == nil; scheduledAt += lookupInterval {
			time.Sleep(scheduledAt - r.probes.GetElapsed())
			lookups.Go(func() { send(addresses[index], scheduledAt) })
		}
	})
}

func (r *promiseRun) recordLookup(register, name, address string, scheduledAt time.Duration, decode func(*dns.Msg) (history.Value, error)) {
	operation := history.Operation{Register: register, Kind: history.Lookup, Question: name, Address: address, Network: history.UDP}
	if response := r.probes.Query(&operation, dns.TypeA); response != nil {
		operation.SetReadResult(decode(response))
	}
	operation.Call = scheduledAt
	r.probes.AppendOperation(operation)
}

func formatStaticZone() string {
	var records []string
	for value := history.Value(1); value <= staticNameCount; value++ {
		records = append(records, formatRecord(fmt.Sprint("name", value), value))
	}
	return formatZone(staticZone, records...)
}

// startStaticLookups reads names that never change, of which every server holds only a fragment.
func (r *promiseRun) startStaticLookups() (stop func()) {
	return r.startLookups(func(address string, scheduledAt time.Duration) {
		expected := 1 + rand.N[history.Value](staticNameCount)
		r.recordLookup(staticZone, fmt.Sprintf("name%d.%s", expected, staticZone), address, scheduledAt, func(response *dns.Msg) (history.Value, error) {
			value, err := decodeAnswer(response)
			if err == nil && value != expected {
				err = fmt.Errorf("value is %d, expected %d", value, expected)
			}
			return value, err
		})
	})
}

func listCounterNames(index int) []string {
	name := fmt.Sprintf("%s%d.%s", counterPrefix, index, loadZone)
	return []string{name, "second-" + name}[:1+index%2]
}

func (r *promiseRun) readCounter(index int, address string, scheduledAt time.Duration) {
	names := listCounterNames(index)
	r.recordLookup(names[0], names[rand.IntN(len(names))], address, scheduledAt, func(response *dns.Msg) (history.Value, error) {
		value, err := decodeAnswer(response)
		if err == nil && r.validate != nil {
			err = r.validate(response)
		}
		return value, err
	})
}

// writeCounter sends one signed message to further front ends until one acknowledges it. A late copy must not apply again.
func (r *promiseRun) writeCounter(ctx context.Context, index int, value history.Value, frontEnds []harness.Process) {
	var records []string
	for _, name := range listCounterNames(index) {
		records = append(records, formatRecord(name, value))
	}
	message := r.SignUpdate(harness.NewReplacement(r.t, loadZone, records...))
	operation := history.Operation{Register: listCounterNames(index)[0], Kind: history.Set, Value: value, Call: r.probes.GetElapsed(), Outcome: history.Unknown}
	acknowledgements := make(chan string, 1)
	for operation.Outcome == history.Unknown && ctx.Err() == nil {
		go func() {
			frontEnd := &frontEnds[rand.IntN(len(frontEnds))]
			if rcode, err := frontEnd.TrySend("tcp", message); err == nil && rcode == dns.RcodeSuccess {
				select {
				case acknowledgements <- frontEnd.DNS:
				default:
				}
			}
		}()
		select {
		case operation.Address = <-acknowledgements:
			operation.Outcome = history.Succeeded
		case <-time.After(resendInterval):
		}
	}
	operation.Return = r.probes.GetElapsed()
	r.probes.AppendOperation(operation)
}

// startCounters raises counters, and reads each at every front end directly after each acknowledgement.
func (r *promiseRun) startCounters() (stop func()) {
	var frontEnds []harness.Process
	for _, process := range r.frontEnds {
		frontEnds = append(frontEnds, *process)
	}
	stopWriters := r.startBackground(counterCount, func(ctx context.Context, index int) {
		var lookups sync.WaitGroup
		defer lookups.Wait()
		for value := history.Value(1); ctx.Err() == nil; value++ {
			r.writeCounter(ctx, index, value, frontEnds)
			for _, frontEnd := range frontEnds {
				lookups.Go(func() { r.readCounter(index, frontEnd.DNS, r.probes.GetElapsed()) })
			}
			time.Sleep(updateInterval)
		}
	})
	stopReaders := r.startLookups(func(address string, scheduledAt time.Duration) {
		r.readCounter(rand.IntN(counterCount), address, scheduledAt)
	})
	return func() { stopWriters(); stopReaders() }
}

func isCounter(register string) bool { return strings.HasPrefix(register, counterPrefix) }
