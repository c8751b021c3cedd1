package report

// The servers' Prometheus counters from which a UsageSummary is computed.
var (
	lookupCounters        = []string{"stripedns_quorum_lookups_total"}
	requestedReadCounters = []string{"stripedns_fragment_reads_total"}
	servedReadCounters    = []string{"stripedns_member_requests_total{operation=read}", "stripedns_local_reads_total"}
	parityDecodeCounters  = []string{"stripedns_parity_decodes_total"}
	shedCounters          = []string{
		"stripedns_dns_shed_total", "stripedns_dns_dropped_total", "stripedns_dns_updates_shed_total", "stripedns_member_shed_datagrams_total",
	}
)

// The counters of a cell server: all of its reads of a key, and those that met a pending one.
const (
	CellReadCounter    = "stripedns_cell_reads_total"
	PendingReadCounter = "stripedns_cell_pending_reads_total"
)

func (p ProcessUsage) sumCounters(names []string) (sum float64) {
	for _, name := range names {
		sum += p.Counters[name]
	}
	return sum
}
