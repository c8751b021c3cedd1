package shard

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/fxamacker/cbor/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/evacuation"
	"github.com/stripedns/stripedns/internal/kv/leadership"
	"github.com/stripedns/stripedns/internal/kv/pagemerge"
)

// formatVersion is the first byte of every state record.
const formatVersion = 1

// ErrFormat means that bytes from a peer or from the disk cannot be parsed.
var ErrFormat = errors.New("unknown format")

func encode[T any](value *T) []byte {
	buffer := bytes.NewBuffer(append(make([]byte, 0, 128), formatVersion))
	if err := cbor.MarshalToBuffer(value, buffer); err != nil {
		panic(fmt.Sprintf("encode %T: %v", value, err))
	}
	return buffer.Bytes()
}

func decode[T any](encoded []byte) (*T, error) {
	value := new(T)
	if len(encoded) == 0 || encoded[0] != formatVersion {
		return nil, fmt.Errorf("%w: %T does not start with format version %d", ErrFormat, value, formatVersion)
	}
	if err := cbor.Unmarshal(encoded[1:], value); err != nil {
		return nil, fmt.Errorf("%w: %T: %w", ErrFormat, value, err)
	}
	return value, nil
}

// envelope carries everything that one server sends to another in one flush.
type envelope struct {
	// Format is the sender's, and the first byte. It tells the format to a receiver whose catalog lags.
	Format kv.Format
	// Sender is the sender's synced disk counter.
	Sender   diskPosition
	Messages []message
}

// message has exactly one of the fields after To set, apart from those that accompany another. What
// accompanies one of the kinds in compact_envelope.go must be added to its encoding there.
type message struct {
	Shard kv.ShardID `cbor:"1,keyasint,omitzero"`
	// From and To are 0 in messages that address a server and not one of its Raft IDs.
	From RaftID `cbor:"2,keyasint,omitzero"`
	To   RaftID `cbor:"3,keyasint,omitzero"`

	raft           *raftpb.Message
	Notice         *notice          `cbor:"5,keyasint,omitzero"`
	Report         *report          `cbor:"6,keyasint,omitzero"`
	Fetch          pagemerge.Packed `cbor:"7,keyasint,omitzero"`
	Fetched        *fetched         `cbor:"8,keyasint,omitzero"`
	Join           *join            `cbor:"9,keyasint,omitzero"`
	Membership     *membershipReply `cbor:"10,keyasint,omitzero"`
	ChangesRequest *changesRequest  `cbor:"11,keyasint,omitzero"`
	Changes        *changes         `cbor:"12,keyasint,omitzero"`
	PageRequest    *pageRequest     `cbor:"13,keyasint,omitzero"`
	Page           *pageReply       `cbor:"14,keyasint,omitzero"`
	// CounterQuery asks for the highest counter that the receiver saw in the sender's earlier runs.
	CounterQuery bool `cbor:"15,keyasint,omitzero"`
	// CounterReply names the asking run, with that counter.
	CounterReply *diskPosition `cbor:"16,keyasint,omitzero"`
	// UnprovenShards accompanies a CounterQuery, and asks for the receiver's state of each shard.
	UnprovenShards []kv.ShardID `cbor:"30,keyasint,omitzero"`
	// MemberStates accompanies a CounterReply.
	MemberStates *memberStates `cbor:"31,keyasint,omitzero"`
	// DamagedAt accompanies a Page of a shard that has lost records.
	DamagedAt kv.CatalogVersion `cbor:"32,keyasint,omitzero"`
	// Ping is returned as Pong.
	Ping *ping `cbor:"33,keyasint,omitzero"`
	Pong *ping `cbor:"34,keyasint,omitzero"`
	// Load accompanies a Ping or a Pong.
	Load *leadership.Load `cbor:"37,keyasint,omitzero"`
	// CellPaths describes the sender's paths to the cells. A release without this field ignores the message.
	CellPaths *leadership.PathReports `cbor:"38,keyasint,omitzero"`
	// QuorumRoundTrip accompanies a Report that answers a heartbeat. It is the time in which the
	// sender would reach a quorum if it led.
	QuorumRoundTrip time.Duration `cbor:"35,keyasint,omitzero"`
	// ResignedTerm asks the followers of that term's leader to elect another.
	ResignedTerm uint64 `cbor:"36,keyasint,omitzero"`
	// SeenPosition answers an envelope whose sender is behind a position that the receiver saw of the same disk.
	SeenPosition *diskPosition `cbor:"50,keyasint,omitzero"`
	// Suspects lists the partners that do not answer the sender. IsStopping says that the sender's run ends on purpose.
	Suspects   []kv.ServerID `cbor:"51,keyasint,omitzero"`
	IsStopping bool          `cbor:"52,keyasint,omitzero"`
	// OfferRequest, Offer and Invitation find the server that replaces a failed one.
	OfferRequest *evacuation.OfferRequest `cbor:"53,keyasint,omitzero"`
	Offer        *evacuation.Offer        `cbor:"54,keyasint,omitzero"`
	Invitation   *invitation              `cbor:"55,keyasint,omitzero"`
	// OfferSearch asks a voter to request offers in place of its leader, and FoundOffer says that it has got one.
	OfferSearch *evacuation.OfferRequest `cbor:"80,keyasint,omitzero"`
	FoundOffer  *evacuation.Vacancy      `cbor:"81,keyasint,omitzero"`
	// ArbiterQuery is returned as ArbiterReply.
	ArbiterQuery *arbiterQuery `cbor:"70,keyasint,omitzero"`
	ArbiterReply *arbiterQuery `cbor:"71,keyasint,omitzero"`
	// PagePause accompanies a Page, TrialPage or Changes. It asks the receiver to wait that long before its next request.
	PagePause time.Duration `cbor:"56,keyasint,omitzero"`
	// NeedsTrial asks a server that waits to join for an Estimate, which accompanies its later Join requests (trial.go).
	NeedsTrial bool          `cbor:"110,keyasint,omitzero"`
	Estimate   time.Duration `cbor:"111,keyasint,omitzero"`
	// TrialRequest is the nonce of a request for a TrialPage.
	TrialRequest uint64     `cbor:"112,keyasint,omitzero"`
	TrialPage    *trialPage `cbor:"113,keyasint,omitzero"`
	// RemainingTime is a learner's estimate for the rest of its server's rebuilds.
	RemainingTime time.Duration `cbor:"114,keyasint,omitzero"`
	// RelayedRequest is an encoded Request that a follower passes on, and RelayedResponse its Response.
	RelayedRequest  []byte `cbor:"17,keyasint,omitzero"`
	RelayedResponse []byte `cbor:"18,keyasint,omitzero"`
}

