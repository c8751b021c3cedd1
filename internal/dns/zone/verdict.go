package zone

import (
	"encoding/binary"
	"math"

	"github.com/miekg/dns"
)

// Reason says why an operation failed. The values are part of the disk and wire formats.
type Reason uint8

// The reasons; Accepted is success.
const (
	Accepted Reason = iota
	ReasonNameAbsent
	ReasonNameInUse
	ReasonRRsetAbsent
	ReasonRRsetExists
	ReasonRRsetDiffers
	ReasonVersionDiffers
	ReasonConflict
	ReasonApexRecords
	ReasonTooLarge
	ReasonMalformed
	// ReasonNeedsSigner is not an outcome of the update: see RestrictToUnsigned.
	ReasonNeedsSigner
	// ReasonSplit means that the operation was routed without the stripe's split record.
	ReasonSplit
	// ReasonOversized means that the stripe must be split first. Until then only operations without
	// SplitRecords.AllowsSplits can change it, so the split is not starved by updates.
	ReasonOversized
	// ReasonNeedsCounters means that the change takes a counter of package childcount from or to zero.
	ReasonNeedsCounters
	// ReasonUntransferable means that some secondaries would reject the zone; see transferable.go.
	ReasonUntransferable
	// ReasonWritten means that the journal does not rule out a later write of the stripe. It needs kv.Format5.
	ReasonWritten
)

var reasons = [...]struct {
	rcode int
	text  string
}{
	Accepted:             {dns.RcodeSuccess, "accepted"},
	ReasonNameAbsent:     {dns.RcodeNameError, "prerequisite failed: the name has no records"},
	ReasonNameInUse:      {dns.RcodeYXDomain, "prerequisite failed: the name has records"},
	ReasonRRsetAbsent:    {dns.RcodeNXRrset, "prerequisite failed: the RRset does not exist"},
	ReasonRRsetExists:    {dns.RcodeYXRrset, "prerequisite failed: the RRset exists"},
	ReasonRRsetDiffers:   {dns.RcodeNXRrset, "prerequisite failed: the RRset has other data"},
	ReasonVersionDiffers: {dns.RcodeNXRrset, "prerequisite failed: the name has another version"},
	ReasonConflict:       {dns.RcodeRefused, "a CNAME, DNAME or SOA record conflicts with other data or with its position"},
	ReasonApexRecords:    {dns.RcodeRefused, "the zone apex must keep its SOA record and an NS record"},
	ReasonTooLarge:       {dns.RcodeRefused, "the RRset or the name's stripe would exceed its size limit"},
	ReasonMalformed:      {dns.RcodeServerFailure, "the operation or the stored stripe is malformed"},
	ReasonNeedsSigner:    {dns.RcodeServerFailure, "the change needs a signature"},
	ReasonSplit:          {dns.RcodeServerFailure, "the stripe has been split"},
	ReasonOversized:      {dns.RcodeServerFailure, "the stripe has to be split"},
	ReasonNeedsCounters:  {dns.RcodeServerFailure, "the change needs the counters of a split point"},
	ReasonUntransferable: {
		dns.RcodeRefused, "secondaries reject a name below a DNAME record, a KEY record beside a CNAME record, " +
			"a second RESINFO or apex NSEC3PARAM record, and over 45 types at one name: delete one of them first",
	},
	ReasonWritten: {dns.RcodeNXRrset, "prerequisite failed: another update may have written the name"},
}

// String describes the reason for a user.
func (r Reason) String() string { return reasons[min(int(r), len(reasons)-1)].text }

// NeedsNewRoute reports whether the operation is to be routed again, which is not a result for a client.
func (r Reason) NeedsNewRoute() bool { return r == ReasonSplit || r == ReasonOversized }

// NeedsFrontEnd reports whether the leader cannot complete the change alone, which is not a result for a client.
func (r Reason) NeedsFrontEnd() bool { return r == ReasonNeedsSigner || r == ReasonNeedsCounters }

// Verdict is the result of evaluating one operation.
type Verdict struct {
	// RCode is NOERROR if the operation was applied.
	RCode  int
	Reason Reason
	// Rank orders the failures of an update's operations: the lowest is the one that a server holding
	// the whole zone meets first. Success has the highest rank.
	Rank uint32
}

// RFC 2136, section 3.2.5, tests prerequisites in order, but those with data after all others.
const (
	rankRRsetEquals   = 1 << 30
	rankChange        = 1 << 31
	rankNeedsFrontEnd = rankChange + 1
	rankAccepted      = math.MaxUint32
)

func newVerdict(reason Reason, rank uint32) Verdict {
	return Verdict{RCode: reasons[reason].rcode, Reason: reason, Rank: rank}
}

func (v Verdict) encode() []byte {
	if v.Reason == Accepted {
		return nil
	}
	return binary.BigEndian.AppendUint32([]byte{byte(v.Reason)}, v.Rank)
}

// ParseVerdict decodes the Output of Evaluate, which is empty on success.
func ParseVerdict(output []byte) Verdict {
	switch {
	case len(output) == 0:
		return newVerdict(Accepted, rankAccepted)
	case len(output) != 5 || Reason(output[0]) == Accepted || int(output[0]) >= len(reasons):
		return newVerdict(ReasonMalformed, 0)
	default:
		return newVerdict(Reason(output[0]), binary.BigEndian.Uint32(output[1:]))
	}
}
