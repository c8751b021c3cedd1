package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/stripedns/stripedns/internal/bench/report"
)

// writeBreakdown shows where the time of a step went, and why its last machines were last.
func writeBreakdown(w io.Writer, s *step) {
	senders := filterMachines(s.machines, func(m machine) bool { return m.lookups.Scheduled > 0 && !m.IsAttacked })
	slices.SortStableFunc(senders, func(a, b machine) int {
		return cmp.Or(cmp.Compare(a.lookups.P99, b.lookups.P99), cmp.Compare(b.lookups.CorrectPercent, a.lookups.CorrectPercent))
	})
	fmt.Fprintf(w, "\n## %s\n\n", s.label)
	writeHeading(w, "Machines that are not attacked", "Count", "Servers computing", "Servers in the kernel", "Generator", "Network and other",
		"Withheld", "Idle", "Threads that wait for a core", "Disk busy", "Packets/s", "MB/s")
	boundary := len(senders) * 9 / 10
	writeUsageRow(w, "Fastest 90% by p99", senders[:boundary])
	writeUsageRow(w, "Slowest 10%", senders[boundary:])
	for _, m := range slices.Backward(senders[max(boundary, len(senders)-maxListLength):]) {
		writeUsageRow(w, fmt.Sprintf("Machine %d (%s), p99 %s", m.Index, m.Site, formatNumber(m.lookups.P99, 0, "")), []machine{m})
	}
	core := filterMachines(s.machines, func(m machine) bool { return isInCore(m) && !m.IsSender && !m.IsAttacked })
	if writeUsageRow(w, "Core", core); len(core) > 0 {
		busiest := slices.MinFunc(core, func(a, b machine) int { return cmp.Compare(a.Usage[idleSeconds], b.Usage[idleSeconds]) })
		writeUsageRow(w, fmt.Sprintf("Machine %d, the least idle of the core", busiest.Index), []machine{busiest})
	}
	fmt.Fprintln(w, "\nThree figures are the median, the 90th percentile and the maximum.")
	fmt.Fprintln(w)
	for _, note := range slices.Concat(describeLatencies(s, senders), describeCosts(s), describeWaits(s), describeOutcomes(s)) {
		fmt.Fprintln(w, "-", note)
	}
}

func writeUsageRow(w io.Writer, name string, machines []machine) {
	if len(machines) == 0 {
		return
	}
	u, generatorSeconds := sumUsage(machines), 0.0
	for _, m := range machines {
		generatorSeconds += m.generatorCoreCount * m.Usage[elapsedSeconds]
	}
	cells := []string{name, strconv.Itoa(len(machines))}
	// The kernel samples the machine's times at each tick, so the rest can come out slightly negative.
	otherSeconds := max(0, u[busySeconds]-u[serverUserSeconds]-u[serverKernelSeconds]-generatorSeconds)
	for _, seconds := range []float64{u[serverUserSeconds], u[serverKernelSeconds], generatorSeconds, otherSeconds, u[withheldSeconds], u[idleSeconds]} {
		cells = append(cells, formatNumber(u.getPercent(seconds), 0, "%"))
	}
	getRate := func(name quantity) float64 { return u[name] / u[elapsedSeconds] }
	writeRow(w, append(cells, formatNumber(getRate(serverQueuedSeconds), 1, ""), formatNumber(100*getRate(diskSeconds), 0, "%"),
		formatNumber(getRate(sentPackets), 0, ""), formatNumber(getRate(sentBytes)/1e6, 1, ""))...)
}

// describeLatencies takes senders in the order of their p99.
func describeLatencies(s *step, senders []machine) (notes []string) {
	if len(senders) > 0 {
		notes = append(notes, fmt.Sprintf("The machines had a p50 of %s and a p99 of %s. Their hosts withheld %s%% of the CPU time.",
			formatSpread(senders, 1, func(m machine) float64 { return float64(m.lookups.P50) }),
			formatSpread(senders, 1, func(m machine) float64 { return float64(m.lookups.P99) }),
			formatSpread(senders, 0, func(m machine) float64 { return m.Usage.getWithheldPercent() })))
	}
	// Every lookup of a cell depends on its most starved machine, which need not be the one with the highest p99.
	bySite := map[string][]machine{}
	for _, m := range senders {
		bySite[m.Site] = append(bySite[m.Site], m)
	}
	getMedian := func(site string) float64 { return float64(bySite[site][(len(bySite[site])-1)/2].lookups.P99) }
	if sites := slices.Sorted(maps.Keys(bySite)); len(sites) > 1 {
		slices.SortStableFunc(sites, func(a, b string) int { return cmp.Compare(getMedian(b), getMedian(a)) })
		var slowest []string
		for _, site := range truncateList(sites) {
			starved := slices.MaxFunc(bySite[site], func(a, b machine) int { return cmp.Compare(a.Usage.getWithheldPercent(), b.Usage.getWithheldPercent()) })
			slowest = append(slowest, fmt.Sprintf("%s (%s; up to %.0f%% withheld, from machine %d)",
				site, formatNumber(getMedian(site), 1, ""), starved.Usage.getWithheldPercent(), starved.Index))
		}
		notes = append(notes, fmt.Sprintf("The median machine of each cell had a p99 of %s. The slowest cells were %s.",
			formatSpread(sites, 1, getMedian), strings.Join(slowest, ", ")))
	}
	var seconds []string
	for _, second := range s.result.FindSeries(report.SeriesLookups).Summarize().Seconds {
		seconds = append(seconds, formatNumber(second.P99, 0, ""))
	}
	return append(notes, fmt.Sprintf("The p99 of each second of the whole step was %s.", strings.Join(seconds, " ")))
}

