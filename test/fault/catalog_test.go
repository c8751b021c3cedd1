package fault_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/test/fault/history"
	"github.com/stripedns/stripedns/test/harness"
)

const (
	changingNameCount = 200
	// serialStep exceeds the seconds of a run, so each SOA record has a higher serial than the served one.
	serialStep = 10_000
)

// zonePart is one of the three registers of a changingZone. An import or a deletion writes all.
type zonePart string

const (
	// namesPart is the TTL of each imported name.
	namesPart zonePart = "names of "
	// soaPart is the refresh field of the SOA record.
	soaPart zonePart = "SOA of "
	// wildcardPart is the TTL of the apex wildcard, which no import has.
	wildcardPart zonePart = "wildcard of "
)

// changingZone is a zone that one writer imports, deletes and updates, with each outcome recorded.
type changingZone struct {
	*scenario
	origin    string
	addresses []string
	// The writer alone uses these fields.
	writerRandom *rand.Rand
	lastValue    history.Value
}

func (z *changingZone) formatSOA(value history.Value) string {
	return fmt.Sprintf("%s 300 SOA ns.invalid. hostmaster.invalid. %d %d 3600 1209600 300", z.origin, value*serialStep, value)
}

func (z *changingZone) recordWrite(operation history.Operation, part zonePart, value history.Value) {
	operation.Register, operation.Kind, operation.Value = string(part)+z.origin, history.Set, value
	if value == history.Absent {
		operation.Kind = history.Delete
	}
	z.recorder.AppendOperation(operation)
}

