package report

// The servers' Prometheus counters from which a UsageSummary is computed.
var (
	requestedReadCounters = []string{"stripedns_lookup_fragment_reads_total"}
	servedReadCounters    = []string{"stripedns_responder_reads_total"}
	parityDecodeCounters  = []string{"stripedns_lookup_parity_decodes_total"}
	shedCounters          = []string{"stripedns_dns_dropped_total"}
)

func (p ProcessUsage) sumCounters(names []string) (sum float64) {
	for _, name := range names {
		sum += p.Counters[name]
	}
	return sum
}

// CountParityDecodes returns the number of values that the process decoded with a parity fragment.
func (p ProcessUsage) CountParityDecodes() float64 { return p.sumCounters(parityDecodeCounters) }