func describeCosts(s *step) (notes []string) {
	if s.isLimit() {
		return nil
	}
	lookupCount, updateCount := summarizeFromOnset(s.result, report.SeriesLookups).Correct, summarizeFromOnset(s.result, report.SeriesUpdates).Correct
	core, cells := filterMachines(s.machines, isInCore), filterMachines(s.machines, isInCell)
	addCost := func(subject string, machines []machine, request string, count uint64) {
		if u := sumUsage(machines); len(u) > 0 && count > 0 {
			notes = append(notes, fmt.Sprintf("%s, all work came to %.0f µs of the servers' CPU time, %.2f packets and %.0f bytes for each %s.", subject,
				1e6*(u[serverUserSeconds]+u[serverKernelSeconds])/float64(count), u[sentPackets]/float64(count), u[sentBytes]/float64(count), request))
		}
	}
	addCost("On the machines that are not attacked", s.machines, "correct lookup", lookupCount)
	if len(cells) > 0 {
		addCost("On those of the cells", cells, "correct lookup", lookupCount)
		addCost("On those of the core", core, "acknowledged update", updateCount)
	}
	addMemory := func(part string, machines []machine) {
		if servers := listServers(machines); len(servers) > 0 {
			notes = append(notes, fmt.Sprintf("The %d %s servers had %s MB resident, and %s MB at their peak.", len(servers), part,
				formatSpread(servers, 0, getResidentMegabytes), formatSpread(servers, 0, func(server serverMemory) float64 { return float64(server.PeakBytes) / 1e6 })))
		}
	}
	addMemory("core", core)
	addMemory("cell", cells)
	generator := s.result.Generator
	return append(notes, fmt.Sprintf("The generators verified %d signatures, fell up to %v ms behind and dropped %d messages.",
		generator.VerifiedSignatureCount, report.ConvertDuration(generator.MaxSendDelay), generator.DropCount))
}

// describeWaits says for what the updates and the pending lookups have waited.
func describeWaits(s *step) (notes []string) {
	counters := sumCounters(s.machines)
	formatRatio := func(numerator, denominator string, factor float64, unit string) string {
		return formatNumber(factor*counters["stripedns_"+numerator]/counters["stripedns_"+denominator], 1, unit)
	}
	if counters["stripedns_cell_feed_commits_total"] > 0 {
		notes = append(notes, fmt.Sprintf("On average, a round of writes took %s, a commit %s, and a round trip from a leader to a cell %s.",
			formatRatio("update_round_microseconds_total", "update_rounds_total", 1e-3, " ms"),
			formatRatio("cell_feed_commit_microseconds_total", "cell_feed_commits_total", 1e-3, " ms"),
			formatRatio("cell_feed_report_microseconds_total", "cell_feed_reports_total", 1e-3, " ms")))
	}
	if counters["stripedns_cell_deferred_lookups_total"] > 0 {
		notes = append(notes, fmt.Sprintf("A pending key waited %s for the core on average. %s of the reads went to a neighbor, and %.0f leases lapsed.",
			formatRatio("cell_deferred_microseconds_total", "cell_deferred_lookups_total", 1e-3, " ms"),
			formatRatio("cell_neighbor_reads_total", "cell_reads_total", 100, "%"), counters["stripedns_cell_lease_lapses_total"]))
	}
	if count := counters["stripedns_sequencer_update_delay_seconds_count"]; count > 0 {
		notes = append(notes, fmt.Sprintf("Of the %.0f updates that got a serial, %s had it within 2 s.", count,
			formatRatio("sequencer_update_delay_seconds_bucket{le=2}", "sequencer_update_delay_seconds_count", 100, "%")))
	}
	return notes
}

func describeOutcomes(s *step) (notes []string) {
	if len(s.floods) > 0 {
		notes = append(notes, fmt.Sprintf("The %d flooded ports got %s datagrams a second.", len(s.floods),
			formatSpread(s.floods, 0, func(flood report.Flood) float64 { return float64(flood.SentCount) / flood.Seconds })))
	}
	if s.health != "" {
		notes = append(notes, fmt.Sprintf("The cluster was %s.", s.health))
	}
	if final := s.result.FindSeries(report.SeriesFinalCheck).Summarize(); final.Scheduled > 0 {
		notes = append(notes, fmt.Sprintf("Of %d updated names, %d were verified after the step.", final.Scheduled, final.Correct))
	}
	if s.result.Unanswered != (report.Unanswered{}) {
		notes = append(notes, fmt.Sprintf("The whole step had these %v.", s.result.Unanswered))
	}
	for _, example := range truncateList(s.result.WrongExamples) {
		notes = append(notes, "**Wrong:** "+example)
	}
	return notes
}
