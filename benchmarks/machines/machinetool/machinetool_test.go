package main

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/stripedns/stripedns/internal/bench/report"
	"github.com/stripedns/stripedns/internal/kv"
)

func TestLimitWaitsForTheSecondPartner(t *testing.T) {
	const millisecond = time.Millisecond
	// The lookups arrive at 0, 10, 20 and 30 ms.
	recorder := newLimitRecorder(100, 40*millisecond)
	var expected report.Histogram
	expectLatencies := func(latencies ...time.Duration) {
		t.Helper()
		for _, latency := range latencies {
			expected.RecordLatency(latency * millisecond)
		}
		expected.Scheduled = 4
		require.Equal(t, expected, report.MergeHistograms(recorder.series.Intervals))
	}
	recorder.recordReply(0, 5*millisecond, 6*millisecond)
	recorder.recordReply(0, 25*millisecond, 26*millisecond)
	expectLatencies()
	recorder.recordReply(3, 15*millisecond, 40*millisecond)
	expectLatencies(40, 30)
	recorder.recordReply(2, 35*millisecond, 50*millisecond)
	expectLatencies(30)
	recorder.recordReply(1, 35*millisecond, 30*millisecond+limitTimeout+1)
	expectLatencies()
}

func TestLimitSurvivesTwoPausedMachinesButNotThree(t *testing.T) {
	times := stepTimes{startSeconds: time.Now().Unix() + 2, duration: 100 * time.Millisecond}
	var group errgroup.Group
	results := map[int]*report.Result{2: {}, 3: {}}
	for pausedCount, result := range results {
		var conns []*net.UDPConn
		var addresses []netip.AddrPort
		for range kv.GroupSize {
			conn, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
			require.NoError(t, err)
			defer conn.Close()
			conns, addresses = append(conns, conn), append(addresses, conn.LocalAddr().(*net.UDPAddr).AddrPort())
		}
		for index, conn := range conns {
			options := limitOptions{stepTimes: times, partners: addresses[:1], tick: 10 * time.Millisecond, isPaused: index >= kv.GroupSize-pausedCount}
			if index == 0 {
				options.partners, options.rate = addresses[1:], 100
			}
			group.Go(func() error {
				own, err := measureLimit(conn, &options)
				if err == nil && index == 0 {
					*result = *own
				}
				return err
			})
		}
	}
	require.NoError(t, group.Wait())
	require.Positive(t, results[2].FindSeries(report.SeriesLookups).Summarize().Correct)
	require.EqualValues(t, 10, results[3].FindSeries(report.SeriesLookups).Summarize().Lost)
}

func TestUsageIncludesTheServersTime(t *testing.T) {
	pidPath := filepath.Join(t.TempDir(), "pids")
	require.NoError(t, os.WriteFile(pidPath, fmt.Appendf(nil, "7 %d\n", os.Getpid()), 0o600))
	servers, err := readServers(pidPath)
	require.NoError(t, err)
	require.Contains(t, servers, "node7")
	self, err := procfs.Self()
	require.NoError(t, err)
	for stat := (procfs.ProcStat{}); stat.UTime < 2; {
		stat, err = self.Stat()
		require.NoError(t, err)
	}
	actual, err := readUsage(servers)
	require.NoError(t, err)
	require.GreaterOrEqual(t, actual[serverUserSeconds], 0.02)
}

// writeMachine writes the files of a step of 4 s, with one lookup and one update in each interval. The host of a sender withholds
// as many percent of the CPU time as the lookups take milliseconds. Those of the first second take ten times as long.
func writeMachine(t *testing.T, directory, label string, sample machineSample, latency time.Duration, edit func(*report.Result)) string {
	t.Helper()
	prefix := filepath.Join(directory, fmt.Sprint("machine", sample.Index), label)
	require.NoError(t, os.MkdirAll(filepath.Dir(prefix), 0o700))
	if withheld := float64(latency.Milliseconds()); !sample.IsAttacked {
		sample.Usage = usage{elapsedSeconds: 3, busySeconds: 40, idleSeconds: 60 - withheld, withheldSeconds: withheld, serverUserSeconds: 25}
	}
	sample.MachineCount = 4
	var content bytes.Buffer
	writer := gzip.NewWriter(&content)
	require.NoError(t, json.NewEncoder(writer).Encode(sample))
	require.NoError(t, writer.Close())
	require.NoError(t, os.WriteFile(prefix+sampleSuffix, content.Bytes(), 0o600))
	if !sample.IsSender {
		return prefix
	}
	result := &report.Result{Start: time.Unix(1000, 0), Duration: 4 * time.Second}
	for _, name := range []string{report.SeriesLookups, report.SeriesUpdates} {
		series := report.Series{Name: name}
		for offset := time.Duration(0); offset < result.Duration; offset += report.IntervalDuration {
			interval := series.GetInterval(offset)
			if interval.Scheduled++; offset < time.Second {
				interval.RecordLatency(10 * latency)
			} else {
				interval.RecordLatency(latency)
			}
		}
		result.AddSeries(series)
	}
	if edit != nil {
		edit(result)
	}
	content.Reset()
	require.NoError(t, writeCompressedResult(&content, result))
	require.NoError(t, os.WriteFile(prefix+resultSuffix, content.Bytes(), 0o600))
	return prefix
}

