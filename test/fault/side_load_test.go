package fault_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/test/fault/history"
	"github.com/stripedns/stripedns/test/harness"
)

// The loads of this file run beside the recorded one, in zones of their own, and check each result at once.
const (
	aliasZone       = "alias.test."
	undoZone        = "undo.test."
	retryInterval   = 50 * time.Millisecond
	aliasQueryCount = 4
)

func (s *scenario) repeatInBackground(interval time.Duration, work func()) (stop func()) {
	return s.startBackground(1, func(context.Context, int) { work(); time.Sleep(interval) })
}

func chooseProcess(processes []*harness.Process) *harness.Process {
	return processes[rand.IntN(len(processes))]
}

// sendUntilAcknowledged repeats one signed message, which therefore applies once. It returns false if ctx ends or the update is refused.
func (s *scenario) sendUntilAcknowledged(ctx context.Context, update *dns.Msg) bool {
	for message := s.SignUpdate(update); ctx.Err() == nil; time.Sleep(retryInterval) {
		switch rcode, err := chooseProcess(s.Processes()).TrySend("tcp", message); {
		case err != nil, rcode == dns.RcodeServerFailure, rcode == dns.RcodeRefused: // A zone without a live signer refuses updates.
		case rcode == dns.RcodeSuccess:
			return true
		default:
			s.t.Errorf("%v: RCODE is %s, expected NOERROR for %v", s.recorder.GetElapsed(), dns.RcodeToString[rcode], update)
			<-ctx.Done()
		}
	}
	return false
}

// moveAliases creates a target, points a CNAME record at it and deletes the previous target, in three updates that take no
// lock. At no instant does the record point at an absent name.
func (s *scenario) moveAliases() (stop func()) {
	const name = "www." + aliasZone
	formatTarget := func(step int64) string { return fmt.Sprintf("target%d.%s", step, aliasZone) }
	s.ImportZone(formatZone(aliasZone, "www CNAME target0", "target0 A 192.0.2.1"))
	var acknowledgedStep, answerCount atomic.Int64
	stopUpdates := s.startBackground(1, func(ctx context.Context, _ int) {
		step := acknowledgedStep.Load() + 1
		if !s.sendUntilAcknowledged(ctx, harness.NewReplacement(s.t, aliasZone, formatTarget(step)+" 60 A 192.0.2.1")) ||
			!s.sendUntilAcknowledged(ctx, harness.NewReplacement(s.t, aliasZone, name+" 60 CNAME "+formatTarget(step))) {
			return
		}
		acknowledgedStep.Store(step)
		deletion := new(dns.Msg).SetUpdate(aliasZone)
		deletion.RemoveName([]dns.RR{&dns.ANY{Hdr: dns.RR_Header{Name: formatTarget(step - 1)}}})
		s.sendUntilAcknowledged(ctx, deletion)
	})
	stopQueries := s.startBackground(aliasQueryCount, func(ctx context.Context, _ int) {
		time.Sleep(10 * time.Millisecond)
		lowestStep, step := acknowledgedStep.Load(), int64(-1)
		response, err := chooseProcess(s.Processes()).TryQuery(name, dns.TypeA)
		if err != nil || response.Rcode == dns.RcodeServerFailure {
			return
		}
		if answerCount.Add(1); len(response.Answer) == 2 {
			_, _ = fmt.Sscanf(response.Answer[1].Header().Name, "target%d.", &step) // An error leaves -1.
		}
		if step < lowestStep {
			s.t.Errorf("%v: expected the address of target %d or a later one in %v", s.recorder.GetElapsed(), lowestStep, response)
			<-ctx.Done()
		}
	})
	return func() {
		stopQueries()
		stopUpdates()
		s.t.Logf("%s: %d moves of the alias, %d answers", s.t.Name(), acknowledgedStep.Load(), answerCount.Load())
		if acknowledgedStep.Load() == 0 || answerCount.Load() == 0 {
			s.t.Error("expected at least one move and one answer")
		}
	}
}

// readUndoZone returns the serial and the sorted records of undoZone, without those that the cluster maintains.
func (s *scenario) readUndoZone(ctx context.Context) (serial uint32, lines []string) {
	for ; ctx.Err() == nil; time.Sleep(retryInterval) {
		records, err := history.RequestTransfer(new(dns.Msg).SetAxfr(undoZone), chooseProcess(s.Processes()).DNS, s.File.TSIG)
		if err != nil {
			continue
		}
		for _, record := range records {
			if slices.Contains([]uint16{dns.TypeA, dns.TypeNS, dns.TypeCNAME}, record.Header().Rrtype) {
				lines = append(lines, record.String())
			}
		}
		return records[0].(*dns.SOA).Serial, slices.Sorted(slices.Values(lines))
	}
	return 0, nil
}

// revertChanges changes a mirrored wildcard, a CNAME record and a split delegation, and reverts that with `zone undo`, again and again.
// After each undo the zone must have its first records. denial is a kind of chain, or "unsigned".
func (s *scenario) revertChanges(denial string) (stop func()) {
	s.ImportZone(formatZone(undoZone, "* A 192.0.2.1", "www CNAME other", "provider NS ns.invalid.", "$GENERATE 1-60 host$.provider A 192.0.2.1"))
	if denial != "unsigned" {
		s.Run("zone", "sign", "--denial", denial, undoZone)
	}
	_, expected := s.readUndoZone(s.t.Context())
	var undoCount atomic.Int32
	stopRounds := s.startBackground(1, func(ctx context.Context, _ int) {
		from, _ := s.readUndoZone(ctx)
		address := fmt.Sprintf(" 60 A 10.0.0.%d", undoCount.Load()%256)
		change := harness.NewReplacement(s.t, undoZone, "*."+undoZone+address, "host1.provider."+undoZone+address, "www."+undoZone+" 60 CNAME elsewhere.invalid.")
		deletion := new(dns.Msg).SetUpdate(undoZone)
		deletion.RemoveName(harness.ParseRecords(s.t, "provider."+undoZone+address, "host2.provider."+undoZone+address))
		if !s.sendUntilAcknowledged(ctx, change) || !s.sendUntilAcknowledged(ctx, deletion) {
			return
		}
		to, _ := s.readUndoZone(ctx)
		for ctx.Err() == nil && s.Execute("zone", "undo", undoZone, "--from", fmt.Sprint(from), "--to", fmt.Sprint(to), "--yes").ExitCode != 0 {
			time.Sleep(time.Second)
		}
		response, err := chooseProcess(s.Processes()).TryQuery("www."+undoZone, dns.TypeA)
		isWrong := err == nil && response.Rcode != dns.RcodeServerFailure && !slices.Contains(harness.ListData(response.Answer), "192.0.2.1")
		if _, actual := s.readUndoZone(ctx); ctx.Err() == nil && (isWrong || !slices.Equal(actual, expected)) {
			s.t.Errorf("%v: after the undo of serials %d to %d, the response is %v and the zone has\n%s", s.recorder.GetElapsed(), from, to, response, strings.Join(actual, "\n"))
			<-ctx.Done()
		}
		undoCount.Add(1)
		time.Sleep(time.Second)
	})
	return func() {
		defer stopRounds()
		start := undoCount.Load()
		harness.WaitUntil(s.t, "a further undo ends", func() error {
			if undoCount.Load() == start && !s.t.Failed() {
				return errors.New("none has")
			}
			return nil
		})
		s.t.Logf("%s: %d undos", s.t.Name(), undoCount.Load())
	}
}
