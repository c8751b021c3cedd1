// Package siteprobe measures the round trip and the loss between sites.
//
// Each server pings the servers of the core's sites, and those of its own, in turn. Those are the paths of lookups and updates: cells
// exchange no datagrams with each other. The pings are datagrams to the peer port, so no retransmission hides a loss. A server keeps its
// samples of the last Window, and the status combines those of all servers.
package siteprobe

import (
	"context"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/stripedns/stripedns/internal/base/timeutil"
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/peer/pki"
	"github.com/stripedns/stripedns/internal/peer/transport"
)

const (
	// Window is the period that a Report covers.
	Window = time.Minute
	// echoTimeout is the age from which a ping is in the Report. A later echo still counts.
	echoTimeout = time.Second
	// A site sends siteRate pings a second to each other, which is 300 in a Window, but one server sends at most one in minInterval.
	siteRate    = 5
	minInterval = time.Second
	// maxTargetSites bounds the pings of a round if nearly every server has a site of its own.
	maxTargetSites = 16
)

// GetReport returns a server's samples.
var GetReport = transport.Method[struct{}, Report]{Name: "site.pings", Roles: pki.AllRoles}

// Report holds the pings of one server.
type Report struct {
	// Uptime is how long the server has answered pings.
	Uptime  time.Duration
	Samples []Sample
}

// Sample is one ping.
type Sample struct {
	_      struct{} `cbor:",toarray"`
	Target kv.ServerID
	Age    time.Duration
	// RoundTrip is 0 if no echo has arrived.
	RoundTrip time.Duration
}

type ping struct {
	target    kv.ServerID
	sentAt    time.Time
	roundTrip time.Duration
}

// Prober sends the pings of one server. The zero value of its unexported fields is valid.
type Prober struct {
	Server   kv.ServerID
	GetState func() *catalog.State

	// mutex guards the fields below.
	mutex     sync.Mutex
	startedAt time.Time
	// pings is sorted by time. The ID of its first element is firstID, and each further one has the next.
	pings   []ping
	firstID uint64
}

// Run answers GetReport and pings until ctx is done. The peer port must be open.
func (p *Prober) Run(ctx context.Context, peer *transport.Peer) error {
	pinger, err := peer.NewPinger(p.recordEcho)
	if err != nil {
		return err
	}
	p.startedAt = time.Now()
	transport.Handle(peer, GetReport, func(context.Context, struct{}) (Report, error) { return p.getReport(), nil })
	var receiver sync.WaitGroup
	receiver.Go(pinger.Receive)
	defer receiver.Wait()
	p.sendRounds(ctx, pinger.Send)
	return pinger.Close()
}

// sendRounds varies each pause, so that the servers of a site do not ping together.
func (p *Prober) sendRounds(ctx context.Context, send func(netip.AddrPort, uint64)) {
	for interval := minInterval; timeutil.Sleep(ctx, interval/2+rand.N(interval)) == nil; {
		targets, siteSize := chooseTargets(p.GetState(), p.Server)
		for _, target := range targets {
			if address, err := netip.ParseAddrPort(target.Peer); err == nil {
				send(address, p.addPing(target.ID))
			}
		}
		interval = max(minInterval, time.Duration(siteSize)*time.Second/siteRate)
	}
}

// chooseTargets returns a random server of each site that server pings, and the number of servers at its own site.
func chooseTargets(state *catalog.State, id kv.ServerID) (targets []*catalog.Server, siteSize int) {
	self, isFound := state.FindFleetServer(id)
	// An earlier release would count a ping as an invalid datagram.
	if !isFound || state.GetFormat() < kv.Format4 {
		return nil, 0
	}
	bySite := map[string][]*catalog.Server{}
	for server := range state.VisitFleet {
		if server.GetSite() == self.GetSite() {
			siteSize++
		}
		if server.ID != id && (server.Cell == nil || server.Cell == self.Cell) {
			bySite[server.GetSite()] = append(bySite[server.GetSite()], server.Server)
		}
	}
	for servers := range maps.Values(bySite) {
		targets = append(targets, servers[rand.N(len(servers))])
	}
	rand.Shuffle(len(targets), func(a, b int) { targets[a], targets[b] = targets[b], targets[a] })
	return targets[:min(len(targets), maxTargetSites)], siteSize
}

func (p *Prober) addPing(target kv.ServerID) (id uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	p.pings = append(p.pings, ping{target: target, sentAt: now})
	expiredCount := slices.IndexFunc(p.pings, func(sent ping) bool { return now.Sub(sent.sentAt) < Window })
	p.pings, p.firstID = p.pings[expiredCount:], p.firstID+uint64(expiredCount)
	return p.firstID + uint64(len(p.pings)) - 1
}

func (p *Prober) recordEcho(id uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if index := id - p.firstID; index < uint64(len(p.pings)) && p.pings[index].roundTrip == 0 {
		p.pings[index].roundTrip = max(time.Since(p.pings[index].sentAt), 1)
	}
}

func (p *Prober) getReport() Report {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	report := Report{Uptime: time.Since(p.startedAt)}
	for _, sent := range p.pings {
		if age := time.Since(sent.sentAt); age >= echoTimeout && age < Window {
			report.Samples = append(report.Samples, Sample{Target: sent.target, Age: age, RoundTrip: sent.roundTrip})
		}
	}
	return report
}
