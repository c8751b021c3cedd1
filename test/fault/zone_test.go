package fault_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/test/fault/history"
	"github.com/stripedns/stripedns/test/harness"
)

// expectAnswerOrFailure sends one A query. It accepts expected, SERVFAIL and no response.
func (s *scenario) expectAnswerOrFailure(address, name, expected string) {
	client := dns.Client{Net: "tcp", Timeout: time.Second}
	response, _, err := client.Exchange(new(dns.Msg).SetQuestion(name, dns.TypeA), address)
	if err != nil || response.Rcode == dns.RcodeServerFailure {
		return
	}
	if actual := fmt.Sprint(dns.RcodeToString[response.Rcode], " ", harness.ListData(response.Answer)); actual != expected {
		s.t.Errorf("%v: %s at %s = %s, expected %s", s.recorder.GetElapsed(), name, address, actual, expected)
	}
}

func (s *scenario) exportZone(origin string) ([]dns.RR, error) {
	result := s.Execute("zone", "export", origin)
	if result.ExitCode != 0 {
		return nil, fmt.Errorf("export %s: %s", origin, result.Stderr)
	}
	return s.parseExport(origin, result.Stdout)
}

func (s *scenario) parseExport(origin, text string) ([]dns.RR, error) {
	var records []dns.RR
	parser := dns.NewZoneParser(strings.NewReader(text), "", "")
	for record, ok := parser.Next(); ok; record, ok = parser.Next() {
		records = append(records, record)
	}
	if err := parser.Err(); err != nil {
		s.t.Errorf("parse the export of %s: %v", origin, err)
	}
	return records, parser.Err()
}

func (s *scenario) transferZone(address string) ([]dns.RR, error) {
	return history.RequestTransfer(new(dns.Msg).SetAxfr(loadZone), address, s.File.TSIG)
}

// readSnapshotsDuringFaults records what each of readers returns for loadZone, in a loop. Each must
// then succeed with two failure domains down.
func (s *scenario) readSnapshotsDuringFaults(readers ...func() ([]dns.RR, error)) {
	successCounts := make([]int, len(readers))
	stopReaders := s.startBackground(len(readers), func(_ context.Context, workerIndex int) {
		if s.recorder.RecordSnapshot(readers[workerIndex]) == nil {
			successCounts[workerIndex]++
		}
		time.Sleep(200 * time.Millisecond)
	})
	for range s.scaleRounds(2) {
		s.injectRandomFaults(18, s.copyMachines())
		s.WaitUntilHealthy()
	}
	stopReaders()
	s.t.Logf("completed snapshots of each reader: %v", successCounts)
	s.kill(s.chooseDomains(2)...)
	for _, readZone := range readers {
		harness.WaitUntil(s.t, "the zone is read with 2 domains down", func() error { return s.recorder.RecordSnapshot(readZone) })
	}
}

func TestExportsAndTransfersDuringFaults(t *testing.T) {
	runForEachSize(t, func(s *scenario) {
		addresses := listAddresses(s.Processes())
		var transferCount int
		s.readSnapshotsDuringFaults(
			func() ([]dns.RR, error) { return s.exportZone(loadZone) },
			func() ([]dns.RR, error) {
				transferCount++
				return s.transferZone(addresses[transferCount%len(addresses)])
			},
		)
	})
}

// runZoneLifecycle imports, replaces and deletes origin. Each step must succeed, and be visible at once.
func (s *scenario) runZoneLifecycle(origin string, addresses []string) {
	const nameCount = 20
	runCommand := func(stdin, expected string, arguments ...string) bool {
		if result := harness.Execute(s.t, stdin, append(arguments, "--cluster", s.Path())...); result.ExitCode != 0 {
			lines := strings.Split(strings.TrimSpace(result.Stderr), "\n")
			s.t.Errorf("%v: %v of %s: exit code %d: %s", s.recorder.GetElapsed(), arguments, origin, result.ExitCode, lines[len(lines)-1])
			return false
		}
		var queries sync.WaitGroup
		for i, address := range addresses {
			queries.Go(func() { s.expectAnswerOrFailure(address, fmt.Sprintf("name%d.%s", i%nameCount, origin), expected) })
		}
		queries.Wait()
		return true
	}
	for generation, arguments := range [][]string{{"zone", "import", "-"}, {"zone", "import", "--replace", "-"}} {
		data := fmt.Sprintf("192.0.2.%d", generation)
		if !runCommand(formatZone(origin, fmt.Sprintf("$GENERATE 0-%d name$ A %s", nameCount-1, data)), "NOERROR ["+data+"]", arguments...) {
			return
		}
		records, err := s.exportZone(origin)
		if count := strings.Count(fmt.Sprint(records), data); err != nil || count != nameCount || len(records) != nameCount+2 {
			s.t.Errorf("%v: export of %s has %d records, %d of them %s, expected %d (error: %v)", s.recorder.GetElapsed(), origin, len(records), count, data, nameCount, err)
		}
	}
	runCommand("", "REFUSED []", "zone", "delete", origin)
}

func TestConcurrentZoneCommandsWithTwoDomainsDown(t *testing.T) {
	const workerCount = 32
	runScenario(t, scenarioOptions{}, func(s *scenario) {
		addresses := listAddresses(s.Processes())
		var lifecycleCount atomic.Int32
		stopCommands := s.startBackground(workerCount, func(ctx context.Context, workerIndex int) {
			s.runZoneLifecycle(fmt.Sprintf("zone%d.test.", workerIndex), addresses)
			lifecycleCount.Add(1)
			if s.t.Failed() {
				// The zone may be left over, which would fail every later import too.
				<-ctx.Done()
			}
		})
		for round := 0; round < s.scaleRounds(6) && !s.t.Failed(); round++ {
			if nodes := s.chooseDomains(2); round%3 == 2 {
				s.loseDisks(emptiedDisk, nil, nodes...)
			} else {
				s.killOrPause(nodes...)
			}
			s.waitForUpdates()
			s.sleepUpTo(2 * time.Second)
			s.restoreAll()
			s.WaitUntilHealthy()
		}
		stopCommands()
		s.t.Logf("%d zones were imported, replaced, exported twice and deleted", lifecycleCount.Load())
	})
}
