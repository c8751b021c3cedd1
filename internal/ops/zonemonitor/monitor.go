// Package zonemonitor watches the serials of the zones, in the cluster and at the servers with which it exchanges them.
//
// It only reads. Its results are the metrics of serials and lag, and the Report from which the status warns.
package zonemonitor

import (
	"cmp"
	"context"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/stripedns/stripedns/internal/base/metrics"
	"github.com/stripedns/stripedns/internal/base/timeutil"
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/secondary"
	"github.com/stripedns/stripedns/internal/dns/xfrclient"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zoneio"
	"github.com/stripedns/stripedns/internal/peer/pki"
	"github.com/stripedns/stripedns/internal/peer/transport"
)

// ServiceName names the Monitor among the background services.
const ServiceName = "zone monitor"

const (
	roundInterval  = 5 * time.Second
	zonesPerSecond = 200
	concurrency    = 64
	requestTimeout = 2 * time.Second
	// maxLabeledZones bounds the time series. The Report covers every zone.
	maxLabeledZones = 1000
	// maxSamples bounds the serials that are remembered for a zone whose secondary does not follow.
	maxSamples = 1024
	// maxReported bounds each list of a Report.
	maxReported = 100
	// maxLag is the lag above which a secondary is in the Report. The alert rules use it too.
	maxLag = 5 * time.Minute
)

// GetReport returns the result of the last round.
var GetReport = transport.Method[struct{}, Report]{Name: "zonemonitor.report", Roles: pki.AllRoles}

// Report lists what needs attention, the most urgent first.
type Report struct {
	FailingZoneCount      int              `json:"failing_zone_count"`
	FailingZones          []FailingZone    `json:"failing_zones,omitempty"`
	LaggingSecondaryCount int              `json:"lagging_secondary_count"`
	LaggingSecondaries    []SecondaryState `json:"lagging_secondaries,omitempty"`
}

// FailingZone is a secondary zone that has not expired, and whose last refresh has failed.
type FailingZone struct {
	Zone        string    `json:"zone"`
	RefreshedAt time.Time `json:"refreshed_at"`
	ExpiresAt   time.Time `json:"expires_at"`
	Failure     string    `json:"failure"`
}

// SecondaryState describes the copy of a zone at an address of its NOTIFY list.
type SecondaryState struct {
	Zone    string `json:"zone"`
	Address string `json:"address"`
	// Serial is the last that the secondary has answered with, or nil.
	Serial *uint32 `json:"serial"`
	// LagSeconds is how long the cluster has been seen with a newer serial.
	LagSeconds float64 `json:"lag_seconds"`
	// Failure is empty if the last query was answered.
	Failure string `json:"failure,omitempty"`
}

type sample struct {
	serial uint32
	seenAt time.Time
}

// zoneState is immutable once a round has returned it.
type zoneState struct {
	// samples holds the serials that some secondary lacks, and the latest, oldest first.
	samples     []sample
	secondaries []SecondaryState
	// refresh is zero unless the zone is a secondary.
	refresh FailingZone
}

type round struct {
	zones map[catalog.Name]*zoneState
	// labeled lists the zones that have metrics.
	labeled []catalog.Name
	report  Report
}

// Monitor polls the zones. It is a metrics.Source.
type Monitor struct {
	Zones *zoneio.Cluster
	// Dial connects to a secondary.
	Dial xfrclient.DialFunc

	// latest is nil unless Run is running and has completed a round.
	latest atomic.Pointer[round]
}

// Serve makes peer answer GetReport.
func (m *Monitor) Serve(peer *transport.Peer) {
	transport.Handle(peer, GetReport, func(context.Context, struct{}) (Report, error) { return m.getLatest().report, nil })
}

func (m *Monitor) getLatest() *round { return cmp.Or(m.latest.Load(), new(round)) }

// Run polls until ctx is done.
func (m *Monitor) Run(ctx context.Context) {
	defer m.latest.Store(nil)
	for timeutil.Sleep(ctx, roundInterval) == nil {
		m.latest.Store(m.runRound(ctx, m.getLatest()))
	}
}

// listZones returns the zones that are exchanged with other servers, and then others up to maxLabeledZones in all.
func listZones(state *catalog.State) []*catalog.Zone {
	var exchanged, others []*catalog.Zone
	for served := range state.VisitZones {
		if served.IsSecondary() || len(served.GetSettings().Notify.Addresses) > 0 {
			exchanged = append(exchanged, served)
		} else if len(others) < maxLabeledZones {
			others = append(others, served)
		}
	}
	return append(exchanged, others[:min(len(others), max(maxLabeledZones-len(exchanged), 0))]...)
}

func (m *Monitor) runRound(ctx context.Context, previous *round) *round {
	result, limiter := &round{zones: map[catalog.Name]*zoneState{}}, rate.NewLimiter(zonesPerSecond, concurrency)
	var mutex sync.Mutex
	var polls errgroup.Group
	polls.SetLimit(concurrency)
	for _, served := range listZones(m.Zones.Catalog.GetState()) {
		if limiter.Wait(ctx) != nil {
			break
		}
		if len(result.labeled) < maxLabeledZones {
			result.labeled = append(result.labeled, served.Name)
		}
		polls.Go(func() error {
			state := m.pollZone(ctx, served, cmp.Or(previous.zones[served.Name], new(zoneState)))
			mutex.Lock()
			defer mutex.Unlock()
			result.zones[served.Name] = state
			result.report.addZone(served, state)
			return nil
		})
	}
	_ = polls.Wait() // No poll returns an error.
	report := &result.report
	slices.SortFunc(report.FailingZones, func(a, b FailingZone) int { return a.ExpiresAt.Compare(b.ExpiresAt) })
	slices.SortFunc(report.LaggingSecondaries, func(a, b SecondaryState) int { return cmp.Compare(b.LagSeconds, a.LagSeconds) })
	report.FailingZoneCount, report.LaggingSecondaryCount = len(report.FailingZones), len(report.LaggingSecondaries)
	report.FailingZones = report.FailingZones[:min(report.FailingZoneCount, maxReported)]
	report.LaggingSecondaries = report.LaggingSecondaries[:min(report.LaggingSecondaryCount, maxReported)]
	return result
}