// concernsOneReplica reports whether m changes no state that the receiver's other replicas must react to.
func (m *message) concernsOneReplica() bool {
	return m.To != 0 || m.Fetch != nil || m.Fetched != nil || m.ArbiterQuery != nil || m.ArbiterReply != nil
}

// getSize approximates the encoded size of m.
func (m *message) getSize() int {
	size := 64 + len(m.Fetch) + len(m.RelayedRequest) + len(m.RelayedResponse)
	for _, entry := range m.raft.GetEntries() {
		size += minEntrySize + len(entry.GetData())
	}
	switch {
	case m.Fetched != nil:
		size += len(m.Fetched.Records)
	case m.Changes != nil:
		size += len(m.Changes.Records) + len(m.Changes.Snapshot)
		if m.Changes.Receipts != nil {
			size += maxEnvelopeSize
		}
	case m.Page != nil && m.Page.Page != nil:
		size += len(m.Page.Page.Records)
	case m.TrialPage != nil:
		size += len(m.TrialPage.Records)
	}
	return size
}

// ping measures a round trip. SentAt is on the clock of the sender's run.
type ping struct {
	_      struct{} `cbor:",toarray"`
	Run    uint64
	SentAt time.Duration
}

// notice goes from the leader to a member with each heartbeat.
type notice struct {
	_       struct{} `cbor:",toarray"`
	Term    uint64
	Striped kv.Index
	// SentAt is echoed by the member's next report; 0 asks for no report.
	SentAt time.Duration
	// Quiescent means that the group is idle and the next heartbeat may be many seconds away.
	Quiescent bool
	// NeedsCatchUp means that the leader's log no longer reaches the member's.
	NeedsCatchUp bool
	// CurrentCount is the number of voters that are up to date.
	CurrentCount int
	// DiskPositions relays the disk counters of the members.
	DiskPositions []diskPosition
	// IsHeartbeat says that the notice replaces Raft's heartbeat.
	IsHeartbeat bool `cbor:"-"`
	// IsNeeded says that the member must take log entries even if its disk is full. It needs kv.Format5.
	IsNeeded bool `cbor:"-"`
}

// report goes from a member to the leader.
type report struct {
	_       struct{} `cbor:",toarray"`
	Applied kv.Index
	Durable kv.Index
	// Counted is Membership.isCounted at Applied.
	Counted bool
	Serving bool
	Echo    time.Duration
	// Lag is the average lateness of the member's ticks, which the leader does not count as its own slowness.
	Lag time.Duration
	// Wake asks a quiescent leader for heartbeats.
	Wake         bool
	DiskPressure DiskPressure
}

// fetched answers a Fetch, which lists keys with versions, with the records of those versions.
type fetched struct {
	_       struct{} `cbor:",toarray"`
	Slot    kv.Slot
	Records pagemerge.Packed
}

// join asks for the receiver's membership. If ID is set, it also asks the leader to add a learner,
// provided that the membership still has the version Known.
type join struct {
	_     struct{} `cbor:",toarray"`
	ID    RaftID
	Slot  kv.Slot
	Known kv.Index
}

// membershipReply is a member's applied membership.
type membershipReply struct {
	_          struct{} `cbor:",toarray"`
	Membership Membership
	// Counted is Membership.isCounted for the sender.
	Counted bool
}

// changesRequest asks the leader for the full copies and tombstones with versions above After.
type changesRequest struct {
	_     struct{} `cbor:",toarray"`
	Nonce uint64
	After kv.Index
	// ReceiptsAfter is the same position for the receipts, or 0 for all of them.
	ReceiptsAfter kv.Index
}

// changes answers a changesRequest.
type changes struct {
	_       struct{} `cbor:",toarray"`
	Nonce   uint64
	Term    uint64
	Records pagemerge.Packed
	// Last is the highest version that Records covers.
	Last         kv.Index
	CatalogFloor kv.CatalogVersion
	// Snapshot is set on the final page: a raftpb.Snapshot of the state that the page completes.
	Snapshot []byte
	Receipts *receiptPage
}

// pageRequest asks a member that has applied Base for its records from First to at most Last.
type pageRequest struct {
	_           struct{} `cbor:",toarray"`
	Nonce       uint64
	Base        kv.Index
	First, Last kv.Key
}

// pageReply answers a pageRequest. Page is nil if the member cannot serve it.
type pageReply struct {
	_     struct{} `cbor:",toarray"`
	Nonce uint64
	Slot  kv.Slot
	Page  *pagemerge.Page
	// RecordCount is the number of records that the member holds in the shard.
	RecordCount int
}
