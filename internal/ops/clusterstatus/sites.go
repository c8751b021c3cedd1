package clusterstatus

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/listener"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/ops/siteprobe"
)

const (
	// A link is lossy if it loses more than maxLossShare in each of lossPeriodCount parts of siteprobe.Window. An outage that has
	// ended, or that has just begun, therefore causes no warning about loss.
	maxLossShare    = 0.02
	lossPeriodCount = 3
	// maxLookupP99 is the promise. A site exceeds it only with minSlowLookupRate, so that the quantile rests on several lookups.
	maxLookupP99      = 200 * time.Millisecond
	minSlowLookupRate = 500
)

// Latency holds the quantiles of the lookups of several front ends, over about the last second. They are 0 without a lookup.
type Latency struct {
	LookupsPerSecond float64       `json:"lookups_per_second"`
	LookupP50        time.Duration `json:"lookup_p50_ns"`
	LookupP99        time.Duration `json:"lookup_p99_ns"`
}

// LoadSummary sums the Load of several front ends.
type LoadSummary struct {
	QueriesPerSecond float64 `json:"queries_per_second"`
	FailedShare      float64 `json:"failed_share"`
	Latency
}

func summarizeLoads(loads []*Load) (summary LoadSummary) {
	var ordinaryRate, failedRate float64
	traffic := make([]*listener.Snapshot, len(loads))
	for index, load := range loads {
		traffic[index] = &load.Traffic
		summary.QueriesPerSecond += load.Traffic.QueriesPerSecond
		summary.LookupsPerSecond += load.Traffic.LookupsPerSecond
		ordinaryRate += load.Traffic.OrdinaryQueriesPerSecond
		failedRate += load.Traffic.OrdinaryQueriesPerSecond * load.FailedShare
	}
	summary.FailedShare = divide(failedRate, ordinaryRate)
	summary.LookupP50, summary.LookupP99 = listener.GetLookupQuantile(traffic, 0.5), listener.GetLookupQuantile(traffic, 0.99)
	return summary
}

// SiteStatus describes the servers and gateways at one site.
type SiteStatus struct {
	Name         string `json:"name"`
	HasCore      bool   `json:"has_core"`
	ProcessCount int    `json:"process_count"`
	// ReachableCount of the processes have answered the poll.
	ReachableCount int `json:"reachable_count"`
	LoadSummary
	// Links has the sites of the core and this one, as far as they were measured. It is sorted by name.
	Links []Link `json:"links"`
}

// Link describes the pings of the last minute from one site to the running servers of another.
type Link struct {
	To        string `json:"to"`
	PingCount int    `json:"ping_count"`
	// RoundTripSeconds is the median; 0 if every ping was lost.
	RoundTripSeconds float64 `json:"round_trip_seconds"`
	// LossShare counts both directions.
	LossShare float64 `json:"loss_share"`
	IsLossy   bool    `json:"lossy"`
}

// pollPings returns the reports of the servers that have answered.
func pollPings(ctx context.Context, fleet Fleet, state *catalog.State) map[kv.ServerID]*Report {
	servers := state.ListAllServers()
	reports := pollServers(ctx, func(ctx context.Context, server kv.ServerID) Report {
		pings, err := fleet.GetPingReport(ctx, server)
		return Report{pings: pings, err: err}
	}, servers, len(servers))
	maps.DeleteFunc(reports, func(_ kv.ServerID, report *Report) bool { return report.err != nil })
	return reports
}

// describeSites lists the sites of the core first. It needs Servers, Cells and Gateways.
func (s *Status) describeSites(pings map[kv.ServerID]*Report) []SiteStatus {
	sites, loads, serverSites := []SiteStatus{}, map[string][]*Load{}, map[kv.ServerID]string{}
	addProcess := func(name string, state ServerState, load *Load, isCore bool) {
		index := slices.IndexFunc(sites, func(site SiteStatus) bool { return site.Name == name })
		if index < 0 {
			index, sites = len(sites), append(sites, SiteStatus{Name: name, HasCore: isCore, Links: []Link{}})
		}
		if sites[index].ProcessCount++; state != ServerUnreachable {
			sites[index].ReachableCount++
			loads[name] = append(loads[name], load)
		}
	}
	for _, server := range s.Servers {
		serverSites[server.ID] = server.Site
		addProcess(server.Site, server.State, &server.Load, true)
	}
	for _, server := range s.VisitCellServers {
		serverSites[server.ID] = server.Site
		addProcess(server.Site, server.State, &server.Load, false)
	}
	for _, gateway := range s.Gateways {
		if gateway.Site != "" {
			addProcess(gateway.Site, gateway.State, &gateway.Load, false)
		}
	}
	samples := groupSamples(pings, serverSites)
	for index := range sites {
		site := &sites[index]
		site.LoadSummary = summarizeLoads(loads[site.Name])
		for _, target := range slices.Sorted(maps.Keys(samples[site.Name])) {
			site.Links = append(site.Links, describeLink(target, samples[site.Name][target]))
		}
	}
	return sites
}

