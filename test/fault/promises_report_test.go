//go:build promises

package fault_test

import (
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/stripedns/stripedns/test/fault/history"
)

const (
	maxLookupLatency = 200 * time.Millisecond
	// maxListedViolationCount applies to each promise of a campaign.
	maxListedViolationCount = 5
)

// promise is a row of the result.
type promise string

const (
	durabilityPromise promise = "1. An acknowledged update survives"
	freshnessPromise  promise = "2. Lookups are current, and versions never go backwards"
	writtenPromise    promise = "3. Only written data is returned"
	latencyPromise    promise = "4. p99 is within 200 ms with 2 of 5 out"
	atomicityPromise  promise = "5. No update is half-applied"
	quorumPromise     promise = "5. No update succeeds without a quorum"
	spreadingPromise  promise = "6. Failures one after another leave every name available"
	oncePromise       promise = "Contended and repeated updates apply once"
	signaturePromise  promise = "Signed answers validate"
	serialPromise     promise = "A serial is one content, in the order of the updates"
	commandPromise    promise = "A zone command has the effect that its exit code states"
)

var promiseMethods = []struct {
	promise
	method string
}{
	{durabilityPromise, "Names that are written once, in every later lookup and AXFR, and at the end without 2 domains"},
	{freshnessPromise, "Linearizability and versions of changing names, at all front ends of the core and the cells"},
	{writtenPromise, "The records of every answer and transfer against unique values, and 20,000 imported names"},
	{latencyPromise, "Open-loop lookups from the start of each attack; a failure counts as infinite"},
	{atomicityPromise, "Updates of several names, in lookups and AXFR"},
	{quorumPromise, "Updates sent while 3 or 5 domains of the core are down"},
	{spreadingPromise, "Every name is read after half of each domain of the core and of a cell has failed"},
	{oncePromise, "One order of all conditional updates of 4 names, their copies and their lookups"},
	{signaturePromise, "Signatures and NSEC or NSEC3 proofs of each answer"},
	{serialPromise, "IXFR against AXFR of each serial; `dnssec-verify` of each signed AXFR"},
	{commandPromise, "Linearizability of names and ZSK under `import --replace`, `--diff`, `sign`, `unsign` and `delete`"},
}

// event shows that faults had their effect.
type event string

const (
	revocation      event = "cut-off cells without which updates went on"
	cellReplacement event = "cells removed and added"
	lostWrites      event = "files that lost unsynced writes"
	wrongDate       event = "wrong dates seen in HTTP responses"
)

type campaignReport struct {
	// OperationCounts omits requests to a closed port, and lookups without an answer except for latencyPromise.
	OperationCounts map[promise]int
	Violations      map[promise][]string
	Faults          map[string]int
	Events          map[event]int
	// Totals counts the requests by kind and outcome.
	Totals map[string]int
	// WorstLatency is the highest p99 of an attack.
	WorstLatency time.Duration
}

func newCampaignReport() campaignReport {
	return campaignReport{
		OperationCounts: map[promise]int{}, Violations: map[promise][]string{}, Faults: map[string]int{}, Events: map[event]int{}, Totals: map[string]int{},
	}
}

// addViolation ignores nil. It leaves an undecided search to checkHistory or checkRecord, which make the campaign inconclusive.
func (c *campaignReport) addViolation(broken promise, err error) {
	if err != nil && !errors.Is(err, history.ErrUndecided) && len(c.Violations[broken]) < maxListedViolationCount {
		c.Violations[broken] = append(c.Violations[broken], fmt.Sprintf("%.2000s", err))
	}
}

func isInformative(operation history.Operation) bool {
	return operation.Outcome != history.NotDelivered && (!operation.IsRead() || operation.Outcome != history.Unknown)
}

func countOperations(operations []history.Operation, isCounted func(history.Operation) bool) (count int) {
	for _, operation := range operations {
		if isCounted(operation) {
			count++
		}
	}
	return count
}

