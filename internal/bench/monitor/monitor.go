// Package monitor measures server processes from outside: CPU time and memory from /proc, and
// counters from their Prometheus endpoints.
package monitor

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	prommodel "github.com/prometheus/common/model"
	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/stripedns/stripedns/internal/bench/report"
	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/internal/ops/provision"
)

const (
	// scrapeTimeout bounds the wait for a paused or flooded process.
	scrapeTimeout = 500 * time.Millisecond
	// maxConcurrency bounds the processes that are sampled at once.
	maxConcurrency = 256
	counterPrefix  = "stripedns_"
)

// Process is a server process to observe.
type Process struct {
	Name string
	// Cell is empty unless the process is a server of a cell.
	Cell string
	// PID is 0 if the process is not on this machine.
	PID int
	// Command, if set, must be the start of the command line of PID.
	Command []string
	// MetricsURL is empty if the process has no counters.
	MetricsURL string
}

// Monitor samples a set of processes.
type Monitor struct {
	Processes []Process
	client    *http.Client
	apiToken  string
}

// New returns a monitor of the processes of cluster, which may be nil, and of the local pids.
func New(cluster *config.Cluster, pids []int) *Monitor {
	m := &Monitor{}
	if cluster != nil {
		roots := x509.NewCertPool()
		roots.AppendCertsFromPEM([]byte(cluster.CACertificate))
		m.client = &http.Client{Timeout: scrapeTimeout, Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}}
		m.apiToken = cluster.APIToken
		m.addNodes(config.RoleServer, "", cluster.Nodes)
		m.addNodes(config.RoleGateway, "", cluster.Gateways)
		for _, cell := range cluster.Cells {
			m.addNodes(config.RoleServer, cell.Name, cell.Servers)
		}
	}
	hostname, _ := os.Hostname() // It only keeps the names of different machines apart.
	for _, pid := range pids {
		m.Processes = append(m.Processes, Process{Name: fmt.Sprintf("%s/%d", hostname, pid), PID: pid})
	}
	return m
}

func (m *Monitor) addNodes(role config.Role, cell string, nodes []config.Node) {
	for _, node := range nodes {
		// Only `dev` records PIDs, and its processes accept plain HTTP, which costs them less.
		scheme := "https"
		if node.PID != 0 {
			scheme = "http"
		}
		m.Processes = append(m.Processes, Process{provision.FormatDirectoryName(role, node.ID), cell, node.PID, node.Command, scheme + "://" + node.HTTP + "/metrics"})
	}
}

// SetScrapeTimeout replaces the time for which a sample waits for the counters of a process of the cluster.
func (m *Monitor) SetScrapeTimeout(timeout time.Duration) { m.client.Timeout = timeout }

// Close closes the connections to the processes.
func (m *Monitor) Close() {
	if m.client != nil {
		m.client.CloseIdleConnections()
	}
}

// Sample holds the cumulative values of each process of a Monitor.
type Sample []processSample

type processSample struct {
	report.ProcessUsage
	pid int
}

// TakeSample reads all processes. What cannot be read is marked as missing.
func (m *Monitor) TakeSample(ctx context.Context) Sample {
	sample := make(Sample, len(m.Processes))
	var group errgroup.Group
	group.SetLimit(maxConcurrency)
	for i, process := range m.Processes {
		group.Go(func() error {
			sample[i] = processSample{readProcess(process), process.PID}
			sample[i].Counters = m.scrapeCounters(ctx, process.MetricsURL)
			return nil
		})
	}
	_ = group.Wait() // No function fails.
	return sample
}

// Subtract returns the usage between an earlier sample and s.
func (s Sample) Subtract(earlier Sample) []report.ProcessUsage {
	usages := make([]report.ProcessUsage, len(s))
	for i, last := range s {
		first, usage := earlier[i], report.ProcessUsage{Name: last.Name, Cell: last.Cell}
		if first.HasCPU && last.HasCPU && first.pid == last.pid {
			usage.HasCPU, usage.CPUSeconds, usage.PSSBytes = true, last.CPUSeconds-first.CPUSeconds, last.PSSBytes
		}
		if first.pid == last.pid {
			usage.Counters = subtractCounters(last.Counters, first.Counters)
		}
		usages[i] = usage
	}
	return usages
}

// subtractCounters returns the increases, or nil if a sample is missing or the process restarted.
func subtractCounters(last, first map[string]float64) map[string]float64 {
	if first == nil || last == nil {
		return nil
	}
	increases := map[string]float64{}
	for name, value := range last {
		if value < first[name] {
			return nil
		}
		if value > first[name] {
			increases[name] = value - first[name]
		}
	}
	return increases
}

// ReadOwnCPUSeconds returns the user and system time of this process.
func ReadOwnCPUSeconds() float64 { return readProcess(Process{PID: os.Getpid()}).CPUSeconds }

func readProcess(process Process) report.ProcessUsage {
	usage := report.ProcessUsage{Name: process.Name, Cell: process.Cell}
	proc, err := procfs.NewProc(process.PID)
	if err != nil {
		return usage
	}
	arguments, commandErr := proc.CmdLine()
	stat, statErr := proc.Stat()
	memory, memoryErr := proc.ProcSMapsRollup()
	if commandErr == nil && statErr == nil && memoryErr == nil &&
		len(arguments) >= len(process.Command) && slices.Equal(arguments[:len(process.Command)], process.Command) {
		usage.HasCPU, usage.CPUSeconds, usage.PSSBytes = true, stat.CPUTime(), memory.Pss
	}
	return usage
}

func (m *Monitor) scrapeCounters(ctx context.Context, url string) map[string]float64 {
	if url == "" {
		return nil
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil
	}
	request.Header.Set("X-API-Key", m.apiToken)
	response, err := m.client.Do(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(prommodel.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		return nil
	}
	counters := map[string]float64{}
	for name, family := range families {
		if family.GetType() == dto.MetricType_HISTOGRAM && strings.HasPrefix(name, counterPrefix) {
			addHistograms(counters, name, family.GetMetric())
		}
		if family.GetType() != dto.MetricType_COUNTER || !strings.HasPrefix(name, counterPrefix) {
			continue
		}
		for _, metric := range family.GetMetric() {
			counters[name] += metric.GetCounter().GetValue()
			for _, label := range metric.GetLabel() {
				counters[fmt.Sprintf("%s{%s=%s}", name, label.GetName(), label.GetValue())] += metric.GetCounter().GetValue()
			}
		}
	}
	return counters
}

// addHistograms adds the count and the buckets of each histogram to counters.
func addHistograms(counters map[string]float64, name string, metrics []*dto.Metric) {
	for _, metric := range metrics {
		counters[name+"_count"] += float64(metric.GetHistogram().GetSampleCount())
		for _, bucket := range metric.GetHistogram().GetBucket() {
			counters[fmt.Sprintf("%s_bucket{le=%v}", name, bucket.GetUpperBound())] += float64(bucket.GetCumulativeCount())
		}
	}
}
