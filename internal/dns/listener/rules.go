package listener

import (
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/dns/admission"
	"github.com/stripedns/stripedns/internal/dns/dnswire"
	"github.com/stripedns/stripedns/internal/dns/kernelfilter"
	"github.com/stripedns/stripedns/internal/dns/querystats"
	"github.com/stripedns/stripedns/internal/dns/rule"
)

// SetRules replaces the operator's rules.
func (s *Server) SetRules(rules rule.Set) { s.rules.Store(&rules) }

// GetTop returns the busiest sources, suffixes and types of the last minute.
func (s *Server) GetTop() querystats.Top { return s.queryStats.GetTop(time.Now()) }

// MeasureOrdinary is querystats.Recorder.MeasureOrdinary.
func (s *Server) MeasureOrdinary(matches func(*rule.Query) bool) (queriesPerSecond, share float64) {
	return s.queryStats.MeasureOrdinary(matches)
}

// screenQuery samples a well-formed request, and applies the rules. It returns false if a rule has ended the exchange.
// No rule applies to an update, a NOTIFY, a transfer or a signed query.
func (w *worker) screenQuery(e *exchange) bool {
	request := &e.request
	if request.Flags.Opcode() != dns.OpcodeQuery || len(request.Name()) == 0 {
		return true
	}
	weight := 1
	if w.gate.IsSampling() && e.udp != nil && e.neighbor == nil && e.remote == e.client && !w.server.isExemptFromQuotas(e.client.Addr()) {
		// The socket filter has dropped the others.
		shift, isNewcomer := w.gate.GetSampleShift(e.client.Addr())
		weight <<= shift
		w.sampler.CountOutcome(e.client.Addr(), isNewcomer, querystats.SourceRefused, weight-1)
	}
	rules, isSampled := *w.server.rules.Load(), w.sampler.CountQuery()
	if len(rules) == 0 && !isSampled {
		return true
	}
	sample, action := w.describeQuery(e), rule.Action("")
	if request.TSIGOffset == 0 && !rule.IsTransfer(request.Type) {
		action = rules.Apply(&sample.Query)
	}
	if isSampled {
		w.addSample(w.sampler, sample, float64(weight), action != "")
	}
	if action != "" {
		w.blockQuery(e, action)
	}
	return action == ""
}

// describeQuery returns a value that is valid until its next call.
func (w *worker) describeQuery(e *exchange) *querystats.Sample {
	s, query := w.server, &w.sample.Query
	*query = rule.Query{
		Client: e.client.Addr().WithZone(""), Name: dnswire.AppendLower(query.Name[:0], e.request.Name()), Type: e.request.Type, IsDatagram: e.isDatagram(),
		IsProbe: isIdentityQuery(&e.request) || containsAddress(s.config.Proxies, e.client.Addr()),
	}
	if query.Type == dns.TypeSOA {
		query.IsApexSOA = s.measureApex(query.Name) == len(query.Name)
	}
	return &w.sample
}

// measureApex returns the size of the name of the zone that has name, or 0.
func (s *Server) measureApex(name []byte) int {
	if served := s.backend.Cluster.Catalog.GetState().Route(name).Zone; served != nil {
		return len(served.Name)
	}
	return 0
}

func (w *worker) addSample(sampler *querystats.Sampler, sample *querystats.Sample, weight float64, isRefused bool) {
	sample.ApexSize, sample.Weight, sample.IsRefused = w.server.measureApex(sample.Name), weight, isRefused
	sampler.AddSample(sample, w.driver.GetTime())
}

// countKernelDrops adds a sample of the kernel filter's drops to the statistics.
func (w *worker) countKernelDrops(drops []kernelfilter.DropSample) {
	for _, drop := range drops {
		w.sampler.CountOutcome(drop.Client, drop.Verdict == admission.UnknownSource, classifyRefusal(drop.Verdict), drop.Weight)
		if w.dropSampler.CountQuery() {
			w.addSample(w.dropSampler, &querystats.Sample{Query: rule.Query{Client: drop.Client, Name: drop.Name, Type: drop.Type}}, float64(drop.Weight), true)
		}
	}
	w.dropSampler.Adjust(w.driver.GetTime())
}

func (w *worker) blockQuery(e *exchange, action rule.Action) {
	w.gate.RecordBlocked(e.client.Addr())
	if action == rule.Truncate {
		w.counters.ruleTruncatedCount.Add(1)
		w.sendTruncated(e, dns.RcodeSuccess)
	} else {
		w.counters.drops[dropRule].Add(1)
		w.enqueue(e, nil)
	}
}