func (r *Report) addZone(served *catalog.Zone, state *zoneState) {
	if state.refresh.Failure != "" && !served.IsExpired {
		r.FailingZones = append(r.FailingZones, state.refresh)
	}
	for _, copied := range state.secondaries {
		if copied.LagSeconds > maxLag.Seconds() {
			r.LaggingSecondaries = append(r.LaggingSecondaries, copied)
		}
	}
}

// pollZone returns previous if the cluster cannot be read, which the status reports by itself.
func (m *Monitor) pollZone(ctx context.Context, served *catalog.Zone, previous *zoneState) *zoneState {
	readContext, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	soa, err := m.Zones.ReadSOA(readContext, served)
	var stored secondary.Status
	if err == nil && served.IsSecondary() {
		stored, err = secondary.ReadStatus(readContext, m.Zones, served)
	}
	if err != nil {
		return previous
	}
	now := time.Now()
	state := &zoneState{samples: addSample(previous.samples, sample{soa.GetSerial(now.Unix()), now})}
	if !stored.RefreshedAt.IsZero() {
		state.refresh = FailingZone{served.Name.String(), stored.RefreshedAt.UTC(), stored.GetExpiry(&soa).UTC(), stored.Failure}
	}
	addresses := served.GetSettings().Notify.Addresses
	state.secondaries = make([]SecondaryState, len(addresses))
	var queries sync.WaitGroup
	for index, address := range addresses {
		queries.Go(func() { state.secondaries[index] = m.querySecondary(ctx, served, address, previous) })
	}
	queries.Wait()
	state.computeLags(now)
	return state
}

func addSample(samples []sample, latest sample) []sample {
	switch count := len(samples); {
	case count > 0 && samples[count-1].serial == latest.serial:
		return samples
	case count > 0 && !zone.IsSerialNewer(latest.serial, samples[count-1].serial):
		return []sample{latest} // The zone was deleted, and imported with a lower serial.
	case count == maxSamples:
		return slices.Concat(samples[:1], samples[2:], []sample{latest})
	default:
		return append(slices.Clip(samples), latest)
	}
}

func (m *Monitor) querySecondary(ctx context.Context, served *catalog.Zone, address netip.AddrPort, previous *zoneState) SecondaryState {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	state := SecondaryState{Zone: served.Name.String(), Address: address.String()}
	server := xfrclient.Server{Address: state.Address, Dial: m.Dial}
	serial, err := server.QuerySerial(ctx, served.Layout.Apex)
	if err == nil {
		state.Serial = &serial
		return state
	}
	state.Failure = err.Error()
	for _, earlier := range previous.secondaries {
		if earlier.Address == state.Address {
			state.Serial = earlier.Serial
		}
	}
	return state
}

// computeLags also drops the samples that every secondary has.
func (z *zoneState) computeLags(now time.Time) {
	firstNeeded := len(z.samples) - 1
	for index := range z.secondaries {
		copied := &z.secondaries[index]
		missing := slices.IndexFunc(z.samples, func(seen sample) bool { return copied.Serial == nil || zone.IsSerialNewer(seen.serial, *copied.Serial) })
		if missing >= 0 {
			copied.LagSeconds, firstNeeded = now.Sub(z.samples[missing].seenAt).Seconds(), min(firstNeeded, missing)
		}
	}
	z.samples = z.samples[firstNeeded:]
}

// WriteMetrics implements metrics.Source.
func (m *Monitor) WriteMetrics(out metrics.Writer) {
	latest, serials := m.getLatest(), map[string]int{}
	copiedSerials, lags, answers := map[[2]string]float64{}, map[[2]string]float64{}, map[[2]string]float64{}
	for _, name := range latest.labeled {
		state := latest.zones[name]
		if count := len(state.samples); count > 0 {
			serials[name.String()] = int(state.samples[count-1].serial)
		}
		for _, copied := range state.secondaries {
			labels := [2]string{copied.Zone, copied.Address}
			if lags[labels], answers[labels] = copied.LagSeconds, 0; copied.Failure == "" {
				answers[labels] = 1
			}
			if copied.Serial != nil {
				copiedSerials[labels] = float64(*copied.Serial)
			}
		}
	}
	labels := [2]string{"zone", "secondary"}
	out.WriteGauges("zone_serial", "Serial of a zone in the cluster.", "zone", serials)
	out.WriteGaugeMatrix("downstream_serial", "Last serial with which a secondary of the NOTIFY list has answered.", labels, copiedSerials)
	out.WriteGaugeMatrix("downstream_lag_seconds", "How long the cluster has had a newer serial than that secondary.", labels, lags)
	out.WriteGaugeMatrix("downstream_up", "1 if that secondary has answered the last SOA query.", labels, answers)
}
