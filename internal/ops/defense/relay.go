package defense

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/stripedns/stripedns/internal/base/timeutil"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvclient"
	"github.com/stripedns/stripedns/internal/peer/pki"
	"github.com/stripedns/stripedns/internal/peer/transport"
)

// A gateway has no peer port. It keeps a call open at each member of the metadata group, whose result is the next request, and
// whose argument is its reply to the previous one. That needs one member, and no quorum.

const (
	// awaitTimeout ends such a call without a request. A gateway that has made none for twice as long is forgotten.
	awaitTimeout = 10 * time.Second
	// relayTimeout is the wait for the gateways. It is shorter than replyTimeout.
	relayTimeout    = time.Second
	awaitRetryDelay = time.Second
	// maxQueuedJobs bounds the requests for one gateway. At capacity it counts as silent.
	maxQueuedJobs = 16
)

var (
	awaitMethod = transport.Method[jobResult, job]{Name: "rule.await", Roles: []pki.Role{pki.RoleGateway}}
	relayMethod = transport.Method[request, map[kv.ServerID]report]{Name: "rule.relay", Roles: pki.AllRoles}
)

// job is a request for a gateway. Number is 0 if there is none.
type job struct {
	Number  uint64
	Request request
}

type jobResult struct {
	Gateway kv.ServerID
	Number  uint64
	Report  report
}

type gatewayLink struct {
	jobs   chan job
	seenAt time.Time
}

type relay struct {
	mutex      sync.Mutex
	links      map[kv.ServerID]*gatewayLink
	lastNumber uint64
	results    map[uint64]chan jobResult
}

func serveRelay(peer *transport.Peer) {
	r := &relay{links: map[kv.ServerID]*gatewayLink{}, results: map[uint64]chan jobResult{}, lastNumber: uint64(time.Now().UnixNano())}
	transport.Handle(peer, awaitMethod, r.awaitJob)
	transport.Handle(peer, relayMethod, r.askGateways)
}

func (r *relay) awaitJob(ctx context.Context, previous jobResult) (next job, _ error) {
	r.mutex.Lock()
	select {
	case r.results[previous.Number] <- previous:
	default:
	}
	link := r.links[previous.Gateway]
	if link == nil {
		link = &gatewayLink{jobs: make(chan job, maxQueuedJobs)}
		r.links[previous.Gateway] = link
	}
	link.seenAt = time.Now()
	r.mutex.Unlock()
	select {
	case next = <-link.jobs:
	case <-time.After(awaitTimeout):
	case <-ctx.Done():
	}
	return next, nil
}

func (r *relay) askGateways(ctx context.Context, asked request) (map[kv.ServerID]report, error) {
	ctx, cancel := context.WithTimeout(ctx, relayTimeout)
	defer cancel()
	r.mutex.Lock()
	maps.DeleteFunc(r.links, func(_ kv.ServerID, link *gatewayLink) bool { return time.Since(link.seenAt) > 2*awaitTimeout })
	r.lastNumber++
	number, results, reports := r.lastNumber, make(chan jobResult, len(r.links)), map[kv.ServerID]report{}
	r.results[number] = results
	for _, link := range r.links {
		select {
		case link.jobs <- job{number, asked}:
		default:
		}
	}
	r.mutex.Unlock()
	for len(reports) < cap(results) && ctx.Err() == nil {
		select {
		case result := <-results:
			reports[result.Gateway] = result.Report
		case <-ctx.Done():
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.results, number)
	return reports, nil
}

// answerRelay answers the requests of the metadata group's member in slot, until ctx is done.
func (a *Agent) answerRelay(ctx context.Context, slot int) {
	for result := (jobResult{Gateway: a.options.ID}); ctx.Err() == nil; {
		group, _ := a.options.Routes.GetGroup(kv.CatalogShard)
		callContext, cancel := context.WithTimeout(ctx, awaitTimeout+relayTimeout)
		next, err := kvclient.Call(callContext, a.options.Routes, group.Servers[slot], awaitMethod, result)
		cancel()
		if result = (jobResult{Gateway: a.options.ID, Number: next.Number}); err != nil {
			_ = timeutil.Sleep(ctx, awaitRetryDelay) // The loop tests ctx.
		} else if next.Number != 0 {
			result.Report = a.answer(next.Request)
		}
	}
}
