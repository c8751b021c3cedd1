package verify

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/bench/registry"
	"github.com/stripedns/stripedns/internal/dns/nsec"
	"github.com/stripedns/stripedns/internal/dns/zone"
)

// checkProofs checks that the response has the records that a validator needs, and that the chain
// records concern the right names. CheckSignatures verifies the signatures.
// NSEC3 must have no salt and no extra iterations.
func (c *Checker) checkProofs(index uint32, kind registry.Kind) error {
	r := &c.response
	c.name = c.zone.AppendName(c.name[:0], index)
	apex := c.zone.GetOrigin()
	var isProven bool
	switch {
	case kind == registry.Host:
		isProven = slices.Contains(r.signedTypes, dns.TypeA)
	case kind == registry.Nonexistent:
		var buffer [zone.MaxNameLength]byte
		nextCloser := c.findNextCloser()
		wildcard := append(append(buffer[:0], 1, '*'), zone.TrimLabel(nextCloser)...)
		isProven = slices.Contains(r.signedTypes, dns.TypeSOA) && len(r.signedTypes) == 1+len(r.securing) &&
			c.findProof(nextCloser, apex) >= proofCover && c.findProof(wildcard, apex) >= proofCover
	case c.zone.HasDS(index, registry.ExtractStamp(r.sections[authoritySection])):
		isProven = slices.Contains(r.signedTypes, dns.TypeDS) && len(r.securing) == 1 && r.securing[0].Type == dns.TypeDS
	case c.findProof(c.name, apex) == proofMatch:
		isProven = len(r.signedTypes) >= len(r.securing)
	default:
		nextCloser := c.findNextCloser()
		isProven = len(r.signedTypes) >= len(r.securing) &&
			c.findProof(nextCloser, apex) == proofOptOut && c.findProof(zone.TrimLabel(nextCloser), apex) == proofMatch
	}
	if !isProven {
		return fmt.Errorf("the response lacks a signature, a DS record or a proof: %w", ErrUnwritten)
	}
	return nil
}

// findNextCloser returns c.name, or its parent if that is an empty non-terminal which an opt-out chain omits (RFC 5155, section 7.1).
func (c *Checker) findNextCloser() []byte {
	parent, apex := zone.TrimLabel(c.name), c.zone.GetOrigin()
	if len(parent) > len(apex) && c.findProof(parent, apex) == proofOptOut {
		return parent
	}
	return c.name
}

// proof is what the chain records of a response say about a name.
type proof uint8

const (
	proofNone proof = iota
	proofMatch
	proofCover
	proofOptOut
)

func (c *Checker) findProof(name, apex []byte) proof {
	if len(c.response.securing) == 0 {
		return proofNone
	}
	chain := nsec.Chain{IsHashed: c.response.securing[0].Type == dns.TypeNSEC3}
	c.key = chain.AppendKey(c.key[:0], name, apex)
	key := c.key
	for _, record := range c.response.securing {
		link, isValid := chain.ParseLink(record.Data)
		var buffers [2][64]byte
		ownKey, isOwner := chain.AppendKeyOfOwner(buffers[0][:0], record.Owner, apex)
		if !isValid || !isOwner {
			return proofNone
		}
		nextKey := link.Next
		if !chain.IsHashed {
			nextKey = chain.AppendKey(buffers[1][:0], link.Next, apex)
		}
		switch isCovered := nsec.IsBetween(ownKey, key, nextKey); {
		case bytes.Equal(ownKey, key):
			return proofMatch
		case isCovered && link.IsOptOut:
			return proofOptOut
		case isCovered:
			return proofCover
		}
	}
	return proofNone
}
