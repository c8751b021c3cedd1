package workload

import (
	"errors"
	"fmt"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/base/udp"
	"github.com/stripedns/stripedns/internal/dns/dnswire"
	"github.com/stripedns/stripedns/internal/dns/query"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv/readclient"
	"github.com/stripedns/stripedns/internal/testing/sim/event"
	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

// readLoop is a world.ReadLoop as a query.ReadLoop.
type readLoop struct{ *world.ReadLoop }

func (readLoop) Watch(udp.Pollable, func() bool) (func(), error) { return nil, errors.ErrUnsupported }

// Response is the outcome of a lookup.
type Response struct {
	dns.Msg
	Version    dnswire.Version
	RoundCount int
	IsUnproven bool
}

// pendingLookup is the lookup for which a task waits.
type pendingLookup struct {
	task     *event.Task
	isDone   bool
	response Response
	err      error
}

// lookupSink wakes the task of each finished lookup.
type lookupSink struct{ world *world.World }

func (s lookupSink) Respond(request **pendingLookup, answer *query.Answer, err error) {
	pending := *request
	pending.isDone, pending.err = true, err
	if err == nil {
		pending.response = Response{Version: answer.Version, RoundCount: answer.RoundCount, IsUnproven: answer.IsUnproven}
		if err := pending.response.Unpack(answer.Message); err != nil {
			s.world.Fail(fmt.Errorf("%w: %w", ErrWrongAnswer, err))
		}
	}
	if pending.task != nil {
		pending.task.Wake()
	}
}

func (lookupSink) Flush() {}

// runLookup blocks the running task for one lookup of the gateway's query.Driver.
func (g *gateway) runLookup(name string, recordType uint16, isDNSSECOK bool) (*Response, error) {
	if g.driver == nil {
		cluster := query.Cluster{Store: g.store, Catalog: g.catalog, Now: g.getTime, Go: g.store.GetProcess().Go}
		cluster.NewReadLoop = func(handler readclient.Handler) (query.ReadLoop, error) {
			return readLoop{g.store.NewReadLoop(handler)}, nil
		}
		g.driver = require(query.NewDriver(cluster, lookupSink{g.world}))
	}
	start := dnswire.AppendStart(nil, 1, dnswire.FlagResponse, require(zone.ParseName(name)), recordType, dns.ClassINET)
	pending, question := new(pendingLookup), query.Question{Start: start, SizeLimit: dns.DefaultMsgSize, IsDNSSECOK: isDNSSECOK}
	g.driver.RunBatch(func() { g.driver.Start(question, &pending, func(query.Target) bool { return true }) })
	for pending.task = g.world.GetTask(); !pending.isDone; {
		pending.task.Wait()
	}
	return &pending.response, pending.err
}
