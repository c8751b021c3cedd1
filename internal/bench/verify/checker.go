// Package verify decides whether DNS responses are right, given a generated zone and the updates
// that were sent to it. It performs no I/O.
package verify

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/bench/registry"
	"github.com/stripedns/stripedns/internal/dns/dnswire"
)

// ErrNoAnswer marks a response that makes no statement about the name: SERVFAIL, REFUSED or a
// truncated message. Every other error of a Checker is a wrong answer.
var ErrNoAnswer = errors.New("response has no answer")

// Checker verifies responses to queries of type A. It is not safe for concurrent use, but any
// number of Checkers may share a History.
type Checker struct {
	// RequiresDNSSEC makes a response wrong unless it has the signatures and proofs that a query with DO gets.
	RequiresDNSSEC bool
	// SiblingReferralCount counts the referrals to a name server below another delegation, and MissingGlueCount those without its glue.
	SiblingReferralCount, MissingGlueCount uint64

	zone     *registry.Zone
	history  *History
	builder  *registry.Builder
	response response
	// name and key are scratch space.
	name, key []byte
}

// NewChecker returns a checker for zone.
func NewChecker(zone *registry.Zone, history *History) *Checker {
	return &Checker{zone: zone, history: history, builder: zone.NewBuilder()}
}

// CheckResponse returns nil if message is a right response to a lookup of the name at index.
// message has at least a header.
func (c *Checker) CheckResponse(index uint32, message []byte, lookup Interval) error {
	flags := dnswire.GetFlags(message)
	if flags.Rcode() == dns.RcodeServerFailure || flags.Rcode() == dns.RcodeRefused || flags&dnswire.FlagTruncated != 0 {
		return ErrNoAnswer
	}
	if err := c.response.parse(message); err != nil {
		return fmt.Errorf("parse response: %w", err)
	}
	kind := c.zone.GetKind(index)
	isAbsent := c.zone.IsCreated(index) && flags.Rcode() == dns.RcodeNameError
	if isAbsent {
		kind = registry.Nonexistent
	}
	expectedRcode, rrset := dns.RcodeSuccess, c.response.sections[answerSection]
	isReferral := kind != registry.Host && kind != registry.Nonexistent
	if kind == registry.Nonexistent {
		expectedRcode = dns.RcodeNameError
	}
	if c.RequiresDNSSEC {
		if err := c.checkProofs(index, kind); err != nil {
			return err
		}
	}
	switch isAuthoritative := flags&dnswire.FlagAuthoritative != 0; {
	case flags.Rcode() != expectedRcode:
		return fmt.Errorf("RCODE is %d, expected %d: %w", flags.Rcode(), expectedRcode, ErrUnwritten)
	case isAuthoritative == isReferral:
		return fmt.Errorf("AA flag is %t, expected %t: %w", isAuthoritative, !isReferral, ErrUnwritten)
	case kind != registry.Host && len(rrset) > 0:
		return fmt.Errorf("answer section has %d records, expected 0: %w", len(rrset), ErrUnwritten)
	case isAbsent:
		return c.history.checkAbsence(index, lookup)
	case kind == registry.Nonexistent:
		return nil
	case isReferral:
		rrset = c.response.sections[authoritySection]
	}

	stamp := registry.ExtractStamp(rrset)
	expected, glue := c.builder.BuildAnswer(index, stamp)
	if len(rrset) != len(expected) || !containsAll(rrset, expected) {
		return fmt.Errorf("RRset is not that of the master file or of an update: %w", ErrUnwritten)
	}
	// In-domain glue is required and sibling glue is optional (RFC 9471).
	additional := c.response.sections[additionalSection]
	if !containsAll(glue, additional) || kind == registry.GlueDelegation && !containsAll(additional, glue) {
		return fmt.Errorf("additional section does not match the glue: %w", ErrUnwritten)
	}
	if kind == registry.SiblingDelegation {
		c.SiblingReferralCount++
		if len(additional) < len(glue) {
			c.MissingGlueCount++
		}
	}
	return c.history.CheckLookup(index, stamp, c.response.version, lookup)
}

func containsAll(records, subset []registry.Record) bool {
	for _, expected := range subset {
		if !slices.ContainsFunc(records, func(actual registry.Record) bool {
			return actual.Type == expected.Type && bytes.Equal(actual.Data, expected.Data) && bytes.Equal(actual.Owner, expected.Owner)
		}) {
			return false
		}
	}
	return true
}
