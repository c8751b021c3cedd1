package main

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/bench/load"
	"github.com/stripedns/stripedns/internal/bench/registry"
	"github.com/stripedns/stripedns/internal/bench/report"
	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/test/harness"
)

func TestDecodeColumnRejectsMixedVersions(t *testing.T) {
	lists := [kv.DataFragments][]byte{appendEntry(nil, 1, []byte("first")), nil, appendEntry(nil, 2, []byte("a longer value"))}
	var decoder rowDecoder
	for column := range decoder.cells {
		decoder.cells[column].data = slices.Clone(encodeCell(lists, column))
	}
	for _, columns := range [][]int{{1, 2, 3}, {1, 2, 4}, {1, 3, 4}, {2, 3, 4}} {
		list, ok := decoder.decodeColumn(columns, 0)
		if value, _, _ := findEntry(list, 1); !ok || string(value) != "first" {
			t.Errorf("columns %v give %q, %t, expected \"first\"", columns, value, ok)
		}
	}
	decoder.cells[3].versions[1]++
	for _, columns := range [][]int{{1, 2, 3}, {2, 3, 4}} {
		if _, ok := decoder.decodeColumn(columns, 0); ok {
			t.Errorf("columns %v were decoded, expected a version mismatch", columns)
		}
	}
}

// The first bytes of a row belong to a hash, and can look like the hint of a sealed value.
func TestParityHasNoTrailer(t *testing.T) {
	for prefix := range uint64(1 << 16) {
		lists := [kv.DataFragments][]byte{appendEntry(nil, prefix<<48, make([]byte, 300))}
		if actual, expected := len(encodeCell(lists, kv.DataFragments)), len(lists[0]); actual != expected {
			t.Fatalf("the parity for the key prefix %#x has %d bytes, expected %d", prefix, actual, expected)
		}
	}
}

// startServers returns 5 running servers and a function to stop each.
func startServers(t *testing.T, source *registry.Zone, key config.TSIG) (servers []*server, stops []func()) {
	t.Helper()
	cluster := &config.Cluster{TSIG: key}
	basePort := harness.ReservePorts(t, 2*kv.GroupSize)
	formatAddress := func(offset int) string { return fmt.Sprintf("127.0.0.1:%d", basePort+offset) }
	for index := range kv.GroupSize {
		cluster.Nodes = append(cluster.Nodes, config.Node{DNS: formatAddress(2 * index), Peer: formatAddress(2*index + 1), HTTP: "127.0.0.1:0"})
	}
	for index := range kv.GroupSize {
		s, err := newServer(cluster, source, index)
		require.NoError(t, err)
		ctx, cancel := context.WithCancel(t.Context())
		result := make(chan error)
		go func() { result <- s.serve(ctx) }()
		stop := sync.OnceFunc(func() {
			cancel()
			if err := <-result; err != nil {
				t.Errorf("server %d: %v", index, err)
			}
		})
		t.Cleanup(stop)
		servers, stops = append(servers, s), append(stops, stop)
	}
	return servers, stops
}

func waitUntilLive(t *testing.T, servers []*server, expected liveness) {
	t.Helper()
	deadline := time.Now().Add(time.Minute)
	for slices.ContainsFunc(servers, func(s *server) bool { return s.member.getLiveness(readClock()) != expected }) {
		if time.Now().After(deadline) {
			t.Fatalf("liveness did not become %v", expected)
		}
		time.Sleep(timerInterval)
	}
}

func TestUpdatesSurviveTwoFailures(t *testing.T) {
	leaseDuration, maxQueryAge, readTimeout, callTimeout = 20*time.Second, time.Minute, time.Minute, time.Minute
	source, err := registry.NewZone(registry.NewSpec(2000))
	require.NoError(t, err)
	workload := load.NewConfig(source)
	workload.Timeout = time.Minute
	workload.TSIG = config.TSIG{Algorithm: "hmac-sha256", Name: "test", Secret: "c2VjcmV0"}
	servers, stops := startServers(t, source, workload.TSIG)
	waitUntilLive(t, servers, liveness{true, true, true, true, true})
	entry := servers[0].frontEnd
	addresses := []netip.AddrPort{entry.dnsConn.LocalAddress()}
	schedule := load.Schedule{{Rate: 300, Duration: time.Second}}
	workload.Lookups = []load.Stream{{Name: report.SeriesLookups, Transport: load.UDP, Servers: addresses, Schedule: schedule}}
	workload.Updates.Transport, workload.Updates.Servers, workload.Updates.Schedule = load.UDP, addresses, schedule
	generator, err := load.NewGenerator(workload)
	require.NoError(t, err)
	defer generator.Close()
	generator.Run(t.Context())

	stops[3]()
	stops[4]()
	// This spares the wait for the end of the leases.
	for _, s := range servers[:3] {
		s.member.probedAt[3].Store(0)
		s.member.probedAt[4].Store(0)
	}
	waitUntilLive(t, servers[:3], liveness{true, true, true})
	require.NoError(t, generator.CheckUpdatedNames(t.Context()))
	result := generator.BuildResult()
	for _, name := range []string{report.SeriesLookups, report.SeriesUpdates, report.SeriesFinalCheck} {
		if summary := result.FindSeries(name).Summarize(); summary.Correct == 0 || summary.Correct != summary.Scheduled {
			t.Errorf("%s: %d of %d correct, expected all; wrong answers: %q", name, summary.Correct, summary.Scheduled, result.WrongExamples)
		}
	}
	if entry.decodeCount.Load() == 0 {
		t.Error("decodeCount is 0 with 2 servers stopped, expected degraded reads")
	}
}