const pausedLabel = "1000-main-paused-20-20"

// writeRun writes a limit step and a paused step, and returns the prefix of the last machine's files of the latter.
func writeRun(t *testing.T, edit func(*report.Result)) (directory, lastPrefix string) {
	t.Helper()
	directory = t.TempDir()
	for _, label := range []string{"0990-main-limit-paused-20-0", pausedLabel} {
		fast, slow := 2*time.Millisecond, 4*time.Millisecond
		if label == pausedLabel {
			fast, slow = 8*time.Millisecond, 32*time.Millisecond
		}
		writeMachine(t, directory, label, machineSample{Index: 0, Site: coreSite, Servers: []serverMemory{{9e9, 9e9}}}, 20*time.Millisecond, nil)
		writeMachine(t, directory, label, machineSample{Index: 1, Site: "cell1", IsAttacked: true, Servers: []serverMemory{{7e8, 8e8}}}, 0, nil)
		counters := map[string]float64{report.CellReadCounter: 100, report.PendingReadCounter: 9}
		writeMachine(t, directory, label, machineSample{Index: 2, Site: "cell1", IsSender: true, Counters: counters}, fast, nil)
		lastPrefix = writeMachine(t, directory, label, machineSample{Index: 3, Site: "cell2", IsSender: true}, slow, edit)
	}
	return directory, lastPrefix
}

func TestReportAccountsForAStep(t *testing.T) {
	directory, _ := writeRun(t, func(result *report.Result) { result.FindSeries(report.SeriesUpdates).Intervals[39].Scheduled += 15 })
	var output strings.Builder
	require.NoError(t, writeReport(&output, directory, false))
	for _, expected := range []string{
		"| main-paused-20-20 | 20 | 0.0000% | 0 | 8.1 | 32.3 | 32.3 | 8.0 | 9.00% | 80.000% | 32 / inf | 20.0% | 700 |",
		"| Machine 3 (cell2), p99 32 | 1 | 25% | 0% | 0% | 15% | 32% | 28% |",
		"On those of the cells, all work came to 833333 µs",
		"On those of the core, all work came to 416667 µs",
		"The slowest cells were cell2 (32.3; up to 32% withheld, from machine 3), cell1",
	} {
		require.Contains(t, output.String(), expected)
	}
	merged, err := report.Load(filepath.Join(directory, pausedLabel+".json"))
	require.NoError(t, err)
	require.EqualValues(t, 80, merged.FindSeries(report.SeriesLookups).Summarize().Correct)
}

func TestReportCountsRequestsThatFailJustBeforeTheOnset(t *testing.T) {
	directory, _ := writeRun(t, func(result *report.Result) { result.FindSeries(report.SeriesUpdates).Intervals[9].Scheduled += 20 })
	var output strings.Builder
	require.NoError(t, writeReport(&output, directory, true))
	require.Contains(t, output.String(), "| 80.000% |")
}

func TestReportFailsForAWrongAnswerBeforeTheOnset(t *testing.T) {
	directory, _ := writeRun(t, func(result *report.Result) {
		result.FindSeries(report.SeriesLookups).Intervals[1] = report.Histogram{Scheduled: 1, Wrong: 1}
	})
	require.ErrorContains(t, writeReport(new(strings.Builder), directory, true), "1 answers were wrong")
}

func TestReportFailsForAMissingGenerator(t *testing.T) {
	directory, prefix := writeRun(t, nil)
	require.NoError(t, os.Truncate(prefix+resultSuffix, 0))
	var output strings.Builder
	require.ErrorContains(t, writeReport(&output, directory, true), "machine3: no result")
	require.Contains(t, output.String(), "1 files missing")
}

func TestReportFailsForAMissingMachineButNotForAnImporter(t *testing.T) {
	directory, prefix := writeRun(t, nil)
	require.NoError(t, os.Mkdir(filepath.Join(directory, "importer"), 0o700))
	require.NoError(t, writeReport(new(strings.Builder), directory, true))
	require.NoError(t, os.RemoveAll(filepath.Dir(prefix)))
	require.ErrorContains(t, writeReport(new(strings.Builder), directory, true), "machine 3: no sample")
}
