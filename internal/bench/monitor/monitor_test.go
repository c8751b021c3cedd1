package monitor

import (
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"sync/atomic"
	"testing"

	"github.com/stripedns/stripedns/internal/config"
)

func TestUsageIsTheDifferenceOfTwoSamples(t *testing.T) {
	var scrapeCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		count := scrapeCount.Add(1)
		fmt.Fprintf(w, "# TYPE stripedns_a_total counter\nstripedns_a_total{kind=\"x\"} %d\nstripedns_a_total{kind=\"y\"} %d\n"+
			"# TYPE stripedns_b gauge\nstripedns_b %[1]d\n", 2*count, 3*count)
	}))
	defer server.Close()
	m := New(&config.Cluster{Nodes: []config.Node{{ID: 1, PID: os.Getpid(), Command: os.Args[:1], HTTP: server.Listener.Addr().String()}}}, nil)
	defer m.Close()
	first := m.TakeSample(t.Context())
	second := m.TakeSample(t.Context())
	actual := second.Subtract(first)[0]
	expected := map[string]float64{"stripedns_a_total": 5, "stripedns_a_total{kind=x}": 2, "stripedns_a_total{kind=y}": 3}
	if !actual.HasCPU || actual.PSSBytes == 0 || !maps.Equal(actual.Counters, expected) {
		t.Errorf("usage = %+v, expected CPU time, memory and the counters %v", actual, expected)
	}
	if restarted := first.Subtract(second)[0]; restarted.Counters != nil {
		t.Errorf("counters after a decrease = %v, expected none", restarted.Counters)
	}
}

func TestReusedPIDIsNotCounted(t *testing.T) {
	if actual := readProcess(Process{PID: os.Getpid(), Command: []string{"stripedns", "server"}}); actual.HasCPU {
		t.Errorf("usage of a process with another command line = %+v, expected none", actual)
	}
}