// groupSamples is keyed by the site of the sender and that of the target. It omits the pings to a server that was not running.
func groupSamples(pings map[kv.ServerID]*Report, serverSites map[kv.ServerID]string) map[string]map[string][]siteprobe.Sample {
	samples := map[string]map[string][]siteprobe.Sample{}
	for id, report := range pings {
		from := serverSites[id]
		if samples[from] == nil {
			samples[from] = map[string][]siteprobe.Sample{}
		}
		for _, sample := range report.pings.Samples {
			// The two reports are up to replyTimeout apart.
			if target, to := pings[sample.Target], serverSites[sample.Target]; target != nil && sample.Age+replyTimeout < target.pings.Uptime {
				samples[from][to] = append(samples[from][to], sample)
			}
		}
	}
	return samples
}

func describeLink(to string, samples []siteprobe.Sample) Link {
	var roundTrips []time.Duration
	var sentCounts, lostCounts [lossPeriodCount]float64
	for _, sample := range samples {
		period := min(max(sample.Age*lossPeriodCount/siteprobe.Window, 0), lossPeriodCount-1)
		if sentCounts[period]++; sample.RoundTrip > 0 {
			roundTrips = append(roundTrips, sample.RoundTrip)
		} else {
			lostCounts[period]++
		}
	}
	link := Link{To: to, PingCount: len(samples), LossShare: divide(float64(len(samples)-len(roundTrips)), float64(len(samples))), IsLossy: true}
	for period := range lossPeriodCount {
		link.IsLossy = link.IsLossy && divide(lostCounts[period], sentCounts[period]) > maxLossShare
	}
	if slices.Sort(roundTrips); len(roundTrips) > 0 {
		link.RoundTripSeconds = roundTrips[len(roundTrips)/2].Seconds()
	}
	return link
}

// addSiteProblems names each site with several lossy links once, and then the remaining links.
func (s *Status) addSiteProblems(list *problemList) {
	type lossyLink struct {
		from string
		Link
	}
	var links []lossyLink
	var slow, lossy []string
	for _, site := range s.Sites {
		slow = appendIf(slow, site.LookupP99 > maxLookupP99 && site.LookupsPerSecond >= minSlowLookupRate,
			fmt.Sprintf("%s (%v)", site.Name, site.LookupP99.Round(time.Millisecond)))
		for _, link := range site.Links {
			if link.IsLossy {
				links = append(links, lossyLink{site.Name, link})
			}
		}
	}
	for len(links) > 0 {
		counts := map[string]int{}
		for _, link := range links {
			counts[link.from]++
			counts[link.To]++
		}
		site := slices.MaxFunc(slices.Sorted(maps.Keys(counts)), func(a, b string) int { return cmp.Compare(counts[a], counts[b]) })
		var lossSum, linkCount float64
		partners := map[string]bool{}
		links = slices.DeleteFunc(links, func(link lossyLink) bool {
			hasSite := link.from == site || link.To == site
			if hasSite {
				lossSum, linkCount, partners[link.from], partners[link.To] = lossSum+link.LossShare, linkCount+1, true, true
			}
			return hasSite
		})
		delete(partners, site)
		others := slices.Sorted(maps.Keys(partners))
		description := fmt.Sprintf("%s and %s", site, FormatCount(len(others), "other site"))
		if len(others) == 0 {
			description = "the servers of " + site
		} else if len(others) == 1 {
			description = site + " and " + others[0]
		}
		lossy = append(lossy, fmt.Sprintf("%s between %s", FormatShare(lossSum/linkCount), description))
	}
	list.addIf(len(slow) > 0, Warning, FormatCount(len(slow), "slow site"), "the p99 of the lookups exceeds 200 ms at "+formatList(slow))
	list.addIf(len(lossy) > 0, Warning, "packet loss", formatList(lossy))
}

// describeLabel returns the name and the site of a server, with their defaults.
func describeLabel(state *catalog.State, id kv.ServerID) catalog.Label {
	server, _ := state.FindFleetServer(id)
	return catalog.Label{Name: server.GetName(), Site: server.GetSite()}
}
