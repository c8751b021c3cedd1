package celllease

import (
	"errors"
	"fmt"
	"time"

	"github.com/stripedns/stripedns/internal/base/wire"
	"github.com/stripedns/stripedns/internal/kv"
)

// A payload is the format version, the kind, the sender's State.Version and one message. All fields are unsigned varints.
const formatVersion = 1

// The values are part of the wire format.
const (
	kindRequest = iota + 1
	kindGrant
	kindProbe
	kindProbeReply
	kindComplaint
	// kindRecoveryReport needs kv.Format5.
	kindRecoveryReport
)

var errMalformed = errors.New("malformed lease message")

type message interface {
	encode(*wire.Writer)
	decode(*wire.Reader)
}

// request asks a witness for the leases of all generations of a server.
type request struct {
	// Nonce identifies the start of the member, on whose clock SentAt is.
	Nonce       uint64
	SentAt      time.Duration
	Generations []kv.Generation
}

// grant repeats a request with the generations that the witness grants, for the sets above RetiredSet up to NewestSet.
type grant struct {
	request
	RetiredSet, NewestSet uint64
}

// probeID names the probes of one tick of one revoker.
type probeID struct{ Nonce, Sequence uint64 }

// probe makes a witness refuse the generations and the sets that the catalog has revoked.
type probe struct {
	probeID
	Revoked    []kv.Generation
	RetiredSet uint64
}

// probeReply confirms the refusals of a probe. Clock is the time of the sender's start with the nonce Start.
type probeReply struct {
	probeID
	Start uint64
	Clock time.Duration
}

// complaint lists the generations for which the sender's log entries wait.
type complaint struct{ Generations []kv.Generation }

// recoveryReport tells the metadata group for how long the sender has heard the group of each Failure.
type recoveryReport struct{ Groups []reportedRecovery }

type reportedRecovery struct {
	Failure
	HeardTime time.Duration
	WasSilent bool
}

// minRecoverySize is the shortest encoding of a reportedRecovery.
const minRecoverySize = kv.GroupSize + 3

func encodeMessage(version kv.CatalogVersion, m message) []byte {
	var kind uint64
	switch m.(type) {
	case *request:
		kind = kindRequest
	case *grant:
		kind = kindGrant
	case *probe:
		kind = kindProbe
	case *probeReply:
		kind = kindProbeReply
	case *complaint:
		kind = kindComplaint
	case *recoveryReport:
		kind = kindRecoveryReport
	}
	var w wire.Writer
	w.PutNumbers(formatVersion, kind, uint64(version))
	m.encode(&w)
	return w
}

func decodeMessage(payload []byte) (version kv.CatalogVersion, m message, err error) {
	r := wire.MakeReader(payload)
	if format := r.ReadNumber(); format != formatVersion {
		return 0, nil, fmt.Errorf("%w: format version %d, expected %d", errMalformed, format, formatVersion)
	}
	switch kind := r.ReadNumber(); kind {
	case kindRequest:
		m = &request{}
	case kindGrant:
		m = &grant{}
	case kindProbe:
		m = &probe{}
	case kindProbeReply:
		m = &probeReply{}
	case kindComplaint:
		m = &complaint{}
	case kindRecoveryReport:
		m = &recoveryReport{}
	default:
		return 0, nil, fmt.Errorf("%w: unknown kind %d", errMalformed, kind)
	}
	version = kv.CatalogVersion(r.ReadNumber())
	if m.decode(&r); !r.IsComplete() {
		return 0, nil, fmt.Errorf("%w: %d bytes of type %T", errMalformed, len(payload), m)
	}
	return version, m, nil
}

// Describe returns a line of text for a trace.
func Describe(payload []byte) string {
	version, m, err := decodeMessage(payload)
	if err != nil {
		return err.Error()
	}
	return fmt.Sprintf("%T%+v at catalog version %d", m, m, version)
}

func (m *request) encode(w *wire.Writer) {
	w.PutNumbers(m.Nonce, uint64(m.SentAt))
	wire.PutNumberList(w, m.Generations)
}

func (m *request) decode(r *wire.Reader) {
	m.Nonce, m.SentAt, m.Generations = r.ReadNumber(), time.Duration(r.ReadNumber()), wire.ReadNumberList[kv.Generation](r)
}

func (m *grant) encode(w *wire.Writer) {
	m.request.encode(w)
	w.PutNumbers(m.RetiredSet, m.NewestSet)
}

func (m *grant) decode(r *wire.Reader) {
	m.request.decode(r)
	m.RetiredSet, m.NewestSet = r.ReadNumber(), r.ReadNumber()
}

func (m *probe) encode(w *wire.Writer) {
	w.PutNumbers(m.Nonce, m.Sequence, m.RetiredSet)
	wire.PutNumberList(w, m.Revoked)
}

func (m *probe) decode(r *wire.Reader) {
	m.Nonce, m.Sequence, m.RetiredSet, m.Revoked = r.ReadNumber(), r.ReadNumber(), r.ReadNumber(), wire.ReadNumberList[kv.Generation](r)
}

func (m *probeReply) encode(w *wire.Writer) {
	w.PutNumbers(m.Nonce, m.Sequence, m.Start, uint64(m.Clock))
}

func (m *probeReply) decode(r *wire.Reader) {
	m.Nonce, m.Sequence, m.Start, m.Clock = r.ReadNumber(), r.ReadNumber(), r.ReadNumber(), time.Duration(r.ReadNumber())
}

func (m *complaint) encode(w *wire.Writer) { wire.PutNumberList(w, m.Generations) }

func (m *complaint) decode(r *wire.Reader) { m.Generations = wire.ReadNumberList[kv.Generation](r) }

func (m *recoveryReport) encode(w *wire.Writer) {
	w.PutNumbers(uint64(len(m.Groups)))
	for _, group := range m.Groups {
		for _, server := range group.Servers {
			w.PutNumbers(uint64(server))
		}
		w.PutNumbers(uint64(group.Count), uint64(group.HeardTime))
		w.PutFlags(group.IsSuspended, group.WasSilent)
	}
}

func (m *recoveryReport) decode(r *wire.Reader) {
	m.Groups = wire.ReadList(r, minRecoverySize, func(group *reportedRecovery) {
		for slot := range group.Servers {
			group.Servers[slot] = kv.ServerID(r.ReadNumber())
		}
		group.Count, group.HeardTime = int(r.ReadNumber()), time.Duration(r.ReadNumber())
		r.ReadFlags(&group.IsSuspended, &group.WasSilent)
	})
}
