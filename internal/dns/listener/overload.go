package listener

import (
	"context"
	"math/rand/v2"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/base/timeutil"
	"github.com/stripedns/stripedns/internal/dns/admission"
	"github.com/stripedns/stripedns/internal/dns/query"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/quorumread"
)

func (s *Server) newPolicy() *admission.Policy {
	return admission.NewPolicy(admission.Options{
		ShardCount: s.backend.Cluster.Catalog.GetState().ShardCount, HashSeed: rand.Uint64(), Names: s.backend.Names,
		MaxLookupsPerSecond: s.config.MaxLookupsPerSecond,
		State:               s.backend.KernelFilter.GetState(), GetKernelDrops: s.backend.KernelFilter.GetDropCounts,
	})
}

// startBatch precedes the requests that were taken from queue together. The unfinished lookups are a further queue, which
// fills if the members are short of capacity. Its first half is for the round trips.
func (w *worker) startBatch(queue admission.Queue) {
	s, now := w.server, w.driver.GetTime()
	fill := float64(w.driver.GetLookupCount()) / quorumread.MaxLookups
	if windows := w.driver.GetWindows(); windows != nil {
		fill = max(fill, windows.GetWindowFill())
	}
	queue.Fill = max(queue.Fill, 2*min(fill, 1)-1)
	w.gate.StartBatch(queue, now.Sub(s.startedAt))
	if now.Sub(w.sampledAt) >= sampleInterval/10 {
		w.sampledAt = now
		w.sampler.Adjust(now)
		s.sampleIfDue(now)
	}
}

// refreshKernelLevel keeps the level and the time of the kernel filter current while no query reaches a worker.
func (w *worker) refreshKernelLevel(ctx context.Context) {
	for timeutil.Sleep(ctx, admission.FullDelay/2) == nil {
		drops := w.server.backend.KernelFilter.TakeSamples()
		w.driver.RunBatch(func() {
			w.countKernelDrops(drops)
			w.startBatch(admission.Queue{})
		})
	}
}

// admitLookup decides on w.admitting, and leaves the verdict in w.verdict.
func (w *worker) admitLookup(target query.Target) bool {
	s, e, windowFill := w.server, w.admitting, 0.0
	if windows := w.driver.GetWindows(); windows != nil {
		windowFill = windows.GetKeyWindowFill(target.Key)
	}
	w.verdict, e.ticket = w.gate.Admit(&admission.Query{
		Key: target.Key, IsSplitPoint: target.IsSplitPoint, IsNarrow: target.IsNarrow, Prefix: target.Prefix, SplitPointPrefix: target.SplitPointPrefix,
		Client: e.client.Addr(), IsProven: e.isProven, IsExempt: s.isExemptFromQuotas(e.client.Addr()), IsStream: e.tcp != nil,
		WindowFill: windowFill,
	})
	e.isNewcomer = w.gate.WasNewcomer()
	w.countLookup(e, target.Key.Zone(), w.verdict == admission.Admit)
	return w.verdict == admission.Admit
}

// admitInvalid reports whether a request that causes no lookup gets its response. If not, it has counted the drop.
func (w *worker) admitInvalid(e *exchange) bool {
	isExempt := e.signer != nil && e.signer.GetError() == 0 || e.udp != nil && w.server.isExemptFromQuotas(e.client.Addr())
	if isExempt || w.gate.AdmitInvalid(&admission.Query{Client: e.client.Addr(), IsProven: e.isProven, IsStream: e.tcp != nil}) {
		return true
	}
	w.counters.refusals[admission.Invalid].Add(1)
	w.countOutcome(e, nil)
	return false
}

// refuseLookup deals with a query that admitLookup has refused.
func (w *worker) refuseLookup(e *exchange) {
	if w.verdict == admission.OverLimit {
		w.Respond(e, nil, kv.ErrOverloaded)
		return
	}
	w.sampler.CountOutcome(e.client.Addr(), e.isNewcomer, classifyRefusal(w.verdict), 1)
	if w.gate.MayTruncate(w.verdict) {
		w.counters.floodTruncatedCount.Add(1)
		w.sendTruncated(e, dns.RcodeSuccess)
	} else {
		w.counters.refusals[w.verdict].Add(1)
	}
}
