//go:build promises

package fault_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/test/fault/machine"
	"github.com/stripedns/stripedns/test/harness"
	"github.com/stripedns/stripedns/test/harness/binaries"
)

// plantedViolation is a bug that is patched into the binary, or a fault beyond the promises. The check must report it.
type plantedViolation struct {
	name, campaign string
	expected       promise
	patches        []binaries.Patch
	settings       []string
	// faults replaces those of the campaign. Each runs once.
	faults []fault
}

func (p plantedViolation) applyTo(c campaign) campaign {
	c.faults, c.cluster.settings, c.evidence = p.faults, p.settings, nil
	return c
}

func patchSource(path, original, replacement string) []binaries.Patch {
	return []binaries.Patch{{Path: "internal/" + path, Original: original, Replacement: replacement}}
}

var plantedViolations = []plantedViolation{
	{
		name: "log-without-sync", campaign: "power", expected: durabilityPromise, faults: []fault{cutPowerOfAll},
		patches: patchSource("kv/pebbledisk/filesystem.go", "err := f.thread.AppendAndSync(f.Fd(), f.buffer)", "_, err := f.File.Write(f.buffer)"),
	},
	{
		name: "read-without-lease", campaign: "sites", expected: freshnessPromise, faults: []fault{cutOffCell},
		patches: patchSource("kv/ramtable/cell.go", "ok = t.cell.hasLease == nil || t.cell.hasLease(requested)", "ok = true"),
	},
	{
		name: "commit-before-invalidation", campaign: "sites", expected: freshnessPromise, faults: []fault{partitionDomains},
		patches: patchSource("kv/cellfeed/feed.go", "return indexes[kv.GroupSize-kv.Quorum]", "return indexes[kv.GroupSize-1] + 1000"),
	},
	{name: "three-slow-clocks", campaign: "one-cell", expected: freshnessPromise, faults: []fault{stopThreeClocksOfCell}},
	{
		name: "lease-ignores-suspension", campaign: "clocks", expected: freshnessPromise, faults: []fault{suspendCell, suspendCell},
		patches: slices.Concat(
			patchSource("base/bootclock/bootclock.go", "time.Duration(value.Nano())}", "instant.Sub(start)}"),
			patchSource("base/bootclock/bootclock.go", "var lastReading", "var start = time.Now()\nvar lastReading"),
		),
	},
	{
		name: "wrong-address", campaign: "power", expected: writtenPromise, faults: []fault{cutPowerOfCell},
		patches: slices.Concat(
			patchSource("kv/erasure/seal.go", "import (", `import ("bytes";`),
			patchSource("kv/erasure/seal.go", "return padded[:valueSize:valueSize], nil",
				"return bytes.Replace(padded[:valueSize], []byte{10, 0, 64}, []byte{10, 1, 64}, 1), nil"),
		),
	},
	{name: "three-domains-paused", campaign: "latency", expected: latencyPromise, faults: []fault{measureThreePausedDomains}},
	{
		name: "lock-read-as-committed", campaign: "power", expected: atomicityPromise, faults: []fault{failRandomProcesses, partitionDomains},
		patches: patchSource("kv/transaction/read.go", "getVisible(current == phaseCommitted)", "getVisible(true)"),
	},
	{name: "outage-with-a-quorum", campaign: "power", expected: quorumPromise, faults: []fault{recordOutageOfTwoDomains}},
	{
		name: "no-evacuation", campaign: "spreading", expected: spreadingPromise, faults: []fault{failHalfOfEachDomain},
		settings: []string{`storage.dead_server_timeout="0s"`},
	},
	{
		name: "no-receipts", campaign: "power", expected: oncePromise, faults: []fault{cutPowerOfCell},
		patches: patchSource("dns/listener/signed.go", "Fingerprint: binary.BigEndian.Uint64(signature.MAC)", "Fingerprint: binary.BigEndian.Uint64(signature.MAC) + uint64(time.Now().UnixNano())"),
	},
	{
		name: "wrong-signature", campaign: "clocks", expected: signaturePromise, faults: []fault{cutPowerOfCell},
		patches: patchSource("dns/dnssec/signature.go", "pending.signature.Data, fields = append(", "if fields[0][0] < 16 { fields[0][1]++ }; pending.signature.Data, fields = append("),
	},
	{
		name: "transfer-with-later-changes", campaign: "power", expected: serialPromise, faults: []fault{failRandomProcesses},
		patches: patchSource("dns/changelog/view.go", "increment int) {", "increment int) { if true { return }"),
	},
	{
		name: "catalog-not-published", campaign: "sites", expected: commandPromise, faults: []fault{partitionDomains, cutOffCore},
		patches: patchSource("catalog/publication.go", "return p.publications.join(ctx)", "if version > 30 { return nil }; return p.publications.join(ctx)"),
	},
}

func stopThreeClocksOfCell(r *promiseRun) {
	r.changeClocks(r.Cells[0][:3], func(_ *harness.Process, clockError *machine.ClockError) { clockError.DriftPerMille = -900 })
	cutOffCell(r)
}

func measureThreePausedDomains(r *promiseRun) {
	r.measureAttack(func([]*harness.Process) []*harness.Process {
		targets := r.chooseServers(3)
		r.pauseOnly(targets...)
		return targets
	})
}

func recordOutageOfTwoDomains(r *promiseRun) {
	r.killOnly(r.chooseDomains(2)...)
	r.holdOutage(attackDuration)
}

// TestDetectPlantedViolations writes to result.md whether the check has reported each.
func TestDetectPlantedViolations(t *testing.T) {
	if *outputFlag == "" {
		t.Skip("benchmarks/promises.sh runs this test")
	}
	group, rows := newCampaignGroup(), make([]string, len(plantedViolations))
	for index, planted := range plantedViolations {
		if !regexp.MustCompile(*onlyFlag).MatchString(planted.name) {
			continue
		}
		binary := buildWithClocks(t, planted.patches...)
		group.Go(func() error {
			result, verdict := runCampaign(t, planted.name, binary, 0, "-campaign", planted.campaign, "-planted", planted.name), "reported"
			if len(result.Violations[planted.expected]) == 0 {
				verdict = "MISSED"
				t.Errorf("%s has not broken %q", planted.name, planted.expected)
			}
			rows[index] = fmt.Sprintf("| %s | %s | %s |\n", planted.name, planted.expected, verdict)
			return nil
		})
	}
	_ = group.Wait()
	text := "\n| Planted violation | Promise | Result |\n| --- | --- | --- |\n"
	for _, row := range rows {
		text += row
	}
	require.NoError(t, os.WriteFile(filepath.Join(*outputFlag, "result.md"), []byte(text), 0o600))
}
