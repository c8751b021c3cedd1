package clusterstatus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/listener"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/ops/siteprobe"
)

// describeThreeSites has one server at each site. isLost decides on the ping of each second.
func describeThreeSites(uptime time.Duration, isLost func(from, to kv.ServerID, age time.Duration) bool) (*Status, problemList) {
	status, pings := &Status{}, map[kv.ServerID]*Report{}
	for index, site := range []string{"lyon", "oslo", "rome"} {
		id := kv.ServerID(index + 1)
		status.Servers = append(status.Servers, ServerStatus{ID: id, Label: catalog.Label{Site: site}, State: ServerUp})
		pings[id] = &Report{pings: siteprobe.Report{Uptime: uptime}}
		for age := time.Second / 2; age < siteprobe.Window; age += time.Second {
			for _, target := range []kv.ServerID{id%3 + 1, (id+1)%3 + 1, 4} {
				sample := siteprobe.Sample{Target: target, Age: age, RoundTrip: time.Duration(id+target) * time.Millisecond}
				if isLost(id, target, age) {
					sample.RoundTrip = 0
				}
				pings[id].pings.Samples = append(pings[id].pings.Samples, sample)
			}
		}
	}
	var problems problemList
	status.Sites = status.describeSites(pings)
	status.addSiteProblems(&problems)
	return status, problems
}

func TestLastingLossNamesItsSite(t *testing.T) {
	status, problems := describeThreeSites(time.Hour, func(from, to kv.ServerID, age time.Duration) bool {
		return (from == 2 || to == 2) && age/time.Second%5 == 0
	})
	require.Equal(t, []Link{{"oslo", 60, 0.003, 0.2, true}, {"rome", 60, 0.004, 0, false}}, status.Sites[0].Links)
	require.Equal(t, problemList{{Warning, "packet loss", "20% between oslo and 2 other sites"}}, problems)
}

func TestOutageIsNoLastingLoss(t *testing.T) {
	isLost := func(_, _ kv.ServerID, age time.Duration) bool { return age > 25*time.Second }
	status, problems := describeThreeSites(time.Hour, isLost)
	require.Greater(t, status.Sites[0].Links[0].LossShare, 0.5)
	require.Empty(t, problems)
	status, _ = describeThreeSites(25*time.Second, isLost)
	require.Zero(t, status.Sites[0].Links[0].LossShare, "the targets had not started")
}

func TestLatencyIsThatOfAllLookups(t *testing.T) {
	newLoad := func(rate float64, latencies ...time.Duration) *Load {
		return &Load{Traffic: listener.Snapshot{LookupsPerSecond: rate, LookupCounts: listener.CountLatencies(latencies...)}}
	}
	fast := newLoad(10_000, time.Millisecond)
	require.Less(t, summarizeLoads([]*Load{fast, newLoad(50, time.Second, time.Second), {}}).LookupP99, 2*time.Millisecond)
	summary := summarizeLoads([]*Load{fast, newLoad(200, time.Second)})
	require.Less(t, summary.LookupP50, 2*time.Millisecond)
	require.InEpsilon(t, time.Second, summary.LookupP99, 0.25)
	var problems problemList
	(&Status{Sites: []SiteStatus{{Name: "oslo", LoadSummary: summary}}}).addSiteProblems(&problems)
	require.Equal(t, "1 slow site", problems[0].Title)
}