// checkRegister checks one register, and charges a violation to the promises that it can break.
func (r *promiseRun) checkRegister(name string, operations []history.Operation) (undecided error) {
	promises, check := []promise{freshnessPromise}, history.Check
	switch {
	case name == staticZone:
		promises, check = nil, func(operations []history.Operation) error {
			return history.Check(slices.DeleteFunc(slices.Clone(operations), func(operation history.Operation) bool { return operation.Outcome != history.Invalid }))
		}
	case isCounter(name):
		check = history.CheckCounter
	case strings.HasPrefix(strings.TrimPrefix(name, "*."), "cold"):
		promises = []promise{durabilityPromise}
	case !strings.HasSuffix(name, loadZone) && !strings.HasSuffix(name, wildcardZone):
		promises = []promise{commandPromise}
	}
	if slices.ContainsFunc(operations, func(operation history.Operation) bool { return strings.HasPrefix(operation.Question, "second-") }) {
		promises = append(promises, atomicityPromise)
	}
	for _, checked := range promises {
		r.report.OperationCounts[checked] += countOperations(operations, isInformative)
	}
	for _, operation := range operations {
		if operation.IsRead() && isInformative(operation) {
			r.report.OperationCounts[writtenPromise]++
			if r.validate != nil && operation.Kind == history.Lookup && strings.HasSuffix(name, loadZone) {
				r.report.OperationCounts[signaturePromise]++
			}
		}
	}
	err := check(operations)
	switch text := fmt.Sprint(err); {
	case errors.Is(err, history.ErrUndecided):
		return err
	case strings.Contains(text, "no valid signature") || strings.Contains(text, "records do not prove"):
		promises = []promise{signaturePromise}
	case errors.Is(err, history.ErrUnwrittenValue) || errors.Is(err, history.ErrInvalidResponse):
		promises = append(promises, writtenPromise)
	}
	for _, broken := range promises {
		r.report.addViolation(broken, err)
	}
	return nil
}

func (r *promiseRun) checkOutages() {
	for _, operation := range r.recorder.ListOperations() {
		for _, outage := range r.outages {
			if operation.IsRead() || !isInformative(operation) || operation.Call < outage.start || operation.Call > outage.end {
				continue
			}
			r.report.OperationCounts[quorumPromise]++
			if operation.Outcome == history.Succeeded && operation.Return < outage.end {
				r.report.addViolation(quorumPromise, fmt.Errorf("%+v during the outage %+v", operation, outage))
			}
		}
	}
}

func (r *promiseRun) checkAttacks() {
	for _, attack := range r.attacks {
		var latencies []time.Duration
		for _, operation := range r.probes.ListOperations() {
			if operation.Kind != history.Lookup || operation.Call < attack.start || operation.Call > attack.end ||
				(operation.Register != staticZone && !isCounter(operation.Register)) || slices.Contains(attack.excludedAddresses, operation.Address) {
				continue
			}
			if latencies = append(latencies, operation.Return-operation.Call); operation.Outcome != history.Succeeded {
				latencies[len(latencies)-1] = math.MaxInt64
			}
		}
		slices.Sort(latencies)
		p99 := latencies[len(latencies)*99/100]
		r.report.OperationCounts[latencyPromise] += len(latencies)
		if r.report.WorstLatency = max(r.report.WorstLatency, p99); p99 > maxLookupLatency {
			r.report.addViolation(latencyPromise, fmt.Errorf("p99 of %d lookups is %v in the attack %+v", len(latencies), p99, attack))
		}
	}
}

// checkRecord writes the report. contention is nil if its record is incomplete.
func (r *promiseRun) checkRecord(transferClients *history.TransferClientPair, contention *history.Contention) (err error) {
	byRegister := map[string][]history.Operation{}
	for _, operation := range slices.Concat(r.recorder.ListOperations(), r.probes.ListOperations()) {
		byRegister[operation.Register] = append(byRegister[operation.Register], operation)
		kind := "update"
		if operation.IsRead() {
			kind = string(operation.Kind)
		} else if operation.Question != "" {
			kind = "zone " + strings.Split(operation.Question, " re")[0]
		}
		// A command is recorded for each of its registers.
		if operation.Question == "" || operation.IsRead() || isFirstRegisterOfCommand(operation) {
			r.report.Totals[kind+": "+string(operation.Outcome)]++
		}
	}
	for name, operations := range byRegister {
		err = errors.Join(err, r.checkRegister(name, operations))
	}
	r.checkOutages()
	r.checkAttacks()
	serialCount, comparisonCount := transferClients.CountSerials()
	r.report.OperationCounts[serialPromise] = serialCount + comparisonCount
	r.report.addViolation(serialPromise, transferClients.Check())
	if contention != nil {
		counts := contention.CountEvents()
		r.report.OperationCounts[oncePromise] = counts.Sent + counts.Lookups
		r.report.addViolation(oncePromise, contention.Check())
	}
	if len(r.report.Violations) > 0 || r.t.Failed() || err != nil {
		err = errors.Join(err, fmt.Errorf("%d broken promises", len(r.report.Violations)),
			history.Save(r.getOutputPath("history.jsonl"), r.recorder.ListOperations()), history.Save(r.getOutputPath("probes.jsonl"), r.probes.ListOperations()))
		if contention != nil {
			err = errors.Join(err, contention.Save(r.getOutputPath("contention.jsonl")))
		}
	}
	r.events = append(r.events, fmt.Sprintf("the times in probes.jsonl are higher by %v", r.probes.GetElapsed()-r.recorder.GetElapsed()))
	return errors.Join(err, history.Save(r.getOutputPath(reportFileName), []campaignReport{r.report}),
		os.WriteFile(r.getOutputPath("events.log"), []byte(strings.Join(r.events, "\n")+"\n"), 0o600))
}
