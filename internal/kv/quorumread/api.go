package quorumread

import (
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

// RequestID identifies one round of requests of one Reader. It is never reused.
type RequestID uint64

// Router maps keys to groups. Its methods must not block.
type Router interface {
	// Route returns the newest known group of the shard that holds key.
	Route(key kv.Key) (shard kv.ShardID, group kv.Group, ok bool)
	// RouteInCell returns the group of this process's cell that holds key. Its Epoch is its generation. ok is false outside a cell,
	// and unless key.IsInCells.
	RouteInCell(key kv.Key) (group kv.Group, ok bool)
	// RouteInNeighbor is RouteInCell for a cell that this process's cell trusts. Successive values of index select them all in turn.
	RouteInNeighbor(key kv.Key, index int) (group kv.Group, ok bool)
	// ReportStaleRoute asks for a refresh of the group of shard. server replied with epoch; if
	// epoch is 0 it is not serving the shard, and if server is 0 too the group is silent.
	// The Reader calls it repeatedly, and polls Route for the result.
	ReportStaleRoute(shard kv.ShardID, server kv.ServerID, epoch kv.Epoch)
}

// Output receives a Reader's actions. Pointer arguments are valid only during the call.
// Complete and DeliverHint may call Reader.Start; nothing else may call the Reader.
type Output interface {
	// Send transmits request, unreliably. The response is passed to Reader.HandleResponse.
	Send(server kv.ServerID, request *Request)
	// Complete is called once for each successful Reader.Start.
	Complete(token uint64, result *Result)
	// DeliverHint is called at most once for each Reader.StartWithHint, before Complete. hint is unverified, and may be outdated.
	DeliverHint(token uint64, hint []byte)
	// Respond is called once for each successful Reader.StartRelay, and before that possibly with
	// notices. It may modify response.
	Respond(requester uint64, response *Response)
	// ReportCorruption says that the record of key at server is probably damaged or lost.
	ReportCorruption(shard kv.ShardID, key kv.Key, server kv.ServerID)
}

// Operation is the type of a Request.
type Operation uint8

// The values are part of the wire format.
const (
	// OperationRead asks for the member's reply for Key.
	OperationRead Operation = iota
	// OperationWriteBack asks the member to serve WriteBack for Key.
	OperationWriteBack
	// OperationProbe asks for an empty response, which measures the member's latency.
	OperationProbe
	// OperationRelay asks the member to perform the quorum read of Key. The response is Absent, or
	// Full with the plain value.
	OperationRelay
	// OperationCombine asks any server to pass the read of Key to a relay, together with those of other
	// front ends. The response is that of OperationRelay.
	OperationCombine
	// OperationCount is the number of operations.
	OperationCount
)

// IsRelayed reports whether the receiver performs the whole read, by Reader.StartRelay.
func (o Operation) IsRelayed() bool { return o == OperationRelay || o == OperationCombine }

// Request is a message to one member.
type Request struct {
	ID        RequestID
	Operation Operation
	Shard     kv.ShardID
	Key       kv.Key
	// Generation is that of the cell group to which the request goes, or 0 in the core.
	Generation kv.Generation
	// CachedVersion, unless 0, is a version whose fragment the member of a cell omits from its reply.
	CachedVersion kv.Index
	WriteBack     kv.Reply
	// SentAt is returned in the response, so that retransmissions give exact round-trip times.
	SentAt MonotonicTime
	// UseStream selects the reliable transport, for data that does not fit a datagram.
	// A failure of the stream must be reported as StatusStreamFailed.
	UseStream bool
	// NeedsHint asks a relay or a combiner for StatusHint.
	NeedsHint bool
	// AcceptsFragment allows StatusFragment, with the fragment of FragmentIndex, as the response to OperationRead.
	AcceptsFragment bool
	FragmentIndex   int
}

// Status is the outcome of a Request.
type Status uint8

// The values are part of the wire format.
const (
	// StatusOK carries the Reply of a read, or the View of a write-back.
	StatusOK Status = iota
	// StatusUnavailable means that the member does not serve the shard now, or refused a write-back.
	// From a relay or a combiner it may also mean that it reaches no quorum; a result may then still follow.
	StatusUnavailable
	// StatusTooLarge means that the reply must be requested with UseStream.
	StatusTooLarge
	// StatusPending says that a relayed or combined read is late, and that no other server would be faster.
	// Its result follows, or StatusUnavailable.
	StatusPending
	// StatusPart carries a part of a relayed value, and StatusOK the last one (parts.go).
	StatusPart
	// StatusHint carries the hint of a relayed or combined read as its Data. The result follows.
	StatusHint
	// StatusFragment is StatusOK with a fragment in place of the member's full copy, which needs UseStream (large.go).
	StatusFragment
	// StatusStreamFailed is not sent by a member: it reports that a request with UseStream was lost.
	StatusStreamFailed
)

// Response is a member's message for one Request.
type Response struct {
	ID     RequestID
	Status Status
	kv.Reply
	// SentAt is that of the request, or 0 to leave the response out of latency measurements.
	SentAt MonotonicTime
	// IsNotice tells Output.Respond that the final response follows. It is not sent.
	IsNotice bool
	// ExceedsRelayLimit, with StatusTooLarge, says that no relay can return the value, because it is above maxSplitValueSize.
	ExceedsRelayLimit bool
}

// Result is the outcome of a lookup. Value is valid only during Output.Complete.
type Result struct {
	kv.ReadResult
	// Err is nil, kv.ErrNoQuorum, kv.ErrOverloaded or kv.ErrMayBeLost. With the last, CatalogVersion is valid.
	Err error
	// StableAt is a position at which the last change of the key had taken effect, or 0 if none is known.
	StableAt Sequence
	// Snapshot, unless 0, is what the Router had given in place of a generation. The result may then be outdated.
	Snapshot kv.SnapshotID
}

// Config configures a Reader.
type Config struct {
	Router Router
	Output Output
	// LocalServer is preferred among healthy members; 0 on a gateway.
	LocalServer kv.ServerID
	// Timeout ends a lookup with kv.ErrNoQuorum; 0 means DefaultTimeout.
	Timeout time.Duration
	// MaxDatagramDataSize is the largest write-back sent without UseStream; 0 means no limit.
	MaxDatagramDataSize int
	// MaxHeldBytes is the size of the large replies of all unfinished reads from which further large reads are shed,
	// unless their group holds little of it. At twice that size a read must also evict one of a group that holds far more. 0 means no limit.
	MaxHeldBytes int
	// CacheSize is the valuecache.Cache.MaxSize for the values that were read in a cell.
	CacheSize int
	// EstimateStreamWait returns how long a request with UseStream would queue for server. If it is nil, none is shed.
	EstimateStreamWait func(server kv.ServerID) time.Duration
}

// DefaultTimeout is the default of Config.Timeout.
const DefaultTimeout = time.Second

// Counter indexes Counters.
type Counter int

// The events that a Reader counts.
const (
	// CountLookups counts accepted calls of Start and StartRelay.
	CountLookups Counter = iota
	// CountShared counts lookups that shared the read of another.
	CountShared
	// CountReads counts read requests, including local ones, hedges and retransmissions.
	CountReads
	// CountHedges counts requests to a further member after a timeout or a refusal.
	CountHedges
	// CountRetransmissions counts repeated requests to a member.
	CountRetransmissions
	// CountProbes counts probe requests.
	CountProbes
	// CountWriteBacks counts write-back requests.
	CountWriteBacks
	// CountRereads counts reads that started again.
	CountRereads
	// CountStreamRequests counts requests with UseStream.
	CountStreamRequests
	// CountParityDecodes counts values decoded with a parity fragment.
	CountParityDecodes
	// CountCorruptions counts calls of ReportCorruption.
	CountCorruptions
	// CountPaced counts the delays of reads by RelayPolicy.Interval or CombinePolicy.Interval.
	CountPaced
	// CountRelayed counts reads that were passed to a relay.
	CountRelayed
	// CountRelayHedges counts those of them that were passed to a second one.
	CountRelayHedges
	// CountCombined counts reads that were passed to a combiner.
	CountCombined
	// CountCombinerHedges counts the requests to further combiners.
	CountCombinerHedges
	// CountRelayFallbacks counts relayed and combined reads that were then performed directly.
	CountRelayFallbacks
	// CountCutOffNotices counts the reads whose requesters were told to ask another server.
	CountCutOffNotices
	// CountNoQuorum counts lookups that ended with kv.ErrNoQuorum.
	CountNoQuorum
	// CountShed counts lookups that Start refused or that ended with kv.ErrOverloaded.
	CountShed
	// CountCellReads counts the first reads of lookups in the cell, at their front end or their relay.
	CountCellReads
	// CountPendingReads counts those of them that a pending key has kept from answering.
	CountPendingReads
	// CountCoreReads counts the reads in the core for deferred lookups.
	CountCoreReads
	// CountCachedValues counts the reads in a cell whose members confirmed a cached value.
	CountCachedValues
	// CountNeighborReads counts the reads that were moved to a neighbor of the cell.
	CountNeighborReads
	// CountDeferred counts the deferred lookups that have ended, and CountDeferredMicroseconds sums the times for which they were deferred.
	CountDeferred
	CountDeferredMicroseconds
	// CounterCount is the number of counters.
	CounterCount
)

// Counters holds one total per Counter.
type Counters [CounterCount]uint64
