package readclient

import (
	"github.com/stripedns/stripedns/internal/base/metrics"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/quorumread"
)

// distance says where a datagram goes, relative to this process. The domain of a gateway is unknown to others.
type distance int

const (
	sameDomain distance = iota
	otherDomain
	unknownDomain
	distanceCount
)

// loopCounters spares a loop an atomic operation per event.
type loopCounters struct {
	// published is the part of the reader's counters that the Client has.
	published quorumread.Counters
	datagrams [distanceCount]uint64
}

func (l *ReadLoop) countDatagram(to kv.ServerID) {
	options := &l.client.options
	switch domain, isKnown := options.Router.GetDomain(to); {
	case !isKnown || options.Domain == nil:
		l.counters.datagrams[unknownDomain]++
	case domain == *options.Domain:
		l.counters.datagrams[sameDomain]++
	default:
		l.counters.datagrams[otherDomain]++
	}
}

func (l *ReadLoop) publishCounters() {
	for counter, total := range l.reader.GetCounters() {
		if published := &l.counters.published[counter]; total != *published {
			l.client.counters[counter].Add(total - *published)
			*published = total
		}
	}
	for index, count := range l.counters.datagrams {
		if count != 0 {
			l.client.datagramCounts[index].Add(count)
		}
	}
	clear(l.counters.datagrams[:])
	if l.worker != nil {
		l.worker.PublishCounts()
	}
}

// WriteMetrics implements metrics.Source.
func (c *Client) WriteMetrics(out metrics.Writer) {
	for _, metric := range []struct {
		counter    quorumread.Counter
		name, help string
	}{
		{quorumread.CountLookups, "quorum_lookups_total", "Quorum lookups started, including those relayed for other processes."},
		{quorumread.CountShared, "quorum_shared_lookups_total", "Lookups that shared the read of another lookup."},
		{quorumread.CountReads, "fragment_reads_total", "Read requests to members, including local ones, hedges and retransmissions."},
		{quorumread.CountHedges, "hedges_total", "Requests to a further member after a timeout or a refusal."},
		{quorumread.CountRetransmissions, "retransmissions_total", "Repeated requests to a member."},
		{quorumread.CountProbes, "probes_total", "Probes of unhealthy members."},
		{quorumread.CountWriteBacks, "write_backs_total", "Write-back requests to members."},
		{quorumread.CountRereads, "rereads_total", "Quorum reads that started again."},
		{quorumread.CountStreamRequests, "stream_reads_total", "Requests sent over TLS because their data does not fit a datagram."},
		{quorumread.CountParityDecodes, "parity_decodes_total", "Values decoded with at least one parity fragment."},
		{quorumread.CountCorruptions, "corrupt_replies_total", "Replies that were found damaged and reported for repair."},
		{quorumread.CountPaced, "paced_reads_total", "Reads that were delayed to limit the datagrams to a relay or a combiner."},
		{quorumread.CountRelayed, "relayed_reads_total", "Quorum reads passed to a relay."},
		{quorumread.CountRelayHedges, "relay_hedges_total", "Relayed reads that were passed to a second relay."},
		{quorumread.CountCombined, "combined_reads_total", "Quorum reads of a hot group that were passed to a combiner."},
		{quorumread.CountCombinerHedges, "combiner_hedges_total", "Requests to a further combiner after a timeout or a refusal."},
		{quorumread.CountRelayFallbacks, "relay_fallbacks_total", "Relayed or combined reads that were then performed directly."},
		{quorumread.CountCutOffNotices, "cut_off_notices_total", "Reads for other processes for which this server reached no quorum."},
		{quorumread.CountCellReads, "cell_reads_total", "Quorum reads of lookups in this server's cell."},
		{quorumread.CountCachedValues, "cell_cached_reads_total", "Reads in the cell whose members confirmed a cached value, and sent no fragments."},
		{quorumread.CountPendingReads, "cell_pending_reads_total", "Reads in the cell that a pending key kept from answering."},
		{quorumread.CountCoreReads, "cell_core_reads_total", "Reads in the core for keys that were pending, or whose cell group did not answer."},
		{quorumread.CountNeighborReads, "cell_neighbor_reads_total", "Reads in a trusted cell, for a cell group that was late or did not answer."},
		{quorumread.CountDeferred, "cell_deferred_lookups_total", "Lookups that have waited here for the core, or for a value from it."},
		{quorumread.CountDeferredMicroseconds, "cell_deferred_microseconds_total", "Sum of the times for which those lookups have waited."},
		{quorumread.CountNoQuorum, "quorum_failures_total", "Lookups that did not reach a quorum in time."},
		{quorumread.CountShed, "quorum_shed_total", "Lookups shed because the front end's queue was full or too old."},
	} {
		out.WriteCounter(metric.name, metric.help, c.GetCount(metric.counter))
	}
	out.WriteCounters("read_datagrams_total", "Datagrams sent for reads, by the failure domain of their destination.", "domain",
		map[string]uint64{
			"same":    c.datagramCounts[sameDomain].Load(),
			"other":   c.datagramCounts[otherDomain].Load(),
			"unknown": c.datagramCounts[unknownDomain].Load(),
		})
	out.WriteCounter("cell_offloaded_lookups_total", "Lookups passed to another server of the cell for lack of CPU time.", c.offloadedCount.Load())
	out.WriteCounter("cell_offload_fallbacks_total", "Offloaded lookups that were declined or late, and then performed here.", c.offloadFallbackCount.Load())
	out.WriteCounter("cell_executed_lookups_total", "Lookups that this server has answered for another one.", c.executedCount.Load())
	out.WriteCounter("read_exchanges_total", "Datagrams sent for reads that carried both responses and requests.", c.exchangeCount.Load())
	out.WriteCounter("read_loop_wakeups_total", "Times that a read loop resumed after it had blocked.", c.wakeUpCount.Load())
	out.WriteCounter("local_reads_total", "Requests that this front end served from its own tables.", c.localReadCount.Load())
	out.WriteCounter("malformed_responses_total", "Authenticated response payloads that could not be decoded.", c.malformedCount.Load())
}