// runCommand records a command that gives the zone value. One command in five is killed early.
func (z *changingZone) runCommand(value history.Value, stdin string, arguments ...string) {
	timeout := time.Minute
	if z.writerRandom.IntN(5) == 0 {
		timeout = time.Duration(z.writerRandom.Int64N(int64(300 * time.Millisecond)))
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	command := exec.CommandContext(ctx, harness.Binary(z.t), append(arguments, "--cluster", z.Path())...)
	command.Stdin = strings.NewReader(stdin)
	operation := history.Operation{Call: z.recorder.GetElapsed(), Outcome: history.Succeeded}
	// The exit code decides: exec also returns an error if ctx ends just as the command succeeds.
	output, _ := command.CombinedOutput()
	operation.Return, operation.Detail = z.recorder.GetElapsed(), string(output)
	switch {
	case command.ProcessState.ExitCode() == 0:
	case command.ProcessState.ExitCode() < 0 || strings.Contains(operation.Detail, "outcome unknown"):
		operation.Outcome = history.Unknown
	default:
		operation.Outcome = history.NotApplied
	}
	z.recordWrite(operation, namesPart, value)
	z.recordWrite(operation, soaPart, value)
	z.recordWrite(operation, wildcardPart, history.Absent)
}

func (z *changingZone) sendUpdate(part zonePart, text string) {
	record, _ := dns.NewRR(text)
	update := new(dns.Msg).SetUpdate(z.origin)
	update.Insert([]dns.RR{record})
	operation := history.Operation{Address: z.addresses[z.writerRandom.IntN(len(z.addresses))], Call: z.recorder.GetElapsed()}
	response, _ := harness.Exchange("tcp", operation.Address, update, &z.File.TSIG)
	operation.Return = z.recorder.GetElapsed()
	switch {
	case response == nil || response.Rcode == dns.RcodeServerFailure:
		operation.Outcome = history.Unknown
	case response.Rcode == dns.RcodeSuccess:
		operation.Outcome = history.Succeeded
	case response.Rcode == dns.RcodeNotAuth:
		// The refusal claims that the zone is not served.
		read := operation
		read.Register, read.Kind, read.Outcome, read.Detail = string(namesPart)+z.origin, history.Lookup, history.Succeeded, "NOTAUTH"
		z.recorder.AppendOperation(read)
		operation.Outcome = history.NotApplied
	default:
		operation.Outcome, operation.Detail = history.Invalid, response.String()
	}
	z.recordWrite(operation, part, z.lastValue)
}

func (z *changingZone) writeOnce() {
	z.lastValue++
	switch choice := z.writerRandom.IntN(8); {
	case choice < 3:
		names := fmt.Sprintf("$GENERATE 1-%d name$ %d A 192.0.2.1", changingNameCount, z.lastValue)
		text := fmt.Sprintf("$ORIGIN %s\n%s\n@ 300 NS ns.invalid.\n%s\n", z.origin, z.formatSOA(z.lastValue), names)
		z.runCommand(z.lastValue, text, "zone", "import", "--replace", "-")
	case choice < 4:
		z.runCommand(history.Absent, "", "zone", "delete", z.origin)
	case choice < 6:
		z.sendUpdate(soaPart, z.formatSOA(z.lastValue))
	default:
		z.sendUpdate(wildcardPart, fmt.Sprintf("*.%s %d A 192.0.2.2", z.origin, z.lastValue))
	}
}

func (z *changingZone) readOnce() {
	name := fmt.Sprintf("name%d.%s", 1+rand.IntN(changingNameCount), z.origin)
	questions := []struct {
		part      zonePart
		name      string
		queryType uint16
	}{{namesPart, name, dns.TypeA}, {soaPart, z.origin, dns.TypeSOA}, {soaPart, "missing." + name, dns.TypeA}, {wildcardPart, "any." + z.origin, dns.TypeA}}
	question := questions[rand.IntN(len(questions))]
	operation := history.Operation{
		Register: string(question.part) + z.origin, Kind: history.Lookup, Question: question.name,
		Address: z.addresses[rand.IntN(len(z.addresses))], Network: history.UDP,
	}
	if response := z.recorder.Query(&operation, question.queryType); response != nil {
		operation.SetReadResult(z.decodeResponse(question.part, response))
	}
	z.recorder.AppendOperation(operation)
}

func (z *changingZone) decodeResponse(part zonePart, response *dns.Msg) (history.Value, error) {
	if response.Rcode == dns.RcodeRefused {
		return history.Absent, nil
	}
	if records := slices.Concat(response.Answer, response.Ns); len(records) == 1 {
		switch record := records[0].(type) {
		case *dns.A:
			if record.A.String() == map[zonePart]string{namesPart: "192.0.2.1", wildcardPart: "192.0.2.2"}[part] {
				return history.Value(record.Hdr.Ttl), nil
			}
		case *dns.SOA:
			if record.Hdr.Name == z.origin && part == soaPart {
				return history.Value(record.Refresh), nil
			}
			if response.Rcode == dns.RcodeNameError && (record.Hdr.Name != z.origin || part == wildcardPart) {
				return history.Absent, nil
			}
		}
	}
	return history.Absent, fmt.Errorf("unexpected response: %v", response)
}

// Commands may fail here, because any number of servers is down. Each must then have the effect
// that its error states. Half of the zones are nested in a served one.
func TestZoneChangesDuringFaults(t *testing.T) {
	const zoneCount, readersPerZone = 4, 3
	runScenario(t, scenarioOptions{}, func(s *scenario) {
		var zones []*changingZone
		for i := range zoneCount {
			origin := fmt.Sprintf("zone%d.%s", i, []string{"test.", loadZone}[i%2])
			zones = append(zones, &changingZone{scenario: s, origin: origin, addresses: listAddresses(s.Processes()), writerRandom: rand.New(rand.NewPCG(s.random.Uint64(), 0))})
		}
		stopWriters := s.startBackground(zoneCount, func(_ context.Context, workerIndex int) {
			zones[workerIndex].writeOnce()
			time.Sleep(50 * time.Millisecond)
		})
		stopReaders := s.startBackground(zoneCount*readersPerZone, func(_ context.Context, workerIndex int) {
			zones[workerIndex%zoneCount].readOnce()
			time.Sleep(10 * time.Millisecond)
		})
		for range s.scaleRounds(2) {
			s.injectRandomFaults(18, s.copyMachines())
			s.WaitUntilHealthy()
			s.waitForAcknowledgements(func(operation history.Operation) bool { return strings.Contains(operation.Register, " of zone") })
		}
		stopWriters()
		stopReaders()
	})
}
