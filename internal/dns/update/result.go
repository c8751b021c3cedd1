package update

import (
	"errors"
	"net/netip"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/access"
	"github.com/stripedns/stripedns/internal/dns/deletionlimit"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/dnswire"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// MaxStripes is the largest number of stripes that one update may name. It keeps an update well within
	// its timeout. A Transaction has no such limit.
	MaxStripes = 16384
)

var (
	// ErrZoneNotServed is the cause of NOTAUTH.
	ErrZoneNotServed = errors.New("the zone is not served")
	// ErrForbidden means that the credential is revoked, or that its scope excludes a change.
	ErrForbidden = errors.New("not permitted")
	// ErrTooManyStripes means that the update exceeds MaxStripes.
	ErrTooManyStripes = errors.New("too many stripes in one update")
	// ErrStripesMoved means that an update had no effect, because a split or a replacement has outdated Request.SerialValues.
	ErrStripesMoved = errors.New("the stripes of the update have moved since its SOA prerequisite was prepared")
)

// Request is an authenticated update.
type Request struct {
	Update *zone.Update
	// Credential is what the client proved possession of, as found in a catalog.State.
	Credential *access.Credential
	// Client is the address of a DNS client, to which the zone's address lists apply.
	Client netip.Addr
	// NextSOA is set by changelog.Log.PrepareSOAPrerequisite, without which a prerequisite on the SOA
	// record's data is refused. It is the stored record with the next serial.
	NextSOA *zone.Record
	// SerialValues is set with NextSOA. It holds the value that each stripe of the update had at the present serial.
	SerialValues map[kv.Key][]byte
	// Conditions are further prerequisites. One that fails gives zone.ReasonVersionDiffers.
	Conditions []Condition
	// NeedsStableVersions makes a multi-stripe update resolve its intents before it returns, at the
	// cost of one round, so that Result.Versions can be the condition of the next update.
	NeedsStableVersions bool
	// IdempotencyKey, unless zero, identifies a signed message, so that only its first copy is applied.
	IdempotencyKey kv.IdempotencyKey
	// SignedAt is the Unix second in which that message was signed.
	SignedAt int64
	// FollowsFailedCopy says that a front end has failed while it held a copy of the message.
	FollowsFailedCopy bool
}

// ignoresVersions reports whether the client neither requires nor receives a version.
func (r *Request) ignoresVersions() bool { return !r.NeedsStableVersions && len(r.Conditions) == 0 }

// listNames returns every name of the request.
func (r *Request) listNames() (names [][]byte) {
	update := r.mergeConditions()
	for _, change := range update.Changes {
		names = append(names, change.Name)
	}
	for _, prerequisite := range update.Prerequisites {
		names = append(names, prerequisite.Name)
	}
	return names
}

// Result is the outcome of an update.
type Result struct {
	// RCode is NOERROR if the update is applied, and SERVFAIL if it is applied wholly or not at all.
	// Any other value means that it is not applied.
	RCode int
	// Reason describes a failure for the client.
	Reason string
	// Err is the cause of a failure: one of this package's errors, a *zone.UpdateError, a
	// *VerdictError, or an error of the kv.Store.
	Err error
	// Version is that of the stripe of the first change after the update; zero if it does not exist.
	Version dnswire.Version
	// Versions lists every stripe that the update names, after a success.
	Versions []StripeVersion

	routed *plan
	// indexes maps each stripe to its position in Versions, once GetVersion is called.
	indexes map[string]int
}

// GetVersion returns the version of a name of the update, after a success.
func (r *Result) GetVersion(name []byte) dnswire.Version {
	if r.indexes == nil {
		r.indexes = make(map[string]int, len(r.Versions))
		for index, version := range r.Versions {
			r.indexes[string(version.Stripe)] = index
		}
	}
	index := r.indexes[string(r.routed.layout.Route(name).Stripe)]
	return r.routed.makeVersion(name, zone.GetWriteIndex(r.Versions[index].Version.Index))
}

// StripeVersion is the version of a stripe; zero if it does not exist. A lookup that starts later
// sees this version or a higher one.
type StripeVersion struct {
	Stripe  []byte
	Version dnswire.Version
}

// VerdictError is a prerequisite or a change that the stored records reject.
type VerdictError struct {
	zone.Verdict
	Stripe []byte
	// isLocal says that no shard has decided it, and so none has looked for a receipt.
	isLocal bool
}

func (e *VerdictError) Error() string {
	if e.Reason == zone.ReasonWritten {
		return e.Reason.String() // The front end's mutations do not name their stripes.
	}
	return e.Reason.String() + " (at or below " + zone.FormatName(e.Stripe) + ")"
}

// IsRetried implements transaction.Rejection.
func (e *VerdictError) IsRetried() bool { return e.Reason.NeedsFrontEnd() || e.Reason.NeedsNewRoute() }

// isFinal reports whether the verdict is a result for the client about a well-formed stripe.
func (e *VerdictError) isFinal() bool { return !e.IsRetried() && e.Reason != zone.ReasonMalformed }

// GetCode implements transaction.Rejection.
func (e *VerdictError) GetCode() uint8 { return uint8(e.RCode) }

func newFailure(err error) Result {
	result := Result{RCode: dns.RcodeServerFailure, Reason: err.Error(), Err: err}
	if invalid, isInvalid := errors.AsType[*zone.UpdateError](err); isInvalid {
		result.RCode = invalid.RCode
	} else if rejected, isRejected := errors.AsType[*VerdictError](err); isRejected {
		result.RCode = rejected.RCode
	} else if repeated, isRepeated := errors.AsType[*RepetitionError](err); isRepeated {
		result.RCode = repeated.RCode
	} else if errors.Is(err, ErrZoneNotServed) {
		result.RCode = dns.RcodeNotAuth
	} else if errors.Is(err, ErrForbidden) || errors.Is(err, ErrTooManyStripes) || errors.Is(err, catalog.ErrZoneFrozen) ||
		errors.Is(err, dnssec.ErrCannotSign) || errors.Is(err, kv.ErrUpgradeRequired) || errors.Is(err, deletionlimit.ErrExceeded) {
		result.RCode = dns.RcodeRefused
	}
	return result
}
