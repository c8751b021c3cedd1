package keymanager

import (
	"cmp"
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/zonekeys"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvclient"
	"github.com/stripedns/stripedns/internal/peer/pki"
	"github.com/stripedns/stripedns/internal/peer/transport"
)

// A pass renews each shard in steps of about a second, which the shard's members perform. It holds only one key for each shard
// in progress, so neither its work nor its memory grows with the zone. It performs the steps of a small zone itself, and those
// that another server has failed.

const (
	// concurrentShardCount bounds the requests at the signers, with which the updates compete.
	concurrentShardCount = 32
	// A zone is small while no shard has more than smallShardSize values.
	smallShardSize = 1024
	// delegationTimeout is the time for which a paused server can delay a shard.
	delegationTimeout = 15 * time.Second
	progressInterval  = 10 * time.Second
)

var stepMethod = transport.Method[stepRequest, *stepResult]{Name: "keys.renew", Roles: []pki.Role{pki.RoleServer}}

// remoteServers reaches the other servers.
type remoteServers struct {
	listMembers func(kv.ShardID) []kv.ServerID
	runStep     func(context.Context, kv.ServerID, stepRequest) (*stepResult, error)
}

// Serve lets this server perform steps for the Maintainer of another, and delegate to the others through routes. It must precede Run.
func (m *Maintainer) Serve(peer *transport.Peer, routes *kvclient.Routes) {
	transport.Handle(peer, stepMethod, m.runStep)
	m.remote = &remoteServers{
		listMembers: func(shard kv.ShardID) []kv.ServerID {
			group, _ := routes.GetGroup(shard)
			return group.Servers[:]
		},
		runStep: func(ctx context.Context, server kv.ServerID, request stepRequest) (*stepResult, error) {
			return kvclient.Call(ctx, routes, server, stepMethod, request)
		},
	}
}

// pass is the state of one renewZone.
type pass struct {
	*Maintainer
	served     *catalog.Zone
	shardCount int
	pacingEnd  time.Time

	mutex   sync.Mutex // guards the fields below
	isLarge bool
	// stepCounts holds the steps that each server has in progress. A server that has failed one is in hasFailed.
	stepCounts map[kv.ServerID]int
	hasFailed  map[kv.ServerID]bool
	summary    dnssec.ScanSummary
	dueMirrors []kv.Key
	dueCount   int
	// finishedShare is the scanned part of the key space.
	finishedShare float64
	loggedAt      time.Time
	// scanErr has ended the scan of a shard. renewalErr concerns only some values.
	scanErr, renewalErr error
}

// renewZone renews the due signatures outside the unavailable shards. It returns a summary if it has scanned all other shards,
// even if it could not renew some values.
func (m *Maintainer) renewZone(ctx context.Context, served *catalog.Zone, keys *dnssec.Keys, unavailable []kv.ShardID) (*dnssec.ScanSummary, error) {
	pin, release, err := m.Zones.PinAvailableShards(ctx, unavailable)
	if err != nil {
		return nil, err
	}
	defer release()
	state := m.Zones.Catalog.GetState()
	p := &pass{
		Maintainer: m, served: served, shardCount: state.ShardCount, summary: keys.NewScan().ScanSummary, loggedAt: time.Now(),
		pacingEnd:  time.Now().Add(getPacingDuration(served.Signing, keys.Now)),
		stepCounts: map[kv.ServerID]int{}, hasFailed: map[kv.ServerID]bool{},
	}
	request := stepRequest{Pin: pin, First: kv.FirstKey(served.ID), CatalogVersion: state.Version, Now: keys.Now, IsPartial: len(unavailable) > 0}
	var shards errgroup.Group
	shards.SetLimit(concurrentShardCount)
	// Adjacent shards share their servers.
	for _, index := range rand.Perm(state.ShardCount) {
		if request.Shard = kv.ShardID(index + 1); !slices.Contains(unavailable, request.Shard) {
			first := request
			shards.Go(func() error { p.renewShard(ctx, first); return nil })
		}
	}
	_ = shards.Wait() // No shard returns an error.
	// This leaves nothing to do unless a mirror was locked, or its shard or that of its primary unavailable.
	err = cmp.Or(p.scanErr, p.renewalErr, m.renewValues(ctx, p.dueMirrors, getRenewalTimeout(request.IsPartial)))
	if p.scanErr != nil {
		return nil, err
	}
	return &p.summary, err
}

// getPacingDuration returns the time for which a pass yields to lookups. That delays a regular one by at most one scan interval.
func getPacingDuration(signing *zonekeys.Signing, now int64) time.Duration {
	if signing.ScannedAt == 0 {
		return time.Duration(signing.EarliestExpiry-now) * time.Second / 4 // The policy has changed.
	}
	return time.Duration(signing.ScannedAt-now)*time.Second + 2*getScanInterval(signing)
}

func (p *pass) renewShard(ctx context.Context, request stepRequest) {
	for share := 0.0; ; {
		request.IsPaced = time.Now().Before(p.pacingEnd)
		result, err := p.dispatchStep(ctx, request)
		if share = p.recordStep(result, err, share); result == nil || result.Next == nil {
			return
		}
		request.First = *result.Next
	}
}

// dispatchStep is runStep on a suitable server.
func (p *pass) dispatchStep(ctx context.Context, request stepRequest) (*stepResult, error) {
	server, isLarge := p.reserveServer(request.Shard)
	if !isLarge {
		request.MaxValueCount = smallShardSize
	}
	if server != 0 {
		callContext, cancel := context.WithTimeout(ctx, delegationTimeout)
		result, err := p.remote.runStep(callContext, server, request)
		cancel()
		p.mutex.Lock()
		p.stepCounts[server]--
		p.hasFailed[server] = p.hasFailed[server] || err != nil
		p.mutex.Unlock()
		if err == nil && result != nil {
			return result, nil
		}
	}
	return p.runStep(ctx, request)
}

// reserveServer returns the member of shard with the fewest steps, or 0 if this server performs the step.
func (p *pass) reserveServer(shard kv.ShardID) (server kv.ServerID, isLarge bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isLarge || p.remote == nil {
		return 0, p.isLarge
	}
	for _, member := range p.remote.listMembers(shard) {
		if member != 0 && !p.hasFailed[member] && (server == 0 || p.stepCounts[member] < p.stepCounts[server]) {
			server = member
		}
	}
	if server != 0 {
		p.stepCounts[server]++
	}
	return server, true
}

// recordStep takes and returns the scanned share of the step's shard.
func (p *pass) recordStep(result *stepResult, err error, oldShare float64) (share float64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if result == nil {
		p.scanErr = err
		return oldShare
	}
	p.summary.Merge(result.Scan)
	p.dueMirrors, p.dueCount, p.renewalErr = append(p.dueMirrors, result.DueMirrors...), p.dueCount+result.DueCount, cmp.Or(err, p.renewalErr)
	if share = 1; result.Next != nil {
		p.isLarge, share = true, float64(binary.BigEndian.Uint32(result.Next[4:])*uint32(p.shardCount))/(1<<32)
	}
	if p.finishedShare += (share - oldShare) / float64(p.shardCount); p.isLarge && time.Since(p.loggedAt) >= progressInterval {
		p.loggedAt = time.Now()
		p.Logger.Info("renewing signatures", "zone", p.served.Name.String(), "percent", int(100*p.finishedShare), "value_count", p.dueCount)
	}
	return share
}
